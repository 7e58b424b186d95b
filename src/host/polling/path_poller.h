#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "host/polling/flow_selector.h"
#include "host/polling/pair_policy.h"
#include "host/polling/poll_plan.h"
#include "host/polling/poll_rate_controller.h"
#include "host/polling/request_limiter.h"
#include "host/polling/server_load.h"
#include "ntp/client_association.h"

namespace curlew {

/// Decides how often, and on which flows, the host polls one server address. A `request_index` is
/// that of the server's ClientAssociation.
class PathPoller {
 public:
  explicit PathPoller(int max_request_count) : rate_controller_(max_request_count) {}

  void set_max_request_count(int count) { rate_controller_.set_max_request_count(count); }
  /// Forgets what was learned, for a server whose address has changed.
  void reset_path() { *this = PathPoller(rate_controller_.get_max_request_count()); }

  /// Returns the polls that the host has use for. PollScheduler reduces them to get_limit().
  [[nodiscard]] PollPlan get_plan() const;
  [[nodiscard]] const RequestLimit& get_limit() const { return limiter_.get_limit(); }

  /// Call before start_request(). `allowance` is the number of requests that the current poll
  /// interval may have.
  void prepare_request(int allowance) {
    allowance_ = allowance;
    rate_controller_.set_allowance(allowance);
  }
  /// Call for a request of a short round.
  void record_burst_request(CounterTime now, Duration poll_interval) {
    limiter_.record_burst_request(now, poll_interval);
  }

  /// While a reply is outstanding only regular polls are sent, so the queue of an overloaded server
  /// stops all other requests at once.
  [[nodiscard]] bool is_reply_outstanding() const { return is_reply_outstanding_; }

  /// Call when a regular poll is due. An unanswered extra request replaces one such poll, so that
  /// whatever starts to hold requests collects only one from each host.
  [[nodiscard]] bool skip_regular_poll();

  /// Counts a request as sent, and returns its flow.
  [[nodiscard]] FlowId start_request(std::uint64_t request_index, RequestKind kind,
                                     CounterTime now);

  /// Reports a valid reply. `transmit_time` is when its request left the host, if known. Returns
  /// whether a follow-up request is due.
  [[nodiscard]] bool record_reply(std::uint64_t request_index,
                                  std::optional<CounterTime> transmit_time,
                                  CounterTime receive_time, Duration poll_interval);

  /// `exchange` is on the time scale of `estimate`, which the host serves.
  void add_exchange(std::uint64_t request_index, const Exchange& exchange,
                    const std::optional<Estimate>& estimate);

 private:
  struct Request {
    std::uint64_t index = 0;
    CounterTime send_time;
    FlowId flow_id = 0;
    RequestKind kind = RequestKind::kRegular;
    /// The further requests of its poll.
    int follow_up_count = 0;
    std::optional<double> round_trip_us;
  };

  /// Returns nullptr for a request that is no longer stored.
  [[nodiscard]] Request* find_request(std::uint64_t request_index);

  void start_interval();

  PollRateController rate_controller_;
  FlowSelector flow_selector_;
  ServerLoadEstimator load_estimator_;
  DelayMatcher delay_matcher_;
  RequestLimiter limiter_;
  PairPolicy pair_policy_;
  std::array<Request, ClientAssociation::kRequestWindowSize> requests_;
  std::uint64_t last_request_index_ = 0;
  /// Until this request, a missing reply is more likely lost than held.
  std::uint64_t lossy_end_index_ = 0;
  /// The highest index with a reply.
  std::uint64_t last_answered_index_ = 0;
  /// Of the last exchange.
  Duration residence_time_{};
  /// For the next reply. Each match counts once.
  std::optional<DelayMatch> delay_match_;
  /// For the current poll interval.
  int allowance_ = 1;
  bool is_pair_due_ = false;
  bool is_bound_sufficient_ = false;
  bool is_reply_outstanding_ = false;
  bool is_last_request_extra_ = false;
  bool was_last_request_lost_ = false;
};

}  // namespace curlew
