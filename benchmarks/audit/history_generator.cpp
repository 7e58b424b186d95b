#include <random>

#include "cli/command.h"
#include "history/history_recorder.h"
#include "history/history_writer.h"
#include "support/test_page.h"

namespace curlew {
namespace {

constexpr std::uint64_t kTicksPerSecond = 1'000'000'000;
// An fsync for each block, as in the daemon, would take minutes.
constexpr std::size_t kWriteSize = std::size_t{1} << 20;

constexpr std::uint64_t kMaxHistorySize = std::uint64_t{1} << 40;

struct GeneratorOptions {
  std::filesystem::path state_directory;
  Duration duration = std::chrono::hours{1};
  bool is_noisy = false;
};

/// Records one publication and one status a second, with six servers, on a 1 GHz counter that
/// starts at 0. The bound grows from about 200 us to 202 us in each second.
Result<int> write_history(const GeneratorOptions& options) {
  ClockPage page;
  std::uint64_t counter = 0;
  PageWriter page_writer(page, {.ticks_per_second = kTicksPerSecond}, [&] { return counter; });
  const HostSettings settings{
      .servers = std::vector<ServerSettings>(6),
      .counter_identity = {std::string(32, 'a'), std::string(36, 'b'), "tsc"}};
  HostStatus status{.limit = ServiceLimit::kDistantQuorum, .tolerated_liar_count = 2};
  std::vector<std::string> addresses;
  for (std::size_t index = 0; index < settings.servers.size(); ++index) {
    status.servers.push_back({.name = fmt::format("time-{}", index),
                              .stratum = 1,
                              .reference_id = make_reference_id("GPS")});
    addresses.push_back(fmt::format("192.0.2.{}:123", 100 + index));
  }
  HistoryRecorder recorder(page, settings, "host");
  HistoryWriter writer(options.state_directory / kHistoryDirectoryName, kMaxHistorySize);
  std::mt19937_64 random(1);
  std::uniform_int_distribution<std::int64_t> draw_distance_ns(25'000, 175'000);
  std::array<std::int64_t, 2> distances_ns{200'000, 200'000};
  Bytes blocks;
  for (Duration elapsed{}; elapsed <= options.duration; elapsed += std::chrono::seconds{1}) {
    counter = elapsed.count();
    const std::int64_t time_ns = kTestEpochNs + elapsed.count();
    Publication publication = make_test_publication(counter, time_ns, time_ns % 97);
    if (options.is_noisy) {
      for (std::int64_t& distance_ns : distances_ns) {
        distance_ns = std::min(distance_ns + 2'000, draw_distance_ns(random));
      }
      publication.earliest_ns = time_ns - distances_ns[0];
      publication.latest_ns = time_ns + distances_ns[1];
    }
    page_writer.publish(publication);
    recorder.record_status(status, addresses, counter);
    recorder.record_clock_sample({{counter, counter}, time_ns, elapsed.count()});
    if (recorder.is_flush_due(counter)) {
      ByteWriter(blocks).write_bytes(recorder.take_blocks(counter, UnixTime{Duration{time_ns}}));
    }
    if (blocks.size() >= kWriteSize) {
      CURLEW_RETURN_IF_ERROR(writer.append_blocks(std::exchange(blocks, {})));
    }
  }
  CURLEW_RETURN_IF_ERROR(writer.append_blocks(blocks));
  return kExitSuccess;
}

void define_program(Command& program) {
  auto& options = program.make_options<GeneratorOptions>();
  program.add_option("DIR", options.state_directory, "State directory").set_required();
  program.add_option("--duration", options.duration, "Length of the history");
  program.add_flag(
      "--noisy", options.is_noisy,
      "Narrow each end at random times, as on a busy network; half of the bounds are within 50 us");
  program.set_action([&options] { return write_history(options); });
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  return curlew::run_program("history_generator", "Writes a history for audit and restamp.", argc,
                             argv, curlew::define_program);
}
