#include "bench/sim/server_queue.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <functional>
#include <utility>

namespace curlew::sim {
namespace {

constexpr Duration kSecond = std::chrono::seconds{1};

/// A queue with load r forgets its state after a few times service_time / (1 - r)^2.
constexpr double kRelaxationFactor = 20;

/// The poll rate of the caller's hosts is measured over this many poll intervals.
constexpr int kRateWindowPollCount = 4;
/// The share of sent polls is an average over the windows of at least this many hosts. It counts
/// as 1 if jitter could have moved the missing polls out of them.
constexpr double kSentShareHostCount = 16;
constexpr double kMaxSlowShare = 0.97;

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

ServerQueue::ServerQueue(const Scenario& scenario, std::size_t server_index, HostRange caller_hosts)
    : service_time_(scenario.servers[server_index].service_time),
      scenario_(&scenario),
      server_(&scenario.servers[server_index]),
      caller_hosts_(caller_hosts),
      random_(scenario.seed, RandomStream::kBackgroundLoad, server_index, caller_hosts.first),
      lockstep_timeline_(scenario,
                         [server_index](const Event& event) {
                           return event.has_kind<PollLockstep>() &&
                                  event.selects_server(server_index);
                         }),
      poll_rate_(1 / to_seconds(scenario.poll_interval)) {
  for (std::size_t index = caller_hosts.first; index <= caller_hosts.last; ++index) {
    caller_client_count_ += server_->serves_site(scenario.get_site_index(index)) ? 1 : 0;
  }
  count_background_hosts();
  background_host_count_ = free_host_count_;
}

void ServerQueue::add_background_requests(ScenarioTime until) {
  while (background_time_ < until) {
    if (background_time_ == next_second_) {
      start_second(next_second_);
    }
    const ScenarioTime end_time = std::min(until, next_second_);
    if (!lockstep_arrivals_.empty() && lockstep_arrivals_.back() <= end_time) {
      add_poisson_requests(lockstep_arrivals_.back());
      serve_request(lockstep_arrivals_.back());
      lockstep_arrivals_.pop_back();
    } else {
      add_poisson_requests(end_time);
    }
  }
}

void ServerQueue::start_second(ScenarioTime second) {
  next_second_ = second + kSecond;
  update_poll_rate(second);
  if (to_seconds(idle_time_ - second) * poll_rate_ > 1) {
    // A host sends no extra request while a reply is outstanding.
    poll_rate_ = 1 / to_seconds(scenario_->poll_interval);
  }
  // The requests that leave in this second's window were sent during the previous second.
  if (lockstep_timeline_.seek_time(second - kSecond / 2)) {
    // A held request is outstanding too, so the earlier rate does not apply.
    poll_rate_ = 1 / to_seconds(scenario_->poll_interval);
    sent_share_ = 1;
    rate_window_start_ = second;
    caller_request_count_ = 0;
    count_background_hosts();
  }
  const double lockstep_rate = poll_rate_ * (sent_share_ < kMaxSlowShare ? sent_share_ : 1);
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

void ServerQueue::update_poll_rate(ScenarioTime time) {
  if (time - rate_window_start_ < kRateWindowPollCount * scenario_->poll_interval) {
    return;
  }
  const double window_s = to_seconds(time - std::exchange(rate_window_start_, time));
  const double poll_count =
      std::exchange(caller_request_count_, 0) / std::max(caller_client_count_, 1.0);
  const double nominal_count = window_s / to_seconds(scenario_->poll_interval);
  // Jitter alone can move one poll into the window.
  poll_rate_ = (poll_count > nominal_count + 1 ? poll_count : nominal_count) / window_s;
  sent_share_ += std::min(caller_client_count_ / kSentShareHostCount, 1.0) *
                 (std::clamp(poll_count / nominal_count, 0.5, 1.0) - sent_share_);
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
  const double requests_per_ns = free_host_count_ * poll_rate_ * 1e-9;
  if (requests_per_ns == 0) {
    return;
  }
  const double service_ns = to_nanoseconds(service_time_);
  const double load = requests_per_ns * service_ns;
  const double gap_ns = to_nanoseconds(until - start);
  const double backlog_ns = std::max(0.0, to_nanoseconds(idle_time_ - start));
  if (load < 1 &&
      (gap_ns * (1 - load) - backlog_ns) * (1 - load) > kRelaxationFactor * service_ns) {
    // The stationary M/D/1 backlog is a geometric sum of uniform residual service times
    // (Pollaczek-Khinchine). Drawing it directly makes the cost independent of the host count.
    idle_time_ = until;
    while (random_.draw_bernoulli(load)) {
      idle_time_ += random_.draw_duration(service_time_);
    }
    return;
  }
  double elapsed_ns = 0;
  while ((elapsed_ns += random_.draw_exponential() / requests_per_ns) < gap_ns) {
    serve_request(start + round_to_duration(elapsed_ns));
  }
}

}  // namespace curlew::sim
