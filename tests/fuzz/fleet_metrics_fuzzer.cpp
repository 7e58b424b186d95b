#include "common/byte_stream.h"
#include "fleet/fleet_sample.h"
#include "fleet/incident_report.h"
#include "fuzz/require_invariant.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace curlew;
  const std::string_view text = view_as_text(ByteView{data, size});
  std::vector<FleetSample> samples;
  const auto add_samples = [&samples](const Result<std::vector<FleetSample>>& result) {
    if (result) {
      samples.insert(samples.end(), result->begin(), result->end());
    }
  };
  add_samples(parse_exporter_text(text, {"first", "a"}));
  add_samples(parse_exporter_text(text.substr(size / 2), {"second", "b"}));
  for (unsigned metric = 0; metric <= static_cast<unsigned>(FleetMetric::kLastReportAge);
       ++metric) {
    add_samples(parse_query_response(text, static_cast<FleetMetric>(metric), ErrorDetail::kText));
  }
  const FleetObservation observation =
      make_observation(samples, UnixTime{std::chrono::seconds{1'800'000'000}});
  const IncidentGrouping grouping = group_incidents(observation);
  require_invariant(Json::accept(format_incident_json(observation, grouping)));
  require_invariant(format_incident_text(observation, grouping, 2).find('\x1b') ==
                    std::string::npos);
  return 0;
}
