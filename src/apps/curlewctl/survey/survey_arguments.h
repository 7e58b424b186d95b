#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <string>
#include <string_view>

#include "common/result.h"
#include "daemon/daemon_config.h"

namespace curlew {

/// Parses the value of --slack, such as "6" or "0.5%". Refuses "0.06", which may be meant as 6%.
[[nodiscard]] Result<double> parse_slack_percent(std::string_view text);

/// Parses the values of --circuit-length, such as "b1=30km" or "b1=30km:fiber". Returns, by server
/// index, the time that light needs for the circuit.
[[nodiscard]] Result<std::map<std::size_t, Duration>> parse_circuit_delays(
    std::span<const std::string> arguments, std::span<const ServerConfig> servers);

}  // namespace curlew
