#pragma once

#include <poll.h>

#include <functional>
#include <memory>
#include <vector>

#include "daemon/client_transport.h"
#include "host/polling/flow_id.h"
#include "platform/worker.h"

namespace curlew {

/// The sockets for one server address: one for each of the kMaxFlowCount most recently used flows.
class FlowSockets {
 public:
  using TransportOpener = std::function<Result<std::unique_ptr<ClientTransport>>()>;

  /// Returns the socket of `flow_id`, and counts a request as outstanding on it. Fails only if no
  /// socket is open and none can be: a request from another port is better than no request.
  [[nodiscard]] Result<ClientTransport*> start_request(FlowId flow_id, SteadyTime now,
                                                       const TransportOpener& open_transport);

  /// Makes the next request of each flow open a new socket.
  void expire_sockets();
  void close_sockets() { flows_.clear(); }
  [[nodiscard]] bool is_empty() const { return flows_.empty(); }
  /// Returns whether closing the sockets frees a descriptor number below RLIMIT_NOFILE.
  [[nodiscard]] bool can_free_descriptor() const;

  /// Appends an entry for each socket on which a reply may arrive. Unsolicited packets stay queued
  /// on the others, and cost nothing. A socket with a read delay gets the complement of its
  /// descriptor, which ppoll(2) ignores. Returns the least such delay, or Duration::max().
  Duration append_poll_entries(SteadyTime now, std::vector<pollfd>& entries);

  /// Returns nullptr if the socket has been closed since append_poll_entries().
  [[nodiscard]] ClientTransport* find_transport(int descriptor);
  /// Reports a valid reply on the socket that find_transport() returned last.
  void record_reply();
  /// Calls ClientTransport::prepare_follow_up() on that socket.
  void prepare_follow_up();

 private:
  struct Flow {
    FlowId id = 0;
    int descriptor = -1;
    std::unique_ptr<ClientTransport> transport;
    SteadyTime last_request_time;
    Duration max_read_delay{};
    int outstanding_count = 0;
    bool receives_unsolicited_packets = false;
    bool is_expired = false;
  };

  [[nodiscard]] Result<Flow*> open_flow(FlowId flow_id, const TransportOpener& open_transport);

  std::vector<Flow> flows_;
  std::size_t receiving_index_ = 0;
  /// Saves a wake-up the cache misses of reading every flow of every server.
  bool may_await_reply_ = false;
  bool carries_all_flows_ = false;
};

}  // namespace curlew
