#pragma once

#include <string>
#include <vector>

#include "platform/udp/socket_address.h"

namespace curlew {

/// What lookups since key establishment have shown about the name in an NTS redirect.
class RedirectName {
 public:
  /// At one lookup a minute, this outlasts most resolver errors, but not the hour for which other
  /// entries keep a former address.
  static constexpr int kMinMovedLookupCount = 30;

  /// `target` is the address of `host` to which the requests go.
  RedirectName(std::string host, const SocketAddress& target);

  [[nodiscard]] bool is_same_redirect(const RedirectName& other) const {
    return host_ == other.host_ && target_ == other.target_;
  }
  [[nodiscard]] HostAndPort get_name() const { return {host_, target_.get_port()}; }

  void record_lookup(const std::vector<SocketAddress>& addresses);

  /// Returns the other addresses of the latest lookup that had the target, sorted.
  [[nodiscard]] const std::vector<std::string>& get_aliases() const { return aliases_; }
  /// Returns whether any lookup has had the target.
  [[nodiscard]] bool has_known_aliases() const { return has_known_aliases_; }
  /// Returns, once, whether kMinMovedLookupCount equal lookups in a row have replaced the target.
  [[nodiscard]] bool take_move();

 private:
  std::string host_;
  SocketAddress target_;
  std::vector<std::string> aliases_;
  std::vector<std::string> last_addresses_;
  int moved_lookup_count_ = 0;
  bool has_known_aliases_ = false;
};

}  // namespace curlew
