// The members of Timekeeper that apply settings, and end answers that rest on earlier ones.

#include <algorithm>
#include <cmath>

#include "host/timekeeper.h"

namespace curlew {
namespace {

/// In this time, each reachable server answers in two rounds of a burst.
constexpr Duration kReplacementTimeout = std::chrono::milliseconds{200};

}  // namespace

EstimatorSettings Timekeeper::make_estimator_settings(const HostSettings& settings) const {
  EstimatorSettings estimator_settings{.server_count = settings.servers.size(),
                                       .envelope = settings.envelope,
                                       .route_floors = settings.route_floors,
                                       .tolerated_liars = votes_.liar_count,
                                       .vote_indexes = votes_.vote_indexes};
  estimator_settings.envelope.max_nominal_error.ppb += std::abs(publisher_.to_page_rate({}).ppb);
  return estimator_settings;
}

void Timekeeper::create_estimator(const HostSettings& settings) {
  EstimatorSettings estimator_settings = make_estimator_settings(settings);
  estimator_ = settings.estimator_factory(estimator_settings);
  declaration_monitor_ = DeclarationMonitor(std::move(estimator_settings));
}

void Timekeeper::reconfigure(const HostSettings& settings, const VoteTable& votes,
                             const StateIndexes& state_indexes) {
  check_contradictions(estimator_->get_diagnostics(now_));
  votes_ = votes;
  jump_guard_.set_max_counter_error(settings.envelope.max_nominal_error);
  if (EstimatorSettings estimator_settings = make_estimator_settings(settings);
      estimator_->reconfigure(estimator_settings, state_indexes)) {
    declaration_monitor_.reconfigure(std::move(estimator_settings), state_indexes);
  } else {
    earlier_contradiction_count_ += std::exchange(contradiction_count_, 0);
    create_estimator(settings);
  }
  has_restored_bound_ = has_bound();
  if (!has_restored_bound_) {
    declaration_monitor_.forget_proved_bound();
  }

  leap_tracker_.reset_votes(votes_);
  disagreeing_servers_.reset();
  has_inherited_segment_ = publisher_.get_segment().span_ticks != 0;
  acquisition_end_ = now_ + kAcquisitionDuration;
  if (published_estimate_) {
    exchange_deadline_ = now_;
  }
}

void Timekeeper::retract_exchanges(std::size_t server_index, CounterTime counter) {
  declaration_monitor_.forget_proved_bound();
  observer_.handle_withdrawal();
  invalidate_saved_bound();
  estimator_->retract_exchanges(server_index, counter);
  if (has_bound()) {
    update_page();
    return;
  }
  discard_bound();
  if (published_estimate_) {
    withhold_time(ServiceLimit::kNoQuorum);
    exchange_deadline_ = now_;
  }
}

void Timekeeper::apply_correction(const HostSettings& settings, bool is_envelope_wider,
                                  ServerMask invalidated_servers, CounterTime quorum_agreement) {
  Correction correction{.is_envelope_wider = is_envelope_wider};
  for (std::size_t index = 0; index < settings.servers.size(); ++index) {
    if (invalidated_servers[index]) {
      estimator_->retract_exchanges(index, {});
    }
    const ServerSettings& server = settings.servers[index];
    correction.declarations.push_back(
        {declaration_monitor_.get_usable_delays(index), server.max_error, server.healthy_state});
  }
  estimator_->apply_correction(correction, now_);
  declaration_monitor_.forget_proved_bound();
  if (!has_bound()) {
    discard_bound();
  }
  const bool had_leap_second = leap_tracker_.get_state().direction != 0;
  leap_tracker_.revoke_decision(has_bound() ? estimator_->update_estimate(now_) : std::nullopt,
                                quorum_agreement, now_);
  // If that second has passed, every server's time steps on the continuous scale.
  if (had_leap_second && !has_bound()) {
    estimator_->handle_time_scale_step();
  }
}

void Timekeeper::start_withdrawal() {
  observer_.handle_withdrawal();
  has_inherited_segment_ = publisher_.get_segment().span_ticks != 0;
  withdrawal_deadline_ =
      std::min(withdrawal_deadline_.value_or(CounterTime::max()), now_ + kWithdrawalTimeout);
  publisher_.shorten_segment(
      now_ticks_ + scale_.to_ticks(std::max(*withdrawal_deadline_ - now_, Duration::zero())));
  // The replacement must precede that end, even if no server replies.
  schedule_update(kCommitWait);
  if (published_estimate_) {
    exchange_deadline_ = now_;
  }
}

/// Returns whether the withdrawn segment stays for further replies, because `estimate` agrees with
/// it and is not yet fresh or not yet narrow enough to serve.
bool Timekeeper::defer_withdrawal(const Estimate& estimate) {
  const Bound& bound = estimate.bound;
  if (now_ >= *withdrawal_deadline_ || !agrees_with_page(bound) ||
      (bound.fresh_until >= now_ && can_answer_after(estimate, kReplacementTimeout))) {
    return false;
  }
  withdrawal_deadline_ = std::min(*withdrawal_deadline_, now_ + kReplacementTimeout);
  return true;
}

}  // namespace curlew
