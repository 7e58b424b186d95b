#pragma once

#include <span>

#include "common/result.h"
#include "estimator/server_error.h"

namespace curlew {

/// Proposes the state for a server's `max_error` from its `replies`, in the order of arrival. It
/// assumes that the server was healthy, and fails with the cause if the replies do not show that.
[[nodiscard]] Result<HealthyState> propose_healthy_state(std::span<const AdvertisedError> replies);

}  // namespace curlew
