#include "bench/sim/background_hosts.h"

#include <algorithm>
#include <cmath>

#include "ntp/client_association.h"

namespace curlew::sim {
namespace {

/// The rate of one representative changes the server's load by this much, up to the count below.
constexpr double kLoadPerRepresentative = 0.002;
constexpr double kMaxRepresentativeCount = 256;
constexpr std::size_t kMaxPathCount = 16;
/// If load x service time is below this at one request in a poll interval, the default rates cause
/// waits of about a microsecond. A few representatives on ideal paths then suffice.
constexpr double kMaxLightWaitUs = 0.2;
constexpr double kLightRepresentativeCount = 2;

}  // namespace

BackgroundHosts::BackgroundHosts(const Scenario& scenario, std::size_t server_index,
                                 std::span<const std::size_t> client_host_indexes,
                                 double host_count, Random random)
    : poll_interval_(scenario.poll_interval),
      stamps_on_arrival_(scenario.servers[server_index].stamps_on_arrival()),
      random_(random) {
  const double load = host_count * to_seconds(scenario.servers[server_index].service_time) /
                      to_seconds(poll_interval_);
  const bool is_light =
      load * to_microseconds(scenario.servers[server_index].service_time) < kMaxLightWaitUs;
  const auto count = static_cast<std::size_t>(
      is_light ? kLightRepresentativeCount
               : std::clamp(load / kLoadPerRepresentative, 1.0, kMaxRepresentativeCount));
  const std::size_t path_count = is_light ? 0 : std::min(client_host_indexes.size(), kMaxPathCount);
  for (std::size_t index = 0; index < path_count; ++index) {
    paths_.emplace_back(
        scenario,
        client_host_indexes[(2 * index + 1) * client_host_indexes.size() / path_count / 2],
        server_index);
  }
  for (std::size_t index = 0; index < count; ++index) {
    representatives_.push_back({.gate = RequestGate(random_.draw_uniform())});
    due_polls_.emplace(
        poll_interval_ * static_cast<std::int64_t>(index) / static_cast<std::int64_t>(count),
        index);
  }
  rate_sum_ = static_cast<double>(count);
}

void BackgroundHosts::add_demands(std::span<const double> shares, double weight) {
  demand_shares_.resize(std::max(demand_shares_.size(), shares.size()));
  for (std::size_t index = 0; index < demand_shares_.size(); ++index) {
    demand_shares_[index] +=
        weight * ((index < shares.size() ? shares[index] : 0) - demand_shares_[index]);
  }
}

void BackgroundHosts::run_next_poll(const FifoQueue& queue) {
  const auto [time, index] = due_polls_.top();
  due_polls_.pop();
  Representative& host = representatives_[index];
  const CounterTime now{time};
  receive_replies(host, now);

  // As for a host, only regular polls are sent while a reply is outstanding.
  const bool is_reply_outstanding = !host.pending_replies.empty();
  bool is_sent = !is_reply_outstanding && host.next_request_index < host.gate.get_allowance();
  if (host.next_request_index == 0) {
    host.interval_start = time;
    host.demand = draw_demand();
    is_sent = host.gate.start_interval(now);
    host.request_count =
        is_sent ? std::clamp(static_cast<int>(host.demand), 1, host.gate.get_allowance()) : 1;
  }
  if (is_sent) {
    send_request(index, time, queue);
  }
  // A lower limit takes effect when the next request would have been due.
  if (const RequestLimit& limit = host.gate.get_limit(); now >= limit.resume_time) {
    host.rate_limit = is_reply_outstanding ? std::min(limit.rate, 1.0) : limit.rate;
  }
  const Duration min_gap = host.limiter.get_min_request_gap();
  const double rate = compute_mean_rate(
      min_gap > Duration::zero()
          ? std::min(host.rate_limit, to_seconds(poll_interval_) / to_seconds(min_gap))
          : host.rate_limit);
  rate_sum_ += rate - std::exchange(host.rate, rate);
  due_polls_.emplace(
      host.interval_start + poll_interval_ * ++host.next_request_index / host.request_count, index);
  host.next_request_index %= host.request_count;
}

void BackgroundHosts::receive_replies(Representative& host, CounterTime now) {
  std::erase_if(host.pending_replies, [&](const ReplyTiming& reply) {
    if (reply.receive_time > now) {
      return false;
    }
    host.limiter.record_reply(reply, host.demand, poll_interval_);
    host.gate.set_limit(host.limiter.get_limit(), [&] { return random_.draw_uniform(); });
    return true;
  });
}

void BackgroundHosts::send_request(std::size_t index, ScenarioTime time, const FifoQueue& queue) {
  Representative& host = representatives_[index];
  const ScenarioTime dequeue_time = queue.find_dequeue_time(time);
  ScenarioTime receive_time = dequeue_time;
  const auto add_path_delay = [&](Direction direction) {
    if (receive_time != kNever && !paths_.empty()) {
      const ScenarioTime arrival_time =
          paths_[index % paths_.size()].draw_arrival(direction, time).time;
      receive_time = arrival_time == kNever ? kNever : receive_time + (arrival_time - time);
    }
    return receive_time;
  };
  const ScenarioTime service_start_time = add_path_delay(Direction::kForward);
  add_path_delay(Direction::kReverse);
  host.limiter.record_request(CounterTime{time});
  host.gate.set_limit(host.limiter.get_limit(), [&] { return random_.draw_uniform(); });
  if (host.pending_replies.size() == ClientAssociation::kRequestWindowSize) {
    // A host accepts no reply to an older request.
    host.pending_replies.erase(host.pending_replies.begin());
  }
  const bool is_lost = receive_time - time >= kMaxPacketLifetime;
  const bool follows_loss = std::exchange(host.was_request_lost, is_lost);
  if (is_lost) {
    return;
  }
  const Duration residence_time =
      queue.get_service_time() + (stamps_on_arrival_ ? dequeue_time - time : Duration{});
  const UnixTime transmit_time{service_start_time + queue.get_service_time()};
  const Exchange exchange{.counter_send = CounterTime{time},
                          .server_receive = transmit_time - residence_time,
                          .server_transmit = transmit_time,
                          .counter_receive = CounterTime{receive_time + queue.get_service_time()}};
  host.load_estimator.add_exchange(exchange, Rate{}, host.demand > 1);
  const std::optional<Duration> service_time = host.load_estimator.find_slow_service_time();
  host.pending_replies.push_back(
      {.send_time = exchange.counter_send,
       .receive_time = exchange.counter_receive,
       .residence_time = residence_time,
       .follows_loss = follows_loss,
       .server_load = host.load_estimator.get_load(),
       .delay_match =
           service_time ? host.delay_matcher.add_exchange(exchange, FlowId{}, Rate{}, *service_time)
                        : std::nullopt});
}

double BackgroundHosts::draw_demand() {
  double remaining_share = random_.draw_uniform();
  std::size_t index = 0;
  while (index + 1 < demand_shares_.size() && (remaining_share -= demand_shares_[index]) > 0) {
    ++index;
  }
  return static_cast<double>(index) / 2;
}

double BackgroundHosts::compute_mean_rate(double rate_limit) const {
  double rate = 0;
  for (std::size_t index = 0; index < demand_shares_.size(); ++index) {
    rate += demand_shares_[index] * std::min(static_cast<double>(index) / 2, rate_limit);
  }
  return rate;
}

}  // namespace curlew::sim
