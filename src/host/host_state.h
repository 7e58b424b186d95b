#pragma once

#include <chrono>
#include <cstddef>
#include <optional>
#include <string>

#include "host/bound_assumptions.h"
#include "host/host.h"
#include "host/identity/server_identities.h"
#include "host/polling/acquisition_round.h"
#include "host/save_scheduler.h"
#include "host/server_set.h"
#include "host/timekeeper.h"

namespace curlew {

/// Private to the source files that implement Host.
struct Host::State {
  /// The estimator's diagnostics cost too much for the packet path, so a timer reviews them.
  static constexpr Duration kReviewInterval = std::chrono::seconds{10};
  static constexpr Duration kFirstReviewDelay = std::chrono::seconds{1};

  State(const HostSettings& host_settings, const ResumePlan& plan, PageWriter& page_writer,
        NonceSource& host_nonce_source, HostActions& host_actions, CounterTicks now);

  /// Every event starts here.
  CounterTime advance_counter(CounterTicks now) {
    if (!timekeeper.advance_counter(now)) {
      handle_counter_discontinuity(Duration::zero(), now);
    }
    return timekeeper.get_counter_time();
  }

  /// Call after each event that may have published an estimate.
  void observe_timekeeper() {
    progress.first_published_rate = timekeeper.get_first_published_rate();
    if (timekeeper.take_save_request()) [[unlikely]] {
      save_scheduler.request_immediate_save(timekeeper.get_counter_time());
      record_distrust();
    }
    if (timekeeper.get_declaration_monitor().take_state_change()) [[unlikely]] {
      record_declarations();
    }
    if (timekeeper.is_contradicted() != is_contradiction_recorded) [[unlikely]] {
      if (is_contradiction_recorded) {
        save_scheduler.request_early_save();
      }
      record_distrust();
    }
    if (timekeeper.get_epochs() != recorded_epochs) [[unlikely]] {
      record_distrust();
    }
  }

  // Defined in host.cpp.
  /// Returns the duration from the latest event to the next timer.
  [[nodiscard]] Duration get_timer_delay() const;
  void handle_counter_discontinuity(Duration suspended_duration, CounterTicks now,
                                    Duration idle_duration = {});
  void review_sources(CounterTime now);

  // Defined in host_polling.cpp.
  void send_request(const DuePoll& poll, CounterTicks now, CounterTime counter_time);
  [[nodiscard]] Duration get_poll_interval(std::size_t server_index);
  void add_leap_vote(std::size_t server_index, const ReplyLeapFlag& flag, bool can_deny);
  /// If the month's end is still undecided shortly before it, polls every server once.
  void schedule_leap_poll(CounterTime now);
  /// Returns false if the timekeeper drops the measurement.
  bool add_measurement(std::size_t server_index, const Measurement& measurement, CounterTime now);
  void retract_exchanges(std::size_t server_index, CounterTime counter);
  /// Uses the measurement of `reply`, if any, and adapts the polls to the reply's timing.
  void record_reply(std::size_t server_index, ReplyResult& reply,
                    std::optional<std::uint64_t> answered_request_index,
                    std::optional<CounterTicks> transmit_counter, CounterTicks receive_counter);

  // Defined in host_ptp.cpp.
  void start_ptp_poll(const DuePoll& poll, CounterTicks now, CounterTime counter_time);
  void send_ptp_requests(std::size_t server_index, const PtpActions& result);
  /// Returns false if `measurement` must be dropped.
  [[nodiscard]] bool check_time_scale(std::size_t server_index, const Measurement& measurement);
  void handle_ptp_result(std::size_t server_index, const PtpActions& result,
                         std::optional<CounterTicks> transmit_counter,
                         CounterTicks receive_counter);

  // Defined in host_reconfiguration.cpp.
  [[nodiscard]] static HostSettings complete_settings(HostSettings host_settings);
  /// Gives `identities` the servers of `settings`.
  StateIndexes assign_servers();
  [[nodiscard]] static BoundAssumptions make_assumptions(const HostSettings& settings,
                                                         const ServerSet& servers,
                                                         const ServerIdentities& identities);
  [[nodiscard]] BoundAssumptions get_assumptions() const {
    return make_assumptions(settings, servers, identities);
  }
  /// Calls `change`, which changes `identities` and returns StateIndexes.
  void change_identity(const auto& change);
  void expire_destinations(CounterTime now);
  void update_duplicate_alarm();
  void apply_identities();
  /// Follows each start, reload and change of an address. Corrects the bound if it rests on other
  /// settings than the current ones. If the page does, ends its answers and returns true.
  /// `state_indexes` refer to `of_bound`. An unset record means that there is no saved state, or
  /// that nothing is known about the page.
  bool check_assumptions(const std::optional<BoundAssumptions>& of_bound,
                         const std::optional<BoundAssumptions>& of_page,
                         const StateIndexes& state_indexes);

  // Defined in host_declarations.cpp.
  /// Call after the timekeeper is created or reconfigured, and after a change of address.
  void restore_declarations();
  void record_declarations();
  void update_declaration_alarm();

  // Defined in host_saving.cpp.
  /// Calls HostActions::write_distrust_record().
  void record_distrust();
  /// Calls HostActions::write_settings_record() if the record has changed.
  void record_settings();
  [[nodiscard]] bool has_state_to_save() const;
  /// A start with other settings keeps the bound only if a calibration has the current ones.
  void save_changed_settings();
  bool start_save();
  void handle_save_deadline(CounterTime now);

  HostSettings settings;
  HostActions& actions;
  NonceSource& nonce_source;
  ServerSet servers;
  ServerIdentities identities;
  /// For the constructor of `timekeeper`.
  StateIndexes saved_state_indexes;
  PollScheduler poll_scheduler;
  AcquisitionPolicy acquisition_policy;
  SaveScheduler save_scheduler;
  CounterTime next_review;
  CounterTime leap_poll_counter = CounterTime::max();
  /// Raised by the first timer, because the constructor calls no action.
  std::string pending_rejection_message;
  bool is_load_pending = false;
  HostProgress progress;
  AlarmSet alarms;
  Timekeeper timekeeper;
  std::optional<CounterTime> last_save_end;
  /// Unset until the first distrust record is written.
  std::optional<bool> is_contradiction_recorded;
  /// Of the last distrust record.
  StateEpochs recorded_epochs;
  /// The last argument of HostActions::write_settings_record().
  Bytes settings_record;
  /// Whether the latest save moved the ceiling too far for the previous generation to replace it.
  bool needs_second_save = false;
  /// The latest save. Its buffers are reused.
  Calibration calibration;
  /// Of the last durable save. The record in the runtime directory passes it to the next process.
  UnixTime confirmed_ceiling;
  Bytes encoded_calibration;
};

}  // namespace curlew
