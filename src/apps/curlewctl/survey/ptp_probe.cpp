#include "apps/curlewctl/survey/ptp_probe.h"

#include "ptp/unicast_grant.h"

namespace curlew {
namespace {

/// The second request finds everything awake.
constexpr int kPtpTrainLength = 2;
/// The ports of PTP are fixed, so the daemon will take the same route. The trains take turns in
/// this many series, each of which stands for a port in the test for a standing queue.
constexpr std::uint32_t kTrainSeriesCount = 8;

}  // namespace

PtpProbe::PtpProbe(const DaemonConfig& config, std::size_t server_index, Duration train_interval,
                   const TransportClocks& clocks, PathMeasurements& output)
    : server_(config.servers[server_index]),
      server_index_(server_index),
      // The trains keep to the granted rate, and must not keep one phase to the Sync messages.
      train_interval_(
          std::max(train_interval,
                   kPtpTrainLength * decode_log_interval(server_.ptp.log_sync_interval)) *
          9 / 8),
      clocks_(clocks),
      output_(output) {
  source_ = make_ptp_source(server_.kind, server_.ptp);
  if (const Result<> result = open_source(config); !result) {
    output_.errors[server_index_] = result.error().message;
    next_train_time_ = CounterTime::max();
  }
}

Result<> PtpProbe::open_source(const DaemonConfig& config) {
  SocketAddress address;
  if (server_.kind == SourceKind::kPhc) {
    clock_ = open_kernel_clock(server_.phc_paths, clocks_);
  } else {
    CURLEW_ASSIGN_OR_RETURN(const auto addresses, resolve_addresses(server_.address));
    if (addresses.size() > 1) {
      return make_failure(
          "its name has {} addresses, and a survey covers one; list the server by "
          "an address",
          addresses.size());
    }
    address = addresses.front();
  }
  if (server_.ptp.uses_ptp4l) {
    TransportOptions options = config.make_transport_options(server_);
    options.receives_copies = true;
    CURLEW_ASSIGN_OR_RETURN(transport_, open_kernel_transport(address, clocks_, options));
  }
  return {};
}

CounterTime PtpProbe::read_counter_time() const {
  return CounterTime{Duration(clocks_.read_counter())};
}

void PtpProbe::advance_train() {
  receive_packet();
  if (const CounterTime now = read_counter_time(); now >= next_train_time_) {
    if (std::string problem = source_->describe_problem(now); !problem.empty()) {
      output_.errors[server_index_] = std::move(problem);
    }
    const bool is_rate_limited = server_.kind == SourceKind::kPtp && !source_->allows_fast_polls();
    next_train_time_ =
        now + (is_rate_limited ? std::max<Duration>(train_interval_, std::chrono::seconds{1})
                               : train_interval_);
    ++train_count_;
    remaining_request_count_ = source_->allows_fast_polls() ? kPtpTrainLength : 1;
    start_poll();
  }
}

void PtpProbe::start_poll() {
  --remaining_request_count_;
  const PtpActions actions =
      source_->start_poll(clocks_.read_counter(), read_counter_time(), nonce_source_);
  request_trains_.resize(source_->get_request_count() + 1, train_count_);
  apply_actions(actions);
}

void PtpProbe::receive_packet() {
  const std::optional<ReceivedReply> reply =
      transport_ ? transport_->receive_reply() : std::nullopt;
  if (!reply) {
    return;
  }
  const PtpActions actions =
      source_->process_packet(reply->bytes, reply->counter_receive, reply->counter_send,
                              CounterTime{Duration(reply->counter_receive)}, read_counter_time());
  apply_actions(actions);
  if (actions.request_index && remaining_request_count_ > 0) {
    start_poll();
  }
}

void PtpProbe::apply_actions(const PtpActions& actions) {
  for (const Bytes& message : actions.messages) {
    transport_->send_request(message);
  }
  const std::vector<Measurement> measurements =
      actions.clock_request
          ? source_->process_reading(clock_->read_clock(*actions.clock_request)).measurements
          : actions.measurements;
  if (actions.suspect_counter) {
    std::erase_if(output_.exchanges, [&](const Exchange& exchange) {
      return exchange.server_index == server_index_ &&
             exchange.counter_send >= CounterTime{Duration(*actions.suspect_counter)};
    });
  }
  for (const Measurement& measurement : measurements) {
    const std::uint32_t train_index = request_trains_[measurement.request_index];
    output_.exchanges.push_back({make_survey_exchange(server_index_, measurement), train_index,
                                 train_index % kTrainSeriesCount});
  }
}

}  // namespace curlew
