#include <malloc.h>

#include <algorithm>
#include <array>

#include "bench/sim/scenario_file.h"
#include "bench/simulate/simulation.h"
#include "cli/command.h"

namespace curlew {
namespace {

constexpr std::size_t kDayCount = 30;
// By then every window of the estimator has filled.
constexpr std::size_t kReferenceDayCount = 3;
// A leak of one byte in 200 exchanges would exceed this.
constexpr std::int64_t kMaxGrowthBytes = 65536;

/// Records the peak heap size of each simulated day.
class HeapObserver final : public SimulationObserver {
 public:
  void handle_exchange(const Exchange& exchange) override {
    constexpr std::uint64_t kExchangesPerSample = 100;
    if (exchange_count == 0) {
      start_counter_ = exchange.counter_send;
    }
    if (exchange_count++ % kExchangesPerSample == 0) {
      const std::size_t day = (exchange.counter_receive - start_counter_) / std::chrono::days{1};
      const struct mallinfo2 heap = ::mallinfo2();
      std::int64_t& peak = peak_bytes[std::min(day, kDayCount - 1)];
      peak = std::max(peak, static_cast<std::int64_t>(heap.uordblks + heap.hblkhd));
    }
  }

  std::uint64_t exchange_count = 0;
  std::array<std::int64_t, kDayCount> peak_bytes{};

 private:
  CounterTime start_counter_;
};

Result<int> measure_heap(const std::filesystem::path& scenario_path) {
  CURLEW_ASSIGN_OR_RETURN(sim::Scenario scenario, sim::load_scenario(scenario_path));
  const Duration period = std::exchange(scenario.duration, std::chrono::days{kDayCount});
  // Probes of the warmup are not scored, so the scorer's memory stays out of the measurement.
  scenario.warmup = scenario.duration - std::chrono::seconds{1};
  for (sim::Event& event : scenario.events) {
    event.every = period;
    event.count = scenario.duration / period;
  }
  HeapObserver observer;
  std::ignore = run_warmup(
      scenario, {.hosts = sim::HostRange{}, .thread_count = 1, .observers = {{0, &observer}}});

  const std::int64_t early_peak =
      std::ranges::max(std::span(observer.peak_bytes).first(kReferenceDayCount));
  const std::int64_t growth = std::ranges::max(observer.peak_bytes) - early_peak;
  if (observer.peak_bytes.back() == 0) {
    return make_failure("the host made no exchange on day {}", kDayCount);
  }
  fmt::print(
      "Heap of a simulated host: {} bytes by day {}, {} more by day {}, {} exchanges (target <= "
      "{}: {})\n",
      early_peak, kReferenceDayCount, growth, kDayCount, observer.exchange_count, kMaxGrowthBytes,
      growth <= kMaxGrowthBytes ? "met" : "MISSED");
  return kExitSuccess;
}

void define_program(Command& program) {
  auto& path = program.make_options<std::filesystem::path>();
  program.add_option("SCENARIO", path, "Scenario without restarts, whose faults are repeated")
      .set_required();
  program.set_action([&path] { return measure_heap(path); });
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  return curlew::run_program("host_longevity_benchmark",
                             "Measures one host's heap over 30 simulated days.", argc, argv,
                             curlew::define_program);
}
