#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"
#include "server/relay_reference.h"
#include "server/system_reference.h"

namespace curlew {

/// The clock that the options select. Its functions are thread-safe.
struct ServedClock {
  ReferenceClockFactory make_reference;
  /// Returns what the server advertises now.
  std::function<ReferenceReading()> describe_clock;
  /// Returns the log message that explains unsynchronized replies, while there are any.
  std::function<std::optional<std::string>()> find_problem;
  std::string_view synchronized_message;
};

[[nodiscard]] Result<ServedClock> make_system_clock(const SystemReferenceSettings& settings);
[[nodiscard]] Result<ServedClock> make_relay_clock(const RelaySettings& settings);

}  // namespace curlew
