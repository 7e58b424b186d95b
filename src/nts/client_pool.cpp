#include "nts/client_pool.h"

#include <algorithm>
#include <utility>

#include <fmt/format.h>

#include "ntp/secret_digest.h"

namespace curlew {

std::string make_session_key(const NtsSettings& settings, const SocketAddress& address) {
  return fmt::format("{} {} {} {} {}", settings.server_name, settings.key_port, address.to_string(),
                     settings.source_address.value_or(SocketAddress{}).to_string(),
                     format_digest(settings.trusted_certificates));
}

NtsClientPool::NtsClientPool(SessionFile saved) : known_past_time_(saved.known_past_time) {
  for (SavedSession& entry : saved.sessions) {
    entries_[entry.key].saved_session = std::move(entry.session);
  }
}

std::shared_ptr<NtsClient> NtsClientPool::get_client(const NtsSettings& settings,
                                                     const SocketAddress& address) {
  Entry& entry = entries_[make_session_key(settings, address)];
  if (!entry.client) {
    // The target of a redirect needs its aliases, or one machine could have two votes.
    if (entry.saved_session && !entry.saved_session->has_known_aliases &&
        !std::ranges::equal(entry.saved_session->ntp_address.get_ip_bytes(),
                            address.get_ip_bytes())) {
      entry.saved_session.reset();
    }
    entry.client = std::make_shared<NtsClient>(
        [settings, address] { return establish_keys(settings, address); },
        std::exchange(entry.saved_session, {}), known_past_time_);
  }
  return entry.client;
}

void NtsClientPool::discard_untrusted_sessions(std::string_view trusted_certificates) {
  const std::string digest = format_digest(trusted_certificates);
  std::erase_if(entries_, [&](const auto& item) {
    if (item.first.ends_with(digest)) {
      return false;
    }
    const std::shared_ptr<NtsClient>& client = item.second.client;
    discarded_count_ += 1 + (client ? client->get_session_count() : 0);
    if (client) {
      discarded_clients_.push_back(client);
    }
    return true;
  });
}

void NtsClientPool::remove_unused_sessions(SteadyTime now) {
  std::erase_if(discarded_clients_, [](const auto& client) {
    return client.use_count() == 1 && client->get_worker().is_idle();
  });
  for (auto& [key, entry] : entries_) {
    if (entry.client && (entry.client.use_count() > 1 || !entry.client->get_worker().is_idle())) {
      entry.last_use_time = now;
    }
  }
  std::erase_if(entries_,
                [&](const auto& item) { return now - item.second.last_use_time > kIdleTimeout; });
}

SessionFile NtsClientPool::collect_sessions() const {
  SessionFile file{.known_past_time = known_past_time_};
  for (const auto& [key, entry] : entries_) {
    if (entry.saved_session) {
      file.sessions.push_back({key, *entry.saved_session});
    } else if (const NtsSession* const session = entry.client->get_session()) {
      file.sessions.push_back({key, *session});
    }
  }
  return file;
}

std::uint64_t NtsClientPool::get_session_count() const {
  std::uint64_t session_count = discarded_count_;
  for (const auto& [key, entry] : entries_) {
    session_count += entry.client ? entry.client->get_session_count() : 0;
  }
  return session_count;
}

bool NtsClientPool::is_idle() const {
  return std::ranges::all_of(discarded_clients_,
                             [](const auto& client) { return client->get_worker().is_idle(); }) &&
         std::ranges::all_of(entries_, [](const auto& item) {
           return !item.second.client || item.second.client->get_worker().is_idle();
         });
}

}  // namespace curlew
