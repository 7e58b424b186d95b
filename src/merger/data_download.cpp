#include "merger/data_download.h"

#include <libdeflate.h>

#include <algorithm>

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

Result<SliceReader> DataDownload::open_reader() const {
  CURLEW_ASSIGN_OR_RETURN(
      SliceReader reader,
      SliceReader::open_slice(name_, data_.size,
                              std::bind_front(&Contents::read_bytes, contents_)));
  reader.skip_segments(contents_->is_segment_skipped);
  return reader;
}

Result<> DataDownload::Contents::read_bytes(std::uint64_t offset,
                                            std::span<std::byte> bytes) const {
  if (const auto part = metadata.find(offset);
      part != metadata.end() && part->second.size() == bytes.size()) {
    std::ranges::copy(part->second, bytes.begin());
    return {};
  }
  return file.read_bytes(offset - begin_offset, bytes);
}

Result<std::string> DataDownload::run_attempt(const std::stop_token& stop_token) {
  has_damaged_copy_ = false;
  CURLEW_ASSIGN_OR_RETURN(std::string problem, complete_contents(mergers_, stop_token));
  // The bytes may have come from any of the mergers, so each is now tried by itself.
  for (std::size_t index = 0;
       has_damaged_copy_ && mergers_.size() > 1 && !problem.empty() && index < mergers_.size();
       ++index) {
    CURLEW_ASSIGN_OR_RETURN(problem, complete_contents({mergers_[index]}, stop_token));
  }
  return problem;
}

Result<std::string> DataDownload::complete_contents(const std::vector<MergerTransport*>& mergers,
                                                    const std::stop_token& stop_token) {
  const auto describe_damage = [&](const Error& error) {
    has_damaged_copy_ = true;
    contents_.reset();
    return mergers.front()->get_location() + error.message;
  };
  if (!contents_) {
    auto contents = std::make_shared<Contents>();
    if (!interval_) {
      contents->ranges.push_back({data_.size, data_.checksum});
    } else if (const Result<> result = select_segments(mergers, stop_token, *contents); !result) {
      return result.error().kind == ErrorKind::kBadInput ? describe_damage(result.error())
                                                         : result.error().message;
    }
    contents_ = std::move(contents);
  }
  if (contents_->ranges.empty()) {
    return "";
  }
  Result<std::string> problem = download_range(
      {mergers, name_, contents_->end_offset, contents_->ranges.back().end_offset, stop_token},
      std::bind_front(&DataDownload::append_bytes, this));
  return !problem && problem.error().kind == ErrorKind::kBadInput ? describe_damage(problem.error())
                                                                  : problem;
}

Result<> DataDownload::select_segments(const std::vector<MergerTransport*>& mergers,
                                       const std::stop_token& stop_token,
                                       Contents& contents) const {
  const auto download_metadata = [&](std::uint64_t offset, std::span<std::byte> bytes) -> Result<> {
    std::vector<std::byte>& part = contents.metadata[offset] = {};
    CURLEW_ASSIGN_OR_RETURN(
        const std::string problem,
        download_range({mergers, name_, offset, offset + bytes.size(), stop_token},
                       [&part](stamp_format::Bytes piece) {
                         part.insert(part.end(), piece.begin(), piece.end());
                         return Result<>{};
                       }));
    return problem.empty() ? contents.read_bytes(offset, bytes) : make_failure("{}", problem);
  };
  CURLEW_ASSIGN_OR_RETURN(const SliceReader reader,
                          SliceReader::open_slice(name_, data_.size, download_metadata));
  std::uint64_t offset = sizeof(slice_format::Header);
  for (const slice_format::Segment& segment : reader.get_segments()) {
    const bool is_needed =
        segment.last_time_ns >= interval_->begin_ns && segment.first_time_ns < interval_->end_ns;
    if (is_needed && contents.ranges.empty()) {
      contents.begin_offset = contents.end_offset = offset;
    }
    offset += segment.size;
    if (is_needed) {
      contents.ranges.push_back({offset, segment.checksum});
    }
    contents.is_segment_skipped.push_back(!is_needed);
  }
  return {};
}

Result<> DataDownload::append_bytes(stamp_format::Bytes bytes) {
  Contents& contents = *contents_;
  CURLEW_RETURN_IF_ERROR(contents.file.append_bytes(bytes));
  while (!bytes.empty()) {
    const CheckedRange& range = contents.ranges[contents.range_index];
    const auto size = std::min<std::uint64_t>(bytes.size(), range.end_offset - contents.end_offset);
    contents.checksum = libdeflate_crc32(contents.checksum, bytes.data(), size);
    contents.end_offset += size;
    bytes = bytes.subspan(size);
    if (contents.end_offset == range.end_offset) {
      if (std::exchange(contents.checksum, 0) != range.checksum) {
        return make_input_error("{} has a wrong checksum", name_);
      }
      ++contents.range_index;
    }
  }
  return {};
}

}  // namespace curlew
