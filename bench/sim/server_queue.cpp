#include "bench/sim/server_queue.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <functional>
#include <numeric>
#include <utility>

namespace curlew::sim {
namespace {

constexpr Duration kSecond = std::chrono::seconds{1};

/// A queue with load r forgets its state after a few times service_time / (1 - r)^2.
constexpr double kRelaxationFactor = 20;

/// The poll rate of the caller's hosts is measured over this many poll intervals.
constexpr int kRateWindowPollCount = 4;
/// The demand is an average over this many seconds of all sampled hosts together, so that the noise
/// of a small sample does not become load, but over kMaxDemandWindowS at most.
constexpr double kDemandHostSeconds = 200;
constexpr double kMaxDemandWindowS = 4;
/// Below a load of 0.9, a buffer for this many requests is practically never full.
constexpr int kLargeBufferSize = 64;

/// Returns 1 + the index of the last active event that satisfies `selects_host`, or 0.
template <typename Predicate>
std::size_t find_group_index(const std::vector<ActiveEvent>& active_events,
                             Predicate selects_host) {
  std::size_t group_index = active_events.size();
  while (group_index > 0 && !selects_host(*active_events[group_index - 1].event)) {
    --group_index;
  }
  return group_index;
}

}  // namespace

ServerQueue::ServerQueue(const Scenario& scenario, std::size_t server_index,
                         const HostSet& caller_hosts)
    : fifo_(scenario.servers[server_index]),
      scenario_(&scenario),
      server_(&scenario.servers[server_index]),
      caller_hosts_(caller_hosts),
      random_(scenario.seed, RandomStream::kBackgroundLoad, server_index,
              caller_hosts.get_indexes().front()),
      lockstep_timeline_(scenario, [server_index](const Event& event) {
        return event.has_kind<PollLockstep>() && event.selects_server(server_index);
      }) {
  std::vector<std::size_t> client_indexes;
  for (const std::size_t index : caller_hosts.get_indexes()) {
    if (server_->serves_site(scenario.get_site_index(index))) {
      client_indexes.push_back(index);
    }
  }
  caller_client_count_ = static_cast<double>(client_indexes.size());
  count_background_hosts();
  if (free_host_count_ > 0) {
    background_hosts_.emplace(scenario, server_index, client_indexes, free_host_count_,
                              random_.derive_stream(-1));
  }
}

void ServerQueue::record_demands(std::span<const std::size_t> host_counts, TimeSpan span) {
  const auto total_count = static_cast<double>(std::reduce(host_counts.begin(), host_counts.end()));
  if (!background_hosts_ || total_count == 0) {
    return;
  }
  has_recorded_demands_ = true;
  add_background_requests(span.start);
  std::vector<double> shares;
  for (const std::size_t count : host_counts) {
    shares.push_back(static_cast<double>(count) / total_count);
  }
  const double window_s = std::min(kDemandHostSeconds / total_count, kMaxDemandWindowS);
  background_hosts_->add_demands(shares,
                                 std::min(to_seconds(span.end - span.start) / window_s, 1.0));
}

void ServerQueue::add_background_requests(ScenarioTime until) {
  while (background_time_ < until) {
    if (background_time_ == next_second_) {
      start_second(next_second_);
    }
    while (background_hosts_->get_next_time() <= background_time_) {
      background_hosts_->run_next_poll(fifo_);
    }
    const ScenarioTime end_time =
        std::min({until, next_second_, background_hosts_->get_next_time()});
    while (!lockstep_arrivals_.empty() && lockstep_arrivals_.back() <= end_time) {
      add_poisson_requests(lockstep_arrivals_.back());
      fifo_.enqueue_request(lockstep_arrivals_.back());
      lockstep_arrivals_.pop_back();
    }
    add_poisson_requests(end_time);
  }
}

void ServerQueue::start_second(ScenarioTime second) {
  next_second_ = second + kSecond;
  if (!has_recorded_demands_) {
    infer_demand(second);
  }
  // The requests that leave in this second's window were sent during the previous second.
  if (lockstep_timeline_.seek_time(second - kSecond / 2)) {
    count_background_hosts();
  }
  // A held request is outstanding, so no extra request follows it.
  const double lockstep_rate =
      std::min(background_hosts_->get_request_rate(), 1.0) / to_seconds(scenario_->poll_interval);
  for (const LockstepGroup& group : lockstep_groups_) {
    const std::ptrdiff_t earlier_count = std::ssize(lockstep_arrivals_);
    double offset_ns = to_nanoseconds(group.window);
    for (auto count = std::lround(group.host_count * lockstep_rate); count > 0; --count) {
      // The largest of `count` uniform values below offset_ns.
      offset_ns *=
          std::exp(static_cast<float>(-random_.draw_exponential()) / static_cast<float>(count));
      lockstep_arrivals_.push_back(second + group.delay + round_to_duration(offset_ns));
    }
    std::ranges::inplace_merge(lockstep_arrivals_, lockstep_arrivals_.begin() + earlier_count,
                               std::greater{});
  }
}

void ServerQueue::infer_demand(ScenarioTime time) {
  if (time - rate_window_start_ < kRateWindowPollCount * scenario_->poll_interval) {
    return;
  }
  const double nominal_count = to_seconds(time - std::exchange(rate_window_start_, time)) /
                               to_seconds(scenario_->poll_interval);
  const double poll_count =
      std::exchange(caller_request_count_, 0) / std::max(caller_client_count_, 1.0);
  // Jitter alone can move one poll into or out of the window.
  const double half_request_count =
      std::abs(poll_count - nominal_count) > 1 ? std::max(2 * poll_count / nominal_count, 1.0) : 2;
  const auto lower_index = static_cast<std::size_t>(half_request_count);
  std::vector<double> shares(lower_index + 2);
  shares.back() = half_request_count - static_cast<double>(lower_index);
  shares[lower_index] = 1 - shares.back();
  background_hosts_->add_demands(shares, 1);
}

void ServerQueue::count_background_hosts() {
  free_host_count_ = 0;
  lockstep_groups_.clear();
  std::size_t first_host_index = 0;
  for (std::size_t site_index = 0; site_index < scenario_->sites.size(); ++site_index) {
    if (scenario_->is_relay_fleet()
            ? std::ranges::count(server_->background_site_indexes, site_index) > 0
            : server_->serves_site(site_index)) {
      count_site_hosts(site_index, first_host_index);
    }
    first_host_index += scenario_->sites[site_index].host_count;
  }
}

void ServerQueue::count_site_hosts(std::size_t site_index, std::size_t first_host_index) {
  const std::vector<ActiveEvent>& active_events = lockstep_timeline_.get_active_events();
  const Site& site = scenario_->sites[site_index];
  const auto background_count = static_cast<double>(site.background_host_count);
  std::vector<double> host_counts(active_events.size() + 1);
  if (site.host_count == 0) {
    host_counts[find_group_index(active_events, [&](const Event& event) {
      return !event.hosts && event.relay_indexes.empty() && event.selects_site(site_index);
    })] = background_count;
  }
  // Each host represents an equal share of its site's background hosts.
  for (std::size_t index = first_host_index; index < first_host_index + site.host_count; ++index) {
    const std::size_t group_index = find_group_index(active_events, [&](const Event& event) {
      return scenario_->is_host_selected(event, index);
    });
    host_counts[group_index] += background_count / static_cast<double>(site.host_count) +
                                (caller_hosts_.contains_host(index) ? 0 : 1);
  }
  free_host_count_ += host_counts[0];
  // A site that has only background hosts needs no link.
  const Link* link = scenario_->find_link(site_index, server_->site_index);
  for (std::size_t index = 0; index < active_events.size(); ++index) {
    lockstep_groups_.push_back({host_counts[index + 1],
                                std::get<PollLockstep>(active_events[index].event->effect).window,
                                link != nullptr ? link->get_mean_delay() : Duration::zero()});
  }
}

void ServerQueue::add_poisson_requests(ScenarioTime until) {
  const ScenarioTime start = std::exchange(background_time_, until);
  const double requests_per_ns = free_host_count_ * background_hosts_->get_request_rate() /
                                 to_nanoseconds(scenario_->poll_interval);
  if (requests_per_ns <= 0) {
    return;
  }
  const Duration service_time = fifo_.get_service_time();
  const double service_ns = to_nanoseconds(service_time);
  const double load = requests_per_ns * service_ns;
  const double gap_ns = to_nanoseconds(until - start);
  const double backlog_ns = std::max(0.0, to_nanoseconds(fifo_.get_idle_time() - start));
  if (load < 1 && fifo_.get_max_wait() >= kLargeBufferSize * service_time &&
      (gap_ns * (1 - load) - backlog_ns) * (1 - load) > kRelaxationFactor * service_ns) {
    // The stationary M/D/1 backlog is a geometric sum of uniform residual service times
    // (Pollaczek-Khinchine). Drawing it directly makes the cost independent of the host count.
    Duration backlog{};
    while (random_.draw_bernoulli(load)) {
      backlog += random_.draw_duration(service_time);
    }
    fifo_.set_idle_time(until + backlog);
    return;
  }
  double elapsed_ns = 0;
  while ((elapsed_ns += random_.draw_exponential() / requests_per_ns) < gap_ns) {
    fifo_.enqueue_request(start + round_to_duration(elapsed_ns));
  }
}

}  // namespace curlew::sim
