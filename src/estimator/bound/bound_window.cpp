#include "estimator/bound/bound_window.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "estimator/bound/log_compaction.h"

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

/// The default oscillator can drift this far in kLiarWindow, and any other one in its window.
constexpr double kWindowDriftNs = OscillatorEnvelope{}.rate_change_limit_ppb_per_s *
                                  to_seconds(kLiarWindow) * to_seconds(kLiarWindow) / 2;
constexpr double kAnyWidthNs = std::numeric_limits<double>::max();

/// The width after a move includes its growth in this time.
constexpr double kProjectionS = 4;

/// Merging rounds alone widens a bound by less.
constexpr double kMaxHarmlessGrowth = 1.02;

/// Returns the width that a bound gains in `duration`, even if its rate limits were exact.
double compute_min_holdover_width_ns(const OscillatorEnvelope& envelope, Duration duration) {
  const double duration_s = to_seconds(duration);
  return duration_s * std::min(envelope.rate_change_limit_ppb_per_s * duration_s,
                               2 * envelope.max_baseline_deviation.ppb);
}

bool is_wider(const BoundSnapshot& next, const BoundSnapshot& current) {
  return to_nanoseconds(next.time.get_width()) >
             kMaxHarmlessGrowth * to_nanoseconds(current.time.get_width()) ||
         next.drift.get_width() > kMaxHarmlessGrowth * current.drift.get_width();
}

}  // namespace

Duration compute_window_length(const OscillatorEnvelope& envelope, Duration poll_interval) {
  const double holdover_s =
      std::max({to_seconds(kLiarWindow),
                std::sqrt(2 * kWindowDriftNs / envelope.rate_change_limit_ppb_per_s),
                kWindowDriftNs / (2 * envelope.max_baseline_deviation.ppb)});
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
  round.reset_servers = std::exchange(log_.open_resets, {});
  round.end_index = log_.exchanges.size();
  if (!bound_.close_round(log_.rounds.emplace_back(std::move(round)))) {
    log_.rounds.pop_back();
    return false;
  }
  if (log_.rounds.size() - compacted_round_count_ < kMaxNewRoundCount) [[likely]] {
    return true;
  }
  compacted_round_count_ = log_.rounds.size();
  return move_window(log_.get_window_start(), kAnyWidthNs);
}

bool BoundWindow::limit_length(const WindowLengths& lengths) {
  const bool may_widen = bound_.get_counter() - log_.get_window_start() >= lengths.max_length;
  const Duration length = may_widen ? lengths.max_length : lengths.min_length;
  // A holdover would have begun before the window reached its longest length, and would have lasted
  // at least the shortest one before the move drops its last quorum.
  const Duration holdover_length =
      std::max(bound_.get_counter() - log_.get_window_start() - lengths.max_length,
               compute_window_length(settings_.envelope, {}));
  const double max_width_ns =
      lengths.may_be_holdover ? compute_min_holdover_width_ns(settings_.envelope, holdover_length)
                              : kAnyWidthNs;
  const CounterTime expiry = bound_.get_counter() - length;
  if (log_.get_window_start() > expiry || bound_.get_counter() < next_move_counter_) {
    return true;
  }
  // The start is a multiple of the step, so it does not depend on when a quorum allowed a move.
  const Duration step = length / kWindowStepCount;
  next_move_counter_ = bound_.get_counter() + kLiarWindow / kWindowStepCount;
  if (!may_widen) {
    next_move_counter_ = std::min(next_move_counter_, log_.get_window_start() + lengths.max_length);
  }
  return move_window(expiry + step - expiry.time_since_epoch() % step,
                     may_widen ? max_width_ns : 0);
}

bool BoundWindow::move_window(CounterTime min_start, double max_width_ns) {
  std::optional<BoundWindow> moved = replay_log(compact_log(min_start, std::nullopt), settings_);
  if (!moved) {
    return false;
  }
  if (const std::optional<BoundSnapshot> current = bound_.get_snapshot()) {
    const std::optional<BoundSnapshot> next = moved->bound_.get_snapshot();
    if (!next) {
      return true;
    }
    // Inside the fault model, both hold the true time and the true drift.
    if (!next->time.overlaps_with(current->time) || !next->drift.overlaps_with(current->drift)) {
      return false;
    }
    if (is_wider(*next, *current) &&
        to_nanoseconds(next->time.get_width()) + next->drift.get_width() * kProjectionS >=
            max_width_ns) {
      return true;
    }
  }
  *this = std::move(*moved);
  return true;
}

ExchangeLog BoundWindow::compact_log(CounterTime min_start,
                                     const std::optional<DriftInterval>& drift) const {
  const Duration min_length = compute_window_length(settings_.envelope, {});
  return make_compact_log(
      log_, {.min_start = min_start,
             .spacing = round_to_duration((drift ? kSavedSpacingShare : kSpacingShare) *
                                          to_nanoseconds(min_length)),
             .max_span = std::max(min_length, kMaxLearningTime),
             .drift = drift});
}

ExchangeLog BoundWindow::make_saved_log() const {
  return compact_log(CounterTime::min(), bound_.get_integrator().get_drift());
}

const CausalBound* BoundWindow::find_undeclared_bound() {
  const std::size_t round_count = log_.rounds.size();
  if (undeclared_round_count_ == 0) {
    if (!log_.has_declaration()) {
      return &bound_;
    }
    undeclared_bound_ = CausalBound::replay_rounds(log_, settings_, DeclarationMode::kIgnored);
  } else if (undeclared_bound_ && !undeclared_bound_->add_rounds(log_, undeclared_round_count_)) {
    undeclared_bound_.reset();
  }
  undeclared_round_count_ = round_count;
  return undeclared_bound_ ? &*undeclared_bound_ : nullptr;
}

std::optional<BoundSnapshot> BoundWindow::find_last_snapshot() const {
  for (const DeclarationMode mode : {DeclarationMode::kIgnored, DeclarationMode::kApplied}) {
    if (const auto bound = CausalBound::replay_rounds(log_, settings_, mode);
        bound && bound->get_snapshot()) {
      return bound->get_snapshot();
    }
  }
  return std::nullopt;
}

}  // namespace curlew
