#include "estimator/bound/staggered_bound.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "estimator/bound/fault_model.h"

namespace curlew {
namespace {

/// The served generation has seen at least (kGenerationCount - 1) / kGenerationCount of a lifetime.
constexpr int kGenerationCount = 6;

/// Limits the effect of too many liars, who can lengthen their poll intervals with RATE codes.
constexpr Duration kMaxLearningTime = std::chrono::minutes{12};

/// Returns kLiarWindow, unless `envelope` permits a longer holdover than the default one does. It
/// is then the time in which the oscillator can drift as far as the default one in kLiarWindow.
Duration compute_lifetime(const OscillatorEnvelope& envelope) {
  constexpr double kWindowS = to_seconds(kLiarWindow);
  constexpr double kDriftNs =
      OscillatorEnvelope{}.rate_change_limit_ppb_per_s * kWindowS * kWindowS / 2;
  const double lifetime_s =
      std::max({kWindowS, std::sqrt(2 * kDriftNs / envelope.rate_change_limit_ppb_per_s),
                kDriftNs / (2 * envelope.max_baseline_deviation.ppb)});
  return round_to_duration(1e9 * std::min(lifetime_s, to_seconds(kMaxIntegrationStep)));
}

/// Returns the lifetime that a generation needs to learn its drift limits from its own exchanges.
Duration compute_learning_time(Duration poll_interval) {
  // Intervals of up to 5 s stay within kLiarWindow.
  constexpr int kPollCount = 36;
  return std::min(kPollCount * std::min(poll_interval, kMaxLearningTime), kMaxLearningTime);
}

}  // namespace

StaggeredBound::StaggeredBound(const EstimatorSettings& settings, CounterTime counter,
                               Duration full_quorum_timeout)
    : settings_(settings),
      lifetime_(compute_lifetime(settings.envelope)),
      generations_{{counter, CausalBound(settings, counter, full_quorum_timeout)}} {}

StaggeredBound::StaggeredBound(const EstimatorSettings& settings,
                               std::span<const SavedGeneration> generations,
                               std::span<const SavedSource> saved_sources)
    : settings_(settings), lifetime_(compute_lifetime(settings.envelope)) {
  for (const auto& [start, snapshot] : generations) {
    generations_.push_back({start, CausalBound(settings, snapshot, saved_sources)});
  }
  // The served generation had not expired, unless it had no successor.
  if (generations.size() > 1) {
    const auto& [start, snapshot] = generations.front();
    restored_age_ = std::min(snapshot.counter - start, kMaxLearningTime);
    restored_age_expiry_ = snapshot.counter + kLiarWindow;
  }
}

void StaggeredBound::reconfigure(const EstimatorSettings& settings,
                                 const StateIndexes& state_indexes) {
  settings_ = settings;
  for (Generation& generation : generations_) {
    generation.bound.reconfigure(settings, state_indexes);
  }
}

void StaggeredBound::widen_limits(const Interval<Duration>& shifts) {
  for (Generation& generation : generations_) {
    generation.bound.widen_limits(shifts);
  }
}

void StaggeredBound::reset_source(std::size_t server_index) {
  for (Generation& generation : generations_) {
    generation.bound.reset_source(server_index);
  }
}

void StaggeredBound::discard_source_limits(std::size_t server_index) {
  for (Generation& generation : generations_) {
    generation.bound.discard_source_limits(server_index);
  }
}

bool StaggeredBound::add_exchange(const Exchange& exchange) {
  // A later generation has wider limits, and so finds fewer contradictions.
  for (Generation& generation : std::span(generations_).subspan(1)) {
    if (exchange.counter_send >= generation.start) {
      std::ignore = generation.bound.add_exchange(exchange);
    }
  }
  return generations_.front().bound.add_exchange(exchange);
}

bool StaggeredBound::update_limits(CounterTime now) {
  for (Generation& generation : std::span(generations_).subspan(1)) {
    generation.bound.copy_source_records(get_served_bound());
  }
  for (Generation& generation : generations_) {
    if (!generation.bound.update_limits(now)) {
      return false;
    }
  }
  const std::optional<BoundSnapshot> served = get_served_bound().get_snapshot();
  if (!served) {
    return true;
  }
  // Inside the fault model, every generation holds the true time and the true drift.
  for (const Generation& generation : std::span(generations_).subspan(1)) {
    if (const std::optional<BoundSnapshot> other = generation.bound.get_snapshot();
        other &&
        !(other->time.overlaps_with(served->time) && other->drift.overlaps_with(served->drift))) {
      return false;
    }
  }
  replace_generations(now);
  return true;
}

void StaggeredBound::replace_generations(CounterTime now) {
  const Duration learning_time =
      compute_learning_time(get_served_bound().get_quorum_poll_interval());
  const Duration lifetime =
      std::max({lifetime_, learning_time, now < restored_age_expiry_ ? restored_age_ : Duration{}});
  // Long poll intervals had extended the lifetime, and only the first replies show by how much.
  const bool is_lifetime_unknown =
      restored_age_ >= lifetime_ && now < restored_age_expiry_ && learning_time <= lifetime_;
  const auto is_expired = [&](const Generation& generation) {
    return now - generation.start >= (is_lifetime_unknown ? kMaxLearningTime : lifetime);
  };
  // Until a quorum has replied, an expired generation stays in holdover.
  while (generations_.size() > 1 && is_expired(generations_[0])) {
    if (generations_[1].bound.get_snapshot()) {
      generations_.erase(generations_.begin());
    } else if (is_expired(generations_[1])) {
      generations_.erase(generations_.begin() + 1);
    } else {
      break;
    }
  }
  if (now - generations_.back().start >= lifetime / kGenerationCount) {
    generations_.push_back({now, CausalBound(settings_, now, Duration{})});
  }
}

std::vector<SavedGeneration> StaggeredBound::save_generations() const {
  std::vector<SavedGeneration> saved;
  for (const auto& [start, bound] : generations_) {
    if (const std::optional<BoundSnapshot> snapshot = bound.get_snapshot()) {
      saved.push_back({start, *snapshot});
    }
  }
  return saved;
}

}  // namespace curlew
