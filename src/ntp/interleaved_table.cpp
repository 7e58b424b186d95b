#include "ntp/interleaved_table.h"

#include <algorithm>
#include <span>

namespace curlew {

InterleavedTable::InterleavedTable(std::size_t entry_count, bool is_shared)
    : bucket_size_(std::clamp<std::size_t>(entry_count, 1, kMaxBucketSize)),
      buckets_(std::max<std::size_t>(entry_count / bucket_size_, 1)),
      is_shared_(is_shared) {}

NtpTimestamp InterleavedTable::insert_reply(NtpTimestamp receive, NtpTimestamp transmit,
                                            TransmitError error) {
  for (receive |= kStoredBit;; receive += 2 * kStoredBit) {
    Bucket& bucket = get_bucket(receive);
    const std::unique_lock lock = lock_bucket(bucket);
    if (bucket.find_entry(receive) == nullptr) {
      bucket.size = std::min(bucket.size + 1, bucket_size_);
      std::shift_right(bucket.entries.begin(), bucket.entries.begin() + bucket.size, 1);
      bucket.entries.front() = {receive, transmit, error};
      return receive;
    }
  }
}

void InterleavedTable::update_transmit_timestamp(NtpTimestamp receive, NtpTimestamp transmit,
                                                 TransmitError error) {
  Bucket& bucket = get_bucket(receive);
  const std::unique_lock lock = lock_bucket(bucket);
  if (Entry* const entry = bucket.find_entry(receive);
      entry != nullptr && entry->receive == receive &&
      entry->error.reference_id == error.reference_id) {
    // A relay converts the kernel's timestamp with a margin, which can exceed the gain.
    const bool is_earlier =
        error.reference_id != 0 && static_cast<std::int64_t>(transmit - entry->transmit) < 0;
    *entry = is_earlier ? Entry{receive & ~kStoredBit, entry->transmit, entry->error}
                        : Entry{receive & ~kStoredBit, transmit, error};
  }
}

std::optional<NtpTimestamp> InterleavedTable::take_transmit_timestamp(NtpTimestamp receive,
                                                                      TransmitError* error) {
  Bucket& bucket = get_bucket(receive);
  const std::unique_lock lock = lock_bucket(bucket);
  Entry* const entry = bucket.find_entry(receive);
  if (entry == nullptr) {
    return std::nullopt;
  }
  const NtpTimestamp transmit = entry->transmit;
  if (error != nullptr) {
    *error = entry->error;
  }
  std::shift_left(entry, bucket.entries.data() + bucket.size--, 1);
  return transmit;
}

InterleavedTable::Entry* InterleavedTable::Bucket::find_entry(NtpTimestamp receive) {
  const std::span stored = std::span(entries).first(size);
  const auto match = std::ranges::find(
      stored, receive, [](const Entry& entry) { return entry.receive | kStoredBit; });
  return match != stored.end() ? &*match : nullptr;
}

InterleavedTable::Bucket& InterleavedTable::get_bucket(NtpTimestamp receive) {
  // Fibonacci hashing spreads the timestamps of a coarse clock too.
  constexpr std::uint64_t kHashMultiplier = 0x9e37'79b9'7f4a'7c15;
  const std::uint64_t hash = (receive * kHashMultiplier) >> 32;
  return buckets_[(hash * buckets_.size()) >> 32];
}

}  // namespace curlew
