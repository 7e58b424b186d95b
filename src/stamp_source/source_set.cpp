#include "stamp_source/source_set.h"

#include <sys/resource.h>

#include <algorithm>
#include <deque>
#include <map>
#include <thread>

#include "stamp_source/source_call.h"
#include "stamp_source/source_client.h"
#include "stamp_source/source_pieces.h"

namespace curlew {
namespace {

using std::chrono::steady_clock;

/// For each thread. It covers the round trips within a data center.
constexpr std::size_t kMaxActiveRequestCount = 64;
/// Of libcurl's and OpenSSL's buffers and state.
constexpr std::size_t kConnectionMemorySize = std::size_t{72} << 10;

/// With many sources, each gets fewer connections, which take memory and a handshake each.
std::size_t get_source_connection_limit(std::size_t source_count) {
  constexpr std::size_t kMaxConnectionCount = 4096;
  return std::clamp<std::size_t>(kMaxConnectionCount / (source_count + 1), 1, 16);
}

bool is_url_location(const std::string& location) {
  return location.find("://") != std::string::npos;
}

/// Returns the sources whose ranges must fail, so that the others fit in `max_size`.
std::map<std::size_t, std::uint64_t> find_oversized_sources(std::span<const RangeRequest> requests,
                                                            std::size_t max_size) {
  std::map<std::size_t, std::uint64_t> sizes;
  std::uint64_t total_size = 0;
  for (const RangeRequest& request : requests) {
    total_size += std::min(request.range->get_size(), ~total_size);
  }
  if (total_size <= max_size) {
    return sizes;
  }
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

/// What the reads of one fetch_ranges() share. They can outlast the call.
struct RangeStorage {
  [[nodiscard]] std::span<std::byte> get_bytes(std::size_t range_index) const {
    return {bytes.get() + offsets[range_index], bytes.get() + offsets[range_index + 1]};
  }

  std::vector<std::size_t> offsets{0};
  std::shared_ptr<std::byte[]> bytes;
  std::vector<std::atomic<std::size_t>> received_sizes;
};

class ConcurrentSourceSet final : public SourceSet {
 public:
  ConcurrentSourceSet(std::size_t source_count, const SourceSetOptions& options)
      : free_cache_size_(static_cast<std::int64_t>(options.max_cache_size)),
        observer_(source_count, options.names, options.poll_interval_ns),
        memory_budget_(options.max_range_memory_size),
        work_(source_count),
        pool_(std::max<std::size_t>(options.thread_count, 1)) {}

  ~ConcurrentSourceSet() override {
    // Closing a TLS connection takes about 80 us, so the clients close theirs concurrently.
    std::vector<std::jthread> threads;
    threads.reserve(clients_.size());
    for (std::unique_ptr<HttpClient>& client : clients_) {
      threads.emplace_back([&client] { client.reset(); });
    }
  }

  Result<> add_sources(const std::vector<std::string>& locations, const SourceSetOptions& options) {
    const std::size_t thread_count = std::max<std::size_t>(options.thread_count, 1);
    const std::size_t max_read_count = get_source_connection_limit(locations.size());
    std::size_t url_count = 0;
    locations_ = locations;
    for (const std::string& location : locations) {
      if (!is_url_location(location)) {
        sources_.emplace_back(
            limit_reads(pool_.make_reader(location), max_read_count, work_[sources_.size()]),
            free_cache_size_, observer_, sources_.size());
        client_indexes_.push_back(kNoClient);
        continue;
      }
      CURLEW_RETURN_IF_ERROR(
          check_http_url(location, options.credentials).map_error([this](Error error) {
            return Error{error.kind,
                         fmt::format("source {}: {}", sources_.size() + 1, error.message)};
          }));
      while (clients_.size() < thread_count) {
        const std::size_t connection_count =
            max_read_count * locations.size() / thread_count + kMaxActiveRequestCount;
        CURLEW_ASSIGN_OR_RETURN(
            clients_.emplace_back(),
            HttpClient::create(options.credentials, kMaxActiveRequestCount, connection_count));
      }
      client_indexes_.push_back(url_count++ % thread_count);
      sources_.emplace_back(
          limit_reads(make_http_reader(*clients_[client_indexes_.back()], location), max_read_count,
                      work_[sources_.size()]),
          free_cache_size_, observer_, sources_.size());
    }
    return {};
  }

  std::vector<Result<SourceListing>> list_sources(std::span<const std::size_t> source_indexes,
                                                  const StreamInterval& interval,
                                                  std::chrono::nanoseconds max_age,
                                                  Deadline deadline,
                                                  const WaitPolicy& policy) override {
    auto results = run_calls<SourceListing>(
        source_indexes, CallDeadline(steady_clock::now(), deadline, policy),
        [&](std::size_t index) { return client_indexes_[source_indexes[index]]; },
        [&](std::size_t index, auto& /*pending*/, const AbandonmentCheck& is_abandoned,
            auto callback) {
          sources_[source_indexes[index]].list_interval(interval, max_age, is_abandoned,
                                                        std::move(callback));
        });
    std::vector<Result<SourceListing>> listings;
    listings.reserve(results.size());
    for (auto& result : results) {
      listings.push_back(result ? std::move(*result) : make_timeout_failure());
    }
    return listings;
  }

  FetchedRanges fetch_ranges(std::span<const RangeRequest> requests, std::size_t max_size,
                             Deadline deadline, const WaitPolicy& policy,
                             const RangeInspector& inspect_range) override {
    const auto oversized = find_oversized_sources(requests, max_size);
    const auto storage = std::make_shared<RangeStorage>();
    for (const auto& [source_index, range] : requests) {
      storage->offsets.push_back(storage->offsets.back() +
                                 (oversized.contains(source_index) ? 0 : range->get_size()));
    }
    storage->bytes = allocate_range_storage(storage->offsets.back());
    storage->received_sizes = std::vector<std::atomic<std::size_t>>(requests.size());
    const std::vector<RangePiece> pieces = plan_pieces(requests, *storage);
    const auto piece_results =
        fetch_pieces(requests, pieces, storage, CallDeadline(steady_clock::now(), deadline, policy),
                     inspect_range);

    FetchedRanges fetched{
        .has_timed_out = std::vector<bool>(requests.size()),
        .storage = lend_range_storage({storage, storage->bytes.get()}, storage->offsets.back())};
    for (std::size_t index = 0; index < requests.size(); ++index) {
      fetched.prefixes.emplace_back(storage->get_bytes(index));
      fetched.results.emplace_back(fetched.prefixes.back());
      if (const auto entry = oversized.find(requests[index].source_index);
          entry != oversized.end()) {
        fetched.results.back() = make_input_error(
            "the source's {} bytes do not fit in the limit of {} bytes", entry->second, max_size);
      }
    }
    for (std::size_t index = 0; index < pieces.size(); ++index) {
      const std::size_t range_index = pieces[index].range_index;
      if (const auto& result = piece_results[index];
          fetched.results[range_index] && !(result && *result)) {
        fetched.results[range_index] =
            result ? tl::unexpected(result->error()) : make_timeout_failure();
        fetched.prefixes[range_index] = fetched.prefixes[range_index].first(pieces[index].offset);
        fetched.has_timed_out[range_index] = !result;
      }
    }
    return fetched;
  }

  RangeMemoryBudget& get_memory_budget() override { return memory_budget_; }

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
  /// The client index of a source that is a directory.
  static constexpr std::size_t kNoClient = SIZE_MAX;

  static tl::unexpected<Error> make_timeout_failure() {
    return make_failure("the request timed out");
  }

  /// The pieces of each range are in ascending order.
  [[nodiscard]] std::vector<RangePiece> plan_pieces(std::span<const RangeRequest> requests,
                                                    const RangeStorage& storage) const {
    std::vector<RangePiece> pieces;
    std::vector<RangePiece> directory_pieces;
    for (std::size_t index = 0; index < requests.size(); ++index) {
      const std::size_t source_index = requests[index].source_index;
      const std::size_t client_index = client_indexes_.at(source_index);
      const std::size_t size = storage.get_bytes(index).size();
      for (std::size_t offset = 0; offset < size; offset += RangePiece::kMaxSize) {
        (client_index == kNoClient ? directory_pieces : pieces)
            .push_back({index, source_index, offset, std::min(size - offset, RangePiece::kMaxSize),
                        client_index});
      }
    }
    if (!pieces.empty()) {
      balance_pieces(pieces, clients_.size());
    }
    pieces.insert(pieces.end(), directory_pieces.begin(), directory_pieces.end());
    return pieces;
  }

  /// Returns a reader for each pair of a source and a thread that is not the source's own.
  std::map<std::pair<std::size_t, std::size_t>, SourceReader> make_extra_readers(
      std::span<const RangePiece> pieces) {
    std::map<std::pair<std::size_t, std::size_t>, SourceReader> readers;
    for (const RangePiece& piece : pieces) {
      if (const std::pair key(piece.source_index, piece.thread_index);
          piece.thread_index != client_indexes_[piece.source_index] && !readers.contains(key)) {
        readers[key] = limit_reads(
            make_http_reader(*clients_[piece.thread_index], locations_[piece.source_index]), 1,
            work_[piece.source_index]);
      }
    }
    return readers;
  }

  std::vector<std::optional<Result<>>> fetch_pieces(std::span<const RangeRequest> requests,
                                                    std::span<const RangePiece> pieces,
                                                    const std::shared_ptr<RangeStorage>& storage,
                                                    const CallDeadline& deadline,
                                                    const RangeInspector& inspect_range) {
    const auto extra_readers = make_extra_readers(pieces);
    std::vector<std::size_t> source_indexes(pieces.size());
    std::ranges::transform(pieces, source_indexes.begin(), &RangePiece::source_index);
    const auto start_call = [&](std::size_t index, PendingResults<void>& pending,
                                const AbandonmentCheck& is_abandoned, auto callback) {
      const RangePiece& piece = pieces[index];
      const ListedRange& range = *requests[piece.range_index].range;
      const auto reader = extra_readers.find({piece.source_index, piece.thread_index});
      // `callback` keeps `pending` alive.
      auto finish_piece = [&pending, &inspect_range, storage = storage, piece,
                           callback = std::move(callback)](Result<> result) mutable {
        const std::span<const std::byte> bytes = storage->get_bytes(piece.range_index);
        if (result && storage->received_sizes[piece.range_index].fetch_add(piece.size) ==
                          bytes.size() - piece.size) {
          pending.run_unless_abandoned([&] {
            if (inspect_range) {
              inspect_range(piece.range_index, bytes);
            }
          });
        }
        storage.reset();
        callback(std::move(result));
      };
      sources_[piece.source_index].fetch_range(
          range.file, range.begin_offset + piece.offset,
          storage->get_bytes(piece.range_index).subspan(piece.offset, piece.size),
          reader != extra_readers.end() ? reader->second : nullptr, is_abandoned,
          std::move(finish_piece));
    };
    return run_calls<void>(
        source_indexes, deadline, [&](std::size_t index) { return pieces[index].thread_index; },
        start_call);
  }

  /// Calls `start_call(index, pending, is_abandoned, callback)` for each item whose source is
  /// available, on the thread of the client `get_client_index(index)`, and waits for the callbacks.
  /// Returns std::nullopt for an item that has timed out.
  template <typename Value>
  std::vector<std::optional<Result<Value>>> run_calls(std::span<const std::size_t> source_indexes,
                                                      const CallDeadline& deadline,
                                                      const auto& get_client_index,
                                                      const auto& start_call) {
    const auto pending = std::make_shared<PendingResults<Value>>(source_indexes, work_, deadline);
    const AbandonmentCheck is_abandoned = [pending] { return pending->is_abandoned(); };
    const auto start_item = [&, pending](std::size_t index) {
      pending->start_item(index, [&] {
        auto set_result = [pending, index, now = steady_clock::now()](Result<Value> result) {
          pending->set_result(index, now, std::move(result));
        };
        if (const Result<> status = sources_[source_indexes[index]].check_availability(); !status) {
          set_result(tl::unexpected(status.error()));
        } else {
          start_call(index, *pending, is_abandoned, std::move(set_result));
        }
      });
    };
    // The last element is for the directories.
    std::vector<std::vector<std::size_t>> client_items(clients_.size() + 1);
    for (std::size_t index = 0; index < source_indexes.size(); ++index) {
      client_items[std::min(get_client_index(index), clients_.size())].push_back(index);
    }
    for (std::size_t client_index = 0; client_index < clients_.size(); ++client_index) {
      const std::span items(client_items[client_index]);
      clients_[client_index]->run_when_ready(
          items.size(), [start_item, items](std::size_t position) { start_item(items[position]); });
    }
    std::ranges::for_each(client_items.back(), start_item);
    auto results = pending->take_results(extension_budget_, [this] {
      pool_.replace_stalled_thread();
      return !is_cancelled_;
    });
    for (std::size_t index = 0; index < results.size(); ++index) {
      if (!results[index]) {
        sources_[source_indexes[index]].record_timeout();
      }
    }
    return results;
  }

  std::atomic<bool> is_cancelled_ = false;
  std::atomic<std::int64_t> free_cache_size_;
  SourceObserver observer_;
  ExtensionBudget extension_budget_;
  RangeMemoryBudget memory_budget_;
  std::vector<SourceWork> work_;
  std::vector<std::string> locations_;
  std::deque<SourceClient> sources_;
  std::vector<std::size_t> client_indexes_;  ///< Of the client that has each source's connections.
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
