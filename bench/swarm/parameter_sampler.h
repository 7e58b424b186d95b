#pragma once

#include <cmath>
#include <cstddef>
#include <initializer_list>
#include <numeric>
#include <vector>

#include "bench/sim/random.h"

namespace curlew {

/// Draws scenario parameters, rounded so that a scenario file stays readable.
class ParameterSampler : public sim::Random {
 public:
  using sim::Random::Random;

  template <typename Value>
  Value draw_choice(std::initializer_list<Value> choices) {
    return choices.begin()[draw_index(choices.size())];
  }

  /// Returns an enumerator from the first to `last`.
  template <typename Enumeration>
  Enumeration draw_enumerator(Enumeration last) {
    return static_cast<Enumeration>(draw_index(static_cast<std::size_t>(last) + 1));
  }

  /// Log-uniform, with three significant digits.
  double draw_magnitude(double low, double high) {
    const double value = low * std::pow(high / low, draw_uniform());
    const double scale = std::pow(10, 2 - std::floor(std::log10(value)));
    return std::round(value * scale) / scale;
  }

  Duration draw_magnitude(Duration low, Duration high) {
    return round_to_duration(draw_magnitude(to_nanoseconds(low), to_nanoseconds(high)));
  }

  /// Returns `value` or its negation.
  template <typename Value>
  Value draw_sign(Value value) {
    return draw_bernoulli(0.5) ? value : -value;
  }

  /// Returns `value` with `probability`, and otherwise zero.
  template <typename Value>
  Value draw_optional(double probability, Value value) {
    return draw_bernoulli(probability) ? value : Value{};
  }

  /// Returns the indexes below `count` in random order.
  std::vector<std::size_t> draw_permutation(std::size_t count) {
    std::vector<std::size_t> indexes(count);
    std::iota(indexes.begin(), indexes.end(), 0);
    for (std::size_t index = 1; index < count; ++index) {
      std::swap(indexes[index], indexes[draw_index(index + 1)]);
    }
    return indexes;
  }

  /// Returns at least one of the indexes below `count`.
  std::vector<std::size_t> draw_subset(std::size_t count) {
    std::vector<std::size_t> indexes = draw_permutation(count);
    indexes.resize(1 + draw_index(count));
    return indexes;
  }
};

}  // namespace curlew
