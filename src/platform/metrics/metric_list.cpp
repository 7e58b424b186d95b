#include "platform/metrics/metric_list.h"

#include <prometheus/exposer.h>
#include <prometheus/text_serializer.h>

#include <algorithm>

namespace curlew {
namespace {

using prometheus::MetricFamily;
using prometheus::MetricType;

class MetricCollector final : public prometheus::Collectable {
 public:
  explicit MetricCollector(MetricSource source) : source_(std::move(source)) {}

  std::vector<MetricFamily> Collect() const override {
    MetricList list;
    source_(list);
    return list.take_families();
  }

 private:
  MetricSource source_;
};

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
  metric.counter.value = metric.gauge.value = *value.get_number();
}

std::string format_metric_list(const MetricSource& source) {
  return prometheus::TextSerializer().Serialize(MetricCollector(source).Collect());
}

Result<> serve_metric_list(const MetricSource& source, SocketAddress address,
                           const std::function<void(const SocketAddress&)>& wait_for_stop) {
  const auto collector = std::make_shared<MetricCollector>(source);
  try {
    prometheus::Exposer exposer(address.to_string());
    exposer.RegisterCollectable(collector);
    address.set_port(static_cast<std::uint16_t>(exposer.GetListeningPorts().at(0)));
    wait_for_stop(address);
  } catch (const std::exception& error) {
    return make_failure("cannot listen on {}: {}", address.to_string(), error.what());
  }
  return {};
}

}  // namespace curlew
