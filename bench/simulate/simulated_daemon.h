#pragma once

#include <cstddef>
#include <optional>

#include "bench/sim/host_counter.h"
#include "bench/sim/simulated_disk.h"
#include "bench/simulate/daemon_inbox.h"
#include "client/page_writer.h"
#include "host/calibration_store.h"
#include "host/host.h"

namespace curlew {

/// The process of one daemon in virtual time: the production Host, its timer and its save in
/// progress. All of it ends with a crash.
class SimulatedDaemon {
 public:
  /// The parts of the machine that the daemon uses. They must outlive it.
  struct Machine {
    sim::SimulatedDisk& disk;
    ClockPage& page;
    sim::HostCounter& counter;
    const CounterTicks& current_ticks;
    HostNetwork& network;
    const PtpNetwork& ptp_network;
    HostActions& actions;
  };

  SimulatedDaemon(const sim::Scenario& scenario, std::size_t host_index, HostSettings settings,
                  const Machine& machine);

  [[nodiscard]] const HostSettings& get_settings() const { return settings_; }
  [[nodiscard]] Host& get_host() { return host_; }
  [[nodiscard]] DaemonInbox& get_inbox() { return inbox_; }

  /// Returns when the counter reaches the host's next timer.
  [[nodiscard]] sim::ScenarioTime find_timer_time(sim::ScenarioTime now) {
    if (const CounterTicks due_counter = host_.get_next_timer(); due_counter != timer_counter_) {
      const sim::ScenarioTime planned_time = machine_.network.find_planned_time(due_counter);
      timer_counter_ = due_counter;
      timer_time_ =
          planned_time != sim::kNever ? planned_time : machine_.counter.find_time(due_counter, now);
    }
    return timer_time_;
  }
  /// Of the last find_timer_time().
  [[nodiscard]] CounterTicks get_timer_counter() const { return timer_counter_.value_or(0); }

  /// Adds the polls before `epoch_end` to the network's plan.
  void plan_polls(sim::ScenarioTime now, sim::ScenarioTime epoch_end);

  void start_save(ByteView encoded_calibration, sim::ScenarioTime now);
  /// Returns when the save in progress completes, or sim::kNever.
  [[nodiscard]] sim::ScenarioTime get_save_time() const { return save_time_; }
  /// These do nothing unless a save is in progress.
  void complete_save();
  /// Stops the save at a random system call. The host does not see its result.
  void interrupt_save(sim::Random& random);

 private:
  Machine machine_;
  HostSettings settings_;
  CalibrationStore store_;
  PageWriter page_writer_;
  SeededNonceSource nonce_source_;
  Host host_;
  DaemonInbox inbox_;
  /// The last result of get_next_timer(), and when the counter reaches it.
  std::optional<CounterTicks> timer_counter_;
  sim::ScenarioTime timer_time_{};
  ByteView pending_save_;
  sim::ScenarioTime save_time_ = sim::kNever;
};

}  // namespace curlew
