#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/units.h"

namespace curlew {

struct SiteDescription {
  std::string name;
  std::uint32_t host_count = 0;

  bool operator==(const SiteDescription&) const = default;
};

struct ServerDescription {
  std::string name;
  Duration service_time{};

  bool operator==(const ServerDescription&) const = default;
};

/// One occurrence of a scenario event. The report marks it on its charts.
struct FaultDescription {
  std::string kind;     ///< Such as "route_change".
  std::string details;  ///< Such as "forward 3ms, hosts 2000-2649".
  Duration start_time{};
  Duration end_time{};

  bool operator==(const FaultDescription&) const = default;
};

/// The hosts that one bench process runs. They need not be consecutive.
struct ShardDescription {
  std::uint32_t first_host_index = 0;
  std::uint32_t host_count = 0;

  bool operator==(const ShardDescription&) const = default;
};

/// Everything about a run that is known at its start. It must be equal on all shards of the run.
/// Here and in all observations, a scenario time counts from the start of the warmup.
struct RunDescription {
  std::string scenario_name;
  std::string scenario_text;  ///< The scenario as TOML, for reproducing the run.
  std::string mode;           ///< "simulate", "live", "compare" or "swarm".
  std::string estimator;
  std::uint64_t seed = 0;
  Duration duration{};  ///< Includes the warmup.
  Duration warmup{};
  std::vector<SiteDescription> sites;  ///< Hosts are numbered from 0, in site order.
  std::vector<ServerDescription> servers;
  std::vector<FaultDescription> faults;
  std::vector<ShardDescription> shards;  ///< Empty means one shard with all hosts.

  bool operator==(const RunDescription&) const = default;
};

[[nodiscard]] std::uint32_t count_hosts(const RunDescription& run);

/// `host_index` must be less than count_hosts(run).
[[nodiscard]] std::uint32_t find_site_index(const RunDescription& run, std::uint32_t host_index);

/// Returns `run.shards`, or the single shard that an empty list stands for.
[[nodiscard]] std::vector<ShardDescription> list_shards(const RunDescription& run);

/// Returns the time after the warmup in seconds, rounded up, and at least 1.
[[nodiscard]] std::uint32_t count_scored_seconds(const RunDescription& run);

/// Returns the length in seconds of one point of the run's time series.
[[nodiscard]] std::uint32_t compute_period_seconds(const RunDescription& run);

}  // namespace curlew
