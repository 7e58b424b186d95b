#include "estimator/bound/bound_estimator.h"

#include <algorithm>
#include <utility>

#include "estimator/bound/fault_model.h"
#include "estimator/bound/parameters.h"

namespace curlew {
namespace {

/// At start-up, every reachable server has answered within this time.
constexpr Duration kFirstRoundTimeout = std::chrono::milliseconds{500};

/// Pause after a contradiction. It outlasts an update interval, so that readers see the
/// unsynchronized status, and it excludes exchanges that were in flight during the fault.
constexpr Duration kReacquisitionDelay = std::chrono::seconds{2};

/// The first byte of the saved state.
enum class SavedLayers : std::uint8_t { kNone, kCausal, kCausalAndCompensated };

/// Whether enough of the configured servers voted on the saved bound to include an honest one.
bool has_saved_quorum(const RestoreContext& context, const VoteMap& votes) {
  const auto& indexes = context.saved_server_indexes;
  return votes.has_quorum(
      [&](std::size_t index) { return index < indexes.size() && indexes[index]; });
}

}  // namespace

void BoundEstimator::add_exchange(Exchange exchange, const RouteChange& change) {
  if (!has_state_for(exchange.counter_receive)) {
    start_acquisition(exchange.counter_receive);
  }
  const CounterTime now = std::max(exchange.counter_receive, causal_->get_counter());
  if (exchange.counter_send < std::max(min_counter_send_, now - kLimitReplacementAge)) {
    return;
  }
  DeclarationCheck& declaration = declarations_[exchange.server_index];
  if (declaration.add_exchange(exchange, settings_.envelope)) {
    handle_withdrawn_declaration(exchange.server_index, now);
  }
  exchange.min_delays = declaration.get_usable_delays();
  if (!causal_->add_exchange(exchange)) {
    handle_contradiction(now);
  } else if (compensated_) {
    compensated_->add_exchange(exchange, change);
  }
}

std::optional<Bound> BoundEstimator::update_bound(CounterTime now,
                                                  std::optional<Rate> likely_rate) {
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

  const auto make_bound = [&,
                           fresh_until = causal_->get_fresh_until()](const BoundSnapshot& limits) {
    return Bound{.counter = now,
                 .earliest = limits.time.low,
                 .latest = limits.time.high,
                 .min_rate = to_rate(limits.drift.high),
                 .max_rate = to_rate(limits.drift.low),
                 .rate_change_limit_ppb_per_s = settings_.envelope.rate_change_limit_ppb_per_s,
                 .fresh_until = fresh_until,
                 .route_compensated = limits.time != causal->time || limits.drift != causal->drift};
  };
  causal_bound_ = narrowest_bound_ = make_bound(*causal);
  if (compensated_) {
    narrowest_bound_ = make_bound(compensated_->update_limits(*causal, likely_rate));
  } else if (settings_.use_route_floors) {
    compensated_.emplace(settings_, *causal);
  }
  return narrowest_bound_;
}

Bound BoundEstimator::select_served_bound(UnixTime time) const {
  const Interval<Duration> errors{time - causal_bound_.earliest, causal_bound_.latest - time};
  const auto is_declared = [](const DeclarationCheck& check) {
    return check.get_usable_delays() != MinDelays{};
  };
  const bool is_declared_and_detoured =
      std::max(errors.low, errors.high) > bound::kMaxDeclaredCausalError && compensated_ &&
      std::ranges::any_of(declarations_, is_declared) && compensated_->has_usable_floor();
  const Duration max_error =
      is_declared_and_detoured ? bound::kMaxDeclaredCausalError : bound::kMaxCausalError;
  const Interval<bool> is_compensated{errors.low > max_error, errors.high > max_error};
  Bound served = is_compensated.low || is_compensated.high ? narrowest_bound_ : causal_bound_;
  served.earliest = (is_compensated.low ? narrowest_bound_ : causal_bound_).earliest;
  served.latest = (is_compensated.high ? narrowest_bound_ : causal_bound_).latest;
  return served;
}

void BoundEstimator::handle_counter_discontinuity() {
  causal_.reset();
  compensated_.reset();
  min_counter_send_ = {};
}

bool BoundEstimator::has_state_for(CounterTime counter) const {
  return causal_ && counter - causal_->get_counter() <= kMaxIntegrationStep;
}

void BoundEstimator::start_acquisition(CounterTime counter) {
  causal_.emplace(settings_, counter, is_contradicted_ ? kLiarWindow : kFirstRoundTimeout);
  compensated_.reset();
}

void BoundEstimator::handle_contradiction(CounterTime counter) {
  contradiction_count_ += is_contradicted_ ? 0 : 1;
  is_contradicted_ = true;
  min_counter_send_ = counter + kReacquisitionDelay;
  start_acquisition(counter);
}

void BoundEstimator::handle_withdrawn_declaration(std::size_t server_index, CounterTime counter) {
  causal_->discard_source_limits(server_index);
  if (compensated_) {
    compensated_->discard_path(server_index);
  }
  // A path with a false declaration is a liar, so the votes so far hold unless there were too many.
  if (std::cmp_greater(std::ranges::count_if(declarations_, &DeclarationCheck::is_disproved),
                       settings_.get_liar_count())) {
    start_acquisition(counter);
  }
}

void BoundEstimator::save_state(ByteWriter& writer) const {
  const std::optional<BoundSnapshot> causal = causal_ ? causal_->get_snapshot() : std::nullopt;
  if (!causal) {
    writer.write_number(static_cast<std::uint8_t>(SavedLayers::kNone));
    return;
  }
  writer.write_number(static_cast<std::uint8_t>(compensated_ ? SavedLayers::kCausalAndCompensated
                                                             : SavedLayers::kCausal));
  write_snapshot(writer, *causal);
  if (compensated_) {
    compensated_->save_state(writer);
  }
}

bool BoundEstimator::restore_state(ByteReader& reader, const RestoreContext& context) {
  if (context.format_version == 1) {
    return true;
  }
  const SavedLayers layers{reader.read_number<std::uint8_t>()};
  reader.require_valid(layers <= SavedLayers::kCausalAndCompensated);
  if (layers == SavedLayers::kNone) {
    return !reader.has_failed();
  }
  const BoundSnapshot causal = read_snapshot(reader);
  std::optional<CompensatedBound> compensated;
  if (layers == SavedLayers::kCausalAndCompensated) {
    compensated = CompensatedBound::restore_state(reader, settings_, context);
    reader.require_valid(compensated->get_counter() == causal.counter);
  }
  if (reader.has_failed()) {
    return false;
  }
  if (context.is_same_boot && causal.counter <= context.now &&
      has_saved_quorum(context, VoteMap(settings_))) {
    causal_.emplace(settings_, causal);
    if (settings_.use_route_floors) {
      compensated_ = std::move(compensated);
    }
  }
  return true;
}

EstimatorDiagnostics BoundEstimator::get_diagnostics(CounterTime now) const {
  EstimatorDiagnostics diagnostics;
  diagnostics.contradiction_count = contradiction_count_;
  diagnostics.sources.resize(settings_.server_count);
  for (std::size_t index = 0; index < settings_.server_count; ++index) {
    diagnostics.sources[index].is_declaration_disproved = declarations_[index].is_disproved();
  }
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
    if (compensated_) {
      compensated_->describe_source(index, now, source);
    }
  }
  return diagnostics;
}

}  // namespace curlew
