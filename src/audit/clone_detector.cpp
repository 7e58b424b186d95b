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

void CloneDetector::add_block(const StoredBlock& stored) {
  const HistoryBlock& block = stored.block;
  const std::filesystem::path directory = stored.extent.file->path.parent_path();
  Boot& boot = boots_by_id_[block.counter_identity.boot_id];
  boot.directories.insert(directory);
  boot.has_consent |= std::ranges::any_of(block.alarms, [](const AlarmRecord& record) {
    return record.alarm.kind == AlarmKind::kOperatorConsent;
  });
  for (const ServedSpan& span : block.spans) {
    if (span.has_answers()) {
      const UnixTime time = add_to_time(span.segment.target_time_ns, 0);
      boot.period = boot.period.value_or(Period{time, time}).extend_over({time, time});
    }
  }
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

Result<> CloneDetector::check_directories() const {
  if (concurrent_directories_) {
    return make_clone_error(concurrent_directories_->first, concurrent_directories_->second);
  }
  for (auto first = boots_by_id_.begin(); first != boots_by_id_.end(); ++first) {
    for (auto second = std::next(first); second != boots_by_id_.end(); ++second) {
      const Boot& left = first->second;
      const Boot& right = second->second;
      // Boots in one directory are of one host, and overlap only after a step back.
      if (left.period && right.period && !left.period->intersect_with(*right.period).is_empty() &&
          !left.has_consent && !right.has_consent &&
          std::ranges::find_first_of(left.directories, right.directories) ==
              left.directories.end()) {
        return make_clone_error(*left.directories.begin(), *right.directories.begin());
      }
    }
  }
  return {};
}

}  // namespace curlew
