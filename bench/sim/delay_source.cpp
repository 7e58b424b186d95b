#include "bench/sim/delay_source.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>
#include <vector>

#include "bench/sim/random_process.h"

namespace curlew::sim {
namespace {

struct SourceContext {
  const Event& event;
  /// The same for all paths in the event's scope, and for both directions.
  Random parameters;
  /// The same for all packets that cross the scope in one physical direction.
  Random queue;
  /// Only for this direction of this path.
  Random flow;
};

double draw_nanoseconds(Random& random, DurationRange range) {
  return random.draw_uniform(to_nanoseconds(range.low), to_nanoseconds(range.high));
}

class CorrelatedQueueSource final : public DelaySource {
 public:
  CorrelatedQueueSource(const CorrelatedQueue& queue, SourceContext& context)
      : load_(context.queue, queue.spectral_exponent, queue.correlation_time),
        threshold_(find_gaussian_threshold(queue.utilization)),
        scale_ns_(draw_nanoseconds(context.parameters, queue.scale)),
        spread_(queue.spread) {}

  double draw_delay_ns(const PacketContext& packet, Random& random) override {
    const double excess_load = load_.get_value(packet.departure_time) - threshold_;
    return excess_load > 0
               ? scale_ns_ * excess_load * std::max(0.0, 1 + spread_ * random.draw_gaussian())
               : 0;
  }

 private:
  ColoredNoise load_;
  double threshold_;
  double scale_ns_;
  double spread_;
};

class TcpFlowSource final : public DelaySource {
 public:
  TcpFlowSource(const TcpFlow& flow, SourceContext& context)
      : period_s_(to_seconds(flow.period.low) *
                  std::pow(to_seconds(flow.period.high) / to_seconds(flow.period.low),
                           context.parameters.draw_uniform())),
        buffer_ns_(draw_nanoseconds(context.parameters, flow.buffer)),
        min_fill_(flow.min_fill),
        phase_(context.queue.draw_uniform()) {}

  double draw_delay_ns(const PacketContext& packet, Random& /*random*/) override {
    const double cycles = to_seconds(packet.departure_time) / period_s_ + phase_;
    return buffer_ns_ * std::lerp(min_fill_, 1.0, cycles - std::floor(cycles));
  }

 private:
  double period_s_;
  double buffer_ns_;
  double min_fill_;
  double phase_;
};

class MultipathSource final : public DelaySource {
 public:
  MultipathSource(const Multipath& multipath, SourceContext& context)
      : balancing_(multipath.balancing), flow_hash_(context.flow.derive_stream(0)) {
    while (member_delays_ns_.size() < multipath.member_count) {
      member_delays_ns_.push_back(draw_nanoseconds(context.parameters, multipath.extra_delay));
    }
    if (multipath.rehash_interval) {
      rehashes_.emplace(context.flow.derive_stream(1), *multipath.rehash_interval);
    }
  }

  double draw_delay_ns(const PacketContext& packet, Random& random) override {
    if (balancing_ == Balancing::kPacket) {
      return member_delays_ns_[random.draw_index(member_delays_ns_.size())];
    }
    Random hash =
        flow_hash_.derive_stream(packet.source_port)
            .derive_stream(rehashes_ ? rehashes_->find_next_index(packet.departure_time) : 0);
    return member_delays_ns_[hash.draw_index(member_delays_ns_.size())];
  }

 private:
  Balancing balancing_;
  Random flow_hash_;
  std::vector<double> member_delays_ns_{0};
  std::optional<ChangeProcess> rehashes_;
};

class LatencySource final : public DelaySource {
 public:
  LatencySource(const Latency& latency, SourceContext& context)
      : latency_(latency),
        event_(context.event),
        delay_ns_(draw_nanoseconds(context.parameters, latency.delay)),
        awake_delay_ns_(latency.is_wakeup()
                            ? std::min(delay_ns_, to_nanoseconds(latency.awake_delay))
                            : delay_ns_) {}

  double draw_delay_ns(const PacketContext& packet, Random& random) override {
    double probability = latency_.probability;
    if (latency_.decay_time) {
      const ScenarioTime time = packet.departure_time;
      const ScenarioTime start =
          event_.get_occurrence(event_.count_started_occurrences(time) - 1).start;
      probability *= std::exp(-to_seconds(time - start) / to_seconds(*latency_.decay_time));
    }
    if (!random.draw_bernoulli(probability)) {
      return 0;
    }
    const double delay_ns =
        (packet.is_host_awake ? awake_delay_ns_ : delay_ns_) * draw_factor(random);
    return latency_.buffer && delay_ns > to_nanoseconds(*latency_.buffer)
               ? std::numeric_limits<double>::infinity()
               : delay_ns;
  }

 private:
  double draw_factor(Random& random) const {
    switch (latency_.distribution) {
      case LatencyDistribution::kLognormal:
        return std::exp(latency_.spread * random.draw_gaussian());
      case LatencyDistribution::kGaussian:
        return std::max(0.0, 1 + latency_.spread * random.draw_gaussian());
      case LatencyDistribution::kUniform:
        return random.draw_uniform();
      case LatencyDistribution::kTimer:
        return random.draw_bernoulli(latency_.spread) ? random.draw_uniform() : 1;
    }
    return 1;
  }

  const Latency& latency_;
  const Event& event_;
  double delay_ns_;
  double awake_delay_ns_;
};

/// Identifies the group of paths that share a queue or a parameter.
struct ScopeKey {
  std::size_t index;
  std::size_t subindex = 0;
  /// Between two sites, the requests of one site travel with the replies to the other.
  bool is_mirrored = false;
};

ScopeKey find_scope_key(const Scenario& scenario, DelayScope scope, std::size_t host_index,
                        std::size_t server_index) {
  const std::size_t host_site = scenario.get_site_index(host_index);
  const std::size_t server_site = scenario.servers[server_index].site_index;
  // A relay shares no uplink with the host that has its index.
  const std::size_t machine_index = host_index + (scenario.is_relay_fleet() ? kMaxHostCount : 0);
  switch (scope) {
    case DelayScope::kHost:
      return {machine_index};
    case DelayScope::kLink:
      return {std::min(host_site, server_site), std::max(host_site, server_site),
              host_site > server_site};
    case DelayScope::kHostLink:
      return {machine_index, server_site};
    case DelayScope::kServer:
      return {server_index};
    case DelayScope::kPath:
      break;
  }
  return {machine_index, server_index};
}

/// Networks share no queue and no route, but a host has one latency.
Random make_network_stream(const Scenario& scenario, const Event& event, std::size_t server_index) {
  const Random stream = scenario.make_event_stream(event);
  const std::string& network = scenario.servers[server_index].network;
  if (network.empty() || event.is_host_latency()) {
    return stream;
  }
  const auto first_server = std::ranges::find(scenario.servers, network, &Server::network);
  // A scope's index, which derives the other streams, is never negative.
  return stream.derive_stream(scenario.servers.begin() - first_server - 1);
}

}  // namespace

std::unique_ptr<DelaySource> make_delay_source(const Scenario& scenario, const Event& event,
                                               std::size_t host_index, std::size_t server_index,
                                               Direction direction) {
  const DelayPlacement* placement = event.find_placement();
  if (placement == nullptr) {
    return nullptr;
  }
  const ScopeKey key = find_scope_key(scenario, placement->scope, host_index, server_index);
  const Random event_stream = make_network_stream(scenario, event, server_index);
  const Random scope_stream = event_stream.derive_stream(key.index).derive_stream(key.subindex);
  const bool is_reverse = direction == Direction::kReverse;
  const std::size_t physical_direction = is_reverse != key.is_mirrored ? 1 : 0;
  SourceContext context{.event = event,
                        .parameters = scope_stream.derive_stream(2),
                        .queue = scope_stream.derive_stream(physical_direction),
                        .flow = scope_stream.derive_stream(3 + physical_direction)
                                    .derive_stream(host_index)
                                    .derive_stream(server_index)};
  const bool is_included = placement->direction == Direction::kEither
                               ? context.parameters.draw_index(2) == physical_direction
                               : includes_direction(placement->direction, direction);
  if (!is_included) {
    return nullptr;
  }
  if (const auto* queue = std::get_if<CorrelatedQueue>(&event.effect)) {
    return std::make_unique<CorrelatedQueueSource>(*queue, context);
  }
  if (const auto* flow = std::get_if<TcpFlow>(&event.effect)) {
    return std::make_unique<TcpFlowSource>(*flow, context);
  }
  if (const auto* multipath = std::get_if<Multipath>(&event.effect)) {
    return std::make_unique<MultipathSource>(*multipath, context);
  }
  return std::make_unique<LatencySource>(std::get<Latency>(event.effect), context);
}

}  // namespace curlew::sim
