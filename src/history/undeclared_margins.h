#pragma once

#include <optional>

#include "history/history_block.h"
#include "host/host_observer.h"

namespace curlew {

/// Returns the margins with which every answer of `span` contains `bound`. Returns nothing if it
/// has no answer, if `bound` is later than its start, or if a margin exceeds 32 bits.
/// `ticks_per_second` is the page's nominal frequency.
[[nodiscard]] std::optional<UndeclaredMargins> compute_undeclared_margins(
    const ServedSpan& span, const UndeclaredBound& bound, std::uint64_t ticks_per_second);

}  // namespace curlew
