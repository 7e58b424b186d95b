#include "estimator/bound/bound_estimator.h"

#include <algorithm>
#include <array>
#include <utility>

#include "estimator/bound/saved_state.h"

namespace curlew {
namespace {

/// At start-up, every reachable server has answered within this time.
constexpr Duration kFirstRoundTimeout = std::chrono::milliseconds{500};

/// Pause after a contradiction. It outlasts an update interval, so that readers see the
/// unsynchronized status, and it excludes exchanges that were in flight during the fault.
constexpr Duration kReacquisitionDelay = std::chrono::seconds{2};

}  // namespace

void BoundEstimator::weaken_delays(const Exchange& exchange) {
  min_delays_[exchange.server_index] = exchange.min_delays;
  if (window_) {
    ExchangeLog log = window_->get_log();
    log.limit_min_delays(exchange.server_index, exchange.min_delays);
    replace_log(std::move(log));
  }
}

void BoundEstimator::add_exchange(const Exchange& exchange) {
  const std::size_t index = exchange.server_index;
  min_delays_[index] = exchange.min_delays;
  if (!has_window_for(exchange.counter_receive)) [[unlikely]] {
    start_acquisition(exchange.counter_receive);
  }
  const CounterTime now = std::max(exchange.counter_receive, window_->get_bound().get_counter());
  // Those of the pause after a contradiction still show whether the servers have returned.
  const CounterTime min_send =
      min_counter_send_ - (previous_bound_ ? kReacquisitionDelay : Duration{});
  if (exchange.counter_send < std::max(min_send, now - kLimitReplacementAge)) {
    return;
  }
  log_exchange(exchange, now);
  const auto has_mark = [&](std::size_t other) {
    return monitors_[other].has_unexplained_mark(now);
  };
  if (has_mark(index) && votes_.has_quorum(has_mark)) [[unlikely]] {
    handle_contradiction(now);
  }
}

void BoundEstimator::log_exchange(const Exchange& exchange, CounterTime now) {
  const std::size_t index = exchange.server_index;
  const CausalBound& bound = window_->get_bound();
  const ExchangeIncrements increments(exchange, bound.get_integrator());
  const SourceLimits limits =
      SourceLimits::from_exchange(exchange, bound.get_integrator(), increments);
  const auto is_excluded = [this](const TimeInterval& interval, CounterTime counter) {
    return is_proved_lie(interval, counter);
  };
  const SourceMonitor::Finding finding =
      monitors_[index].check_exchange(exchange, increments, limits, bound, is_excluded);
  if (finding != SourceMonitor::Finding::kConsistent) [[unlikely]] {
    window_->reset_server(index);
  }
  if (finding == SourceMonitor::Finding::kContradictsItself ||
      (previous_bound_ && compare_with_previous_bound(exchange, now)) ||
      exchange.counter_send < min_counter_send_) [[unlikely]] {
    return;
  }
  first_exchange_counter_ = first_exchange_counter_.value_or(exchange.counter_receive);
  window_->add_exchange(exchange, limits);
}

bool BoundEstimator::compare_with_previous_bound(const Exchange& exchange, CounterTime now) {
  const SourceMonitor& monitor = monitors_[exchange.server_index];
  previous_bound_->add_exchange(exchange, monitor.get_fresh_until());
  if (previous_bound_->has_counter_jump(exchange.server_index, votes_, now)) {
    reset_monitors();
    return false;
  }
  return !get_snapshot() && previous_bound_->excludes_server(exchange.server_index) &&
         monitor.get_shifts().has_margin(now);
}

// After a contradiction that precedes every bound, there is no offset for a margin to keep.
bool BoundEstimator::is_proved_lie(const TimeInterval& interval, CounterTime counter) {
  return (previous_bound_ ? previous_bound_->excludes_interval(interval, counter)
                          : needs_full_quorum_ && !has_had_bound_) ||
         (window_->get_bound().excludes_interval(interval, counter) &&
          find_deciding_bound().excludes_interval(interval, counter));
}

// Behind relays that rest on declarations, there is no other bound that a margin could affect.
const CausalBound& BoundEstimator::find_deciding_bound() {
  const CausalBound* undeclared = window_->find_undeclared_bound();
  return undeclared != nullptr && undeclared->get_snapshot() ? *undeclared : window_->get_bound();
}

// A server that the bound excludes is one of the tolerated liars, beside any whose lie is older
// than its margin, once all other limits in the vote date from its lie. Its vote then needs no
// margin. A later reply is not enough, because a queue can hide that its server's lie has ended.
Interval<Duration> BoundEstimator::find_margin(std::size_t server_index, CounterTime now) {
  const SourceMonitor& monitor = monitors_[server_index];
  if (!monitor.get_shifts().has_margin(now)) [[likely]] {
    return {};
  }
  const CausalBound& bound = window_->get_bound();
  bool is_known_liar = bound.excludes_source(server_index, now);
  for (std::size_t index = 0; is_known_liar && index < monitors_.size(); ++index) {
    is_known_liar = index == server_index || !bound.get_source_interval(index, now) ||
                    bound.get_limits(index).get_oldest_send() >= monitor.get_steady_since();
  }
  return is_known_liar && find_deciding_bound().excludes_source(server_index, now)
             ? Interval<Duration>{}
             : monitor.get_shifts().get_margin(now);
}

// A freeze of the counter shifts every server. A silent vote counts like a shifted one, so liars
// achieve nothing here that their silence would not.
bool BoundEstimator::has_common_shift(CounterTime now) const {
  if (!votes_.has_quorum([&](std::size_t index) { return monitors_[index].has_recent_shift(now); }))
      [[likely]] {
    return false;
  }
  return votes_.has_too_few_witnesses([&](std::size_t index) {
    return now < monitors_[index].get_fresh_until() && !monitors_[index].has_recent_shift(now);
  }) && window_->get_bound().has_full_agreement(now);
}

VoteRound BoundEstimator::prepare_round(CounterTime now) {
  VoteRound round{.counter = now, .liar_count = votes_.get_liar_count()};
  const Duration timeout = needs_full_quorum_ ? kLiarWindow : kFirstRoundTimeout;
  round.needs_full_quorum =
      !get_snapshot() && now - first_exchange_counter_.value_or(now) < timeout;
  if (std::ranges::none_of(monitors_, [now](const SourceMonitor& monitor) {
        return monitor.get_shifts().has_margin(now) || monitor.has_recent_shift(now);
      })) [[likely]] {
    if (previous_bound_ && get_snapshot()) [[unlikely]] {
      previous_bound_.reset();
    }
    return round;
  }
  for (std::size_t index = 0; index < monitors_.size(); ++index) {
    if (const Interval<Duration> margin = find_margin(index, now); margin != Interval<Duration>{})
        [[unlikely]] {
      round.margins.resize(monitors_.size());
      round.margins[index] = margin;
    }
  }
  if (has_common_shift(now)) [[unlikely]] {
    round.discards_prior = true;
    std::ranges::for_each(monitors_, &SourceMonitor::clear_recent_shift);
  }
  return round;
}

std::optional<Bound> BoundEstimator::update_bound(CounterTime now) {
  if (!has_window_for(now)) {
    start_acquisition(now);
  }
  bool is_consistent = window_->close_round(prepare_round(now));
  const CounterTime fresh_until = find_fresh_until();
  // In holdover, the window still ends at the last quorum.
  if (is_consistent && (fresh_until >= now || !get_snapshot()) &&
      now - window_->get_log().get_window_start() >= kLiarWindow) {
    is_consistent = window_->limit_length(find_window_lengths(now));
  }
  if (!is_consistent) {
    handle_contradiction(now);
  }
  const std::optional<BoundSnapshot> snapshot = get_snapshot();
  if (!snapshot) {
    return std::nullopt;
  }
  is_contradicted_ = needs_full_quorum_ = false;
  has_had_bound_ = true;
  return make_bound(*snapshot, fresh_until);
}

std::optional<Bound> BoundEstimator::find_undeclared_bound() {
  const CausalBound* bound = get_snapshot() ? window_->find_undeclared_bound() : nullptr;
  const std::optional<BoundSnapshot> snapshot =
      bound != nullptr ? bound->get_snapshot() : std::nullopt;
  return snapshot ? std::optional(make_bound(*snapshot, find_fresh_until())) : std::nullopt;
}

Bound BoundEstimator::make_bound(const BoundSnapshot& snapshot, CounterTime fresh_until) const {
  return {.counter = snapshot.counter,
          .earliest = snapshot.time.low,
          .latest = snapshot.time.high,
          .min_rate = to_rate(snapshot.drift.high),
          .max_rate = to_rate(snapshot.drift.low),
          .rate_change_limit_ppb_per_s = settings_.envelope.rate_change_limit_ppb_per_s,
          .fresh_until = fresh_until};
}

bool BoundEstimator::can_narrow_bound(const Interval<Duration>& margins) const {
  const std::optional<BoundSnapshot> snapshot = get_snapshot();
  if (!snapshot) {
    return false;
  }
  const CausalBound& bound = window_->get_bound();
  std::array<TimeInterval, kMaxServerCount> limits;
  for (std::size_t index = 0; index < monitors_.size(); ++index) {
    limits[index] = bound.get_limits(index)
                        .get_interval(snapshot->counter, bound.get_integrator().get_integral())
                        .value_or(snapshot->time);
    // A known liar had no margin in the last round.
    if (const SourceMonitor& monitor = monitors_[index];
        monitor.get_steady_since() > snapshot->counter || window_->get_log().has_margin(index)) {
      limits[index] =
          widen_by_offsets(limits[index], monitor.get_shifts().get_margin(snapshot->counter));
    }
  }
  return votes_.has_quorum([&](std::size_t index) {
    return limits[index].low > snapshot->time.low + margins.low;
  }) || votes_.has_quorum([&](std::size_t index) {
    return limits[index].high < snapshot->time.high - margins.high;
  });
}

CounterTime BoundEstimator::find_fresh_until() const {
  std::array<CounterTime, kMaxServerCount> deadlines{};
  for (std::size_t index = 0; index < monitors_.size(); ++index) {
    CounterTime& deadline = deadlines[votes_.get_vote_index(index)];
    deadline = window_->get_bound().get_verdict(index) == SourceVerdict::kAccepted
                   ? select_max(deadline, monitors_[index].get_fresh_until())
                   : deadline;
  }
  // Insertion into a descending list of the latest deadlines, without data-dependent branches.
  std::array<CounterTime, get_tolerated_liar_count(kMaxServerCount) + 1> latest{};
  for (CounterTime deadline : std::span(deadlines).first(votes_.get_vote_count())) {
    for (std::size_t rank = 0; rank <= votes_.get_liar_count(); ++rank) {
      const CounterTime stored = latest[rank];
      latest[rank] = std::max(stored, deadline);
      deadline = std::min(stored, deadline);
    }
  }
  return latest[votes_.get_liar_count()];
}

WindowLengths BoundEstimator::find_window_lengths(CounterTime now) const {
  const auto is_fresh = [&](std::size_t index) {
    return now <= monitors_[index].get_fresh_until();
  };
  const auto find_length = [&](std::size_t skipped_count) {
    const double interval_ns =
        votes_.tolerate_liars(skipped_count).find_honest_limit([&](std::size_t index) {
          return to_nanoseconds(is_fresh(index) ? monitors_[index].get_poll_interval()
                                                : kMaxIntegrationStep);
        });
    return compute_window_length(settings_.envelope, round_to_duration(interval_ns));
  };
  const std::size_t liar_count = votes_.get_liar_count();
  const std::size_t fresh_count = votes_.count_votes(is_fresh);
  return {
      .min_length = find_length(liar_count),
      .max_length = find_length(std::clamp(fresh_count, liar_count + 1, 2 * liar_count + 1) - 1),
      .may_be_holdover = fresh_count <= 2 * liar_count};
}

void BoundEstimator::handle_counter_discontinuity() {
  window_.reset();
  min_counter_send_ = {};
  reset_monitors();
}

void BoundEstimator::discard_bound() {
  keep_previous_bound();
  window_.reset();
}

void BoundEstimator::handle_time_scale_step() {
  window_.reset();
  previous_bound_.reset();
  std::ranges::for_each(monitors_, &SourceMonitor::permit_time_scale_step);
}

void BoundEstimator::keep_previous_bound() {
  if (const auto snapshot = window_ ? window_->find_last_snapshot() : std::nullopt) {
    previous_bound_.emplace(*snapshot, settings_.envelope, monitors_);
  }
}

void BoundEstimator::reset_monitors() {
  monitors_.assign(settings_.server_count, {});
  previous_bound_.reset();
  has_had_bound_ = false;
}

void BoundEstimator::reconfigure(const EstimatorSettings& settings,
                                 const StateIndexes& state_indexes) {
  const bool has_fewer_liars = settings.get_liar_count() < votes_.get_liar_count();
  settings_ = settings;
  votes_ = VoteMap(settings);
  min_delays_ = select_states(min_delays_, state_indexes, settings.server_count);
  monitors_ = select_states(monitors_, state_indexes, settings.server_count);
  if (previous_bound_) {
    previous_bound_ = PreviousBound(previous_bound_->get_snapshot(), settings.envelope, monitors_);
  }
  if (!window_) {
    return;
  }
  ExchangeLog log = window_->get_log();
  log.select_servers(state_indexes, settings.server_count);
  log.replace_envelope(window_->get_settings().envelope, settings.envelope,
                       window_->get_bound().get_counter());
  if (!votes_.has_saved_quorum(state_indexes)) {
    log.inherited_bounds.clear();
  }
  // The limits so far can include as many lies as were tolerated so far.
  for (std::size_t index = 0; has_fewer_liars && index < settings.server_count; ++index) {
    log.reset_server(index);
    monitors_[index] =
        SourceMonitor(monitors_[index].save_source(window_->get_bound().get_integrator()));
  }
  replace_log(std::move(log));
}

std::bitset<kMaxServerCount> BoundEstimator::apply_correction(
    std::span<const Declarations> declarations) {
  std::ranges::transform(declarations, min_delays_.begin(), &Declarations::min_delays);
  if (!window_) {
    return {};
  }
  ExchangeLog log = window_->get_log();
  const std::bitset<kMaxServerCount> corrected_servers = log.weaken_declarations(declarations);
  replace_log(std::move(log));
  return corrected_servers;
}

// The server's monitor keeps those exchanges, or else a duplicate reply could hide a shift.
void BoundEstimator::retract_exchanges(std::size_t server_index, CounterTime counter) {
  if (window_) {
    ExchangeLog log = window_->get_log();
    log.remove_exchanges(server_index, counter);
    replace_log(std::move(log));
  }
}

void BoundEstimator::replace_log(ExchangeLog log) {
  const bool had_bound = get_snapshot().has_value();
  // A later, lower liar count must not undo what this one has corrected.
  for (VoteRound& round : log.rounds) {
    round.liar_count = std::max(round.liar_count, votes_.get_liar_count());
  }
  window_ = BoundWindow::replay_log(std::move(log), settings_);
  needs_full_quorum_ |= !window_;
  if (had_bound && !get_snapshot()) {
    first_exchange_counter_.reset();
  }
}

void BoundEstimator::require_full_quorum() {
  if (!get_snapshot()) {
    needs_full_quorum_ = true;
    window_.reset();
  }
}

bool BoundEstimator::has_window_for(CounterTime counter) const {
  return window_ && counter - window_->get_bound().get_counter() <= kMaxIntegrationStep;
}

void BoundEstimator::start_acquisition(CounterTime counter) {
  window_.emplace(settings_, counter);
  std::ranges::for_each(monitors_, &SourceMonitor::clear_marks);
  first_exchange_counter_.reset();
}

void BoundEstimator::handle_contradiction(CounterTime counter) {
  contradiction_count_ += is_contradicted_ ? 0 : 1;
  is_contradicted_ = needs_full_quorum_ = true;
  keep_previous_bound();
  if (!has_had_bound_) {
    reset_monitors();
  }
  min_counter_send_ = counter + kReacquisitionDelay;
  start_acquisition(counter);
}

void BoundEstimator::save_state(ByteWriter& writer) const {
  CounterTime counter = window_ ? window_->get_bound().get_counter() : CounterTime{};
  std::optional<SavedBound> saved;
  if (get_snapshot()) {
    saved = {.log = window_->make_saved_log(),
             .last_envelope = EarlierEnvelope{settings_.envelope, counter}};
  } else {
    for (const SourceMonitor& monitor : monitors_) {
      counter = std::max(counter, monitor.get_shifts().get_counter());
    }
    if (std::ranges::any_of(monitors_, [counter](const SourceMonitor& monitor) {
          return monitor.get_shifts().has_margin(counter);
        })) {
      saved = {.log = {.start = counter}};
    }
  }
  if (saved) {
    for (const SourceMonitor& monitor : monitors_) {
      saved->sources.push_back(monitor.save_source({settings_.envelope, counter}));
    }
    if (previous_bound_) {
      saved->previous_bound = previous_bound_->get_snapshot();
    }
  }
  write_saved_bound(writer, saved);
}

bool BoundEstimator::restore_state(ByteReader& reader, const RestoreContext& context) {
  std::optional<SavedBound> saved = read_saved_bound(reader, context.format_version);
  if (!saved || !context.is_same_boot || saved->get_counter() > context.now) {
    return !reader.has_failed();
  }
  const std::size_t server_count = settings_.server_count;
  has_had_bound_ = true;
  monitors_.clear();
  for (SavedSource& source :
       select_states(saved->sources, context.saved_server_indexes, server_count)) {
    if (source.shifts.tracked && source.shifts.tracked->counter > context.now) {
      source.shifts.tracked.reset();
    }
    monitors_.emplace_back(source).expect_reply(saved->get_counter(), context.now);
  }
  if (!votes_.has_saved_quorum(context.saved_server_indexes)) {
    return true;
  }
  if (saved->previous_bound) {
    previous_bound_.emplace(*saved->previous_bound, settings_.envelope, monitors_);
  }
  ExchangeLog& log = saved->log;
  log.select_servers(context.saved_server_indexes, server_count);
  if (saved->last_envelope) {
    log.replace_envelope(saved->last_envelope->envelope, settings_.envelope, context.now);
  }
  // The monitors may not see how far a server has shifted since the saved exchanges.
  log.open_resets.set();
  // An inherited interval has no exchanges that show its declarations.
  min_delays_ = select_states(context.min_delays, context.saved_server_indexes, server_count);
  for (const LoggedExchange& logged : log.exchanges) {
    min_delays_[logged.get_server_index()] = logged.to_exchange().min_delays;
  }
  replace_log(std::move(log));
  return true;
}

EstimatorDiagnostics BoundEstimator::get_diagnostics(CounterTime now) const {
  EstimatorDiagnostics diagnostics;
  diagnostics.contradiction_count = contradiction_count_;
  diagnostics.sources.resize(settings_.server_count);
  if (is_contradicted_) {
    diagnostics.acquisition_state = AcquisitionState::kContradiction;
  }
  if (!has_window_for(now)) {
    return diagnostics;
  }
  const CausalBound& bound = window_->get_bound();
  if (get_snapshot()) {
    diagnostics.acquisition_state = AcquisitionState::kAcquired;
    diagnostics.bound_terms = bound.get_terms(now);
  }
  for (std::size_t index = 0; index < settings_.server_count; ++index) {
    SourceDiagnostics& source = diagnostics.sources[index];
    source.verdict = bound.get_verdict(index);
    if (source.verdict != SourceVerdict::kFalseticker && is_self_contradictory(index)) {
      source.verdict = SourceVerdict::kSelfContradictory;
    }
    if (const std::optional<TimeInterval> interval = bound.get_source_interval(index, now)) {
      source.earliest = interval->low;
      source.latest = interval->high;
      source.shift_margin = monitors_[index].get_shifts().get_margin(now).get_width();
    }
  }
  return diagnostics;
}

}  // namespace curlew
