#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "bench/simulate/fleet_queues.h"
#include "bench/simulate/relay_recording.h"
#include "bench/simulate/simulated_host.h"
#include "bench/simulate/simulation.h"
#include "bench/simulate/worker_pool.h"

namespace curlew {

/// Advances all hosts by epochs. Within an epoch they are independent, because the server queues,
/// which are all that they share, are resolved beforehand from their predicted polls. Relays poll
/// no host and no relay, so they are a second fleet that runs ahead of this one.
///
/// The fleet copies its arguments. So without workers, observers and `configure_host`, it points
/// only to memory that it owns, as a snapshot requires.
class SimulatedFleet {
 public:
  using HostVisitor = std::function<void(std::size_t index, SimulatedHost&, Tally&)>;

  SimulatedFleet(const sim::Scenario& scenario, const RunDescription& run,
                 const SimulationOptions& options, sim::ScenarioTime end_time);

  /// Releases the threads. Only start_workers() and the destructor may follow.
  void stop_workers();
  /// The observations so far, and all further ones, count toward `run`.
  void start_workers(const RunDescription& run, std::optional<std::size_t> thread_count);

  /// Takes the duration and the further events of `scenario`, whose WarmupPlan the fleet has run.
  void complete_scenario(const sim::Scenario& scenario);

  /// Returns the epoch that is planned, and not yet run.
  [[nodiscard]] sim::TimeSpan get_epoch() const { return epoch_; }
  /// Returns how far the next run_epoch() computes: it plans a further epoch, and computes the
  /// reply to each request of this one, however long that request waits in its queue.
  [[nodiscard]] sim::ScenarioTime find_next_horizon() {
    return std::max(choose_epoch_end(epoch_.end), queues_.find_idle_time());
  }
  /// Runs the planned epoch and plans the next. The first and the last epoch are empty.
  void run_epoch();

  void visit_hosts(const HostVisitor& visit);
  /// Records the hosts' traffic, the relays' metrics and their load on the servers, at the end.
  void record_totals();
  [[nodiscard]] Tally take_observations();

 private:
  /// One worker's sums over its hosts in the last epoch.
  struct alignas(64) PredictionCounts {
    std::int64_t sent_count = 0;
    std::int64_t mispredicted_count = 0;
  };

  /// Runs epoch_ and plans the next one, on the hosts that are due.
  void run_hosts(sim::ScenarioTime next_epoch_end);
  void start_relays(std::optional<std::size_t> thread_count);
  /// Records the relays for as long as a request of epoch_ can be answered.
  void advance_relays();
  void collect_event_times();
  /// Returns the longest epoch within the request limit, at the request rate of `resolved_epoch`.
  [[nodiscard]] Duration compute_length_limit(sim::TimeSpan resolved_epoch) const;
  [[nodiscard]] bool is_load_mispredicted() const;
  [[nodiscard]] sim::ScenarioTime choose_epoch_end(sim::ScenarioTime start) const;

  sim::Scenario scenario_;
  SimulationOptions options_;
  sim::ScenarioTime end_time_;
  sim::HostSet host_set_;
  std::optional<WorkerPool> pool_;
  /// One for each worker.
  std::vector<Tally> tallies_;
  std::vector<PredictionCounts> prediction_counts_;
  FleetQueues queues_;
  sim::Scenario relay_scenario_;
  RelayRecordings relay_recordings_;
  /// Null without relays.
  std::unique_ptr<SimulatedFleet> relays_;
  std::vector<std::unique_ptr<SimulatedHost>> hosts_;
  /// By host. They are outside the hosts, so that an idle host causes no cache miss.
  std::vector<WakeTimes> wake_times_;
  /// The indexes of the hosts that the last epoch ran.
  std::vector<std::uint32_t> due_indexes_;
  std::set<sim::ScenarioTime> fault_times_{sim::ScenarioTime{}, sim::kNever};
  std::set<sim::ScenarioTime> event_times_{sim::kNever};
  Duration max_epoch_length_{};
  /// The limit for the next epoch to be planned.
  Duration epoch_length_;
  sim::TimeSpan epoch_;
};

}  // namespace curlew
