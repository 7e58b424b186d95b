#pragma once

#include <future>
#include <system_error>
#include <thread>
#include <utility>

#include "common/result.h"
#include "platform/worker.h"

namespace curlew {

/// Returns the result of a blocking call without a timeout, such as getaddrinfo. A call that misses
/// `deadline` ends on a thread of its own, so `function` must own its data.
template <typename Function>
[[nodiscard]] Result<std::invoke_result_t<Function>> call_until(SteadyTime deadline,
                                                                Function function) {
  std::packaged_task task(std::move(function));
  auto result = task.get_future();
  try {
    std::thread(std::move(task)).detach();
  } catch (const std::system_error& error) {
    return make_failure("{}", error.what());
  }
  if (result.wait_until(deadline) != std::future_status::ready) {
    return make_failure("timed out");
  }
  return result.get();
}

}  // namespace curlew
