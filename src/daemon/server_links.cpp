#include "daemon/server_links.h"

#include <algorithm>

namespace curlew {

void ServerLinks::assign_servers(const DaemonConfig& config) {
  std::vector<Entry> old_entries = std::exchange(entries_, {});
  std::ranges::move(std::exchange(removed_entries_, {}), std::back_inserter(old_entries));
  for (const ServerConfig& server : config.servers) {
    const std::string key = fmt::format("{} {} {} {}", config.dscp, server.address.port,
                                        server.address.host, server.name);
    if (const auto match = std::ranges::find(old_entries, key, &Entry::key);
        match != old_entries.end()) {
      entries_.push_back(*match);
      old_entries.erase(match);
    } else {
      entries_.push_back({key, std::make_shared<ServerLink>(size(), server, environment_)});
    }
  }
  for (std::size_t index = 0; index < size(); ++index) {
    entries_[index].link->reassign_index(index);
  }
  for (const Entry& entry : old_entries) {
    entry.link->reassign_index(std::nullopt);
    if (entry.link->get_worker().is_idle()) {
      // The link must outlive the completions that it has already posted.
      environment_.completions.post_completion([link = entry.link] {});
    } else {
      removed_entries_.push_back(entry);
    }
  }
}

bool ServerLinks::is_idle() const {
  const auto is_link_idle = [](const Entry& entry) { return entry.link->get_worker().is_idle(); };
  return std::ranges::all_of(entries_, is_link_idle) &&
         std::ranges::all_of(removed_entries_, is_link_idle);
}

}  // namespace curlew
