#include "merger/stream_start.h"

#include <algorithm>
#include <numeric>
#include <set>
#include <thread>

#include "common/duration_text.h"
#include "common/text.h"
#include "merger/checkpoint_store.h"

namespace curlew {
namespace {

constexpr std::int64_t kDefaultSliceLengthNs = 500'000'000;
/// For a publisher that was started together with the merger.
constexpr std::chrono::seconds kFirstListingTimeout{1};
constexpr std::chrono::milliseconds kFirstListingPollInterval{20};
/// A gap that lasts longer is not the time before an index.
constexpr std::int64_t kMaxStartDelayNs = 3'000'000'000;

/// Returns the numbers that name the entries of `directory` with `extension`.
Result<std::set<std::int64_t>> list_numbered_entries(const std::filesystem::path& directory,
                                                     std::string_view extension) {
  std::set<std::int64_t> numbers;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (const auto number = parse_integer<std::int64_t>(entry.path().stem().string());
        number && entry.path().extension() == extension) {
      numbers.insert(*number);
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_failure("cannot list {}: {}", directory.string(), error.message());
  }
  return numbers;
}

/// Returns the times of the first slice that has a readable manifest in the output `directory`.
Result<std::optional<StreamInterval>> find_first_stored_slice(
    const std::filesystem::path& directory) {
  const std::filesystem::path root = (directory / get_manifest_name(0)).parent_path().parent_path();
  CURLEW_ASSIGN_OR_RETURN(const auto groups, list_numbered_entries(root, ""));
  for (const std::int64_t group : groups) {
    CURLEW_ASSIGN_OR_RETURN(const auto slices,
                            list_numbered_entries(root / std::to_string(group), ".manifest"));
    for (const std::int64_t slice : slices) {
      const auto manifest = read_stream_record<SliceManifest>(directory / get_manifest_name(slice));
      if (!manifest && manifest.error().kind == ErrorKind::kFailure) {
        return tl::unexpected(manifest.error());
      }
      if (manifest && *manifest && (*manifest)->interval.begin_ns < (*manifest)->interval.end_ns) {
        return (*manifest)->interval;
      }
    }
  }
  return std::nullopt;
}

/// Returns the slice length and the first slice of the output directory, if it has a stream.
Result<std::optional<StreamSettings>> find_own_stream(const SliceStore& store,
                                                      const std::optional<StreamSettings>& stored) {
  if (stored) {
    return StreamSettings{stored->grid, stored->first_slice};
  }
  CURLEW_ASSIGN_OR_RETURN(const auto slice, find_first_stored_slice(store.get_directory()));
  if (!slice) {
    return std::nullopt;
  }
  const SliceGrid grid{slice->end_ns - slice->begin_ns};
  return StreamSettings{grid, grid.get_slice_index(slice->begin_ns)};
}

}  // namespace

std::optional<std::size_t> find_overriding_peer(const MergerOptions& options,
                                                const StreamSettings& own,
                                                std::span<const MergerSet::Status> statuses) {
  const auto peer = std::ranges::find_if(statuses, [&own](const MergerSet::Status& status) {
    return status && !status->is_refilling && status->grid != own.grid;
  });
  return !options.slice_length && own.unconfirmed_end_slice != 0 && peer != statuses.end()
             ? std::optional<std::size_t>(peer - statuses.begin())
             : std::nullopt;
}

Result<FoundStream> find_stream(const MergerOptions& options, const SliceStore& store,
                                MergerSet& peers, std::int64_t now_ns) {
  FoundStream found;
  const std::vector<MergerSet::Status> statuses = peers.fetch_statuses(std::nullopt);
  const auto peer = std::ranges::find(statuses, true, &MergerSet::Status::has_value);
  CURLEW_ASSIGN_OR_RETURN(found.start.stored, store.read_settings());
  if (found.start.stored && find_overriding_peer(options, *found.start.stored, statuses)) {
    CURLEW_ASSIGN_OR_RETURN(const auto directory, store.move_stream_aside());
    options.log_message(fmt::format("the slices of another length than the peers' are now in {}",
                                    directory.string()));
    found.start.stored.reset();
  }
  CURLEW_ASSIGN_OR_RETURN(const auto own, find_own_stream(store, found.start.stored));
  const SliceGrid default_grid = own                      ? own->grid
                                 : peer != statuses.end() ? (*peer)->grid
                                                          : SliceGrid{kDefaultSliceLengthNs};
  StreamSettings& settings = found.start.options = {
      .grid = options.slice_length ? SliceGrid{options.slice_length->count()} : default_grid,
      .first_slice = kStreamLimit,
      .sources = options.sources,
      .table = {.accepted_reboot_end_ns = options.accepted_reboot_end_ns},
      .merger_count = static_cast<std::uint32_t>(options.merger_locations.size()),
      .copy_count = options.copy_count,
      .from_ns = options.from_ns.value_or(0)};
  if (own) {
    CURLEW_RETURN_IF_ERROR(check_settings_change(*own, settings));
    settings.first_slice = own->first_slice;
  } else if (peer != statuses.end() && default_grid != settings.grid) {
    return make_input_error("--slice-length is {}, but merger {} has slices of {}",
                            format_duration(Duration{settings.grid.length_ns}),
                            peer - statuses.begin(),
                            format_duration(Duration{default_grid.length_ns}));
  } else if (peer != statuses.end()) {
    settings.first_slice = (*peer)->first_slice;
  }
  if (options.from_ns) {
    settings.first_slice =
        std::min(settings.first_slice, settings.grid.get_slice_index(*options.from_ns));
  }
  found.has_first_slice = settings.first_slice != kStreamLimit;
  // Settings of version 1 have no merger count, and their mergers wrote no checkpoint.
  found.start.is_restored = found.start.stored && found.start.stored->merger_count != 0 &&
                            !read_checkpoint(store.get_directory());
  found.start.current_slice = settings.grid.get_slice_index(now_ns);
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    if (statuses[index] || !peers.has_run(index)) {
      if (auto peer_settings = peers.fetch_settings(index);
          peer_settings && peer_settings->grid == settings.grid) {
        found.peer_settings.push_back(std::move(*peer_settings));
      }
    }
  }
  // Settings of version 1 lack these numbers.
  if (auto& stored = found.start.stored; stored && stored->merger_count == 0) {
    const auto status = read_stream_record<MergerStatus>(store.get_directory() / kStatusFileName);
    stored->merger_count = status && *status ? (*status)->merger_count : 0;
    stored->copy_count = options.copy_count;
  }
  return found;
}

std::int64_t choose_first_slice(SourceSet& sources, std::size_t source_count, SliceGrid grid,
                                std::int64_t now_ns) {
  const auto deadline = std::chrono::steady_clock::now() + kFirstListingTimeout;
  const auto list_slice = [&](std::span<const std::size_t> indexes, std::int64_t slice) {
    return sources.list_sources(indexes, grid.get_interval(slice), Duration{},
                                std::chrono::steady_clock::now() + kFirstListingTimeout);
  };
  std::vector<std::size_t> indexes(source_count);
  std::iota(indexes.begin(), indexes.end(), 0);
  std::int64_t slice = grid.get_slice_index(now_ns);
  std::vector<Result<SourceListing>> listings = list_slice(indexes, slice);
  std::int64_t max_watermark_ns = 0;
  for (const Result<SourceListing>& listing : listings) {
    max_watermark_ns = std::max(max_watermark_ns, listing ? listing->watermark_ns : 0);
  }
  if (max_watermark_ns > 0 && max_watermark_ns < now_ns - SliceScheduler::kMaxClockLeadNs) {
    now_ns = max_watermark_ns;
    slice = grid.get_slice_index(now_ns);
    listings = list_slice(indexes, slice);
  }
  while (true) {
    const bool can_wait = std::chrono::steady_clock::now() < deadline;
    const bool can_advance = grid.get_interval(slice).begin_ns < now_ns + kMaxStartDelayNs;
    std::vector<std::size_t> remaining_indexes;
    bool has_gap = false;
    for (std::size_t position = 0; position < listings.size(); ++position) {
      const Result<SourceListing>& listing = listings[position];
      if (listing ? listing->has_gap && listing->losses.empty() && can_advance : can_wait) {
        remaining_indexes.push_back(indexes[position]);
        has_gap = has_gap || listing.has_value();
      }
    }
    if (remaining_indexes.empty()) {
      return slice;
    }
    if (has_gap) {
      ++slice;
    } else {
      std::this_thread::sleep_for(kFirstListingPollInterval);
    }
    indexes = std::move(remaining_indexes);
    listings = list_slice(indexes, slice);
  }
}

}  // namespace curlew
