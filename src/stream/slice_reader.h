#pragma once

#include <memory>

#include "stream/event_batch.h"
#include "stream/slice_directory.h"
#include "stream/slice_format.h"

namespace curlew {

/// Decodes a slice file, or the layers of a revision, piecewise. It returns only events whose
/// checksum matches. Damage is an error of ErrorKind::kBadInput. Not thread-safe.
class SliceReader {
 public:
  /// What the clones of a reader share.
  struct Metadata {
    SliceDirectory directory;
    std::vector<slice_format::Segment> segments;  ///< Of all layers, by their first time.
    std::uint64_t file_size = 0;                  ///< 0 unless it reads one whole file.
  };

  /// Implements the functions of SliceReader that have the same names.
  class Decoder {
   public:
    virtual ~Decoder() = default;
    [[nodiscard]] virtual std::unique_ptr<Decoder> clone_decoder() const = 0;
    virtual void seek_time(std::int64_t time_ns) = 0;
    [[nodiscard]] virtual Result<bool> read_batch(EventBatch& batch) = 0;

    std::vector<bool> is_segment_skipped;
    bool marks_layers = true;
  };

  /// Reads the directory. `name` is for error messages.
  [[nodiscard]] static Result<SliceReader> open_slice(std::string name, std::uint64_t file_size,
                                                      RangeReadFunction read_range);
  SliceReader(std::shared_ptr<const Metadata> metadata, std::unique_ptr<Decoder> decoder)
      : metadata_(std::move(metadata)), decoder_(std::move(decoder)) {}

  /// Returns a reader at the start of the same events. Another thread may use it if `read_range`
  /// is thread-safe.
  [[nodiscard]] SliceReader clone_reader() const { return {metadata_, decoder_->clone_decoder()}; }

  [[nodiscard]] const SliceDirectory& get_directory() const { return metadata_->directory; }
  [[nodiscard]] std::uint64_t get_file_size() const { return metadata_->file_size; }
  [[nodiscard]] std::span<const slice_format::Segment> get_segments() const {
    return metadata_->segments;
  }

  /// Makes the reader of one file omit each segment whose element of `is_skipped` is true.
  void skip_segments(std::vector<bool> is_skipped) {
    decoder_->is_segment_skipped = std::move(is_skipped);
  }

  /// Saves the search for conflicts between layers, by making every event of combined layers
  /// uncertain. Precedes read_batch().
  void assume_uncertain_events() { decoder_->marks_layers = false; }

  /// Makes read_batch() continue with the first event whose sort key is at least `time_ns`.
  void seek_time(std::int64_t time_ns) { decoder_->seek_time(time_ns); }

  /// Replaces the contents of `batch` with the next few thousand events, whose `payload` is the
  /// event identifier. Returns false, with an empty `batch`, at the end.
  [[nodiscard]] Result<bool> read_batch(EventBatch& batch) { return decoder_->read_batch(batch); }

 private:
  std::shared_ptr<const Metadata> metadata_;
  std::unique_ptr<Decoder> decoder_;
};

}  // namespace curlew
