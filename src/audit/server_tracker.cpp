#include "audit/server_tracker.h"

#include <algorithm>
#include <utility>

#include "audit/status_explainer.h"

namespace curlew {
namespace {

/// A server that changes its reference ID with each reply must not fill the report.
constexpr std::size_t kMaxReferenceCount = 8;

bool is_unanimous(const StatusRecord& status) {
  return std::ranges::all_of(
      status.verdicts, [](ServerVerdict verdict) { return verdict == ServerVerdict::kAccepted; });
}

}  // namespace

void ServerTracker::add_block(const HistoryBlock& block, const Period& period) {
  status_periods_.clear();
  for (auto status = block.statuses.begin(); status != block.statuses.end(); ++status) {
    const CounterTicks end_counter =
        status + 1 == block.statuses.end() ? block.end_counter : status[1].counter;
    status_periods_.push_back(
        {dater_.estimate_time(status->counter), dater_.estimate_time(end_counter)});
    if (status->limit == ServiceLimit::kContradiction) [[unlikely]] {
      add_contradiction(status_periods_.back());
    }
  }
  server_indexes_.resize(block.servers.size());
  const bool may_have_rejection =
      !open_rejections_.empty() || !std::ranges::all_of(block.statuses, is_unanimous);
  for (std::size_t index = 0; index < block.servers.size(); ++index) {
    server_indexes_[index] = add_server(block.servers[index], period, server_indexes_[index]);
    if (may_have_rejection) {
      add_rejections(block, index, server_indexes_[index]);
    }
  }
  update_text(report_.host.site, block.site);
  add_delay_faults(block, period);
}

void ServerTracker::finish_report() {
  for (const auto& [server_index, rejection] : open_rejections_) {
    close_rejection(rejection);
  }
  const Duration max_duration = report_.host.period.get_duration();
  report_.rejections.visit_elements([&](const ServerRejection& rejection) {
    ServerSummary& server = report_.host.servers[rejection.server_index];
    server.verdicts.set(static_cast<std::size_t>(rejection.verdict));
    // Rejections overlap after a backward jump, and their sum must not exceed the period.
    server.rejected_duration +=
        std::min(rejection.period.get_duration(), max_duration - server.rejected_duration);
    if (const std::optional<PathFaultKind> kind = find_fault_kind(rejection.verdict)) {
      add_verdict_fault({rejection.period, rejection.server_index, *kind});
    }
  });
  for (const auto& [key, fault] : open_faults_) {
    close_fault_period(fault);
  }
}

std::size_t ServerTracker::add_server(const ServerRecord& record, const Period& period,
                                      std::size_t likely_index) {
  std::vector<ServerSummary>& servers = report_.host.servers;
  const auto is_same = [&record](const ServerSummary& summary) {
    return is_same_text(summary.name, record.name) &&
           is_same_text(summary.address, record.address) &&
           is_same_text(summary.group, record.group) && summary.declarations == record.declarations;
  };
  auto server = likely_index < servers.size() && is_same(servers[likely_index])
                    ? servers.begin() + static_cast<std::ptrdiff_t>(likely_index)
                    : std::ranges::find_if(servers, is_same);
  if (server == servers.end()) {
    server = servers.insert(
        server, {record.name, record.address, record.group, record.declarations, period});
  }
  server->period = server->period.extend_over(period);
  server->is_declaration_disproved |= record.is_declaration_disproved;
  if (const ServerReference reference{record.stratum, record.reference_id};
      record.stratum != 0 && server->references.size() < kMaxReferenceCount &&
      std::ranges::count(server->references, reference) == 0) {
    server->references.push_back(reference);
  }
  return server - servers.begin();
}

void ServerTracker::add_rejections(const HistoryBlock& block, std::size_t block_index,
                                   std::size_t server_index) {
  for (std::size_t index = 0; index < block.statuses.size(); ++index) {
    const ServerVerdict verdict = block.statuses[index].verdicts[block_index];
    if (verdict == ServerVerdict::kAccepted) {
      if (const auto ended = open_rejections_.find(server_index); ended != open_rejections_.end()) {
        close_rejection(ended->second);
        open_rejections_.erase(ended);
      }
      continue;
    }
    const ServerRejection rejection{status_periods_[index], server_index, verdict};
    if (rejection.period.is_empty()) {
      continue;
    }
    const auto [entry, is_first] = open_rejections_.try_emplace(server_index, rejection);
    ServerRejection& previous = entry->second;
    if (previous.verdict == verdict && is_adjacent(previous.period.end, rejection.period.begin)) {
      previous.period.end = rejection.period.end;
    } else if (!is_first) {
      close_rejection(std::exchange(previous, rejection));
    }
  }
}

void ServerTracker::add_delay_faults(const HistoryBlock& block, const Period& period) {
  for (std::size_t index = 0; index < block.servers.size(); ++index) {
    for (const PathFault& fault : block.servers[index].delay_faults) {
      const UnixTime begin = dater_.estimate_time(block.end_counter) - fault.age;
      if (fault.kind == PathFaultKind::kContradiction) {
        add_contradiction({begin, begin});
      }
      const Period part = requested_period_.intersect_with({begin, period.end});
      if (!part.is_empty()) {
        add_fault_period(
            {part, server_indexes_[index], fault.kind, fault.direction, fault.delay_increase});
      }
    }
  }
}

void ServerTracker::add_contradiction(const Period& period) {
  disputed_periods_.add_period({period.begin, period.end + kMaxContradictionVerdictDelay});
}

/// As in the daemon's status, the verdicts of a host that acquires time again show no fault, and
/// a server that it outvotes then may be the honest one.
void ServerTracker::add_verdict_fault(FaultPeriod fault) {
  if (disputed_periods_.contains(fault.period.begin)) {
    if (fault.kind != PathFaultKind::kSilence) {
      return;
    }
    fault.period.begin = disputed_periods_.find_next_period(fault.period.begin)->end;
  }
  if (!fault.period.is_empty()) {
    add_fault_period(fault);
  }
}

void ServerTracker::add_fault_period(const FaultPeriod& fault) {
  const auto [entry, is_first] = open_faults_.try_emplace(
      {fault.server_index, is_delay(fault.kind) ? PathFaultKind::kDetour : fault.kind,
       fault.direction},
      fault);
  FaultPeriod& previous = entry->second;
  if (is_first) {
    return;
  }
  if (fault.period.begin > previous.period.end + kMinReportedSilence ||
      fault.period.end < previous.period.begin) {
    close_fault_period(std::exchange(previous, fault));
    return;
  }
  // The size is the mean over the period.
  const Period joined = previous.period.extend_over(fault.period);
  const double weight =
      1 - to_seconds(previous.period.get_duration()) / to_seconds(joined.get_duration());
  previous.delay_increase +=
      round_to_duration(weight * to_nanoseconds(fault.delay_increase - previous.delay_increase));
  previous.kind = fault.kind;
  previous.period = joined;
}

void ServerTracker::close_fault_period(const FaultPeriod& fault) {
  std::vector<FaultPeriod>& faults = report_.host.fault_periods;
  faults.push_back(fault);
  if (faults.size() == 2 * kMaxFaultPeriodCount) {
    std::ranges::stable_sort(faults, std::greater(),
                             [](const FaultPeriod& other) { return other.period.get_duration(); });
    faults.resize(kMaxFaultPeriodCount);
  }
}

void ServerTracker::close_rejection(ServerRejection rejection) {
  if (rejection.verdict == ServerVerdict::kSilent &&
      rejection.period.get_duration() < kMinReportedSilence) {
    return;
  }
  rejection.period = rejection.period.intersect_with(requested_period_);
  if (!rejection.period.is_empty()) {
    report_.rejections.push_back(rejection);
  }
}

}  // namespace curlew
