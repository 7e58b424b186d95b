#include "merger/stream_follower.h"

#include <algorithm>
#include <thread>

#include "common/time_text.h"
#include "merger/record_codec.h"
#include "merger/slice_store.h"
#include "platform/scratch_file.h"

namespace curlew {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kStatusPollInterval{20};
constexpr std::chrono::milliseconds kSliceRetryInterval{500};
constexpr std::chrono::seconds kStartTimeout{10};
constexpr std::chrono::seconds kWaitWarningInterval{10};
constexpr std::size_t kMaxRecentManifestSize = std::size_t{64} << 20;

std::string format_slice_start(SliceGrid grid, std::int64_t slice_index) {
  return format_time(UnixTime{Duration{grid.get_interval(slice_index).begin_ns}});
}

SliceManifest join_revisions(const RevisionList& list) {
  SliceManifest joined;
  for (const StoredRevision& revision : list.revisions) {
    join_sources(joined, revision.manifest.sources);
  }
  return joined;
}

}  // namespace

Result<StreamStart> wait_for_stream(MergerSet& mergers) {
  for (const auto deadline = SteadyClock::now() + kStartTimeout;;) {
    const std::vector<MergerSet::Status> statuses = mergers.fetch_statuses(std::nullopt);
    std::optional<StreamStart> start;
    for (const MergerSet::Status& status : statuses) {
      if (status && start && status->grid != start->grid) {
        return make_input_error("the mergers have different slice lengths: {} ns and {} ns",
                                start->grid.length_ns, status->grid.length_ns);
      }
      if (status && (!start || status->first_slice < start->first_slice)) {
        start = {status->grid, status->first_slice};
      }
    }
    if (start) {
      return *start;
    }
    if (SteadyClock::now() > deadline) {
      return make_failure("no merger is reachable: {}", statuses.front().error().message);
    }
    std::this_thread::sleep_for(kStatusPollInterval);
  }
}

Result<StreamFollower> StreamFollower::open_stream(FollowerOptions options) {
  StreamFollower follower;
  CURLEW_ASSIGN_OR_RETURN(follower.mergers_,
                          MergerSet::create(options.merger_locations, options.credentials));
  CURLEW_ASSIGN_OR_RETURN(const StreamStart start, wait_for_stream(*follower.mergers_));
  follower.grid_ = start.grid;
  follower.slices_ = start.grid.get_slices(
      {options.from_ns.value_or(start.grid.get_interval(start.first_slice).begin_ns),
       options.to_ns});
  follower.next_slice_ = follower.slices_.begin;
  follower.statuses_.resize(options.merger_locations.size());
  follower.warning_time_ = SteadyClock::now() + kWaitWarningInterval;
  follower.options_ = std::move(options);
  return follower;
}

Result<> StreamFollower::poll_changes() {
  const auto now = SteadyClock::now();
  if (now < poll_time_) {
    return {};
  }
  poll_time_ = now + kStatusPollInterval;
  const SliceRange limits{slices_.begin, std::min(next_slice_ + 1, slices_.end)};
  if (now >= retry_time_) {
    retry_time_ = now + kSliceRetryInterval;
    retried_slices_.insert_range({next_slice_, limits.end});
    retried_slices_.move_prefix(kStreamLimit, changed_slices_);
  }
  unreachable_reason_.clear();
  std::int64_t first_slice = kStreamLimit;
  auto previous = statuses_.begin();
  for (MergerSet::Status& status : mergers_->poll_statuses(grid_)) {
    if (status) {
      status->list_changes(*previous, changed_slices_, limits);
      first_slice = std::min(first_slice, status->first_slice);
      *previous++ = std::move(*status);
    } else {
      unreachable_reason_ = status.error().message;
      *previous++ = std::nullopt;
    }
  }
  if (next_slice_ < std::min(first_slice, slices_.end) && unreachable_reason_.empty()) {
    return make_input_error("the stream starts at {}, so it has no slice from {}",
                            format_slice_start(grid_, first_slice),
                            format_slice_start(grid_, next_slice_));
  }
  return {};
}

Result<std::optional<FollowedSlice>> StreamFollower::read_slice() {
  while (true) {
    CURLEW_RETURN_IF_ERROR(poll_changes());
    if (changed_slices_.is_empty()) {
      if (next_slice_ >= slices_.end) {
        return std::nullopt;
      }
      std::this_thread::sleep_until(poll_time_);
      continue;
    }
    // The next slice is the highest. Taking turns lets neither it nor the revisions wait long.
    prefers_revision_ = !prefers_revision_;
    const auto& ranges = changed_slices_.get_ranges();
    const std::int64_t slice_index =
        prefers_revision_ ? ranges.begin()->first : ranges.rbegin()->second - 1;
    changed_slices_.erase_range({slice_index, slice_index + 1});
    CURLEW_ASSIGN_OR_RETURN(std::optional<FollowedSlice> slice, examine_slice(slice_index));
    if (slice) {
      remember_slice(slice_index, slice->manifest);
      return slice;
    }
  }
}

bool StreamFollower::is_successor(std::int64_t slice_index, const SliceManifest& manifest) const {
  if (slice_index == next_slice_) {
    return manifest.get_state() >= options_.min_state;
  }
  const ReturnedSlice& returned = returned_slices_[slice_index - slices_.begin];
  const SliceTotals& totals = manifest.data.totals;
  if (totals.event_count < returned.event_count || manifest.get_state() < returned.state ||
      (totals.event_count == returned.event_count && manifest.get_state() == returned.state &&
       totals.uncertain_count <= returned.uncertain_count)) {
    return false;
  }
  return manifest.includes_events(decode_returned_manifest(slice_index));
}

SliceManifest StreamFollower::decode_returned_manifest(std::int64_t slice_index) const {
  const auto recent = recent_manifests_.find(slice_index);
  return recent == recent_manifests_.end()
             ? SliceManifest{}
             : decode_stream_record<SliceManifest>(recent->second, "a returned manifest").value();
}

void StreamFollower::report_divergence(std::int64_t slice_index, const RevisionList& list) const {
  const SliceManifest joined = join_revisions(list);
  if (!unreachable_reason_.empty() || !list.warnings.empty() ||
      joined.get_state() != SourceState::kGap) {
    return;
  }
  if (const SliceManifest returned = decode_returned_manifest(slice_index);
      !joined.includes_events(returned) && !returned.includes_events(joined)) {
    options_.log_message(fmt::format(
        "the slice from {} has further events, but the stream has lost some that were read from "
        "it; read it again with --from, --to and --accept-gaps, and keep both results",
        format_slice_start(grid_, slice_index)));
  }
}

Result<std::optional<FollowedSlice>> StreamFollower::examine_slice(std::int64_t slice_index) {
  RevisionList list = mergers_->fetch_revisions(slice_index, grid_);
  if (list.has_failure) {
    retried_slices_.insert_range({slice_index, slice_index + 1});
  }
  std::ranges::sort(list.revisions, std::greater{}, [](const StoredRevision& revision) {
    const SliceManifest& manifest = revision.manifest;
    return std::tuple(manifest.data.totals.event_count, manifest.get_state(), manifest.revision);
  });
  for (StoredRevision& revision : list.revisions) {
    if (!is_successor(slice_index, revision.manifest)) {
      continue;
    }
    FollowedSlice slice{.replaces_earlier = slice_index != next_slice_};
    if (slice.replaces_earlier ? options_.loads_later_revisions : options_.loads_first_revisions) {
      // The whole file is checked first, so the caller never gets a part of a revision.
      const auto file = std::make_shared<ScratchFile>(1);
      const auto append_bytes = [&file](stamp_format::Bytes bytes) {
        return file->append_bytes(bytes).map([](std::uint64_t) {});
      };
      CURLEW_ASSIGN_OR_RETURN(std::string problem,
                              mergers_->download_data(slice_index, revision, append_bytes));
      if (!problem.empty()) {
        list.warnings.push_back(std::move(problem));
        retried_slices_.insert_range({slice_index, slice_index + 1});
        continue;
      }
      CURLEW_ASSIGN_OR_RETURN(
          slice.events, SliceReader::open_slice(get_data_name(slice_index, revision.manifest.data),
                                                revision.manifest.data.size,
                                                std::bind_front(&ScratchFile::read_bytes, file)));
    }
    if (slice.replaces_earlier) {
      slice.added_event_count = revision.manifest.data.totals.event_count -
                                returned_slices_[slice_index - slices_.begin].event_count;
    }
    slice.manifest = std::move(revision.manifest);
    return slice;
  }
  if (slice_index == next_slice_) {
    CURLEW_RETURN_IF_ERROR(explain_wait(list));
  } else {
    report_divergence(slice_index, list);
  }
  return std::nullopt;
}

Result<> StreamFollower::explain_wait(const RevisionList& list) {
  std::string reason = list.warnings.empty() ? unreachable_reason_ : list.warnings.front();
  if (!list.revisions.empty() && list.warnings.empty()) {
    const SliceManifest joined = join_revisions(list);
    // An unreachable merger may have a revision from before the gap.
    if (joined.get_state() == SourceState::kGap && unreachable_reason_.empty() &&
        options_.min_state == SourceState::kComplete) {
      return make_failure(
          "the slice from {} cannot become complete, because these sources no longer have its "
          "events: {}; --accept-gaps continues without them",
          format_slice_start(grid_, next_slice_), list_source_names(joined, SourceState::kGap));
    }
    if (joined.get_state() == SourceState::kMissing) {
      reason = "it lacks " + list_source_names(joined, SourceState::kMissing);
    }
  }
  if (SteadyClock::now() >= warning_time_) {
    warning_time_ = SteadyClock::now() + kWaitWarningInterval;
    has_reported_wait_ = true;
    options_.log_message(fmt::format("waiting for the slice from {}: {}",
                                     format_slice_start(grid_, next_slice_),
                                     reason.empty() ? "no merger has it yet" : reason));
  }
  return {};
}

void StreamFollower::remember_slice(std::int64_t slice_index, const SliceManifest& manifest) {
  if (slice_index == next_slice_) {
    if (std::exchange(has_reported_wait_, false)) {
      options_.log_message(
          fmt::format("continuing with the slice from {}", format_slice_start(grid_, slice_index)));
    }
    returned_slices_.emplace_back();
    ++next_slice_;
    changed_slices_.insert_range({next_slice_, std::min(next_slice_ + 1, slices_.end)});
    warning_time_ = SteadyClock::now() + kWaitWarningInterval;
  }
  ReturnedSlice& returned = returned_slices_[slice_index - slices_.begin];
  returned.event_count = manifest.data.totals.event_count;
  returned.uncertain_count = manifest.data.totals.uncertain_count;
  returned.state = manifest.get_state();
  Bytes& bytes = recent_manifests_[slice_index];
  recent_manifest_size_ -= bytes.size();
  bytes = encode_stream_record(manifest);
  recent_manifest_size_ += bytes.size();
  while (recent_manifest_size_ > kMaxRecentManifestSize) {
    recent_manifest_size_ -= recent_manifests_.begin()->second.size();
    recent_manifests_.erase(recent_manifests_.begin());
  }
}

}  // namespace curlew
