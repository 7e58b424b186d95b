#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "audit/refined_history.h"
#include "audit/value_range.h"
#include "client/system_clock_map.h"
#include "history/history_block.h"

namespace curlew {

/// Finds the counter values whose answers depend on each block of one boot.
class CounterRangeFinder {
 public:
  /// Blocks are added in the order of the history.
  [[nodiscard]] ValueRange add_block(const HistoryBlock& block);

 private:
  std::optional<ServedSpan> last_span_;
};

/// Finds the system times whose answers depend on each block of one machine.
class SystemTimeRangeFinder {
 public:
  /// Blocks are added in the order of the history.
  [[nodiscard]] ValueRange add_block(const HistoryBlock& block);

  /// Returns the last sample so far, if it is from the boot of `block`.
  [[nodiscard]] std::optional<ClockSample> get_previous_sample(const HistoryBlock& block) const {
    return block.counter_identity.boot_id == boot_id_ ? last_sample_ : std::nullopt;
  }

 private:
  std::string boot_id_;
  std::optional<ClockSample> last_sample_;
};

/// The first segment with an estimate in each run of the counter.
class FirstEstimates {
 public:
  /// Blocks are added in the order of the history.
  void add_block(const HistoryBlock& block);
  /// Returns an empty segment if the run has none.
  [[nodiscard]] Segment find_segment(const CounterRunKey& run_key) const;

 private:
  std::vector<std::pair<CounterRunKey, Segment>> segments_;
};

/// Converts recorded counter values of one boot to the answers that the clock page gave for them.
class Restamper {
 public:
  /// Saves the search for a value shortly after the last one. It serves one complete restamper.
  struct Cursor {
    /// Alone answers for the values in [begin_counter, end_counter).
    const Segment* segment = nullptr;
    CounterTicks begin_counter = 0;
    CounterTicks end_counter = 0;
    /// Of the run that served `segment`.
    std::size_t run_index = 0;
    RefinedLimits limits;
    /// Of the span of `segment` in its run.
    std::size_t span_index = 0;
  };

  /// Keeps in memory only the history of the counter values from `min_counter` to `max_counter`.
  Restamper(CounterTicks min_counter, CounterTicks max_counter)
      : min_counter_(min_counter), max_counter_(max_counter) {}

  /// Blocks are added in the order of the history.
  void add_block(const HistoryBlock& block);
  /// Call in place of adding blocks that do not affect the range, by CounterRangeFinder.
  void skip_blocks() { has_skipped_blocks_ = true; }

  /// Returns the index of the run of `block`, which must be the last added one.
  [[nodiscard]] std::size_t get_run_index(const HistoryBlock& block) const;

  /// Returns the status kUnknown if no block covers `counter`, or if readers may have got different
  /// answers for it: the counter restarted and passed it twice, or a deleted page still answered.
  [[nodiscard]] Reading convert_counter(CounterTicks counter) const {
    Cursor cursor;
    return convert_counter(counter, cursor);
  }
  [[nodiscard]] Reading convert_counter(CounterTicks counter, Cursor& cursor) const;

  /// As convert_counter(), but gives an unsynchronized value its estimate and any wide interval. It
  /// has no evidence where the status is kUnknown.
  [[nodiscard]] RecordedTime estimate_counter(CounterTicks counter, Cursor& cursor) const;
  /// Lets estimate_counter() date the values before a run's first estimate. Call after add_block().
  void set_first_estimates(const FirstEstimates& estimates);
  /// Makes the conversions narrow their intervals.
  void set_refined_history(std::shared_ptr<const RefinedHistory> history) {
    refined_history_ = std::move(history);
  }

 private:
  /// What one page file served during one run of the counter.
  struct Run {
    CounterRunKey key;
    ServedSpan last_span;
    /// Sorted by end counter.
    std::deque<ServedSpan> spans;
    /// From the end of `last_span` to this value, the page may have given unrecorded answers.
    CounterTicks unrecorded_end_counter = 0;
    Segment first_estimate;
  };

  Run& select_run(const HistoryBlock& block);
  /// Returns an empty cursor if `counter` has no unique answer. Searches from `previous`.
  [[nodiscard]] Cursor find_segment(CounterTicks counter, const Cursor& previous) const;

  CounterTicks min_counter_;
  CounterTicks max_counter_;
  std::vector<Run> runs_;
  std::shared_ptr<const RefinedHistory> refined_history_;
  bool has_skipped_blocks_ = false;
};

/// Converts times of the system clock to the bounded times of the same instants.
class SystemTimeRestamper {
 public:
  /// As Restamper::Cursor.
  struct Cursor {
    const SystemClockMap* clock_map = nullptr;
    std::uint32_t resolution_ns = 0;
    std::optional<SampleInterval> interval;
    Restamper::Cursor counter_cursor;
    /// Of the run that recorded the last sample of `interval`.
    std::optional<std::size_t> run_index;
    std::size_t boot_id_hash = 0;  ///< The hash_boot_id() of the boot of `clock_map`.
  };

  /// Keeps in memory only the history near the system times from `min_time` to `max_time`.
  /// `max_slew_ppm` is as for SystemTimeConverter::declare_max_slew(), and overrides the recorded
  /// one.
  SystemTimeRestamper(UnixTime min_time, UnixTime max_time,
                      std::optional<std::uint32_t> max_slew_ppm)
      : range_{min_time.time_since_epoch().count(), max_time.time_since_epoch().count()},
        max_slew_ppm_(max_slew_ppm) {}

  /// Blocks of any boots of one machine are added in the order of the history.
  void add_block(const HistoryBlock& block);
  /// Call in place of adding blocks that do not affect the range, by SystemTimeRangeFinder.
  void skip_blocks() { range_finder_ = {}; }

  /// `time` was rounded down to a multiple of `resolution_ns`. Returns the status kUnknown if no
  /// block covers it, or if the system clock may have shown it more than once.
  [[nodiscard]] Reading convert_system_time(UnixTime time, std::uint32_t resolution_ns = 1) const {
    Cursor cursor;
    return convert_system_time(time, resolution_ns, cursor);
  }
  [[nodiscard]] Reading convert_system_time(UnixTime time, std::uint32_t resolution_ns,
                                            Cursor& cursor) const;

  /// As Restamper::estimate_counter(). A range of counter values that makes the bound exceed 1 ms
  /// gives a wide interval too.
  [[nodiscard]] RecordedTime estimate_system_time(UnixTime time, std::uint32_t resolution_ns,
                                                  Cursor& cursor) const;
  void set_first_estimates(const FirstEstimates& estimates);
  void set_refined_history(const std::shared_ptr<const RefinedHistory>& history);

  struct LoadedSample {
    std::int64_t system_time_ns = 0;
    std::int64_t monotonic_time_ns = 0;
    std::size_t boot_id_hash = 0;
  };

  /// Returns the loaded clock samples, in the order of the history.
  [[nodiscard]] const std::vector<LoadedSample>& list_samples() const { return samples_; }

  /// Returns advice for the user if a conversion so far had no answer because of the margin for
  /// slews.
  [[nodiscard]] std::optional<std::string_view> get_slew_warning() const;

 private:
  /// Maps the system time of each sample to the index of the last run that recorded it.
  class SampleRunIndex {
   public:
    void add_sample(std::int64_t time_ns, std::size_t run_index);
    [[nodiscard]] std::optional<std::size_t> find_run_index(std::int64_t time_ns) const;

   private:
    /// Consecutive samples of one run, whose times do not descend.
    struct SampleSequence {
      std::size_t run_index = 0;
      std::vector<std::int64_t> times_ns;
    };
    std::vector<SampleSequence> sequences_;
  };

  struct Boot {
    CounterIdentity identity;
    SystemClockMap clock_map;
    Restamper restamper;
    SampleRunIndex sample_runs;
    std::size_t id_hash = 0;
  };

  /// Updates `cursor`. Returns the boot that showed `time_ns`, or nullptr unless one interval did.
  [[nodiscard]] const Boot* locate_time(std::int64_t time_ns, std::uint32_t resolution_ns,
                                        Cursor& cursor) const;

  ValueRange range_;
  std::vector<LoadedSample> samples_;
  SystemTimeRangeFinder range_finder_;
  bool has_last_sample_ =
      false;  ///< Whether `boots_` has the last sample that `range_finder_` saw.
  std::optional<std::uint32_t> max_slew_ppm_;
  std::vector<Boot> boots_;
  /// Accessed through std::atomic_ref, because threads convert at the same time.
  mutable bool needs_declared_slew_ = false;
};

}  // namespace curlew
