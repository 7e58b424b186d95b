#pragma once

#include <span>
#include <vector>

#include "stream/packed_queue.h"

namespace curlew {

/// Consecutive settled events of one file, with random access. It is not empty.
class SettledRun {
 public:
  SettledRun(const EventRun& events, std::uint32_t file_index);

  [[nodiscard]] const EventRun& get_events() const { return events_; }
  [[nodiscard]] std::uint32_t get_file_index() const { return file_index_; }
  [[nodiscard]] std::uint32_t get_count() const { return count_; }
  [[nodiscard]] bool is_packed() const { return event_size_ != sizeof(StampedEvent); }
  [[nodiscard]] std::int64_t get_first_time_ns() const { return first_time_ns_; }
  [[nodiscard]] std::int64_t get_last_time_ns() const { return last_time_ns_; }

  [[nodiscard]] const std::uint64_t* get_words(std::size_t index) const {
    return reinterpret_cast<const std::uint64_t*>(events_.next + index * event_size_);
  }
  [[nodiscard]] std::int64_t get_time_ns(std::size_t index) const {
    return is_packed() ? events_.base.get_time_ns(*get_words(index))
                       : get_unpacked_event(index).get_time_ns();
  }
  [[nodiscard]] std::uint64_t get_event_id(std::size_t index) const {
    return events_.layout == EventRun::Layout::kPacked ? events_.next_id + index * events_.id_step
           : is_packed()                               ? get_words(index)[1]
                                                       : get_unpacked_event(index).payload;
  }
  /// The result's `source_index` is the file's index.
  [[nodiscard]] StampedEvent get_event(std::size_t index) const {
    StampedEvent event;
    if (is_packed()) {
      const std::uint64_t word = *get_words(index);
      const bool is_uncertain = (word & stamp_format::PackedEvents::kUncertainBit) != 0;
      event.stamp = events_.base.get_stamp(word);
      event.payload = get_event_id(index);
      event.set_attribute_bits(file_index_ | StampedEvent::kSynchronizedBit |
                               (is_uncertain ? StampedEvent::kUncertainBit : 0));
    } else {
      event = get_unpacked_event(index);
      event.source_index = file_index_;
    }
    return event;
  }
  /// Returns the number of events with times up to `time_ns`. The cost is logarithmic in its
  /// distance from `hint_index`, which is below get_count().
  [[nodiscard]] std::uint32_t count_events_until(std::int64_t time_ns,
                                                 std::uint32_t hint_index) const;

 private:
  [[nodiscard]] const StampedEvent& get_unpacked_event(std::size_t index) const {
    return reinterpret_cast<const StampedEvent*>(events_.next)[index];
  }

  EventRun events_;
  std::uint32_t file_index_;
  std::uint32_t count_;
  std::uint32_t event_size_;
  std::int64_t first_time_ns_;
  std::int64_t last_time_ns_;
};

// The functions below take runs in the order of their files, and of each file's events. The merged
// order is therefore by time, then run, then index.

/// A point in the merged order: for each run, the number of its events before the point.
using RunPositions = std::vector<std::uint32_t>;

/// Counts the events before `time_ns`, and those at it in the files up to `file_index`.
[[nodiscard]] std::uint64_t count_leading_events(std::span<const SettledRun> runs,
                                                 std::int64_t time_ns, std::uint32_t file_index);

/// Returns the point after the first `rank` events. `runs` have at least that many. The search
/// is fastest if `hint_count` events are evenly spaced up to `hint_ns`.
[[nodiscard]] RunPositions find_rank(std::span<const SettledRun> runs, std::uint64_t rank,
                                     std::int64_t hint_ns, std::uint64_t hint_count);

}  // namespace curlew
