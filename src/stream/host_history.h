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
#include "stream/clock_corrections.h"
#include "stream/merge_options.h"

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
    /// Guarded by `correction_mutex_`, and loaded when a time first needs it.
    mutable std::optional<ClockCorrections> corrections;

    /// As that of `restamper`, but gives no time that later evidence puts in doubt.
    [[nodiscard]] Reading convert_system_time(std::int64_t time_ns, std::uint32_t resolution_ns,
                                              SystemTimeRestamper::Cursor& cursor) const {
      return contradiction_finder->filter_reading(
          restamper.convert_system_time(UnixTime{Duration{time_ns}}, resolution_ns, cursor));
    }

    /// For a time whose answer is unsynchronized.
    [[nodiscard]] RecordedTime estimate_system_time(std::int64_t time_ns,
                                                    std::uint32_t resolution_ns,
                                                    SystemTimeRestamper::Cursor& cursor) const {
      return contradiction_finder->filter_recorded_time(
          restamper.estimate_system_time(UnixTime{Duration{time_ns}}, resolution_ns, cursor));
    }

    [[nodiscard]] bool contains_time(std::int64_t time_ns) const {
      return first_ns <= time_ns && time_ns <= last_ns;
    }
  };

  /// Does no I/O.
  HostHistory(std::filesystem::path state_directory, const MergeOptions& options)
      : selection_{.state_directory = std::move(state_directory),
                   .max_slew_ppm = options.max_slew_ppm,
                   .keeps_served_bounds = options.keeps_served_bounds} {}

  /// Returns a window that contains `time_ns`, which is not negative. Unless it is one of the last
  /// two, this loads about `duration` of history. The first call also reads all of it.
  [[nodiscard]] Result<std::shared_ptr<const Window>> load_window(std::int64_t time_ns,
                                                                  Duration duration);

  /// Returns the history of the served times in `range`, and keeps up to `max_count` results for
  /// the host's other inputs. Ranges are equal or disjoint. The first call also reads all of it.
  [[nodiscard]] Result<std::shared_ptr<const StampRefiner>> load_stamps(ValueRange range,
                                                                        std::size_t max_count);

  /// As ClockCorrections::find_correction(). `window` contains `time_ns`. May read the history
  /// before and after it.
  [[nodiscard]] Result<ClockCorrection> find_correction(std::int64_t time_ns, const Window& window);

  [[nodiscard]] const std::filesystem::path& get_state_directory() const {
    return selection_.state_directory;
  }
  /// These two require a successful load_stamps().
  [[nodiscard]] const std::string& get_stamp_host_name() const {
    return (*stamp_index_)->get_host_name();
  }
  [[nodiscard]] const ContradictionFinder& get_stamp_contradictions() const {
    return (*stamp_index_)->get_contradiction_finder();
  }
  /// These three require a successful load_window().
  [[nodiscard]] const std::string& get_host_name() const { return history_->get_host_name(); }
  [[nodiscard]] const ClockStepIndex& get_clock_steps() const {
    return history_->get_clock_steps();
  }
  /// Returns the defects of the history files, to the first caller only.
  [[nodiscard]] std::vector<std::string> take_defects();

 private:
  /// Requires `mutex_`.
  Result<std::shared_ptr<const Window>> read_window(std::int64_t time_ns, Duration duration);
  /// Adds the samples that follow `window` if `is_later`, or else those that precede it, until one
  /// has a correction or is from a second boot.
  Result<> add_neighbor_samples(const Window& window, bool is_later,
                                std::vector<ClockCorrections::Sample>& samples);

  HistorySelection selection_;
  std::mutex mutex_;
  std::array<std::shared_ptr<const Window>, 2> windows_;  ///< The most recently used is first.
  std::optional<IndexedHistory> history_;
  std::optional<Result<IndexedHistory>> stamp_index_;
  std::map<std::int64_t, std::shared_ptr<const StampRefiner>> stamp_refiners_by_first_ns_;
  bool has_reported_defects_ = false;
  std::mutex correction_mutex_;  ///< Acquired before `mutex_`.
};

}  // namespace curlew
