#include "host/plausibility_guard.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/duration_text.h"
#include "common/time_text.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// Before this software existed.
constexpr UnixTime kMinPlausibleTime = std::chrono::sys_days{2025y / 1 / 1};
/// Longer than a machine stays off, and shorter than the 19.6 years of a GPS week rollover.
constexpr Duration kMaxPlausibleLead = std::chrono::years{10};
/// A real-time clock drifts this far in about a week.
constexpr Duration kMaxSystemClockError = 10s;
/// Time for slow lookups and for servers that boot with the host, after which a majority suffices.
constexpr Duration kSilentServerTimeout = 1min;

}  // namespace

PlausibilityGuard::PlausibilityGuard(std::optional<UnixTime> system_time, CounterTime now) {
  if (system_time) {
    system_clock_ = {now, std::clamp(*system_time, UnixTime{}, UnixTime{kTimestampLimit})};
  }
}

void PlausibilityGuard::handle_counter_discontinuity(CounterTime last_counter, CounterTime now,
                                                     Duration suspended_duration) {
  if (system_clock_) {
    system_clock_ = {
        now, system_clock_->time + (last_counter - system_clock_->counter) + suspended_duration};
  }
}

std::optional<std::string> PlausibilityGuard::find_refusal_reason(UnixTime time, CounterTime now,
                                                                  const Estimator& estimator,
                                                                  const VoteTable& votes) const {
  if (!system_clock_ ||
      (accepted_estimate_ &&
       std::chrono::abs(time - accepted_estimate_->time - (now - accepted_estimate_->counter)) <=
           kMaxSystemClockError)) {
    return std::nullopt;
  }
  const Duration elapsed = now - system_clock_->counter;
  const Duration lead = time - system_clock_->time - elapsed;
  if (time < kMinPlausibleTime ||
      (system_clock_->time >= kMinPlausibleTime && lead > kMaxPlausibleLead)) {
    return fmt::format("the servers' date is implausible: {}", format_time(time));
  }
  if (std::chrono::abs(lead) <= kMaxSystemClockError) {
    return std::nullopt;
  }
  const std::vector<SourceDiagnostics> sources = estimator.get_diagnostics(now).sources;
  ServerMask supporters;
  ServerMask answering_servers;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    const SourceVerdict verdict = sources[index].verdict;
    supporters[index] = verdict == SourceVerdict::kAccepted || verdict == SourceVerdict::kOutlier;
    answering_servers[index] = verdict != SourceVerdict::kSilent;
  }
  const std::size_t vote_count = votes.get_vote_count();
  const std::size_t supporter_count = votes.count_votes(supporters);
  const bool is_vote_complete =
      votes.count_votes(answering_servers) == vote_count || elapsed >= kSilentServerTimeout;
  if (supporter_count > votes.liar_count + 1 ||
      (2 * supporter_count > vote_count && is_vote_complete)) {
    return std::nullopt;
  }
  return fmt::format(
      "only {} of {} servers support a time that is {} from the system clock", supporter_count,
      vote_count,
      format_duration(std::chrono::round<std::chrono::seconds>(std::chrono::abs(lead))));
}

}  // namespace curlew
