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

/// Returns the longest delays of `exchange` that `bound` permits, or std::nullopt if it is unset or
/// too old.
std::optional<MinDelays> find_max_delays(const Exchange& exchange,
                                         const std::optional<Bound>& bound) {
  if (!bound || exchange.counter_receive - bound->counter > kMaxProvedBoundAge) {
    return std::nullopt;
  }
  const auto get_interval = [&bound](CounterTime counter) {
    return TimeInterval{bound->earliest, bound->latest}.advance_by(
        get_true_elapsed(*bound, bound->counter, counter));
  };
  const Duration server_error = get_max_honest_error(exchange);
  return MinDelays{
      exchange.server_receive + server_error - get_interval(exchange.counter_send).low,
      get_interval(exchange.counter_receive).high - (exchange.server_transmit - server_error)};
}

/// Whether an exchange with `max_delays` is further from the bound than its own round trip.
bool is_jump(const MinDelays& max_delays, Duration round_trip) {
  return -std::min(max_delays.forward, max_delays.reverse) > std::max(round_trip, Duration::zero());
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
  if (std::exchange(path.awaits_jump_check, false)) [[unlikely]] {
    check_late_jump(exchange, round_trip);
  }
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
  const std::optional<MinDelays> max_delays = find_max_delays(exchange, proved_bound_);
  if (!max_delays) {
    return false;
  }
  Path& path = paths_[exchange.server_index];
  if (is_jump(*max_delays, round_trip)) {
    path.jump_counter = exchange.counter_receive;
  }
  // No declaration explains a negative delay.
  return std::min(max_delays->forward, max_delays->reverse) >= Duration::zero() &&
         (max_delays->forward < path.min_delays.forward ||
          max_delays->reverse < path.min_delays.reverse);
}

bool DeclarationMonitor::has_jump(CounterTime now) const {
  return exceeds_liar_count(
      [&](std::size_t index) { return is_recent(paths_[index].jump_counter, now); });
}

void DeclarationMonitor::check_late_jump(const Exchange& exchange, Duration round_trip) {
  const std::optional<MinDelays> max_delays = find_max_delays(exchange, contradicted_bound_);
  if (!max_delays || !is_jump(*max_delays, round_trip)) {
    return;
  }
  paths_[exchange.server_index].jump_counter = exchange.counter_receive;
  if (!has_jump(exchange.counter_receive)) {
    return;
  }
  for (Path& path : paths_) {
    if (path.is_contradiction_suspicion) {
      set_state(path, DeclarationState::kTrusted);
    }
    path.jump_counter.reset();
  }
  contradicted_bound_.reset();
}

void DeclarationMonitor::handle_contradiction(CounterTime now) {
  for (Path& path : paths_) {
    clear_residence_suspicion(path);
  }
  if (has_jump(now)) {
    forget_proved_bound();
    return;
  }
  for (Path& path : paths_) {
    const bool is_trusted =
        path.state == DeclarationState::kTrusted && path.min_delays != MinDelays{};
    if (is_trusted) {
      set_state(path, DeclarationState::kSuspect);
    }
    path.is_contradiction_suspicion = is_trusted;
    path.awaits_jump_check = true;
    path.conflict_counter.reset();
  }
  contradicted_bound_ = std::exchange(proved_bound_, std::nullopt);
}

void DeclarationMonitor::forget_proved_bound() {
  proved_bound_.reset();
  contradicted_bound_.reset();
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
  path.is_contradiction_suspicion = false;
  has_state_change_ |= std::exchange(path.state, state) != state;
}

void DeclarationMonitor::clear_residence_suspicion(Path& path) {
  has_state_change_ |= std::exchange(path.is_residence_suspicion, false);
}

}  // namespace curlew
