#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "curlew/reading.h"
#include "stream/estimate_kind.h"

namespace curlew {

/// Without text or an estimate, this has the layout of a record of the binary output.
struct StampedEvent {
  static constexpr std::size_t kMaxTextSize = (std::size_t{1} << 23) - 1;
  static constexpr std::uint32_t kMaxSourceCount = 1U << 19;
  static constexpr std::uint32_t kMaxInterfaceCount = 1U << 12;
  // In get_attribute_bits().
  static constexpr std::uint64_t kUncertainBit = std::uint64_t{1} << 32;
  static constexpr std::uint64_t kSynchronizedBit = std::uint64_t{1} << 40;

  /// `time_ns` is the sort key. For an unsynchronized event it is the estimate or, without one, the
  /// key of its predecessor, and the ends are valid only for EstimateKind::kProved.
  Stamp stamp;
  /// The event identifier, or if `text_size` is not 0, an offset into EventBatch::text.
  std::uint64_t payload;
  /// 0 in a reader's batch. Until OverlapMarker releases the event, a packet's interface index
  /// times kMaxSourceCount is added, because a file's order holds only within one interface.
  std::uint32_t source_index;
  /// The event may be out of true order with another one.
  bool is_uncertain : 1;
  EstimateKind estimate_kind : 7;  ///< kNone for a synchronized event.
  bool is_synchronized : 1;
  std::uint32_t text_size : 23;

  [[nodiscard]] std::int64_t get_time_ns() const { return stamp.time_ns; }

  /// These access all members after `payload` as one word, whose low half is `source_index`.
  [[nodiscard]] std::uint64_t get_attribute_bits() const {
    std::uint64_t bits = 0;
    std::memcpy(&bits, reinterpret_cast<const char*>(this) + offsetof(StampedEvent, source_index),
                sizeof bits);
    return bits;
  }
  void set_attribute_bits(std::uint64_t bits) {
    std::memcpy(reinterpret_cast<char*>(this) + offsetof(StampedEvent, source_index), &bits,
                sizeof bits);
  }

  /// Returns whether get_time_ns() is the event's own time or estimate.
  [[nodiscard]] bool has_own_time() const {
    return is_synchronized || estimate_kind != EstimateKind::kNone;
  }

  /// Returns the part of `source_index` that names the interface.
  [[nodiscard]] std::uint32_t get_interface_bits() const {
    return source_index & ~(kMaxSourceCount - 1);
  }

  // These extend a running extreme by the event's interval, if it has one.
  void raise_latest(std::optional<std::int64_t>& latest_ns) const {
    if (is_synchronized) {
      latest_ns = std::max(latest_ns.value_or(stamp.latest_ns), stamp.latest_ns);
    }
  }
  void lower_earliest(std::optional<std::int64_t>& earliest_ns) const {
    if (is_synchronized) {
      earliest_ns = std::min(earliest_ns.value_or(stamp.earliest_ns), stamp.earliest_ns);
    }
  }
};

/// A projection for the algorithms. GCC does not inline a pointer to a member function.
inline constexpr auto kGetTimeNs = [](const StampedEvent& event) { return event.stamp.time_ns; };

struct EventBatch {
  std::vector<StampedEvent> events;
  /// The carried columns of CSV events, as CSV with a comma before each field. For a packet,
  /// a PacketPrefix and the captured bytes.
  std::string text;
  bool may_have_unsynchronized_events = true;

  [[nodiscard]] std::string_view get_text(const StampedEvent& event) const {
    return event.text_size == 0 ? "" : std::string_view{&text[event.payload], event.text_size};
  }

  [[nodiscard]] std::size_t get_byte_count() const {
    return events.size() * sizeof(StampedEvent) + text.size();
  }
};

}  // namespace curlew
