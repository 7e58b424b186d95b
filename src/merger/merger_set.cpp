#include "merger/merger_set.h"

#include <fcntl.h>
#include <libdeflate.h>

#include <algorithm>
#include <array>
#include <set>
#include <thread>

#include "common/duration_text.h"
#include "merger/record_codec.h"
#include "merger/slice_store.h"

namespace curlew {
namespace {

constexpr std::chrono::seconds kRecordTimeout{2};
constexpr std::chrono::seconds kDataPieceTimeout{4};
constexpr std::size_t kDataPieceSize = std::size_t{4} << 20;
constexpr std::size_t kConnectionsPerMerger = 8;

HttpRequest make_record_request(std::string url) {
  return {.url = std::move(url),
          .deadline = std::chrono::steady_clock::now() + kRecordTimeout,
          .max_body_size = kMaxStreamRecordSize};
}

template <typename Record>
Result<std::optional<Record>> decode_response(const Result<HttpResponse>& response,
                                              const std::string& url) {
  if (!response) {
    return make_failure("{}", response.error().message);
  }
  if (response->status == 404) {
    return std::nullopt;
  }
  if (response->status != 200) {
    return make_failure("{}: HTTP status {}", url, response->status);
  }
  return decode_stream_record<Record>(view_as_bytes(response->body), url);
}

Result<std::string> copy_checked_data(const std::string& name, const SliceData& data,
                                      const RangeReadFunction& read_range,
                                      const ByteWriteFunction& write_bytes) {
  std::vector<std::byte> buffer(std::min<std::uint64_t>(data.size, kDataPieceSize));
  std::uint32_t checksum = 0;
  for (std::uint64_t offset = 0; offset < data.size; offset += buffer.size()) {
    buffer.resize(std::min<std::uint64_t>(buffer.size(), data.size - offset));
    if (const Result<> result = read_range(offset, buffer); !result) {
      return result.error().message;
    }
    checksum = libdeflate_crc32(checksum, buffer.data(), buffer.size());
    CURLEW_RETURN_IF_ERROR(write_bytes(buffer));
  }
  return checksum == data.checksum ? "" : name + " has a wrong checksum";
}

}  // namespace

Result<std::unique_ptr<MergerSet>> MergerSet::create(const std::vector<std::string>& locations,
                                                     const HttpCredentials& credentials,
                                                     std::optional<std::size_t> own_index) {
  std::unique_ptr<MergerSet> set(new MergerSet);
  std::set<std::string> known_locations;
  for (const std::string& location : locations) {
    const Merger merger{.location = location.ends_with('/') ? location : location + '/',
                        .is_remote = location.find("://") != std::string::npos,
                        .is_own = own_index == set->mergers_.size()};
    if (merger.is_remote) {
      CURLEW_RETURN_IF_ERROR(check_http_url(location, credentials));
    }
    if (location.empty() || !known_locations.insert(merger.location).second) {
      return make_input_error("--merger \"{}\" is empty or is given twice", location);
    }
    set->mergers_.push_back(merger);
  }
  const std::size_t connection_count = kConnectionsPerMerger * (locations.size() + 1);
  CURLEW_ASSIGN_OR_RETURN(set->client_,
                          HttpClient::create(credentials, connection_count, connection_count));
  return set;
}

void MergerSet::set_status(Merger& merger, Result<std::optional<MergerStatus>> status) {
  const std::scoped_lock lock(mutex_);
  merger.has_request = false;
  merger.has_run = !status || status->has_value();
  if (!status) {
    merger.status = tl::unexpected(status.error());
  } else if (!*status) {
    merger.status = make_failure("{}{} does not exist", merger.location, kStatusFileName);
  } else {
    merger.status = std::move(**status);
  }
}

std::vector<MergerSet::Status> MergerSet::get_statuses(std::optional<SliceGrid> grid) {
  std::vector<Status> statuses;
  const std::scoped_lock lock(mutex_);
  for (Merger& merger : mergers_) {
    if (merger.status && grid && merger.status->grid != *grid) {
      merger.status = make_input_error("{} has slices of {}, not of {}", merger.location,
                                       format_duration(Duration{merger.status->grid.length_ns}),
                                       format_duration(Duration{grid->length_ns}));
    }
    statuses.push_back(merger.status);
  }
  return statuses;
}

std::vector<MergerSet::Status> MergerSet::poll_statuses(std::optional<SliceGrid> grid) {
  for (Merger& merger : mergers_) {
    if (const std::scoped_lock lock(mutex_);
        merger.is_own || std::exchange(merger.has_request, true)) {
      continue;
    }
    const std::string name = merger.location + std::string(kStatusFileName);
    if (merger.is_remote) {
      client_->start_request(make_record_request(name),
                             [this, &merger, name](const Result<HttpResponse>& response) {
                               set_status(merger, decode_response<MergerStatus>(response, name));
                             });
    } else {
      set_status(merger, read_stream_record<MergerStatus>(name));
    }
  }
  return get_statuses(grid);
}

std::vector<MergerSet::Status> MergerSet::fetch_statuses(std::optional<SliceGrid> grid) {
  std::ignore = poll_statuses(grid);
  const auto has_request = [this] {
    const std::scoped_lock lock(mutex_);
    return std::ranges::any_of(mergers_, &Merger::has_request);
  };
  while (has_request()) {
    std::this_thread::sleep_for(std::chrono::milliseconds{2});
  }
  return get_statuses(grid);
}

bool MergerSet::has_run(std::size_t merger_index) {
  const std::scoped_lock lock(mutex_);
  return mergers_[merger_index].has_run;
}

template <typename Record>
Result<Record> MergerSet::fetch_record(std::size_t merger_index, std::string_view file_name) {
  const Merger& merger = mergers_[merger_index];
  const std::string name = merger.location + std::string(file_name);
  CURLEW_ASSIGN_OR_RETURN(
      auto record,
      merger.is_remote
          ? decode_response<Record>(client_->run_requests({make_record_request(name)})[0], name)
          : read_stream_record<Record>(name));
  if (!record) {
    return make_failure("{} does not exist", name);
  }
  return std::move(*record);
}

Result<StreamSettings> MergerSet::fetch_settings(std::size_t merger_index) {
  return fetch_record<StreamSettings>(merger_index, kSettingsFileName);
}

Result<StreamObservations> MergerSet::fetch_observations(std::size_t merger_index) {
  return fetch_record<StreamObservations>(merger_index, kObservationsFileName);
}

RevisionList MergerSet::fetch_revisions(std::int64_t slice_index, SliceGrid grid) {
  const std::string name = get_manifest_name(slice_index);
  std::vector<std::size_t> indexes;
  std::vector<HttpRequest> requests;
  {
    const std::scoped_lock lock(mutex_);
    for (std::size_t index = 0; index < mergers_.size(); ++index) {
      if (const Merger& merger = mergers_[index]; merger.status && merger.status->grid == grid) {
        indexes.push_back(index);
        if (merger.is_remote) {
          requests.push_back(make_record_request(merger.location + name));
        }
      }
    }
  }
  const std::vector<Result<HttpResponse>> responses = client_->run_requests(std::move(requests));
  auto response = responses.begin();
  RevisionList list;
  for (const std::size_t index : indexes) {
    const std::string path = mergers_[index].location + name;
    auto manifest = mergers_[index].is_remote ? decode_response<SliceManifest>(*response++, path)
                                              : read_stream_record<SliceManifest>(path);
    if (!manifest) {
      list.has_failure = list.has_failure || manifest.error().kind == ErrorKind::kFailure;
      list.warnings.push_back(manifest.error().message);
    } else if (*manifest && (*manifest)->interval != grid.get_interval(slice_index)) {
      list.warnings.push_back(path + " is that of another slice");
    } else if (*manifest) {
      list.revisions.push_back({.merger_index = index, .manifest = std::move(**manifest)});
    }
  }
  return list;
}

Result<> MergerSet::fetch_range(const std::string& url, std::uint64_t offset,
                                std::span<std::byte> bytes) {
  auto responses =
      client_->run_requests({{.url = url,
                              .deadline = std::chrono::steady_clock::now() + kDataPieceTimeout,
                              .range_destination = bytes,
                              .range_offset = offset}});
  CURLEW_ASSIGN_OR_RETURN(const HttpResponse response, std::move(responses.front()));
  if (response.status != 206) {
    return make_failure("{}: HTTP status {}", url, response.status);
  }
  return {};
}

Result<std::string> MergerSet::download_data(std::int64_t slice_index,
                                             const StoredRevision& revision,
                                             const ByteWriteFunction& write_bytes) {
  const Merger& merger = mergers_[revision.merger_index];
  const std::string name = merger.location + get_data_name(slice_index, revision.manifest.data);
  if (merger.is_remote) {
    return copy_checked_data(name, revision.manifest.data,
                             std::bind_front(&MergerSet::fetch_range, this, name), write_bytes);
  }
  const Result<FileDescriptor> file = open_file(name, O_RDONLY);
  if (!file) {
    return file.error().message;
  }
  const auto read_range = [&](std::uint64_t offset, std::span<std::byte> bytes) {
    return read_exactly(*file, offset, bytes, name);
  };
  return copy_checked_data(name, revision.manifest.data, read_range, write_bytes);
}

Result<> MergerSet::check_data_size(std::int64_t slice_index, const StoredRevision& revision) {
  const Merger& merger = mergers_[revision.merger_index];
  const SliceData& data = revision.manifest.data;
  const std::string name = merger.location + get_data_name(slice_index, data);
  std::array<std::byte, 1> last_byte{};
  if (merger.is_remote) {
    return fetch_range(name, data.size - 1, last_byte);
  }
  CURLEW_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(name, O_RDONLY));
  return read_exactly(file, data.size - 1, last_byte, name);
}

Result<std::string> read_data_file(const FileDescriptor& file, const std::filesystem::path& path,
                                   const SliceData& data, const ByteWriteFunction& write_bytes) {
  Result<> last_read;
  const auto read_range = [&](std::uint64_t offset, std::span<std::byte> bytes) {
    return last_read = read_exactly(file, offset, bytes, path);
  };
  Result<std::string> problem = copy_checked_data(path, data, read_range, write_bytes);
  if (!last_read && last_read.error().kind == ErrorKind::kFailure) {
    return tl::unexpected(last_read.error());
  }
  return problem;
}

}  // namespace curlew
