#pragma once

#include <atomic>

#include "stamp_format/block_search.h"
#include "stream/slice_format.h"
#include "stream/slice_reader.h"

// Invariant: a slice has the events, the order and the flags of `curlewctl merge --as-served
// --from --to` for its files, each truncated after its SliceInput::last_header. The one exception
// is an event whose interval reaches more than kMaxBoundNs outside the slice: it is uncertain.
//
// That needs, of each file, every block with an event whose sort key is within
// get_slice_margin_ns() of [from_ns, to_ns). Further blocks change no event. BlockHeader's times
// omit counter events, so measure_counter_events() tells which slices need the blocks with those.

namespace curlew {

/// Blocks of one stamp file of version 3.
struct SliceInput {
  std::string source;  ///< The name of its writer in the output.
  std::string path;    ///< For error messages.
  stamp_format::FileHeader header;
  /// Of the last block of the ranges, or of any later one. Its totals apply to all the events.
  stamp_format::BlockHeader last_header;
  /// Whole blocks: disjoint, and in ascending order. There may be none.
  std::vector<ByteRange> ranges;
  /// Called for parts of one range at a time, in ascending order, about a block each. A revision,
  /// and a file with counter events, read the ranges twice. An error ends only this input.
  RangeReadFunction read_range;
  /// Optionally the bytes of each range, whose blocks have valid checksums. The merge decodes them
  /// in place, and calls `read_range` only for a range whose element is missing or empty.
  std::vector<stamp_format::Bytes> range_bytes;
  /// Places counter events: the writer's first estimate or, without one, the one with the lowest
  /// counter among the writers of its host name and boot. The default is that of `last_header`.
  stamp_format::ReferencePoint reference;
  /// The sort key of counter events without any reference point: the largest time of the series'
  /// earlier files. A revision cannot move them, so pass such events only once the writer has
  /// ended.
  std::int64_t initial_time_ns = stamp_format::kNoTimeNs;
};

/// An earlier revision of the same slice. No two of them may include the same file.
struct PreviousRevision {
  SliceReader* reader = nullptr;
  std::vector<bool> includes_file;  ///< By index in its directory. Empty includes all.
};

struct SliceRequest {
  std::int64_t from_ns = 0;
  std::int64_t to_ns = 0;          ///< Exclusive.
  std::vector<SliceInput> inputs;  ///< In any order; at most one for each file.
  /// The result includes these. A file that is also an input must continue there with later blocks.
  /// If a file's clock identifier has changed, pass it as an input, even without a range.
  std::vector<PreviousRevision> previous;
  /// With more than one, calls of `read_range` for different inputs can be concurrent. The result
  /// does not depend on it.
  int thread_count = 1;
  /// The memory beyond MergeCost::file_memory_size, but at least kMergeThreadMemorySize for each
  /// thread. The result does not depend on it. Events that wait for late ones move to TMPDIR.
  std::size_t buffer_byte_count = std::size_t{64} << 20;
  /// Without `previous`, the events that one thread encodes at a time. Tests use small values.
  std::size_t segment_event_count = slice_format::kMaxSegmentEventCount;
  /// If set, the merge adds to it the bytes that it writes, at least once for each 2^20 events.
  std::atomic<std::uint64_t>* progress_count = nullptr;
};

struct SliceInputResult {
  /// The blocks before it are merged. Without an error, it is the last range's end.
  std::uint64_t end_offset = 0;
  std::string error;  ///< The input's first defect or read error; otherwise empty.
};

struct SliceResult {
  SliceDirectory directory;
  std::vector<SliceInputResult> inputs;  ///< As SliceRequest::inputs.
  std::uint64_t byte_count = 0;
};

/// Merges the inputs and passes the slice file to `write_bytes` in pieces.
/// Several threads may each merge a slice. Fails only if `write_bytes`, `previous` or TMPDIR does.
[[nodiscard]] Result<SliceResult> merge_slice(const SliceRequest& request,
                                              const ByteWriteFunction& write_bytes);

/// A segment's decoded events, its sort keys, and its bytes in two consecutive rounds.
inline constexpr std::size_t kMergeThreadMemorySize = std::size_t{18} << 20;

struct MergeCost {
  std::size_t segment_count = 1;
  std::size_t file_memory_size = 0;  ///< Each file's state, and two decoded blocks.
};

/// Assumes that the inputs' events have the usual size.
[[nodiscard]] MergeCost estimate_merge_cost(const SliceRequest& request);

/// Returns how far outside a slice an event of a file with `totals` can affect it.
[[nodiscard]] constexpr std::uint64_t get_slice_margin_ns(const stamp_format::FileTotals& totals) {
  return kMaxBoundNs + totals.max_distance_ns;
}

/// Both ends are inclusive.
struct CounterEventRange {
  std::int64_t first_ns = 0;
  std::int64_t last_ns = 0;
};

/// Returns the range of the sort keys of the counter events in `input`, or std::nullopt without
/// any.
[[nodiscard]] Result<std::optional<CounterEventRange>> measure_counter_events(
    const SliceInput& input);

}  // namespace curlew
