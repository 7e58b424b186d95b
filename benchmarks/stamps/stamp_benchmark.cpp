// Measures reads while another process publishes 10 times a second, ten times the daemon's rate.

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <functional>
#include <latch>
#include <map>
#include <numeric>
#include <thread>

#include "client/batch_conversion.h"
#include "curlew/clock.h"
#include "curlew/stamp_writer.h"
#include "support/temporary_directory.h"
#include "support/test_page.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr int kRoundCount = 21;
constexpr std::size_t kStampsPerRun = std::size_t{1} << 20;
constexpr std::size_t kBatchSize = 1024;

class PublisherProcess {
 public:
  explicit PublisherProcess(const std::filesystem::path& runtime_directory)
      : process_id_(::fork()) {
    if (process_id_ < 0) {
      throw std::system_error(errno, std::generic_category(), "fork");
    }
    if (process_id_ == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      TestPage page(runtime_directory);
      for (std::int64_t error_ns = 1000;; error_ns = -error_ns) {
        page.publish_time(error_ns);
        std::this_thread::sleep_for(100ms);
      }
    }
  }
  PublisherProcess(const PublisherProcess&) = delete;
  PublisherProcess& operator=(const PublisherProcess&) = delete;
  ~PublisherProcess() {
    ::kill(process_id_, SIGKILL);
    ::waitpid(process_id_, nullptr, 0);
  }

 private:
  pid_t process_id_;
};

/// Forces the computation of each value.
[[gnu::always_inline]] inline void use_values(auto... values) {
  ([](auto value) { __asm__ volatile("" : : "r"(value)); }(values), ...);
}

[[gnu::always_inline]] inline void take_stamp(const Clock& clock) {
  if (const auto stamp = clock.now()) {
    use_values(stamp->time_ns, stamp->earliest_ns, stamp->latest_ns);
  }
}

constexpr auto kCallClockGettime = [] {
  timespec time;
  ::clock_gettime(CLOCK_REALTIME, &time);
};

/// Returns a function that measures nanoseconds per stamp.
template <std::size_t StampsPerCall = 1>
std::function<double()> make_timed_loop(auto take_stamps) {
  return [take_stamps] {
    const std::int64_t start_ns = read_posix_clock_ns(CLOCK_MONOTONIC);
    for (std::size_t count = 0; count < kStampsPerRun; count += StampsPerCall) {
      take_stamps();
    }
    return static_cast<double>(read_posix_clock_ns(CLOCK_MONOTONIC) - start_ns) / kStampsPerRun;
  };
}

using TimedLoops = std::vector<std::pair<std::string, std::function<double()>>>;

/// Runs the loops alternately, prints their times and returns the medians.
std::map<std::string, double> run_loops(const TimedLoops& loops) {
  std::map<std::string, std::vector<double>> times;
  for (int round = 0; round < kRoundCount; ++round) {
    for (const auto& [name, run_loop] : loops) {
      times[name].push_back(run_loop());
    }
  }
  fmt::print("Nanoseconds each, median (minimum to maximum) of {} runs:\n", kRoundCount);
  std::map<std::string, double> medians;
  for (const auto& [name, run_loop] : loops) {
    std::ranges::sort(times[name]);
    medians[name] = times[name][kRoundCount / 2];
    fmt::print("  {:28} {:6.2f} ({:.2f} to {:.2f})\n", name, medians[name], times[name].front(),
               times[name].back());
  }
  return medians;
}

void print_upper_target(std::string_view name, double value, double limit) {
  fmt::print("{}: {:.2f} (target <= {}: {})\n", name, value, limit,
             value <= limit ? "met" : "MISSED");
}

void compare_single_thread(const Clock& clock, curlew_clock* c_clock, const ClockPage& page) {
  std::vector<std::uint64_t> counters(kBatchSize);
  std::vector<Stamp> stamps(kBatchSize);
  std::vector<ClockStatus> statuses(kBatchSize);
  ClockPage private_page;
  std::uint64_t private_counter = 0;
  PageWriter writer(private_page, {}, [&] { return private_counter; });
#if defined(__x86_64__)
  const auto read_ordered_counter = [] { use_values(Tsc::read_ticks()); };
#else
  const auto read_ordered_counter = [&] { use_values(clock.read_counter()); };
#endif
  TimedLoops loops;
  loops.emplace_back("unordered counter read",
                     make_timed_loop([&] { use_values(clock.read_counter_unordered()); }));
  loops.emplace_back("ordered counter read", make_timed_loop(read_ordered_counter));
  loops.emplace_back("clock_gettime", make_timed_loop(kCallClockGettime));
  loops.emplace_back("Clock::now", make_timed_loop([&] { take_stamp(clock); }));
  loops.emplace_back("curlew_now", make_timed_loop([&] { curlew_now(c_clock, stamps.data()); }));
  loops.emplace_back("Clock::read", make_timed_loop([&] { use_values(clock.read().time_ns); }));
  loops.emplace_back("capture and convert", make_timed_loop<kBatchSize>([&] {
                       std::ranges::generate(counters,
                                             [&] { return clock.read_counter_unordered(); });
                       clock.convert_counters(counters, stamps, statuses);
                     }));
  for (const ConversionKernel& kernel : get_supported_kernels()) {
    loops.emplace_back(fmt::format("convert, {}", kernel.name), make_timed_loop<kBatchSize>([&] {
                         convert_past_counters(page, counters, stamps.data(), statuses.data(),
                                               kernel);
                       }));
  }
  const std::string fastest_kernel = loops.back().first;
  loops.emplace_back(
      "publish", make_timed_loop([&] {
        const auto time_ns = static_cast<std::int64_t>(private_counter += 1'000'000'001);
        writer.publish(make_test_publication(private_counter, time_ns, time_ns % 64));
      }));

  std::map<std::string, double> ns = run_loops(loops);
  print_upper_target("Clock::now over an ordered counter read",
                     ns["Clock::now"] / ns["ordered counter read"], 1.3);
  print_upper_target("Clock::now over clock_gettime", ns["Clock::now"] / ns["clock_gettime"], 1);
  print_upper_target("curlew_now minus Clock::now, ns", ns["curlew_now"] - ns["Clock::now"], 3);
  print_upper_target("Batch conversion, ns per stamp", ns[fastest_kernel], 1);
  print_upper_target("Capture and conversion over clock_gettime",
                     ns["capture and convert"] / ns["clock_gettime"], 0.5);
}

/// The writer's buffer holds one run, so the calling thread never waits for the other threads.
void compare_appends(const Clock& clock, const curlew_clock* c_clock) {
  const TemporaryDirectory directory;
  StampWriter writer;
  curlew_stamp_file* c_writer = nullptr;
  if (writer.create_file(directory.get_path() / "cpp") ||
      curlew_create_stamp_file((directory.get_path() / "c").c_str(), &c_writer) != 0) {
    throw std::runtime_error("cannot create the stamp files");
  }
  std::uint64_t event_id = 0;
  TimedLoops loops;
  const auto add_loop = [&](const char* name, auto call) {
    loops.emplace_back(name, [&writer, c_writer, run_loop = make_timed_loop(call)] {
      const double time_ns = run_loop();
      if (writer.flush_file() || curlew_flush_stamp_file(c_writer) != 0) {
        throw std::runtime_error("cannot write the stamp files");
      }
      return time_ns;
    });
  };
  add_loop("clock_gettime", kCallClockGettime);
  add_loop("append_event", [&] { writer.append_event(clock, ++event_id); });
  add_loop("curlew_append_event", [&] { curlew_append_event(c_writer, c_clock, ++event_id); });
  add_loop("append_event, unordered",
           [&] { writer.append_event(clock, ++event_id, clock.read_counter_unordered()); });
  add_loop("append_stamp of now", [&] { writer.append_stamp(clock.now(), ++event_id); });
  std::map<std::string, double> ns = run_loops(loops);
  curlew_close_stamp_file(c_writer);
  for (const std::string name :
       {"append_event", "curlew_append_event", "append_event, unordered"}) {
    print_upper_target(name + " over clock_gettime", ns[name] / ns["clock_gettime"], 0.9);
  }
}

/// Returns the total stamps per nanosecond of `thread_count` simultaneous threads.
double measure_throughput(const Clock& clock, unsigned thread_count) {
  std::vector<double> rates(thread_count);
  std::latch start(thread_count);
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (double& rate : rates) {
    threads.emplace_back([&] {
      start.arrive_and_wait();
      std::array<double, kRoundCount> times{};
      std::ranges::generate(times, make_timed_loop([&] { take_stamp(clock); }));
      rate = kRoundCount / std::reduce(times.begin(), times.end());
    });
  }
  threads.clear();
  return std::reduce(rates.begin(), rates.end());
}

void report_scaling(const Clock& clock) {
  const unsigned core_count = std::thread::hardware_concurrency();
  const double single_rate = measure_throughput(clock, 1);
  for (const unsigned thread_count : {(core_count + 3) / 4, core_count}) {
    const double rate = measure_throughput(clock, thread_count);
    fmt::print("{} threads: {:.0f} million stamps/s, {:.2f} of linear scaling\n", thread_count,
               rate * 1e3, rate / single_rate / thread_count);
  }
}

/// Times single reads on another thread while `run_publishers` runs.
void report_latency(const Clock& clock, std::string_view name,
                    const std::function<void()>& run_publishers) {
  std::vector<std::uint64_t> histogram(100'000);
  std::uint64_t unanswered_count = 0;
  {
    const std::jthread reader([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        const std::int64_t start_ns = read_posix_clock_ns(CLOCK_MONOTONIC);
        unanswered_count += !clock.now();
        const std::size_t elapsed_ns = read_posix_clock_ns(CLOCK_MONOTONIC) - start_ns;
        ++histogram[std::min(elapsed_ns, histogram.size() - 1)];
      }
    });
    run_publishers();
  }
  std::inclusive_scan(histogram.begin(), histogram.end(), histogram.begin());
  const auto get_quantile = [&](double share) {
    const auto rank = static_cast<std::uint64_t>(share * static_cast<double>(histogram.back()));
    return std::ranges::lower_bound(histogram, rank) - histogram.begin();
  };
  fmt::print("  {}: p50 {} ns, p99.99 {} ns, {} of {} reads unanswered\n", name, get_quantile(0.5),
             get_quantile(0.9999), unanswered_count, histogram.back());
}

void run_benchmarks() {
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  TestPage page(path);
  page.publish_time();
  const Clock clock(path);
  const std::unique_ptr<curlew_clock, void (*)(curlew_clock*)> c_clock(curlew_open(path.c_str()),
                                                                       curlew_close);
  std::optional<PublisherProcess> publisher(path);
  compare_appends(clock, c_clock.get());
  compare_single_thread(clock, c_clock.get(), page.get_page());
  report_scaling(clock);
  fmt::print("Latency of one read plus the clock_gettime that times it:\n");
  report_latency(clock, "publisher running", [] { std::this_thread::sleep_for(2s); });
  report_latency(clock, "publisher killed 40 times", [&] {
    for (int kill_count = 0; kill_count < 40; ++kill_count) {
      publisher.emplace(path);
      std::this_thread::sleep_for(50ms);
    }
  });
}

}  // namespace
}  // namespace curlew

// NOLINTNEXTLINE(bugprone-exception-escape): the default handler prints the cause.
int main() { curlew::run_benchmarks(); }
