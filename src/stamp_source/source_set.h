#pragma once

#include <chrono>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "platform/http/http_client.h"
#include "stamp_source/call_deadline.h"
#include "stamp_source/rollback_detector.h"
#include "stamp_source/source_listing.h"
#include "stamp_source/source_memory.h"

namespace curlew {

struct SourceSetOptions {
  HttpCredentials credentials;
  std::size_t thread_count = 1;  ///< For transfers, including their decryption.
  /// For the cached listings of all sources together. Past it, a listing is retrieved again.
  std::size_t max_cache_size = std::size_t{64} << 20;
  /// The capacity of get_memory_budget().
  std::size_t max_range_memory_size = std::size_t{1} << 30;
  std::vector<std::string> names;  ///< Of all sources, or else none. See SourceObserver.
  std::int64_t poll_interval_ns = 500'000'000;  ///< How often the mergers list each source.
};

struct RangeRequest {
  std::size_t source_index = 0;
  /// From that source's listing, or a part of such a range. It must outlive the call.
  const ListedRange* range = nullptr;
};

struct FetchedRanges {
  /// For each request, exactly its bytes, which are not yet validated. The error has the kind
  /// kBadInput if the file is gone or too short, or the range exceeds the memory limit.
  std::vector<Result<std::span<const std::byte>>> results;
  /// For each request, the bytes before its first failure.
  std::vector<std::span<const std::byte>> prefixes;
  std::vector<bool> has_timed_out;  ///< For each request.
  std::shared_ptr<void> storage;    ///< Owns the bytes.
};

/// Gets a request's index and all its bytes, on the thread that has just received them.
using RangeInspector = std::function<void(std::size_t, std::span<const std::byte>)>;

/// Retrieves listings and ranges from many stamp directories at once. Thread-safe, and concurrent
/// calls share the connections. Every call returns a result for each item by its deadline, which
/// CallDeadline adjusts to the load and to `policy`. A timeout ends only the
/// wait: the request continues in the background, so that its connection stays open.
///
/// A source that has let a request time out fails at once in later calls, until it has answered a
/// probe in the background. It therefore delays one call, and not each.
class SourceSet {
 public:
  using Deadline = std::chrono::steady_clock::time_point;

  /// A location is a directory, or the http or https URL of one. Its position is the source's
  /// index. Contacts no source, and raises the limit of open files for the connections.
  [[nodiscard]] static Result<std::unique_ptr<SourceSet>> create(
      const std::vector<std::string>& locations, const SourceSetOptions& options);

  /// Returns the most memory that the connections to `locations` take, in bytes.
  [[nodiscard]] static std::size_t estimate_connection_memory(
      const std::vector<std::string>& locations);

  virtual ~SourceSet() = default;

  /// Returns what each source has for `interval` now, without waiting for its watermark. A cached
  /// listing that is younger than `max_age` is used for 100 ms, or if its watermark has passed the
  /// interval, so a backlog takes few requests. Otherwise it takes one for a recent interval, and
  /// two for an old one. An empty interval gives only the version, the watermark and the late
  /// changes.
  [[nodiscard]] virtual std::vector<Result<SourceListing>> list_sources(
      std::span<const std::size_t> source_indexes, const StreamInterval& interval,
      std::chrono::nanoseconds max_age, Deadline deadline, const WaitPolicy& policy = {}) = 0;

  /// Takes one request for each RangePiece, and spreads a busy source's over the threads. If the
  /// ranges exceed `max_size` bytes together, those of the largest sources fail. `inspect_range` is
  /// called at most once for each range, concurrently, and never after the return.
  [[nodiscard]] virtual FetchedRanges fetch_ranges(std::span<const RangeRequest> requests,
                                                   std::size_t max_size, Deadline deadline,
                                                   const WaitPolicy& policy = {},
                                                   const RangeInspector& inspect_range = {}) = 0;

  /// Callers reserve in it the memory for their ranges.
  [[nodiscard]] virtual RangeMemoryBudget& get_memory_budget() = 0;

  /// Makes all running and all later calls fail within kDeadlinePollInterval, for a shutdown.
  virtual void cancel_calls() = 0;
  [[nodiscard]] virtual bool is_cancelled() const = 0;

  /// As in SourceObserver. list_sources() fails for a source that has been rolled back, or whose
  /// location leads to another source.
  virtual void add_observations(std::size_t source_index,
                                const SourceObservations& observations) = 0;
  [[nodiscard]] virtual SourceObservations get_observations(std::size_t source_index) = 0;
  [[nodiscard]] virtual std::optional<IndexPosition> get_rollback(std::size_t source_index) = 0;
};

}  // namespace curlew
