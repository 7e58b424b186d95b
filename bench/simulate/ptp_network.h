#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <variant>

#include "bench/ptp_mock/mock_ptp.h"
#include "bench/score/tally.h"
#include "bench/sim/network_path.h"
#include "bench/sim/server_model.h"
#include "host/counter_identity.h"
#include "ptp/ptp_source.h"

namespace curlew {

/// A message or a clock reading that has reached the host.
struct PtpDelivery {
  /// The index among the host's servers.
  std::size_t path_index = 0;
  std::variant<Bytes, PhcReading> contents;
  /// When the request that a PTP server answers left the host.
  std::optional<CounterTicks> transmit_counter;
};

/// One host's PTP servers and hardware clocks, and the messages in flight to and from them. A
/// server stamps in hardware, so no host shares a queue with another.
class PtpNetwork {
 public:
  using BoundReader = std::function<sim::BoundOffsets()>;
  using CounterReader = std::function<CounterTicks(sim::ScenarioTime)>;

  /// `scenario` must outlive the network. Adaptive liars call `read_bound`.
  PtpNetwork(const sim::Scenario& scenario, std::size_t host_index, CounterReader read_counter,
             BoundReader read_bound);

  [[nodiscard]] bool has_source(std::size_t path_index) const {
    return sources_.contains(path_index);
  }

  void send_message(std::size_t path_index, ByteView message, sim::ScenarioTime now);
  void read_clock(std::size_t path_index, const PhcRequest& request, sim::ScenarioTime now);
  /// Drops the readings in progress. Messages have fixed ports, and reach the next process.
  void cancel_reads();

  [[nodiscard]] sim::ScenarioTime get_next_time() const {
    return events_.empty() ? sim::kNever : events_.begin()->first;
  }
  /// Runs the event at get_next_time(), and returns what it gives the host.
  [[nodiscard]] std::optional<PtpDelivery> run_next_event(Tally& tally);

 private:
  struct Source {
    std::uint32_t server_index;
    const sim::Server* settings;
    sim::NetworkPath network;
    sim::ServerModel model;
    sim::Random latch_random;
    MockPtpServer server;
    MockPtp4l ptp4l;
    /// An earlier timer in `events_` is void.
    sim::ScenarioTime timer_time = sim::kNever;
    Bytes last_message;
  };

  enum class EventKind : std::uint8_t { kRequestArrival, kServerTimer, kDelivery };
  struct Event {
    EventKind kind;
    /// Of a kRequestArrival, it has the request.
    PtpDelivery delivery;
  };

  /// Returns the source's response at `time`, and sets the state of its mocks to match.
  sim::ServerResponse update_source(Source& source, sim::ScenarioTime time, bool is_transmitting);
  void answer_request(const PtpDelivery& request, sim::ScenarioTime time, Tally& tally);
  void run_server_timer(std::size_t path_index, sim::ScenarioTime time);
  void set_server_timer(std::size_t path_index, sim::ScenarioTime time);
  void send_to_host(PtpDelivery delivery, bool is_replayed, sim::ScenarioTime departure_time);

  const sim::Scenario& scenario_;
  sim::TrueClock true_clock_;
  CounterReader read_counter_;
  BoundReader read_bound_;
  /// By path index.
  std::map<std::size_t, Source> sources_;
  std::multimap<sim::ScenarioTime, Event> events_;
};

}  // namespace curlew
