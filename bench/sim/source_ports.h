#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "host/polling/flow_id.h"

namespace curlew::sim {

using SourcePort = std::uint16_t;

/// The sockets that a simulated daemon has open for one server.
class SourcePorts {
 public:
  /// Ports are numbered in sequence.
  explicit SourcePorts(SourcePort first_port = 0) : next_port_(first_port) {}

  /// Returns the port of `flow_id`. A new flow replaces the least recently used of kMaxFlowCount.
  SourcePort open_port(FlowId flow_id) {
    auto socket = std::ranges::find(sockets_, flow_id, &Socket::flow_id);
    if (socket == sockets_.end()) {
      sockets_.resize(std::min(sockets_.size() + 1, kMaxFlowCount));
      socket = std::prev(sockets_.end());
      *socket = {flow_id, next_port_++};
    }
    std::rotate(sockets_.begin(), socket, std::next(socket));
    return sockets_.front().port;
  }

  [[nodiscard]] bool is_open(SourcePort port) const {
    return std::ranges::find(sockets_, port, &Socket::port) != sockets_.end();
  }

  void close_ports() { sockets_.clear(); }

 private:
  struct Socket {
    FlowId flow_id;
    SourcePort port;
  };

  /// The most recently used comes first.
  std::vector<Socket> sockets_;
  SourcePort next_port_;
};

}  // namespace curlew::sim
