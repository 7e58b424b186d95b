#pragma once

#include <memory>
#include <vector>

#include "daemon/server_link.h"

namespace curlew {

/// The links of the configured servers, by server index.
class ServerLinks {
 public:
  explicit ServerLinks(LinkEnvironment environment) : environment_(std::move(environment)) {}

  /// Never blocks. A server whose name, address and DSCP are unchanged keeps its socket, and so its
  /// route; it reports its addresses during the call.
  void assign_servers(const DaemonConfig& config);

  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] ServerLink& operator[](std::size_t index) const { return *entries_[index].link; }

  /// Returns false while a lookup runs, for which the destructor would wait.
  [[nodiscard]] bool is_idle() const;

 private:
  struct Entry {
    std::string key;
    std::shared_ptr<ServerLink> link;
  };

  LinkEnvironment environment_;
  std::vector<Entry> entries_;
  /// Links of removed servers that had a running lookup.
  std::vector<Entry> removed_entries_;
};

}  // namespace curlew
