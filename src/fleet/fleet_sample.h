#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "fleet/observation.h"

// What Prometheus and the exporters both reduce to. These functions accept any input.
namespace curlew {

enum class FleetMetric : std::uint8_t {
  // Numbers of hosts, which add up.
  kHostCount,    ///< Those whose exporter answers.
  kPollerCount,  ///< With `server`.
  kWideBoundCount,
  kOutdatedCount,
  // Of one `instance`. An age is in seconds.
  kFaultAge,        ///< With `server`, `fault` and, for a delay, `direction`.
  kDelayIncrease,   ///< With the same labels.
  kUnsynchronized,  ///< With `limit`.
  kBootAge,
  kScrapeAge,  ///< It adds to the ages of the faults and of the boot.
  kDaemonDown,
  kUnreachable,
  kLastReportAge,  ///< Of the daemon of a host with one of the previous two.
};

struct FleetLabels {
  std::string instance;
  std::string site;
  std::string server;
  std::string fault;
  std::string direction;
  std::string limit;

  /// Ignores any other `name`.
  void set_label(std::string_view name, std::string value);
};

struct FleetSample {
  FleetMetric metric{};
  FleetLabels labels;
  double value = 0;
};

/// Replaces the control characters of ASCII and of UTF-8 (U+0080 to U+009F) with '?', so that text
/// from a response cannot add a line or drive a terminal.
[[nodiscard]] std::string replace_control_characters(std::string_view text);

/// Converts the Prometheus text format of one exporter. Its own label `site` precedes `host.site`.
[[nodiscard]] Result<std::vector<FleetSample>> parse_exporter_text(std::string_view text,
                                                                   const ObservedHost& host);

/// How much of the error of a response an error message repeats.
enum class ErrorDetail : std::uint8_t { kText, kType };

/// Converts the body of a response of Prometheus to an instant query that gives a vector. A
/// response with a warning is an error, because it may be incomplete.
[[nodiscard]] Result<std::vector<FleetSample>> parse_query_response(std::string_view body,
                                                                    FleetMetric metric,
                                                                    ErrorDetail error_detail);

/// The ages in `samples` are as of `time`, or of their scrape. A host whose last scrape is over 2
/// minutes old is unreachable, and its other samples are ignored.
[[nodiscard]] FleetObservation make_observation(std::span<const FleetSample> samples,
                                                UnixTime time);

}  // namespace curlew
