#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/byte_stream.h"
#include "estimator/bound/exchange_log.h"
#include "estimator/bound/source_monitor.h"

namespace curlew {

/// The bound's part of the calibration. docs/reference/calibration-file.md specifies it.
struct SavedBound {
  /// Returns the counter value of the last vote.
  [[nodiscard]] CounterTime get_counter() const {
    return log.rounds.empty() ? log.start : log.rounds.back().counter;
  }

  /// Its open round is not saved.
  ExchangeLog log;
  /// By server index.
  std::vector<SavedSource> sources;
  /// The one of the last vote. Versions 2 to 5 have none.
  std::optional<EarlierEnvelope> last_envelope;
  /// The last interval before a recent contradiction.
  std::optional<BoundSnapshot> previous_bound;
};

void write_saved_bound(ByteWriter& writer, const std::optional<SavedBound>& saved);

/// Accepts any bytes, and fails `reader` if a value is outside the range that a replay supports.
/// Returns std::nullopt then, if there was no bound, and for version 1, whose bound can be wrong.
[[nodiscard]] std::optional<SavedBound> read_saved_bound(ByteReader& reader,
                                                         std::uint32_t format_version);

}  // namespace curlew
