#pragma once

#include <cmath>
#include <concepts>

#include "common/field_codec.h"
#include "estimator/point/exchange_store.h"

namespace curlew::point {

[[nodiscard]] bool is_supported_number(StoredNumber auto value) {
  return std::abs(static_cast<double>(value)) < to_nanoseconds(kTimestampLimit);
}

/// The encoding of the local clock's state, and of state that is relative to it.
struct SavedEstimateFormat : FixedWidthFormat {
  static constexpr std::size_t kMaxElementCount = ExchangeStore::kMaxBlockCount;

  /// Saturates below the decoder's limit, which the variance of a liar's delays can exceed.
  template <StoredNumber Value>
  static void write_number(auto& writer, Value value) {
    if constexpr (std::floating_point<Value>) {
      constexpr auto kLimit = static_cast<Value>(kTimestampLimit.count()) / 2;
      value = std::abs(value) < kLimit ? value : std::copysign(kLimit, value);
    }
    FixedWidthFormat::write_number(writer, value);
  }

  template <StoredNumber Value>
  static void read_number(ByteReader& reader, Value& value) {
    FixedWidthFormat::read_number(reader, value);
    reader.require_valid(is_supported_number(value));
  }
};

}  // namespace curlew::point
