#include "merger/returned_slices.h"

#include <algorithm>

#include "merger/record_codec.h"

namespace curlew {

void ReturnedSlices::store_slice(std::size_t index, const ReturnedSlice& slice,
                                 const SliceManifest& joined) {
  entries_.resize(std::max(entries_.size(), index + 1));
  entries_[index] = {.slice = slice};
  const Bytes bytes = encode_stream_record(joined);
  if (bytes.size() > capacity_bytes_) {
    return;
  }
  if (const std::size_t free_size = capacity_bytes_ - end_position_ % capacity_bytes_;
      free_size < bytes.size()) {
    end_position_ += free_size;
  }
  const std::size_t offset = end_position_ % capacity_bytes_;
  ring_.reserve(capacity_bytes_);
  ring_.resize(std::max(ring_.size(), offset + bytes.size()));
  std::ranges::copy(bytes, std::span(ring_).subspan(offset).begin());
  entries_[index] = {slice, end_position_, bytes.size()};
  end_position_ += bytes.size();
}

std::optional<SliceManifest> ReturnedSlices::find_manifest(std::size_t index) const {
  const Entry& entry = entries_[index];
  if (entry.size == 0 || entry.position + capacity_bytes_ < end_position_) {
    return std::nullopt;
  }
  const ByteView bytes = ByteView(ring_).subspan(entry.position % capacity_bytes_, entry.size);
  return decode_stream_record<SliceManifest>(bytes, "a returned manifest").value();
}

}  // namespace curlew
