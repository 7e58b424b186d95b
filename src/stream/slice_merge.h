#pragma once

#include <limits>

#include "stamp_format/block_search.h"
#include "stream/slice_reader.h"

// Invariant: a slice has the events, the order and the flags of `curlewctl merge --as-served
// --from --to` for its files, each truncated after its SliceInput::last_header.
//
// That needs, of each file, every block with an event whose sort key is within
// get_slice_margin_ns() of [from_ns, to_ns). Further blocks change no event. BlockHeader's times
// omit counter events, so also pass every block up to the file's last one that has such events, to
// each slice that measure_counter_events() shows them to reach.

namespace curlew {

/// Consecutive blocks of one stamp file of version 3.
struct SliceInput {
  std::string source;  ///< The name of its writer in the output.
  std::string path;    ///< For error messages.
  stamp_format::FileHeader header;
  /// Of the last block of the range, or of any later one. Its totals apply to all the events.
  stamp_format::BlockHeader last_header;
  // Both are boundaries of blocks. The range may be empty.
  std::uint64_t begin_offset = 0;
  std::uint64_t end_offset = 0;
  /// Called for parts of the range in ascending order, about a block at a time. A revision, and a
  /// file with counter events, start again at `begin_offset`. An error ends only this input.
  RangeReadFunction read_range;
  /// Places counter events: the writer's first estimate or, without one, the one with the lowest
  /// counter among the writers of its host name and boot. The default is that of `last_header`.
  stamp_format::ReferencePoint reference;
  /// The sort key of counter events without any reference point: the largest time of the series'
  /// earlier files. A revision cannot move them, so pass such events only once the writer has ended.
  std::int64_t initial_time_ns = stamp_format::kNoTimeNs;
};

struct SliceRequest {
  std::int64_t from_ns = 0;
  std::int64_t to_ns = 0;          ///< Exclusive.
  std::vector<SliceInput> inputs;  ///< In any order; at most one for each file.
  /// An earlier revision of this slice, which the result includes. A file with the same source name
  /// and header in both must continue with blocks that follow those of `previous`. If a file's
  /// clock identifier has changed, pass it, even with an empty range.
  SliceReader* previous = nullptr;
  /// For decoded events. The result does not depend on it. Each busy input also holds one block.
  /// Events that wait for late ones move to TMPDIR.
  std::size_t buffer_byte_count = std::size_t{64} << 20;
};

struct SliceInputResult {
  /// The blocks before it are merged. Below SliceInput::end_offset only with an error.
  std::uint64_t end_offset = 0;
  std::string error;  ///< The input's first defect or read error; otherwise empty.
};

struct SliceResult {
  SliceDirectory directory;
  std::vector<SliceInputResult> inputs;  ///< As SliceRequest::inputs.
  std::uint64_t byte_count = 0;
};

/// Merges the inputs on the calling thread, and passes the slice file to `write_bytes` in pieces.
/// Several threads may each merge a slice. Fails only if `write_bytes`, `previous` or TMPDIR does.
[[nodiscard]] Result<SliceResult> merge_slice(const SliceRequest& request,
                                              const ByteWriteFunction& write_bytes);

/// Returns how far outside a slice an event of a file with `totals` can affect it.
/// `max_distance_ns` is the largest FileTotals::max_distance_ns of the slice's files.
[[nodiscard]] constexpr std::uint64_t get_slice_margin_ns(const stamp_format::FileTotals& totals,
                                                          std::uint64_t max_distance_ns) {
  return max_distance_ns + totals.max_distance_ns;
}

/// Both ends are inclusive.
struct CounterEventRange {
  std::int64_t first_ns = 0;
  std::int64_t last_ns = 0;
};

/// Returns the range of the sort keys of the counter events in `input`, or std::nullopt without any.
[[nodiscard]] Result<std::optional<CounterEventRange>> measure_counter_events(
    const SliceInput& input);

}  // namespace curlew
