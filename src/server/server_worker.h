#pragma once

#include <mutex>
#include <vector>

#include "platform/udp/datagram_batch.h"
#include "server/request_handler.h"
#include "server/server_settings.h"

namespace curlew {

/// One server thread's sockets and request loop.
class ServerWorker {
 public:
  explicit ServerWorker(std::unique_ptr<RequestHandler> handler);

  /// Must not be called while serve_requests() runs.
  void add_socket(UdpSocket socket);

  /// Returns when `stop_descriptor` is readable.
  void serve_requests(int stop_descriptor);

  /// Takes effect with the next batch of requests. Thread-safe.
  void replace_handler(std::shared_ptr<RequestHandler> handler);

  /// Adds this worker's counts to `total`. Thread-safe.
  void add_statistics(ServerStatistics& total) const;

 private:
  /// Call after receiving a batch. Returns its handler.
  [[nodiscard]] std::shared_ptr<RequestHandler> start_batch();
  void answer_batch(const UdpSocket& socket);
  void answer_datagram(RequestHandler& handler, const UdpSocket& socket,
                       const ReceivedDatagram& datagram, ServerStatistics& statistics);
  /// Reads one batch, and returns its size.
  std::size_t store_transmit_timestamps(const UdpSocket& socket);

  std::vector<UdpSocket> sockets_;
  ReceiveBatch receive_batch_;
  // In a larger batch, replies would wait after their transmit timestamps are written.
  SendBatch send_batch_{1};
  /// Guards the members that follow.
  mutable std::mutex mutex_;
  std::shared_ptr<RequestHandler> handler_;
  ServerStatistics statistics_;
};

}  // namespace curlew
