#pragma once

#include <chrono>
#include <optional>

#include "common/toml_reader.h"
#include "estimator/server_error.h"

namespace curlew {

inline constexpr Duration kMaxHealthyRootDistance = std::chrono::seconds{1};
inline constexpr Duration kMaxHealthyReferenceAge = std::chrono::days{1};

/// Reads the keys of a [[server]] table that qualify its `max_error`, and reports errors in the
/// document. Returns std::nullopt if it has none of them, which is an error only if it has
/// `max_error` and `is_required` is set.
[[nodiscard]] std::optional<HealthyState> read_healthy_state(const TomlValue& table,
                                                             bool is_required);

}  // namespace curlew
