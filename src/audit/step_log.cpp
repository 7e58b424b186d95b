#include "audit/step_log.h"

#include <cmath>
#include <utility>

namespace curlew {

void StepLog::add_step(ServerStep step) {
  ServerStep* const last = open_indexes_.empty() ? nullptr : &steps_[open_indexes_.back()];
  if (last != nullptr && last->uncertainty_ns && step.uncertainty_ns &&
      *last->uncertainty_ns + *step.uncertainty_ns <= max_uncertainty_ns_ &&
      std::abs(last->size_ns + step.size_ns) <= *last->uncertainty_ns + *step.uncertainty_ns) {
    last->partner_index = steps_.size();
    step.partner_index = open_indexes_.back();
    last->doubted_period = {};
    step.doubted_period = {last->get_shifted_interval().begin - kDetectionDelay, step.interval.end};
    open_indexes_.pop_back();
  } else {
    step.doubted_period = {kAllTime.begin, step.interval.end};
    open_indexes_.push_back(steps_.size());
  }
  steps_.push_back(std::move(step));
}

void StepLog::append_steps(const StepLog& other, bool includes_unpaired) {
  for (std::size_t index = 0; index < other.steps_.size(); ++index) {
    const ServerStep& step = other.steps_[index];
    if (step.partner_index > index) {
      const std::size_t first_index = steps_.size();
      steps_.emplace_back(step).partner_index = first_index + 1;
      steps_.emplace_back(other.steps_[step.partner_index.value_or(0)]).partner_index = first_index;
    } else if (!step.partner_index && includes_unpaired) {
      add_step(step);
    }
  }
}

}  // namespace curlew
