#include "merger/merger_set.h"

#include <libdeflate.h>

#include <algorithm>
#include <set>

#include "common/duration_text.h"
#include "merger/range_download.h"
#include "merger/record_codec.h"
#include "merger/revision_query.h"
#include "merger/slice_store.h"

namespace curlew {
namespace {

/// A poll waits this long for the paths that it has begun to read, which saves a poll interval.
constexpr std::chrono::milliseconds kPathStatusWait{2};
constexpr std::size_t kLocalPieceSize = std::size_t{1} << 20;

/// `read` has finished.
template <typename Record>
Result<Record> decode_read(MergerRead& read) {
  const MergerRead::Contents& contents = read.get_contents();
  if (!contents) {
    return tl::unexpected(contents.error());
  }
  if (!*contents) {
    return make_failure("{} does not exist", read.get_name());
  }
  return decode_stream_record<Record>(view_as_bytes(**contents), read.get_name());
}

}  // namespace

Result<std::unique_ptr<MergerSet>> MergerSet::create(const std::vector<std::string>& locations,
                                                     const HttpCredentials& credentials,
                                                     std::optional<std::size_t> own_index) {
  std::unique_ptr<MergerSet> set(new MergerSet);
  set->reads_settings_ = own_index.has_value();
  std::set<std::string> known_locations;
  for (const std::string& location : locations) {
    CURLEW_ASSIGN_OR_RETURN(
        auto transport,
        MergerTransport::create(location.ends_with('/') ? location : location + '/', credentials));
    if (location.empty() || !known_locations.insert(transport->get_location()).second) {
      return make_input_error("--merger \"{}\" is empty or is given twice", location);
    }
    set->mergers_.push_back(
        {.transport = std::move(transport), .is_own = own_index == set->mergers_.size()});
  }
  CURLEW_RETURN_IF_ERROR(check_tls_files(credentials));
  return set;
}

void MergerSet::collect_status(Merger& merger) {
  if (!merger.read || !merger.read->has_finished()) {
    return;
  }
  MergerRead read = *std::exchange(merger.read, std::nullopt);
  if (merger.next_status) {
    merger.settings = decode_read<StreamSettings>(read);
    merger.status = *std::exchange(merger.next_status, std::nullopt);
    return;
  }
  merger.has_run = !read.get_contents() || read.get_contents()->has_value();
  Status status = decode_read<MergerStatus>(read);
  const bool has_settings = status && merger.status && merger.settings && *merger.settings &&
                            status->run_id == merger.status->run_id &&
                            status->settings_count == merger.status->settings_count;
  if (status && reads_settings_ && !has_settings) {
    merger.next_status = std::move(*status);
    merger.read = merger.transport->start_record_read(kSettingsFileName, status_signal_);
    return;
  }
  merger.status = std::move(status);
}

std::vector<MergerSet::Merger*> MergerSet::start_status_reads() {
  std::vector<Merger*> started_mergers;
  const std::scoped_lock lock(mutex_);
  for (Merger& merger : mergers_) {
    collect_status(merger);
    if (!merger.is_own && !merger.read) {
      merger.read = merger.transport->start_record_read(kStatusFileName, status_signal_);
      started_mergers.push_back(&merger);
    }
  }
  return started_mergers;
}

void MergerSet::wait_for_statuses(std::span<Merger* const> mergers, SteadyTime deadline) {
  while (true) {
    bool has_read = false;
    for (const std::scoped_lock lock(mutex_); Merger* const merger : mergers) {
      collect_status(*merger);
      has_read = has_read || merger->read;
    }
    if (!has_read || std::chrono::steady_clock::now() >= deadline) {
      return;
    }
    status_signal_->wait_for_read(deadline);
  }
}

std::vector<MergerSet::Status> MergerSet::get_statuses(std::optional<SliceGrid> grid) {
  std::vector<Status> statuses;
  const std::scoped_lock lock(mutex_);
  for (const Merger& merger : mergers_) {
    if (merger.status && grid && merger.status->grid != *grid) {
      statuses.emplace_back(
          make_input_error("{} has slices of {}, not of {}", merger.transport->get_location(),
                           format_duration(Duration{merger.status->grid.length_ns}),
                           format_duration(Duration{grid->length_ns})));
    } else {
      statuses.push_back(merger.status);
    }
  }
  return statuses;
}

std::vector<MergerSet::Status> MergerSet::poll_statuses(std::optional<SliceGrid> grid) {
  std::vector<Merger*> mergers = start_status_reads();
  std::erase_if(mergers, [](const Merger* merger) { return merger->transport->is_remote(); });
  wait_for_statuses(mergers, std::chrono::steady_clock::now() + kPathStatusWait);
  return get_statuses(grid);
}

std::vector<MergerSet::Status> MergerSet::fetch_statuses(std::optional<SliceGrid> grid) {
  start_status_reads();
  std::vector<Merger*> mergers;
  std::ranges::transform(mergers_, std::back_inserter(mergers),
                         [](Merger& merger) { return &merger; });
  wait_for_statuses(mergers, SteadyTime::max());
  return get_statuses(grid);
}

bool MergerSet::has_run(std::size_t merger_index) {
  const std::scoped_lock lock(mutex_);
  return mergers_[merger_index].has_run;
}

template <typename Record>
Result<Record> MergerSet::fetch_record(std::size_t merger_index, std::string_view file_name) {
  const auto signal = std::make_shared<ReadSignal>();
  MergerRead read = get_transport(merger_index).start_record_read(file_name, signal);
  while (!read.has_finished()) {
    signal->wait_for_read();
  }
  return decode_read<Record>(read);
}

Result<StreamSettings> MergerSet::fetch_settings(std::size_t merger_index) {
  if (const std::scoped_lock lock(mutex_);
      mergers_[merger_index].status && mergers_[merger_index].settings) {
    return *mergers_[merger_index].settings;
  }
  return fetch_record<StreamSettings>(merger_index, kSettingsFileName);
}

Result<StreamObservations> MergerSet::fetch_observations(std::size_t merger_index) {
  return fetch_record<StreamObservations>(merger_index, kObservationsFileName);
}

std::vector<MergerTransport*> MergerSet::list_reachable_mergers(SliceGrid grid) {
  std::vector<MergerTransport*> transports;
  transports.reserve(mergers_.size());
  const std::scoped_lock lock(mutex_);
  for (const Merger& merger : mergers_) {
    transports.push_back(merger.status && merger.status->grid == grid ? merger.transport.get()
                                                                      : nullptr);
  }
  return transports;
}

RevisionList MergerSet::fetch_revisions(std::int64_t slice_index, SliceGrid grid,
                                        SlowMergers slow_mergers) {
  const auto signal = std::make_shared<ReadSignal>();
  RevisionQuery query(slice_index, grid, signal);
  query.request_manifests(list_reachable_mergers(grid));
  for (query.advance_reads(); query.count_outstanding_answers() != 0; query.advance_reads()) {
    if (!query.awaits_responsive_merger() &&
        (slow_mergers == SlowMergers::kSkip ||
         (slow_mergers == SlowMergers::kSkipIfFound && query.has_manifest()))) {
      break;
    }
    signal->wait_for_read();
  }
  return query.list_revisions();
}

bool MergerSet::has_copy(std::int64_t slice_index, const RevisionList& list,
                         std::size_t merger_index, const SliceManifest& manifest) {
  const auto copy = std::ranges::find(list.revisions, merger_index, &StoredRevision::merger_index);
  return copy != list.revisions.end() && copy->manifest.includes_revision(manifest) &&
         copy->manifest.includes_events(manifest) && check_data_sizes(slice_index, *copy);
}

Result<> MergerSet::check_data_sizes(std::int64_t slice_index, const StoredRevision& revision) {
  // Twice the manifest of 4,000 sources. Each host of a fleet checks each slice.
  constexpr std::uint64_t kMaxVerifiedSize = std::uint64_t{256} << 10;
  for (const SliceData& data : revision.manifest.list_data_files()) {
    const DownloadRequest request{.mergers = {&get_transport(revision.merger_index)},
                                  .name = get_data_name(slice_index, data),
                                  .begin_offset = data.size > kMaxVerifiedSize ? data.size - 1 : 0,
                                  .end_offset = data.size};
    std::uint32_t checksum = 0;
    const auto add_bytes = [&checksum](stamp_format::Bytes bytes) {
      checksum = libdeflate_crc32(checksum, bytes.data(), bytes.size());
      return Result<>{};
    };
    CURLEW_ASSIGN_OR_RETURN(const std::string problem, download_range(request, add_bytes));
    if (!problem.empty()) {
      return make_failure("{}", problem);
    }
    if (request.begin_offset == 0 && checksum != data.checksum) {
      return make_failure("{} of merger {} has a wrong checksum", request.name,
                          revision.merger_index);
    }
  }
  return {};
}

void MergerSet::cancel_reads() {
  for (const Merger& merger : mergers_) {
    merger.transport->cancel_reads();
  }
}

Result<std::string> read_data_file(const FileDescriptor& file, const std::filesystem::path& path,
                                   const SliceData& data, const ByteWriteFunction& write_bytes) {
  std::vector<std::byte> buffer(std::min<std::uint64_t>(data.size, kLocalPieceSize));
  std::uint32_t checksum = 0;
  for (std::uint64_t offset = 0; offset < data.size; offset += buffer.size()) {
    buffer.resize(std::min<std::uint64_t>(buffer.size(), data.size - offset));
    if (const Result<> result = read_exactly(file, offset, buffer, path); !result) {
      if (result.error().kind == ErrorKind::kFailure) {
        return tl::unexpected(result.error());
      }
      return result.error().message;
    }
    checksum = libdeflate_crc32(checksum, buffer.data(), buffer.size());
    CURLEW_RETURN_IF_ERROR(write_bytes(buffer));
  }
  return checksum == data.checksum ? "" : path.string() + " has a wrong checksum";
}

}  // namespace curlew
