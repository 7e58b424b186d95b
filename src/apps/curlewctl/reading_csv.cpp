#include "apps/curlewctl/reading_csv.h"

#include <fmt/compile.h>
#include <fmt/format.h>

namespace curlew {

void print_reading_header(std::string_view extra_fields) {
  fmt::print("{}{}\n", fmt::join(kReadingColumns, ","), extra_fields);
}

void append_reading_row(std::string& text, std::string_view counter, const Reading& reading,
                        std::string_view extra_fields) {
  fmt::memory_buffer row;
  fmt::format_to(fmt::appender(row), FMT_COMPILE("{},{}"), counter,
                 get_status_name(reading.status));
  if (reading.has_time()) {
    fmt::format_to(fmt::appender(row), FMT_COMPILE(",{},{},{},{},{}"), reading.time_ns,
                   reading.earliest_ns, reading.latest_ns, reading.rate_ppb,
                   reading.rate_bound_ppb);
  } else {
    row.append(std::string_view(",,,,,"));
  }
  text.append(row.data(), row.size()).append(extra_fields) += '\n';
}

}  // namespace curlew
