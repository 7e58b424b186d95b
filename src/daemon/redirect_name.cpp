#include "daemon/redirect_name.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace curlew {

RedirectName::RedirectName(std::string host, const SocketAddress& target)
    : host_(std::move(host)), target_(target) {}

void RedirectName::record_lookup(const std::vector<SocketAddress>& addresses) {
  // A result without the target's family may come from a failed A or AAAA query.
  if (std::ranges::count(addresses, target_.get_family(), &SocketAddress::get_family) == 0) {
    return;
  }
  std::vector<std::string> texts;
  std::ranges::transform(addresses, std::back_inserter(texts), &SocketAddress::to_string);
  std::ranges::sort(texts);
  const bool is_unchanged = std::exchange(last_addresses_, texts) == texts;
  if (std::erase(texts, target_.to_string()) != 0) {
    aliases_ = std::move(texts);
    has_known_aliases_ = true;
    moved_lookup_count_ = 0;
  } else {
    moved_lookup_count_ = is_unchanged ? moved_lookup_count_ + 1 : 1;
  }
}

bool RedirectName::take_move() {
  const bool has_moved = moved_lookup_count_ >= kMinMovedLookupCount;
  if (has_moved) {
    moved_lookup_count_ = 0;
  }
  return has_moved;
}

}  // namespace curlew
