#include "bench/score/run_description.h"

#include <algorithm>
#include <chrono>

namespace curlew {
namespace {

/// About one point for every two pixels of a chart.
constexpr std::uint32_t kMaxPeriodCount = 480;

}  // namespace

std::uint32_t count_hosts(const RunDescription& run) {
  std::uint32_t host_count = 0;
  for (const SiteDescription& site : run.sites) {
    host_count += site.host_count;
  }
  return host_count;
}

std::uint32_t find_site_index(const RunDescription& run, std::uint32_t host_index) {
  std::uint32_t site_index = 0;
  while (host_index >= run.sites.at(site_index).host_count) {
    host_index -= run.sites[site_index++].host_count;
  }
  return site_index;
}

std::vector<ShardDescription> list_shards(const RunDescription& run) {
  if (run.shards.empty()) {
    return {{.first_host_index = 0, .host_count = count_hosts(run)}};
  }
  return run.shards;
}

std::uint32_t count_scored_seconds(const RunDescription& run) {
  const auto seconds = std::chrono::ceil<std::chrono::seconds>(run.duration - run.warmup);
  return static_cast<std::uint32_t>(std::max<std::int64_t>(seconds.count(), 1));
}

std::uint32_t compute_period_seconds(const RunDescription& run) {
  std::uint32_t period_seconds = (count_scored_seconds(run) - 1) / kMaxPeriodCount + 1;
  // Events usually start on whole minutes, so periods do too.
  while (60 % period_seconds != 0 && period_seconds % 60 != 0) {
    ++period_seconds;
  }
  return period_seconds;
}

}  // namespace curlew
