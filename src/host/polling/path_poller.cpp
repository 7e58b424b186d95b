#include "host/polling/path_poller.h"

#include <algorithm>
#include <utility>

namespace curlew {

namespace {

constexpr std::uint64_t kLossMemoryRequestCount = 64;

}  // namespace

PollPlan PathPoller::get_plan() const {
  // An overloaded or dead server gets only regular polls.
  const int request_count =
      was_last_request_lost_ && is_reply_outstanding_ ? 1 : rate_controller_.get_request_count();
  const bool is_paired = request_count > 1 && is_pair_due_;
  // If only the requests that find the host awake matter, fewer and longer polls give a narrower
  // bound for less CPU time.
  const bool is_idle =
      is_paired && request_count == 2 && is_bound_sufficient_ && pair_policy_.is_beneficial();
  return {.poll_count = is_paired ? request_count / 2 : request_count,
          .is_halved = is_idle || rate_controller_.is_rate_halved(),
          .is_paired = is_paired};
}

bool PathPoller::skip_regular_poll() {
  if (!std::exchange(is_last_request_extra_, false) || !is_reply_outstanding_ ||
      last_request_index_ < lossy_end_index_) {
    return false;
  }
  start_interval();
  return true;
}

void PathPoller::start_interval() {
  is_pair_due_ = pair_policy_.is_pair_due();
  rate_controller_.start_interval(is_pair_due_ ? 2 : 1);
}

FlowId PathPoller::start_request(std::uint64_t request_index, RequestKind kind, CounterTime now) {
  const Request& previous = requests_[last_request_index_ % requests_.size()];
  FlowId flow_id = previous.flow_id;
  if (is_reply_outstanding_) {
    flow_selector_.record_loss(flow_id);
    lossy_end_index_ = request_index + kLossMemoryRequestCount;
    // An outage counts once.
    if (!was_last_request_lost_) {
      rate_controller_.record_loss();
    }
  }
  was_last_request_lost_ = std::exchange(is_reply_outstanding_, true);
  is_last_request_extra_ = kind != RequestKind::kRegular;
  if (kind == RequestKind::kRegular) {
    start_interval();
  }
  int follow_up_count = previous.follow_up_count - 1;
  if (kind != RequestKind::kFollowUp) {
    flow_id = flow_selector_.select_flow();
    follow_up_count = get_plan().limit_requests(allowance_).get_follow_up_count();
    pair_policy_.record_poll(follow_up_count > 0);
  }
  last_request_index_ = request_index;
  limiter_.record_request(now);
  requests_[request_index % requests_.size()] = {.index = request_index,
                                                 .send_time = now,
                                                 .flow_id = flow_id,
                                                 .kind = kind,
                                                 .follow_up_count = follow_up_count};
  return flow_id;
}

bool PathPoller::record_reply(std::uint64_t request_index, std::optional<CounterTime> transmit_time,
                              CounterTime receive_time, Duration poll_interval) {
  const Request* const request = find_request(request_index);
  if (request == nullptr) {
    return false;
  }
  flow_selector_.record_reply(request->flow_id);
  const CounterTime departure_time = transmit_time.value_or(request->send_time);
  rate_controller_.record_response_time(departure_time - request->send_time,
                                        receive_time - departure_time);
  limiter_.record_reply({.send_time = departure_time,
                         .receive_time = receive_time,
                         .residence_time = residence_time_,
                         .follows_loss = request_index > last_answered_index_ + 1,
                         .server_load = load_estimator_.get_load(),
                         .delay_match = delay_match_},
                        rate_controller_.get_request_count(), poll_interval);
  if (delay_match_) {
    delay_match_ = DelayMatch{};
  }
  last_answered_index_ = std::max(last_answered_index_, request_index);
  if (request_index != last_request_index_) {
    return false;
  }
  is_reply_outstanding_ = false;
  return request->follow_up_count > 0 && rate_controller_.get_request_count() > 1;
}

void PathPoller::add_exchange(std::uint64_t request_index, const Exchange& exchange,
                              const std::optional<Estimate>& estimate) {
  Request* const request = find_request(request_index);
  if (request == nullptr) {
    return;
  }
  const PollSample sample = make_poll_sample(exchange, estimate);
  is_bound_sufficient_ = sample.is_bound_sufficient();
  request->round_trip_us = sample.get_round_trip_us();
  pair_policy_.record_round_trip(*request->round_trip_us);
  if (const Request* const first = find_request(request_index - 1);
      request->kind == RequestKind::kFollowUp && first != nullptr &&
      first->kind != RequestKind::kFollowUp && first->round_trip_us) {
    pair_policy_.add_pair(*first->round_trip_us, *request->round_trip_us);
  }
  if (request->kind != RequestKind::kFollowUp) {
    load_estimator_.record_bound(std::ranges::max(sample.bound_distances_us));
    const Rate rate = estimate ? estimate->rate : Rate{};
    load_estimator_.add_exchange(exchange, rate, rate_controller_.get_request_count() > 1);
    rate_controller_.set_server_capacity(load_estimator_.get_max_poll_count());
    const std::optional<Duration> service_time = load_estimator_.find_slow_service_time();
    delay_match_ =
        service_time ? delay_matcher_.add_exchange(exchange, request->flow_id, rate, *service_time)
                     : std::nullopt;
  }
  residence_time_ = exchange.server_transmit - exchange.server_receive;
  auto queue_delays_us = flow_selector_.add_sample(request->flow_id, sample);
  if (request->kind != RequestKind::kFollowUp && request->follow_up_count > 0) {
    // The time that the host takes to wake up is no queue.
    queue_delays_us = {};
  }
  rate_controller_.add_sample(sample, exchange.counter_receive, queue_delays_us);
  rate_controller_.record_hold_time(
      std::max(exchange.counter_send - request->send_time, residence_time_), sample);
}

PathPoller::Request* PathPoller::find_request(std::uint64_t request_index) {
  Request& request = requests_[request_index % requests_.size()];
  return request.index == request_index ? &request : nullptr;
}

}  // namespace curlew
