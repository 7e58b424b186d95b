#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "bench/score/bound_terms.h"
#include "bench/sim/scenario.h"
#include "curlew/reading.h"
#include "host/host_status.h"

namespace curlew {

/// Whether the probe of a host at `time` is one whose bound is split into terms. That needs the
/// host's status, which costs as much as many probes.
[[nodiscard]] inline bool is_bound_sampled(const sim::Scenario& scenario, std::size_t host_index,
                                           sim::ScenarioTime time) {
  // A prime, so that the samples do not follow the period of a server's updates or of a fault.
  constexpr std::uint64_t kProbesPerSample = 127;
  // Divides that period in the golden ratio, so that even a few hosts sample all of it evenly.
  constexpr std::uint64_t kHostStride = 49;
  const std::uint64_t probe_index = (time - scenario.warmup) / scenario.probe_interval;
  return time >= scenario.warmup &&
         (probe_index + kHostStride * host_index) % kProbesPerSample == 0;
}

/// Splits the bound of `reading`, which has a time, as `curlewctl status` explains it. No term is
/// negative, and their sum is the bound. Returns std::nullopt if no server decides the bound.
[[nodiscard]] std::optional<AnswerBoundTerms> split_answer_bound(const Reading& reading,
                                                                 const HostStatus& status);

}  // namespace curlew
