#pragma once

#include <prometheus/metric_family.h>

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/units.h"
#include "platform/udp/socket_address.h"

namespace curlew {

/// A number in the unit of its metric, or no number.
class SampleValue {
 public:
  template <typename Number>
  requires std::is_arithmetic_v<Number> SampleValue(Number number)
      : value_(static_cast<double>(number)) {}
  SampleValue(Duration duration) : value_(to_seconds(duration)) {}
  SampleValue(Rate rate) : value_(rate.ppb) {}
  template <typename Value>
  SampleValue(const std::optional<Value>& value)
      : value_(value ? SampleValue(*value).value_ : std::nullopt) {}

  [[nodiscard]] std::optional<double> get_number() const { return value_; }

 private:
  std::optional<double> value_;
};

class MetricList {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  /// `name` gets the prefix "curlew_". A name that ends in "_total" is a counter, and any other a
  /// gauge.
  void add_sample(std::string_view name, std::string_view help, SampleValue value,
                  Labels labels = {});

  /// Adds a label to every later sample.
  void add_common_label(std::string name, std::string value) {
    common_labels_.push_back({std::move(name), std::move(value)});
  }

  [[nodiscard]] std::vector<prometheus::MetricFamily> take_families() {
    return std::move(families_);
  }

 private:
  Labels common_labels_;
  std::vector<prometheus::MetricFamily> families_;
};

/// Adds the current samples. Several threads may call it at once.
using MetricSource = std::function<void(MetricList&)>;

/// Returns the samples in the Prometheus text format.
[[nodiscard]] std::string format_metric_list(const MetricSource& source);

/// Serves the samples over HTTP at /metrics until `wait_for_stop`, which receives the bound
/// address, returns.
[[nodiscard]] Result<> serve_metric_list(
    const MetricSource& source, SocketAddress address,
    const std::function<void(const SocketAddress&)>& wait_for_stop);

}  // namespace curlew
