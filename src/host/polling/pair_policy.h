#pragma once

#include <algorithm>

namespace curlew {

/// Decides whether a poll sends a second request as soon as the first is answered. That request
/// finds the host and the server awake.
///
/// Invariant: polls are pairs while the second round trip is shorter on average, except in a
/// detour: kDetourExchangeCount or more round trips in a row of at least kMaxRoundTripUs. Otherwise
/// a trial pair follows after a gap that doubles up to kMaxTrialGap polls. The average ignores such
/// round trips, so it applies again as soon as a detour ends.
class PairPolicy {
 public:
  [[nodiscard]] bool is_beneficial() const {
    return long_round_trip_count_ < kDetourExchangeCount && mean_gain_us_ > kMinGainUs;
  }
  [[nodiscard]] bool is_pair_due() const { return is_beneficial() || single_count_ >= trial_gap_; }

  /// Call for each exchange.
  void record_round_trip(double round_trip_us) {
    long_round_trip_count_ = round_trip_us < kMaxRoundTripUs
                                 ? 0
                                 : std::min(long_round_trip_count_ + 1, kDetourExchangeCount);
  }

  void record_poll(bool is_pair) {
    single_count_ = is_pair ? 0 : std::min(single_count_ + 1, kMaxTrialGap);
  }

  void add_pair(double first_round_trip_us, double second_round_trip_us) {
    if (std::max(first_round_trip_us, second_round_trip_us) < kMaxRoundTripUs) {
      const double gain_us = first_round_trip_us - second_round_trip_us;
      pair_count_ = std::min(pair_count_ + 1, kMaxAveragedPairCount);
      mean_gain_us_ += (std::clamp(gain_us, -kMaxGainUs, kMaxGainUs) - mean_gain_us_) / pair_count_;
    }
    trial_gap_ = is_beneficial() ? 1 : std::min(2 * trial_gap_, kMaxTrialGap);
  }

 private:
  static constexpr double kMinGainUs = 4;
  /// Larger differences come from queues.
  static constexpr double kMaxGainUs = 30;
  /// A host goes back to sleep during a longer round trip, and the jitter of a queue would pass for
  /// a gain. Both requests of a pair meet the same queue, so single polls sample it twice as often.
  static constexpr double kMaxRoundTripUs = 2000;
  /// Fewer long round trips in a row are spikes of a queue, between which pairs still help.
  static constexpr int kDetourExchangeCount = 16;
  static constexpr int kMaxAveragedPairCount = 64;
  static constexpr int kMaxTrialGap = 128;

  /// Consecutive exchanges of at least kMaxRoundTripUs.
  int long_round_trip_count_ = 0;
  double mean_gain_us_ = 0;
  int pair_count_ = 1;
  int single_count_ = 0;
  int trial_gap_ = 1;
};

}  // namespace curlew
