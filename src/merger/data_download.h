#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <thread>
#include <vector>

#include "merger/manifest.h"
#include "merger/merger_transport.h"
#include "platform/scratch_file.h"
#include "stream/slice_reader.h"

namespace curlew {

/// Downloads one data file for a reader into a scratch file, on a thread of its own. All bytes are
/// checked first, so that a reader never outputs a part of a revision.
class DataDownload {
 public:
  /// With an `interval`, it downloads only the directory and the segments that overlap it.
  /// `signal` is notified at the end of each attempt.
  DataDownload(std::string name, const SliceData& data, std::optional<StreamInterval> interval,
               std::shared_ptr<ReadSignal> signal)
      : name_(std::move(name)), data_(data), interval_(interval), signal_(std::move(signal)) {}

  /// Continues with `mergers`, which have the file, unless it is done or is being read from them.
  void start_attempt(std::vector<MergerTransport*> mergers);

  /// Returns std::nullopt while the attempt runs, and then why it has failed, or an empty string.
  /// An error is that of the scratch file.
  [[nodiscard]] std::optional<Result<std::string>> get_result() const;
  /// Requires an attempt that has succeeded. The reader may outlive this object.
  [[nodiscard]] Result<SliceReader> open_reader() const;

 private:
  /// Adjacent bytes with one checksum.
  struct CheckedRange {
    std::uint64_t end_offset = 0;
    std::uint32_t checksum = 0;
  };

  /// The downloaded parts of the file.
  struct Contents {
    [[nodiscard]] Result<> read_bytes(std::uint64_t offset, std::span<std::byte> bytes) const;

    /// With an interval, the header, the trailer and the directory, by their offsets.
    std::map<std::uint64_t, std::vector<std::byte>> metadata;
    std::vector<bool> is_segment_skipped;
    std::uint64_t begin_offset = 0;    ///< Of the first byte in `file`.
    std::vector<CheckedRange> ranges;  ///< From there on.
    ScratchFile file{1};
    std::uint64_t end_offset = 0;  ///< Of the bytes in `file`.
    std::size_t range_index = 0;   ///< Of the range that has `end_offset`.
    std::uint32_t checksum = 0;    ///< Of that range, up to `end_offset`.
  };

  [[nodiscard]] Result<std::string> run_attempt(const std::stop_token& stop_token);
  /// Discards `contents_` if a checksum is wrong.
  [[nodiscard]] Result<std::string> complete_contents(const std::vector<MergerTransport*>& mergers,
                                                      const std::stop_token& stop_token);
  /// Damage is an input error.
  [[nodiscard]] Result<> select_segments(const std::vector<MergerTransport*>& mergers,
                                         const std::stop_token& stop_token,
                                         Contents& contents) const;
  /// A wrong checksum is an input error.
  [[nodiscard]] Result<> append_bytes(stamp_format::Bytes bytes);

  const std::string name_;
  const SliceData data_;
  const std::optional<StreamInterval> interval_;
  const std::shared_ptr<ReadSignal> signal_;
  std::vector<MergerTransport*> mergers_;
  std::atomic<bool> has_result_ = false;  ///< Until it is set, `thread_` owns the members below.
  Result<std::string> result_;
  std::shared_ptr<Contents> contents_;
  bool has_damaged_copy_ = false;
  std::jthread thread_;
};

}  // namespace curlew
