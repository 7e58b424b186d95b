#pragma once

#include <optional>

#include "stream/identified_input.h"

// What a rotated stamp file shows about the times of its neighbours.

namespace curlew {

/// Returns std::nullopt if the file has no time, or it cannot be read.
[[nodiscard]] std::optional<std::int64_t> find_end_time_ns(const IdentifiedInput& input,
                                                           FileEnd end);

/// Returns the time before which the writer's later files are expected to have no event.
[[nodiscard]] std::int64_t find_successor_begin_ns(const IdentifiedInput& input);

/// Returns the time after which the writer's earlier files are expected to have no event, or
/// std::nullopt if the file has no time.
[[nodiscard]] std::optional<std::int64_t> find_predecessor_end_ns(const IdentifiedInput& input);

/// Returns whether `next`, whose number follows that of `previous` in another source, continues it,
/// as in a directory and its archive after an upgrade or a change of the host name.
[[nodiscard]] bool is_continuation(const IdentifiedInput& previous, const IdentifiedInput& next);

/// Returns whether the series identifiers may be those that 0.6.0 and a later release give one
/// path.
[[nodiscard]] bool is_series_of_other_release(const InputOrigin& left, const InputOrigin& right);

}  // namespace curlew
