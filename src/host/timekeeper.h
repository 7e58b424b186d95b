#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>

#include "host/alarm_set.h"
#include "host/declaration_monitor.h"
#include "host/jump_guard.h"
#include "host/leap_tracker.h"
#include "host/page_publisher.h"
#include "host/plausibility_guard.h"
#include "host/publication_budget.h"
#include "host/resume_plan.h"
#include "host/resumed_rate.h"

namespace curlew {

/// Feeds exchanges to the estimator, and publishes each estimate that the guards permit. Every
/// event takes place at the counter value of the last advance_counter() call.
class Timekeeper {
 public:
  /// Keeps the non-const references. Does not change the page or call `observer`. `state_indexes`
  /// refer to the calibration of `plan`.
  Timekeeper(const HostSettings& settings, const ResumePlan& plan, VoteTable votes,
             const StateIndexes& state_indexes, PageWriter& page_writer, HostObserver& observer,
             AlarmSet& alarms, CounterTicks now);

  /// Returns false, with no effect, if the counter ran backward.
  [[nodiscard]] bool advance_counter(CounterTicks now) {
    const CounterTime counter_time = scale_.to_counter_time(now);
    if (counter_time < now_) [[unlikely]] {
      return false;
    }
    now_ticks_ = now;
    now_ = counter_time;
    return true;
  }

  /// Call for each valid reply, before add_exchange() for the exchange that it completes.
  void add_leap_vote(const LeapReport& report);

  [[nodiscard]] const LeapState& get_leap_state() const { return leap_tracker_.get_state(); }
  /// As LeapTracker::restore_cancellation().
  void restore_leap_cancellation(const LeapState& later_state) {
    leap_tracker_.restore_cancellation(later_state);
  }
  /// Returns the time until the answers end for lack of a decision on a leap second.
  [[nodiscard]] std::optional<Duration> find_time_until_undecided_month_end() const;

  /// `exchange` has UTC server times and the declared minimum delays, and `leap_direction` is as in
  /// LeapState. Returns the exchange as the estimator got it, or std::nullopt if it is dropped
  /// because a value is out of range or ambiguous.
  std::optional<Exchange> add_exchange(const Exchange& exchange, int leap_direction);

  /// Call after exchanges whose delivery varies by a fraction of a second. If they have just missed
  /// the next update, it does not wait for further ones.
  void handle_delayed_exchanges() {
    constexpr Duration kMaxDelay = std::chrono::milliseconds{250};
    if (now_ < exchange_deadline_ && exchange_deadline_ <= now_ + kMaxDelay) {
      schedule_update(exchange_deadline_ - now_);
    }
  }

  /// Returns CounterTime::max() if only an exchange can change the page.
  [[nodiscard]] CounterTime get_next_timer() const { return timer_deadline_; }

  void handle_timer() {
    if (now_ >= timer_deadline_) {
      update_page();
    }
  }

  /// Applies `settings`, and keeps everything about the servers in `state_indexes`. If that ends
  /// the bound, the page keeps its segment until there is a better one. The caller must restore the
  /// states of the declarations.
  void reconfigure(const HostSettings& settings, const VoteTable& votes,
                   const StateIndexes& state_indexes);

  /// The page's answers end at the next estimate, or after kWithdrawalTimeout. The page itself has
  /// that deadline, so it also holds if the process dies.
  void start_withdrawal();
  /// Undoes the effect of the server's exchanges from `counter` on, or else ends the answers that
  /// may rest on them. The page changes at once.
  void retract_exchanges(std::size_t server_index, CounterTime counter);
  /// Replays the bound under the declarations of `settings` and without the exchanges of
  /// `invalidated_servers`, which keep their shift margins, and reopens the leap vote. Call it
  /// after the states of the declarations are restored, and before start_withdrawal().
  void apply_correction(const HostSettings& settings, bool is_envelope_wider,
                        ServerMask invalidated_servers, CounterTime quorum_agreement);

  /// Whether there has been no bound since a contradiction, of this process or an earlier one.
  [[nodiscard]] bool is_contradicted() const { return is_contradicted_; }
  /// Continues after a contradiction that an earlier process found.
  void restore_contradiction();

  /// See HostSettings::is_relay. It applies from the next publication.
  void set_relay(bool is_relay) { is_relay_ = is_relay; }

  /// As the functions of PagePublisher with the same names.
  [[nodiscard]] bool is_untraceable() const { return publisher_.is_untraceable(); }
  void set_untraceable(bool is_untraceable) {
    publisher_.set_untraceable(is_untraceable);
    is_earliest_confirmed_ = is_latest_confirmed_ = false;
  }

  /// Records which ends of the served bound follow from `exchange` alone, a result of
  /// add_exchange(). get_sources() cannot show that: a server's limits outlast a change of its
  /// reference, and a restart.
  void confirm_bound(const Exchange& exchange);
  /// Whether confirm_bound() has confirmed both ends since the last set_untraceable().
  [[nodiscard]] bool is_bound_confirmed() const {
    return is_earliest_confirmed_ && is_latest_confirmed_;
  }

  /// As the functions of Host with the same names.
  void handle_counter_discontinuity(Duration suspended_duration, CounterTicks now,
                                    Duration idle_duration);
  bool accept_time_jump(std::string_view operator_name);
  void end_estimate_since(CounterTicks begin_counter) {
    publisher_.end_estimate_since(begin_counter);
  }
  /// Call after handle_counter_discontinuity(). Also discards the rate, and the page's times from
  /// `begin_counter` on.
  void handle_counter_disruption(const HostSettings& settings, CounterTicks begin_counter);
  /// If the page's answers have ended or are about to end at the old ceiling, the next timer is
  /// due.
  void record_durable_ceiling(UnixTime ceiling);

  /// Writes the fields of `calibration` from `saved_counter` on, except `servers`.
  void update_calibration(Calibration& calibration);
  /// Also encodes `calibration` with the estimator's state into `output`.
  void save_state(Calibration& calibration, Bytes& output);

  /// Whether the page's newest segment has answers or a wide interval.
  [[nodiscard]] bool has_page_interval() const {
    return publisher_.get_segment().span_ticks != 0 || has_wide_interval(publisher_.get_segment());
  }
  [[nodiscard]] bool has_inherited_segment() const { return has_inherited_segment_; }
  /// Whether the page answers from an earlier process's segment that is not being withdrawn.
  [[nodiscard]] bool is_serving_inherited_segment() const {
    return has_inherited_segment_ && !withdrawal_deadline_ &&
           publisher_.predict_reading(now_ticks_).has_time();
  }

  /// As the functions of JumpGuard and LeapTracker with the same name.
  [[nodiscard]] bool take_save_request() {
    const bool has_leap_request = leap_tracker_.take_save_request();
    return jump_guard_.take_save_request() || has_leap_request;
  }

  /// Writes the fields of `status` that describe time, and each server's diagnostics and offset.
  void fill_status(CounterTicks now, HostStatus& status) const;

  [[nodiscard]] DeclarationMonitor& get_declaration_monitor() { return declaration_monitor_; }
  [[nodiscard]] const CounterScale& get_scale() const { return scale_; }
  [[nodiscard]] CounterTime get_counter_time() const { return now_; }
  [[nodiscard]] CounterTicks get_counter_ticks() const { return now_ticks_; }
  [[nodiscard]] const StateEpochs& get_epochs() const { return epochs_; }
  [[nodiscard]] bool has_restored_estimator() const { return has_restored_estimator_; }
  [[nodiscard]] const std::optional<Rate>& get_first_published_rate() const {
    return first_published_rate_;
  }
  [[nodiscard]] std::vector<SourceDiagnostics> get_sources() const {
    return estimator_->get_diagnostics(now_).sources;
  }
  [[nodiscard]] const std::optional<Estimate>& get_published_estimate() const {
    return published_estimate_;
  }

  /// Returns whether the server's last exchange excludes the served bound.
  [[nodiscard]] bool is_disagreeing(std::size_t server_index) const {
    return disagreeing_servers_[server_index];
  }

  /// Whether the newest segment answers at the current counter value.
  [[nodiscard]] bool has_answer() const { return predict_reading().has_time(); }
  [[nodiscard]] Reading predict_reading() const { return publisher_.predict_reading(now_ticks_); }

 private:
  /// An answer of the previous boot was at most one bound ahead of true time, and a new one is at
  /// most one bound behind. The third bound covers the counter's frequency error.
  static constexpr Duration kCommitWait{3 * kMaxBoundNs};
  /// Added to a wait for the estimate to pass some time, so that its whole interval has passed it.
  static constexpr Duration kWaitMargin{2 * kMaxBoundNs};
  /// Without an exchange, a timer updates the page after this interval.
  static constexpr Duration kUpdateTimeout = std::chrono::milliseconds{1500};
  /// For this long after acquisition, each exchange adds enough information to update the page.
  static constexpr Duration kAcquisitionDuration = std::chrono::seconds{20};
  /// Between reviews of suspect declarations, and from a contradiction to the first one.
  static constexpr Duration kDeclarationReviewInterval = std::chrono::seconds{5};

  [[nodiscard]] EstimatorSettings make_estimator_settings(const HostSettings& settings) const;
  void create_estimator(const HostSettings& settings);
  /// Returns std::nullopt if `exchange` is out of range, or ambiguous near a leap second.
  [[nodiscard]] std::optional<Exchange> to_continuous_exchange(const Exchange& exchange,
                                                               int leap_direction);
  void check_declaration(Exchange& exchange);
  void review_declarations();
  void report_undeclared_bound();
  void handle_contradiction();
  void update_page();
  void handle_missing_estimate();
  void publish_estimate(const Estimate& estimate);
  [[nodiscard]] bool is_update_redundant(const Estimate& estimate) const;
  void pace_updates(const Bound& bound);
  void discard_bound();
  /// Keeps a later process from restoring the bound of any save so far.
  void invalidate_saved_bound() { epochs_.bound = now_ticks_; }
  void withhold_time(ServiceLimit limit);
  void schedule_update(Duration delay);
  void schedule_update_before_expiry(Duration max_interval);
  void check_contradictions(const EstimatorDiagnostics& diagnostics);
  void restore_unattended_page();
  [[nodiscard]] UnixTime find_latest_segment_end() const;
  void restore_guards(const HostSettings& settings, const ResumePlan& plan);
  void record_segment(const Segment& segment);
  [[nodiscard]] bool apply_guards(UnixTime time);
  [[nodiscard]] bool record_disagreement(const Exchange& exchange);
  [[nodiscard]] bool is_page_needlessly_wide() const;
  [[nodiscard]] bool has_bound() const;
  [[nodiscard]] bool is_saved_bound_superseded(CounterTime saved_counter);
  [[nodiscard]] static bool can_answer_after(const Estimate& estimate, Duration delay);
  [[nodiscard]] bool is_inherited_segment_better(const Estimate& estimate) const;
  void end_inherited_segment_at_ceiling();
  void check_unattended_page(const Bound& bound);
  [[nodiscard]] bool ignores_leap_second(const Segment& segment) const;
  [[nodiscard]] std::optional<RelayState> find_relay_state(const Estimate& estimate);
  [[nodiscard]] bool agrees_with_page(const Bound& bound) const;
  [[nodiscard]] bool defer_withdrawal(const Estimate& estimate);
  [[nodiscard]] ServiceLimit find_limit(CounterTicks now) const;

  /// Returns the latest time that the page may have served when `segment` started.
  [[nodiscard]] UnixTime get_start_time(const Segment& segment) const {
    return leap_tracker_.to_continuous(UnixTime{Duration{segment.start_time_ns}});
  }

  /// Returns the UTC of the last answer of `segment`.
  [[nodiscard]] static UnixTime get_end_time(const Segment& segment) {
    return UnixTime{Duration{
        find_successor_start(segment, segment.start_counter + segment.span_ticks).min_time_ns}};
  }

  [[nodiscard]] bool is_at_answer_ceiling(UnixTime time) const {
    return time + kWaitMargin >= jump_guard_.get_answer_ceiling().value_or(UnixTime::max());
  }

  /// Returns the estimated true time from the published estimate to `counter`.
  [[nodiscard]] Duration get_elapsed_time(CounterTime counter) const {
    const Duration age = counter - published_estimate_->bound.counter;
    return age - round_to_duration(to_seconds(age) * published_estimate_->rate.ppb);
  }

  CounterScale scale_;
  CounterTicks now_ticks_;
  CounterTime now_;
  /// The first exchange from this counter value on updates the page.
  CounterTime exchange_deadline_;
  CounterTime timer_deadline_;
  /// Until then, an update that would only narrow or renew the answers waits for a timer.
  CounterTime pacing_end_;
  PublicationBudget publication_budget_;
  std::unique_ptr<Estimator> estimator_;
  DeclarationMonitor declaration_monitor_{EstimatorSettings{}};
  /// The next review of suspect declarations.
  CounterTime declaration_review_counter_;
  HostObserver& observer_;
  /// The servers whose latest exchange lies outside the published bound.
  ServerMask disagreeing_servers_;
  /// On the continuous scale. While it is unset, `withholding_limit_` is the reason.
  std::optional<Estimate> published_estimate_;
  std::optional<Rate> first_published_rate_;
  std::optional<ResumedRate> resumed_rate_;
  ServiceLimit withholding_limit_ = ServiceLimit::kCommitWait;
  /// Whether the page still holds the last segment of an earlier process or estimator.
  bool has_inherited_segment_ = false;
  /// The last segment of an earlier process, and the end of the restored bound's freshness.
  struct UnattendedPage {
    Segment segment;
    CounterTime fresh_until;
  };
  std::optional<UnattendedPage> unattended_page_;
  StateEpochs epochs_;
  bool has_restored_estimator_ = false;
  /// A restored estimator may have only a rate.
  bool has_restored_bound_ = false;
  bool is_contradicted_ = false;
  bool is_relay_ = false;
  bool is_earliest_confirmed_ = false;
  bool is_latest_confirmed_ = false;
  /// Set while the inherited segment is from a withdrawn bound.
  std::optional<CounterTime> withdrawal_deadline_;
  /// The latest estimate, whether it was published or refused.
  TimeAnchor last_estimate_;
  CounterTime acquisition_end_;
  std::uint64_t contradiction_count_ = 0;
  /// Of the estimators that reconfigure() replaced, and of `declaration_monitor_`.
  std::uint64_t earlier_contradiction_count_ = 0;
  VoteTable votes_;
  AlarmSet& alarms_;
  PagePublisher publisher_;
  JumpGuard jump_guard_;
  std::function<UnixTime()> read_system_time_;
  bool is_ceiling_unread_ = false;
  PlausibilityGuard plausibility_guard_;
  LeapTracker leap_tracker_;
};

}  // namespace curlew
