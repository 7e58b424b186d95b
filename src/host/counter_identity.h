#pragma once

#include <cstdint>
#include <string>

#include "common/field_codec.h"

namespace curlew {

/// A raw value of the host's counter.
using CounterTicks = std::uint64_t;

/// Identifies an oscillator, and one uninterrupted run of its counter.
struct CounterIdentity {
  std::string machine_id;
  /// An empty value matches no boot.
  std::string boot_id;
  /// Name of the counter source, such as "tsc". A saved rate applies to one source only.
  std::string source_name;
  std::uint64_t nominal_ticks_per_second = 1'000'000'000;

  bool operator==(const CounterIdentity&) const = default;
};

void visit_fields(MaybeConst<CounterIdentity> auto& identity, auto& visitor) {
  visitor(identity.machine_id, identity.boot_id, identity.source_name,
          identity.nominal_ticks_per_second);
}

void decode_field(CounterIdentity& identity, auto& decoder) {
  visit_fields(identity, decoder);
  decoder.get_reader().require_valid(identity.nominal_ticks_per_second != 0);
}

}  // namespace curlew
