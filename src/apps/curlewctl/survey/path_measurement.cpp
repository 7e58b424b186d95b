#include "apps/curlewctl/survey/path_measurement.h"

#include <poll.h>

#include "client/counter_source.h"
#include "daemon/client_transport.h"
#include "host/server_error_limit.h"

namespace curlew {
namespace {

std::uint64_t read_counter_ns() { return read_posix_clock_ns(CLOCK_MONOTONIC_RAW); }

CounterTime to_counter_time(std::uint64_t counter_ns) { return CounterTime{Duration(counter_ns)}; }

class PathProbe {
 public:
  PathProbe(const DaemonConfig& config, std::size_t server_index, PathMeasurements& output)
      : server_(config.servers[server_index]),
        server_index_(server_index),
        dscp_(config.dscp),
        output_(output),
        association_(server_.association) {
    if (auto addresses = resolve_addresses(server_.address)) {
      addresses_ = std::move(*addresses);
    } else {
      output_.errors[server_index_] = addresses.error().message;
    }
  }

  [[nodiscard]] int get_descriptor() const {
    return transport_ ? transport_->get_descriptor() : -1;
  }

  void send_request(std::uint64_t round_index) {
    if (addresses_.empty() || round_index % rounds_per_request_ != 0) {
      return;
    }
    const SocketAddress& address = addresses_[attempt_count_++ % addresses_.size()];
    auto transport = open_kernel_transport(address, {read_counter_ns}, {.dscp = dscp_});
    if (!transport) {
      output_.errors[server_index_] = transport.error().message;
      return;
    }
    transport_ = std::move(*transport);
    transport_->send_request(
        association_.make_request(read_counter_ns(), nonce_source_).get_bytes());
  }

  void receive_reply() {
    const std::optional<ReceivedReply> reply =
        transport_ ? transport_->receive_reply() : std::nullopt;
    if (!reply) {
      return;
    }
    const auto [status, measurement] =
        association_.process_reply(reply->bytes, reply->counter_receive, reply->counter_send);
    if (status == ReplyStatus::kMeasured) {
      add_exchange(measurement);
    } else if (is_drop_reason(status)) {
      output_.errors[server_index_] = get_reply_status_name(status);
    }
    if (status == ReplyStatus::kKissRate) {
      rounds_per_request_ *= 2;
    } else if (status == ReplyStatus::kKissDeny) {
      addresses_.clear();
    }
  }

 private:
  void add_exchange(const Measurement& measurement) {
    const CounterTime arrival = to_counter_time(measurement.counter_receive);
    const auto max_error = measurement.is_fed_by_curlew ? std::nullopt : server_.max_error;
    output_.exchanges.push_back(
        {server_index_, to_counter_time(measurement.counter_send), measurement.server_receive,
         measurement.server_transmit, arrival,
         error_limit_.limit_error(measurement.root_distance, measurement.has_fine_root_distance,
                                  max_error, arrival)});
  }

  const ServerConfig& server_;
  std::size_t server_index_;
  std::uint8_t dscp_;
  PathMeasurements& output_;
  ClientAssociation association_;
  SecureNonceSource nonce_source_;
  ServerErrorLimit error_limit_;
  std::vector<SocketAddress> addresses_;
  std::unique_ptr<ClientTransport> transport_;
  std::uint64_t attempt_count_ = 0;
  std::uint64_t rounds_per_request_ = 1;
};

}  // namespace

PathMeasurements measure_paths(const DaemonConfig& config, Duration duration) {
  using std::chrono::steady_clock;
  PathMeasurements measurements{.errors = {config.servers.size(), "no reply"}};
  std::vector<PathProbe> probes;
  while (probes.size() < config.servers.size()) {
    probes.emplace_back(config, probes.size(), measurements);
  }
  for (int round_index = 0; round_index * config.poll_interval < duration; ++round_index) {
    const auto deadline = steady_clock::now() + config.poll_interval;
    std::vector<pollfd> descriptors;
    for (PathProbe& probe : probes) {
      probe.send_request(round_index);
      descriptors.push_back({.fd = probe.get_descriptor(), .events = POLLIN});
    }
    for (auto now = steady_clock::now(); now < deadline; now = steady_clock::now()) {
      const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - now);
      ::poll(descriptors.data(), descriptors.size(), static_cast<int>(timeout.count()));
      std::ranges::for_each(probes, &PathProbe::receive_reply);
    }
  }
  return measurements;
}

}  // namespace curlew
