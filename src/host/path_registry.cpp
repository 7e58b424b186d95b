#include "host/path_registry.h"

#include <algorithm>
#include <utility>

namespace curlew {
namespace {

bool is_same_path(const PathKey& key, const PathKey& server) {
  return key.address == server.address && (!server.address.empty() || key.name == server.name);
}

}  // namespace

StateIndexes PathRegistry::assign_paths(std::span<const PathKey> servers) {
  std::vector<PathKey> unassigned = std::exchange(keys_, std::vector<PathKey>(servers.size()));
  StateIndexes indexes(servers.size());
  const auto assign_matches = [&](const auto& is_match) {
    for (std::size_t index = 0; index < servers.size(); ++index) {
      const auto match = std::ranges::find_if(unassigned, [&](const PathKey& key) {
        return key != PathKey{} && is_match(key, servers[index]);
      });
      if (!indexes[index] && match != unassigned.end()) {
        indexes[index] = match - unassigned.begin();
        keys_[index] = std::exchange(*match, {});
      }
    }
  };
  assign_matches(is_same_path);
  assign_matches([](const PathKey& key, const PathKey& server) {
    return server.address.empty() && key.name == server.name;
  });
  // Keeps the state of a renamed server until its address is known.
  assign_matches([](const PathKey& key, const PathKey& server) {
    return server.address.empty() && !key.address.empty();
  });
  return indexes;
}

std::optional<StateIndexes> PathRegistry::confirm_path(std::span<const PathKey> servers,
                                                       std::size_t server_index) {
  const PathKey& server = servers[server_index];
  const auto is_match = [&server](const PathKey& key) { return is_same_path(key, server); };
  std::optional<StateIndexes> indexes;
  if (!is_match(keys_[server_index]) &&
      (keys_[server_index] != PathKey{} || std::ranges::any_of(keys_, is_match))) {
    indexes = assign_paths(servers);
    if (!is_match(keys_[server_index])) {
      (*indexes)[server_index].reset();
    }
  }
  keys_[server_index] = server;
  return indexes;
}

}  // namespace curlew
