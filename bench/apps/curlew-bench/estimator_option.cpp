#include "bench/apps/curlew-bench/estimator_option.h"

#include <map>
#include <vector>

#include "bench/reference/reference_estimators.h"
#include "bench/simulate/scenario_description.h"

namespace curlew {
namespace {

std::map<std::string, EstimatorFunction> list_estimators() {
  return {{kProductionEstimatorName, make_feed_forward_estimator},
          {"mean", make_mean_estimator},
          {"radclock", make_radclock_estimator},
          {"rfc5905", make_rfc5905_estimator}};
}

}  // namespace

void add_estimator_option(Command& command, std::string& name) {
  std::vector<std::string> names;
  for (const auto& entry : list_estimators()) {
    names.push_back(entry.first);
  }
  name = kProductionEstimatorName;
  command.add_option("--estimator", name, "Estimator that the hosts run").set_choices(names);
}

void select_estimator(const std::string& name, SimulationOptions& options) {
  options.make_estimator = list_estimators().at(name);
}

}  // namespace curlew
