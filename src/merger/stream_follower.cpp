#include "merger/stream_follower.h"

#include <algorithm>
#include <thread>

#include "common/time_text.h"

namespace curlew {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kStatusPollInterval{20};
/// On average. It lengthens the poll interval for many mergers.
constexpr std::chrono::milliseconds kMinStatusRequestGap{2};
constexpr std::chrono::milliseconds kSliceRetryInterval{500};
constexpr std::chrono::seconds kStartTimeout{10};
constexpr std::chrono::seconds kWaitWarningInterval{10};
constexpr std::int64_t kMaxWindowSize = 16;
/// Of the manifests in a window together, which limits its memory.
constexpr std::int64_t kMaxWindowSourceCount = 32'768;
/// Includes the returned slices that wait only for a slow merger's manifest.
constexpr std::size_t kMaxActiveSliceCount = 128;
/// Two downloads may exceed it, so that one overlaps the decoding of the other.
constexpr std::uint64_t kMaxPrefetchSize = std::uint64_t{32} << 20;

std::string format_slice_start(SliceGrid grid, std::int64_t slice_index) {
  return format_time(UnixTime{Duration{grid.get_interval(slice_index).begin_ns}});
}

}  // namespace

Result<StreamStart> wait_for_stream(MergerSet& mergers) {
  for (auto deadline = SteadyClock::now() + kStartTimeout;;) {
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
    for (std::size_t index = 0; index < statuses.size(); ++index) {
      deadline =
          std::max(deadline, mergers.get_transport(index).get_lookup_wait_time() + kStartTimeout);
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
  follower.next_slice_ = follower.window_end_ = follower.slices_.begin;
  follower.merger_progress_.resize(options.merger_locations.size());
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
  // After a long pause of the caller, the statuses are as old as the prefetched manifests.
  const bool has_paused = now > poll_time_ + kSliceRetryInterval;
  if (has_paused) {
    changed_slices_.insert_range({next_slice_, std::min(next_slice_ + 1, window_end_)});
  }
  if (now >= retry_time_ && (next_slice_ < slices_.end || !pending_slices_.empty())) {
    retry_time_ = now + kSliceRetryInterval;
    queue_retries();
  }
  // A poll returns the answers to the previous one, and after the last slice none may follow.
  const std::vector<MergerSet::Status> statuses = has_paused && next_slice_ >= slices_.end
                                                      ? mergers_->fetch_statuses(grid_)
                                                      : mergers_->poll_statuses(grid_);
  poll_time_ = SteadyClock::now() +
               std::max(kStatusPollInterval, std::ssize(merger_progress_) * kMinStatusRequestGap);
  quorum_.observe_statuses(statuses, now);
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    if (const MergerSet::Status& status = statuses[index]; status) {
      MergerProgress& progress = merger_progress_[index];
      if (progress.position) {
        status->list_changes(*progress.position, changed_slices_, {slices_.begin, window_end_});
      }
      progress.position = status->get_change_position();
      progress.skipped_slices.move_prefix(kStreamLimit, changed_slices_);
    }
  }
  return check_expired_slices();
}

void StreamFollower::queue_retries() {
  retried_slices_.insert_range({next_slice_, std::min(next_slice_ + 1, window_end_)});
  if (!pending_slices_.empty()) {
    const std::int64_t oldest_slice = pending_slices_.begin()->first;
    retried_slices_.insert_range({oldest_slice, oldest_slice + 1});
  }
  // A further request would keep a slow merger's answer outstanding for ever.
  for (const auto& [index, active] : active_slices_) {
    if (active.query.count_outstanding_answers() != 0) {
      retried_slices_.erase_range({index, index + 1});
    }
  }
  retried_slices_.move_prefix(kStreamLimit, changed_slices_);
}

Result<> StreamFollower::check_expired_slices() {
  const std::int64_t first_slice = quorum_.find_first_slice().value_or(slices_.begin);
  while (!pending_slices_.empty() &&
         pending_slices_.begin()->first < std::min(first_slice, next_slice_)) {
    options_.log_message(
        fmt::format("the slice from {} has expired before its revision could be read",
                    format_slice_start(grid_, pending_slices_.begin()->first)));
    active_slices_.erase(pending_slices_.begin()->first);
    pending_slices_.erase(pending_slices_.begin());
    has_missed_revision_ = true;
  }
  // Mergers remove expired slices in groups, so a reader that began in time can still catch up.
  const auto next = active_slices_.find(next_slice_);
  const bool is_unavailable = next != active_slices_.end() && next->second.is_examined &&
                              !next->second.loader.has_revision() &&
                              next->second.query.count_outstanding_answers() == 0;
  if (next_slice_ < std::min(first_slice, slices_.end) &&
      (is_unavailable || (options_.from_ns && next_slice_ == slices_.begin))) {
    return make_input_error("the stream starts at {}, so it has no slice from {}",
                            format_slice_start(grid_, first_slice),
                            format_slice_start(grid_, next_slice_));
  }
  return {};
}

Result<std::optional<FollowedSlice>> StreamFollower::read_slice() {
  consumer_check_time_ = SteadyClock::now() + kSliceRetryInterval;
  while (true) {
    CURLEW_RETURN_IF_ERROR(poll_changes());
    CURLEW_RETURN_IF_ERROR(advance_queries());
    start_queries();
    CURLEW_RETURN_IF_ERROR(advance_downloads({slices_.begin, next_slice_}));
    CURLEW_RETURN_IF_ERROR(advance_downloads({next_slice_, slices_.end}));
    if (const std::optional<std::int64_t> slice_index = choose_loaded_slice()) {
      return take_slice(*slice_index);
    }
    if (next_slice_ >= slices_.end && changed_slices_.is_empty() && active_slices_.empty() &&
        pending_slices_.empty()) {
      if (!quorum_.has_quorum() && !std::exchange(has_awaited_quorum_, true)) {
        poll_time_ = {};  // The next poll then waits for every status.
        continue;
      }
      CURLEW_RETURN_IF_ERROR(check_revisions());
      return std::nullopt;
    }
    if (options_.check_consumer && SteadyClock::now() >= consumer_check_time_) {
      consumer_check_time_ = SteadyClock::now() + kSliceRetryInterval;
      CURLEW_RETURN_IF_ERROR(options_.check_consumer());
    }
    signal_->wait_for_read(poll_time_);
  }
}

void StreamFollower::start_queries() {
  if (const std::int64_t end = std::min(next_slice_ + window_size_, slices_.end);
      end > window_end_ && active_slices_.size() < kMaxActiveSliceCount) {
    changed_slices_.insert_range({std::exchange(window_end_, end), end});
  }
  const auto& ranges = changed_slices_.get_ranges();
  while (!ranges.empty() && ranges.rbegin()->second > next_slice_) {
    start_query(ranges.rbegin()->second - 1);
  }
  std::int64_t revision_count = std::ranges::count_if(active_slices_, [this](const auto& entry) {
    return entry.first < next_slice_ &&
           (!entry.second.is_examined || entry.second.loader.has_revision());
  });
  for (; !ranges.empty() && (active_slices_.contains(ranges.begin()->first) ||
                             (revision_count < window_size_ &&
                              active_slices_.size() < kMaxActiveSliceCount - kMaxWindowSize));
       ++revision_count) {
    start_query(ranges.begin()->first);
  }
}

void StreamFollower::start_query(std::int64_t slice_index) {
  changed_slices_.erase_range({slice_index, slice_index + 1});
  auto position = active_slices_.find(slice_index);
  if (position == active_slices_.end()) {
    position = active_slices_.emplace_hint(
        position, slice_index,
        ActiveSlice{
            {slice_index, grid_, signal_},
            {*mergers_, slice_index, {options_.from_ns.value_or(0), options_.to_ns}, signal_}});
  }
  ActiveSlice& active = position->second;
  const std::vector<MergerTransport*> mergers = mergers_->list_reachable_mergers(grid_);
  for (std::size_t index = 0; index < mergers.size(); ++index) {
    if (mergers[index] == nullptr) {
      merger_progress_[index].skipped_slices.insert_range({slice_index, slice_index + 1});
    }
  }
  active.query.request_manifests(mergers);
  active.query.advance_reads();
  active.is_examined = false;
}

Result<> StreamFollower::advance_queries() {
  for (auto position = active_slices_.begin(); position != active_slices_.end();) {
    auto& [index, active] = *position;
    active.is_examined = !active.query.advance_reads() && active.is_examined;
    if (!active.is_examined && !active.query.awaits_responsive_merger()) {
      CURLEW_RETURN_IF_ERROR(examine_slice(index, active));
    }
    // The quorum announces whatever it later copies from a slow merger that was not asked.
    const bool is_idle = index < next_slice_ && active.is_examined &&
                         !active.loader.has_revision() &&
                         (active.needs_answers ? active.query.count_outstanding_answers() == 0
                                               : !active.query.has_running_read());
    position = is_idle ? active_slices_.erase(position) : std::next(position);
  }
  return {};
}

Result<> StreamFollower::advance_downloads(SliceRange slices) {
  std::size_t download_count = 0;
  std::uint64_t download_size = 0;
  for (auto& [index, active] : std::ranges::subrange(active_slices_.lower_bound(slices.begin),
                                                     active_slices_.lower_bound(slices.end))) {
    if (!active.loader.has_revision()) {
      continue;
    }
    download_size += active.loader.get_download_size();
    if (++download_count > 2 && download_size > kMaxPrefetchSize) {
      break;
    }
    if (!active.is_loaded) {
      CURLEW_ASSIGN_OR_RETURN(active.is_loaded, active.loader.advance_downloads(active.warnings));
    }
    if (!active.loader.has_revision()) {
      retried_slices_.insert_range({index, index + 1});
      explain_wait(index, {}, active.warnings);
    }
  }
  return {};
}

std::optional<std::int64_t> StreamFollower::choose_loaded_slice() {
  std::optional<std::int64_t> chosen_index;
  for (const auto& [index, active] : active_slices_) {
    if (active.is_loaded && active.is_examined &&
        (index == next_slice_ ? !chosen_index || !prefers_revision_
                              : index < next_slice_ && !chosen_index)) {
      chosen_index = index;
    }
  }
  // Taking turns lets neither the next slice nor the revisions wait long.
  prefers_revision_ = chosen_index ? *chosen_index == next_slice_ : prefers_revision_;
  return chosen_index;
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
  if (!quorum_.has_quorum() && options_.min_state != SourceState::kMissing) {
    return make_failure(
        "the output may lack late events, because too few mergers are reachable: {}",
        quorum_.get_unreachable_reason());
  }
  return {};
}

SliceKnowledge StreamFollower::take_knowledge(std::int64_t slice_index) {
  SliceKnowledge knowledge;
  if (slice_index < next_slice_) {
    knowledge.returned = returned_slices_.get_slice(slice_index - slices_.begin);
    knowledge.returned_manifest = returned_slices_.find_manifest(slice_index - slices_.begin);
  }
  auto pending = pending_slices_.extract(slice_index);
  knowledge.joined =
      pending ? std::move(pending.mapped()) : knowledge.returned_manifest.value_or(SliceManifest{});
  return knowledge;
}

Result<> StreamFollower::examine_slice(std::int64_t slice_index, ActiveSlice& active) {
  RevisionList list = active.query.list_revisions();
  const std::size_t outstanding_count = active.query.count_outstanding_answers();
  const bool has_quorum = outstanding_count == 0 && quorum_.has_quorum(list.warnings.size());
  SliceKnowledge knowledge = take_knowledge(slice_index);
  RevisionSelection selection =
      select_revisions(knowledge, std::move(list.revisions), options_.min_state, has_quorum);
  if (const std::int64_t source_count = std::ssize(knowledge.joined.sources); source_count > 0) {
    window_size_ = std::clamp(kMaxWindowSourceCount / source_count, kMinWindowSize, kMaxWindowSize);
  }
  // A change of a source or a revision is announced, but the end of a failure is not.
  if (outstanding_count == 0 && (list.has_failure || (selection.is_pending && !has_quorum))) {
    retried_slices_.insert_range({slice_index, slice_index + 1});
  }
  active.is_examined = true;
  active.is_loaded = false;
  active.is_partial = selection.is_partial;
  active.has_quorum = quorum_.has_quorum(list.warnings.size() + outstanding_count);
  active.needs_answers = selection.is_pending || !active.has_quorum;
  active.warnings = std::move(list.warnings);
  active.loader.set_revisions(std::move(selection.revisions), knowledge.returned
                                                                  ? options_.loads_later_revisions
                                                                  : options_.loads_first_revisions);
  if (!selection.is_pending) {
    return {};
  }
  pending_slices_.emplace(slice_index, std::move(knowledge.joined));
  if (active.loader.has_revision()) {
    return {};
  }
  // An unreachable merger may have a revision from before the gap.
  if (slice_index == next_slice_ && selection.awaited.get_state() == SourceState::kGap &&
      has_quorum && options_.min_state == SourceState::kComplete) {
    return make_failure(
        "the slice from {} cannot become complete, because these sources no longer have its "
        "events: {}; --accept-gaps continues without them",
        format_slice_start(grid_, slice_index),
        list_source_names(selection.awaited, SourceState::kGap));
  }
  explain_wait(slice_index, selection.awaited, active.warnings);
  return {};
}

Result<FollowedSlice> StreamFollower::take_slice(std::int64_t slice_index) {
  ActiveSlice& active = active_slices_.at(slice_index);
  FollowedSlice slice{.replaces_earlier = slice_index < next_slice_};
  CURLEW_ASSIGN_OR_RETURN(slice.events, active.loader.open_events());
  const SliceManifest& manifest = slice.manifest = std::move(active.loader.get_manifest());
  const SliceTotals& totals = manifest.data.totals;
  SliceKnowledge knowledge = take_knowledge(slice_index);
  knowledge.joined.interval = manifest.interval;
  returned_slices_.store_slice(
      slice_index - slices_.begin,
      {totals.event_count, totals.uncertain_count, manifest.get_state(), active.is_partial},
      knowledge.joined);
  // The query stays until a slow merger has answered, because that may have a later revision.
  active.loader.clear_revisions();
  active.is_loaded = false;
  active.needs_answers = !active.has_quorum;
  if (slice.replaces_earlier) {
    slice.added_event_count = count_added_events(knowledge, manifest);
  } else {
    advance_slice();
  }
  return slice;
}

void StreamFollower::explain_wait(std::int64_t slice_index, const SliceManifest& awaited,
                                  const std::vector<std::string>& warnings) {
  if (slice_index > next_slice_ || SteadyClock::now() < warning_time_) {
    return;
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
}

void StreamFollower::advance_slice() {
  if (std::exchange(has_reported_wait_, false)) {
    options_.log_message(
        fmt::format("continuing with the slice from {}", format_slice_start(grid_, next_slice_)));
  }
  ++next_slice_;
  // A gap is reported only for the next slice.
  if (const auto next = active_slices_.find(next_slice_);
      next != active_slices_.end() && next->second.is_examined &&
      !next->second.loader.has_revision() && next->second.query.has_manifest()) {
    changed_slices_.insert_range({next_slice_, next_slice_ + 1});
  }
  if (pending_slices_.empty() || pending_slices_.begin()->first >= next_slice_) {
    warning_time_ = SteadyClock::now() + kWaitWarningInterval;
  }
}

}  // namespace curlew
