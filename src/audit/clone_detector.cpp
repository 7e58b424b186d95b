#include "audit/clone_detector.h"

#include <algorithm>

#include "audit/span_dater.h"

namespace curlew {
namespace {

Result<> make_clone_error(const std::filesystem::path& first, const std::filesystem::path& second) {
  return make_input_error(
      "{} and {} have one machine ID, but their daemons ran at the same time; audit them as two "
      "hosts, without --join-machines",
      first.string(), second.string());
}

}  // namespace

void CloneDetector::add_answers(const StoredBlock& stored) {
  std::optional<Period> period;
  for (const ServedSpan& span : stored.block.spans) {
    if (span.has_answers()) {
      const UnixTime time = add_to_time(span.segment.target_time_ns, 0);
      period = period.value_or(Period{time, time}).extend_over({time, time});
    }
  }
  if (period) {
    Boot& boot = boots_by_id_[stored.block.counter_identity.boot_id];
    Period& total =
        boot.periods_by_directory.try_emplace(stored.extent.file->path.parent_path(), *period)
            .first->second;
    total = total.extend_over(*period);
  }
}

void CloneDetector::add_block(const StoredBlock& stored) {
  add_answers(stored);
  const HistoryBlock& block = stored.block;
  const std::filesystem::path directory = stored.extent.file->path.parent_path();
  boots_by_id_[block.counter_identity.boot_id].has_consent |= std::ranges::any_of(
      block.alarms,
      [](const AlarmRecord& record) { return record.alarm.kind == AlarmKind::kOperatorConsent; });
  // A restarted daemon repeats the spans of its predecessor, but not the clock samples.
  if (block.clock_samples.empty()) {
    return;
  }
  if (block.has_run_key(last_block_.run_key) && directory != last_block_.directory &&
      block.clock_samples.front().counter.latest < last_block_.last_counter) {
    concurrent_directories_ = {last_block_.directory, directory};
  }
  last_block_ = {block.get_run_key(), directory, block.clock_samples.back().counter.earliest};
}

Result<> CloneDetector::check_boots(const Boot& left, const Boot& right) {
  Result<> result;
  if (left.has_consent || right.has_consent) {
    return result;
  }
  for (const auto& [left_directory, left_period] : left.periods_by_directory) {
    for (const auto& [right_directory, right_period] : right.periods_by_directory) {
      if (left_period.intersect_with(right_period).is_empty()) {
        continue;
      }
      // Boots that overlap within one directory are of one host, whose time stepped back.
      if (left_directory == right_directory) {
        return {};
      }
      result = make_clone_error(left_directory, right_directory);
    }
  }
  return result;
}

Result<> CloneDetector::check_directories() const {
  if (concurrent_directories_) {
    return make_clone_error(concurrent_directories_->first, concurrent_directories_->second);
  }
  for (auto first = boots_by_id_.begin(); first != boots_by_id_.end(); ++first) {
    for (auto second = std::next(first); second != boots_by_id_.end(); ++second) {
      CURLEW_RETURN_IF_ERROR(check_boots(first->second, second->second));
    }
  }
  return {};
}

}  // namespace curlew
