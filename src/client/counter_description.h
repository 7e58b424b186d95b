#pragma once

#include <cstdint>

#include "curlew/clock_page.h"

namespace curlew {

/// The counter on which a page's segments are defined.
struct CounterDescription {
  CounterKind kind = CounterKind::kExternal;
  BootId boot_id{};
  std::uint64_t ticks_per_second = 1'000'000'000;  ///< Nominal; at least 20 MHz.

  bool operator==(const CounterDescription&) const = default;
};

[[nodiscard]] constexpr bool is_monotonic_raw(CounterKind kind) {
  return kind == CounterKind::kMonotonicRaw || kind == CounterKind::kNamespacedMonotonicRaw;
}

/// Returns the value of ClockPage::counter_key: FNV-1a with its lowest bit set, so never 0.
[[nodiscard]] constexpr std::uint64_t compute_counter_key(CounterKind kind, const BootId& boot_id) {
  std::uint64_t hash = 0xcbf2'9ce4'8422'2325;
  const auto add_byte = [&hash](std::uint8_t byte) { hash = (hash ^ byte) * 0x100'0000'01b3; };
  add_byte(kClockPageVersion);
  add_byte(static_cast<std::uint8_t>(kind));
  for (const std::uint8_t byte : boot_id) {
    add_byte(byte);
  }
  return hash | 1;
}

}  // namespace curlew
