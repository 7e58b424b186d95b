#include "estimator/bound/bound_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace curlew {
namespace {

/// Limits the effect of too many liars, who can lengthen their poll intervals with RATE codes.
constexpr Duration kMaxLearningTime = std::chrono::minutes{12};

/// The window moves by this fraction of its length at a time.
constexpr int kWindowStepCount = 8;

/// At the default length, this spacing widens a restored bound by about 1%.
constexpr double kSavedSpacingShare = 13.0 / to_seconds(kLiarWindow);

/// Closer rounds narrow the drift limits sooner after a rare fast exchange.
constexpr double kSpacingShare = kSavedSpacingShare / 3;

/// Limits the log's size while the window does not move.
constexpr std::size_t kMaxNewRoundCount = 256;

}  // namespace

Duration compute_window_length(const OscillatorEnvelope& envelope, Duration poll_interval) {
  // The time in which the oscillator can drift as far as the default one in kLiarWindow.
  constexpr double kWindowS = to_seconds(kLiarWindow);
  constexpr double kDriftNs =
      OscillatorEnvelope{}.rate_change_limit_ppb_per_s * kWindowS * kWindowS / 2;
  const double holdover_s =
      std::max({kWindowS, std::sqrt(2 * kDriftNs / envelope.rate_change_limit_ppb_per_s),
                kDriftNs / (2 * envelope.max_baseline_deviation.ppb)});
  // The drift limits need this many polls. Intervals of up to 5 s stay within kLiarWindow.
  constexpr int kPollCount = 36;
  return std::max(
      round_to_duration(1e9 * std::min(holdover_s, to_seconds(kMaxIntegrationStep))),
      std::min(kPollCount * std::min(poll_interval, kMaxLearningTime), kMaxLearningTime));
}

std::optional<BoundWindow> BoundWindow::replay_log(ExchangeLog log,
                                                   const EstimatorSettings& settings) {
  std::optional<CausalBound> bound = CausalBound::replay_log(log, settings);
  if (!bound) {
    return std::nullopt;
  }
  return BoundWindow(settings, std::move(log), std::move(*bound));
}

bool BoundWindow::close_round(VoteRound round) {
  VoteRound& open_round = log_.open_round;
  round.reset_servers = std::exchange(open_round.reset_servers, {});
  round.exchanges = open_round.exchanges;
  open_round.exchanges.clear();
  if (!bound_.close_round(log_.rounds.emplace_back(std::move(round)))) {
    return false;
  }
  if (log_.rounds.size() - compacted_round_count_ < kMaxNewRoundCount) [[likely]] {
    return true;
  }
  compacted_round_count_ = log_.rounds.size();
  return move_window(log_.get_window_start());
}

bool BoundWindow::limit_length(Duration length) {
  const CounterTime expiry = bound_.get_counter() - length;
  if (log_.get_window_start() > expiry || bound_.get_counter() < next_move_counter_) {
    return true;
  }
  // The start is a multiple of the step, so it does not depend on when a quorum allowed a move.
  const Duration step = length / kWindowStepCount;
  next_move_counter_ = bound_.get_counter() + kLiarWindow / kWindowStepCount;
  return move_window(expiry + step - expiry.time_since_epoch() % step);
}

bool BoundWindow::move_window(CounterTime min_start) {
  CompactedLog moved = compact_log(min_start, std::nullopt);
  moved.swap_linked_exchanges(log_);
  std::optional<CausalBound> bound = CausalBound::replay_log(moved.log, settings_);
  const std::optional<BoundSnapshot> current = bound_.get_snapshot();
  const std::optional<BoundSnapshot> next = bound ? bound->get_snapshot() : std::nullopt;
  // Inside the fault model, both hold the true time and the true drift.
  const bool is_consistent =
      bound &&
      (!current || !next ||
       (next->time.overlaps_with(current->time) && next->drift.overlaps_with(current->drift)));
  if (is_consistent && (next || !current)) {
    *this = BoundWindow(settings_, std::move(moved.log), std::move(*bound));
  } else {
    moved.swap_linked_exchanges(log_);
  }
  return is_consistent;
}

CompactedLog BoundWindow::compact_log(CounterTime min_start,
                                      const std::optional<DriftInterval>& drift) const {
  const Duration min_length = compute_window_length(settings_.envelope, {});
  return log_.make_compacted_log(
      min_start,
      round_to_duration((drift ? kSavedSpacingShare : kSpacingShare) * to_nanoseconds(min_length)),
      std::max(min_length, kMaxLearningTime), drift);
}

ExchangeLog BoundWindow::make_compact_log() const {
  ExchangeLog log = compact_log(CounterTime::min(), bound_.get_integrator().get_drift()).log;
  log.open_round = {};
  return log;
}

std::optional<BoundSnapshot> BoundWindow::find_undeclared_snapshot() {
  const std::size_t round_count = log_.rounds.size();
  if (undeclared_round_count_ == 0) {
    if (!log_.has_declaration()) {
      return bound_.get_snapshot();
    }
    // add_rounds() passes the open round once it is closed.
    VoteRound open_round = std::exchange(log_.open_round, {});
    undeclared_bound_ = CausalBound::replay_log(log_, settings_, DeclarationMode::kIgnored);
    log_.open_round = std::move(open_round);
  } else if (undeclared_bound_ && !undeclared_bound_->add_rounds(
                                      std::span(log_.rounds).subspan(undeclared_round_count_))) {
    undeclared_bound_.reset();
  }
  undeclared_round_count_ = round_count;
  return undeclared_bound_ ? undeclared_bound_->get_snapshot() : std::nullopt;
}

}  // namespace curlew
