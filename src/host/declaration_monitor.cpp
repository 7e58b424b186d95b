#include "host/declaration_monitor.h"

#include <algorithm>
#include <bitset>

#include "estimator/bound/drift_integrator.h"
#include "estimator/bound/fault_model.h"

namespace curlew {
namespace {

/// Queueing and rate uncertainty widen a path's limits. Beyond this much, they can hide a false
/// split.
constexpr Duration kMaxConfirmedExcess = std::chrono::microseconds{60};
/// A restored declaration may be false by this much. The host overlooks such an error at any time.
constexpr Duration kMaxUnconfirmedDelay = std::chrono::microseconds{20};
/// An older bound excludes nothing, and its extrapolation could overflow.
constexpr Duration kMaxProvedBoundAge = std::chrono::hours{1};

bool is_recent(const std::optional<CounterTime>& counter, CounterTime now) {
  return counter && now - *counter <= kLiarWindow;
}

/// Returns limits on the true time from `begin` to `end`.
Interval<Duration> get_true_elapsed(const Bound& bound, CounterTime begin, CounterTime end) {
  const double mean_age_s =
      to_seconds(std::chrono::abs(begin - bound.counter) + std::chrono::abs(end - bound.counter)) /
      2;
  const DriftInterval drift =
      DriftInterval{to_drift(bound.max_rate), to_drift(bound.min_rate)}.widen_by(
          bound.rate_change_limit_ppb_per_s * mean_age_s);
  const double seconds = to_seconds(end - begin);
  const auto [min_gain_ns, max_gain_ns] = std::minmax({drift.low * seconds, drift.high * seconds});
  return {end - begin + round_to_duration(min_gain_ns - 1),
          end - begin + round_to_duration(max_gain_ns + 1)};
}

}  // namespace

bool DeclarationMonitor::Path::is_cleared_by_new_server() const {
  return is_residence_suspicion && !short_round_trip_counter &&
         !is_recent(first_counter, last_counter) &&
         min_round_trip <= min_delays.forward + min_delays.reverse + kMaxConfirmedExcess;
}

DeclarationMonitor::DeclarationMonitor(EstimatorSettings settings)
    : settings_(std::move(settings)), paths_(settings_.server_count) {}

bool DeclarationMonitor::exceeds_liar_count(const auto& predicate) const {
  std::bitset<kMaxServerCount> votes;
  for (std::size_t index = 0; index < paths_.size(); ++index) {
    if (predicate(index)) {
      votes.set(settings_.get_vote_index(index));
    }
  }
  return votes.count() > settings_.get_liar_count();
}

void DeclarationMonitor::reconfigure(EstimatorSettings settings,
                                     const StateIndexes& state_indexes) {
  settings_ = std::move(settings);
  paths_ = select_states(paths_, state_indexes, settings_.server_count);
}

void DeclarationMonitor::restore_states(const DeclarationMonitor& earlier) {
  for (std::size_t index = 0; index < paths_.size(); ++index) {
    restore_state(index, earlier.paths_[index].min_delays, earlier.paths_[index].state);
  }
}

void DeclarationMonitor::restore_state(std::size_t server_index, const MinDelays& min_delays,
                                       DeclarationState state, bool is_residence_suspicion) {
  Path& path = paths_[server_index];
  if (path.min_delays != min_delays) {
    path = {.min_delays = min_delays};
  }
  path.state = state;
  path.is_residence_suspicion = is_residence_suspicion;
  has_declaration_ |= min_delays != MinDelays{};
}

DeclarationAction DeclarationMonitor::check_exchange(const Exchange& exchange) {
  Path& path = paths_[exchange.server_index];
  if (path.min_delays != exchange.min_delays) [[unlikely]] {
    restore_state(exchange.server_index, exchange.min_delays, DeclarationState::kTrusted);
  }
  if (!has_declaration_) {
    return DeclarationAction::kNone;
  }
  const CounterTime now = exchange.counter_receive;
  start_counter_ = start_counter_.value_or(now);
  const Duration round_trip = get_max_round_trip(exchange);
  const bool has_conflict = compare_with_bound(exchange, round_trip);
  if (has_conflict) {
    clear_residence_suspicion(path);
  }
  path.server_error = get_max_honest_error(exchange);
  path.first_counter = path.first_counter.value_or(now);
  path.last_counter = exchange.counter_send;
  if (path.state == DeclarationState::kDisproved) {
    return DeclarationAction::kNone;
  }
  if (round_trip < path.min_delays.forward + path.min_delays.reverse) [[unlikely]] {
    path.is_residence_suspicion |= path.state == DeclarationState::kTrusted && !has_conflict;
    handle_short_round_trip(exchange);
    return DeclarationAction::kNone;
  }
  path.min_round_trip = std::min(path.min_round_trip, round_trip);
  // The server of an ignored declaration is honest again, so its conflict counts only once.
  if (!has_conflict || path.state == DeclarationState::kSuspect) {
    return DeclarationAction::kNone;
  }
  path.conflict_counter = now;
  set_state(path, DeclarationState::kSuspect);
  const auto has_recent_conflict = [&](std::size_t index) {
    return is_recent(paths_[index].conflict_counter, now);
  };
  return exceeds_liar_count(has_recent_conflict) ? DeclarationAction::kReportContradiction
                                                 : DeclarationAction::kNone;
}

void DeclarationMonitor::handle_short_round_trip(const Exchange& exchange) {
  const CounterTime now = exchange.counter_receive;
  Path& path = paths_[exchange.server_index];
  path.short_round_trip_counter = now;
  // Only the server vouches for its residence time.
  set_state(path, get_max_elapsed(exchange) < path.min_delays.forward + path.min_delays.reverse
                      ? DeclarationState::kDisproved
                      : DeclarationState::kSuspect);
  const auto is_refuted = [&](std::size_t index) {
    const Path& other = paths_[index];
    return is_recent(other.state == DeclarationState::kDisproved
                         ? other.disproof_counter.value_or(*start_counter_)
                         : other.short_round_trip_counter,
                     now);
  };
  if (!exceeds_liar_count(is_refuted)) {
    return;
  }
  for (std::size_t index = 0; index < paths_.size(); ++index) {
    if (paths_[index].state == DeclarationState::kSuspect && is_refuted(index)) {
      set_state(paths_[index], DeclarationState::kDisproved);
    }
  }
}

bool DeclarationMonitor::compare_with_bound(const Exchange& exchange, Duration round_trip) {
  const CounterTime now = exchange.counter_receive;
  if (!proved_bound_ || now - proved_bound_->counter > kMaxProvedBoundAge) {
    return false;
  }
  const Duration server_error = get_max_honest_error(exchange);
  const Duration max_forward_delay =
      exchange.server_receive + server_error - get_proved_interval(exchange.counter_send).low;
  const Duration max_reverse_delay =
      get_proved_interval(now).high - (exchange.server_transmit - server_error);
  Path& path = paths_[exchange.server_index];
  const Duration distance = -std::min(max_forward_delay, max_reverse_delay);
  if (distance > std::max(round_trip, Duration::zero())) {
    path.jump_counter = now;
  }
  // No declaration explains a negative delay.
  return distance <= Duration::zero() && (max_forward_delay < path.min_delays.forward ||
                                          max_reverse_delay < path.min_delays.reverse);
}

void DeclarationMonitor::handle_contradiction(CounterTime now) {
  const bool is_jump = exceeds_liar_count(
      [&](std::size_t index) { return is_recent(paths_[index].jump_counter, now); });
  for (Path& path : paths_) {
    clear_residence_suspicion(path);
    if (!is_jump && path.state == DeclarationState::kTrusted && path.min_delays != MinDelays{}) {
      set_state(path, DeclarationState::kSuspect);
    }
  }
  forget_proved_bound();
}

void DeclarationMonitor::forget_proved_bound() {
  proved_bound_.reset();
  for (Path& path : paths_) {
    path.conflict_counter.reset();
    path.jump_counter.reset();
  }
}

bool DeclarationMonitor::has_suspect_path() const {
  return std::ranges::count(paths_, DeclarationState::kSuspect, &Path::state) != 0;
}

void DeclarationMonitor::review_suspect_paths(std::span<const SourceDiagnostics> sources) {
  const TimeInterval proved{proved_bound_->earliest, proved_bound_->latest};
  // The estimator has the limits of an ignored path without its declaration.
  const auto find_declared_interval = [&](std::size_t index) -> std::optional<TimeInterval> {
    const SourceDiagnostics& source = sources[index];
    const Path& path = paths_[index];
    if (path.state == DeclarationState::kTrusted || !source.earliest || !source.latest ||
        source.verdict == SourceVerdict::kFalseticker) {
      return std::nullopt;
    }
    return TimeInterval{*source.earliest + path.min_delays.reverse,
                        *source.latest - path.min_delays.forward};
  };
  const auto is_excluded = [&](std::size_t index) {
    const std::optional<TimeInterval> declared = find_declared_interval(index);
    return declared && !declared->overlaps_with(proved);
  };
  const bool is_disproof = exceeds_liar_count(is_excluded);
  for (std::size_t index = 0; index < paths_.size(); ++index) {
    Path& path = paths_[index];
    const std::optional<TimeInterval> declared = find_declared_interval(index);
    if (path.state != DeclarationState::kSuspect || !declared) {
      continue;
    }
    if (is_excluded(index)) {
      set_state(path, is_disproof ? DeclarationState::kDisproved : DeclarationState::kSuspect);
      continue;
    }
    const Duration path_width =
        *sources[index].latest - *sources[index].earliest - 2 * path.server_error;
    const TimeInterval tolerated = declared->widen_by(kMaxUnconfirmedDelay);
    if (path.is_cleared_by_new_server() ||
        (tolerated.contains(proved.low) && tolerated.contains(proved.high) &&
         path_width - kMaxConfirmedExcess <= path.min_round_trip &&
         !is_recent(path.short_round_trip_counter, path.last_counter))) {
      set_state(path, DeclarationState::kTrusted);
      path.conflict_counter.reset();
    }
  }
}

TimeInterval DeclarationMonitor::get_proved_interval(CounterTime counter) const {
  return TimeInterval{proved_bound_->earliest, proved_bound_->latest}.advance_by(
      get_true_elapsed(*proved_bound_, proved_bound_->counter, counter));
}

Duration DeclarationMonitor::get_max_elapsed(const Exchange& exchange) const {
  const Duration elapsed = exchange.counter_receive - exchange.counter_send;
  const double max_slowdown = settings_.envelope.max_nominal_error.ppb * 1e-9;
  return elapsed + round_to_duration(to_nanoseconds(elapsed) * max_slowdown / (1 - max_slowdown));
}

Duration DeclarationMonitor::get_max_round_trip(const Exchange& exchange) const {
  const Duration max_elapsed = get_max_elapsed(exchange);
  const Duration residence = exchange.server_transmit - exchange.server_receive;
  // A residence time that exceeds the whole exchange is a fault of the server, not of the path.
  return residence <= max_elapsed ? max_elapsed - residence : max_elapsed;
}

void DeclarationMonitor::set_state(Path& path, DeclarationState state) {
  if (state == DeclarationState::kDisproved) {
    path.disproof_counter = path.last_counter;
  }
  if (state != DeclarationState::kSuspect) {
    clear_residence_suspicion(path);
  }
  has_state_change_ |= std::exchange(path.state, state) != state;
}

void DeclarationMonitor::clear_residence_suspicion(Path& path) {
  has_state_change_ |= std::exchange(path.is_residence_suspicion, false);
}

}  // namespace curlew
