#pragma once

#include <filesystem>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "audit/clock_step_index.h"
#include "audit/contradiction_finder.h"
#include "audit/counter_jump_index.h"
#include "audit/restamper.h"
#include "audit/stamp_refiner.h"
#include "audit/value_range.h"
#include "history/history_reader.h"

namespace curlew {

enum class ValueKind : std::uint8_t { kCounter, kSystemTime, kServedTime };

struct HistorySelection {
  std::filesystem::path state_directory;
  ValueKind value_kind = ValueKind::kSystemTime;
  /// The default is every boot of the machine that wrote the newest block. Counter values repeat in
  /// every boot, so for them the default requires a history of one boot.
  std::optional<std::string> boot_id;
  /// As for SystemTimeRestamper.
  std::optional<std::uint32_t> max_slew_ppm;
  /// The least history that is read for a value. Each extent takes 40 bytes of memory.
  std::size_t extent_size = std::size_t{1} << 20;
  /// Cancels create_index().
  std::stop_token stop_token;
  /// More state directories of the same host, such as backups and archives.
  std::vector<std::filesystem::path> other_state_directories;
  /// Whether intervals stay as the host served them, without refinement.
  bool keeps_served_bounds = false;
};

/// A history that was read once, for its contradictions and for the values that each of its extents
/// affects. A restamper then needs only the extents of its range. Thread-safe.
class IndexedHistory {
 public:
  struct Extent {
    HistoryExtent location;
    ValueRange values;
  };

  [[nodiscard]] static Result<IndexedHistory> create_index(HistorySelection selection);

  /// Each requires its ValueKind. They fail if a file that `range` needs is no longer readable.
  [[nodiscard]] Result<Restamper> load_counters(ValueRange range) const;
  [[nodiscard]] Result<SystemTimeRestamper> load_system_times(ValueRange range) const;
  /// Also requires that HistorySelection::keeps_served_bounds is false.
  [[nodiscard]] Result<StampRefiner> load_stamps(ValueRange range) const;

  [[nodiscard]] ValueKind get_value_kind() const { return selection_.value_kind; }
  [[nodiscard]] const std::vector<Extent>& get_extents() const { return extents_; }
  /// Has the contradictions of all boots of the machine.
  [[nodiscard]] const ContradictionFinder& get_contradiction_finder() const { return finder_; }
  /// Is empty for counter values.
  [[nodiscard]] const ClockStepIndex& get_clock_steps() const { return clock_steps_; }
  /// Is empty for system times.
  [[nodiscard]] const CounterJumpIndex& get_counter_jumps() const { return counter_jumps_; }
  /// Of the last selected block.
  [[nodiscard]] const std::string& get_host_name() const { return host_name_; }
  [[nodiscard]] const std::vector<std::string>& get_defects() const { return defects_; }

 private:
  IndexedHistory(HistorySelection selection, const std::vector<HistoryFile>& files);
  [[nodiscard]] static Result<IndexedHistory> index_files(
      HistorySelection selection, const std::vector<HistoryFile>& files,
      std::span<const std::filesystem::path> state_directories);

  [[nodiscard]] bool is_selected(const HistoryBlock& block) const;
  void add_to_extents(const HistoryExtent& location, const ValueRange& values);
  /// Returns the values whose records can affect the refined limits in `range`.
  [[nodiscard]] ValueRange find_refinement_context(ValueRange range) const;
  template <typename AnyRestamper>
  [[nodiscard]] Result<AnyRestamper> load_range(ValueRange range, AnyRestamper restamper) const;

  HistorySelection selection_;
  /// The extents point to its elements.
  std::shared_ptr<const std::vector<HistoryFile>> files_;
  FirstEstimates first_estimates_;
  std::string machine_id_;
  std::vector<Extent> extents_;
  ContradictionFinder finder_;
  std::shared_ptr<const PeriodSet> unrefined_periods_;
  std::uint64_t max_ticks_per_second_ = 0;
  ClockStepIndex clock_steps_;
  CounterJumpIndex counter_jumps_;
  std::string host_name_;
  std::vector<std::string> defects_;
};

}  // namespace curlew
