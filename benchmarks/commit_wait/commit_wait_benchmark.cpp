// Measures how long after its earliest possible end a commit wait returns, and its CPU time.

#include <fmt/core.h>

#include <algorithm>
#include <cstdio>
#include <exception>
#include <thread>
#include <vector>

#include "curlew/clock.h"
#include "support/temporary_directory.h"
#include "support/test_page.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr int kWaitCount = 1000;
constexpr int kCallCount = 100'000;

/// The interval has no rate error and is `width_ns` wide, so its early end is known at any counter.
bool measure_waits(TestPage& page, const Clock& clock, std::int64_t width_ns) {
  std::vector<double> overshoots_us;
  const std::int64_t start_cpu_ns = read_posix_clock_ns(CLOCK_THREAD_CPUTIME_ID);
  for (int index = 0; index < kWaitCount; ++index) {
    if (index % 100 == 0) {
      const std::uint64_t counter = clock.read_counter();
      const std::int64_t time_ns = page.get_true_time_ns(counter);
      page.get_writer().publish({.counter = counter,
                                 .time_ns = time_ns,
                                 .earliest_ns = time_ns - width_ns / 2,
                                 .latest_ns = time_ns + width_ns / 2});
      std::this_thread::sleep_for(2ms);
    }
    const std::optional<std::int64_t> timestamp_ns = clock.get_commit_timestamp();
    if (!timestamp_ns || !clock.wait_until_passed(*timestamp_ns, 1s)) {
      return false;
    }
    const std::int64_t earliest_ns = page.get_true_time_ns(clock.read_counter()) - width_ns / 2;
    overshoots_us.push_back(static_cast<double>(earliest_ns - *timestamp_ns) / 1e3);
  }
  const std::int64_t wait_cpu_ns = read_posix_clock_ns(CLOCK_THREAD_CPUTIME_ID);
  for (int index = 0; index < kCallCount; ++index) {
    std::ignore = clock.get_commit_timestamp();
  }
  const std::int64_t call_cpu_ns = read_posix_clock_ns(CLOCK_THREAD_CPUTIME_ID);
  std::ranges::sort(overshoots_us);
  fmt::print(
      "width {} us: overshoot median {:.2f} us, p99 {:.2f} us; CPU time {} us a wait, {} ns a "
      "timestamp\n",
      width_ns / 1000, overshoots_us[kWaitCount / 2], overshoots_us[kWaitCount * 99 / 100],
      (wait_cpu_ns - start_cpu_ns) / kWaitCount / 1000, (call_cpu_ns - wait_cpu_ns) / kCallCount);
  return true;
}

}  // namespace
}  // namespace curlew

int main() try {
  const curlew::TemporaryDirectory directory;
  curlew::TestPage page(directory.get_path());
  const curlew::Clock clock(directory.get_path());
  for (const std::int64_t width_ns : {50'000, 400'000, 3'000'000}) {
    if (!curlew::measure_waits(page, clock, width_ns)) {
      fmt::print(stderr, "the page has no proved interval of {} ns\n", width_ns);
      return 1;
    }
  }
  return 0;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
