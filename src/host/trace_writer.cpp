#include "host/trace_writer.h"

#include "host/trace.h"

namespace curlew {

void append_trace_header(std::string& output) {
  for (const std::string_view name : kTraceColumnNames) {
    output.append(name).push_back(',');
  }
  output.back() = '\n';
}

void append_trace_exchange(std::string& output, std::string_view server_name,
                           const Exchange& exchange, std::string_view group) {
  output += "exchange,";
  append_csv_field(output, server_name);
  output += fmt::format(",{},{},{},{},{},{},{},", exchange.counter_send.time_since_epoch().count(),
                        exchange.server_receive.time_since_epoch().count(),
                        exchange.server_transmit.time_since_epoch().count(),
                        exchange.counter_receive.time_since_epoch().count(),
                        exchange.root_distance.count(), exchange.min_delays.forward.count(),
                        exchange.min_delays.reverse.count());
  append_csv_field(output, group);
  output += '\n';
}

void append_trace_query(std::string& output, CounterTime counter) {
  output += fmt::format("query,,,,,{},,,,\n", counter.time_since_epoch().count());
}

}  // namespace curlew
