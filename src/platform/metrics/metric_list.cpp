#include "platform/metrics/metric_list.h"

#include <microhttpd.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <memory>

namespace curlew {
namespace {

using prometheus::MetricFamily;
using prometheus::MetricType;

constexpr unsigned kMaxConnectionCount = 256;
constexpr unsigned kIdleTimeoutSeconds = 30;

MHD_Result queue_response(MHD_Connection* connection, unsigned status_code, std::string body) {
  const std::unique_ptr<MHD_Response, decltype(&MHD_destroy_response)> response(
      MHD_create_response_from_buffer(body.size(), body.data(), MHD_RESPMEM_MUST_COPY),
      MHD_destroy_response);
  if (!response) {
    return MHD_NO;
  }
  MHD_add_response_header(response.get(), MHD_HTTP_HEADER_CONTENT_TYPE,
                          "text/plain; version=0.0.4; charset=utf-8");
  return MHD_queue_response(connection, status_code, response.get());
}

/// `source` points to a MetricSource.
MHD_Result answer_request(void* source, MHD_Connection* connection, const char* path,
                          const char* /*method*/, const char* /*version*/, const char* /*body*/,
                          std::size_t* /*body_size*/, void** /*request_state*/) {
  if (std::string_view(path) != "/metrics") {
    return queue_response(connection, MHD_HTTP_NOT_FOUND, "The metrics are at /metrics.\n");
  }
  return queue_response(connection, MHD_HTTP_OK,
                        format_metric_list(*static_cast<const MetricSource*>(source)));
}

}  // namespace

void MetricList::add_sample(std::string_view name, std::string_view help, SampleValue value,
                            Labels labels) {
  if (!value.get_number()) {
    return;
  }
  const std::string full_name = fmt::format("curlew_{}", name);
  auto family = std::ranges::find(families_, full_name, &MetricFamily::name);
  if (family == families_.end()) {
    const MetricType type = name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge;
    family = families_.insert(family, {full_name, std::string(help), type, {}});
  }
  prometheus::ClientMetric& metric = family->metric.emplace_back();
  metric.label = std::move(labels);
  metric.label.insert(metric.label.end(), common_labels_.begin(), common_labels_.end());
  metric.counter.value = metric.gauge.value = *value.get_number();
}

std::string format_metric_list(const MetricSource& source) {
  MetricList list;
  source(list);
  return prometheus::TextSerializer().Serialize(list.take_families());
}

Result<> serve_metric_list(const MetricSource& source, SocketAddress address,
                           const std::function<void(const SocketAddress&)>& wait_for_stop) {
  // The address :: also accepts IPv4 connections.
  const unsigned flags =
      MHD_USE_AUTO_INTERNAL_THREAD | (address.get_family() == AF_INET6 ? MHD_USE_DUAL_STACK : 0);
  const std::unique_ptr<MHD_Daemon, decltype(&MHD_stop_daemon)> server(
      MHD_start_daemon(flags, address.get_port(), nullptr, nullptr, answer_request,
                       const_cast<MetricSource*>(&source), MHD_OPTION_SOCK_ADDR,
                       address.get_native(), MHD_OPTION_CONNECTION_LIMIT, kMaxConnectionCount,
                       MHD_OPTION_CONNECTION_TIMEOUT, kIdleTimeoutSeconds, MHD_OPTION_END),
      MHD_stop_daemon);
  if (!server) {
    return make_errno_failure("cannot listen on {}", address.to_string());
  }
  address.set_port(MHD_get_daemon_info(server.get(), MHD_DAEMON_INFO_BIND_PORT)->port);
  wait_for_stop(address);
  return {};
}

}  // namespace curlew
