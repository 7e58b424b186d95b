#include "host/server_set.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "host/identity/server_addresses.h"

namespace curlew {
namespace {

/// Queueing makes an honest server an outlier for seconds at a time. The estimator acts on that at
/// once, but operators hear only of a disagreement that lasts.
constexpr Duration kMinOutlierDuration = std::chrono::seconds{30};
/// Allows for two lost replies.
constexpr int kMaxSilentPollCount = 4;
/// A server's samples vote for minutes after its last reply, but operators hear of it sooner.
constexpr Duration kMinSilenceDuration = std::chrono::seconds{15};
/// Limits the memory for names that keep resolving to new addresses.
constexpr std::size_t kMaxSavedServerCount = 16 * kMaxServerCount;

ServerVerdict find_verdict(const ServerState& server, SourceVerdict source_verdict,
                           Duration poll_interval, CounterTime now) {
  if (server.is_duplicate) {
    return ServerVerdict::kDuplicate;
  }
  if (server.backoff.is_refused()) {
    return ServerVerdict::kKissCode;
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
           old.source_address == settings.source_address && old.association == settings.association;
  });
}

SavedServer save_server(const ServerState& server, const ServerIdentity& identity) {
  return {identity,
          server.error_limit.get_healthy_distance(),
          server.settings.min_delays,
          server.settings.max_error,
          server.declaration_state,
          server.error_limit.get_evidence()};
}

/// Returns whether both declare the same delays, under one name or for one path.
bool has_same_declaration(const SavedServer& saved, const ServerState& server) {
  const bool is_same_path = !server.address.empty() && saved.identity.address == server.address &&
                            saved.identity.source_address == server.settings.source_address;
  return saved.min_delays == server.settings.min_delays &&
         (saved.identity.name == server.settings.name || is_same_path);
}

}  // namespace

ServerSet::ServerSet(const HostSettings& settings, std::vector<SavedServer> saved_servers) {
  reconfigure(settings, std::move(saved_servers));
}

bool ServerSet::reconfigure(const HostSettings& settings, std::vector<SavedServer> saved_servers) {
  std::vector<ServerState> old_servers = std::exchange(servers_, {});
  // A server may return to an address that it left before the previous configuration ended.
  for (SavedServer& earlier : std::exchange(saved_servers_, std::move(saved_servers))) {
    const auto has_same_address = [&earlier](const SavedServer& saved) {
      return saved.identity.address == earlier.identity.address;
    };
    if (saved_servers_.size() < kMaxSavedServerCount &&
        std::ranges::none_of(saved_servers_, has_same_address)) {
      earlier.declaration_state = DeclarationState::kTrusted;
      saved_servers_.push_back(std::move(earlier));
    }
  }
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
    if (has_changed) {
      server.association.discard_requests();
    }
    if (settings.poll_interval != poll_interval_) {
      server.backoff = {settings.poll_interval, index};
      server.former_backoffs.clear();
      server.poller.reset_path();
    }
    // The only way for an operator to say that a server's state is its new normal one.
    if (!server_settings.max_error) {
      server.error_limit = ServerErrorLimit();
    }
    server.settings = server_settings;
    server.declaration_state = DeclarationState::kTrusted;
    server.is_residence_suspicion = false;
    server.poller.set_max_request_count(settings.get_max_request_count());
    server.exchange_count_at_reload = server.exchange_count;
  }
  poll_interval_ = settings.poll_interval;
  return has_changed;
}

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
    server.backoff.handle_valid_reply();
    server.exchange_poll_interval = get_poll_interval(server);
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
    } else if (identity.is_pool_name && server.is_path_confirmed && !identity.is_duplicate &&
               identity.path_address != identity.address) {
      // NTS has redirected it to another member.
      server.association.discard_requests();
      server.poller.reset_path();
      server.error_limit = ServerErrorLimit(std::nullopt, server.error_limit.get_evidence());
    }
    if (identity.is_duplicate) {
      server.association.discard_requests();
    }
    server.is_duplicate = identity.is_duplicate;
    server.is_path_confirmed = identity.path_address == identity.address;
    restore_disproof(server);
    std::erase_if(server.former_backoffs, [&identity](const auto& entry) {
      return !contains_address(get_related_addresses(identity), entry.first);
    });
  }
  // The servers may confirm a restored suspect declaration, and a later call must not undo that.
  for (SavedServer& saved : saved_servers_) {
    if (saved.declaration_state == DeclarationState::kSuspect &&
        std::ranges::any_of(servers_, std::bind_front(has_same_declaration, std::cref(saved)))) {
      saved.declaration_state = DeclarationState::kTrusted;
    }
  }
}

void ServerSet::replace_backoff(std::size_t server_index, const ServerIdentity& identity) {
  ServerState& server = servers_[server_index];
  // A restored denial could delay the next request by 1,024 s.
  if (server.backoff.has_rate_limit() && !server.backoff.is_denied()) {
    server.former_backoffs.insert_or_assign(server.address, server.backoff);
  }
  const auto former = std::ranges::find_if(server.former_backoffs, [&identity](const auto& entry) {
    return identity.has_machine_address(entry.first);
  });
  server.backoff = former != server.former_backoffs.end()
                       ? server.former_backoffs.extract(former).mapped()
                       : RequestBackoff{poll_interval_, server_index};
}

void ServerSet::set_address(std::size_t server_index, const ServerIdentity& identity) {
  ServerState& server = servers_[server_index];
  server.association.discard_requests();
  // A machine's rate limit holds for all of its addresses.
  if (!identity.has_machine_address(server.address)) {
    replace_backoff(server_index, identity);
  }
  server.poller.reset_path();
  save_error_limit(server);
  server.error_limit = find_error_limit(identity, server.settings.max_error);
  server.reviewed_verdict = SourceVerdict::kSilent;
  server.last_drop.reset();
  server.outlier_since.reset();
  server.address = identity.address;
}

std::vector<SavedServer> ServerSet::save_servers(std::span<const ServerIdentity> identities) const {
  std::vector<SavedServer> saved_servers;
  saved_servers.reserve(servers_.size());
  for (std::size_t index = 0; index < servers_.size(); ++index) {
    saved_servers.push_back(save_server(servers_[index], identities[index]));
  }
  return saved_servers;
}

void ServerSet::restore_disproof(ServerState& server) const {
  for (const SavedServer& saved : saved_servers_) {
    if (server.declaration_state == DeclarationState::kTrusted &&
        has_same_declaration(saved, server)) {
      server.declaration_state = saved.declaration_state;
    }
  }
}

/// Keeps what is known about the machine that `server` leaves, for a server that polls it later.
void ServerSet::save_error_limit(const ServerState& server) {
  if (server.address.empty()) {
    return;
  }
  std::erase_if(saved_servers_, [&server](const SavedServer& saved) {
    return saved.identity.address == server.address &&
           saved.declaration_state == DeclarationState::kTrusted;
  });
  saved_servers_.insert(saved_servers_.begin(), save_server(server, {.address = server.address}));
  saved_servers_.front().declaration_state = DeclarationState::kTrusted;
  saved_servers_.resize(std::min(saved_servers_.size(), kMaxSavedServerCount));
}

ServerErrorLimit ServerSet::find_error_limit(const ServerIdentity& identity,
                                             std::optional<Duration> max_error) const {
  std::optional<Duration> healthy_distance;
  HoldoverEvidence evidence;
  HoldoverEvidence address_evidence;
  const auto inherit_state = [&](const SavedServer& saved) {
    const std::string& address = saved.identity.address;
    if (!max_error || address.empty() || !identity.has_machine_address(address)) {
      return;
    }
    // A name's addresses may be separate machines, so only what raises the error passes to another.
    if (address == identity.address) {
      healthy_distance = healthy_distance ? healthy_distance : saved.healthy_root_distance;
      address_evidence.merge_with(saved.holdover_evidence);
    }
    evidence.merge_with(saved.holdover_evidence);
  };
  for (const ServerState& server : servers_) {
    inherit_state(save_server(server, {.address = server.address}));
  }
  std::ranges::for_each(saved_servers_, inherit_state);
  // An address whose headers never varied is compared with those. If it still sends them, a
  // variation at another address was another machine's, or has ended.
  if (evidence.baseline && address_evidence.baseline && address_evidence.baseline->source != 0 &&
      !address_evidence.has_varied && !healthy_distance) {
    evidence.has_varied = false;
    evidence.baseline->source = address_evidence.baseline->source;
    evidence.baseline->first_distances = address_evidence.baseline->first_distances;
  }
  return ServerErrorLimit(healthy_distance, evidence);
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
    server.association.discard_requests();
    server.last_exchange.reset();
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
  status.request_count = server.association.get_request_count();
  status.reply_counts = server.association.get_reply_counts();
  status.stratum = server.stratum;
  status.reference_id = server.reference_id;
  status.exchange_count = server.exchange_count;
  status.dropped_packet_count = server.dropped_packet_count;
}

bool ServerState::has_fresh_exchange(CounterTime now) const {
  return last_exchange && now - *last_exchange <= kMaxSilentPollCount * exchange_poll_interval;
}

bool ServerSet::has_independent_server(CounterTime now) const {
  return std::ranges::any_of(servers_, [&](const ServerState& server) {
    return !server.is_fed_by_curlew && server.has_fresh_exchange(now);
  });
}

}  // namespace curlew
