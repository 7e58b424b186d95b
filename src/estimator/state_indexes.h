#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <vector>

namespace curlew {

/// For each configured server, the index of its state in an earlier list; unset if it has none.
using StateIndexes = std::vector<std::optional<std::size_t>>;

/// Returns an element of `states` for each of `server_count` servers, or a new one for a server
/// without state.
template <typename Value>
[[nodiscard]] std::vector<Value> select_states(const std::vector<Value>& states,
                                               const StateIndexes& state_indexes,
                                               std::size_t server_count) {
  std::vector<Value> values(server_count);
  for (std::size_t index = 0; index < std::min(server_count, state_indexes.size()); ++index) {
    if (const auto state_index = state_indexes[index];
        state_index && *state_index < states.size()) {
      values[index] = states[*state_index];
    }
  }
  return values;
}

}  // namespace curlew
