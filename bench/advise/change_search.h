#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bench/advise/change.h"
#include "bench/score/bound_terms.h"

namespace curlew::advise {

/// What one simulation measured.
struct Outcome {
  std::uint64_t seed = 0;
  double proved_share = 0;
  double availability = 0;
  /// All three are empty without an answer.
  std::optional<double> median_bound_us;
  std::optional<double> p99_bound_us;
  std::optional<MeanBoundTerms> bound_terms_us;
  std::vector<std::string> broken_promises;
  /// False if the changes cannot be combined, so that nothing was simulated.
  bool is_valid = true;

  [[nodiscard]] bool is_safe() const { return is_valid && broken_promises.empty(); }
  [[nodiscard]] bool meets_goal() const;
};

/// Whether `left` ranks before `right`: by safety, then by the goal, then by the proved share in
/// steps of 0.1%, and then by the width of the bound.
[[nodiscard]] bool ranks_before(const Outcome& left, const Outcome& right);

struct Evaluator {
  /// Returns one outcome for each set, from runs that may be short.
  std::function<std::vector<Outcome>(std::span<const ChangeSet>)> screen_sets;
  /// Returns the outcomes of full runs of one set, on at least two seeds.
  std::function<std::vector<Outcome>(ChangeSet)> confirm_set;
};

struct Step {
  Change change{};
  Outcome outcome;
};

struct SearchResult {
  Outcome baseline;
  /// Each change by itself, best first.
  std::vector<Step> single_changes;
  /// All candidates that need no equipment, if there are any.
  std::optional<Outcome> configuration_only;
  ChangeSet recommended;
  /// The recommended changes in the best order. Each outcome includes the earlier steps.
  std::vector<Step> steps;
  std::vector<Outcome> confirmations;

  [[nodiscard]] bool meets_goal() const;
};

/// Searches for a subset of `candidates` that meets the goal, or else comes closest. It avoids
/// equipment if configuration suffices, and drops each change that the others make unnecessary.
///
/// Invariant: a recommended set that is not empty broke no promise in any of its runs, and
/// has no change that by itself makes a scenario break one.
[[nodiscard]] SearchResult search_changes(ChangeSet candidates, const Evaluator& evaluator);

}  // namespace curlew::advise
