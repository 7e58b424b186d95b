#pragma once

#include <array>
#include <string>
#include <string_view>

#include "curlew/reading.h"

// The CSV output of the replay and restamp commands.
namespace curlew {

inline constexpr auto kReadingColumns = std::to_array<std::string_view>(
    {"counter", "status", "time_ns", "earliest_ns", "latest_ns", "rate_ppb", "rate_bound_ppb"});

/// `extra_fields` has a comma before each CSV field, here and below.
void print_reading_header(std::string_view extra_fields = {});

/// `counter` replaces the counter value of `reading`.
void append_reading_row(std::string& text, std::string_view counter, const Reading& reading,
                        std::string_view extra_fields = {});

}  // namespace curlew
