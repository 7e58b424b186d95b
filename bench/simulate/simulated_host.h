#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "bench/score/host_scorer.h"
#include "bench/sim/host_condition.h"
#include "bench/sim/host_counter.h"
#include "bench/sim/probe_schedule.h"
#include "bench/sim/simulated_disk.h"
#include "bench/simulate/ground_truth.h"
#include "bench/simulate/honest_bound.h"
#include "bench/simulate/host_network.h"
#include "bench/simulate/ptp_network.h"
#include "bench/simulate/simulated_history.h"
#include "bench/simulate/simulation.h"
#include "curlew/clock_page.h"
#include "host/host.h"

namespace curlew {

class SimulatedDaemon;

/// Lower bounds on when a host next needs to run. They hold until it does.
struct WakeTimes {
  /// Whether run_epoch(epoch) or plan_epoch(next_epoch_end) can do more than advance the clock.
  [[nodiscard]] bool is_due(sim::TimeSpan epoch, sim::ScenarioTime next_epoch_end) const {
    return event_time <= epoch.end || poll_time <= next_epoch_end;
  }

  sim::ScenarioTime event_time{};
  sim::ScenarioTime poll_time{};
};

/// One machine in virtual time: its daemon, its disk and clock page, and an application
/// that probes the page. The Host sees only counter values, packets and files.
class SimulatedHost final : private HostActions {
 public:
  /// `scenario`, `options`, `queues` and `relays` must outlive the host.
  SimulatedHost(const sim::Scenario& scenario, const RunDescription& run,
                const SimulationOptions& options, std::size_t host_index, FleetQueues& queues,
                const RelayRecordings& relays);
  ~SimulatedHost() override;

  [[nodiscard]] const std::vector<sim::HostFault>& get_faults() const { return faults_; }
  [[nodiscard]] HostNetwork& get_network() { return network_; }

  /// Reads the scenario's events and duration again, after the change that WarmupPlan permits.
  void reload_events();

  /// Replaces the calls for the epochs before `epoch`, in which the host was not due.
  void skip_to_epoch(sim::TimeSpan epoch);

  /// Handles the events of `epoch`. No fault may be due before its end.
  void run_epoch(sim::TimeSpan epoch, Tally& tally);

  /// Applies the faults that are due now, and adds the polls before `epoch_end` to the queues.
  /// Call it after run_epoch(), on the same worker.
  void plan_epoch(sim::ScenarioTime epoch_end, std::size_t worker_index);

  /// Call it after plan_epoch().
  [[nodiscard]] WakeTimes find_wake_times();

  /// Records the traffic of the whole run.
  void record_totals(Tally& tally);

  /// Lets a running daemon save at once, and returns the disk.
  [[nodiscard]] WarmHostState export_state(Tally& tally);

 private:
  void send_packet(std::size_t server_index, FlowId flow_id, ByteView packet) override;
  void read_hardware_clock(std::size_t server_index, const PhcRequest& request) override;
  void start_save(ByteView encoded_calibration) override;
  [[nodiscard]] bool needs_save_contents() const override;
  void handle_exchange(const Exchange& exchange) override;
  void handle_publication(const Segment& segment) override;
  void handle_withdrawal() override;
  void handle_alarm(const Alarm& alarm) override;

  [[nodiscard]] HostInstant get_instant() const { return {now_, now_counter_}; }
  void set_tally(Tally& tally);
  void report_page();
  void advance_clock(sim::ScenarioTime time);
  void receive_reply();
  void run_ptp_event();
  void take_probe(bool is_scored);
  void take_resync_probe();
  Probe read_page(Reading& reading);
  sim::BoundOffsets read_bound();

  void apply_fault(const sim::HostFault& fault);
  /// Readers then have no answer, as with the SuspendRecord of a real page.
  [[nodiscard]] bool has_unaccepted_suspend() const {
    return condition_.suspended_time != accepted_suspended_time_;
  }
  void accept_suspend();
  void start_daemon();
  void restart_daemon(const sim::HostFault& fault, bool is_reboot);
  void stop_daemon();

  const sim::Scenario& scenario_;
  const SimulationOptions& options_;
  std::size_t host_index_;
  SimulationObserver* observer_;
  Tally* tally_ = nullptr;

  sim::ScenarioTime now_{};
  CounterTicks now_counter_ = 0;
  std::unique_ptr<SimulatedDaemon> daemon_;
  sim::HostCondition condition_;
  Duration accepted_suspended_time_{};
  /// The counter when a daemon last ran before a fault.
  CounterTicks verified_counter_ = 0;
  bool has_counter_jumped_ = false;
  sim::HostCounter counter_;
  HostNetwork network_;
  PtpNetwork ptp_network_;

  sim::ProbeSchedule probe_schedule_;
  sim::ScenarioTime probe_time_;
  sim::ScenarioTime resync_probe_time_ = sim::kNever;
  sim::ScenarioTime restart_time_{};
  GroundTruth ground_truth_;
  HonestBound honest_bound_;
  HostScorer scorer_;
  ObservedTraffic traffic_;
  std::optional<ObservedCalibration> last_saved_;

  std::vector<sim::HostFault> faults_;
  std::size_t next_fault_index_ = 0;
  sim::SimulatedDisk disk_;
  sim::Random disk_random_;
  std::map<sim::ScenarioTime, sim::DiskImage> disk_snapshots_;
  ClockPage page_;
  SimulatedHistory history_;
};

}  // namespace curlew
