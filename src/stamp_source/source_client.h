#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>

#include "stamp_source/source_observer.h"
#include "stamp_source/source_transport.h"
#include "stamp_source/stamp_index.h"

namespace curlew {

/// Retrieves from one source, without blocking. Thread-safe. A callback may run on any thread, also
/// within the call, and the object must exist until no read can end.
class SourceClient {
 public:
  template <typename Value>
  using Callback = std::function<void(Result<Value>)>;

  /// All sources share `free_cache_size` and `observer`.
  SourceClient(SourceReader reader, std::atomic<std::int64_t>& free_cache_size,
               SourceObserver& observer, std::size_t source_index)
      : reader_(std::move(reader)),
        free_cache_size_(free_cache_size),
        observer_(observer),
        source_index_(source_index) {}

  void list_interval(const StreamInterval& interval, std::chrono::nanoseconds max_age,
                     const AbandonmentCheck& is_abandoned, Callback<SourceListing> callback);
  /// Fills `destination` from `offset`. A `reader` that is not empty replaces the source's own.
  void fetch_range(const ListedFile& file, std::uint64_t offset, std::span<std::byte> destination,
                   SourceReader reader, const AbandonmentCheck& is_abandoned,
                   Callback<void> callback);

  /// Makes check_availability() fail until the source answers a probe.
  void record_timeout();
  [[nodiscard]] Result<> check_availability();

 private:
  /// A listing, and pages that were read after it.
  struct Snapshot {
    SteadyTime request_time;
    std::string listing;
    std::map<std::int64_t, std::string> pages;

    [[nodiscard]] std::int64_t get_size() const;
  };
  struct ListingCall;
  struct RangeCall;

  void read_listing(const std::shared_ptr<ListingCall>& call);
  void decode_listing(const std::shared_ptr<ListingCall>& call);
  void read_next_page(const std::shared_ptr<ListingCall>& call);
  void add_page(const std::shared_ptr<ListingCall>& call, const std::string& bytes);
  void cache_snapshot(std::shared_ptr<const Snapshot> snapshot, std::int64_t watermark_ns);
  void read_range(const std::shared_ptr<RangeCall>& call);

  const SourceReader reader_;
  std::atomic<std::int64_t>& free_cache_size_;
  SourceObserver& observer_;
  const std::size_t source_index_;

  std::mutex mutex_;  ///< Guards the members below.
  std::shared_ptr<const Snapshot> snapshot_;
  std::int64_t snapshot_watermark_ns_ = stamp_format::kNoTimeNs;
  /// The latest files that were found under their final names.
  std::deque<StampFileId> renamed_files_;
  bool is_suspended_ = false;
  bool is_probing_ = false;
  SteadyTime next_probe_time_;
  SteadyTime last_timeout_time_;
  std::chrono::milliseconds probe_delay_{0};
};

}  // namespace curlew
