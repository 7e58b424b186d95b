#pragma once

#include <string>

#include "apps/curlewctl/status/service_snapshot.h"
#include "platform/metrics/metric_list.h"

namespace curlew {

// The output of the curlewctl subcommands of the same names.

[[nodiscard]] std::string format_now_text(const ServiceSnapshot& snapshot);
[[nodiscard]] std::string format_status_text(const ServiceSnapshot& snapshot);
[[nodiscard]] std::string format_sources_text(const ServiceSnapshot& snapshot);

[[nodiscard]] std::string format_now_json(const ServiceSnapshot& snapshot);
[[nodiscard]] std::string format_status_json(const ServiceSnapshot& snapshot);
[[nodiscard]] std::string format_sources_json(const ServiceSnapshot& snapshot);

/// An unknown value has no sample, except the error bound, which is +Inf so that comparisons with
/// a threshold still alert.
void add_snapshot_metrics(const ServiceSnapshot& snapshot, MetricList& list);

}  // namespace curlew
