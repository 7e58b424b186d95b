#include "audit/status_explainer.h"

#include <algorithm>
#include <limits>

namespace curlew {
namespace {

/// Leaves out silence, whose duration matters.
FailureCauses find_server_causes(const StatusRecord& record) {
  FailureCauses causes;
  for (const ServerVerdict verdict : record.verdicts) {
    if (verdict == ServerVerdict::kOutlier || verdict == ServerVerdict::kFalseticker ||
        verdict == ServerVerdict::kSelfContradictory) {
      causes |= to_causes(FailureCause::kWrongServer);
    } else if (verdict == ServerVerdict::kInvalidReplies || verdict == ServerVerdict::kKissCode) {
      causes |= to_causes(FailureCause::kUnavailableServer);
    }
  }
  return causes;
}

}  // namespace

void StatusExplainer::start_block(const HistoryBlock& block, BlockTransition transition) {
  if (transition != BlockTransition::kContinuation) {
    silence_begins_.clear();
  }
  statuses_.clear();
  for (auto record = block.statuses.begin(); record != block.statuses.end(); ++record) {
    // The verdicts of a host that is acquiring time again say nothing about the servers.
    if (record->limit == ServiceLimit::kContradiction) {
      silence_begins_.clear();
      statuses_.push_back({record->counter, record->limit});
      continue;
    }
    Status status{record->counter, record->limit, find_server_causes(*record)};
    statuses_.push_back(status);
    if (const std::optional<CounterTicks> begin_counter = update_silences(*record)) {
      status.counter = std::max(
          status.counter, *begin_counter + kMinReportedSilence.count() *
                                               block.counter_identity.nominal_ticks_per_second);
      status.causes |= to_causes(FailureCause::kUnavailableServer);
      if (record + 1 == block.statuses.end() || status.counter < record[1].counter) {
        statuses_.push_back(status);
      }
    }
  }
}

void StatusExplainer::explain_entry(CounterTicks begin_counter, CounterTicks end_counter,
                                    GradedPeriod& entry) const {
  for (const Status& status : statuses_) {
    if (status.counter <= begin_counter) {
      entry.limits.reset();
      entry.causes.reset();
    }
    if (status.counter >= end_counter) {
      continue;
    }
    entry.causes |= status.causes;
    if (status.limit != ServiceLimit::kNone &&
        (status.limit >= ServiceLimit::kNoQuorum) == (entry.grade == Grade::kUnsynchronized)) {
      entry.limits.set(static_cast<std::size_t>(status.limit));
    }
  }
}

std::optional<CounterTicks> StatusExplainer::update_silences(const StatusRecord& record) {
  constexpr CounterTicks kNever = std::numeric_limits<CounterTicks>::max();
  silence_begins_.resize(record.verdicts.size(), kNever);
  CounterTicks first_counter = kNever;
  for (std::size_t index = 0; index < record.verdicts.size(); ++index) {
    CounterTicks& counter = silence_begins_[index];
    counter = record.verdicts[index] == ServerVerdict::kSilent ? std::min(counter, record.counter)
                                                               : kNever;
    first_counter = std::min(first_counter, counter);
  }
  return first_counter == kNever ? std::nullopt : std::optional{first_counter};
}

}  // namespace curlew
