#include "audit/tenure_tracker.h"

#include <algorithm>

namespace curlew {
namespace {

/// The answers of replaced servers end within this time.
constexpr double kMaxReloadDelayNs = 1.5e9;

bool is_same_polled_path(const ServerRecord& server, const PolledPath& path) {
  return is_same_text(server.address, path.address) && is_same_text(server.group, path.group);
}

bool is_accepted(const StatusRecord& status, std::size_t server_index) {
  return server_index < status.verdicts.size() &&
         status.verdicts[server_index] == ServerVerdict::kAccepted;
}

/// Returns whether the servers of `tenure` had the time before `step`: they gave a fresh quorum at
/// `fresh_time`, after the exchanges with earlier servers had expired.
bool has_own_quorum(const ServerTenure& tenure, std::optional<UnixTime> fresh_time,
                    const ServerStep& step) {
  // An exchange that is longer than the step agrees with both times, for a while.
  const bool is_step_visible = std::ranges::all_of(tenure.paths, [&step](const PolledPath& path) {
    return to_nanoseconds(path.round_trip) < std::abs(step.size_ns);
  });
  if (is_step_visible && fresh_time > tenure.period.begin &&
      to_nanoseconds(fresh_time.value_or(UnixTime{}) - tenure.period.begin) >
          tenure.get_max_exchange_age_ns() + kMaxReloadDelayNs) {
    return true;
  }
  return std::ranges::any_of(tenure.stable_periods, [&tenure](const StablePeriod& stable) {
    return stable.period.end - kDetectionDelay > tenure.period.begin &&
           to_nanoseconds(stable.period.get_duration()) > tenure.get_max_exchange_age_ns();
  });
}

}  // namespace

TenureTracker::TenureTracker(std::vector<QuietPeriod> quiet_periods)
    : quiet_periods_(std::move(quiet_periods)) {
  std::ranges::sort(quiet_periods_, {},
                    [](const QuietPeriod& quiet) { return quiet.counters.earliest; });
}

void TenureTracker::start_block(const HistoryBlock& block) {
  if (!quiet_periods_.empty() && !block.has_run_key(run_key_)) {
    run_key_ = block.get_run_key();
  }
  ++block_number_;
  is_freeze_detectable_ = block.is_freeze_detectable.value_or(false);
  update_tenure(block);
  accepted_mask_.reset();
  for (std::size_t index = 0; has_paths_ && index < block.servers.size(); ++index) {
    accepted_mask_[index] = block.statuses.empty() || is_accepted(block.statuses.front(), index);
  }
}

void TenureTracker::update_tenure(const HistoryBlock& block) {
  // Before its names resolve, a restarted daemon serves the time of its earlier servers.
  has_paths_ = block.declarations && block.servers.size() <= kMaxServerCount &&
               !std::ranges::all_of(block.servers, &std::string::empty, &ServerRecord::address);
  if (!has_paths_ ||
      (block.declarations->tolerated_liar_count == tenures_.back().servers.liar_count &&
       std::ranges::equal(block.servers, tenures_.back().paths, is_same_polled_path))) {
    return;
  }
  ServerTenure& tenure = tenures_.emplace_back(ServerTenure{
      .servers = {.liar_count = block.declarations->tolerated_liar_count}, .period = kNoPeriod});
  for (const ServerRecord& server : block.servers) {
    tenure.servers.addresses.insert(server.address);
    tenure.paths.push_back({.address = server.address, .group = server.group});
  }
  tenure.servers.addresses.erase("");
  fresh_time_.reset();
  is_stable_ = false;
}

void TenureTracker::finish_block(const HistoryBlock& block, BlockTransition transition,
                                 const Period& period, const SpanDater& dater) {
  ServerTenure& tenure = tenures_.back();
  tenure.period = tenure.period.extend_over(period);
  for (std::size_t index = 0; index < tenure.paths.size(); ++index) {
    PolledPath& path = tenure.paths[index];
    if (!has_paths_) {
      path.rejected_periods.add_period(period);
      continue;
    }
    path.round_trip =
        std::max(path.round_trip, block.servers[index].min_round_trip.value_or(Duration{}));
    for (auto status = block.statuses.begin(); status != block.statuses.end(); ++status) {
      if (!is_accepted(*status, index)) [[unlikely]] {
        path.rejected_periods.add_period(
            {dater.estimate_time(status->counter), status + 1 == block.statuses.end()
                                                       ? period.end
                                                       : dater.estimate_time(status[1].counter)});
      }
    }
  }
  // An alarm ends its block at once, before every server has replied.
  const std::uint64_t first_number =
      block_number_ - (transition == BlockTransition::kContinuation ? 1 : 0);
  for (auto entry = accepted_addresses_by_block_.lower_bound(first_number);
       entry != accepted_addresses_by_block_.end(); ++entry) {
    entry->second.clear();
    for (std::size_t index = 0; index < block.servers.size(); ++index) {
      if (block.statuses.empty() || is_accepted(block.statuses.back(), index)) {
        entry->second.insert(block.servers[index].address);
      }
    }
  }
}

void TenureTracker::add_fresh_segment(const Segment& previous, const Segment& segment) {
  double& max_fresh_ns = tenures_.back().max_fresh_ns;
  max_fresh_ns =
      std::max(max_fresh_ns, static_cast<double>(segment.fresh_ticks) * get_ns_per_tick(segment));
  fresh_time_ = add_to_time(segment.target_time_ns, 0);
  const double elapsed_ns = get_elapsed_ns(previous, segment);
  std::optional<double> hidden_step_ns;
  if (previous.span_ticks != 0) {
    hidden_step_ns = elapsed_ns <= kMaxQuorumIntervalNs
                         ? measure_time_change(previous, segment, elapsed_ns).get_max_size_ns()
                         : add_expired_blocks(previous, segment);
  }
  if (!hidden_step_ns) {
    is_stable_ = false;
    return;
  }
  std::vector<StablePeriod>& periods = tenures_.back().stable_periods;
  if (!std::exchange(is_stable_, true)) {
    periods.push_back({{.begin = add_to_time(previous.target_time_ns, 0)}});
  }
  StablePeriod& stable = periods.back();
  stable.period.end = add_to_time(segment.target_time_ns, 0);
  stable.max_hidden_step_ns = std::max(stable.max_hidden_step_ns, *hidden_step_ns);
}

std::optional<double> TenureTracker::add_expired_blocks(const Segment& previous,
                                                        const Segment& segment) {
  std::vector<PolledPath>& paths = tenures_.back().paths;
  CounterTicks covered_counter = previous.start_counter;
  std::vector<const QuietPeriod*> chain;
  for (const QuietPeriod& quiet : quiet_periods_) {
    if (covered_counter >= segment.start_counter || quiet.counters.earliest > covered_counter) {
      break;
    }
    if (quiet.counters.latest > covered_counter && quiet.run_key == run_key_) {
      covered_counter = chain.emplace_back(&quiet)->counters.latest;
    }
  }
  if (covered_counter < segment.start_counter || chain.empty()) {
    return std::nullopt;
  }
  double hidden_step_ns = 0;
  for (const QuietPeriod* quiet : chain) {
    hidden_step_ns = std::max(hidden_step_ns, quiet->max_hidden_step_ns);
    for (std::size_t index = 0; index < paths.size(); ++index) {
      if (const std::optional<Duration> round_trip = quiet->round_trips.size() == paths.size()
                                                         ? quiet->round_trips[index]
                                                         : std::nullopt) {
        paths[index].round_trip = std::max(paths[index].round_trip, *round_trip);
      } else {
        paths[index].rejected_periods.add_period(
            {add_to_time(std::max(quiet->begin_time_ns, previous.target_time_ns), 0),
             add_to_time(std::min(quiet->end_time_ns, segment.target_time_ns), 0)});
      }
    }
  }
  return hidden_step_ns;
}

void TenureTracker::end_stable_period(UnixTime doubt_begin) {
  if (std::exchange(is_stable_, false)) {
    UnixTime& end = tenures_.back().stable_periods.back().period.end;
    end = std::min(end, doubt_begin);
  }
}

void TenureTracker::describe_step(ServerStep& step) {
  const ServerTenure& tenure = tenures_[quorum_.tenure_index];
  step.interval.begin =
      add_to_time(std::min(step.interval.begin, quorum_.time).time_since_epoch().count(),
                  -tenure.get_max_exchange_age_ns());
  step.servers.addresses.insert(tenure.servers.addresses.begin(), tenure.servers.addresses.end());
  step.servers.liar_count = tenure.servers.liar_count;
  for (std::size_t index = 0; index < tenure.paths.size(); ++index) {
    if (const PolledPath& path = tenure.paths[index];
        quorum_.accepted_mask[index] && !path.address.empty()) {
      step.accepted_votes[path.address] = path.get_vote_name();
    }
  }
  step.abandoned_votes = step.accepted_votes;
  // After a reload, the quorum and the verdicts can still be those of the replaced servers.
  for (std::size_t index = quorum_.tenure_index;
       index > 1 && tenures_[index - 1].period.end + kLiarWindow >= quorum_.time; --index) {
    const ServerTenure& previous = tenures_[index - 1];
    for (const PolledPath& path : previous.paths) {
      if (!path.address.empty() && !has_own_quorum(tenure, quorum_.fresh_time, step) &&
          !path.rejected_periods.contains(previous.period.end - Duration{1})) {
        step.abandoned_votes[path.address] = path.get_vote_name();
      }
    }
    const std::set<std::string>& addresses = previous.servers.addresses;
    step.servers.addresses.insert(addresses.begin(), addresses.end());
    std::erase_if(step.accepted_votes,
                  [&addresses](const auto& entry) { return !addresses.contains(entry.first); });
  }
  step.is_freeze_detectable = is_freeze_detectable_;
  step.tenure_index = tenures_.size() - 1;
  step.block_number = block_number_;
  accepted_addresses_by_block_.try_emplace(block_number_);
}

void TenureTracker::move_abandoned_votes(ServerStep& step) const {
  const std::set<std::string>& addresses = accepted_addresses_by_block_.at(step.block_number);
  std::erase_if(step.accepted_votes,
                [&addresses](const auto& entry) { return !addresses.contains(entry.first); });
  // A server that is only silent may have stepped too, unless another one gave the later time.
  const bool has_new_server = std::ranges::any_of(addresses, [&step](const std::string& address) {
    return !step.abandoned_votes.contains(address);
  });
  const PolledServers& later_servers = tenures_[step.tenure_index].servers;
  std::erase_if(step.abandoned_votes, [&](const auto& entry) {
    return addresses.contains(entry.first) ||
           (!has_new_server && later_servers.addresses.contains(entry.first));
  });
}

}  // namespace curlew
