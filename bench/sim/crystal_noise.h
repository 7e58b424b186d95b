#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "bench/sim/random_process.h"
#include "bench/sim/scenario.h"

namespace curlew::sim {

/// The irregular terms of one host's frequency error: flicker noise, jumps, activity dips and
/// heating by the host's load.
class CrystalNoise {
 public:
  /// Whether any term is nonzero.
  [[nodiscard]] static bool is_enabled(const OscillatorSettings& settings);

  CrystalNoise(const Scenario& scenario, std::size_t host_index);

  /// Returns the sum of the terms. Call it once for each whole second, in order from 0.
  double draw_error_ppm(ScenarioTime time);

 private:
  [[nodiscard]] double compute_dips_ppm(ScenarioTime time) const;

  const OscillatorSettings* settings_;
  Random random_;
  ColoredNoise flicker_;
  ChangeProcess jumps_;
  ChangeProcess dips_;
  Random dip_depths_;
  HostLoad load_;
  std::int64_t next_jump_index_;
  double jump_total_ppm_ = 0;
  double load_step_ppm_;
  /// The share of the remaining load response that one second completes.
  double load_gain_;
  double lagged_load_ = 0;
};

}  // namespace curlew::sim
