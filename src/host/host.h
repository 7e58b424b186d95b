#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/page_writer.h"
#include "common/byte_stream.h"
#include "common/result.h"
#include "host/calibration_store.h"
#include "host/counter_scale.h"
#include "host/host_observer.h"
#include "host/host_settings.h"
#include "host/host_status.h"
#include "host/polling/flow_id.h"
#include "host/polling/poll_scheduler.h"
#include "ntp/nonce_source.h"
#include "ptp/ptp_source.h"

namespace curlew {

/// The I/O that a Host asks of its driver. No function may block or call back into the Host.
class HostActions : public HostObserver {
 public:
  /// `packet` is valid during the call only. That of a hardware clock goes to ptp4l.
  virtual void send_packet(std::size_t server_index, FlowId flow_id, ByteView packet) = 0;

  /// Asks for a read of a SourceKind::kPhc, followed by Host::handle_clock_reading().
  virtual void read_hardware_clock(std::size_t /*server_index*/, const PhcRequest& /*request*/) {}

  /// Asks for CalibrationStore::save_with_ceiling(), followed by Host::handle_save_result(). Until
  /// then, `encoded_calibration` stays valid and the host starts no other save.
  virtual void start_save(ByteView encoded_calibration) = 0;

  /// Replaces HostSettings::distrust_record of the next process in this boot. Unlike a save, it is
  /// complete on return and need not be durable, so no kill loses what the host has found to be
  /// false.
  virtual void write_distrust_record(ByteView /*record*/) {}

  /// Replaces HostSettings::settings_record of the next process in this boot, as above. The page
  /// rests on the settings of `record`, or ends its answers within 1.5 s.
  virtual void write_settings_record(ByteView /*record*/) {}

  /// Whether anything can read a save that starts now. If not, start_save() gets no bytes. Only a
  /// simulation, which knows its next fault, can tell.
  [[nodiscard]] virtual bool needs_save_contents() const { return true; }
};

/// One host's time service: events in, actions out. Deterministic, free of I/O, not thread-safe.
/// `now` is always the counter's value at the time of the call.
class Host {
 public:
  /// The host keeps the non-const references. Sends and saves nothing before the first event.
  Host(const HostSettings& settings, const LoadedCalibrations& calibrations,
       PageWriter& page_writer, NonceSource& nonce_source, HostActions& actions, CounterTicks now);
  ~Host();

  /// Returns whether `settings.settings_record` is intact and has other settings. A driver that
  /// must wait for the calibration gives the page its deadline first.
  [[nodiscard]] static bool has_outdated_page(const HostSettings& settings);

  /// Returns when handle_timer() is next due, possibly in the past. Any event may change it.
  [[nodiscard]] CounterTicks get_next_timer() const;

  /// Sends the requests, publishes the estimate and starts the save that are due. An early or late
  /// call is harmless.
  void handle_timer(CounterTicks now);

  /// Processes any bytes from the address of `server_index`. `receive_counter` is not before the
  /// packet's arrival, and is long before `now` if the packet waited in its socket. If set,
  /// `transmit_counter` corrects the transmit time of the request that the packet answers.
  void handle_packet(std::size_t server_index, ByteView packet, CounterTicks receive_counter,
                     CounterTicks now, std::optional<CounterTicks> transmit_counter = std::nullopt);

  void handle_clock_reading(std::size_t server_index, const PhcReading& reading, CounterTicks now);

  void handle_save_result(const SaveResult& save, CounterTicks now);

  /// Starts a save at once, as before a shutdown. Returns false, with no effect, if a save is in
  /// progress or the host has learned nothing since it started.
  bool request_save(CounterTicks now);

  /// Reports local evidence that the counter stopped or restarted. Time may have advanced by
  /// `suspended_duration` more than the counter shows. The host keeps its rate and reacquires.
  /// A counter that went backward had run until the next timer at most, or for `idle_duration`
  /// after the previous event if that is longer.
  void handle_counter_discontinuity(Duration suspended_duration, CounterTicks now,
                                    Duration idle_duration = {});

  /// Takes back the page's times from the past value `begin_counter` on. Call it after
  /// handle_counter_discontinuity(), if the discontinuity may have been that early.
  void end_estimate_since(CounterTicks begin_counter);

  /// As handle_counter_discontinuity(), for a disruption that the hypervisor has reported. It
  /// lasted an unknown time from `begin_counter` or later, and may have changed the rate.
  void handle_counter_disruption(CounterTicks begin_counter, CounterTicks now,
                                 Duration idle_duration = {});

  /// The operator's consent to follow the servers now, across a forward jump or below the ceiling.
  /// `operator_name` goes into the alarm that records it. Returns false, with no effect, if the
  /// host is refusing nothing.
  bool accept_time_jump(const std::string& operator_name, CounterTicks now);

  /// Reports what a server's name resolves to. An empty or unchanged result has no effect.
  void set_server_lookup(std::size_t server_index, const LookupResult& lookup, CounterTicks now);
  /// The same for all servers at once, so that names which swap addresses keep the learned paths.
  void set_server_lookups(std::span<const LookupResult> lookups, CounterTicks now);
  /// Reports that the server's address is silent or has no route.
  void select_next_address(std::size_t server_index, CounterTicks now);
  /// By server index. Requests must go to `address`, which the calls above and reconfigure()
  /// may change for any server.
  [[nodiscard]] const std::vector<ServerIdentity>& get_server_identities() const;
  /// Returns whether the server has denied access or keeps sending RATE codes, or is a PTP source
  /// that offers no usable time.
  [[nodiscard]] bool is_server_refusing(std::size_t server_index) const;

  /// Applies `settings`, except the counter identity and the system time, while the page keeps
  /// answering. Server indexes then refer to the new list.
  void reconfigure(const HostSettings& settings, CounterTicks now);

  /// For a host that feeds chronyd: the reference ID that the server has if it follows this host.
  void set_fed_reference_id(std::size_t server_index, std::uint32_t reference_id);

  [[nodiscard]] const HostProgress& get_progress() const;
  /// Returns the scale of the CounterTime values that the host reports. It never changes.
  [[nodiscard]] const CounterScale& get_counter_scale() const;
  [[nodiscard]] const PollScheduler& get_poll_scheduler() const;

  /// Allocates, and asks the estimator for diagnostics: not for the packet path.
  [[nodiscard]] HostStatus get_status(CounterTicks now) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace curlew
