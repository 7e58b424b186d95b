#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace curlew {

/// Selects the requests that carry an extension field, because a server may drop those. While a
/// server is silent, requests with and without the field alternate. While it replies only without
/// the field, probes with it become exponentially rarer.
class ExtensionFallback {
 public:
  /// Call it once for each request. Returns whether that request carries the field.
  [[nodiscard]] bool select_next_request() {
    if (remaining_plain_count_ > 0) {
      --remaining_plain_count_;
      return false;
    }
    if (remaining_retry_count_ > 0) {
      --remaining_retry_count_;
      return true;
    }
    if (std::exchange(has_plain_reply_, false)) {
      plain_count_per_probe_ = std::min<std::uint16_t>(2 * plain_count_per_probe_, kMaxPlainCount);
    }
    remaining_plain_count_ = plain_count_per_probe_;
    return true;
  }

  /// Call it for each valid reply.
  void record_reply(bool has_field) {
    if (has_field) {
      *this = {};
      remaining_retry_count_ = kRetryCount;
    } else {
      has_plain_reply_ = true;
    }
  }

 private:
  /// A server that drops the field loses 0.4% of the requests, and an upgrade shows in minutes.
  static constexpr std::uint16_t kMaxPlainCount = 256;
  /// After a reply with the field, this many unanswered requests count as ordinary packet loss.
  static constexpr std::uint8_t kRetryCount = 4;

  std::uint16_t plain_count_per_probe_ = 1;
  std::uint16_t remaining_plain_count_ = 0;
  std::uint8_t remaining_retry_count_ = 0;
  bool has_plain_reply_ = false;
};

}  // namespace curlew
