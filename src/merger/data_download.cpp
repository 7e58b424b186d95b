#include "merger/data_download.h"

#include <libdeflate.h>

#include "merger/range_download.h"

namespace curlew {

void DataDownload::start_attempt(std::vector<MergerTransport*> mergers) {
  if (has_result_ ? !result_ || result_->empty() : mergers == mergers_) {
    return;
  }
  thread_ = {};
  // A failed write may have left a hole in the scratch file.
  if (has_result_ && !result_) {
    return;
  }
  mergers_ = std::move(mergers);
  has_result_ = false;
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    result_ = run_attempt(stop_token);
    has_result_ = true;
    signal_->notify_waiter();
  });
}

std::optional<Result<std::string>> DataDownload::get_result() const {
  return has_result_ ? std::optional(result_) : std::nullopt;
}

RangeReadFunction DataDownload::make_read_function() const {
  return std::bind_front(&ScratchFile::read_bytes, file_);
}

Result<std::string> DataDownload::run_attempt(const std::stop_token& stop_token) {
  has_wrong_copy_ = false;
  CURLEW_ASSIGN_OR_RETURN(std::string problem, complete_file(mergers_, stop_token));
  // The bytes may have come from any of the mergers, so each is now tried by itself.
  for (std::size_t index = 0;
       has_wrong_copy_ && mergers_.size() > 1 && !problem.empty() && index < mergers_.size();
       ++index) {
    CURLEW_ASSIGN_OR_RETURN(problem, complete_file({mergers_[index]}, stop_token));
  }
  return problem;
}

Result<std::string> DataDownload::complete_file(std::vector<MergerTransport*> mergers,
                                                const std::stop_token& stop_token) {
  const DownloadRequest request{std::move(mergers), name_, size_, data_.size, stop_token};
  CURLEW_ASSIGN_OR_RETURN(std::string problem,
                          download_range(request, [this](stamp_format::Bytes bytes) {
                            checksum_ = libdeflate_crc32(checksum_, bytes.data(), bytes.size());
                            size_ += bytes.size();
                            return file_->append_bytes(bytes).map([](std::uint64_t) {});
                          }));
  if (!problem.empty() || checksum_ == data_.checksum) {
    return problem;
  }
  has_wrong_copy_ = true;
  file_ = std::make_shared<ScratchFile>(1);
  size_ = checksum_ = 0;
  return request.mergers.front()->get_location() + name_ + " has a wrong checksum";
}

}  // namespace curlew
