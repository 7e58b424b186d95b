#pragma once

#include <atomic>
#include <memory>
#include <thread>
#include <vector>

#include "merger/manifest.h"
#include "merger/merger_transport.h"
#include "platform/scratch_file.h"

namespace curlew {

/// Downloads one data file for a reader into a scratch file, on a thread of its own. The file is
/// checked as a whole first, so that a reader never outputs a part of a revision.
class DataDownload {
 public:
  /// `signal` is notified at the end of each attempt.
  DataDownload(std::string name, const SliceData& data, std::shared_ptr<ReadSignal> signal)
      : name_(std::move(name)), data_(data), signal_(std::move(signal)) {}

  /// Continues with `mergers`, which have the file, unless it is whole or is being read from them.
  void start_attempt(std::vector<MergerTransport*> mergers);

  /// Returns std::nullopt while the attempt runs, and then why it has failed, or an empty string.
  /// An error is that of the scratch file.
  [[nodiscard]] std::optional<Result<std::string>> get_result() const;
  /// Requires an attempt that has succeeded.
  [[nodiscard]] RangeReadFunction make_read_function() const;

 private:
  [[nodiscard]] Result<std::string> run_attempt(const std::stop_token& stop_token);
  /// Empties the file if its checksum is wrong.
  [[nodiscard]] Result<std::string> complete_file(std::vector<MergerTransport*> mergers,
                                                  const std::stop_token& stop_token);

  const std::string name_;
  const SliceData data_;
  const std::shared_ptr<ReadSignal> signal_;
  std::vector<MergerTransport*> mergers_;
  std::atomic<bool> has_result_ = false;  ///< Until it is set, `thread_` owns the members below.
  Result<std::string> result_;
  std::shared_ptr<ScratchFile> file_ = std::make_shared<ScratchFile>(1);
  std::uint64_t size_ = 0;
  std::uint32_t checksum_ = 0;
  bool has_wrong_copy_ = false;
  std::jthread thread_;
};

}  // namespace curlew
