#pragma once

#include <array>
#include <cstddef>

#include "estimator/exchange.h"
#include "estimator/point/sample.h"

namespace curlew::point {

/// Finds the value that most voters support, and averages the supporters by their precision. A
/// voter is an outlier or has a heavy-tailed error, so a minority cannot win by claiming precision.
class Consensus {
 public:
  /// `outlier_density` is the probability density of an outlier's value.
  explicit Consensus(double outlier_density) : outlier_density_(outlier_density) {}

  /// The voter supports `primary`, or `alternative` with the relative `alternative_weight`.
  void add_voter(UncertainValue primary, UncertainValue alternative = {},
                 double alternative_weight = 0);

  /// The result is in [min_value, max_value], and unknown if no voter has a known value.
  [[nodiscard]] UncertainValue find_value(double min_value = -kInfinity,
                                          double max_value = kInfinity) const;

 private:
  struct Option {
    double value;
    double inverse_error;
    double weight;
    bool is_last_of_voter;

    [[nodiscard]] double get_closeness(double candidate) const {
      return 1 / (1 + square((candidate - value) * inverse_error) / 5);
    }
    /// Student's t with 5 degrees of freedom, up to a constant factor.
    [[nodiscard]] double get_density(double closeness) const {
      return weight * inverse_error * closeness * square(closeness);
    }
  };

  [[nodiscard]] double compute_likelihood(double candidate) const;
  [[nodiscard]] UncertainValue average_near(double candidate) const;

  double outlier_density_;
  std::size_t option_count_ = 0;
  /// Two options for each server, and a prior.
  std::array<Option, 2 * kMaxServerCount + 1> options_;
};

}  // namespace curlew::point
