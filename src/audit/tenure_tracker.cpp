#include "audit/tenure_tracker.h"

#include <algorithm>

namespace curlew {

void TenureTracker::start_block(const HistoryBlock& block) {
  if (!block.declarations ||
      (block.declarations->tolerated_liar_count == tenures_.back().servers.liar_count &&
       std::ranges::equal(
           block.servers, addresses_,
           [](std::string_view left, std::string_view right) { return is_same_text(left, right); },
           &ServerRecord::address))) {
    return;
  }
  addresses_.resize(block.servers.size());
  std::ranges::transform(block.servers, addresses_.begin(), &ServerRecord::address);
  PolledServers servers{{addresses_.begin(), addresses_.end()},
                        block.declarations->tolerated_liar_count};
  servers.addresses.erase("");
  // Before its names resolve, a restarted daemon serves the time of its earlier servers.
  if (!servers.addresses.empty() && servers != tenures_.back().servers) {
    tenures_.push_back({std::move(servers), kNoPeriod});
    is_stable_ = false;
  }
}

void TenureTracker::add_period(const Period& period) {
  tenures_.back().period = tenures_.back().period.extend_over(period);
}

void TenureTracker::add_fresh_segment(const Segment& previous, const Segment& segment) {
  // The uncertainty of a longer interval would make the whole period useless.
  constexpr double kMaxIntervalNs = 30e9;
  const double elapsed_ns = get_elapsed_ns(previous, segment);
  if (previous.span_ticks == 0 || elapsed_ns > kMaxIntervalNs) {
    is_stable_ = false;
    return;
  }
  std::vector<StablePeriod>& periods = tenures_.back().stable_periods;
  if (!std::exchange(is_stable_, true)) {
    periods.push_back({{.begin = add_to_time(previous.target_time_ns, 0)}});
  }
  StablePeriod& stable = periods.back();
  stable.period.end = add_to_time(segment.target_time_ns, 0);
  const TimeChange change = measure_time_change(previous, segment, elapsed_ns);
  stable.max_hidden_step_ns =
      std::max(stable.max_hidden_step_ns, std::abs(change.size_ns) + change.uncertainty_ns);
}

void TenureTracker::end_stable_period(UnixTime doubt_begin) {
  if (std::exchange(is_stable_, false)) {
    UnixTime& end = tenures_.back().stable_periods.back().period.end;
    end = std::min(end, doubt_begin);
  }
}

PolledServers TenureTracker::find_kept_servers() const {
  PolledServers servers = tenures_.back().servers;
  std::erase_if(servers.addresses, [this](const std::string& address) {
    return !tenures_[answer_tenure_index_].servers.addresses.contains(address);
  });
  return servers;
}

}  // namespace curlew
