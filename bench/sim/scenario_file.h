#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "bench/sim/scenario.h"
#include "common/byte_stream.h"
#include "common/result.h"

namespace curlew::sim {

/// Parses and validates a scenario. An error names `file_name`, the line and the key.
[[nodiscard]] Result<Scenario> parse_scenario(std::string_view text, std::string_view file_name);

/// Also reads the recorded delays of the links, which parse_scenario() does not.
[[nodiscard]] Result<Scenario> load_scenario(const std::filesystem::path& path);

/// Returns TOML that parse_scenario() reads back as the same scenario.
[[nodiscard]] std::string format_scenario(const Scenario& scenario);

/// Writes the contents of the links' recordings, of which that TOML has only the paths.
void write_recordings(const Scenario& scenario, ByteWriter& writer);

/// Returns the value of the event's `kind` key.
[[nodiscard]] std::string_view get_kind_name(const Event& event);

/// Returns the event's own keys and selectors on one line, for people.
[[nodiscard]] std::string format_event_details(const Scenario& scenario, const Event& event);

}  // namespace curlew::sim
