#pragma once

#include <algorithm>
#include <chrono>

#include "common/units.h"
#include "curlew/clock_page.h"

namespace curlew {

/// A token bucket for segments, so that the page's ring reaches back 10 s. A publication that
/// cannot wait takes no token from the future.
class PublicationBudget {
 public:
  /// Returns the time until the next token.
  Duration record_publication(CounterTime now) {
    next_token_ = std::clamp(next_token_, now - (kBurstSize - 1) * kSpacing, now) + kSpacing;
    return std::max(next_token_ - now, Duration::zero());
  }

 private:
  static constexpr Duration kSpacing = std::chrono::milliseconds{200};
  static constexpr int kBurstSize = 10;
  static_assert(kBurstSize + std::chrono::seconds{10} / kSpacing < kSegmentRingSize - 2);

  CounterTime next_token_ = CounterTime::min();
};

}  // namespace curlew
