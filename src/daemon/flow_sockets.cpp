#include "daemon/flow_sockets.h"

#include <sys/resource.h>

#include <algorithm>
#include <utility>

namespace curlew {
namespace {

/// At the next request of its flow, an older request without a reply counts as lost.
constexpr Duration kReplyTimeout = std::chrono::milliseconds{500};
/// A late reply can be counted for the latest request, so the count alone must not end the wait.
constexpr Duration kMinWaitDuration = std::chrono::milliseconds{20};

}  // namespace

Result<ClientTransport*> FlowSockets::start_request(FlowId flow_id, SteadyTime now,
                                                    const TransportOpener& open_transport) {
  const auto match = std::ranges::find_if(flows_, [&](const Flow& flow) {
    return !flow.is_expired && (flow.id == flow_id || carries_all_flows_);
  });
  CURLEW_ASSIGN_OR_RETURN(Flow* const flow, match != flows_.end()
                                                ? Result<Flow*>(&*match)
                                                : open_flow(flow_id, open_transport));
  flow->transport->set_flow_id(flow_id);
  if (now - std::exchange(flow->last_request_time, now) > kReplyTimeout) {
    flow->outstanding_count = 0;
  }
  ++flow->outstanding_count;
  may_await_reply_ = true;
  return flow->transport.get();
}

void FlowSockets::expire_sockets() {
  for (Flow& flow : flows_) {
    flow.is_expired = true;
  }
}

bool FlowSockets::can_free_descriptor() const {
  rlimit limit{};
  return ::getrlimit(RLIMIT_NOFILE, &limit) == 0 &&
         std::ranges::any_of(flows_, [&limit](const Flow& flow) {
           return std::cmp_less(flow.descriptor, limit.rlim_cur);
         });
}

Duration FlowSockets::append_poll_entries(SteadyTime now, std::vector<pollfd>& entries) {
  Duration timeout = Duration::max();
  if (!std::exchange(may_await_reply_, false)) {
    return timeout;
  }
  for (const Flow& flow : flows_) {
    if (flow.outstanding_count > 0 || flow.receives_unsolicited_packets ||
        now - flow.last_request_time < kMinWaitDuration) {
      const bool is_deferred = flow.max_read_delay > Duration::zero();
      entries.push_back({is_deferred ? ~flow.descriptor : flow.descriptor, POLLIN});
      timeout = is_deferred ? std::min(timeout, flow.max_read_delay) : timeout;
      may_await_reply_ = true;
    }
  }
  return timeout;
}

ClientTransport* FlowSockets::find_transport(int descriptor) {
  const auto match = std::ranges::find(flows_, descriptor, &Flow::descriptor);
  receiving_index_ = match - flows_.begin();
  return match != flows_.end() ? match->transport.get() : nullptr;
}

void FlowSockets::record_reply() {
  if (receiving_index_ < flows_.size()) {
    int& count = flows_[receiving_index_].outstanding_count;
    count = std::max(count - 1, 0);
  }
}

void FlowSockets::prepare_follow_up() {
  if (receiving_index_ < flows_.size()) {
    flows_[receiving_index_].transport->prepare_follow_up();
  }
}

Result<FlowSockets::Flow*> FlowSockets::open_flow(FlowId flow_id,
                                                  const TransportOpener& open_transport) {
  // The old sockets are still open, so the kernel cannot give the new one a port of theirs.
  Result<std::unique_ptr<ClientTransport>> transport = open_transport();
  if (!transport) {
    if (flows_.empty()) {
      return tl::unexpected(transport.error());
    }
    return &*std::ranges::max_element(flows_, {}, &Flow::last_request_time);
  }
  std::erase_if(flows_, [](const Flow& flow) { return flow.is_expired; });
  if (flows_.size() == kMaxFlowCount) {
    flows_.erase(std::ranges::min_element(flows_, {}, &Flow::last_request_time));
  }
  const ClientTransport& opened = **transport;
  carries_all_flows_ = opened.carries_all_flows();
  return &flows_.emplace_back(
      Flow{.id = flow_id,
           .descriptor = opened.get_descriptor(),
           .transport = std::move(*transport),
           .max_read_delay = opened.get_max_read_delay(),
           .receives_unsolicited_packets = opened.receives_unsolicited_packets()});
}

}  // namespace curlew
