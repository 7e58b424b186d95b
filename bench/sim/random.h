#pragma once

#include <cmath>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <numbers>

#include "bench/sim/function_tables.h"
#include "common/units.h"

namespace curlew::sim {

/// Each model has its own stream, so that a change in one leaves the draws of the others intact.
enum class RandomStream : std::uint8_t {
  kOscillator,
  kCounterOrigin,
  kPath,
  kServerPhase,
  kServerNoise,
  kBackgroundLoad,
  kProbe,
  kDisk,
  kDaemon,
  kSwarm,
  kEvent,
  kHostLoad,
  kCrystalNoise,
  kNicClock,
  kRelayFleet,
  kClockLatch,
};

/// SplitMix64 with distributions whose output, unlike that of <random>, does not depend on the
/// standard library's implementation.
class Random {
 public:
  Random(std::uint64_t seed, RandomStream stream, std::uint64_t index, std::uint64_t subindex = 0)
      : state_(seed) {
    for (const std::uint64_t key : {static_cast<std::uint64_t>(stream), index, subindex}) {
      state_ = draw_bits() ^ key;
    }
    state_ = draw_bits();
  }

  /// Returns an independent generator for each `key`, in constant time.
  [[nodiscard]] Random derive_stream(std::integral auto key) const {
    Random stream = *this;
    stream.state_ = derive_bits(key);
    return stream;
  }

  /// Returns independent bits for each `key`, in constant time.
  [[nodiscard]] std::uint64_t derive_bits(std::integral auto key) const {
    Random stream = *this;
    stream.state_ += static_cast<std::uint64_t>(key) * kIncrement;
    return stream.draw_bits();
  }

  std::uint64_t draw_bits() {
    std::uint64_t bits = state_ += kIncrement;
    bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9;
    bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EB;
    return bits ^ (bits >> 31);
  }

  /// Returns a value in (0, 1).
  double draw_uniform() { return static_cast<double>((draw_bits() >> 11) | 1) * 0x1p-53; }

  double draw_uniform(double low, double high) { return low + (high - low) * draw_uniform(); }

  /// Returns a value in [0, count).
  std::size_t draw_index(std::size_t count) { return draw_bits() % count; }

  /// Returns a value in [0, limit), or 0 if `limit` is 0.
  Duration draw_duration(Duration limit) {
    return Duration{static_cast<std::int64_t>(draw_uniform() * to_nanoseconds(limit))};
  }

  bool draw_bernoulli(double probability) { return draw_uniform() < probability; }

  /// As draw_bernoulli(), and faster if `probability` is 1 in nearly every call.
  bool draw_likely_success(double probability) {
    if (probability < 1) {
      return draw_bernoulli(probability);
    }
    state_ += kIncrement;
    return true;
  }

  /// Mean 1.
  double draw_exponential() { return -approximate_log(draw_uniform()); }

  /// Lomax with shape 1.5 and mean 1.
  double draw_pareto() { return 0.5 * std::expm1(draw_exponential() / 1.5); }

  /// Mean 0 and standard deviation 1.
  double draw_gaussian() {
    const double radius = std::sqrt(2 * draw_exponential());
    return radius * approximate_sine(draw_bits());
  }

  double draw_angle() { return 2 * std::numbers::pi * draw_uniform(); }

 private:
  static constexpr std::uint64_t kIncrement = 0x9E3779B97F4A7C15;

  std::uint64_t state_;
};

}  // namespace curlew::sim
