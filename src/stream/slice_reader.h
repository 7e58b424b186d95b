#pragma once

#include <memory>

#include "stream/event_batch.h"
#include "stream/slice_directory.h"

namespace curlew {

/// Decodes a slice file piecewise. It returns only events whose checksum matches. Damage is an
/// error of ErrorKind::kBadInput. Not thread-safe.
class SliceReader {
 public:
  /// Reads the directory. `name` is for error messages.
  [[nodiscard]] static Result<SliceReader> open_slice(std::string name, std::uint64_t file_size,
                                                      RangeReadFunction read_range);
  SliceReader(SliceReader&&) noexcept;
  SliceReader& operator=(SliceReader&&) noexcept;
  ~SliceReader();

  [[nodiscard]] const SliceDirectory& get_directory() const;

  /// Makes read_batch() continue with the first event whose sort key is at least `time_ns`.
  void seek_time(std::int64_t time_ns);

  /// Replaces the contents of `batch` with the next few thousand events, whose `payload` is the
  /// event identifier. Returns false, with an empty `batch`, at the end.
  [[nodiscard]] Result<bool> read_batch(EventBatch& batch);

 private:
  struct State;

  explicit SliceReader(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace curlew
