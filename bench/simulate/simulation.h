#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bench/score/observations.h"
#include "bench/score/run_description.h"
#include "bench/score/score.h"
#include "bench/sim/host_set.h"
#include "bench/sim/scenario.h"
#include "bench/sim/simulated_disk.h"
#include "bench/snapshot/snapshot_cache.h"
#include "client/recorded_time.h"
#include "curlew/clock_page.h"
#include "curlew/reading.h"
#include "host/host_observer.h"
#include "host/host_settings.h"

namespace curlew {

/// Counts the probes at which a relay's own reading excluded true time.
inline constexpr const char* kRelayWrongAnswerMetric = "relay_wrong_answer_count";

/// Receives one host's events in time order, possibly on different threads.
class SimulationObserver : public HostObserver {
 public:
  /// Reports each scored probe.
  virtual void handle_probe(const Probe& /*probe*/, const Reading& /*reading*/) {}
  /// Reports the refined, proved time of each of those probes, in order and up to minutes later.
  virtual void handle_refinement(const std::optional<RecordedTime>& /*proved*/) {}
  /// Reports each publication, and each fault of the machine.
  virtual void handle_page(sim::ScenarioTime /*time*/, const ClockPage& /*page*/,
                           bool /*is_machine_running*/) {}
};

using EstimatorFunction = std::unique_ptr<Estimator> (*)(const EstimatorSettings&);

struct SimulationOptions {
  /// The hosts to run; by default, all. The others only load the server queues.
  std::optional<sim::HostSet> hosts;
  /// By default, one for each core. Small fleets use fewer. No result depends on it.
  std::optional<std::size_t> thread_count;
  /// Limits how far ahead the server queues are predicted. A few milliseconds make them almost
  /// exact under changing poll rates, and the run many times slower: set it to check the default
  /// against. See journal/server-queues.md.
  std::optional<Duration> max_epoch_length;
  /// Runs every host in every epoch. That is slower and changes no result, which tests verify.
  bool runs_idle_hosts = false;
  /// The hosts' estimator. Relays always run the production one.
  EstimatorFunction make_estimator = make_feed_forward_estimator;
  /// Adjusts a daemon's settings before each start; `boot_index` counts the host's power losses.
  /// Servers have their scenario names and order. Called concurrently, and not for relays.
  std::function<void(std::size_t host_index, std::size_t boot_index, HostSettings& settings)>
      configure_host;
  /// By host index.
  std::map<std::size_t, SimulationObserver*> observers;
  std::function<void(double completed_fraction)> report_progress;
  /// Loads the warmup from this cache, or saves it there. No result depends on it. It has no effect
  /// with `configure_host` or `observers`, which are not part of a snapshot's key.
  std::optional<SnapshotCacheOptions> snapshots;
  /// Gets one line of text for each snapshot that is loaded, saved or unusable.
  std::function<void(const std::string& message)> report_snapshot;
  /// If false, the warmup runs with all events and uses no snapshot. Tests compare the two ways.
  bool defers_events = true;
};

/// Runs `scenario` in virtual time, and passes the observations to `submit_batch` in several
/// batches. `run` describes the same scenario.
void run_simulation(const sim::Scenario& scenario, const RunDescription& run,
                    const SimulationOptions& options,
                    const std::function<void(const Tally&)>& submit_batch);

/// Runs and scores `scenario` without a result store.
[[nodiscard]] Score score_simulation(const sim::Scenario& scenario,
                                     const SimulationOptions& options = {});

/// A host's disk and clock page at the end of the warmup.
struct WarmHostState {
  sim::DiskImage disk;
  /// The warmup's kDiskSnapshot faults that a later kStart needs, by time.
  std::map<sim::ScenarioTime, sim::DiskImage> disk_snapshots;
  std::optional<ObservedCalibration> last_saved;
  std::size_t boot_index = 0;
  ClockPage page;
};

/// Runs the warmup only, with the faults before its end, and lets each running daemon save once
/// more. Returns one element for each host of `options.hosts`, by offset.
[[nodiscard]] std::vector<WarmHostState> run_warmup(const sim::Scenario& scenario,
                                                    const SimulationOptions& options);

}  // namespace curlew
