#pragma once

#include <span>
#include <vector>

#include "merger/merger_transport.h"
#include "merger/slice_update.h"

namespace curlew {

/// Reads one slice's manifest from each merger, without blocking. A merger that has not answered
/// within MergerTransport::kMaxResponseTime is slow, until it answers any query in that time.
class RevisionQuery {
 public:
  RevisionQuery(std::int64_t slice_index, SliceGrid grid, std::shared_ptr<ReadSignal> signal)
      : slice_index_(slice_index), grid_(grid), signal_(std::move(signal)) {}

  /// Asks each of `mergers` again, after its running read if it has one. An unreachable merger is
  /// null. The others keep their last answer until the next one.
  void request_manifests(std::span<MergerTransport* const> mergers);

  /// Starts and collects the reads. Returns whether one has finished.
  bool advance_reads();

  /// Counts the mergers whose answer to the last request_manifests() is outstanding.
  [[nodiscard]] std::size_t count_outstanding_answers() const;
  /// Returns whether one of those is not slow.
  [[nodiscard]] bool awaits_responsive_merger() const;
  [[nodiscard]] bool has_running_read() const;
  [[nodiscard]] bool has_manifest() const;

  /// Decodes the answers. An outstanding one sets `has_failure`.
  [[nodiscard]] RevisionList list_revisions() const;

 private:
  struct Answer {
    MergerTransport* merger = nullptr;
    bool needs_read = false;
    std::optional<MergerRead> read;
    MergerRead::Contents contents = std::nullopt;

    [[nodiscard]] bool is_outstanding() const { return needs_read || read; }
  };

  std::int64_t slice_index_;
  SliceGrid grid_;
  std::shared_ptr<ReadSignal> signal_;
  std::vector<Answer> answers_;  ///< By the merger's index.
};

}  // namespace curlew
