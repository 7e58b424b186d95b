#pragma once

#include <algorithm>

namespace curlew {

/// Decides whether a poll sends a second request as soon as the first is answered. That request
/// finds the host and the server awake.
///
/// Invariant: polls are pairs while the second round trip is shorter on average, or some of them if
/// the bound is sufficient. Otherwise a trial pair follows after a gap that doubles up to
/// kMaxTrialGap polls.
class PairPolicy {
 public:
  [[nodiscard]] bool is_pair_due(bool is_bound_sufficient) const {
    const int beneficial_gap = is_bound_sufficient ? kSufficientBoundGap : 0;
    return single_count_ >= (is_beneficial() ? beneficial_gap : trial_gap_);
  }

  void record_poll(bool is_pair) {
    single_count_ = is_pair ? 0 : std::min(single_count_ + 1, kMaxTrialGap);
  }

  /// `gain_us` is the first round trip of a pair minus the second.
  void add_pair(double gain_us) {
    pair_count_ = std::min(pair_count_ + 1, kMaxAveragedPairCount);
    mean_gain_us_ += (std::clamp(gain_us, -kMaxGainUs, kMaxGainUs) - mean_gain_us_) / pair_count_;
    trial_gap_ = is_beneficial() ? 1 : std::min(2 * trial_gap_, kMaxTrialGap);
  }

 private:
  [[nodiscard]] bool is_beneficial() const { return mean_gain_us_ > kMinGainUs; }

  /// Single polls between pairs. It saves an idle daemon a sixth of its CPU time.
  static constexpr int kSufficientBoundGap = 3;
  static constexpr double kMinGainUs = 4;
  /// Larger differences come from queues.
  static constexpr double kMaxGainUs = 30;
  static constexpr int kMaxAveragedPairCount = 64;
  static constexpr int kMaxTrialGap = 128;

  double mean_gain_us_ = 0;
  int pair_count_ = 1;
  int single_count_ = 0;
  int trial_gap_ = 1;
};

}  // namespace curlew
