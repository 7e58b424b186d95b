#include "estimator/bound/bound_estimator.h"

#include <algorithm>
#include <utility>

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
  const CounterTime now = std::max(exchange.counter_receive, causal_->get_counter());
  if (exchange.counter_send < std::max(min_counter_send_, now - kLimitReplacementAge)) {
    return;
  }
  const MinDelays previous = std::exchange(min_delays_[exchange.server_index], exchange.min_delays);
  if (exchange.min_delays.forward < previous.forward ||
      exchange.min_delays.reverse < previous.reverse) {
    causal_->discard_source_limits(exchange.server_index);
  }
  if (!causal_->add_exchange(exchange)) {
    handle_contradiction(now);
  }
}

std::optional<Bound> BoundEstimator::update_bound(CounterTime now) {
  if (!has_state_for(now)) {
    start_acquisition(now);
  }
  const bool is_consistent = causal_->update_limits(now);
  const std::optional<BoundSnapshot> causal = causal_->get_snapshot();
  if (!is_consistent || (causal && !kSupportedTimes.contains(causal->time.high))) {
    handle_contradiction(now);
    return std::nullopt;
  }
  if (!causal) {
    return std::nullopt;
  }
  is_contradicted_ = false;

  return Bound{.counter = now,
               .earliest = causal->time.low,
               .latest = causal->time.high,
               .min_rate = to_rate(causal->drift.high),
               .max_rate = to_rate(causal->drift.low),
               .rate_change_limit_ppb_per_s = settings_.envelope.rate_change_limit_ppb_per_s,
               .fresh_until = causal_->get_fresh_until()};
}

void BoundEstimator::handle_counter_discontinuity() {
  causal_.reset();
  min_counter_send_ = {};
}

bool BoundEstimator::has_state_for(CounterTime counter) const {
  return causal_ && counter - causal_->get_counter() <= kMaxIntegrationStep;
}

void BoundEstimator::start_acquisition(CounterTime counter) {
  causal_.emplace(settings_, counter, is_contradicted_ ? kLiarWindow : kFirstRoundTimeout);
}

void BoundEstimator::handle_contradiction(CounterTime counter) {
  contradiction_count_ += is_contradicted_ ? 0 : 1;
  is_contradicted_ = true;
  min_counter_send_ = counter + kReacquisitionDelay;
  start_acquisition(counter);
}

void BoundEstimator::save_state(ByteWriter& writer) const {
  const std::optional<BoundSnapshot> causal = causal_ ? causal_->get_snapshot() : std::nullopt;
  writer.write_number<std::uint8_t>(causal ? 1 : 0);
  if (causal) {
    write_snapshot(writer, *causal);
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
  if (reader.has_failed()) {
    return false;
  }
  if (context.is_same_boot && causal.counter <= context.now &&
      VoteMap(settings_).has_saved_quorum(context)) {
    causal_.emplace(settings_, causal);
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
  if (causal_->get_snapshot()) {
    diagnostics.acquisition_state = AcquisitionState::kAcquired;
    diagnostics.bound_terms = causal_->get_terms(now);
  }
  for (std::size_t index = 0; index < settings_.server_count; ++index) {
    SourceDiagnostics& source = diagnostics.sources[index];
    source.verdict = causal_->get_verdict(index);
    if (const std::optional<TimeInterval> interval = causal_->get_source_interval(index, now)) {
      source.earliest = interval->low;
      source.latest = interval->high;
    }
  }
  return diagnostics;
}

}  // namespace curlew
