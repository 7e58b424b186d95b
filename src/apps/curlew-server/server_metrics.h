#pragma once

#include <string>

#include "ntp/server_responder.h"
#include "platform/metrics/metric_list.h"
#include "server/server_settings.h"

namespace curlew {

/// Returns "answered=N malformed=N ...".
[[nodiscard]] std::string format_statistics(const ServerStatistics& statistics);

void add_server_metrics(const ServerStatistics& statistics, const ReferenceReading& reading,
                        MetricList& list);

}  // namespace curlew
