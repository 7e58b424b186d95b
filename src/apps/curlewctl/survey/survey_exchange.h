#pragma once

#include <cstdint>

#include "estimator/exchange.h"

namespace curlew {

/// An exchange of a train: a few requests from one source port, each sent on the previous reply.
/// The counter is CLOCK_MONOTONIC_RAW.
struct SurveyExchange : Exchange {
  /// Both count from 0 for each server.
  std::uint32_t train_index = 0;
  std::uint32_t port_index = 0;
};

}  // namespace curlew
