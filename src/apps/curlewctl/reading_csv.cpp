#include "apps/curlewctl/reading_csv.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <array>

#include "stream/decimal_digits.h"

namespace curlew {

void print_reading_header(std::string_view extra_fields) {
  fmt::print("{}{}\n", fmt::join(kReadingColumns, ","), extra_fields);
}

void append_reading_row(std::string& text, std::string_view counter, const Reading& reading,
                        std::string_view extra_fields) {
  text.append(counter).append(1, ',').append(get_status_name(reading.status));
  if (reading.has_time()) {
    // Five numbers take at most 24 characters each. A pointer needs no check for each character.
    std::array<char, 128> fields;
    char* end = fields.data();
    TimeFormatter formatter;
    for (const std::int64_t time_ns : {reading.time_ns, reading.earliest_ns, reading.latest_ns}) {
      *end++ = ',';
      end = formatter.write_time(end, time_ns);
    }
    end = fmt::format_to(end, FMT_COMPILE(",{},{}"), reading.rate_ppb, reading.rate_bound_ppb);
    text.append(fields.data(), end - fields.data());
  } else {
    text.append(",,,,,");
  }
  text.append(extra_fields) += '\n';
}

}  // namespace curlew
