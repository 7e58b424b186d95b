#pragma once

#include <optional>

#include "stamp_source/file_indexer.h"
#include "stamp_source/registration_reader.h"

namespace curlew {

/// Indexes the durable blocks of one writer's files, in order.
///
/// Invariant: each event before the position that the writer confirmed or refused is indexed, or
/// its time is in a gap. The writer has ended only if the same holds for its remaining events.
class WriterFollower {
 public:
  /// With `has_lost_position`, the index has outlasted the checkpoint.
  WriterFollower(std::uint64_t writer_id, const WriterPosition& position,
                 bool has_lost_position = false)
      : writer_id_(writer_id), position_(position), has_lost_position_(has_lost_position) {}

  /// Returns whether the writer has ended, and all its blocks are indexed. After an error, the next
  /// call continues at the same block.
  [[nodiscard]] Result<bool> index_new_blocks(IndexUpdate& update);

  /// Returns whether the writer was found dead since the last call, or was so at the start.
  [[nodiscard]] bool take_death_flag() { return std::exchange(is_death_new_, false); }

  /// Makes the next call examine the files of a writer that had ended.
  void report_change() { has_ended_for_good_ = false; }

  /// Returns false if the writer has not ended, or if its files could still grow.
  [[nodiscard]] bool has_ended_for_good() const {
    return has_ended_for_good_ || position_.state == WriterPosition::State::kClosed;
  }
  [[nodiscard]] const WriterPosition& get_position() const { return position_; }

 private:
  enum class Step : std::uint8_t { kWait, kContinue, kEnd };

  [[nodiscard]] StampFileId get_file_id() const { return {writer_id_, position_.file_index}; }
  [[nodiscard]] const ListedFile* find_next_file(const IndexUpdate& update) const {
    return update.directory.find_file_from({writer_id_, position_.file_index + 1});
  }

  /// Lowers a watermark in the future, and lists the gap of a checkpoint of version 1.
  void correct_position(IndexUpdate& update);
  /// Makes `indexer_` follow the directory's file with the position's index.
  Result<> open_file(const IndexUpdate& update);
  /// Returns whether the current file is indexed to its final size.
  Result<bool> index_file(IndexUpdate& update, bool is_growing);
  Result<Step> follow_locked_file(IndexUpdate& update);
  /// The file is finished, missing, or its writer has ended.
  Result<Step> follow_unlocked_file(IndexUpdate& update, const RegistrationReader& registration);
  /// Returns whether the absence of a file, or of its lock, proves nothing yet.
  [[nodiscard]] bool needs_more_evidence(const IndexUpdate& update) const;
  /// Lists the confirmed events that should follow the position in its file.
  Result<> find_remaining_loss(IndexUpdate& update, const RegistrationReader& registration,
                               const stamp_format::FileEvidence& evidence, bool is_growing);
  void add_found_losses(IndexUpdate& update);
  /// With `is_growing`, the position follows the record.
  Result<> record_missing_file(IndexUpdate& update, const stamp_format::FileEvidence& evidence,
                               bool is_growing);
  /// Returns whether the files between the missing one and the next file are too many, or too old,
  /// for a loss each.
  [[nodiscard]] bool skips_to_next_file(const IndexUpdate& update) const;
  void begin_next_file(const IndexUpdate& update, const stamp_format::FileEvidence& evidence);
  void record_death(IndexUpdate& update, const stamp_format::FileEvidence& evidence);

  std::uint64_t writer_id_;
  WriterPosition position_;
  bool has_lost_position_;
  std::optional<FileIndexer> indexer_;
  bool uses_lock_ = false;  ///< The writer is known to lock its files.
  bool has_ended_for_good_ = false;
  bool is_death_new_ = position_.state == WriterPosition::State::kDead;
  std::uint64_t seen_size_ = 0;  ///< Of the current file when it was last indexed to its end.
};

}  // namespace curlew
