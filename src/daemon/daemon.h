#pragma once

#include <poll.h>

#include <memory>
#include <vector>

#include "daemon/config_reload.h"
#include "daemon/counter_file.h"
#include "daemon/counter_monitor.h"
#include "daemon/daemon_platform.h"
#include "daemon/output.h"
#include "daemon/path_monitor.h"
#include "daemon/published_page.h"
#include "daemon/record_file.h"
#include "daemon/runtime_link.h"
#include "daemon/server_links.h"
#include "daemon/signal_receiver.h"
#include "daemon/state_storage.h"
#include "daemon/status_file.h"
#include "daemon/suspend_monitor.h"
#include "host/counter_scale.h"
#include "host/host.h"

namespace curlew {

/// What a process keeps when it replaces its Daemon.
struct DaemonContext {
  ConfigLoader load_config;
  DaemonConfig config;
  DaemonPlatform& platform;
  SignalReceiver signals;
  std::string machine_id;
  DirectoryLock runtime_lock{config.runtime_directory, DirectoryLock::Kind::kRuntime};
  DirectoryLock state_lock{config.state_directory, DirectoryLock::Kind::kState};
};

/// Drives one Host with real sockets, files and timers. Its thread blocks only in ppoll(2); all
/// other blocking calls run on workers.
class Daemon final : private HostActions {
 public:
  enum class StopReason { kSignal, kCounterChanged };

  /// Waits for the calibration until `load_deadline`. `context` holds the runtime directory's lock
  /// and outlives the daemon.
  Daemon(DaemonContext& context, PublishedPage page, SteadyTime load_deadline);

  [[nodiscard]] Result<StopReason> serve_time();

  /// Saves the calibration and flushes the outputs. Returns false if a worker is still blocked at
  /// `deadline`; the destructor would then block too.
  [[nodiscard]] bool shut_down(SteadyTime deadline);

 private:
  /// The status is written at the first wake-up after this interval, so it needs no timer.
  static constexpr Duration kStatusInterval = kMaxStatusInterval - kMaxEventInterval;

  void send_packet(std::size_t server_index, FlowId flow_id, ByteView packet) override;
  void read_hardware_clock(std::size_t server_index, const PhcRequest& request) override;
  void start_save(ByteView encoded_calibration) override;
  void write_distrust_record(ByteView record) override { distrust_file_.set_record(record); }
  void write_settings_record(ByteView record) override;
  void handle_exchange(const Exchange& exchange) override;
  void handle_publication(const Segment& segment) override;
  [[nodiscard]] bool needs_undeclared_bound() const override;
  void handle_undeclared_bound(const std::optional<UndeclaredBound>& bound) override;
  void handle_withdrawal() override;
  void handle_alarm(const Alarm& alarm) override;

  [[nodiscard]] HostSettings make_host_settings() const;
  void start_host(const LoadedCalibrations& calibrations);
  /// Replaces the host, as a restart in the same boot does.
  void restart_host(const LoadedCalibrations& calibrations);
  [[nodiscard]] LinkEnvironment make_link_environment();
  void add_outputs();
  [[nodiscard]] EventCounter sample_counter() const;
  /// For the time without a host. If the counter has jumped backward since the last check, returns
  /// the highest value that it can have reached.
  [[nodiscard]] std::optional<CounterTicks> detect_startup_jump();
  /// Returns the counter for the host's next event, after it has reported any discontinuity.
  [[nodiscard]] CounterTicks read_event_counter();
  void wait_for_events();
  void handle_events();
  void handle_signals();
  void start_reload();
  void handle_loaded_config(const Result<DaemonConfig>& config);
  void finish_reload(const Result<DaemonConfig>& config);
  void copy_lookups_to_settings();
  void log_config_warnings();
  void receive_replies(std::size_t server_index, int descriptor);
  void deliver_clock_readings();
  void check_counter_kind();
  /// Recreates deleted files of the runtime directory. Fails only if no later call can succeed.
  [[nodiscard]] Result<> check_runtime_files();
  [[nodiscard]] Result<> restore_runtime_files();
  void collect_status(CounterTicks now);
  void publish_status();

  DaemonContext& context_;
  const DaemonConfig& config_;
  Log log_;
  ErrorTracker runtime_error_{log_, "runtime_dir"};
  CompletionQueue completions_;
  PublishedPage page_;
  SuspendMonitor suspend_monitor_;
  CounterScale scale_;
  TransportClocks clocks_;
  CounterFile counter_file_{config_.runtime_directory, page_.description};
  /// Of the last check for a jump. At first, the sample is that of the previous daemon.
  EventCounter last_event_{.sample = counter_file_.read_sample().value_or(sample_counter().sample)};
  /// Set by a jump before the start, until the first check of the runtime files.
  bool has_startup_jump_ = false;
  PageWriter page_writer_;
  RecordFile page_settings_{config_.runtime_directory / kSettingsFileName};
  RecordFile distrust_file_{config_.runtime_directory / "distrust"};
  bool needs_runtime_link_ = needs_runtime_link(config_.runtime_directory);
  SecureNonceSource nonce_source_;
  StateStorage storage_;
  HostSettings host_settings_;
  std::unique_ptr<Host> host_;
  NtsClientPool nts_clients_;
  ServerLinks links_;
  std::vector<std::unique_ptr<Output>> outputs_;
  std::vector<pollfd> poll_entries_;
  /// The server index of each poll entry.
  std::vector<std::size_t> poll_server_indexes_;
  /// Whether a lookup may have finished, or an address has failed.
  bool needs_address_update_ = false;
  /// A reloaded configuration waits for its lookups until `reload_deadline_`.
  std::optional<DaemonConfig> pending_config_;
  SteadyTime reload_deadline_;
  DaemonStatus status_;
  PathMonitor path_monitor_{scale_, scale_.get_ticks_per_second()};
  /// Of earlier hosts. An alert on the count's increase would miss one just before a restart.
  std::uint64_t earlier_contradiction_count_ = read_daemon_status(config_.runtime_directory)
                                                   .value_or(DaemonReport{})
                                                   .status.host.contradiction_count;
  StatusWriter status_writer_;
  /// The epoch requests an update at the end of the current event.
  SteadyTime next_status_time_;
  SteadyTime next_counter_check_time_;
  SteadyTime next_file_check_time_;
  /// Of the last check that left the clock page at its path.
  CounterTicks page_check_counter_ = page_.counter.read_ticks();
  bool is_page_answering_ = false;
  std::int64_t page_time_ns_ = page_writer_.get_newest_segment().start_time_ns;
  std::optional<StopReason> stop_reason_;
  Worker reload_worker_;
};

}  // namespace curlew
