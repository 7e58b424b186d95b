#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "bench/sim/scenario.h"
#include "bench/sim/server_queue.h"
#include "bench/simulate/worker_pool.h"
#include "host/polling/poll_plan.h"

namespace curlew {

/// Passes all requests that arrive during one epoch through the servers' FIFO queues, in an order
/// that does not depend on which worker added them.
class FleetQueues {
 public:
  /// Called concurrently, and only for requests that wait. A dropped one waits kDropped.
  using WaitHandler =
      std::function<void(std::size_t host_index, std::size_t request_index, Duration wait)>;

  /// The wait of a request that finds the buffer full.
  static constexpr Duration kDropped = Duration::max();

  /// Exclusive.
  static constexpr Duration kMaxEpochLength{std::int64_t{1} << 36};

  FleetQueues(const sim::Scenario& scenario, const sim::HostSet& hosts, std::size_t worker_count);

  /// Call between resolve_epoch() and the next begin_epoch().
  void set_worker_count(std::size_t worker_count);

  /// Starts collecting the requests of the epoch that follows the last resolved one.
  void begin_epoch(sim::TimeSpan epoch);

  /// `arrival_time` is inside the epoch. Thread-safe for different workers.
  void add_request(std::size_t worker_index, std::size_t server_index,
                   sim::ScenarioTime arrival_time, std::size_t host_index,
                   std::size_t request_index) {
    const auto offset = static_cast<std::uint64_t>((arrival_time - epoch_start_).count());
    batches_[server_index * worker_count_ + worker_index].keys.push_back(
        offset << kTimeShift | host_index << request_bits_ | request_index);
  }

  /// Reports what one host would send to a server during the epoch, without its RequestLimit.
  /// Thread-safe for different workers.
  void add_demand(std::size_t worker_index, std::size_t server_index, const PollPlan& plan) {
    if (servers_[server_index].queue.has_background_load()) {
      std::vector<std::size_t>& counts =
          batches_[server_index * worker_count_ + worker_index].demand_counts;
      const auto index = static_cast<std::size_t>(plan.count_half_requests());
      counts.resize(std::max(counts.size(), index + 1));
      ++counts[index];
    }
  }

  /// Whether any server has background hosts, which need add_demand() in every epoch.
  [[nodiscard]] bool has_background_load() const { return has_background_load_; }

  void resolve_epoch(WorkerPool& workers, const WaitHandler& handle_wait);

  /// Returns a wait for a request that arrives during the last resolved epoch without having been
  /// added. It delays no other request.
  [[nodiscard]] Duration estimate_wait(std::size_t server_index,
                                       sim::ScenarioTime arrival_time) const;

  /// Returns the number of requests in the last resolved epoch.
  [[nodiscard]] std::size_t get_request_count() const { return request_count_; }

  /// Returns the share of the last resolved epoch's requests that waited.
  [[nodiscard]] double get_delayed_share() const;

  /// Returns when all servers will have served the requests of the resolved epochs.
  [[nodiscard]] sim::ScenarioTime find_idle_time();

  /// Returns the exclusive limit of `request_index`.
  [[nodiscard]] std::size_t get_max_request_count() const {
    return std::size_t{1} << request_bits_;
  }

 private:
  /// From the highest bit down: a request's arrival time within the epoch, its host index and its
  /// request index. The highest kSliceBits bits select a slice of about a second.
  using Keys = std::vector<std::uint64_t>;
  static constexpr int kTimeShift = 28;
  static constexpr int kSliceBits = 6;
  static_assert(kMaxEpochLength.count() <= std::int64_t{1} << (64 - kTimeShift));

  /// What one worker added for one server.
  struct alignas(64) Batch {
    Keys keys;
    /// As for ServerQueue::record_demands().
    std::vector<std::size_t> demand_counts;
    /// Where each slice ends, once the keys are grouped by slice.
    std::array<std::uint32_t, 1 << kSliceBits> slice_ends;
  };

  struct DelayedRequest {
    std::uint64_t key;
    std::size_t key_index;
    Duration wait;
  };

  /// One server's requests in one slice.
  struct alignas(64) Slice {
    [[nodiscard]] std::size_t get_bin_index(std::uint64_t key) const {
      return ((key << kSliceBits >> 32) * is_near_delayed_request.size()) >> 32;
    }

    /// Both are sorted.
    Keys keys;
    std::vector<DelayedRequest> delayed_requests;
    /// For equal parts of the slice, about one for each key: whether the part overlaps the time
    /// between the two neighbours of a delayed request.
    std::vector<bool> is_near_delayed_request{false};
    /// The queue after this slice, if no earlier slice of the epoch delays it. Unset for few
    /// requests, and under background load, whose random stream is sequential.
    std::optional<sim::FifoQueue> speculative_queue;
  };

  struct ServerState {
    sim::ServerQueue queue;
    std::array<Slice, 1 << kSliceBits> slices;
  };

  [[nodiscard]] sim::ScenarioTime get_arrival_time(std::uint64_t key) const {
    return resolved_epoch_start_ + Duration(key >> kTimeShift);
  }
  void prepare_slice(std::size_t server_index, std::size_t slice_index, Keys& scratch);
  void record_demands(std::size_t server_index);
  /// `queue` is a ServerQueue or a FifoQueue.
  void serve_slice(auto& queue, Slice& slice) const;
  void join_slices(ServerState& server) const;
  void report_waits(const Slice& slice, const WaitHandler& handle_wait) const;

  std::size_t worker_count_ = 0;
  int request_bits_;
  bool has_background_load_ = false;
  /// Of the last resolved epoch.
  std::size_t request_count_ = 0;
  sim::ScenarioTime epoch_start_{};
  sim::ScenarioTime epoch_end_{};
  sim::ScenarioTime resolved_epoch_start_{};
  std::size_t slice_count_ = 0;
  /// By server, then by worker.
  std::vector<Batch> batches_;
  /// By worker.
  std::vector<Keys> scratch_keys_;
  std::vector<ServerState> servers_;
};

}  // namespace curlew
