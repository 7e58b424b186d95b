#include "stream/event_refiner.h"

#include <fmt/format.h>

#include "client/segment_builder.h"

namespace curlew {
namespace {

/// Takes about 60 KB. Windows start at its multiples, so that no result depends on the slice.
constexpr std::int64_t kStampWindowNs = Duration{std::chrono::minutes{5}}.count();

}  // namespace

void EventRefiner::refine_events(std::span<StampedEvent> events, const MergeOptions& options,
                                 std::string_view host_name) {
  for (StampedEvent& event : events) {
    if (!event.is_synchronized && event.estimate_kind != EstimateKind::kProved) {
      continue;
    }
    Window* const window = load_window(event.stamp.time_ns);
    const std::optional<Stamp> refined =
        window != nullptr ? window->refiner->refine_stamp(event.stamp, window->cursor)
                          : std::nullopt;
    // A converted system time, or an answer whose record has expired, rests on the same clock.
    if (const std::int64_t time_ns = event.stamp.time_ns;
        window != nullptr && window->contradictions != nullptr &&
        time_ns >= options.slice.first_ns && time_ns <= options.slice.last_ns &&
        (refined || host_name.empty() || host_name == history_.get_stamp_host_name()) &&
        window->contradictions->is_contradicted(UnixTime{Duration{time_ns}})) {
      ++contradicted_count_;
    }
    if (options.keeps_served_bounds) {
      continue;
    }
    event.stamp = refined.value_or(event.stamp);
    ++stamp_count_;
    unknown_count_ += refined ? 0 : 1;
  }
}

EventRefiner::Window* EventRefiner::load_window(std::int64_t time_ns) {
  if (error_ || time_ns < 0 || time_ns >= kMaxTimeNs) {
    return nullptr;
  }
  const std::int64_t first_ns = time_ns - time_ns % kStampWindowNs;
  if (windows_[0] && windows_[0]->first_ns == first_ns) [[likely]] {
    return &*windows_[0];
  }
  std::swap(windows_[0], windows_[1]);
  if (!windows_[0] || windows_[0]->first_ns != first_ns) {
    auto refiner = history_.load_stamps({first_ns, first_ns + kStampWindowNs - 1},
                                        catalog_.get_window_duration().count() / kStampWindowNs);
    if (!refiner) {
      error_ = refiner.error();
      return nullptr;
    }
    windows_[0] = {first_ns, std::move(*refiner)};
    const ContradictionFinder& finder = history_.get_stamp_contradictions();
    finder.visit_periods(
        [&](const Period&, FailureCause) { windows_[0]->contradictions = &finder; });
  }
  return &*windows_[0];
}

void EventRefiner::add_warnings(SourceSummary& summary) {
  windows_ = {};
  if (error_ && stamp_count_ == 0) {
    summary.warnings.push_back(fmt::format("{}: the stamps are not checked for contradictions: {}",
                                           summary.name, error_->message));
  }
  if (unknown_count_ > 0) {
    summary.warnings.push_back(fmt::format(
        "{}: {} of {} stamps keep their served intervals: {}", summary.name, unknown_count_,
        stamp_count_,
        error_ ? error_->message
               : fmt::format(
                     "the history in {} has no such answers: they are from after curlewd stopped "
                     "or the history was copied, their records have expired or are damaged, the "
                     "history is another host's, or the stamps are converted system times",
                     history_.get_state_directory().string())));
  }
}

}  // namespace curlew
