#pragma once

#include <array>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "audit/indexed_history.h"
#include "common/result.h"

namespace curlew {

/// The history of one host, loaded one window of system time at a time. Thread-safe.
class HostHistory {
 public:
  /// Converts the system times in [first_ns, last_ns].
  struct Window {
    std::int64_t first_ns;
    std::int64_t last_ns;
    SystemTimeRestamper restamper;
    const ContradictionFinder* contradiction_finder;

    /// As that of `restamper`, but gives no time that later evidence puts in doubt.
    [[nodiscard]] Reading convert_system_time(std::int64_t time_ns, std::uint32_t resolution_ns,
                                              SystemTimeRestamper::Cursor& cursor) const {
      return contradiction_finder->filter_reading(
          restamper.convert_system_time(UnixTime{Duration{time_ns}}, resolution_ns, cursor));
    }

    [[nodiscard]] bool contains_time(std::int64_t time_ns) const {
      return first_ns <= time_ns && time_ns <= last_ns;
    }
  };

  /// Does no I/O.
  HostHistory(std::filesystem::path state_directory, std::optional<std::uint32_t> max_slew_ppm)
      : state_directory_(std::move(state_directory)), max_slew_ppm_(max_slew_ppm) {}

  /// Returns a window that contains `time_ns`, which is not negative. Unless it is one of the last
  /// two, this loads about `duration` of history. The first call also reads all of it.
  [[nodiscard]] Result<std::shared_ptr<const Window>> load_window(std::int64_t time_ns,
                                                                  Duration duration);

  /// Returns true time minus system time at the last clock sample up to `time_ns` that converts, or
  /// 0 without one. `window` contains `time_ns`. May load earlier windows.
  [[nodiscard]] Result<std::int64_t> find_last_correction(std::int64_t time_ns,
                                                          const Window& window);

  [[nodiscard]] const std::filesystem::path& get_state_directory() const {
    return state_directory_;
  }
  /// These three require a successful load_window().
  [[nodiscard]] const std::string& get_host_name() const { return history_->get_host_name(); }
  [[nodiscard]] const ClockStepIndex& get_clock_steps() const {
    return history_->get_clock_steps();
  }
  /// Returns the defects of the history files, to the first caller only.
  [[nodiscard]] std::vector<std::string> take_defects();

 private:
  std::filesystem::path state_directory_;
  std::optional<std::uint32_t> max_slew_ppm_;
  std::mutex mutex_;
  std::array<std::shared_ptr<const Window>, 2> windows_;  ///< The most recently used is first.
  std::optional<IndexedHistory> history_;
  bool has_reported_defects_ = false;
  std::mutex correction_mutex_;  ///< Guards `corrections_ns_`. Acquired before `mutex_`.
  /// The last correction before a window, by its `first_ns`.
  std::map<std::int64_t, std::int64_t> corrections_ns_;
};

}  // namespace curlew
