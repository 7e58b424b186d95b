#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "estimator/exchange.h"
#include "estimator/point/sample.h"
#include "estimator/vote_map.h"

namespace curlew::point {

/// Finds the value that most voters support, and averages the supporters by their precision. A
/// voter is an outlier or has a heavy-tailed error, so a minority cannot win by claiming precision.
class Consensus {
 public:
  /// Voters with some error cannot decide between values that are this many errors apart.
  static constexpr double kRivalErrorCount = 3;

  /// `outlier_density` is the probability density of an outlier's value. A voter with an error
  /// below `min_error` supports a value no more than one with that error, but keeps its weight in
  /// the average.
  explicit Consensus(double outlier_density, double min_error = 0)
      : outlier_density_(outlier_density),
        max_inverse_error_(min_error > 0 && min_error < kInfinity ? 1 / min_error : kInfinity) {}

  /// The voter supports `primary`, or `alternative` with the relative `alternative_weight`.
  void add_voter(UncertainValue primary, UncertainValue alternative = {},
                 double alternative_weight = 0);

  /// Adds one voter for each vote: the most precise of its `values`, which are by server index.
  void add_votes(std::span<const UncertainValue> values, const VoteMap& votes);

  /// The result is in [min_value, max_value], and unknown if no voter has a known value.
  [[nodiscard]] UncertainValue find_value(double min_value = -kInfinity,
                                          double max_value = kInfinity) const;

 private:
  struct Option {
    double value;
    double inverse_error;
    double peak_density;
    bool is_last_of_voter;

    [[nodiscard]] auto get_closeness(auto candidate) const {
      return 5 / (5 + square((candidate - value) * inverse_error));
    }
    /// Student's t with 5 degrees of freedom, up to a constant factor.
    [[nodiscard]] auto get_density(auto closeness) const {
      return peak_density * closeness * square(closeness);
    }
  };

  void add_option(UncertainValue value, double weight, bool is_last_of_voter);
  [[nodiscard]] Lanes compute_likelihoods(Lanes candidates) const;
  [[nodiscard]] UncertainValue average_near(double candidate) const;

  double outlier_density_;
  double max_inverse_error_;
  std::size_t option_count_ = 0;
  /// Two options for each server, and a prior.
  std::array<Option, 2 * kMaxServerCount + 1> options_;
};

/// Limits the effect of advertised errors, which a liar chooses. `weighted` combines the servers'
/// `values` with those errors, and `unweighted` without them. Moves `weighted` toward `unweighted`
/// until more votes than may lie have a known value at or beyond it.
[[nodiscard]] double limit_weighted_value(double weighted, double unweighted,
                                          std::span<const UncertainValue> values,
                                          const VoteMap& votes);

}  // namespace curlew::point
