#include "history/history_defects.h"

#include <algorithm>
#include <utility>

namespace curlew {
namespace {

bool is_same_file_name(const HistoryFile& left, const HistoryFile& right) {
  return left.series == right.series && left.number == right.number &&
         left.is_thinned == right.is_thinned;
}

bool is_written_after(const HistoryExtent& extent, const HistoryExtent& damaged_extent) {
  return extent.file->number > damaged_extent.file->number ||
         (is_same_file_name(*extent.file, *damaged_extent.file) &&
          extent.begin_offset >= damaged_extent.end_offset);
}

/// A restarted daemon also records the earlier segments that the clock page has kept, so only the
/// block's last segment is known to be new.
bool ends_with_quorum(const HistoryBlock& block) {
  return !block.spans.empty() && block.spans.back().has_answers() &&
         block.spans.back().segment.fresh_ticks != 0;
}

}  // namespace

void HistoryDefects::record_damage(const HistoryExtent& extent, const HistoryBlock* previous_block,
                                   bool may_be_torn_append) {
  damaged_extents_.push_back(extent);
  // A power loss tears one append, which is then lost like the records that were not written yet.
  unresolved_damage_.push_back({extent, previous_block != nullptr && !may_be_torn_append
                                            ? std::optional{previous_block->get_run_key()}
                                            : std::nullopt});
}

void HistoryDefects::record_intact_block(const StoredBlock& stored) {
  const HistoryBlock& block = stored.block;
  std::erase_if(unresolved_damage_, [&](Damage& damage) {
    if (!is_written_after(stored.extent, damage.extent)) {
      return false;
    }
    if (!damage.run_key) {
      return true;
    }
    const bool is_same_run = block.has_run_key(*damage.run_key);
    if (!is_same_run && !std::exchange(damage.has_successor, true)) {
      damage.last_answer_ns = last_answer_ns_;
    }
    return is_same_run && ends_with_quorum(block);
  });
  for (const ServedSpan& span : block.spans) {
    if (span.has_answers()) {
      const Segment& segment = span.segment;
      const CounterTicks ticks =
          std::min(span.end_counter - segment.start_counter, segment.span_ticks);
      last_answer_ns_ = std::max(last_answer_ns_, evaluate_time<UnsharedMemory>(segment, ticks));
    }
  }
}

void HistoryDefects::remove_restored_damage(std::span<const HistoryFile> files) {
  std::erase_if(unresolved_damage_, [&](const Damage& damage) {
    const HistoryExtent& extent = damage.extent;
    return std::ranges::any_of(files, [&](const HistoryFile& file) {
      return is_same_file_name(file, *extent.file) && file.size >= extent.end_offset &&
             std::ranges::none_of(damaged_extents_, [&](const HistoryExtent& other) {
               return other.file == &file && other.begin_offset <= extent.end_offset &&
                      extent.begin_offset <= other.end_offset;
             });
    });
  });
}

std::optional<UnixTime> HistoryDefects::find_last_doubted_time() const {
  std::optional<UnixTime> last_time;
  for (const Damage& damage : unresolved_damage_) {
    const UnixTime time =
        damage.has_successor ? UnixTime{Duration{damage.last_answer_ns}} : UnixTime::max();
    last_time = std::max(last_time.value_or(time), time);
  }
  return last_time;
}

}  // namespace curlew
