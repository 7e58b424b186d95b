#include "history/evidence_filter.h"

#include <algorithm>

#include "history/wide_proof.h"

namespace curlew {
namespace {

/// Covers the first round trips after a start, which can disprove earlier declarations.
constexpr CounterTicks kWindowSeconds = 40;
/// After a contradiction, a step may show only when the bound has narrowed again.
constexpr CounterTicks kContradictionWindowSeconds = 240;

/// The property of the block with the proof that the next wide interval is compared with.
constexpr unsigned kReferenceProofProperty = 128;

/// Returns a bit for each property whose last block dates a later contradiction or a holdover.
/// Raises `max_fresh_ticks`, the longest that an exchange has counted as fresh.
unsigned find_reference_properties(const HistoryBlock& block, CounterTicks& max_fresh_ticks) {
  enum : std::uint8_t {
    kAny = 1,
    kSample = 2,
    kAnswer = 4,
    kFresh = 8,
    kProved = 16,
    kFreshest = 32,
    kLimits = 64
  };
  unsigned mask = kAny | (block.clock_samples.empty() ? 0 : kSample);
  for (const ServedSpan& span : block.spans) {
    const Segment& segment = span.segment;
    const bool is_fresh = span.has_answers() && segment.fresh_ticks != 0;
    const bool is_proved = is_fresh && (segment.flags & kRouteCompensatedFlag) == 0 &&
                           span.begin_counter == segment.start_counter;
    mask |=
        (span.has_answers() ? kAnswer : 0) | (is_fresh ? kFresh : 0) | (is_proved ? kProved : 0);
    mask |= has_limits(segment) ? kLimits : 0;
    if (is_fresh && segment.fresh_ticks > max_fresh_ticks) {
      max_fresh_ticks = segment.fresh_ticks;
      mask |= kFreshest;
    }
  }
  return mask;
}

bool ends_with_answer(const HistoryBlock& block) {
  return !block.spans.empty() &&
         evaluate_recorded_segment(block.spans.back().segment, block.end_counter).has_time();
}

bool has_same_settings(const HistoryBlock& left, const HistoryBlock& right) {
  const auto is_same_server = [](const ServerRecord& first, const ServerRecord& second) {
    return first.has_settings_of(second) && first.address == second.address &&
           first.min_round_trip.has_value() == second.min_round_trip.has_value();
  };
  return left.counter_identity.machine_id == right.counter_identity.machine_id &&
         left.declarations == right.declarations &&
         std::ranges::equal(left.servers, right.servers, is_same_server);
}

}  // namespace

void EvidenceFilter::add_block(const HistoryBlock& block, ByteView bytes) {
  const bool starts_run = !previous_block_ || !block.is_in_run_of(*previous_block_);
  if (starts_run) {
    last_answering_segment_ = last_segment_ = reference_proof_ = {};
    max_fresh_ticks_ = window_end_counter_ = deferred_window_ticks_ = 0;
  }
  const CounterTicks reference_counter = reference_proof_.start_counter;
  const bool has_wide_evidence = check_wide_proofs(block);
  const bool has_step = check_answers(block) || has_wide_evidence;
  const unsigned property_mask =
      find_reference_properties(block, max_fresh_ticks_) |
      (reference_proof_.start_counter != reference_counter ? kReferenceProofProperty : 0);
  CounterTicks window_ticks = 0;
  if (starts_run || has_step || !block.alarms.empty() ||
      block.follows_restart(previous_block_->end_counter) ||
      !has_same_settings(block, *previous_block_)) {
    const bool has_contradiction = std::ranges::any_of(block.alarms, [](const AlarmRecord& record) {
      return record.alarm.kind == AlarmKind::kContradiction;
    });
    window_ticks = (has_contradiction ? kContradictionWindowSeconds : kWindowSeconds) *
                   block.counter_identity.nominal_ticks_per_second;
  }
  if (window_ticks != 0 || std::ranges::any_of(block.spans, &ServedSpan::has_answers)) {
    window_ticks = std::max(window_ticks, deferred_window_ticks_);
    deferred_window_ticks_ = ends_with_answer(block) ? 0 : window_ticks;
  }
  if (window_ticks != 0) {
    window_end_counter_ = std::max(window_end_counter_, block.end_counter + window_ticks);
  }
  if (window_ticks != 0 || block.get_begin_counter() < window_end_counter_) {
    flush_references();
    keep_block_(bytes);
  } else {
    std::erase_if(references_, [property_mask](ReferenceBlock& reference) {
      return (reference.property_mask &= ~property_mask) == 0;
    });
    references_.push_back({Bytes(bytes.begin(), bytes.end()), property_mask});
  }
  previous_block_ = block;
}

void EvidenceFilter::flush_references() {
  for (const ReferenceBlock& reference : std::exchange(references_, {})) {
    keep_block_(reference.bytes);
  }
}

bool EvidenceFilter::check_wide_proofs(const HistoryBlock& block) {
  bool has_evidence = false;
  for (const ServedSpan& span : block.spans) {
    const Segment& segment = span.segment;
    if (segment.start_counter <= last_segment_.start_counter) {
      continue;
    }
    const Segment previous = std::exchange(last_segment_, segment);
    has_evidence |= previous.start_counter != 0 && has_limits(previous) != has_limits(segment);
    if (!has_limits(segment)) {
      continue;
    }
    const Segment proof = make_proof(segment);
    if (reference_proof_.span_ticks != 0 && (previous.span_ticks == 0 || !span.has_answers())) {
      has_evidence |=
          are_proofs_disjoint(previous, segment, span.begin_counter) ||
          measure_time_change(reference_proof_, proof, get_elapsed_ns(reference_proof_, proof))
              .is_step();
    }
    if (span.has_answers() || replaces_reference(reference_proof_, proof)) {
      reference_proof_ = proof;
    }
  }
  return has_evidence;
}

bool EvidenceFilter::check_answers(const HistoryBlock& block) {
  bool has_step = false;
  for (const ServedSpan& span : block.spans) {
    const Segment& previous = last_answering_segment_;
    if (!span.has_answers() || span.segment.start_counter < previous.start_counter) {
      continue;
    }
    has_step |= previous.span_ticks != 0 &&
                (are_answers_disjoint(previous, span.segment, span.begin_counter) ||
                 measure_time_change(previous, span.segment, get_elapsed_ns(previous, span.segment))
                     .is_step());
    last_answering_segment_ = span.segment;
  }
  return has_step;
}

}  // namespace curlew
