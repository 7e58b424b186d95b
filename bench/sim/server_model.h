#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "bench/sim/event_timeline.h"
#include "bench/sim/random.h"
#include "bench/sim/scenario.h"
#include "ntp/interleaved_table.h"
#include "ntp/server_responder.h"

namespace curlew::sim {

/// The ends of a host's interval minus true time. Both are 0 if the host is unsynchronized.
struct BoundOffsets {
  Duration earliest{};
  Duration latest{};
};

/// What a server does with one request.
struct ServerResponse {
  UnixTime receive_time;
  UnixTime transmit_time;
  /// Not yet rounded up to NTP's resolution.
  Duration root_dispersion{};
  LeapFlag leap_flag = LeapFlag::kNone;
  bool has_fine_root_distance = false;
  /// The server sends nothing.
  bool is_down = false;
  /// The server sends its previous reply to this host again.
  bool replays_packet = false;
  std::optional<KissCode> kiss_code;
  std::uint8_t stratum = ReferenceReading{}.stratum;
  std::uint32_t reference_id = ReferenceReading{}.reference_id;
  /// Whether a PTP server or a hardware clock reports that it follows its reference.
  bool is_locked = true;
};

/// Returns the input for a ServerResponder. Times before 1970 become 1970.
[[nodiscard]] ReferenceReading to_reference_reading(const ServerResponse& response);

/// Stores in `table` that `reply` left at `departure.transmit`, as the kernel's transmit timestamp
/// tells a real server.
void record_reply_departure(InterleavedTable& table, ByteView reply,
                            const ReferenceReading& departure);
inline void record_reply_departure(InterleavedTable& table, ByteView reply,
                                   UnixTime departure_time) {
  record_reply_departure(table, reply, ReferenceReading{.transmit = departure_time});
}

/// One server as one host sees it. Times may come in any order.
class ServerModel {
 public:
  /// Returns the honest reading of a relay, or std::nullopt while its machine is down.
  using RelayReader = std::function<std::optional<ReferenceReading>(TimeSpan service)>;

  /// `server_index` is an index into scenario.servers. `read_relay` replaces the server's own
  /// clock.
  ServerModel(const Scenario& scenario, std::size_t host_index, std::size_t server_index,
              RelayReader read_relay = {});

  /// Whether the response to a request that is dequeued at `time` depends on the host's bound.
  bool is_adaptive(ScenarioTime time) {
    seek_time(time);
    return is_adaptive_;
  }

  /// `service` runs from the request's dequeue to the reply's transmit timestamp. The events that
  /// are active at the dequeue apply.
  ServerResponse draw_response(TimeSpan service, BoundOffsets host_bound = {});

  /// Encodes draw_response() with the real server's responder. Returns the reply, which is valid
  /// until the next call, or null if the server sends none.
  const NtpPacket* answer_request(ByteView request, TimeSpan service, BoundOffsets host_bound);

 private:
  struct HoldoverStream {
    const Event* event;
    /// How far the server's updates are ahead of the event's start.
    Duration phase;
    Random random;
  };

  void seek_time(ScenarioTime time) {
    if (timeline_.seek_time(time)) {
      is_adaptive_ = has_adaptive_event();
    }
  }
  [[nodiscard]] bool has_adaptive_event() const;
  [[nodiscard]] ServerResponse make_honest_response(TimeSpan service) const;
  void apply_event(const ActiveEvent& active, ScenarioTime time, BoundOffsets host_bound,
                   ServerResponse& response);
  /// Adds to the root dispersion of `response`, and returns the error.
  Duration apply_holdover(const Event& event, Duration elapsed, ServerResponse& response);
  Duration draw_error(const ServerError& error, Duration elapsed);

  TrueClock true_clock_;
  Duration honest_amplitude_;
  Duration honest_phase_;
  Duration honest_offset_;
  Duration honest_dispersion_;
  bool has_fine_root_distance_;
  bool is_adaptive_ = false;
  EventTimeline timeline_;
  Random random_;
  NtpPacket last_reply_{};
  const Scenario* scenario_;
  std::size_t group_index_;
  Duration transmit_latency_;
  /// Null for a server without interleaved mode. It holds only this host's replies.
  std::unique_ptr<InterleavedTable> interleaved_table_;
  ServerResponder responder_;
  RelayReader read_relay_;
  /// Of the last holdover event that applied.
  std::optional<HoldoverStream> holdover_stream_;
};

}  // namespace curlew::sim
