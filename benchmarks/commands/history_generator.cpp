#include "audit/history_files.h"
#include "audit/history_recorder.h"
#include "cli/command.h"
#include "support/test_page.h"

namespace curlew {
namespace {

constexpr std::uint64_t kTicksPerSecond = 1'000'000'000;
// An fsync for each block, as in the daemon, would take minutes.
constexpr std::size_t kWriteSize = std::size_t{1} << 20;

struct GeneratorOptions {
  std::filesystem::path state_directory;
  Duration duration = std::chrono::hours{1};
};

/// Records one publication a second, on a 1 GHz counter that starts at 0.
Result<int> write_history(const GeneratorOptions& options) {
  ClockPage page;
  std::uint64_t counter = 0;
  PageWriter page_writer(page, {.ticks_per_second = kTicksPerSecond}, [&] { return counter; });
  const HostSettings settings;
  HistoryRecorder recorder(page, settings, "host");
  HistoryWriter writer(options.state_directory / kHistoryDirectoryName, kDefaultHistorySize);
  Bytes blocks;
  for (Duration elapsed{}; elapsed <= options.duration; elapsed += std::chrono::seconds{1}) {
    counter = elapsed.count();
    const std::int64_t time_ns = kTestEpochNs + elapsed.count();
    page_writer.publish(make_test_publication(counter, time_ns));
    recorder.record_page(counter);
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
  program.set_action([&options] { return write_history(options); });
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  return curlew::run_program("history_generator", "Writes a history for audit and restamp.", argc,
                             argv, curlew::define_program);
}
