#include "stream/clock_corrections.h"

#include <algorithm>

namespace curlew {

ClockCorrections::ClockCorrections(std::vector<Sample> samples) : samples_(std::move(samples)) {
  std::ranges::stable_sort(samples_, {}, &Sample::system_time_ns);
  for (std::size_t index = 0; index < samples_.size(); ++index) {
    if (samples_[index].correction_ns) {
      corrected_indices_[samples_[index].boot_id_hash].push_back(index);
    }
  }
}

ClockCorrection ClockCorrections::find_correction(std::int64_t time_ns) const {
  const std::size_t next_index =
      std::ranges::lower_bound(samples_, time_ns, {}, &Sample::system_time_ns) - samples_.begin();
  const Sample* sample = next_index > 0 ? &samples_[next_index - 1] : nullptr;
  ClockCorrection result{.first_ns = sample != nullptr ? sample->system_time_ns + 1 : INT64_MIN,
                         .last_ns = INT64_MAX};
  // Between two boots' samples, the later boot has the times from its start on.
  if (next_index < samples_.size()) {
    const Sample& next = samples_[next_index];
    if (time_ns >= next.boot_time_ns) {
      sample = &next;
      result.first_ns = std::max(result.first_ns, next.boot_time_ns);
    }
    result.last_ns =
        std::min(next.system_time_ns, sample == &next ? INT64_MAX : next.boot_time_ns - 1);
  }
  if (const auto boot = sample != nullptr ? corrected_indices_.find(sample->boot_id_hash)
                                          : corrected_indices_.end();
      boot != corrected_indices_.end()) {
    const std::vector<std::size_t>& indices = boot->second;
    const auto later = std::ranges::lower_bound(indices, next_index);
    result.offset_ns =
        samples_[later != indices.end() ? *later : indices.back()].correction_ns.value_or(0);
  }
  return result;
}

}  // namespace curlew
