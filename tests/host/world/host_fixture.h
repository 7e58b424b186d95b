#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "bench/sim/simulated_disk.h"
#include "host/host.h"
#include "ntp/interleaved_table.h"
#include "ntp/server_responder.h"
#include "support/scripted_network.h"

namespace curlew {

using namespace std::chrono_literals;

/// A scripted path that carries encoded packets.
struct TestServer : ScriptedPath {
  TestServer() : TestServer(nullptr) {}
  explicit TestServer(std::function<void(ReferenceReading&)> modify)
      : ScriptedPath{.forward_delay = 100us,
                     .reverse_delay = 100us,
                     .queue_mean = 0us,
                     .root_distance = 1us},
        modify_reading(std::move(modify)) {}

  /// Called first for each request.
  std::function<void(FlowId)> select_route;
  /// Applied last to each reply.
  std::function<void(ReferenceReading&)> modify_reading;
  /// Returns the queueing delay of a reply.
  std::function<Duration()> draw_queue_delay;
  int request_count = 0;
};

/// One Host with six scripted servers on symmetric paths, in virtual time. It reads the clock
/// throughout, and fails the test on an answer that goes backward or excludes true time.
class HostFixture : public testing::Test, public HostActions {
 public:
  static constexpr double kTrueRatePpb = 20'000;

  HostFixture();

  /// Starts the daemon, on the existing page and disk.
  virtual void start_host();
  void kill_host();
  /// Restarts a running host with `durable_ceiling = false`, and lets it replace its page.
  void disable_durable_ceiling() {
    settings.guards.requires_durable_ceiling = false;
    kill_host();
    start_host();
    run_for(10s);
  }
  void delete_runtime_files();
  /// Kills the host and lets `downtime` pass. The page and unsynced writes are lost.
  void reboot_machine(Duration downtime);
  /// Starts the host and runs until it has learned and saved its rate.
  void synchronize_host();

  void run_for(Duration duration);
  /// Returns the time until the clock answers, or `timeout`.
  Duration run_until_answer(Duration timeout = 10min);
  /// True time advances while the counter stands still.
  void freeze_machine(Duration duration);
  /// Sets the error of the first `server_count` servers.
  void set_server_errors(std::size_t server_count, Duration error);
  /// Resets the first `server_count` servers, and makes them unreachable.
  void stop_servers(std::size_t server_count);
  void set_one_way_delay(Duration delay);
  /// Also declares the header that the server now sends as its healthy state.
  void declare_max_error(std::size_t server_index, Duration max_error);

  /// Lets all servers answer the requests that are signed with one of `keys`.
  void set_server_keys(std::span<const SymmetricKey> keys) {
    responder_ = ServerResponder(keys, &interleaved_table_);
  }

  Reading read_clock();
  [[nodiscard]] CounterTicks read_counter() const;
  [[nodiscard]] UnixTime get_utc() const;
  [[nodiscard]] HostStatus get_status() const { return host->get_status(read_counter()); }
  [[nodiscard]] bool is_alarm_active(AlarmKind kind) const;
  [[nodiscard]] bool was_alarm_raised(AlarmKind kind) const;

  void send_packet(std::size_t server_index, FlowId flow_id, ByteView packet) override;
  void start_save(ByteView encoded_calibration) override { pending_save_ = encoded_calibration; }
  void write_distrust_record(ByteView record) override {
    settings.distrust_record.assign(record.begin(), record.end());
  }
  void write_settings_record(ByteView record) override {
    settings.settings_record.emplace(record.begin(), record.end());
  }
  void handle_alarm(const Alarm& alarm) override { alarms.push_back(alarm); }
  /// Called with each periodic read of the clock.
  virtual void handle_probe(const Reading& /*reading*/) {}

  HostSettings settings;
  std::vector<TestServer> servers{6};
  /// May change only during a reboot.
  double counter_rate_ppb = kTrueRatePpb;
  /// Without the leap second.
  UnixTime true_time{1'800'000'000s};
  /// A leap second that UTC has and the servers announce.
  LeapState leap_second;
  /// The time that the host should serve, minus true time; unset if any answer is acceptable.
  std::optional<Duration> expected_error = 0s;
  std::int64_t last_served_time_ns = 0;
  int unanswered_probe_count = 0;
  CounterTicks counter_origin = 5'000'000'000'000;
  std::vector<Alarm> alarms;
  sim::SimulatedDisk disk;
  std::unique_ptr<ClockPage> page = std::make_unique<ClockPage>();
  std::optional<Host> host;
  /// While set, the host gets no event and replies wait in its socket.
  bool is_paused = false;
  bool is_load_stalled = false;
  /// For the PageWriter of the next start, as the daemon derives it from its CounterFile.
  std::optional<CounterTicks> max_counter_before_jump;

 private:
  struct Reply {
    UnixTime arrival_time;
    CounterTicks arrival_counter;
    std::size_t server_index;
    NtpPacket packet;
  };

  void deliver_events();
  [[nodiscard]] UnixTime to_utc(UnixTime time) const;
  [[nodiscard]] CounterTicks to_counter(UnixTime time) const;

  UnixTime boot_time_ = true_time;
  std::optional<PageWriter> page_writer_;
  std::optional<CalibrationStore> store_;
  SeededNonceSource nonce_source_{1};
  std::mt19937 random_{1};
  InterleavedTable interleaved_table_{256};
  ServerResponder responder_{{}, &interleaved_table_};
  std::deque<Reply> replies_;
  std::optional<ByteView> pending_save_;
};

}  // namespace curlew
