#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

namespace curlew {

/// States that the quantity `name` is at most `max_value`. A plain fact has only its name.
struct ExchangeTerm {
  std::string name;
  std::int64_t max_value = 0;

  bool operator==(const ExchangeTerm&) const = default;
};

/// Returns whether each of `conclusions` follows from one of `premises`.
[[nodiscard]] inline bool implies_terms(const std::vector<ExchangeTerm>& premises,
                                        const std::vector<ExchangeTerm>& conclusions) {
  return std::ranges::all_of(conclusions, [&premises](const ExchangeTerm& conclusion) {
    return std::ranges::any_of(premises, [&conclusion](const ExchangeTerm& premise) {
      return premise.name == conclusion.name && premise.max_value <= conclusion.max_value;
    });
  });
}

/// The settings of one server that leave no trace in its exchanges, so that no replay can apply
/// them afterward. Calibrations store the names, so a new name discards the saved exchanges.
struct ExchangeTerms {
  /// What each exchange was verified to satisfy, such as a key's MAC.
  std::vector<ExchangeTerm> checks;
  /// What each exchange's timestamps rest on without verification, such as `max_slew_ppm`.
  std::vector<ExchangeTerm> assumptions;

  /// Returns whether an exchange that was gathered under `previous` is valid under these terms.
  [[nodiscard]] bool admits_exchanges_of(const ExchangeTerms& previous) const {
    return implies_terms(previous.checks, checks) &&
           implies_terms(assumptions, previous.assumptions);
  }

  bool operator==(const ExchangeTerms&) const = default;
};

}  // namespace curlew
