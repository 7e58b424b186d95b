#include "merger/stream_follower.h"

#include <algorithm>
#include <thread>

#include "common/time_text.h"
#include "merger/slice_store.h"
#include "platform/scratch_file.h"

namespace curlew {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kStatusPollInterval{20};
constexpr std::chrono::milliseconds kSliceRetryInterval{500};
constexpr std::chrono::seconds kStartTimeout{10};
constexpr std::chrono::seconds kWaitWarningInterval{10};

std::string format_slice_start(SliceGrid grid, std::int64_t slice_index) {
  return format_time(UnixTime{Duration{grid.get_interval(slice_index).begin_ns}});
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
  std::int64_t from_ns = options.from_ns.value_or(0);
  if (!options.from_ns) {
    CURLEW_ASSIGN_OR_RETURN(const std::int64_t first_slice, follower.wait_for_first_slice());
    from_ns = start.grid.get_interval(first_slice).begin_ns;
  }
  follower.slices_ = start.grid.get_slices({from_ns, options.to_ns});
  follower.next_slice_ = follower.slices_.begin;
  follower.statuses_.resize(options.merger_locations.size());
  follower.warning_time_ = SteadyClock::now() + kWaitWarningInterval;
  follower.options_ = std::move(options);
  return follower;
}

Result<std::int64_t> StreamFollower::wait_for_first_slice() {
  for (const auto deadline = SteadyClock::now() + kStartTimeout;;) {
    const std::vector<MergerSet::Status> statuses = mergers_->poll_statuses(grid_);
    quorum_.observe_statuses(statuses, SteadyClock::now());
    if (const std::optional<std::int64_t> first_slice = quorum_.find_first_slice()) {
      return *first_slice;
    }
    if (SteadyClock::now() > deadline && !quorum_.has_quorum()) {
      return make_failure(
          "an unreachable merger may have the start of the stream, so --from is required: {}",
          quorum_.get_unreachable_reason());
    }
    std::this_thread::sleep_for(kStatusPollInterval);
  }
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
    if (!pending_slices_.empty()) {
      const std::int64_t oldest_slice = pending_slices_.begin()->first;
      retried_slices_.insert_range({oldest_slice, oldest_slice + 1});
    }
    retried_slices_.move_prefix(kStreamLimit, changed_slices_);
  }
  std::vector<MergerSet::Status> statuses = mergers_->poll_statuses(grid_);
  quorum_.observe_statuses(statuses, now);
  auto previous = statuses_.begin();
  for (MergerSet::Status& status : statuses) {
    if (status) {
      status->list_changes(*previous, changed_slices_, limits);
    }
    *previous++ = status ? std::optional(std::move(*status)) : std::nullopt;
  }
  const std::int64_t first_slice = quorum_.find_first_slice().value_or(slices_.begin);
  while (!pending_slices_.empty() &&
         pending_slices_.begin()->first < std::min(first_slice, next_slice_)) {
    options_.log_message(
        fmt::format("the slice from {} has expired before its revision could be read",
                    format_slice_start(grid_, pending_slices_.begin()->first)));
    pending_slices_.erase(pending_slices_.begin());
    has_missed_revision_ = true;
  }
  if (next_slice_ < std::min(first_slice, slices_.end)) {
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
      if (next_slice_ >= slices_.end && pending_slices_.empty()) {
        CURLEW_RETURN_IF_ERROR(check_revisions());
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
      return slice;
    }
  }
}

Result<> StreamFollower::check_revisions() const {
  for (std::int64_t index = slices_.begin; index < next_slice_; ++index) {
    if (returned_slices_.get_slice(index - slices_.begin).state < options_.min_state) {
      return make_failure("the slice from {} has had a gap since it was read",
                          format_slice_start(grid_, index));
    }
  }
  if (has_missed_revision_) {
    return make_failure("a revision has expired before it could be read");
  }
  return {};
}

SliceKnowledge StreamFollower::take_knowledge(std::int64_t slice_index) {
  SliceKnowledge knowledge;
  if (slice_index != next_slice_) {
    knowledge.returned = returned_slices_.get_slice(slice_index - slices_.begin);
    knowledge.returned_manifest = returned_slices_.find_manifest(slice_index - slices_.begin);
  }
  auto pending = pending_slices_.extract(slice_index);
  knowledge.joined =
      pending ? std::move(pending.mapped()) : knowledge.returned_manifest.value_or(SliceManifest{});
  return knowledge;
}

Result<std::optional<FollowedSlice>> StreamFollower::examine_slice(std::int64_t slice_index) {
  RevisionList list = mergers_->fetch_revisions(slice_index, grid_);
  const bool has_quorum = quorum_.has_quorum(list.warnings.size());
  SliceKnowledge knowledge = take_knowledge(slice_index);
  RevisionSelection selection =
      select_revisions(knowledge, std::move(list.revisions), options_.min_state, has_quorum);
  // A change of a source or a revision is announced, but the end of a failure is not.
  if (list.has_failure || (selection.is_pending && !has_quorum)) {
    retried_slices_.insert_range({slice_index, slice_index + 1});
  }
  for (StoredRevision& revision : selection.revisions) {
    CURLEW_ASSIGN_OR_RETURN(std::optional<FollowedSlice> slice,
                            load_slice(slice_index, std::move(revision), list.warnings));
    if (!slice) {
      retried_slices_.insert_range({slice_index, slice_index + 1});
      continue;
    }
    const SliceManifest& manifest = slice->manifest;
    const SliceTotals& totals = manifest.data.totals;
    knowledge.joined.interval = manifest.interval;
    returned_slices_.store_slice(
        slice_index - slices_.begin,
        {totals.event_count, totals.uncertain_count, manifest.get_state(), selection.is_partial},
        knowledge.joined);
    if (slice->replaces_earlier) {
      slice->added_event_count = count_added_events(knowledge, manifest);
    } else {
      advance_slice();
    }
    return slice;
  }
  if (selection.is_pending) {
    pending_slices_.emplace(slice_index, std::move(knowledge.joined));
    CURLEW_RETURN_IF_ERROR(explain_wait(slice_index, selection.awaited, list.warnings, has_quorum));
  }
  return std::nullopt;
}

Result<std::optional<FollowedSlice>> StreamFollower::load_slice(
    std::int64_t slice_index, StoredRevision revision, std::vector<std::string>& warnings) {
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
      warnings.push_back(std::move(problem));
      return std::nullopt;
    }
    CURLEW_ASSIGN_OR_RETURN(
        slice.events, SliceReader::open_slice(get_data_name(slice_index, revision.manifest.data),
                                              revision.manifest.data.size,
                                              std::bind_front(&ScratchFile::read_bytes, file)));
  }
  slice.manifest = std::move(revision.manifest);
  return slice;
}

Result<> StreamFollower::explain_wait(std::int64_t slice_index, const SliceManifest& awaited,
                                      const std::vector<std::string>& warnings, bool has_quorum) {
  // An unreachable merger may have a revision from before the gap.
  if (slice_index == next_slice_ && awaited.get_state() == SourceState::kGap && has_quorum &&
      options_.min_state == SourceState::kComplete) {
    return make_failure(
        "the slice from {} cannot become complete, because these sources no longer have its "
        "events: {}; --accept-gaps continues without them",
        format_slice_start(grid_, slice_index), list_source_names(awaited, SourceState::kGap));
  }
  if (SteadyClock::now() < warning_time_) {
    return {};
  }
  std::string reason = warnings.empty() ? quorum_.get_unreachable_reason() : warnings.front();
  if (warnings.empty() && awaited.get_state() == SourceState::kMissing) {
    reason = "it lacks " + list_source_names(awaited, SourceState::kMissing);
  } else if (reason.empty()) {
    reason = awaited.sources.empty() ? "no merger has it yet" : "its revisions are not yet united";
  }
  warning_time_ = SteadyClock::now() + kWaitWarningInterval;
  has_reported_wait_ = has_reported_wait_ || slice_index == next_slice_;
  options_.log_message(fmt::format("waiting for {}the slice from {}: {}",
                                   slice_index == next_slice_ ? "" : "a revision of ",
                                   format_slice_start(grid_, slice_index), reason));
  return {};
}

void StreamFollower::advance_slice() {
  if (std::exchange(has_reported_wait_, false)) {
    options_.log_message(
        fmt::format("continuing with the slice from {}", format_slice_start(grid_, next_slice_)));
  }
  ++next_slice_;
  changed_slices_.insert_range({next_slice_, std::min(next_slice_ + 1, slices_.end)});
  if (pending_slices_.empty()) {
    warning_time_ = SteadyClock::now() + kWaitWarningInterval;
  }
}

}  // namespace curlew
