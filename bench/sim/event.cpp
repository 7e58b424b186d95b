#include "bench/sim/event.h"

#include <algorithm>

namespace curlew::sim {

bool selects_index(const std::vector<std::size_t>& selector, std::size_t index) {
  return selector.empty() || std::ranges::find(selector, index) != selector.end();
}

const DelayPlacement* Event::find_placement() const {
  return std::visit(
      [](const auto& fields) -> const DelayPlacement* {
        if constexpr (requires { fields.placement; }) {
          return &fields.placement;
        }
        return nullptr;
      },
      effect);
}

bool Event::selects_site(std::size_t site_index) const {
  return selects_index(site_indexes, site_index);
}

bool Event::selects_server(std::size_t server_index) const {
  return selects_index(server_indexes, server_index);
}

TimeSpan Event::get_occurrence(std::size_t index) const {
  const ScenarioTime start = at + every.value_or(Duration{}) * static_cast<std::int64_t>(index);
  return {start, duration ? start + *duration : kNever};
}

std::size_t Event::count_started_occurrences(ScenarioTime time) const {
  if (time < at) {
    return 0;
  }
  return every ? std::min<std::size_t>(count, (time - at) / *every + 1) : 1;
}

}  // namespace curlew::sim
