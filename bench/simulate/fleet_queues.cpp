#include "bench/simulate/fleet_queues.h"

#include <algorithm>
#include <array>
#include <bit>
#include <span>
#include <utility>

#include "common/counting_sort.h"

namespace curlew {
namespace {

constexpr int kDigitBits = 10;

/// Below this size, std::sort is faster than scanning the digit counts.
constexpr std::size_t kMinRadixSortSize = 128;

/// Fewer requests take under a millisecond, which four barriers would not shorten.
constexpr std::size_t kMinParallelRequestCount = 30'000;
/// Reporting a wait to its host misses the cache twice, which costs more than the other steps.
constexpr double kMinParallelWaitCount = 1000;

/// Serving fewer requests costs less than the two copies of the queue.
constexpr std::size_t kMinSpeculativeSize = 256;
/// Below this share of delayed requests, few slices start with a request in the queue.
constexpr double kMaxSpeculativeLoad = 0.1;

/// Sorts by the two highest digits, which resolve a microsecond, and then sorts the few ties.
void sort_keys(std::vector<std::uint64_t>& keys, std::vector<std::uint64_t>& scratch) {
  if (keys.size() < kMinRadixSortSize) {
    std::ranges::sort(keys);
    return;
  }
  constexpr int kLowShift = 64 - 2 * kDigitBits;
  const auto get_prefix = [](std::uint64_t key) { return key >> kLowShift; };
  sort_by_digit<kDigitBits>(keys, scratch, get_prefix);
  sort_by_digit<kDigitBits>(scratch, keys,
                            [&](std::uint64_t key) { return get_prefix(key) >> kDigitBits; });
  auto run_start = keys.begin();
  while ((run_start = std::ranges::adjacent_find(run_start, keys.end(), {}, get_prefix)) !=
         keys.end()) {
    const auto run_end = std::find_if(run_start, keys.end(), [&](std::uint64_t key) {
      return get_prefix(key) != get_prefix(*run_start);
    });
    std::sort(run_start, run_end);
    run_start = run_end;
  }
}

}  // namespace

FleetQueues::FleetQueues(const sim::Scenario& scenario, const sim::HostSet& hosts,
                         std::size_t worker_count)
    : request_bits_(kTimeShift - static_cast<int>(std::bit_width(hosts.get_indexes().back()))) {
  for (std::size_t index = 0; index < scenario.servers.size(); ++index) {
    servers_.push_back({sim::ServerQueue(scenario, index, hosts)});
    has_background_load_ |= servers_.back().queue.has_background_load();
  }
  set_worker_count(worker_count);
}

void FleetQueues::set_worker_count(std::size_t worker_count) {
  worker_count_ = worker_count;
  batches_ = std::vector<Batch>(servers_.size() * worker_count);
  scratch_keys_ = std::vector<Keys>(worker_count);
}

void FleetQueues::begin_epoch(sim::TimeSpan epoch) {
  epoch_start_ = epoch.start;
  epoch_end_ = epoch.end;
  slice_count_ = (epoch.end - epoch.start) * (1 << kSliceBits) / kMaxEpochLength + 1;
}

void FleetQueues::resolve_epoch(WorkerPool& workers, const WaitHandler& handle_wait) {
  request_count_ = 0;
  for (const Batch& batch : batches_) {
    request_count_ += batch.keys.size();
  }
  WorkerPool calling_thread(1);
  WorkerPool& pool = request_count_ < kMinParallelRequestCount ? calling_thread : workers;

  resolved_epoch_start_ = epoch_start_;
  pool.run_tasks(batches_.size(), [&](std::size_t index, std::size_t worker_index) {
    Batch& batch = batches_[index];
    Keys& scratch = scratch_keys_[worker_index] = batch.keys;
    batch.slice_ends = sort_by_digit<kSliceBits>(
        scratch, batch.keys, [](std::uint64_t key) { return key >> (64 - kSliceBits); });
  });
  pool.run_tasks(servers_.size() * slice_count_, [&](std::size_t index, std::size_t worker_index) {
    prepare_slice(index / slice_count_, index % slice_count_, scratch_keys_[worker_index]);
  });
  // The only step that is sequential for each server. It is short unless speculation fails.
  // Background requests are not in request_count_, and can outnumber the others by far.
  const bool is_join_short = get_delayed_share() < kMaxSpeculativeLoad;
  (has_background_load_ ? workers : (is_join_short ? calling_thread : pool))
      .run_tasks(servers_.size(), [&](std::size_t index, std::size_t /*worker_index*/) {
        record_demands(index);
        join_slices(servers_[index]);
      });
  const double wait_count = get_delayed_share() * static_cast<double>(request_count_);
  (wait_count < kMinParallelWaitCount ? pool : workers)
      .run_tasks(servers_.size() * slice_count_,
                 [&](std::size_t index, std::size_t /*worker_index*/) {
                   report_waits(servers_[index % servers_.size()].slices[index / servers_.size()],
                                handle_wait);
                 });
  for (Batch& batch : batches_) {
    batch.keys.clear();
  }
}

Duration FleetQueues::estimate_wait(std::size_t server_index,
                                    sim::ScenarioTime arrival_time) const {
  const auto key = static_cast<std::uint64_t>((arrival_time - resolved_epoch_start_).count())
                   << kTimeShift;
  const Slice& slice = servers_[server_index].slices[key >> (64 - kSliceBits)];
  // The search below misses the cache at each step, and few requests wait.
  if (!slice.is_near_delayed_request[slice.get_bin_index(key)]) {
    return Duration::zero();
  }
  // The previous request's wait is an unbiased sample, unless it is from an earlier lockstep
  // window.
  constexpr Duration kMaxGap = std::chrono::milliseconds{500};
  const auto has_reached = [&](std::size_t key_index) {
    return key_index == 0 ||
           (key_index < slice.keys.size() &&
            (key >= slice.keys[key_index] ||
             arrival_time - get_arrival_time(slice.keys[key_index - 1]) >= kMaxGap));
  };
  const std::vector<DelayedRequest>& delayed = slice.delayed_requests;
  const std::size_t next_index =
      std::ranges::upper_bound(delayed, key, {}, &DelayedRequest::key) - delayed.begin();
  for (std::size_t index = std::max<std::size_t>(next_index, 1) - 1;
       index <= next_index && index < delayed.size(); ++index) {
    const DelayedRequest& request = delayed[index];
    if (has_reached(request.key_index) && !has_reached(request.key_index + 1)) {
      return request.wait;
    }
  }
  return Duration::zero();
}

double FleetQueues::get_delayed_share() const {
  std::size_t delayed_count = 0;
  for (const ServerState& server : servers_) {
    for (const Slice& slice : std::span(server.slices).first(slice_count_)) {
      delayed_count += slice.delayed_requests.size();
    }
  }
  return static_cast<double>(delayed_count) /
         static_cast<double>(std::max<std::size_t>(request_count_, 1));
}

sim::ScenarioTime FleetQueues::find_idle_time() {
  sim::ScenarioTime idle_time{};
  for (ServerState& server : servers_) {
    idle_time = std::max(idle_time, server.queue.get_fifo().get_idle_time());
  }
  return idle_time;
}

void FleetQueues::prepare_slice(std::size_t server_index, std::size_t slice_index, Keys& scratch) {
  ServerState& server = servers_[server_index];
  Slice& slice = server.slices[slice_index];
  slice.keys.clear();
  for (const Batch& batch :
       std::span(batches_).subspan(server_index * worker_count_, worker_count_)) {
    const std::uint32_t start_index = slice_index == 0 ? 0 : batch.slice_ends[slice_index - 1];
    slice.keys.insert(slice.keys.end(), batch.keys.begin() + start_index,
                      batch.keys.begin() + batch.slice_ends[slice_index]);
  }
  sort_keys(slice.keys, scratch);
  if (server.queue.has_background_load() || slice.keys.size() < kMinSpeculativeSize) {
    slice.speculative_queue.reset();
  } else {
    slice.speculative_queue = server.queue.get_fifo();
    serve_slice(*slice.speculative_queue, slice);
  }
}

void FleetQueues::record_demands(std::size_t server_index) {
  std::vector<std::size_t> host_counts;
  for (Batch& batch : std::span(batches_).subspan(server_index * worker_count_, worker_count_)) {
    host_counts.resize(std::max(host_counts.size(), batch.demand_counts.size()));
    std::ranges::transform(batch.demand_counts, host_counts, host_counts.begin(), std::plus{});
    batch.demand_counts.clear();
  }
  servers_[server_index].queue.record_demands(host_counts, {epoch_start_, epoch_end_});
}

void FleetQueues::serve_slice(auto& queue, Slice& slice) const {
  slice.delayed_requests.clear();
  std::vector<bool>& is_near = slice.is_near_delayed_request;
  is_near.assign(slice.keys.size() + 1, false);
  for (std::size_t key_index = 0; key_index < slice.keys.size(); ++key_index) {
    const std::uint64_t key = slice.keys[key_index];
    const sim::ScenarioTime arrival_time = get_arrival_time(key);
    const sim::ScenarioTime dequeue_time = queue.enqueue_request(arrival_time);
    if (dequeue_time > arrival_time) {
      slice.delayed_requests.push_back(
          {key, key_index, dequeue_time == sim::kNever ? kDropped : dequeue_time - arrival_time});
      const std::size_t last_bin_index = key_index + 1 < slice.keys.size()
                                             ? slice.get_bin_index(slice.keys[key_index + 1])
                                             : is_near.size() - 1;
      for (std::size_t index = key_index > 0 ? slice.get_bin_index(slice.keys[key_index - 1]) : 0;
           index <= last_bin_index; ++index) {
        is_near[index] = true;
      }
    }
  }
}

void FleetQueues::join_slices(ServerState& server) const {
  for (Slice& slice : std::span(server.slices).first(slice_count_)) {
    if (slice.speculative_queue && !slice.keys.empty() &&
        server.queue.get_fifo().get_idle_time() <= get_arrival_time(slice.keys.front())) {
      server.queue.get_fifo() = *slice.speculative_queue;
    } else {
      serve_slice(server.queue, slice);
    }
  }
}

void FleetQueues::report_waits(const Slice& slice, const WaitHandler& handle_wait) const {
  for (const auto& [key, key_index, wait] : slice.delayed_requests) {
    handle_wait(key % (1 << kTimeShift) >> request_bits_, key % get_max_request_count(), wait);
  }
}

}  // namespace curlew
