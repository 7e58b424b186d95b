#pragma once

#include <map>
#include <string>
#include <vector>

#include "merger/stream_follower.h"
#include "stream/merged_output.h"

namespace curlew {

enum class StreamFormat : std::uint8_t {
  kCsv,
  kNpy,
  kFrames,     ///< Each revision as a line of JSON and its npy records in frames.
  kManifests,  ///< Each revision's manifest as a line of JSON.
};

/// Returns a warning about a slice that is not complete or that replaces another, or else "".
[[nodiscard]] std::string format_slice_notice(const FollowedSlice& slice);

/// Writes followed slices in the formats of docs/reference/stream-directory.md.
class StreamPrinter {
 public:
  /// Omits the events outside `interval`.
  StreamPrinter(StreamFormat format, NpyRecord record, StreamInterval interval,
                OutputFunction write_bytes)
      : format_(format),
        record_(record),
        interval_(interval),
        write_bytes_(std::move(write_bytes)) {}

  [[nodiscard]] Result<> print_header();
  /// Returns one line about the slice, with the names that it adds to the table of sources.
  [[nodiscard]] std::string describe_slice(const FollowedSlice& slice);
  [[nodiscard]] Result<> print_slice(FollowedSlice& slice);

  [[nodiscard]] std::uint64_t get_event_count() const { return event_count_; }

 private:
  /// Numbers the writers in the order of their first appearance. Returns the new ones.
  std::vector<std::string> add_sources(const FollowedSlice& slice);
  [[nodiscard]] BatchEncoder make_encoder(const SliceDirectory& directory) const;
  [[nodiscard]] Result<> print_events(FollowedSlice& slice);
  [[nodiscard]] Result<> print_bytes(std::string_view bytes);

  StreamFormat format_;
  NpyRecord record_;
  StreamInterval interval_;
  OutputFunction write_bytes_;
  std::map<std::string, std::uint32_t> source_indexes_;
  std::uint64_t event_count_ = 0;
};

}  // namespace curlew
