#pragma once

#include <string>
#include <string_view>

#include "estimator/exchange.h"

namespace curlew {

/// Each function appends one line of the trace format of docs/reference/replay.md to `output`.
void append_trace_header(std::string& output);
void append_trace_exchange(std::string& output, std::string_view server_name,
                           const Exchange& exchange, std::string_view group = {});
void append_trace_query(std::string& output, CounterTime counter);

}  // namespace curlew
