#include "audit/restamper.h"

#include <algorithm>
#include <atomic>
#include <limits>
#include <utility>

namespace curlew {
namespace {

/// Exceeds a block, plus the neighboring intervals that a conversion examines.
constexpr Duration kContextDuration = std::chrono::minutes{1};

/// Returns whether `span`, which is recorded next after `previous`, starts a new page file. A
/// daemon that finds the old file records its ring again, which reaches back to `previous`.
bool is_start_of_page(const ServedSpan& span, const ServedSpan& previous) {
  return span.begin_counter >= previous.end_counter && span.is_start_of_page();
}

}  // namespace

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

Restamper::Cursor Restamper::find_segment(CounterTicks counter) const {
  Cursor cursor{.begin_counter = counter, .end_counter = std::numeric_limits<CounterTicks>::max()};
  for (const Run& run : runs_) {
    if (counter < run.last_span.end_counter) {
      cursor.end_counter = std::min(cursor.end_counter, run.last_span.end_counter);
    } else if (counter < run.unrecorded_end_counter) {
      return {};
    }
    const auto span = std::ranges::upper_bound(run.spans, counter, {}, &ServedSpan::end_counter);
    if (span == run.spans.end()) {
      continue;
    }
    const bool has_counter = span->begin_counter <= counter;
    if (has_counter && std::exchange(cursor.segment, &span->segment) != nullptr) {
      return {};
    }
    cursor.end_counter =
        std::min(cursor.end_counter, has_counter ? span->end_counter : span->begin_counter);
  }
  return cursor;
}

Reading Restamper::convert_counter(CounterTicks counter, Cursor& cursor) const {
  if (counter < cursor.begin_counter || counter >= cursor.end_counter) {
    cursor = find_segment(counter);
  }
  return cursor.segment != nullptr ? evaluate_segment(*cursor.segment, counter)
                                   : Reading{.counter = counter, .status = ClockStatus::kUnknown};
}

Restamper::Run& Restamper::select_run(const HistoryBlock& block) {
  if (!runs_.empty()) {
    Run& run = runs_.back();
    const ServedSpan& first_span = block.spans.front();
    if (is_start_of_page(first_span, run.last_span)) {
      // The deleted page's last segment may be unrecorded, and started before the new page.
      run.unrecorded_end_counter = first_span.begin_counter + run.last_span.segment.span_ticks;
    } else if (run.id == block.run_id) {
      return run;
    }
  }
  return runs_.emplace_back(Run{.id = block.run_id});
}

void SystemTimeRestamper::add_block(const HistoryBlock& block) {
  const auto is_near = [this](UnixTime time) {
    return time >= min_time_ - kContextDuration && time - kContextDuration <= max_time_;
  };
  if (!is_near(block.system_time) &&
      std::ranges::none_of(block.clock_samples, [&](const ClockSample& sample) {
        return is_near(UnixTime{Duration{sample.system_time_ns}});
      })) {
    return;
  }
  const CounterIdentity& identity = block.counter_identity;
  if (boots_.empty() || boots_.back().identity.boot_id != identity.boot_id ||
      boots_.back().identity.source_name != identity.source_name) {
    boots_.push_back({identity, SystemClockMap(identity.nominal_ticks_per_second),
                      Restamper(0, std::numeric_limits<CounterTicks>::max())});
    if (max_slew_ppm_) {
      boots_.back().clock_map.declare_max_slew(*max_slew_ppm_);
    }
  }
  boots_.back().restamper.add_block(block);
  const std::vector<ClockSample>& samples = block.clock_samples;
  for (std::size_t index = 0; index < samples.size(); ++index) {
    const bool is_step_reported =
        index + 1 < samples.size() && samples[index + 1] == samples[index];
    boots_.back().clock_map.add_sample(samples[index], is_step_reported, block.max_slew_ppm);
  }
}

Reading SystemTimeRestamper::convert_system_time(UnixTime time, std::uint32_t resolution_ns,
                                                 Cursor& cursor) const {
  const std::int64_t time_ns = time.time_since_epoch().count();
  const auto is_candidate = [time_ns](const Boot& boot) {
    return boot.clock_map.may_contain(time_ns);
  };
  const auto boot = std::ranges::find_if(boots_, is_candidate);
  if (boot == boots_.end() || std::any_of(boot + 1, boots_.end(), is_candidate)) {
    return {.status = ClockStatus::kUnknown};
  }
  const std::optional<SampleInterval>& interval = cursor.interval;
  if (cursor.clock_map != &boot->clock_map || cursor.resolution_ns != resolution_ns || !interval ||
      !interval->contains(time_ns)) {
    cursor = {&boot->clock_map, resolution_ns,
              boot->clock_map.find_interval(time_ns, resolution_ns)};
  }
  if (!interval) {
    return {.status = ClockStatus::kUnknown};
  }
  const auto convert_counter = [&](CounterTicks counter) {
    return boot->restamper.convert_counter(counter, cursor.counter_cursor);
  };
  const CounterRange range = interval->locate_time(time_ns);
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
