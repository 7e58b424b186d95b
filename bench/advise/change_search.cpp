#include "bench/advise/change_search.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <tuple>

#include "bench/score/score_limits.h"

namespace curlew::advise {
namespace {

constexpr double kShareResolution = 0.001;
/// Below the goal, a change is dropped if it gains less than this share. While the share itself is
/// that small, it is dropped if it narrows the bound by less than this factor.
constexpr double kMinShareGain = 0.005;
constexpr double kMinWidthGain = 1.1;

/// The median covers only answers, so a change must not gain by withholding the wide ones.
double get_width_us(const Outcome& outcome) {
  return outcome.median_bound_us ? *outcome.median_bound_us / outcome.availability
                                 : std::numeric_limits<double>::infinity();
}

bool is_as_good(const Outcome& outcome, const Outcome& best) {
  if (best.meets_goal()) {
    return outcome.meets_goal();
  }
  return outcome.is_safe() && outcome.proved_share > best.proved_share - kMinShareGain &&
         (best.proved_share >= kMinShareGain ||
          get_width_us(outcome) <= kMinWidthGain * get_width_us(best));
}

ChangeSet remove_equipment(ChangeSet set) {
  for (const Change change : set.list_changes()) {
    set = get_traits(change).is_equipment ? set.remove_change(change) : set;
  }
  return set;
}

class ChangeSearch {
 public:
  ChangeSearch(ChangeSet candidates, const Evaluator& evaluator)
      : candidates_(candidates), evaluator_(evaluator) {}

  SearchResult run_search() {
    SearchResult result = screen_single_changes();
    // A full run overrules a short one, and the selection then repeats. No set is confirmed twice.
    std::map<ChangeSet, std::vector<Outcome>> confirmations;
    for (result.recommended = select_set(); !confirmations.contains(result.recommended);
         result.recommended = select_set()) {
      const auto& runs = confirmations[result.recommended] =
          evaluator_.confirm_set(result.recommended);
      const Outcome& worst = *std::ranges::max_element(runs, ranks_before);
      Outcome& screened = outcomes_.at(result.recommended);
      if (!worst.is_safe() || (screened.meets_goal() && !worst.meets_goal())) {
        screened = worst;
      }
    }
    result.confirmations = confirmations.at(result.recommended);
    ChangeSet applied;
    while (applied != result.recommended) {
      const Change change = find_best_addition(applied, result.recommended);
      applied = applied.add_change(change);
      result.steps.push_back({change, outcomes_.at(applied)});
    }
    return result;
  }

 private:
  void screen_sets(std::vector<ChangeSet> sets) {
    std::ranges::sort(sets);
    sets.erase(std::unique(sets.begin(), sets.end()), sets.end());
    std::erase_if(sets, [this](ChangeSet set) { return outcomes_.contains(set); });
    if (sets.empty()) {
      return;
    }
    std::vector<Outcome> outcomes = evaluator_.screen_sets(sets);
    for (std::size_t index = 0; index < sets.size(); ++index) {
      outcomes_.emplace(sets[index], std::move(outcomes.at(index)));
    }
  }

  SearchResult screen_single_changes() {
    std::vector<ChangeSet> sets{ChangeSet{}, remove_equipment(candidates_)};
    for (const Change change : candidates_.list_changes()) {
      sets.push_back(ChangeSet{}.add_change(change));
    }
    screen_sets(sets);
    SearchResult result{.baseline = outcomes_.at({})};
    for (const Change change : candidates_.list_changes()) {
      result.single_changes.push_back({change, outcomes_.at(ChangeSet{}.add_change(change))});
    }
    std::ranges::stable_sort(result.single_changes, ranks_before, &Step::outcome);
    // Another change could hide such a fault, as a further source outvotes a false declaration.
    for (const auto& [change, outcome] : result.single_changes) {
      if (result.baseline.is_safe() && !outcome.is_safe()) {
        candidates_ = candidates_.remove_change(change);
      }
    }
    std::erase_if(outcomes_, [this](const auto& entry) {
      return (entry.first.bits & ~candidates_.bits) != 0;
    });
    if (const ChangeSet configuration = remove_equipment(candidates_); !configuration.is_empty()) {
      screen_sets({configuration});
      result.configuration_only = outcomes_.at(configuration);
    }
    return result;
  }

  /// `applied` is a proper subset of `permitted`.
  Change find_best_addition(ChangeSet applied, ChangeSet permitted) {
    const std::vector<Change> changes = ChangeSet{permitted.bits & ~applied.bits}.list_changes();
    std::vector<ChangeSet> sets(changes.size());
    std::ranges::transform(changes, sets.begin(),
                           [&](Change change) { return applied.add_change(change); });
    screen_sets(sets);
    return *std::ranges::min_element(changes, ranks_before, [&](Change change) -> const Outcome& {
      return outcomes_.at(applied.add_change(change));
    });
  }

  /// Returns the best safe set so far, or the empty set.
  [[nodiscard]] ChangeSet find_best_set() const {
    const auto best = std::ranges::min_element(
        outcomes_, ranks_before, [](const auto& entry) -> const Outcome& { return entry.second; });
    return best->second.is_safe() ? best->first : ChangeSet{};
  }

  ChangeSet select_set() {
    for (const ChangeSet set : {ChangeSet{}, remove_equipment(candidates_)}) {
      if (outcomes_.at(set).meets_goal()) {
        return drop_unnecessary_changes(set);
      }
    }
    // A step without a gain is still taken, because some changes only pay together.
    ChangeSet applied;
    while (applied != candidates_ && !outcomes_.at(applied).meets_goal()) {
      applied = applied.add_change(find_best_addition(applied, candidates_));
    }
    return drop_unnecessary_changes(outcomes_.at(applied).meets_goal() ? applied : find_best_set());
  }

  /// Drops equipment first.
  ChangeSet drop_unnecessary_changes(ChangeSet set) {
    const Outcome best = outcomes_.at(set);
    while (true) {
      std::vector<Change> changes = set.list_changes();
      std::vector<ChangeSet> sets(changes.size());
      std::ranges::transform(changes, sets.begin(),
                             [&](Change change) { return set.remove_change(change); });
      screen_sets(sets);
      const auto get_outcome = [&](Change change) -> const Outcome& {
        return outcomes_.at(set.remove_change(change));
      };
      std::erase_if(changes, [&](Change change) { return !is_as_good(get_outcome(change), best); });
      if (changes.empty()) {
        return set;
      }
      std::ranges::stable_sort(changes, ranks_before, get_outcome);
      set = set.remove_change(*std::ranges::max_element(
          changes, {}, [](Change change) { return get_traits(change).is_equipment; }));
    }
  }

  ChangeSet candidates_;
  const Evaluator& evaluator_;
  std::map<ChangeSet, Outcome> outcomes_;
};

}  // namespace

bool Outcome::meets_goal() const { return is_safe() && proved_share >= score_limits::kGoalShare; }

bool SearchResult::meets_goal() const {
  return std::ranges::all_of(confirmations, &Outcome::meets_goal);
}

bool ranks_before(const Outcome& left, const Outcome& right) {
  const auto get_order = [](const Outcome& outcome) {
    return std::tuple(!outcome.is_safe(), !outcome.meets_goal(),
                      -std::floor(outcome.proved_share / kShareResolution), get_width_us(outcome));
  };
  return get_order(left) < get_order(right);
}

SearchResult search_changes(ChangeSet candidates, const Evaluator& evaluator) {
  return ChangeSearch(candidates, evaluator).run_search();
}

}  // namespace curlew::advise
