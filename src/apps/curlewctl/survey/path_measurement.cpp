#include "apps/curlewctl/survey/path_measurement.h"

#include <fmt/format.h>
#include <poll.h>
#include <sched.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <set>

#include "apps/curlewctl/survey/ptp_probe.h"
#include "client/counter_source.h"
#include "daemon/client_transport.h"
#include "daemon/hardware_timestamper.h"
#include "host/advertised_error.h"
#include "host/host_settings.h"
#include "nts/client_pool.h"

namespace curlew {
namespace {

/// The second request finds everything awake, and the third completes it in interleaved mode.
constexpr int kTrainLength = 3;
constexpr std::uint32_t kTrainsPerPort = 5;
/// The ports that take turns, so that the trains of one port meet different queues.
constexpr std::uint32_t kOpenPortCount = 8;
/// Limits the memory of a long survey, down to one train for each poll interval.
constexpr int kMaxTrainCount = 4'800;
/// Gives 0.75 requests a second by default, which is below the default limit of NTPsec.
constexpr int kMaxIntervalFactor = 32;
/// On a longer path, the slack covers a wake-up.
constexpr Duration kMaxSpinDuration = std::chrono::milliseconds{5};

std::uint64_t read_counter_ns() { return read_posix_clock_ns(CLOCK_MONOTONIC_RAW); }

CounterTime to_counter_time(std::uint64_t counter_ns) { return CounterTime{Duration(counter_ns)}; }

CounterTime read_counter_time() { return to_counter_time(read_counter_ns()); }

/// Moves the calling thread among the cores that it may use, and restores its affinity.
class CoreFollower {
 public:
  CoreFollower() { ::sched_getaffinity(0, sizeof allowed_cores_, &allowed_cores_); }
  CoreFollower(const CoreFollower&) = delete;
  CoreFollower& operator=(const CoreFollower&) = delete;
  ~CoreFollower() { ::sched_setaffinity(0, sizeof allowed_cores_, &allowed_cores_); }

  /// Moves to the core on which the kernel received the last packet of the socket `descriptor`.
  void move_to_receiving_core(int descriptor) const {
    int core = -1;
    socklen_t size = sizeof core;
    ::getsockopt(descriptor, SOL_SOCKET, SO_INCOMING_CPU, &core, &size);
    if (core >= 0 && CPU_ISSET(core, &allowed_cores_) != 0) {
      cpu_set_t cores{};
      CPU_SET(core, &cores);
      ::sched_setaffinity(0, sizeof cores, &cores);
    }
  }

 private:
  cpu_set_t allowed_cores_{};
};

class PathProbe {
 public:
  PathProbe(const DaemonConfig& config, std::size_t server_index, Duration train_interval,
            const TransportClocks& clocks, NtsClientPool& nts_pool, PathMeasurements& output)
      : config_(config),
        server_(config.servers[server_index]),
        server_index_(server_index),
        train_interval_(train_interval),
        clocks_(clocks),
        output_(output),
        association_(server_.association),
        reply_timeout_(config.poll_interval) {
    if (auto addresses = resolve_addresses(server_.address)) {
      addresses_ = std::move(*addresses);
      answered_ports_.resize(addresses_.size());
    } else {
      output_.errors[server_index_] = addresses.error().message;
    }
    if (server_.nts) {
      for (const SocketAddress& address : addresses_) {
        nts_clients_.push_back(nts_pool.get_client(*server_.nts, address));
        std::ignore = nts_clients_.back()->prepare_request(std::chrono::steady_clock::now());
      }
    }
  }

  void wait_for_keys(SteadyTime deadline) const {
    for (const auto& client : nts_clients_) {
      std::ignore = client->get_worker().wait_until_idle(deadline);
    }
  }

  void schedule_first_train(CounterTime time) { next_train_time_ = time; }

  /// Returns the socket while a reply is outstanding, and -1 otherwise.
  [[nodiscard]] int get_descriptor() const {
    return transport_ != nullptr ? transport_->get_descriptor() : -1;
  }

  /// Returns when advance_train() is due if no reply arrives.
  [[nodiscard]] CounterTime get_deadline(CounterTime now) const {
    if (transport_ == nullptr) {
      return next_train_time_;
    }
    return now < request_time_ + kMaxSpinDuration ? now : request_time_ + reply_timeout_;
  }

  void advance_train(const CoreFollower& core_follower) {
    const CounterTime now = read_counter_time();
    if (transport_ == nullptr) {
      if (now >= next_train_time_) {
        start_train(now);
      }
    } else if (const std::optional<ReceivedReply> reply = transport_->receive_reply()) {
      handle_reply(*reply, core_follower);
    } else if (now >= request_time_ + reply_timeout_) {
      end_train(2 * interval_factor_);
    }
  }

  /// Omits a family that never had a route, such as IPv6 on a host with only IPv4.
  void record_address_coverage() const {
    for (std::size_t index = 0; index < addresses_.size(); ++index) {
      if (addresses_.size() > 1 && routable_families_.contains(addresses_[index].get_family())) {
        const AddressCoverage coverage{addresses_[index].to_string(),
                                       answered_ports_[index].size()};
        AddressCoverage& lowest =
            output_.least_covered_addresses.try_emplace(server_index_, coverage).first->second;
        if (coverage.port_count < lowest.port_count) {
          lowest = coverage;
        }
      }
    }
  }

 private:
  [[nodiscard]] Result<std::unique_ptr<ClientTransport>> open_transport(
      const SocketAddress& destination) const {
    return open_kernel_transport(destination, clocks_,
                                 {.dscp = config_.dscp,
                                  .source_address = server_.source_address,
                                  .is_single_link = config_.nics.is_single_link});
  }

  void update_routable_families() {
    for (const SocketAddress& address : addresses_) {
      if (!routable_families_.contains(address.get_family()) && open_transport(address)) {
        routable_families_.insert(address.get_family());
      }
    }
  }

  static std::uint32_t get_port_index(std::uint32_t train_index) {
    return train_index / (kOpenPortCount * kTrainsPerPort) * kOpenPortCount +
           train_index % kOpenPortCount;
  }

  [[nodiscard]] std::size_t get_address_index(std::uint32_t train_index) const {
    return get_port_index(train_index) % addresses_.size();
  }

  /// Also sets `nts_client_`. Returns std::nullopt while that has no keys.
  std::optional<SocketAddress> select_destination(std::size_t address_index) {
    if (!server_.nts) {
      return addresses_[address_index];
    }
    nts_client_ = nts_clients_[address_index].get();
    const NtsSession* const session =
        nts_client_->prepare_request(std::chrono::steady_clock::now());
    record_nts_error();
    return session != nullptr ? std::optional(session->ntp_address) : std::nullopt;
  }

  void record_nts_error() {
    if (nts_client_ != nullptr && !nts_client_->get_error().empty()) {
      output_.errors[server_index_] = nts_client_->get_error();
    }
  }

  void start_train(CounterTime now) {
    next_train_time_ = now + train_interval_;
    update_routable_families();
    if (addresses_.empty() || is_denied_) {
      return;
    }
    const auto train_index = static_cast<std::uint32_t>(train_start_times_.size());
    train_start_times_.push_back(now);
    std::unique_ptr<ClientTransport>& transport = transports_.at(train_index % kOpenPortCount);
    const std::optional<SocketAddress> destination =
        select_destination(get_address_index(train_index));
    if (!destination) {
      transport = nullptr;
    } else if (train_index / kOpenPortCount % kTrainsPerPort == 0) {
      auto new_transport = open_transport(*destination);
      if (!new_transport) {
        output_.errors[server_index_] = new_transport.error().message;
      }
      transport = std::move(new_transport).value_or(nullptr);
    }
    transport_ = transport.get();
    request_count_ = 0;
    if (transport_ != nullptr) {
      send_request();
    }
  }

  void send_request() {
    ++request_count_;
    request_time_ = read_counter_time();
    const NtpPacket request = association_.make_request(read_counter_ns(), nonce_source_);
    transport_->send_request(nts_client_ != nullptr
                                 ? nts_client_->protect_request(request.get_bytes())
                                 : request.get_bytes());
  }

  void end_train(int interval_factor) {
    transport_ = nullptr;
    interval_factor_ = std::clamp(interval_factor, min_interval_factor_, kMaxIntervalFactor);
    next_train_time_ = train_start_times_.back() + interval_factor_ * train_interval_;
  }

  void handle_reply(const ReceivedReply& reply, const CoreFollower& core_follower) {
    const ByteView bytes =
        nts_client_ != nullptr ? nts_client_->unwrap_reply(reply.bytes) : reply.bytes;
    const auto [status, measurement] =
        association_.process_reply(bytes, reply.counter_receive, reply.counter_send);
    if (is_drop_reason(status)) {
      handle_dropped_reply(status);
      return;
    }
    if (status == ReplyStatus::kMeasured) {
      add_exchange(measurement);
    }
    // A dead multipath member must not hold up the other ports for long.
    reply_timeout_ = std::max(train_interval_, 4 * (read_counter_time() - request_time_));
    if (request_count_ == kTrainLength) {
      end_train(interval_factor_ / 2);
      return;
    }
    if (request_count_ == 1) {
      core_follower.move_to_receiving_core(get_descriptor());
    }
    send_request();
  }

  void handle_dropped_reply(ReplyStatus status) {
    output_.errors[server_index_] = get_reply_status_name(status);
    record_nts_error();
    if (status == ReplyStatus::kKissRate) {
      min_interval_factor_ = std::min(2 * interval_factor_, kMaxIntervalFactor);
      end_train(min_interval_factor_);
    } else if (status == ReplyStatus::kKissDeny) {
      is_denied_ = true;
      end_train(kMaxIntervalFactor);
    } else if (read_counter_time() >= request_time_ + reply_timeout_) {
      end_train(2 * interval_factor_);
    }
  }

  void add_exchange(const Measurement& measurement) {
    const AdvertisedError advertised = get_advertised_error(measurement);
    if (server_.healthy_state &&
        !get_server_error(advertised, server_.max_error, *server_.healthy_state)) {
      output_.errors[server_index_] = describe_unhealthy_reply(advertised, *server_.healthy_state);
      return;
    }
    const CounterTime departure = to_counter_time(measurement.counter_send);
    // An interleaved reply may complete an exchange of the previous train.
    const auto train_index =
        static_cast<std::uint32_t>(std::ranges::upper_bound(train_start_times_.begin() + 1,
                                                            train_start_times_.end(), departure) -
                                   train_start_times_.begin() - 1);
    answered_ports_[get_address_index(train_index)].insert(get_port_index(train_index));
    output_.exchanges.push_back({make_survey_exchange(server_index_, measurement), train_index,
                                 get_port_index(train_index)});
  }

  const DaemonConfig& config_;
  const ServerConfig& server_;
  std::size_t server_index_;
  Duration train_interval_;
  const TransportClocks& clocks_;
  PathMeasurements& output_;
  ClientAssociation association_;
  SecureNonceSource nonce_source_;
  std::vector<SocketAddress> addresses_;
  /// The families of `addresses_` that had a route at the start of any train.
  std::set<int> routable_families_;
  /// By address index: the port indexes that have an exchange.
  std::vector<std::set<std::uint32_t>> answered_ports_;
  /// By address index; empty without NTS.
  std::vector<std::shared_ptr<NtsClient>> nts_clients_;
  std::array<std::unique_ptr<ClientTransport>, kOpenPortCount> transports_;
  std::vector<CounterTime> train_start_times_;
  CounterTime next_train_time_;
  /// The time between trains, in units of `train_interval_`.
  int interval_factor_ = 1;
  int min_interval_factor_ = 1;
  bool is_denied_ = false;
  Duration reply_timeout_;
  /// These describe the running train. `transport_` is null between trains.
  ClientTransport* transport_ = nullptr;
  NtsClient* nts_client_ = nullptr;
  int request_count_ = 0;
  CounterTime request_time_;
};

void wait_for_probes(std::span<const PathProbe> probes, std::span<const PtpProbe> ptp_probes,
                     CounterTime deadline) {
  const CounterTime now = read_counter_time();
  std::vector<pollfd> descriptors;
  descriptors.reserve(probes.size() + ptp_probes.size());
  for (const PathProbe& probe : probes) {
    deadline = std::min(deadline, probe.get_deadline(now));
    descriptors.push_back({.fd = probe.get_descriptor(), .events = POLLIN});
  }
  for (const PtpProbe& probe : ptp_probes) {
    deadline = std::min(deadline, probe.get_deadline());
    descriptors.push_back({.fd = probe.get_descriptor(), .events = POLLIN});
  }
  if (deadline <= now) {
    ::sched_yield();
    return;
  }
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline - now);
  ::poll(descriptors.data(), descriptors.size(), static_cast<int>(timeout.count()));
}

}  // namespace

Exchange make_survey_exchange(std::size_t server_index, const Measurement& measurement) {
  const AdvertisedError advertised = get_advertised_error(measurement);
  return {.server_index = server_index,
          .counter_send = to_counter_time(measurement.counter_send),
          .server_receive = measurement.server_receive,
          .server_transmit = measurement.server_transmit,
          .counter_receive = to_counter_time(measurement.counter_receive),
          .root_distance = advertised.root_distance,
          .advertised_error = advertised};
}

Result<PathMeasurements> measure_paths(const DaemonConfig& config, Duration duration) {
  const Duration train_interval =
      std::clamp(duration / kMaxTrainCount,
                 config.min_poll_interval.value_or(config.poll_interval / kDefaultFastPollCount),
                 config.poll_interval);
  PathMeasurements measurements{.errors = {config.servers.size(), "no reply"}};
  // A margin for slews would add to the measured delays.
  TransportClocks clocks{.read_counter = read_counter_ns, .get_max_slew_ppm = [] { return 0U; }};
  if (!config.nics.interface_names.empty()) {
    NicScan scan = scan_nics(config.nics);
    if (!scan.errors.empty()) {
      return make_failure(
          "hardware_timestamps: {}. Software timestamps would give delays that are too long",
          fmt::join(scan.errors, "; "));
    }
    clocks.hardware_timestamper =
        std::make_shared<HardwareTimestamper>(config.nics, clocks.ticks_per_second);
    clocks.hardware_timestamper->set_nics(std::move(scan.nics));
  }
  NtsClientPool nts_pool;
  std::vector<PathProbe> probes;
  std::vector<PtpProbe> ptp_probes;
  for (std::size_t index = 0; index < config.servers.size(); ++index) {
    if (config.servers[index].kind == SourceKind::kNtp) {
      probes.emplace_back(config, index, train_interval, clocks, nts_pool, measurements);
    } else {
      ptp_probes.emplace_back(config, index, train_interval, clocks, measurements);
    }
  }
  const SteadyTime key_deadline = std::chrono::steady_clock::now() + 2 * kKeyEstablishmentTimeout;
  for (const PathProbe& probe : probes) {
    probe.wait_for_keys(key_deadline);
  }
  const CounterTime start = read_counter_time();
  for (int index = 0; index < std::ssize(probes); ++index) {
    probes[index].schedule_first_train(start + train_interval * index / std::ssize(probes));
  }
  const CoreFollower core_follower;
  while (read_counter_time() < start + duration) {
    for (PathProbe& probe : probes) {
      probe.advance_train(core_follower);
    }
    std::ranges::for_each(ptp_probes, &PtpProbe::advance_train);
    wait_for_probes(probes, ptp_probes, start + duration);
  }
  for (const PathProbe& probe : probes) {
    probe.record_address_coverage();
  }
  return measurements;
}

}  // namespace curlew
