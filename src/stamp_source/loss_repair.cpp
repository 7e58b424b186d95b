#include "stamp_source/loss_repair.h"

#include <algorithm>

namespace curlew {

void LossRepair::repair_losses(IndexUpdate& update) {
  const auto run_job = [&](const Result<>& start_status) {
    if (const Result<> status = start_status && job_ ? continue_job(update, *job_) : start_status;
        !status) {
      update.warnings.push_back("cannot read a restored file: " + status.error().message);
      job_.reset();
    }
  };
  run_job({});
  for (const ListedLoss& loss : std::vector(update.index.losses)) {
    if (!job_ && loss.begin_offset != 0) {
      run_job(start_job(update, loss));
    }
  }
}

Result<> LossRepair::start_job(const IndexUpdate& update, const ListedLoss& loss) {
  const auto listed = update.directory.get_files().find(loss.file_id);
  if (listed == update.directory.get_files().end()) {
    return {};
  }
  WriterPosition position{.file_index = loss.file_id.file_index,
                          .offset = loss.begin_offset,
                          .range_offset = loss.begin_offset,
                          .watermark_ns = loss.interval.begin_ns};
  CURLEW_ASSIGN_OR_RETURN(auto file,
                          LocalStampFile::open(update.directory.get_path(), listed->second));
  if (!file) {
    return {};
  }
  CURLEW_ASSIGN_OR_RETURN(const auto block, file->read_block(loss.begin_offset));
  if (!block && loss.end_offset != ListedLoss::kUnknownOffset) {
    return {};
  }
  // Without a record, a reboot since the loss must not excuse a damaged end.
  CURLEW_ASSIGN_OR_RETURN(
      auto evidence, update.directory.read_evidence(
                         *file, stamp_format::compute_boot_key(listed->second.header.boot_id)));
  if (evidence.record) {
    evidence.is_of_current_boot = is_same_boot(evidence.record->boot_key, update.boot_key);
  }
  if (block || loss.begin_offset >= evidence.get_confirmed_size()) {
    CURLEW_ASSIGN_OR_RETURN(auto indexer, FileIndexer::open(update, listed->second, position));
    if (indexer) {
      const bool is_at_file_end =
          loss.end_offset >= evidence.get_confirmed_size() && !file->is_writer_alive();
      job_ = Job{loss, is_at_file_end, position, std::move(*indexer)};
    }
  }
  return {};
}

Result<> LossRepair::continue_job(IndexUpdate& update, Job& job) {
  LocalStampFile& file = job.indexer.get_file();
  const bool is_alive = file.is_writer_alive();
  CURLEW_ASSIGN_OR_RETURN(const std::uint64_t size, file.read_size());
  CURLEW_RETURN_IF_ERROR(update.sync_file(file));
  const std::uint64_t end_offset = job.is_at_file_end ? size : std::min(job.loss.end_offset, size);
  CURLEW_ASSIGN_OR_RETURN(const bool is_at_end,
                          job.indexer.index_blocks(update, job.position, end_offset, size));
  if (!is_at_end) {
    return {};
  }
  const bool has_known_end = job.loss.end_offset != ListedLoss::kUnknownOffset;
  if (!has_known_end && !is_alive) {
    CURLEW_RETURN_IF_ERROR(job.indexer.check_file_end(update, job.position));
  }
  // A loss that has grown meanwhile needs another job.
  if (std::erase(update.index.losses, job.loss) != 0) {
    update.add_if_late(job.loss.interval);
    if (has_known_end && job.position.offset < job.loss.end_offset) {
      job.loss.begin_offset = job.position.offset;
      update.add_loss({job.loss, file.get_file().name + ": the restored file is too short"});
    }
    for (FoundLoss& found : job.indexer.take_losses()) {
      found.loss.interval.end_ns = std::min(found.loss.interval.end_ns, job.loss.interval.end_ns);
      found.loss.may_be_merged = job.loss.may_be_merged;
      update.add_loss(std::move(found));
    }
  }
  job_.reset();
  return {};
}

}  // namespace curlew
