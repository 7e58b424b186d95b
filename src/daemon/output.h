#pragma once

#include <string>

#include "client/clock_sample.h"
#include "daemon/log.h"
#include "host/counter_identity.h"
#include "host/host_observer.h"

namespace curlew {

/// An optional consumer of the host's events. It never blocks, and its errors never affect time.
class Output : public HostObserver {
 public:
  /// `name` is the output's configuration key.
  Output(Log& log, std::string name) : error_tracker_(log, std::move(name)) {}

  /// Called about once a second and after each change of state.
  virtual void handle_status(const HostStatus& status, CounterTicks now) = 0;

  /// Called as soon as the kernel reports that the system clock was set, `step_count` times.
  virtual void handle_clock_steps(std::size_t /*step_count*/) {}

  /// Called when the clock page is restored. It may have been missing throughout `range`.
  virtual void handle_missing_page(const CounterRange& /*range*/) {}

  /// Writes what is buffered. Returns false if a write is still running at `deadline`.
  [[nodiscard]] virtual bool finish_writing(SteadyTime /*deadline*/) { return true; }

  [[nodiscard]] const std::string& get_error() const { return error_tracker_.get_error(); }

 protected:
  void record_result(const Result<>& result) { error_tracker_.record_result(result); }

  /// Runs `write` on `worker`, and records its result from a completion.
  void start_write(Worker& worker, CompletionQueue& completions, std::function<Result<>()> write) {
    const Result<> posted = worker.post_task([this, &completions, write = std::move(write)] {
      completions.post_completion([this, result = write()] { record_result(result); });
    });
    if (!posted) {
      record_result(posted);
    }
  }

 private:
  ErrorTracker error_tracker_;
};

}  // namespace curlew
