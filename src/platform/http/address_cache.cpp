#include "platform/http/address_cache.h"

#include <algorithm>

namespace curlew {

Result<std::vector<SocketAddress>> AddressCache::get_addresses(SteadyTime request_time,
                                                               SteadyTime now) {
  const bool has_addresses = addresses_ && !addresses_->empty();
  const auto max_age = has_addresses ? kMaxAge : std::chrono::seconds{0};
  if (finish_time_ && *finish_time_ + max_age >= request_time) {
    return addresses_;
  }
  if (!is_resolving_) {
    CURLEW_RETURN_IF_ERROR(start_lookup(now));
  }
  return has_addresses && now - start_time_ >= kMaxRefreshWait ? addresses_
                                                               : std::vector<SocketAddress>{};
}

Result<> AddressCache::start_lookup(SteadyTime now) {
  try {
    std::thread([this, name = name_, completions = completions_] {
      completions->post_completion(
          [this, result = resolve_addresses(name)] { finish_lookup(result); });
    }).detach();
  } catch (const std::system_error& error) {
    return make_failure("cannot resolve {}: {}", name_.host, error.what());
  }
  is_resolving_ = true;
  start_time_ = now;
  return {};
}

void AddressCache::finish_lookup(Result<std::vector<SocketAddress>> result) {
  is_resolving_ = false;
  finish_time_ = std::chrono::steady_clock::now();
  // The same addresses keep the order that record_failure() has given them.
  if (!addresses_ || addresses_->empty() ||
      (result && !std::ranges::is_permutation(*result, *addresses_))) {
    addresses_ = std::move(result);
  }
}

void AddressCache::record_failure(const SocketAddress& address) {
  if (!addresses_) {
    return;
  }
  if (const auto position = std::ranges::find(*addresses_, address);
      position != addresses_->end()) {
    std::rotate(position, position + 1, addresses_->end());
  }
}

}  // namespace curlew
