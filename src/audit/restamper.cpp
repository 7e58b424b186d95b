#include "audit/restamper.h"

#include <algorithm>
#include <atomic>
#include <limits>
#include <ranges>
#include <utility>

#include "audit/boot_id_text.h"
#include "client/sorted_search.h"

namespace curlew {
namespace {

/// Exceeds a block, plus the neighboring intervals that a conversion examines.
constexpr Duration kContextDuration = std::chrono::minutes{1};

/// Returns whether `span`, which is recorded next after `previous`, starts a new page file. A
/// daemon that finds the old file records its ring again, which reaches back to `previous`.
bool is_start_of_page(const ServedSpan& span, const ServedSpan& previous) {
  return span.begin_counter >= previous.end_counter && span.is_start_of_page();
}

/// Returns the counter value up to which a deleted page may have answered. Its last segment may be
/// unrecorded, and started before `first_span` of the new page.
CounterTicks get_unrecorded_end(const ServedSpan& first_span, const ServedSpan& previous) {
  return first_span.begin_counter + previous.segment.span_ticks;
}

}  // namespace

ValueRange CounterRangeFinder::add_block(const HistoryBlock& block) {
  ValueRange range;
  const auto add_counter = [&range](CounterTicks counter) {
    range.add_value(static_cast<std::int64_t>(std::min<CounterTicks>(counter, INT64_MAX)));
  };
  if (!block.spans.empty() && last_span_ && is_start_of_page(block.spans.front(), *last_span_)) {
    add_counter(last_span_->end_counter);
    add_counter(get_unrecorded_end(block.spans.front(), *last_span_));
  }
  for (const ServedSpan& span : block.spans) {
    add_counter(span.begin_counter);
    add_counter(span.end_counter);
  }
  if (!block.spans.empty()) {
    last_span_ = block.spans.back();
  }
  return range;
}

ValueRange SystemTimeRangeFinder::add_block(const HistoryBlock& block) {
  ValueRange range;
  const auto add_time = [&range](std::int64_t time_ns) {
    time_ns = std::clamp(time_ns, -kTimestampLimit.count(), kTimestampLimit.count());
    range.add_range({time_ns - kContextDuration.count(), time_ns + kContextDuration.count()});
  };
  add_time(block.system_time.time_since_epoch().count());
  if (block.clock_samples.empty()) {
    return range;
  }
  std::optional<ClockSample> previous = get_previous_sample(block);
  for (const ClockSample& sample : block.clock_samples) {
    add_time(sample.system_time_ns);
    // While the daemon was not running, the clock may have been stepped at any time.
    if (const std::int64_t gap_ns =
            sample.monotonic_time_ns - previous.value_or(sample).monotonic_time_ns;
        gap_ns > kMaxClockSampleInterval.count()) {
      add_time(sample.system_time_ns - gap_ns);
      add_time(previous->system_time_ns + gap_ns);
    }
    previous = sample;
  }
  boot_id_ = block.counter_identity.boot_id;
  last_sample_ = previous;
  return range;
}

void FirstEstimates::add_block(const HistoryBlock& block) {
  const auto span = std::ranges::find_if(block.spans, has_estimate, &ServedSpan::segment);
  if (span != block.spans.end() &&
      (segments_.empty() || !block.has_run_key(segments_.back().first))) {
    segments_.emplace_back(block.get_run_key(), span->segment);
  }
}

Segment FirstEstimates::find_segment(const CounterRunKey& run_key) const {
  const auto entry = std::ranges::find(segments_, run_key, &decltype(segments_)::value_type::first);
  return entry == segments_.end() ? Segment{} : entry->second;
}

void Restamper::add_block(const HistoryBlock& block) {
  if (block.spans.empty()) {
    return;
  }
  Run& run = select_run(block);
  for (const ServedSpan& span : block.spans) {
    // A restarted daemon records the page's ring again.
    if (span.end_counter <= run.last_span.end_counter) {
      continue;
    }
    run.last_span = span;
    if (span.end_counter > min_counter_ && span.begin_counter <= max_counter_) {
      run.spans.push_back(span);
    }
  }
}

std::size_t Restamper::get_run_index(const HistoryBlock& block) const {
  // The first blocks of a run may precede its first span.
  return runs_.size() - (!runs_.empty() && block.has_run_key(runs_.back().key) ? 1 : 0);
}

Restamper::Cursor Restamper::find_segment(CounterTicks counter, const Cursor& previous) const {
  Cursor cursor{.begin_counter = counter, .end_counter = std::numeric_limits<CounterTicks>::max()};
  for (const Run& run : runs_) {
    if (counter < run.last_span.end_counter) {
      cursor.end_counter = std::min(cursor.end_counter, run.last_span.end_counter);
    } else if (counter < run.unrecorded_end_counter) {
      return {};
    }
    const std::size_t span_index =
        find_upper_bound_index(run.spans, counter, &ServedSpan::end_counter, previous.span_index);
    const auto span = run.spans.begin() + static_cast<std::ptrdiff_t>(span_index);
    if (span == run.spans.end()) {
      continue;
    }
    const bool has_counter = span->begin_counter <= counter;
    if (has_counter) {
      if (std::exchange(cursor.segment, &span->segment) != nullptr) {
        return {};
      }
      cursor.run_index = &run - runs_.data();
      cursor.span_index = span_index;
    }
    cursor.end_counter =
        std::min(cursor.end_counter, has_counter ? span->end_counter : span->begin_counter);
  }
  if (cursor.segment != nullptr && refined_history_) {
    cursor.limits =
        refined_history_->find_limits(runs_[cursor.run_index].key, counter, previous.limits.hint);
    cursor.end_counter = std::min(cursor.end_counter, cursor.limits.end_counter);
  }
  return cursor;
}

Reading Restamper::convert_counter(CounterTicks counter, Cursor& cursor) const {
  if (counter < cursor.begin_counter || counter >= cursor.end_counter) {
    cursor = find_segment(counter, cursor);
  }
  if (cursor.segment == nullptr) {
    return {.counter = counter, .status = ClockStatus::kUnknown};
  }
  Reading reading = evaluate_recorded_segment(*cursor.segment, counter);
  if (refined_history_ && reading.has_time()) {
    const RecordedTime refined = refined_history_->refine_time(
        cursor.limits,
        {TimeEvidence::kAnswer, reading.status, reading.route_compensated, reading.time_ns,
         reading.earliest_ns, reading.latest_ns},
        counter);
    reading.earliest_ns = refined.earliest_ns;
    reading.latest_ns = refined.latest_ns;
    reading.route_compensated = refined.route_compensated;
  }
  return reading;
}

RecordedTime Restamper::estimate_counter(CounterTicks counter, Cursor& cursor) const {
  if (counter < cursor.begin_counter || counter >= cursor.end_counter) {
    cursor = find_segment(counter, cursor);
  }
  if (cursor.segment == nullptr) {
    return {};
  }
  const Segment& first_estimate = runs_[cursor.run_index].first_estimate;
  const RecordedTime time = evaluate_recorded_time(
      counter < first_estimate.start_counter && !has_estimate(*cursor.segment) ? first_estimate
                                                                               : *cursor.segment,
      counter);
  return refined_history_ ? refined_history_->refine_time(cursor.limits, time, counter) : time;
}

void Restamper::set_first_estimates(const FirstEstimates& estimates) {
  for (Run& run : runs_) {
    run.first_estimate = estimates.find_segment(run.key);
  }
}

Restamper::Run& Restamper::select_run(const HistoryBlock& block) {
  if (!std::exchange(has_skipped_blocks_, false) && !runs_.empty()) {
    Run& run = runs_.back();
    const ServedSpan& first_span = block.spans.front();
    // The values of two counters are not comparable.
    if (run.key.source_name == block.counter_identity.source_name &&
        is_start_of_page(first_span, run.last_span)) {
      run.unrecorded_end_counter = get_unrecorded_end(first_span, run.last_span);
    } else if (block.has_run_key(run.key)) {
      return run;
    }
  }
  return runs_.emplace_back(Run{.key = block.get_run_key()});
}

void SystemTimeRestamper::SampleRunIndex::add_sample(std::int64_t time_ns, std::size_t run_index) {
  if (sequences_.empty() || sequences_.back().run_index != run_index ||
      time_ns < sequences_.back().times_ns.back()) {
    sequences_.push_back({run_index});
  }
  sequences_.back().times_ns.push_back(time_ns);
}

std::optional<std::size_t> SystemTimeRestamper::SampleRunIndex::find_run_index(
    std::int64_t time_ns) const {
  for (const SampleSequence& sequence : std::views::reverse(sequences_)) {
    if (std::ranges::binary_search(sequence.times_ns, time_ns)) {
      return sequence.run_index;
    }
  }
  return std::nullopt;
}

void SystemTimeRestamper::add_block(const HistoryBlock& block) {
  const std::optional<ClockSample> previous_sample = range_finder_.get_previous_sample(block);
  const bool is_needed = range_finder_.add_block(block).overlaps_range(range_);
  const bool had_last_sample = has_last_sample_;
  has_last_sample_ = is_needed || (had_last_sample && block.clock_samples.empty());
  if (!is_needed) {
    return;
  }
  const CounterIdentity& identity = block.counter_identity;
  if (boots_.empty() || boots_.back().identity.boot_id != identity.boot_id ||
      boots_.back().identity.source_name != identity.source_name) {
    boots_.push_back({identity, SystemClockMap(identity.nominal_ticks_per_second),
                      Restamper(0, std::numeric_limits<CounterTicks>::max())});
    boots_.back().id_hash = hash_boot_id(identity.boot_id);
    if (max_slew_ppm_) {
      boots_.back().clock_map.declare_max_slew(*max_slew_ppm_);
    }
  }
  boots_.back().restamper.add_block(block);
  if (previous_sample && !had_last_sample) {
    boots_.back().clock_map.add_sample(*previous_sample);
  }
  const std::size_t run_index = boots_.back().restamper.get_run_index(block);
  const std::vector<ClockSample>& samples = block.clock_samples;
  for (std::size_t index = 0; index < samples.size(); ++index) {
    const bool is_step_reported =
        index + 1 < samples.size() && samples[index + 1] == samples[index];
    boots_.back().clock_map.add_sample(samples[index], is_step_reported, block.max_slew_ppm);
    boots_.back().sample_runs.add_sample(samples[index].system_time_ns, run_index);
    samples_.push_back(
        {samples[index].system_time_ns, samples[index].monotonic_time_ns, boots_.back().id_hash});
  }
}

void SystemTimeRestamper::set_first_estimates(const FirstEstimates& estimates) {
  for (Boot& boot : boots_) {
    boot.restamper.set_first_estimates(estimates);
  }
}

void SystemTimeRestamper::set_refined_history(
    const std::shared_ptr<const RefinedHistory>& history) {
  for (Boot& boot : boots_) {
    boot.restamper.set_refined_history(history);
  }
}

const SystemTimeRestamper::Boot* SystemTimeRestamper::locate_time(std::int64_t time_ns,
                                                                  std::uint32_t resolution_ns,
                                                                  Cursor& cursor) const {
  const auto is_candidate = [time_ns](const Boot& boot) {
    return boot.clock_map.may_contain(time_ns);
  };
  const auto boot = std::ranges::find_if(boots_, is_candidate);
  if (boot == boots_.end() || std::any_of(boot + 1, boots_.end(), is_candidate)) {
    return nullptr;
  }
  const std::optional<SampleInterval>& interval = cursor.interval;
  if (cursor.clock_map != &boot->clock_map || cursor.resolution_ns != resolution_ns || !interval ||
      !interval->contains(time_ns)) {
    if (std::exchange(cursor.clock_map, &boot->clock_map) != &boot->clock_map) {
      cursor.counter_cursor = {};
    }
    cursor.resolution_ns = resolution_ns;
    cursor.interval =
        boot->clock_map.find_interval(time_ns, resolution_ns, interval ? interval->end_index : 0);
    cursor.boot_id_hash = boot->id_hash;
    cursor.run_index =
        interval ? boot->sample_runs.find_run_index(interval->end_time_ns) : std::nullopt;
  }
  return interval ? &*boot : nullptr;
}

RecordedTime SystemTimeRestamper::estimate_system_time(UnixTime time, std::uint32_t resolution_ns,
                                                       Cursor& cursor) const {
  const std::int64_t time_ns = time.time_since_epoch().count();
  const Boot* boot = locate_time(time_ns, resolution_ns, cursor);
  if (boot == nullptr) {
    return {};
  }
  const auto estimate_counter = [&](CounterTicks counter) {
    const RecordedTime estimate = boot->restamper.estimate_counter(counter, cursor.counter_cursor);
    return cursor.counter_cursor.run_index == cursor.run_index ? estimate : RecordedTime{};
  };
  const CounterRange range = cursor.interval->locate_time(time_ns);
  RecordedTime result = estimate_counter(range.get_midpoint());
  if (!result.has_interval()) {
    return result;
  }
  for (const CounterTicks counter : {range.earliest, range.latest}) {
    const RecordedTime limit = estimate_counter(counter);
    result.evidence = std::max(result.evidence, std::min(limit.evidence, TimeEvidence::kEstimate));
    result.route_compensated |= limit.route_compensated;
    result.earliest_ns = std::min(result.earliest_ns, limit.earliest_ns);
    result.latest_ns = std::max(result.latest_ns, limit.latest_ns);
  }
  if (result.has_answer() &&
      std::max(get_distance_ns(result.earliest_ns, result.time_ns),
               get_distance_ns(result.time_ns, result.latest_ns)) <= kMaxBoundNs) {
    return result;
  }
  // A wide interval is always proved.
  if (!result.has_interval() || result.route_compensated) {
    return {.evidence = TimeEvidence::kEstimate, .time_ns = result.time_ns};
  }
  result.evidence = TimeEvidence::kWideInterval;
  result.status = ClockStatus::kUnsynchronized;
  return result;
}

Reading SystemTimeRestamper::convert_system_time(UnixTime time, std::uint32_t resolution_ns,
                                                 Cursor& cursor) const {
  const std::int64_t time_ns = time.time_since_epoch().count();
  const Boot* boot = locate_time(time_ns, resolution_ns, cursor);
  if (boot == nullptr) {
    return {.status = ClockStatus::kUnknown};
  }
  const auto convert_counter = [&](CounterTicks counter) {
    const Reading answer = boot->restamper.convert_counter(counter, cursor.counter_cursor);
    // After a jump of the counter, another run had this value at another instant.
    return cursor.counter_cursor.run_index == cursor.run_index
               ? answer
               : Reading{.counter = counter, .status = ClockStatus::kUnknown};
  };
  const CounterRange range = cursor.interval->locate_time(time_ns);
  const Reading reading = convert_counter_range(range, convert_counter);
  const std::atomic_ref needs_declared_slew(needs_declared_slew_);
  // A narrow range lacks an answer because of the served bound, or at the end of a record.
  if (!reading.has_time() && !needs_declared_slew &&
      range.get_width() > boot->identity.nominal_ticks_per_second / 10'000 &&
      convert_counter(range.get_midpoint()).has_time()) {
    needs_declared_slew = true;
  }
  return reading;
}

std::optional<std::string_view> SystemTimeRestamper::get_slew_warning() const {
  if (!std::atomic_ref(needs_declared_slew_)) {
    return std::nullopt;
  }
  return "system times have no bounded time because slews of the system clock have no declared "
         "limit, or too large a one. Set max_slew_ppm in curlewd.toml, or pass --max-slew-ppm for "
         "a history that was recorded without it: 10 for a chronyd with \"maxslewrate 10\"";
}

}  // namespace curlew
