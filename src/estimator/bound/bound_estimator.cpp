#include "estimator/bound/bound_estimator.h"

#include <algorithm>
#include <utility>

#include "common/field_codec.h"
#include "estimator/bound/fault_model.h"

namespace curlew {
namespace {

/// At start-up, every reachable server has answered within this time.
constexpr Duration kFirstRoundTimeout = std::chrono::milliseconds{500};

/// Pause after a contradiction. It outlasts an update interval, so that readers see the
/// unsynchronized status, and it excludes exchanges that were in flight during the fault.
constexpr Duration kReacquisitionDelay = std::chrono::seconds{2};

}  // namespace

void BoundEstimator::add_exchange(const Exchange& exchange) {
  if (!has_state_for(exchange.counter_receive)) {
    start_acquisition(exchange.counter_receive);
  }
  const CounterTime now =
      std::max(exchange.counter_receive, causal_->get_served_bound().get_counter());
  if (exchange.counter_send < std::max(min_counter_send_, now - kLimitReplacementAge)) {
    return;
  }
  const MinDelays previous = std::exchange(min_delays_[exchange.server_index], exchange.min_delays);
  if (exchange.min_delays.forward < previous.forward ||
      exchange.min_delays.reverse < previous.reverse) {
    causal_->discard_source_limits(exchange.server_index);
  }
  if (correction_check_) [[unlikely]] {
    correction_check_->add_exchange(exchange, causal_->get_served_bound().get_integrator());
  }
  if (!causal_->add_exchange(exchange)) {
    handle_contradiction(now);
  }
}

std::optional<Bound> BoundEstimator::update_bound(CounterTime now,
                                                  std::span<const Duration> shortest_round_trips) {
  if (!has_state_for(now)) {
    start_acquisition(now);
  }
  const CounterTime served_start = causal_->get_served_start();
  const bool is_consistent = causal_->update_limits(now);
  if (correction_check_ && is_consistent) [[unlikely]] {
    if (causal_->get_served_start() != served_start) {
      correction_check_->discard_limits();
    }
    verify_bound(shortest_round_trips);
  }
  const std::optional<BoundSnapshot> causal = get_snapshot();
  if (!is_consistent || (causal && !kSupportedTimes.contains(causal->time.high))) {
    handle_contradiction(now);
    return std::nullopt;
  }
  if (!causal) {
    return std::nullopt;
  }
  is_contradicted_ = needs_full_quorum_ = false;

  return Bound{.counter = now,
               .earliest = causal->time.low,
               .latest = causal->time.high,
               .min_rate = to_rate(causal->drift.high),
               .max_rate = to_rate(causal->drift.low),
               .rate_change_limit_ppb_per_s = settings_.envelope.rate_change_limit_ppb_per_s,
               .fresh_until = causal_->get_served_bound().get_fresh_until()};
}

void BoundEstimator::handle_counter_discontinuity() {
  causal_.reset();
  min_counter_send_ = {};
}

void BoundEstimator::reconfigure(const EstimatorSettings& settings,
                                 const StateIndexes& state_indexes) {
  const bool has_same_envelope = settings.envelope == settings_.envelope;
  settings_ = settings;
  min_delays_ = select_states(min_delays_, state_indexes, settings.server_count);
  if (!causal_) {
    return;
  }
  causal_->reconfigure(settings, state_indexes);
  const std::optional<BoundSnapshot> snapshot = get_snapshot();
  if (snapshot ? !VoteMap(settings).has_saved_quorum(state_indexes) : !has_same_envelope) {
    causal_.reset();
  } else if (!has_same_envelope) {
    // The servers' limits are relative to integrals of the old envelope.
    causal_ = StaggeredBound(settings, causal_->save_generations(),
                             causal_->get_served_bound().save_sources());
  }
  if (correction_check_ && snapshot) {
    correction_check_.emplace(settings, snapshot->counter);
  }
}

bool BoundEstimator::widen_bound(const Interval<Duration>& shifts,
                                 std::span<const std::optional<MinDelays>> min_delays,
                                 CounterTime now) {
  if (!get_snapshot()) {
    return false;
  }
  causal_->widen_limits(shifts);
  correction_check_.emplace(settings_, now);
  for (std::size_t index = 0; index < min_delays.size(); ++index) {
    if (!min_delays[index]) {
      causal_->reset_source(index);
    }
  }
  return true;
}

bool BoundEstimator::retract_limits(std::size_t server_index, const Interval<Duration>& shifts) {
  if (!get_snapshot()) {
    return false;
  }
  causal_->widen_limits(shifts);
  causal_->discard_source_limits(server_index);
  return true;
}

void BoundEstimator::verify_bound(std::span<const Duration> shortest_round_trips) {
  const auto [shifts, is_final] = correction_check_->check_bound(
      get_snapshot()->time, causal_->get_served_bound().get_integrator(), shortest_round_trips);
  causal_->widen_limits(shifts);
  if (is_final) {
    correction_check_.reset();
  }
}

void BoundEstimator::require_full_quorum() {
  if (!get_snapshot()) {
    needs_full_quorum_ = true;
    causal_.reset();
  }
}

bool BoundEstimator::has_state_for(CounterTime counter) const {
  return causal_ && counter - causal_->get_served_bound().get_counter() <= kMaxIntegrationStep;
}

void BoundEstimator::start_acquisition(CounterTime counter) {
  correction_check_.reset();
  causal_.emplace(settings_, counter, needs_full_quorum_ ? kLiarWindow : kFirstRoundTimeout);
}

void BoundEstimator::handle_contradiction(CounterTime counter) {
  contradiction_count_ += is_contradicted_ ? 0 : 1;
  is_contradicted_ = needs_full_quorum_ = true;
  min_counter_send_ = counter + kReacquisitionDelay;
  start_acquisition(counter);
}

void BoundEstimator::save_state(ByteWriter& writer) const {
  const std::optional<BoundSnapshot> causal = get_snapshot();
  writer.write_number<std::uint8_t>(causal ? 1 : 0);
  if (causal) {
    write_snapshot(writer, *causal);
    write_sources(writer, causal_->get_served_bound().save_sources());
    FieldEncoder{writer}(needs_verification());
    write_generations(writer, causal_->save_generations());
  }
}

bool BoundEstimator::restore_state(ByteReader& reader, const RestoreContext& context) {
  if (context.format_version == 1) {
    return true;
  }
  // In version 2, a count of 2 announces a second layer after the causal one. It is not read.
  const auto layer_count = reader.read_number<std::uint8_t>();
  reader.require_valid(layer_count <= (context.format_version == 2 ? 2 : 1));
  if (layer_count == 0) {
    return !reader.has_failed();
  }
  const BoundSnapshot causal = read_snapshot(reader);
  std::vector<SavedSource> saved_sources;
  bool is_unverified = false;
  std::vector<SavedGeneration> generations{{causal.counter, causal}};
  if (context.format_version >= 4) {
    saved_sources = read_sources(reader, context.format_version);
    FieldDecoder{reader}(is_unverified);
    generations = read_generations(reader, causal);
  }
  if (reader.has_failed()) {
    return false;
  }
  if (context.is_same_boot && causal.counter <= context.now &&
      VoteMap(settings_).has_saved_quorum(context.saved_server_indexes)) {
    causal_.emplace(
        settings_, generations,
        select_states(saved_sources, context.saved_server_indexes, settings_.server_count));
    if (is_unverified) {
      correction_check_.emplace(settings_, context.now);
    }
  }
  return true;
}

EstimatorDiagnostics BoundEstimator::get_diagnostics(CounterTime now) const {
  EstimatorDiagnostics diagnostics;
  diagnostics.contradiction_count = contradiction_count_;
  diagnostics.sources.resize(settings_.server_count);
  if (is_contradicted_) {
    diagnostics.acquisition_state = AcquisitionState::kContradiction;
  }
  if (!has_state_for(now)) {
    return diagnostics;
  }
  if (get_snapshot()) {
    diagnostics.acquisition_state = AcquisitionState::kAcquired;
    diagnostics.bound_terms = causal_->get_served_bound().get_terms(now);
  }
  for (std::size_t index = 0; index < settings_.server_count; ++index) {
    SourceDiagnostics& source = diagnostics.sources[index];
    source.verdict = causal_->get_served_bound().get_verdict(index);
    if (const std::optional<TimeInterval> interval =
            causal_->get_served_bound().get_source_interval(index, now)) {
      source.earliest = interval->low;
      source.latest = interval->high;
      source.shift_margin = causal_->get_served_bound().get_shift_margin(index, now);
    }
  }
  return diagnostics;
}

}  // namespace curlew
