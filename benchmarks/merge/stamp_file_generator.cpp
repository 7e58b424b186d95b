#include <fmt/os.h>
#include <tbb/parallel_for.h>

#include <random>

#include "cli/command.h"
#include "curlew/stamp_writer.h"

namespace curlew {
namespace {

struct GeneratorOptions {
  std::filesystem::path output_directory;
  std::uint64_t file_count = 4000;
  std::uint64_t stamp_count = 100'000'000;
  bool is_skewed = false;
  bool is_consecutive = false;
  bool omits_csv = false;
};

/// Writes the same Poisson stream of events as NAME.bin and NAME.csv.
void write_source(const GeneratorOptions& options, std::uint64_t file_index) {
  constexpr double kMeanGapNs = 500;
  const auto get_events_before = [&](std::uint64_t index) {
    const double share = static_cast<double>(index) / static_cast<double>(options.file_count);
    return std::llround(static_cast<double>(options.stamp_count) *
                        std::pow(share, options.is_skewed ? 0.1 : 1));
  };
  const std::int64_t event_count =
      get_events_before(file_index + 1) - get_events_before(file_index);
  const double duration_ns = kMeanGapNs * static_cast<double>(options.stamp_count) /
                             static_cast<double>(options.file_count);
  std::mt19937_64 random(file_index);
  std::exponential_distribution gap_ns(static_cast<double>(event_count + 1) / duration_ns);
  const std::int64_t bound_ns = std::uniform_int_distribution(150'000, 250'000)(random);

  const std::string stem = options.output_directory / fmt::format("{:05}", file_index);
  StampWriter binary;
  std::error_code error = binary.create_file(stem + ".bin", {.buffer_event_count = 16'384});
  auto text = fmt::output_file(options.omits_csv ? "/dev/null" : stem + ".csv");
  text.print("time_ns,earliest_ns,latest_ns,event_id\n");
  double elapsed_ns = options.is_consecutive ? duration_ns * static_cast<double>(file_index) : 0;
  for (std::int64_t event_id = 0; event_id < event_count; ++event_id) {
    elapsed_ns += gap_ns(random);
    const std::int64_t time_ns = 1'800'000'000'000'000'000 + std::llround(elapsed_ns);
    binary.append_stamp(Stamp{time_ns, time_ns - bound_ns, time_ns + bound_ns}, event_id);
    if (!options.omits_csv) {
      text.print("{},{},{},{}\n", time_ns, time_ns - bound_ns, time_ns + bound_ns, event_id);
    }
  }
  error = error ? error : binary.close_file();
  if (error) {
    throw std::system_error(error, stem + ".bin");
  }
}

void define_program(Command& program) {
  auto& options = program.make_options<GeneratorOptions>();
  program.add_option("DIR", options.output_directory, "Output directory").set_required();
  program.add_option("--files", options.file_count, "Number of sources");
  program.add_option("--stamps", options.stamp_count, "Total number of events");
  program.add_flag("--skewed", options.is_skewed, "Give 0.1% of the sources half of the events");
  program.add_flag("--consecutive", options.is_consecutive,
                   "Make the sources follow each other in time");
  program.add_flag("--no-csv", options.omits_csv, "Write only the binary files");
  program.set_action([&options] {
    tbb::parallel_for(std::uint64_t{0}, options.file_count,
                      [&](std::uint64_t index) { write_source(options, index); });
    return kExitSuccess;
  });
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  return curlew::run_program("stamp_file_generator", "Writes inputs for the merge benchmark.", argc,
                             argv, curlew::define_program);
}
