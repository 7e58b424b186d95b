#include "history/bound_refiner.h"

#include <algorithm>
#include <bit>
#include <chrono>
#include <limits>
#include <utility>

#include "client/segment_builder.h"
#include "client/sorted_search.h"
#include "host/page_publisher.h"

namespace curlew {
namespace {

/// A daemon can publish for this long before it notices, and records, what ends a chain.
constexpr Duration kChainDetectionDelay = std::chrono::seconds{3};

/// Converts Segment::curvature to nanoseconds per squared tick.
constexpr double kCurvatureUnit = 0x1p-92;
static_assert(2 * kFractionBits == 92);

/// Unlike a reading, the result does not extend to a time that is outside the limits.
ProvedInterval evaluate_proof(const Segment& segment, const WideExtension& extension,
                              CounterTicks counter) {
  const CounterTicks ticks = counter - segment.start_counter;
  if (ticks == 0) {
    return {static_cast<std::int64_t>(segment.earliest_ns - extension.margin_ns),
            static_cast<std::int64_t>(segment.latest_ns + extension.margin_ns)};
  }
  const std::uint64_t spread =
      scale_ticks(ticks, get_wide_curvature(segment)) + extension.slope_margin;
  const auto evaluate_end = [ticks](std::int64_t origin_ns, std::uint64_t slope,
                                    std::uint64_t margin_ns) {
    return static_cast<std::int64_t>(evaluate_line(origin_ns, slope, ticks) + margin_ns);
  };
  return {evaluate_end(segment.earliest_ns, segment.earliest_slope - spread, -extension.margin_ns),
          evaluate_end(segment.latest_ns, segment.latest_slope + spread, extension.margin_ns)};
}

/// Before version 5, only an answer without a carried end is a proof.
WideExtension get_proof_extension(const Segment& segment) {
  WideExtension extension = WideExtension::decode_flags(segment.flags);
  // No writer produces these values, which could overflow.
  constexpr std::uint64_t kFieldLimit = std::uint64_t{1} << 52;
  if (segment.curvature == 0 || std::max(segment.curvature, extension.margin_ns) >= kFieldLimit) {
    return {};
  }
  if ((segment.flags & WideExtension::kFlagMask) == 0 &&
      (segment.flags & kRouteCompensatedFlag) == 0 && answers_at_start(segment)) {
    extension.span_ticks = std::min(segment.span_ticks, kMaxSpanTicks);
  }
  return extension;
}

bool is_in_time_range(const ProvedInterval& interval) {
  return 0 < interval.earliest_ns && interval.earliest_ns <= interval.latest_ns &&
         interval.latest_ns < kMaxTimeNs;
}

/// Returns the start of the first possible leap second that has not ended at `earliest_ns`.
[[gnu::noinline]] std::int64_t find_leap_second_start(std::int64_t earliest_ns) {
  constexpr Duration kLeapDuration = std::chrono::seconds{1};
  const std::chrono::year_month_day date{
      std::chrono::floor<std::chrono::days>(UnixTime{Duration{earliest_ns} - kLeapDuration})};
  const std::chrono::sys_days month_end{date.year() / date.month() / 1 + std::chrono::months{1}};
  return (month_end - kLeapDuration).time_since_epoch().count();
}

/// Returns whether `interval`, with which a segment starts, is so much wider than `previous`, to
/// which its predecessor has grown, that the earlier proofs may be invalid.
bool has_widened(const ProvedInterval& previous, const ProvedInterval& interval,
                 const WideExtension& extension, bool are_withdrawals_recorded) {
  // A move of the bound's window widens an end slightly, and a shift of the servers or the counter
  // more. In a history without withdrawals, any widening may be one.
  constexpr std::int64_t kRoundingNs = 1'000;
  const std::int64_t max_regular_ns =
      kRoundingNs +
      (are_withdrawals_recorded ? (previous.latest_ns - previous.earliest_ns) / 8 : 0);
  const auto [min_widening_ns, max_widening_ns] = std::minmax(
      {previous.earliest_ns - interval.earliest_ns, interval.latest_ns - previous.latest_ns});
  // Up to half of a carried interval's margin is rounding, and the rest applies to one side or
  // both.
  const auto margin_ns = static_cast<std::int64_t>(extension.margin_ns);
  return std::max(max_widening_ns - margin_ns, min_widening_ns - margin_ns / 2) > max_regular_ns;
}

bool invalidates_proofs(const AlarmRecord& record) {
  const AlarmKind kind = record.alarm.kind;
  return record.alarm.is_active && kind != AlarmKind::kQuorumLost &&
         kind != AlarmKind::kSaveFailed && kind != AlarmKind::kSaveStalled &&
         kind != AlarmKind::kCalibrationRejected;
}

double to_double(std::uint64_t ticks) {
  return static_cast<double>(std::bit_cast<std::int64_t>(ticks));
}

}  // namespace

std::optional<RecordedTime> RefinedLimits::find_proved_time(const RecordedTime& served,
                                                            CounterTicks counter) const {
  const bool is_proved = served.has_interval() && !served.route_compensated;
  const std::optional<RecordedTime> unrefined = is_proved ? std::optional{served} : std::nullopt;
  if (!served.has_interval() || (!is_proved && !(lower && upper))) {
    return unrefined;
  }
  std::int64_t earliest_ns = lower ? -lower->evaluate_limit(counter) : served.earliest_ns;
  std::int64_t latest_ns = upper ? upper->evaluate_limit(counter) : served.latest_ns;
  // Limits that exclude each other are wrong, or are those of another instant with this counter.
  if (std::max(earliest_ns, served.earliest_ns) > std::min(latest_ns, served.latest_ns)) {
    return unrefined;
  }
  if (is_proved) {
    earliest_ns = std::max(earliest_ns, served.earliest_ns);
    latest_ns = std::min(latest_ns, served.latest_ns);
  }
  RecordedTime proved = served;
  proved.route_compensated = false;
  proved.earliest_ns = std::min(earliest_ns, served.time_ns);
  proved.latest_ns = std::max(latest_ns, served.time_ns);
  return proved;
}

RecordedTime RefinedLimits::refine_time(const RecordedTime& served, CounterTicks counter) const {
  RecordedTime refined = find_proved_time(served, counter).value_or(served);
  if (refined.earliest_ns < served.earliest_ns || refined.latest_ns > served.latest_ns) {
    refined.route_compensated = true;
    refined.earliest_ns = std::max(refined.earliest_ns, served.earliest_ns);
    refined.latest_ns = std::min(refined.latest_ns, served.latest_ns);
  }
  return refined;
}

void BoundRefiner::ProofHull::add_vertex(Vertex vertex, CounterTicks max_ticks) {
  const Vertex* const begin = vertices_.data();
  const Vertex* end = begin + vertices_.size();
  if (end == begin || vertex.counter - end[-1].counter > max_ticks) {
    vertex.curvature = 0;
  }
  // The last vertex is redundant if the chord that skips it passes below it.
  for (; vertex.curvature != 0 && end - begin >= 2 && end[-1].curvature != 0; --end) {
    const Vertex& middle = end[-1];
    const Vertex& first = end[-2];
    const double curvature = select_max(vertex.curvature, middle.curvature);
    const double total_ticks = to_double(vertex.counter - first.counter);
    const double first_ticks = to_double(middle.counter - first.counter);
    const double rise_ns = static_cast<double>(vertex.limit_ns - first.limit_ns) +
                           curvature * (total_ticks - first_ticks) * total_ticks;
    if (vertex.counter - first.counter > max_ticks ||
        static_cast<double>(middle.limit_ns - first.limit_ns) * total_ticks <
            rise_ns * first_ticks) {
      break;
    }
    vertex.curvature = curvature;
  }
  vertices_.erase(vertices_.begin() + (end - begin), vertices_.end());
  vertices_.emplace_back() = vertex;
}

void BoundRefiner::ProofHull::remove_vertices_since(CounterTicks counter) {
  while (!vertices_.empty() && vertices_.back().counter >= counter) {
    vertices_.pop_back();
  }
}

void BoundRefiner::ProofHull::discard_chords(CounterTicks end_counter) {
  // Erasing half of the vertices at a time takes amortized constant time.
  if (const std::size_t count = vertices_.size() / 2;
      count > 0 && vertices_[count].counter <= end_counter) {
    vertices_.erase(vertices_.begin(), vertices_.begin() + static_cast<std::ptrdiff_t>(count));
  }
}

std::optional<ProofChord> BoundRefiner::ProofHull::find_chord(CounterTicks counter,
                                                              RefinedLimits& limits,
                                                              std::size_t& index) const {
  index = find_upper_bound_index(vertices_, counter, &Vertex::counter, index);
  const auto next = vertices_.begin() + static_cast<std::ptrdiff_t>(index);
  if (next != vertices_.end()) {
    limits.end_counter = std::min(limits.end_counter, next->counter);
  }
  if (next == vertices_.begin()) {
    return std::nullopt;
  }
  const Vertex& previous = next[-1];
  limits.begin_counter = std::max(limits.begin_counter, previous.counter);
  if (next == vertices_.end() || next->curvature == 0) {
    return std::nullopt;
  }
  return ProofChord{.begin_counter = previous.counter,
                    .end_counter = next->counter,
                    .begin_ns = previous.limit_ns,
                    .ns_per_tick = static_cast<double>(next->limit_ns - previous.limit_ns) /
                                   to_double(next->counter - previous.counter),
                    .curvature = next->curvature};
}

[[gnu::flatten]] void BoundRefiner::add_block(const HistoryBlock& block) {
  const auto to_ticks = [&block](Duration duration) {
    return block.counter_identity.nominal_ticks_per_second * (duration / std::chrono::seconds{1});
  };
  horizon_ticks_ = std::min(to_ticks(kRefinementHorizon), kMaxSpanTicks);
  delay_ticks_ = to_ticks(kRefinementDelay);
  detection_ticks_ = to_ticks(kChainDetectionDelay);
  const bool has_withdrawal = block.withdrawals && block.withdrawals->latest != 0;
  if (has_withdrawal) {
    // A segment starts up to 1 ms after its publication.
    withdrawals_ = {
        block.withdrawals->earliest,
        block.withdrawals->latest + block.counter_identity.nominal_ticks_per_second / 500};
  }
  const bool has_new_settings = update_settings(block);
  if (has_new_settings) {
    end_chain(end_counter_, horizon_ticks_);
  }
  if (!block.spans.empty() && block.spans.back().end_counter > end_counter_) {
    const bool is_continuous = block.get_begin_counter() == end_counter_;
    if (!is_continuous) {
      end_chain(end_counter_, detection_ticks_);
    }
    // The block does not show which of its proofs rest on an earlier daemon or earlier settings.
    if (!has_new_settings && (is_continuous || block.spans.front().is_start_of_page())) {
      for (const ServedSpan& span : block.spans) {
        add_span(span, block.withdrawals.has_value());
      }
    }
    end_counter_ = block.spans.back().end_counter;
  }
  if (has_withdrawal) {
    end_chain(withdrawals_.earliest, horizon_ticks_);
  }
  for (const AlarmRecord& record : block.alarms) {
    if (invalidates_proofs(record)) {
      end_chain(record.counter, horizon_ticks_);
    }
  }
}

bool BoundRefiner::update_settings(const HistoryBlock& block) {
  // A block from before the daemon's first status has no settings.
  if (block.servers.empty() ||
      (block.declarations == declarations_ &&
       std::ranges::equal(block.servers, servers_, &ServerRecord::has_settings_of))) {
    return false;
  }
  declarations_ = block.declarations;
  return !std::exchange(servers_, block.servers).empty();
}

void BoundRefiner::add_span(const ServedSpan& span, bool are_withdrawals_recorded) {
  const Segment& segment = span.segment;
  const WideExtension extension = get_proof_extension(segment);
  const bool is_contiguous = span.begin_counter == end_counter_;
  if (span.begin_counter < end_counter_ || span.end_counter <= span.begin_counter) {
    end_chain(end_counter_, detection_ticks_);
    return;
  }
  end_counter_ = span.end_counter;
  if (segment.start_counter < withdrawals_.latest && span.end_counter > withdrawals_.earliest) {
    end_chain(span.begin_counter, 0);
    return;
  }
  if (span.begin_counter - segment.start_counter >= extension.span_ticks) {
    // After a reported freeze, a segment without a proof starts where the doubt does.
    end_chain(extension.span_ticks == 0 ? std::min(segment.start_counter, span.begin_counter)
                                        : span.begin_counter,
              detection_ticks_);
    return;
  }
  const ProvedInterval first = evaluate_proof(segment, extension, span.begin_counter);
  if (!is_in_time_range(first)) {
    end_chain(span.begin_counter, detection_ticks_);
    return;
  }
  if (chain_end_) {
    if (first.earliest_ns > chain_end_->interval.latest_ns ||
        first.latest_ns < chain_end_->interval.earliest_ns) {
      end_chain(span.begin_counter, horizon_ticks_);
    } else if (!is_contiguous || first.latest_ns >= chain_end_->expiry_ns ||
               has_widened(chain_end_->interval, first, extension, are_withdrawals_recorded)) {
      end_chain(span.begin_counter, detection_ticks_);
    }
  }
  const bool is_first = !chain_end_;
  ChainEnd& chain_end =
      is_first
          ? chain_end_.emplace(ChainEnd{.expiry_ns = find_leap_second_start(first.earliest_ns)})
          : *chain_end_;
  if (is_first || span.begin_counter == segment.start_counter) {
    lower_hull_.add_vertex({span.begin_counter, -first.earliest_ns, chain_end.curvature},
                           horizon_ticks_);
    upper_hull_.add_vertex({span.begin_counter, first.latest_ns, chain_end.curvature},
                           horizon_ticks_);
    chain_end.curvature = 0;
  }
  const ProvedInterval last = evaluate_proof(segment, extension, span.end_counter);
  if (span.end_counter - segment.start_counter > extension.span_ticks || !is_in_time_range(last)) {
    chain_end_.reset();
    return;
  }
  chain_end.interval = last;
  chain_end.curvature = std::max(chain_end.curvature,
                                 static_cast<double>(get_wide_curvature(segment)) * kCurvatureUnit);
}

[[gnu::noinline]] void BoundRefiner::end_chain(CounterTicks counter, CounterTicks lookback_ticks) {
  const CounterTicks begin_counter = counter - std::min(counter, lookback_ticks);
  lower_hull_.remove_vertices_since(begin_counter);
  upper_hull_.remove_vertices_since(begin_counter);
  chain_end_.reset();
}

[[gnu::flatten]] RefinedLimits BoundRefiner::find_limits(CounterTicks counter,
                                                         ProofSearchHint hint) const {
  RefinedLimits limits{.end_counter = std::numeric_limits<CounterTicks>::max(), .hint = hint};
  limits.lower = lower_hull_.find_chord(counter, limits, limits.hint.lower_index);
  limits.upper = upper_hull_.find_chord(counter, limits, limits.hint.upper_index);
  return limits;
}

void BoundRefiner::discard_limits(CounterTicks counter) {
  lower_hull_.discard_chords(counter);
  upper_hull_.discard_chords(counter);
}

}  // namespace curlew
