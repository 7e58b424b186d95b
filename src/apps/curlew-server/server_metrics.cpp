#include "apps/curlew-server/server_metrics.h"

#include <array>
#include <utility>

#include "ntp/relay_identity.h"

namespace curlew {
namespace {

auto list_counts(const ServerStatistics& statistics) {
  return std::to_array<std::pair<const char*, std::uint64_t>>(
      {{"answered", statistics.answered_count},
       {"malformed", statistics.malformed_count},
       {"authentication_failed", statistics.authentication_failure_count},
       {"send_failed", statistics.send_failure_count},
       {"overflow", statistics.overflow_count}});
}

}  // namespace

std::string format_statistics(const ServerStatistics& statistics) {
  std::string text;
  for (const auto& [name, count] : list_counts(statistics)) {
    text += fmt::format("{}{}={}", text.empty() ? "" : " ", name, count);
  }
  return text;
}

void add_server_metrics(const ServerStatistics& statistics, const ReferenceReading& reading,
                        MetricList& list) {
  list.add_sample("ntp_server_build_info", "1 for the version of the running curlew-server.", 1,
                  {{"version", CURLEW_VERSION}});
  const bool is_synchronized = reading.leap != LeapIndicator::kUnsynchronized;
  list.add_sample("ntp_server_synchronized", "Whether clients can use the replies.",
                  is_synchronized);
  if (is_synchronized) {
    list.add_sample("ntp_server_root_dispersion_seconds", "The advertised limit on the error.",
                    reading.root_dispersion);
  }
  if (const auto relay = decode_relay_identity(reading.stratum, reading.reference_id)) {
    list.add_sample("ntp_server_relay_declared",
                    "Whether a relay's root dispersion rests on declarations.",
                    relay->rests_on_declaration);
  }
  for (const auto& [name, count] : list_counts(statistics)) {
    list.add_sample("ntp_server_packets_total", "Packets by result.", count, {{"result", name}});
  }
}

}  // namespace curlew
