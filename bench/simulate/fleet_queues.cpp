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

FleetQueues::FleetQueues(const sim::Scenario& scenario, sim::HostRange hosts,
                         std::size_t worker_count)
    : worker_count_(worker_count),
      request_bits_(kTimeShift - static_cast<int>(std::bit_width(hosts.last))),
      batches_(scenario.servers.size() * worker_count),
      scratch_keys_(worker_count) {
  for (std::size_t index = 0; index < scenario.servers.size(); ++index) {
    servers_.push_back(
        {sim::ServerQueue(scenario, index, hosts), scenario.servers[index].service_time});
  }
}

void FleetQueues::begin_epoch(sim::TimeSpan epoch) {
  epoch_start_ = epoch.start;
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
    sort_slice(index / slice_count_, index % slice_count_, scratch_keys_[worker_index]);
  });
  // The only step that is sequential for each server.
  pool.run_tasks(servers_.size(), [&](std::size_t index, std::size_t /*worker_index*/) {
    serve_requests(servers_[index]);
  });
  pool.run_tasks(batches_.size(), [&](std::size_t index, std::size_t /*worker_index*/) {
    report_waits(servers_[index / worker_count_], index % worker_count_, handle_wait);
    batches_[index].keys.clear();
  });
}

Duration FleetQueues::estimate_wait(std::size_t server_index,
                                    sim::ScenarioTime arrival_time) const {
  const ServerState& server = servers_[server_index];
  const auto key = static_cast<std::uint64_t>((arrival_time - resolved_epoch_start_).count())
                   << kTimeShift;
  const Keys& slice = server.sorted_slices[key >> (64 - kSliceBits)];
  if (slice.empty()) {
    return Duration::zero();
  }
  // The previous request's wait is an unbiased sample, unless it is from an earlier lockstep
  // window.
  constexpr Duration kMaxGap = std::chrono::milliseconds{500};
  auto neighbor = std::ranges::upper_bound(slice, key);
  if (neighbor == slice.end() ||
      (neighbor != slice.begin() &&
       arrival_time - get_arrival_time(*std::prev(neighbor)) < kMaxGap)) {
    --neighbor;
  }
  const auto delayed =
      std::ranges::lower_bound(server.delayed_requests, *neighbor, {}, &DelayedRequest::key);
  return delayed != server.delayed_requests.end() && delayed->key == *neighbor
             ? delayed->dequeue_time - get_arrival_time(*neighbor)
             : Duration::zero();
}

double FleetQueues::get_delayed_share() const {
  std::size_t delayed_count = 0;
  for (const ServerState& server : servers_) {
    delayed_count += server.delayed_requests.size();
  }
  return static_cast<double>(delayed_count) /
         static_cast<double>(std::max<std::size_t>(request_count_, 1));
}

void FleetQueues::sort_slice(std::size_t server_index, std::size_t slice_index, Keys& scratch) {
  Keys& slice = servers_[server_index].sorted_slices[slice_index];
  slice.clear();
  for (const Batch& batch :
       std::span(batches_).subspan(server_index * worker_count_, worker_count_)) {
    const std::uint32_t start_index = slice_index == 0 ? 0 : batch.slice_ends[slice_index - 1];
    slice.insert(slice.end(), batch.keys.begin() + start_index,
                 batch.keys.begin() + batch.slice_ends[slice_index]);
  }
  sort_keys(slice, scratch);
}

void FleetQueues::serve_requests(ServerState& server) const {
  server.delayed_requests.clear();
  for (const Keys& slice : std::span(server.sorted_slices).first(slice_count_)) {
    for (const std::uint64_t key : slice) {
      const sim::ScenarioTime arrival_time = get_arrival_time(key);
      const sim::ScenarioTime dequeue_time = server.queue.enqueue_request(arrival_time);
      if (dequeue_time > arrival_time) {
        server.delayed_requests.push_back({key, dequeue_time});
      }
    }
  }
}

void FleetQueues::report_waits(const ServerState& server, std::size_t part_index,
                               const WaitHandler& handle_wait) const {
  const std::size_t count = server.delayed_requests.size();
  const std::size_t end_index = count * (part_index + 1) / worker_count_;
  for (std::size_t index = count * part_index / worker_count_; index < end_index; ++index) {
    const auto [key, dequeue_time] = server.delayed_requests[index];
    handle_wait(key % (1 << kTimeShift) >> request_bits_, key % get_max_request_count(),
                dequeue_time - get_arrival_time(key));
  }
}

}  // namespace curlew
