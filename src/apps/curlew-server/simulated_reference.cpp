#include "apps/curlew-server/simulated_reference.h"

#include "bench/sim/scenario_file.h"
#include "bench/sim/server_model.h"

namespace curlew {
namespace {

class SimulatedReference final : public ReferenceClock {
 public:
  SimulatedReference(sim::Scenario scenario, std::size_t server_index)
      : scenario_(std::move(scenario)) {
    for (std::size_t host_index = 0; host_index < scenario_.get_host_count(); ++host_index) {
      models_.emplace_back(scenario_, host_index, server_index);
    }
  }

  std::optional<ReferenceReading> read_reference(const RequestTiming& timing) override {
    const WireEnvelope& envelope = *timing.envelope;
    const sim::ScenarioTime dequeue_time{envelope.wire_time};
    if (envelope.host_index >= models_.size() ||
        !sim::TimeSpan{{}, scenario_.duration}.contains_time(dequeue_time)) {
      return std::nullopt;
    }
    const sim::ServerResponse response = models_[envelope.host_index].draw_response(
        {dequeue_time, dequeue_time + timing.get_residence_time()},
        {Duration{envelope.context[0]}, Duration{envelope.context[1]}});
    return response.is_down ? std::nullopt : std::optional(sim::to_reference_reading(response));
  }

 private:
  sim::Scenario scenario_;
  /// By host index.
  std::vector<sim::ServerModel> models_;
};

}  // namespace

Result<ReferenceClockFactory> load_simulated_reference(const std::filesystem::path& scenario_path,
                                                       std::size_t server_index) {
  CURLEW_ASSIGN_OR_RETURN(const sim::Scenario scenario, sim::load_scenario(scenario_path));
  if (server_index >= scenario.servers.size()) {
    return make_input_error("--server-index must be less than {}, got {}", scenario.servers.size(),
                            server_index);
  }
  return [=] { return std::make_unique<SimulatedReference>(scenario, server_index); };
}

}  // namespace curlew
