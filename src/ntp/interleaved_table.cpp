#include "ntp/interleaved_table.h"

#include <algorithm>
#include <utility>

namespace curlew {

InterleavedTable::InterleavedTable(std::size_t entry_count, bool is_shared)
    : buckets_(std::max<std::size_t>(entry_count / kBucketSize, 1)), is_shared_(is_shared) {}

NtpTimestamp InterleavedTable::insert_reply(NtpTimestamp receive, NtpTimestamp transmit) {
  for (receive |= kStoredBit;; receive += 2 * kStoredBit) {
    Bucket& bucket = get_bucket(receive);
    const std::unique_lock lock = lock_bucket(bucket);
    if (bucket.find_entry(receive) == nullptr) {
      bucket.entries[bucket.insertion_count++ % kBucketSize] = {receive, transmit};
      return receive;
    }
  }
}

void InterleavedTable::update_transmit_timestamp(NtpTimestamp receive, NtpTimestamp transmit) {
  Bucket& bucket = get_bucket(receive);
  const std::unique_lock lock = lock_bucket(bucket);
  if (Entry* const entry = bucket.find_entry(receive); entry != nullptr && entry->transmit != 0) {
    entry->transmit = transmit;
  }
}

std::optional<NtpTimestamp> InterleavedTable::take_transmit_timestamp(NtpTimestamp receive) {
  Bucket& bucket = get_bucket(receive);
  const std::unique_lock lock = lock_bucket(bucket);
  Entry* const entry = bucket.find_entry(receive);
  if (entry == nullptr || entry->transmit == 0) {
    return std::nullopt;
  }
  return std::exchange(entry->transmit, 0);
}

InterleavedTable::Entry* InterleavedTable::Bucket::find_entry(NtpTimestamp receive) {
  // The index of a match is unpredictable, so the loop has no early exit.
  Entry* match = nullptr;
  for (Entry& entry : entries) {
    match = entry.receive == receive ? &entry : match;
  }
  return match;
}

InterleavedTable::Bucket& InterleavedTable::get_bucket(NtpTimestamp receive) {
  // Fibonacci hashing spreads the timestamps of a coarse clock too.
  constexpr std::uint64_t kHashMultiplier = 0x9e37'79b9'7f4a'7c15;
  const std::uint64_t hash = (receive * kHashMultiplier) >> 32;
  return buckets_[(hash * buckets_.size()) >> 32];
}

}  // namespace curlew
