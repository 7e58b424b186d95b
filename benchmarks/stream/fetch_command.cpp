#include <ctime>
#include <numeric>

#include "apps/curlewctl/credential_options.h"
#include "common/text.h"
#include "common/units.h"
#include "stamp_source/source_set.h"
#include "workload.h"

namespace curlew {
namespace {

struct FetchOptions {
  std::filesystem::path sources_path;
  SourceSetOptions sources;
  Duration slice_length = std::chrono::milliseconds{500};
  Duration duration = std::chrono::seconds{10};
};

/// Prints the process's CPU time in `action`, which returns its number of bytes.
Result<> measure_phase(std::string_view name, std::size_t request_count, const auto& action) {
  const std::clock_t start = std::clock();
  CURLEW_ASSIGN_OR_RETURN(const std::uint64_t byte_count, action());
  const double seconds = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  fmt::print("{}: {} requests, {:.1f} MB, {:.3f} s of CPU time, {:.1f} us each\n", name,
             request_count, static_cast<double>(byte_count) / 1e6, seconds,
             seconds * 1e6 / static_cast<double>(request_count));
  return {};
}

Result<int> fetch_slices(const FetchOptions& options, const WorkloadOptions& workload) {
  CURLEW_ASSIGN_OR_RETURN(const std::string text, read_text_file(options.sources_path, 1 << 24));
  std::vector<std::string> locations;
  for (const std::string_view line : split_lines(text)) {
    locations.emplace_back(line.substr(line.find(' ') + 1));
  }
  CURLEW_ASSIGN_OR_RETURN(const auto sources, SourceSet::create(locations, options.sources));
  std::vector<std::size_t> indexes(locations.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes{10};
  std::vector<Result<SourceListing>> listings;
  std::vector<RangeRequest> requests;
  StreamInterval interval{workload.start_ns, workload.start_ns};
  const auto list_ranges = [&]() -> Result<std::uint64_t> {
    listings = sources->list_sources(indexes, interval, {}, deadline);
    requests.clear();
    for (const std::size_t index : indexes) {
      CURLEW_RETURN_IF_ERROR(listings[index]);
      for (const ListedRange& range : listings[index]->ranges) {
        requests.push_back({index, &range});
      }
    }
    return 0;
  };
  const auto fetch_ranges = [&]() -> Result<std::uint64_t> {
    std::uint64_t byte_count = 0;
    for (const auto& bytes : sources->fetch_ranges(requests, SIZE_MAX, deadline).results) {
      CURLEW_RETURN_IF_ERROR(bytes);
      byte_count += bytes->size();
    }
    return byte_count;
  };
  CURLEW_RETURN_IF_ERROR(measure_phase("connections", indexes.size(), list_ranges));
  CURLEW_RETURN_IF_ERROR(measure_phase("listings", indexes.size(), list_ranges));
  while (interval.end_ns < workload.start_ns + options.duration.count()) {
    interval = {interval.end_ns, interval.end_ns + options.slice_length.count()};
    CURLEW_RETURN_IF_ERROR(measure_phase("listings with their pages", indexes.size(), list_ranges));
    CURLEW_RETURN_IF_ERROR(measure_phase("ranges", requests.size(), fetch_ranges));
  }
  return kExitSuccess;
}

}  // namespace

void add_fetch_command(Command& program, const WorkloadOptions& workload) {
  Command command = program.add_subcommand("fetch", "Time a merger's retrieval, without merging");
  auto& options = command.make_options<FetchOptions>();
  command.add_option("--sources", options.sources_path, "As for curlewctl stream").set_required();
  add_credential_options(command, options.sources.credentials);
  command.add_option("--slice-length", options.slice_length, "As for curlewctl stream");
  command.add_option("--duration", options.duration, "Time to retrieve");
  command.set_action([&options, &workload] { return fetch_slices(options, workload); });
}

}  // namespace curlew
