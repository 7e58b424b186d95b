#pragma once

#include <cstdint>

#include "estimator/exchange.h"

namespace curlew {

/// An Exchange in 72 bytes, because the log is most of a host's memory in fast polls.
///
/// Invariant: to_exchange() returns the constructor's argument without its `poll_interval`, which
/// no replay reads. That requires the ranges that Exchange and MinDelays state, and from 0 to 78
/// hours for the other durations.
class LoggedExchange {
 public:
  LoggedExchange() = default;
  explicit LoggedExchange(const Exchange& exchange)
      : LoggedExchange(exchange, exchange.advertised_error.value_or(AdvertisedError{})) {}

  [[nodiscard]] Exchange to_exchange() const {
    Exchange exchange{.server_index = server_index_,
                      .counter_send = counter_send_,
                      .server_receive = server_receive_,
                      .server_transmit = server_transmit_,
                      .counter_receive = counter_receive_,
                      .root_distance = Duration{root_distance_ns_},
                      .min_delays = {Duration{forward_delay_ns_}, Duration{reverse_delay_ns_}},
                      .declared_send_latency = Duration{send_latency_ns_}};
    if (has_advertised_error_) {
      exchange.advertised_error = {
          .root_distance = Duration{advertised_distance_ns_},
          .reference_age_s = has_reference_age_ ? std::optional(reference_age_s_) : std::nullopt,
          .reference_id = reference_id_,
          .stratum = stratum_,
          .is_local_reference = is_local_reference_,
          .is_fed_by_curlew = is_fed_by_curlew_,
          .is_relay = is_relay_,
          .rests_on_declaration = rests_on_declaration_};
    }
    return exchange;
  }

  [[nodiscard]] std::size_t get_server_index() const { return server_index_; }
  [[nodiscard]] CounterTime get_counter_send() const { return counter_send_; }

 private:
  static constexpr int kDurationBitCount = 48;
  static constexpr std::uint64_t kDurationMask = (std::uint64_t{1} << kDurationBitCount) - 1;

  LoggedExchange(const Exchange& exchange, const AdvertisedError& advertised)
      : counter_send_(exchange.counter_send),
        server_receive_(exchange.server_receive),
        server_transmit_(exchange.server_transmit),
        counter_receive_(exchange.counter_receive),
        root_distance_ns_(exchange.root_distance.count() & kDurationMask),
        server_index_(static_cast<std::uint8_t>(exchange.server_index)),
        stratum_(advertised.stratum),
        advertised_distance_ns_(advertised.root_distance.count() & kDurationMask),
        has_advertised_error_(exchange.advertised_error.has_value()),
        has_reference_age_(advertised.reference_age_s.has_value()),
        send_latency_ns_(exchange.declared_send_latency.count() & kDurationMask),
        is_local_reference_(advertised.is_local_reference),
        is_fed_by_curlew_(advertised.is_fed_by_curlew),
        is_relay_(advertised.is_relay),
        rests_on_declaration_(advertised.rests_on_declaration),
        forward_delay_ns_(static_cast<std::int32_t>(exchange.min_delays.forward.count())),
        reverse_delay_ns_(static_cast<std::int32_t>(exchange.min_delays.reverse.count())),
        reference_age_s_(advertised.reference_age_s.value_or(0)),
        reference_id_(advertised.reference_id) {}

  CounterTime counter_send_;
  UnixTime server_receive_;
  UnixTime server_transmit_;
  CounterTime counter_receive_;
  std::uint64_t root_distance_ns_ : kDurationBitCount = 0;
  std::uint8_t server_index_ = 0;
  std::uint8_t stratum_ = 0;
  std::uint64_t advertised_distance_ns_ : kDurationBitCount = 0;
  bool has_advertised_error_ = false;
  bool has_reference_age_ = false;
  std::uint64_t send_latency_ns_ : kDurationBitCount = 0;
  bool is_local_reference_ : 1 = false;
  bool is_fed_by_curlew_ : 1 = false;
  bool is_relay_ : 1 = false;
  bool rests_on_declaration_ : 1 = false;
  std::int32_t forward_delay_ns_ = 0;
  std::int32_t reverse_delay_ns_ = 0;
  std::int32_t reference_age_s_ = 0;
  std::uint32_t reference_id_ = 0;
};

static_assert(sizeof(LoggedExchange) == 72);

}  // namespace curlew
