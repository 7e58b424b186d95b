#pragma once

#include <cstdint>
#include <memory_resource>
#include <vector>

#include "curlew/reading.h"

namespace curlew::stamp_format {

/// Leaves new words uninitialized, so that a decoder writes each one once.
template <typename Word>
struct UninitializedAllocator : std::pmr::polymorphic_allocator<Word> {
  using std::pmr::polymorphic_allocator<Word>::polymorphic_allocator;
  using std::pmr::polymorphic_allocator<Word>::construct;

  void construct(Word* /*word*/) {}
  [[nodiscard]] UninitializedAllocator select_on_container_copy_construction() const { return {}; }
};

/// Synchronized events in time order, in 8 bytes each, or 16 unless their identifiers have a
/// constant step. The merge of thousands of files is limited by memory traffic, so it keeps its
/// decoded events in this form.
///
/// An event's first word has three unsigned offsets from the members below: the time in bits 0 to
/// 30, the distance to the early end in bits 32 to 47, and that to the late end in bits 48 to 63.
/// The distances are below 2^32, and the offsets of both are in [0x4000, 0xc000).
struct PackedEvents {
  static constexpr std::uint64_t kTimeMask = 0x7fff'ffff;
  static constexpr std::uint64_t kUncertainBit = 0x8000'0000;
  static constexpr unsigned kEarliestShift = 32;
  static constexpr unsigned kLatestShift = 48;
  static constexpr std::uint64_t kDistanceMask = 0xffff;
  /// The first event's offset of both distances, which lets them fall as well as rise.
  static constexpr std::uint64_t kInitialOffset = 0x8000;
  static constexpr std::uint64_t kMinOffset = 0x4000;

  using Words = std::vector<std::uint64_t, UninitializedAllocator<std::uint64_t>>;

  /// All arithmetic is modulo 2^64.
  struct Base {
    std::uint64_t time_ns = 0;
    std::uint64_t earliest_distance_ns = 0;
    std::uint64_t latest_distance_ns = 0;

    [[nodiscard]] std::int64_t get_time_ns(std::uint64_t word) const {
      return static_cast<std::int64_t>(time_ns + (word & kTimeMask));
    }
    [[nodiscard]] Stamp get_stamp(std::uint64_t word) const {
      const std::uint64_t time = time_ns + (word & kTimeMask);
      return {static_cast<std::int64_t>(time),
              static_cast<std::int64_t>(time - earliest_distance_ns -
                                        (word >> kEarliestShift & kDistanceMask)),
              static_cast<std::int64_t>(time + latest_distance_ns + (word >> kLatestShift))};
    }
  };

  [[nodiscard]] std::size_t get_count() const { return words.size() >> (has_id_words ? 1 : 0); }
  [[nodiscard]] const std::uint64_t* get_words(std::size_t index) const {
    return words.data() + (index << (has_id_words ? 1 : 0));
  }
  [[nodiscard]] std::int64_t get_time_ns(std::size_t index) const {
    return base.get_time_ns(*get_words(index));
  }
  [[nodiscard]] Stamp get_stamp(std::size_t index) const {
    return base.get_stamp(*get_words(index));
  }
  [[nodiscard]] std::uint64_t get_event_id(std::size_t index) const {
    return has_id_words ? get_words(index)[1] : first_id + index * id_step;
  }

  Base base;
  std::uint64_t first_id = 0;
  std::uint64_t id_step = 0;
  bool has_id_words = false;  ///< Each event has a second word, which is its identifier.
  Words words;
};

}  // namespace curlew::stamp_format
