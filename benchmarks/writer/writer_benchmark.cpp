#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <fstream>
#include <random>
#include <sstream>
#include <thread>

#include "cli/command.h"
#include "common/units.h"
#include "curlew/stamp_writer.h"
#include "support/stamp_file_codec.h"

namespace {

using namespace std::chrono_literals;

/// If set, the next write(2) of the library stalls for one second.
std::atomic<bool> is_stall_requested = false;

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" ssize_t __real_write(int descriptor, const void* bytes, size_t size);
extern "C" [[gnu::used]] ssize_t __wrap_write(int descriptor, const void* bytes, size_t size) {
  if (is_stall_requested.exchange(false)) {
    std::this_thread::sleep_for(1s);
  }
  return __real_write(descriptor, bytes, size);
}
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)

namespace curlew {
namespace {

using std::chrono::steady_clock;

constexpr Duration kFullRateInterval = 500ns;

struct WriterBenchmarkOptions {
  std::filesystem::path output_directory;
  Duration duration = 60s;
};

Stamp make_stamp(steady_clock::time_point time) {
  const std::int64_t time_ns = time.time_since_epoch().count();
  return {time_ns, time_ns - 200'000, time_ns + 200'000};
}

steady_clock::time_point spin_until(steady_clock::time_point deadline) {
  auto now = steady_clock::now();
  while (now < deadline) {
    now = steady_clock::now();
  }
  return now;
}

std::string read_contents(const std::filesystem::path& path) {
  std::ostringstream contents;
  contents << std::ifstream(path).rdbuf();
  return contents.str();
}

std::uint64_t count_events(const std::filesystem::path& path) {
  using namespace stamp_format;
  const std::string contents = read_contents(path);
  const auto bytes = std::as_bytes(std::span(contents));
  FileHeader header;
  if (decode_file_header(bytes, header) != DecodeStatus::kOk) {
    return 0;
  }
  const BlockSearch search(header, bytes.size(), [&](std::uint64_t offset, std::size_t size) {
    return bytes.subspan(offset, size);
  });
  return search.find_last_block().value_or(LocatedBlock{}).header.totals.event_count;
}

/// Returns the shortest time of several that decoding takes for each event.
Result<double> measure_decoding_ns(const std::string& contents) {
  using namespace stamp_format;
  const DecodedFile file = decode_file(contents);
  PayloadDecoder decoder;
  OpenBlock block;
  std::vector<RecordedEvent> events(kMaxBlockEventCount);
  auto min_elapsed = steady_clock::duration::max();
  for (int round = 0; round < 20; ++round) {
    const auto start_time = steady_clock::now();
    for (const auto& [offset, header] : file.blocks) {
      const auto payload = std::as_bytes(std::span(contents)).subspan(offset + sizeof header);
      if (decoder.open_block(header, payload, block) != DecodeStatus::kOk ||
          decoder.decode_next(block, std::span(events).first(header.event_count)) !=
              DecodeStatus::kOk) {
        return make_failure("the block at offset {} does not decode", offset);
      }
    }
    min_elapsed = std::min(min_elapsed, steady_clock::now() - start_time);
  }
  return static_cast<double>(min_elapsed.count()) / static_cast<double>(file.events.size());
}

/// Writes Poisson events in real time. The ends of their intervals diverge at 2 ppm and are rounded
/// separately, as a clock page's are.
Result<> measure_size(const WriterBenchmarkOptions& options, double events_per_second,
                      bool has_random_ids) {
  constexpr double kDurationNs = 2e9;
  const std::filesystem::path path = options.output_directory / "size.stamps";
  StampWriter writer;
  std::error_code error = writer.create_file(path);
  std::mt19937_64 random(std::random_device{}());
  std::exponential_distribution<double> gap_ns(events_per_second / 1e9);
  const auto start_time = steady_clock::now();
  std::uint64_t event_count = 0;
  for (double elapsed_ns = 0; elapsed_ns < kDurationNs; elapsed_ns += gap_ns(random)) {
    const auto evaluate_line = [&](std::int64_t offset_ns, double slope) {
      return 1'800'000'000'000'000'000 + offset_ns + std::llround(elapsed_ns * slope);
    };
    spin_until(start_time + std::chrono::nanoseconds{std::llround(elapsed_ns)});
    writer.append_stamp(Stamp{evaluate_line(0, 1), evaluate_line(-30'000, 1 - 2e-6),
                              evaluate_line(30'000, 1 + 2e-6)},
                        has_random_ids ? random() : event_count);
    ++event_count;
  }
  if (error = error ? error : writer.close_file(); error) {
    return make_failure("cannot write {}: {}", path.string(), error.message());
  }
  const std::string contents = read_contents(path);
  std::filesystem::remove(path);
  return measure_decoding_ns(contents).map([&](double decoding_ns) {
    fmt::print("{} events a second with {} IDs: {:.2f} bytes, and {:.1f} ns to decode, each\n",
               events_per_second, has_random_ids ? "random" : "consecutive",
               static_cast<double>(contents.size()) / static_cast<double>(event_count),
               decoding_ns);
  });
}

Result<> measure_latency(const WriterBenchmarkOptions& options) {
  const std::filesystem::path path = options.output_directory / "latency.stamps";
  std::vector<float> latencies_ns(options.duration / kFullRateInterval + 1, 1);
  StampWriter writer;
  if (const std::error_code error = writer.create_file(path)) {
    return make_failure("cannot create {}: {}", path.string(), error.message());
  }
  rusage before{};
  rusage after{};
  ::getrusage(RUSAGE_THREAD, &before);
  const auto start_time = steady_clock::now();
  for (std::int64_t index = 0; index < std::ssize(latencies_ns); ++index) {
    if (index == std::ssize(latencies_ns) / 2) {
      is_stall_requested = true;
    }
    const auto time = spin_until(start_time + index * kFullRateInterval);
    writer.append_stamp(make_stamp(time), index);
    latencies_ns[index] = static_cast<float>((steady_clock::now() - time).count());
  }
  ::getrusage(RUSAGE_THREAD, &after);
  const std::error_code error = writer.close_file();
  const auto find_quantile = [&](double share) {
    const auto element =
        latencies_ns.begin() + std::llround(share * static_cast<double>(latencies_ns.size() - 1));
    std::ranges::nth_element(latencies_ns, element);
    return *element;
  };
  fmt::print("{} events at 2 million a second, with a disk stall of 1 s: {} lost, close: {}\n",
             latencies_ns.size(), latencies_ns.size() - count_events(path), error.message());
  fmt::print(
      "  append_stamp and a clock read, ns: p50 {}, p99 {}, p99.99 {} (target < 2000), max {}\n",
      find_quantile(0.5), find_quantile(0.99), find_quantile(0.9999), find_quantile(1));
  fmt::print("  the capture thread blocked {} times and had {} page faults\n",
             after.ru_nvcsw - before.ru_nvcsw, after.ru_minflt - before.ru_minflt);
  std::filesystem::remove(path);
  return {};
}

[[noreturn]] void append_until_killed(const std::filesystem::path& path, Duration interval,
                                      std::atomic<std::uint64_t>& accepted_count) {
  StampWriter writer;
  std::error_code error = writer.create_file(path);
  for (auto time = steady_clock::now(); !error; time += interval) {
    error = writer.append_stamp(make_stamp(spin_until(time)), 0);
    ++accepted_count;
  }
  ::_exit(kExitFailure);
}

Result<> measure_loss(const WriterBenchmarkOptions& options, Duration interval) {
  constexpr int kKillCount = 20;
  const std::filesystem::path path = options.output_directory / "killed.stamps";
  void* const page = ::mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  std::minstd_rand random;
  std::int64_t max_lost_count = 0;
  for (int kill_index = 0; kill_index < kKillCount; ++kill_index) {
    auto& accepted_count = *new (page) std::atomic<std::uint64_t>(0);
    const pid_t child = ::fork();
    if (child < 0) {
      return make_errno_failure("cannot fork");
    }
    if (child == 0) {
      append_until_killed(path, interval, accepted_count);
    }
    std::this_thread::sleep_for(100ms + random() % 500 * 1ms);
    ::kill(child, SIGKILL);
    if (int status = 0; ::waitpid(child, &status, 0) != child || !WIFSIGNALED(status)) {
      return make_failure("cannot write {}", path.string());
    }
    max_lost_count =
        std::max(max_lost_count, static_cast<std::int64_t>(accepted_count - count_events(path)));
    std::filesystem::remove(path);
  }
  fmt::print("{} kills at {} events a second lost at most {} ms (target <= 100)\n", kKillCount,
             1s / interval, max_lost_count * interval / 1ms);
  return {};
}

void define_program(Command& program) {
  auto& options = program.make_options<WriterBenchmarkOptions>();
  program.add_option("DIR", options.output_directory, "Output directory").set_required();
  program.add_option("--duration", options.duration, "Duration of the latency measurement");
  program.set_action([&options]() -> Result<int> {
    CURLEW_RETURN_IF_ERROR(measure_size(options, 2e6, /*has_random_ids=*/true));
    for (const double events_per_second : {2e6, 2e4, 2e3, 2e2, 2e1}) {
      CURLEW_RETURN_IF_ERROR(measure_size(options, events_per_second, /*has_random_ids=*/false));
    }
    CURLEW_RETURN_IF_ERROR(measure_latency(options));
    CURLEW_RETURN_IF_ERROR(measure_loss(options, 10ms));
    CURLEW_RETURN_IF_ERROR(measure_loss(options, kFullRateInterval));
    return kExitSuccess;
  });
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  return curlew::run_program("writer_benchmark", "Measures StampWriter's files, latency and loss.",
                             argc, argv, curlew::define_program);
}
