#include "server/server_worker.h"

#include <poll.h>

#include <utility>

#include "common/system_clock.h"

namespace curlew {
namespace {

// Requests carry kernel timestamps, so a large receive batch costs no accuracy.
constexpr std::size_t kReceiveBatchSize = 64;

void add_counts(const ServerStatistics& increment, ServerStatistics& total) {
  total.answered_count += increment.answered_count;
  total.malformed_count += increment.malformed_count;
  total.authentication_failure_count += increment.authentication_failure_count;
  total.send_failure_count += increment.send_failure_count;
}

}  // namespace

ServerWorker::ServerWorker(std::unique_ptr<RequestHandler> handler)
    : receive_batch_(kReceiveBatchSize), handler_(std::move(handler)) {}

void ServerWorker::add_socket(UdpSocket socket) { sockets_.push_back(std::move(socket)); }

void ServerWorker::serve_requests(int stop_descriptor) {
  std::vector<pollfd> descriptors;
  descriptors.reserve(sockets_.size() + 1);
  for (const UdpSocket& socket : sockets_) {
    descriptors.push_back({.fd = socket.get_descriptor(), .events = POLLIN});
  }
  descriptors.push_back({.fd = stop_descriptor, .events = POLLIN});

  while (descriptors.back().revents == 0) {
    if (poll(descriptors.data(), descriptors.size(), -1) < 0) {
      continue;
    }
    for (std::size_t index = 0; index < sockets_.size(); ++index) {
      if ((descriptors[index].revents & POLLERR) != 0) {
        // Each stacked device timestamps a reply, and unread timestamps fill the receive buffer.
        while (store_transmit_timestamps(sockets_[index]) == kReceiveBatchSize) {
        }
      }
      if ((descriptors[index].revents & POLLIN) != 0) {
        answer_batch(sockets_[index]);
      }
    }
  }
}

void ServerWorker::replace_handler(std::shared_ptr<RequestHandler> handler) {
  const std::scoped_lock lock(mutex_);
  handler_.swap(handler);
}

void ServerWorker::add_statistics(ServerStatistics& total) const {
  for (const UdpSocket& socket : sockets_) {
    total.overflow_count += socket.get_drop_count();
  }
  const std::scoped_lock lock(mutex_);
  add_counts(statistics_, total);
}

std::shared_ptr<RequestHandler> ServerWorker::start_batch() {
  std::unique_lock lock(mutex_);
  std::shared_ptr<RequestHandler> handler = handler_;
  lock.unlock();
  handler->start_batch();
  return handler;
}

void ServerWorker::answer_batch(const UdpSocket& socket) {
  const std::span<const ReceivedDatagram> datagrams = receive_batch_.receive_datagrams(socket);
  const std::shared_ptr<RequestHandler> handler = start_batch();
  ServerStatistics statistics;
  for (const ReceivedDatagram& datagram : datagrams) {
    answer_datagram(*handler, socket, datagram, statistics);
  }
  const std::scoped_lock lock(mutex_);
  add_counts(statistics, statistics_);
}

void ServerWorker::answer_datagram(RequestHandler& handler, const UdpSocket& socket,
                                   const ReceivedDatagram& datagram, ServerStatistics& statistics) {
  // RFC 5905, section 9.2. One forged broadcast would otherwise get a reply from every server.
  if (!datagram.is_unicast) {
    ++statistics.malformed_count;
    return;
  }
  const UnixTime now = read_system_clock();
  const ServerReply reply = handler.answer_request(
      datagram.bytes,
      {.system_receive = datagram.kernel_time.value_or(now), .system_transmit = now}, statistics);
  if (reply.bytes.empty()) {
    return;
  }
  send_batch_.add_datagram(
      reply.bytes, datagram.sender,
      {.source = datagram.destination, .request_timestamp = reply.needs_transmit_timestamp});
  statistics.send_failure_count += send_batch_.send_datagrams(socket);
}

std::size_t ServerWorker::store_transmit_timestamps(const UdpSocket& socket) {
  const std::span<const ReceivedDatagram> frames =
      receive_batch_.receive_transmit_timestamps(socket);
  const std::shared_ptr<RequestHandler> handler = start_batch();
  for (const ReceivedDatagram& frame : frames) {
    if (frame.kernel_time) {
      handler->record_departure(frame.bytes, *frame.kernel_time);
    }
  }
  return frames.size();
}

}  // namespace curlew
