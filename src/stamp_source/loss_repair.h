#pragma once

#include "stamp_source/file_indexer.h"

namespace curlew {

/// Indexes the bytes of listed losses whose files have been restored, one loss at a time. A loss
/// ends in the update that has indexed the last of its bytes, or found them in smaller losses.
class LossRepair {
 public:
  [[nodiscard]] bool is_running() const { return job_.has_value(); }

  /// A failure to read a file only leaves its loss, with a warning.
  void repair_losses(IndexUpdate& update);

 private:
  struct Job {
    ListedLoss loss;
    bool is_at_file_end;  ///< Unconfirmed blocks, which no follower will index, may follow it.
    WriterPosition position;
    FileIndexer indexer;
  };

  /// Does nothing unless the loss's first block is valid, or the file may end there.
  Result<> start_job(const IndexUpdate& update, const ListedLoss& loss);
  Result<> continue_job(IndexUpdate& update, Job& job);

  std::optional<Job> job_;
};

}  // namespace curlew
