#pragma once

#include <map>
#include <string>
#include <vector>

#include "bench/advise/change.h"
#include "bench/sim/scenario.h"
#include "common/result.h"

namespace curlew::advise {

/// The network on which the changes are tried.
struct Deployment {
  sim::Scenario scenario;
  /// By link index: what a survey proposed to declare, in place of a share of the link's delay.
  std::map<std::size_t, Duration> surveyed_delays;
  /// What the model assumes because a survey does not measure it.
  std::vector<std::string> assumptions;
};

struct ChangeDescription {
  Change change{};
  /// What the operator does.
  std::string action;
  /// What the proof or the figure then also depends on; may be empty.
  std::string assumption;
};

struct ChangedScenario {
  sim::Scenario scenario;
  std::vector<ChangeDescription> descriptions;
};

/// Returns the scenario with `changes`, exactly as its file would load. No site tolerates fewer
/// liars than before. Fails with the reason if a change alters nothing or the result is invalid.
[[nodiscard]] Result<ChangedScenario> apply_changes(const Deployment& deployment,
                                                    ChangeSet changes);

}  // namespace curlew::advise
