#pragma once

#include <filesystem>
#include <optional>

#include "bench/compare/chrony_tracking.h"
#include "bench/compare/compared_host.h"

namespace curlew {

struct ChronyPrograms {
  std::filesystem::path chronyd;
  std::filesystem::path chronyc;
};

/// Looks for sbin/chronyd and bin/chronyc under `prefix`. Without one, it tries /usr/local, /usr
/// and the tools directory of a build tree.
[[nodiscard]] Result<ChronyPrograms> find_chrony_programs(
    const std::optional<std::filesystem::path>& prefix);

/// Runs an unmodified `chronyd -x` and probes it through chronyc. An answer with a bound over 1 ms
/// counts as unsynchronized, as Curlew's does.
class ChronyHost final : public ComparedHost {
 public:
  ChronyHost(RunContext& run_context, std::size_t index, HostEnvironment host_environment,
             const HostFrame& host_frame, ChronyPrograms programs, bool is_tuned);

 private:
  Result<> start_daemon() override;
  Result<std::optional<Probe>> take_probe() override;

  [[nodiscard]] std::string format_configuration() const;
  [[nodiscard]] Rate get_max_clock_error() const;
  [[nodiscard]] Result<> update_tracking();

  ChronyPrograms programs_;
  bool is_tuned_;
  std::filesystem::path socket_path_;
  ChildProcess chronyc_;
  ChronyTracking tracking_;
  sim::ScenarioTime tracking_time_{};
};

}  // namespace curlew
