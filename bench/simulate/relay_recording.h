#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "bench/score/tally.h"
#include "bench/sim/host_counter.h"
#include "bench/sim/liar_counter.h"
#include "bench/simulate/simulation.h"
#include "ntp/server_responder.h"

namespace curlew {

/// The recent publications and counter values of one relay, from which any number of hosts compute
/// its replies. It observes the relay's machine.
class RelayRecording final : public SimulationObserver {
 public:
  /// `fleet` is a result of sim::make_relay_fleet(), and must outlive the recording.
  RelayRecording(const sim::Scenario& fleet, std::size_t host_index)
      : counter_(fleet, host_index), unproved_spans_(sim::find_unproved_spans(fleet, host_index)) {}

  /// Makes `span` readable, and frees what precedes it. The machine must have run until its end.
  void select_span(sim::TimeSpan span);

  /// Returns what the relay's server reads for a request that it serves during `service`, or
  /// std::nullopt if the machine is down or `service` ends after the selected span. Thread-safe.
  [[nodiscard]] std::optional<ReferenceReading> read_reference(sim::TimeSpan service) const;

  /// Records the "relay_" metrics of bench/docs/simulation.md.
  void record_metrics(Tally& tally) const;

 private:
  struct PageState {
    sim::ScenarioTime time;
    Segment newest_segment;
    std::uint64_t counter_key;
    bool is_machine_running;
  };

  void handle_page(sim::ScenarioTime time, const ClockPage& page, bool is_machine_running) override;
  void handle_probe(const Probe& probe, const Reading& reading) override;

  [[nodiscard]] std::optional<ReferenceReading> make_reading(sim::TimeSpan service) const;

  sim::HostCounter counter_;
  std::vector<sim::TimeSpan> unproved_spans_;
  sim::ScenarioTime end_time_{};
  /// In time order. The first is not after the selected span.
  std::deque<PageState> states_{{.is_machine_running = true}};

  std::int64_t probe_count_ = 0;
  std::int64_t answer_count_ = 0;
  std::int64_t wrong_answer_count_ = 0;
  /// The wrong answers outside unproved_spans_.
  std::int64_t violation_count_ = 0;
  Duration root_distance_sum_{};
};

/// By server index.
using RelayRecordings = std::map<std::size_t, RelayRecording>;

}  // namespace curlew
