#include "host/server_set.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <iterator>

#include "host/advertised_error.h"

namespace curlew {
namespace {

/// Queueing makes an honest server an outlier for seconds at a time. The estimator acts on that at
/// once, but operators hear only of a disagreement that lasts.
constexpr Duration kMinOutlierDuration = std::chrono::seconds{30};
/// Allows for two lost replies.
constexpr int kMaxSilentPollCount = 4;
/// A server's samples vote for minutes after its last reply, but operators hear of it sooner.
constexpr Duration kMinSilenceDuration = std::chrono::seconds{15};

ServerVerdict find_verdict(const ServerState& server, SourceVerdict source_verdict,
                           Duration poll_interval, CounterTime now) {
  if (server.is_duplicate) {
    return ServerVerdict::kDuplicate;
  }
  if (server.backoff.is_refused()) {
    return ServerVerdict::kKissCode;
  }
  if (server.unhealthy_reply) {
    return ServerVerdict::kSilent;
  }
  if (source_verdict == SourceVerdict::kSilent &&
      server.exchange_count == server.exchange_count_at_reload) {
    source_verdict = server.reviewed_verdict;
  }
  const auto is_recent = [&](const std::optional<CounterTime>& counter) {
    return counter &&
           now - *counter <= std::max(kMinSilenceDuration, kMaxSilentPollCount * poll_interval);
  };
  if (!is_recent(server.last_exchange)) {
    source_verdict = SourceVerdict::kSilent;
  }
  switch (source_verdict) {
    case SourceVerdict::kAccepted:
      return ServerVerdict::kAccepted;
    case SourceVerdict::kOutlier:
      return now - server.outlier_since.value_or(now) >= kMinOutlierDuration
                 ? ServerVerdict::kOutlier
                 : ServerVerdict::kAccepted;
    case SourceVerdict::kFalseticker:
      return ServerVerdict::kFalseticker;
    case SourceVerdict::kSelfContradictory:
      return ServerVerdict::kSelfContradictory;
    case SourceVerdict::kSilent:
      break;
  }
  // The network may have duplicated the last valid reply.
  const bool may_be_duplicate = server.last_exchange && server.last_drop &&
                                *server.last_drop - *server.last_exchange < poll_interval / 2;
  return is_recent(server.last_drop) && !may_be_duplicate ? ServerVerdict::kInvalidReplies
                                                          : ServerVerdict::kSilent;
}

/// Returns the element of `old_servers` with the name of `settings`, or else one with its address
/// whose name is no longer in `configured_servers`.
auto find_old_server(std::vector<ServerState>& old_servers, const ServerSettings& settings,
                     std::span<const ServerSettings> configured_servers) {
  return std::ranges::find_if(old_servers, [&](const ServerState& candidate) {
    const ServerSettings& old = candidate.settings;
    const auto is_renamed = [&] {
      return !old.address.empty() && old.address == settings.address &&
             std::ranges::count(configured_servers, old.name, &ServerSettings::name) == 0;
    };
    return (old.name == settings.name || is_renamed()) &&
           old.source_address == settings.source_address &&
           old.association == settings.association && old.kind == settings.kind &&
           old.ptp == settings.ptp;
  });
}

/// A name's declaration covers each of its addresses.
bool has_same_path(const SavedServer& saved, const ServerState& server) {
  const ServerIdentity& identity = saved.identity;
  return identity.source_address == server.settings.source_address &&
         ((!server.address.empty() && identity.address == server.address) ||
          (!server.settings.address.empty() &&
           identity.configured_address == server.settings.address));
}

/// Returns whether both declare the same delays, under one name or for one path.
bool has_same_declaration(const SavedServer& saved, const ServerState& server) {
  return saved.min_delays == server.settings.min_delays &&
         (saved.identity.name == server.settings.name || has_same_path(saved, server));
}

void fill_ptp_status(const ServerState& server, CounterTime now, ServerStatus& status) {
  const PtpSource& source = *server.ptp_source;
  status.request_count = source.get_request_count();
  status.reply_counts = source.get_reply_counts();
  status.kind = server.settings.kind;
  if (const std::optional<Grandmaster>& grandmaster = source.get_grandmaster()) {
    status.grandmaster = {grandmaster->identity, grandmaster->clock_class};
  }
  if (server.is_duplicate) {
    return;
  }
  if (std::string problem = source.describe_problem(now); !problem.empty()) {
    status.verdict = ServerVerdict::kSilent;
    status.reason = std::move(problem);
  } else if (server.time_scale_error) {
    status.verdict = ServerVerdict::kFalseticker;
    status.reason = fmt::format("it is on the wrong time scale: its time is {} s {}",
                                std::abs(server.time_scale_error->count()),
                                server.time_scale_error->count() > 0 ? "ahead" : "behind");
  }
}

}  // namespace

ServerSet::ServerSet(const HostSettings& settings, std::vector<SavedServer> saved_servers) {
  reconfigure(settings, std::move(saved_servers));
}

bool ServerSet::reconfigure(const HostSettings& settings, std::vector<SavedServer> saved_servers) {
  std::ranges::move(list_former_distrust(), std::back_inserter(saved_servers));
  std::vector<ServerState> old_servers = std::exchange(servers_, {});
  saved_servers_ = std::move(saved_servers);
  servers_.reserve(settings.servers.size());
  bool has_changed = false;
  for (const ServerSettings& server_settings : settings.servers) {
    const std::size_t index = servers_.size();
    ServerState& server = servers_.emplace_back(settings, index);
    const auto old_server = find_old_server(old_servers, server_settings, settings.servers);
    // While the lists match, each server is the first of those that are left.
    has_changed = has_changed || old_servers.empty() || old_server != old_servers.begin();
    if (old_server == old_servers.end()) {
      continue;
    }
    server = std::move(*old_server);
    old_servers.erase(old_server);
    if (has_changed || !server_settings.terms.admits_exchanges_of(server.settings.terms)) {
      server.discard_requests();
    }
    if (settings.poll_interval != poll_interval_) {
      server.backoff = {settings.poll_interval, index};
      server.former_backoffs.clear();
      server.poller.reset_path();
    }
    server.settings = server_settings;
    server.unhealthy_reply.reset();
    server.declaration_state = DeclarationState::kTrusted;
    server.is_residence_suspicion = false;
    server.poller.set_max_request_count(settings.get_max_request_count(server_settings));
    server.exchange_count_at_reload = server.exchange_count;
  }
  poll_interval_ = settings.poll_interval;
  return has_changed;
}

void ServerSet::apply_max_error(std::size_t server_index, ReplyResult& reply) {
  if (is_drop_reason(reply.status)) {
    return;
  }
  ServerState& server = servers_[server_index];
  if (!server.settings.max_error) {
    server.unhealthy_reply.reset();
    if (reply.status == ReplyStatus::kMeasured) {
      server.root_distance = get_advertised_error(reply.measurement).root_distance;
    }
    return;
  }
  const AdvertisedError advertised = get_advertised_error(reply.measurement);
  const std::optional<Duration> error =
      get_server_error(advertised, server.settings.max_error, server.settings.healthy_state);
  server.unhealthy_reply = error ? std::nullopt : std::optional{advertised};
  if (!error) {
    reply.status = ReplyStatus::kUnsynchronized;
  } else if (reply.status == ReplyStatus::kMeasured) {
    server.root_distance = error;
  }
}

void ServerSet::record_reply(std::size_t server_index, const ReplyResult& reply, CounterTime now) {
  const ReplyStatus status = reply.status;
  ServerState& server = servers_[server_index];
  if (status == ReplyStatus::kMeasured) {
    server.last_exchange = now;
    if (server.stratum != reply.measurement.stratum ||
        server.reference_id != reply.measurement.reference_id) [[unlikely]] {
      server.stratum = reply.measurement.stratum;
      server.reference_id = reply.measurement.reference_id;
      server.has_local_reference = is_local_reference(server.stratum, server.reference_id);
    }
    ++server.exchange_count;
  }
  if (!is_drop_reason(status)) {
    server.backoff.handle_valid_reply();
    server.exchange_poll_interval = get_exchange_interval(server);
    return;
  }
  ++server.dropped_packet_count;
  server.last_drop = now;
  server.last_drop_reason = status;
  if (status == ReplyStatus::kKissRate) {
    server.backoff.handle_rate_kiss();
  } else if (status == ReplyStatus::kKissDeny) {
    server.backoff.handle_deny_kiss();
  } else {
    server.backoff.handle_invalid_reply();
  }
}

void ServerSet::set_identities(std::span<const ServerIdentity> identities) {
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    const ServerIdentity& identity = identities[index];
    ServerState& server = servers_[index];
    if (identity.address != server.address) {
      set_address(index, identity);
    }
    if (identity.is_duplicate) {
      server.discard_requests();
    }
    server.is_duplicate = identity.is_duplicate;
    restore_disproof(server);
  }
  // The servers may confirm a restored suspect declaration, and a later call must not undo that.
  for (SavedServer& saved : saved_servers_) {
    for (const ServerState& server : servers_) {
      if (saved.declaration_state != DeclarationState::kSuspect ||
          !has_same_declaration(saved, server)) {
        continue;
      }
      // An entry that has only the name does not carry the state of the former path.
      if (has_same_path(saved, server)) {
        saved.declaration_state = DeclarationState::kTrusted;
      } else {
        saved.identity.name.clear();
      }
    }
  }
}

void ServerSet::replace_backoff(std::size_t server_index, const ServerIdentity& identity) {
  ServerState& server = servers_[server_index];
  // A restored denial could delay the next request by 1,024 s.
  if (server.backoff.has_rate_limit() && !server.backoff.is_denied()) {
    if (server.former_backoffs.size() == kMaxAddressCount) {
      server.former_backoffs.erase(server.former_backoffs.begin());
    }
    server.former_backoffs.insert_or_assign(server.address, server.backoff);
  }
  const auto former = std::ranges::find_if(server.former_backoffs, [&identity](const auto& entry) {
    return identity.lookup.has_address(entry.first);
  });
  server.backoff = former != server.former_backoffs.end()
                       ? server.former_backoffs.extract(former).mapped()
                       : RequestBackoff{poll_interval_, server_index};
}

void ServerSet::set_address(std::size_t server_index, const ServerIdentity& identity) {
  ServerState& server = servers_[server_index];
  server.discard_requests();
  // A machine's rate limit holds for all of its addresses.
  if (!identity.lookup.has_address(server.address)) {
    replace_backoff(server_index, identity);
  }
  server.poller.reset_path();
  server.unhealthy_reply.reset();
  server.reviewed_verdict = SourceVerdict::kSilent;
  server.last_drop.reset();
  server.outlier_since.reset();
  server.address = identity.address;
}

std::vector<SavedServer> ServerSet::save_servers(std::span<const ServerIdentity> identities) const {
  std::vector<SavedServer> saved_servers;
  saved_servers.reserve(servers_.size());
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    const ServerState& server = servers_[index];
    saved_servers.push_back({.identity = identities[index],
                             .min_delays = server.settings.min_delays,
                             .max_error = server.settings.max_error,
                             .declaration_state = server.declaration_state,
                             .healthy_state = server.settings.healthy_state,
                             .terms = server.settings.terms});
  }
  return saved_servers;
}

std::vector<SavedServer> ServerSet::list_former_distrust() const {
  std::vector<SavedServer> former_servers;
  for (SavedServer& saved : select_distrusted_servers(saved_servers_)) {
    // Another machine may get the name.
    saved.identity.name.clear();
    if (former_servers.size() < kMaxServerCount &&
        std::ranges::none_of(servers_, std::bind_front(has_same_path, std::cref(saved))) &&
        std::ranges::count(former_servers, saved) == 0) {
      former_servers.push_back(std::move(saved));
    }
  }
  return former_servers;
}

void ServerSet::restore_disproof(ServerState& server) const {
  for (const SavedServer& saved : saved_servers_) {
    if (server.declaration_state != DeclarationState::kDisproved &&
        saved.declaration_state != DeclarationState::kTrusted &&
        has_same_declaration(saved, server)) {
      server.declaration_state = saved.declaration_state;
    }
  }
}

void ServerSet::review_verdicts(std::span<const SourceDiagnostics> sources, CounterTime now) {
  for (std::size_t index = 0; index < std::min(sources.size(), servers_.size()); ++index) {
    ServerState& server = servers_[index];
    if (sources[index].verdict != SourceVerdict::kSilent || !server.last_exchange ||
        now - *server.last_exchange > kMinOutlierDuration) {
      server.reviewed_verdict = sources[index].verdict;
    }
    std::optional<CounterTime>& since = server.outlier_since;
    since = sources[index].verdict == SourceVerdict::kOutlier ? std::optional{since.value_or(now)}
                                                              : std::nullopt;
  }
}

void ServerSet::handle_counter_discontinuity() {
  for (ServerState& server : servers_) {
    server.discard_requests();
    server.last_exchange.reset();
    server.unchecked_since.reset();
    server.next_retraction_time = CounterTime::min();
    server.last_drop.reset();
    server.outlier_since.reset();
  }
}

void ServerSet::fill_status(std::size_t server_index, CounterTime now, ServerStatus& status) const {
  const ServerState& server = servers_[server_index];
  status.name = server.settings.name;
  status.min_delays = server.settings.min_delays;
  status.declaration_state = server.declaration_state;
  status.root_distance = server.root_distance;
  status.poll_interval = get_poll_interval(server);
  status.verdict = find_verdict(server, status.diagnostics.verdict, status.poll_interval, now);
  status.reason = get_description(status.verdict);
  if (status.verdict == ServerVerdict::kDuplicate) {
    status.reason += fmt::format(" ({})", server.address);
  } else if (status.verdict == ServerVerdict::kSilent && server.unhealthy_reply) {
    status.reason =
        describe_unhealthy_reply(*server.unhealthy_reply, server.settings.healthy_state);
  } else if (status.verdict == ServerVerdict::kKissCode ||
             status.verdict == ServerVerdict::kInvalidReplies) {
    status.reason += fmt::format(" ({})", get_reply_status_name(server.last_drop_reason));
  }
  if (server.is_derived_source && !server.has_fresh_exchange(now)) {
    status.reason = fmt::format(
        "with relay = true, only an original source counts: one with a stratum below {}, whose "
        "time comes from no Curlew host",
        kRelayStratum);
  } else if (server.is_fed_by_curlew) {
    status.reason += "; its time comes from the chrony feed of a Curlew host";
  }
  if (server.last_exchange) {
    status.last_exchange_age = now - *server.last_exchange;
  }
  status.request_count = server.association.get_request_count();
  status.reply_counts = server.association.get_reply_counts();
  if (server.ptp_source) {
    fill_ptp_status(server, now, status);
  }
  status.stratum = server.stratum;
  status.reference_id = server.reference_id;
  status.exchange_count = server.exchange_count;
  status.dropped_packet_count = server.dropped_packet_count;
}

bool ServerState::has_fresh_exchange(CounterTime now) const {
  return last_exchange && now - *last_exchange <= kMaxSilentPollCount * exchange_poll_interval;
}

bool ServerSet::has_local_quorum(const VoteTable& votes, std::size_t local_index,
                                 CounterTime now) const {
  std::uint32_t counted_votes = 1U << votes.vote_indexes[local_index];
  std::size_t missing_count = votes.liar_count;
  for (std::size_t index = 0; missing_count > 0 && index < votes.vote_indexes.size(); ++index) {
    if (const std::uint32_t vote = 1U << votes.vote_indexes[index];
        (counted_votes & vote) == 0 && servers_[index].has_local_reference &&
        servers_[index].has_fresh_exchange(now)) {
      counted_votes |= vote;
      --missing_count;
    }
  }
  return missing_count == 0;
}

bool ServerSet::has_independent_server(CounterTime now) const {
  return std::ranges::any_of(servers_, [&](const ServerState& server) {
    return !server.is_fed_by_curlew && server.has_fresh_exchange(now);
  });
}

}  // namespace curlew
