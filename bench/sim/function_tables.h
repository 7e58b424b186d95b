#pragma once

#include <array>
#include <bit>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <numbers>

// Branch-free approximations of the two libm functions that the models need for every packet; see
// journal/simulation-speed.md.

namespace curlew::sim {

/// Interpolates a function on [0, 1) linearly.
class FunctionTable {
 public:
  explicit FunctionTable(double (*evaluate_function)(double)) {
    for (std::size_t index = 0; index < values_.size(); ++index) {
      values_[index] = evaluate_function(std::ldexp(index, -kIndexBits));
    }
  }

  /// Returns the value at `fraction` / 2^64.
  [[nodiscard]] double interpolate_value(std::uint64_t fraction) const {
    const std::size_t index = fraction >> (64 - kIndexBits);
    const double weight = static_cast<std::uint32_t>(fraction >> (32 - kIndexBits)) * 0x1p-32;
    return values_[index] + weight * (values_[index + 1] - values_[index]);
  }

 private:
  static constexpr int kIndexBits = 8;

  std::array<double, (1 << kIndexBits) + 1> values_{};
};

inline const FunctionTable log_table([](double fraction) { return std::log1p(fraction); });
inline const FunctionTable sine_table([](double turns) {
  return std::sin(2 * std::numbers::pi * turns);
});

/// Returns the natural logarithm of a positive normal number, within 2e-6.
[[nodiscard]] inline double approximate_log(double value) {
  constexpr int kMantissaBits = 52;
  constexpr int kExponentBias = 1023;
  const auto bits = std::bit_cast<std::uint64_t>(value);
  return (static_cast<int>(bits >> kMantissaBits) - kExponentBias) * std::numbers::ln2 +
         log_table.interpolate_value(bits << (64 - kMantissaBits));
}

/// Returns sin(2 pi `phase` / 2^64), within 8e-5 and never outside [-1, 1].
[[nodiscard]] inline double approximate_sine(std::uint64_t phase) {
  return sine_table.interpolate_value(phase);
}

}  // namespace curlew::sim
