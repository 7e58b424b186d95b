#include "stamp_source/source_set.h"

#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <deque>
#include <map>
#include <unordered_map>

#include "stamp_source/call_deadline.h"
#include "stamp_source/source_client.h"

namespace curlew {
namespace {

using std::chrono::steady_clock;

/// For each thread. It covers the round trips within a data center.
constexpr std::size_t kMaxActiveRequestCount = 64;
/// OpenSSL's state, and its buffer while a record is incomplete.
constexpr std::size_t kConnectionMemorySize = std::size_t{72} << 10;

/// With many sources, each gets fewer connections, which take memory and a handshake each.
std::size_t get_source_connection_limit(std::size_t source_count) {
  constexpr std::size_t kMaxConnectionCount = 4096;
  return std::clamp<std::size_t>(kMaxConnectionCount / (source_count + 1), 1, 16);
}

bool is_url_location(const std::string& location) {
  return location.find("://") != std::string::npos;
}

/// The results of one call. Reads that outlast its deadline keep it alive.
template <typename Value>
class PendingResults {
 public:
  PendingResults(std::span<const std::size_t> source_indexes, const CallDeadline& deadline)
      : source_indexes_(source_indexes),
        results_(source_indexes.size()),
        unstarted_count_(source_indexes.size()),
        deadline_(deadline) {
    for (const std::size_t source_index : source_indexes) {
      ++remaining_counts_[source_index];
    }
  }

  [[nodiscard]] bool is_abandoned() const { return is_abandoned_; }

  /// The call does not return before this, so an item's start may use the caller's arguments.
  void count_started_item() {
    const std::scoped_lock lock(mutex_);
    deadline_.record_start(steady_clock::now());
    --unstarted_count_;
    notify_if_done();
  }

  void set_result(std::size_t index, SteadyTime start_time, Result<Value> result) {
    const std::scoped_lock lock(mutex_);
    if (is_abandoned_) {
      return;
    }
    if (--remaining_counts_[source_indexes_[index]] == 0) {
      remaining_counts_.erase(source_indexes_[index]);
      if (result) {
        deadline_.record_answer(steady_clock::now() - start_time, remaining_counts_.size());
      }
    }
    results_[index] = std::move(result);
    notify_if_done();
  }

  /// Returns std::nullopt for the results that are missing at the deadline.
  std::vector<std::optional<Result<Value>>> take_results(DirectoryReaderPool& pool,
                                                         ExtensionBudget& budget,
                                                         const std::atomic<bool>& is_cancelled) {
    std::unique_lock lock(mutex_);
    while (unstarted_count_ > 0 || (!remaining_counts_.empty() && !is_cancelled &&
                                    !deadline_.check_expired(steady_clock::now(), budget))) {
      condition_.wait_for(lock, kDeadlinePollInterval);
      pool.replace_stalled_thread();
    }
    is_abandoned_ = true;
    return std::exchange(results_, {});
  }

 private:
  void notify_if_done() {
    if (remaining_counts_.empty() && unstarted_count_ == 0) {
      condition_.notify_one();
    }
  }

  std::mutex mutex_;
  std::condition_variable condition_;
  std::span<const std::size_t> source_indexes_;  ///< Valid until take_results() returns.
  std::vector<std::optional<Result<Value>>> results_;
  std::unordered_map<std::size_t, std::size_t> remaining_counts_;  ///< Of items, by source.
  std::size_t unstarted_count_;
  CallDeadline deadline_;
  std::atomic<bool> is_abandoned_ = false;
};

/// Returns the sources whose ranges must fail, so that the others fit in `max_size`.
std::map<std::size_t, std::uint64_t> find_oversized_sources(std::span<const RangeRequest> requests,
                                                            std::size_t max_size) {
  std::map<std::size_t, std::uint64_t> sizes;
  for (const RangeRequest& request : requests) {
    std::uint64_t& size = sizes[request.source_index];
    size += std::min(request.range->get_size(), ~size);
  }
  std::vector<std::pair<std::uint64_t, std::size_t>> order;
  order.reserve(sizes.size());
  for (const auto& [source_index, size] : sizes) {
    order.emplace_back(size, source_index);
  }
  std::ranges::sort(order);
  for (const auto& [size, source_index] : order) {
    if (size <= max_size) {
      max_size -= size;
      sizes.erase(source_index);
    }
  }
  return sizes;
}

/// Applies `advice` to the whole huge pages within `size` bytes from `address`.
void advise_storage(void* address, std::size_t size, int advice) {
  constexpr std::size_t kHugePageSize = std::size_t{2} << 20;
  if (std::align(kHugePageSize, kHugePageSize, address, size) != nullptr) {
    ::madvise(address, size / kHugePageSize * kHugePageSize, advice);
  }
}

/// Faults on small pages would cost as much as the decryption.
std::shared_ptr<std::byte[]> allocate_storage(std::size_t size) {
  std::shared_ptr<std::byte[]> storage(new std::byte[size]);
  advise_storage(storage.get(), size, MADV_HUGEPAGE);
  return storage;
}

/// Returns the caller's reference. An abandoned read can outlast it, and then keeps only the pages
/// that it writes.
std::shared_ptr<void> lend_storage(std::shared_ptr<std::byte[]> storage, std::size_t size) {
  void* const address = storage.get();
  return {address, [storage = std::move(storage), size](void* bytes) {
            if (storage.use_count() > 1) {
              advise_storage(bytes, size, MADV_NOHUGEPAGE);
              advise_storage(bytes, size, MADV_DONTNEED);
            }
          }};
}

class ConcurrentSourceSet final : public SourceSet {
 public:
  ConcurrentSourceSet(std::size_t source_count, const SourceSetOptions& options)
      : free_cache_size_(static_cast<std::int64_t>(options.max_cache_size)),
        observer_(source_count, options.names, options.poll_interval_ns),
        pool_(std::max<std::size_t>(options.thread_count, 1)) {}

  Result<> add_sources(const std::vector<std::string>& locations, const SourceSetOptions& options) {
    const std::size_t thread_count = std::max<std::size_t>(options.thread_count, 1);
    const std::size_t max_read_count = get_source_connection_limit(locations.size());
    std::size_t url_count = 0;
    for (const std::string& location : locations) {
      if (!is_url_location(location)) {
        sources_.emplace_back(limit_reads(pool_.make_reader(location), max_read_count),
                              free_cache_size_, observer_, sources_.size());
        source_clients_.push_back(nullptr);
        continue;
      }
      CURLEW_RETURN_IF_ERROR(
          check_http_url(location, options.credentials).map_error([this](Error error) {
            return Error{error.kind,
                         fmt::format("source {}: {}", sources_.size() + 1, error.message)};
          }));
      if (clients_.size() < thread_count) {
        const std::size_t connection_count =
            max_read_count * locations.size() / thread_count + kMaxActiveRequestCount;
        CURLEW_ASSIGN_OR_RETURN(
            clients_.emplace_back(),
            HttpClient::create(options.credentials, kMaxActiveRequestCount, connection_count));
      }
      source_clients_.push_back(clients_[url_count++ % thread_count].get());
      sources_.emplace_back(
          limit_reads(make_http_reader(*source_clients_.back(), location), max_read_count),
          free_cache_size_, observer_, sources_.size());
    }
    return {};
  }

  std::vector<Result<SourceListing>> list_sources(std::span<const std::size_t> source_indexes,
                                                  const StreamInterval& interval,
                                                  std::chrono::nanoseconds max_age,
                                                  Deadline deadline,
                                                  std::chrono::nanoseconds max_extension) override {
    return run_calls<SourceListing>(
        source_indexes, deadline, max_extension,
        [&](std::size_t index, const AbandonmentCheck& is_abandoned, auto callback) {
          sources_[source_indexes[index]].list_interval(interval, max_age, is_abandoned,
                                                        std::move(callback));
        });
  }

  FetchedRanges fetch_ranges(std::span<const RangeRequest> requests, std::size_t max_size,
                             Deadline deadline, std::chrono::nanoseconds max_extension) override {
    const auto oversized = find_oversized_sources(requests, max_size);
    std::vector<std::size_t> source_indexes;
    std::vector<std::size_t> offsets{0};
    for (const auto& [source_index, range] : requests) {
      source_indexes.push_back(source_index);
      offsets.push_back(offsets.back() +
                        (oversized.contains(source_index) ? 0 : range->get_size()));
    }
    const std::shared_ptr<std::byte[]> storage = allocate_storage(offsets.back());
    const auto start_call = [&](std::size_t index, const AbandonmentCheck& is_abandoned,
                                auto callback) {
      const auto& [source_index, range] = requests[index];
      const std::span bytes(storage.get() + offsets[index], storage.get() + offsets[index + 1]);
      if (const auto entry = oversized.find(source_index); entry != oversized.end()) {
        callback(make_input_error("the source's {} bytes do not fit in the limit of {} bytes",
                                  entry->second, max_size));
      } else if (bytes.empty()) {
        callback(bytes);
      } else {
        sources_[source_index].fetch_range(
            *range, bytes, is_abandoned, [storage, bytes, callback](const Result<>& result) {
              callback(result.map([bytes] { return std::span<const std::byte>(bytes); }));
            });
      }
    };
    return {
        run_calls<std::span<const std::byte>>(source_indexes, deadline, max_extension, start_call),
        lend_storage(storage, offsets.back())};
  }

  void cancel_calls() override {
    is_cancelled_ = true;
    std::ranges::for_each(clients_, &HttpClient::cancel_requests);
  }

  [[nodiscard]] bool is_cancelled() const override { return is_cancelled_; }

  void add_observations(std::size_t source_index, const SourceObservations& observations) override {
    observer_.add_observations(source_index, observations);
  }

  SourceObservations get_observations(std::size_t source_index) override {
    return observer_.get_observations(source_index);
  }

  std::optional<IndexPosition> get_rollback(std::size_t source_index) override {
    return observer_.get_rollback(source_index);
  }

 private:
  /// Calls `start_call(index, deadline, callback)` for each available source, and waits for the
  /// callbacks.
  template <typename Value>
  std::vector<Result<Value>> run_calls(std::span<const std::size_t> source_indexes,
                                       Deadline deadline, std::chrono::nanoseconds max_extension,
                                       const auto& start_call) {
    const auto pending = std::make_shared<PendingResults<Value>>(
        source_indexes, CallDeadline(steady_clock::now(), deadline, max_extension));
    const AbandonmentCheck is_abandoned = [pending] { return pending->is_abandoned(); };
    for (std::size_t index = 0; index < source_indexes.size(); ++index) {
      const auto start_item = [&, pending, index] {
        const SourceClient::Callback<Value> set_result =
            [pending, index, now = steady_clock::now()](Result<Value> result) {
              pending->set_result(index, now, std::move(result));
            };
        if (const Result<> status = sources_[source_indexes[index]].check_availability(); !status) {
          set_result(tl::unexpected(status.error()));
        } else {
          start_call(index, is_abandoned, set_result);
        }
        pending->count_started_item();
      };
      HttpClient* const client = source_clients_.at(source_indexes[index]);
      client != nullptr ? client->run_when_ready(start_item) : start_item();
    }
    std::vector<Result<Value>> results;
    results.reserve(source_indexes.size());
    for (auto& result : pending->take_results(pool_, extension_budget_, is_cancelled_)) {
      if (!result) {
        sources_[source_indexes[results.size()]].record_timeout();
        result = make_failure("the request timed out");
      }
      results.push_back(std::move(*result));
    }
    return results;
  }

  std::atomic<bool> is_cancelled_ = false;
  std::atomic<std::int64_t> free_cache_size_;
  SourceObserver observer_;
  ExtensionBudget extension_budget_;
  std::deque<SourceClient> sources_;
  std::vector<HttpClient*> source_clients_;  ///< Null for a directory.
  // These end first, because their threads use the sources.
  std::vector<std::unique_ptr<HttpClient>> clients_;
  DirectoryReaderPool pool_;
};

}  // namespace

std::size_t SourceSet::estimate_connection_memory(const std::vector<std::string>& locations) {
  return static_cast<std::size_t>(std::ranges::count_if(locations, is_url_location)) *
         get_source_connection_limit(locations.size()) * kConnectionMemorySize;
}

Result<std::unique_ptr<SourceSet>> SourceSet::create(const std::vector<std::string>& locations,
                                                     const SourceSetOptions& options) {
  if (rlimit limit{}; ::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
  auto sources = std::make_unique<ConcurrentSourceSet>(locations.size(), options);
  CURLEW_RETURN_IF_ERROR(sources->add_sources(locations, options));
  return sources;
}

}  // namespace curlew
