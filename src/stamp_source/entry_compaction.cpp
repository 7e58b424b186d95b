#include "stamp_source/entry_compaction.h"

#include <algorithm>

#include "stamp_source/index_codec.h"

namespace curlew {
namespace {

void unite_near_entries(const StampFileId& id, std::vector<IndexEntry>& entries,
                        std::span<const ListedLoss> losses, std::uint64_t max_distance) {
  const auto can_unite = [&](const IndexEntry& previous, const IndexEntry& entry) {
    return entry.cell_number == previous.cell_number && previous.end_offset != 0 &&
           entry.begin_offset - previous.end_offset <= max_distance &&
           std::ranges::none_of(losses, [&](const ListedLoss& loss) {
             return loss.file_id == id && loss.begin_offset != 0 &&
                    loss.begin_offset < entry.begin_offset && previous.end_offset < loss.end_offset;
           });
  };
  std::size_t count = 0;
  for (const IndexEntry& entry : entries) {
    if (count != 0 && can_unite(entries[count - 1], entry)) {
      entries[count - 1].end_offset = entry.end_offset;
    } else {
      entries[count++] = entry;
    }
  }
  entries.resize(count);
}

}  // namespace

bool compact_entries(std::map<StampFileId, IndexedFile>& files, std::span<const ListedLoss> losses,
                     const std::function<bool(std::uint64_t)>& is_small) {
  constexpr std::uint64_t kMinDistance = 1024;
  for (std::uint64_t distance = 0; !is_small(distance);) {
    distance = std::max(kMinDistance, 4 * distance);
    if (distance > ListedLoss::kUnknownOffset) {
      return false;
    }
    for (auto& [id, indexed] : files) {
      unite_near_entries(id, indexed.entries, losses, distance);
    }
  }
  return true;
}

bool fit_index_file(StampIndex& index, std::span<const ListedLoss> losses) {
  const auto has_size = [&index](std::size_t max_size) {
    return encode_stamp_index(index).size() <= max_size;
  };
  // The room keeps the next updates from compacting it again.
  return has_size(kMaxIndexFileSize) ||
         compact_entries(
             index.files, losses,
             [&](std::uint64_t /*distance*/) { return has_size(kMaxIndexFileSize / 4); }) ||
         has_size(kMaxIndexFileSize);
}

}  // namespace curlew
