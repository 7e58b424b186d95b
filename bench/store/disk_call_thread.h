#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>

#include "common/result.h"
#include "common/units.h"

namespace curlew {

/// How long a call may be blocked without using any CPU time. A long read of a working disk uses
/// some all along.
struct StallTimeouts {
  Duration before_stop = Duration::max();
  Duration after_stop = Duration::max();  ///< Applies once a stop is requested.
};

/// For a store that the command can do without. It equals the timeout of a PostgreSQL server.
inline constexpr Duration kOptionalStoreTimeout = std::chrono::seconds{10};
inline constexpr Duration kRequiredStoreTimeout = std::chrono::seconds{60};

/// Runs the calls that access one file, which block for as long as its disk stalls. The caller
/// abandons a stalled call, so a call must own everything that it uses. Not thread-safe.
class DiskCallThread {
 public:
  DiskCallThread(std::string file_name, std::stop_token stop_token);
  ~DiskCallThread();

  /// Fails if the call stalls, and from then on. It also fails at once while another thread's call
  /// for `file_name` has been stalled for kOptionalStoreTimeout.
  template <typename Call, typename Outcome = std::invoke_result_t<Call&>>
  [[nodiscard]] Outcome run_call(Call call, const StallTimeouts& timeouts) {
    auto outcome = std::make_shared<std::optional<Outcome>>();
    CURLEW_RETURN_IF_ERROR(
        run_task([outcome, call = std::move(call)] { outcome->emplace(call()); }, timeouts));
    return std::move(**outcome);
  }

  /// Runs `task` last, even after a stall, in which case it does not wait.
  void finish_calls(std::function<void()> task, const StallTimeouts& timeouts);

 private:
  struct State;

  Result<> run_task(std::function<void()> task, const StallTimeouts& timeouts);
  void enqueue_task(std::function<void()> task);
  Result<> wait_for_tasks(const StallTimeouts& timeouts);

  std::string file_name_;
  std::stop_token stop_token_;
  std::shared_ptr<State> state_;
  bool is_abandoned_ = false;
  std::jthread thread_;
};

}  // namespace curlew
