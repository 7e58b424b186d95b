#include "host/server_set.h"

#include <fmt/core.h>

#include <algorithm>

namespace curlew {
namespace {

ServerVerdict find_verdict(const ServerState& server, SourceVerdict source_verdict,
                           CounterTime now) {
  if (server.is_duplicate) {
    return ServerVerdict::kDuplicate;
  }
  if (server.backoff.is_active()) {
    return ServerVerdict::kKissCode;
  }
  switch (source_verdict) {
    case SourceVerdict::kAccepted:
      return ServerVerdict::kAccepted;
    case SourceVerdict::kOutlier:
      return ServerVerdict::kOutlier;
    case SourceVerdict::kFalseticker:
      return ServerVerdict::kFalseticker;
    case SourceVerdict::kSelfContradictory:
      return ServerVerdict::kSelfContradictory;
    case SourceVerdict::kSilent:
      break;
  }
  return server.last_drop && now - *server.last_drop < kLiarWindow ? ServerVerdict::kInvalidReplies
                                                                   : ServerVerdict::kSilent;
}

}  // namespace

ServerSet::ServerSet(const HostSettings& settings)
    : servers_(settings.servers.begin(), settings.servers.end()),
      poll_interval_(settings.poll_interval) {}

void ServerSet::record_reply(std::size_t server_index, const ReplyResult& reply, CounterTime now) {
  const ReplyStatus status = reply.status;
  ServerState& server = servers_[server_index];
  if (status == ReplyStatus::kMeasured) {
    server.last_exchange = now;
    server.stratum = reply.measurement.stratum;
    server.reference_id = reply.measurement.reference_id;
    ++server.exchange_count;
  }
  if (!is_drop_reason(status)) {
    server.backoff.handle_valid_reply(poll_interval_);
    return;
  }
  ++server.dropped_packet_count;
  server.last_drop = now;
  server.last_drop_reason = status;
  if (status == ReplyStatus::kKissRate) {
    server.backoff.handle_rate_kiss(poll_interval_);
  } else if (status == ReplyStatus::kKissDeny) {
    server.backoff.handle_deny_kiss();
  }
}

void ServerSet::set_identity(std::size_t server_index, const std::string& identity,
                             CounterTime now) {
  ServerState& server = servers_[server_index];
  if (identity == server.identity) {
    return;
  }
  if (!server.identity.empty() && !server.is_duplicate) {
    vote_registry_.release_identity(server.identity, now);
  }
  server.identity = identity;
  server.association.discard_requests();
  server.backoff = {};
  // A duplicate waits for its next poll, so that a group whose identity changes keeps its voter.
  if (!server.is_duplicate) {
    claim_vote(server_index, now);
  }
}

void ServerSet::handle_counter_discontinuity() {
  for (ServerState& server : servers_) {
    server.association.discard_requests();
    server.last_exchange.reset();
    server.last_drop.reset();
  }
}

void ServerSet::fill_status(std::size_t server_index, CounterTime now, ServerStatus& status) const {
  const ServerState& server = servers_[server_index];
  status.name = server.name;
  status.verdict = find_verdict(server, status.diagnostics.verdict, now);
  status.reason = get_description(status.verdict);
  if (status.verdict == ServerVerdict::kDuplicate) {
    status.reason += fmt::format(" ({})", server.identity);
  } else if (status.verdict == ServerVerdict::kKissCode ||
             status.verdict == ServerVerdict::kInvalidReplies) {
    status.reason += fmt::format(" ({})", get_reply_status_name(server.last_drop_reason));
  }
  if (server.is_fed_by_curlew) {
    status.reason += "; its time comes from the chrony feed of a Curlew host";
  }
  if (server.last_exchange) {
    status.last_exchange_age = now - *server.last_exchange;
  }
  status.poll_interval = std::max(poll_interval_, server.backoff.get_min_interval());
  status.request_count = server.association.get_request_count();
  status.reply_counts = server.association.get_reply_counts();
  status.stratum = server.stratum;
  status.reference_id = server.reference_id;
  status.exchange_count = server.exchange_count;
  status.dropped_packet_count = server.dropped_packet_count;
}

bool ServerSet::has_independent_server(CounterTime now) const {
  // Allows for two lost replies.
  constexpr int kMaxPollCount = 4;
  return std::ranges::any_of(servers_, [&](const ServerState& server) {
    return !server.is_fed_by_curlew && server.last_exchange &&
           now - *server.last_exchange <=
               kMaxPollCount * std::max(poll_interval_, server.backoff.get_min_interval());
  });
}

void ServerSet::claim_vote(std::size_t server_index, CounterTime now) {
  ServerState& server = servers_[server_index];
  server.is_duplicate = !server.identity.empty() &&
                        !vote_registry_.claim_identity(server.identity, server_index, now);
}

}  // namespace curlew
