#include <malloc.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>

#include "apps/curlewctl/commands.h"
#include "common/output_extension.h"
#include "common/text.h"
#include "common/time_text.h"
#include "platform/output_file.h"
#include "stream/merged_output.h"

namespace curlew {
namespace {

/// With these malloc settings, batches reuse each other's memory instead of faulting it in again
/// (journal/merge.md).
constexpr int kMinMappedAllocationSize = 8 << 20;
constexpr int kMaxRetainedFreeSize = 64 << 20;
constexpr int kMaxArenaCount = 4;

struct MergeArguments {
  std::vector<std::string> paths;
  std::optional<std::string> from_time;
  std::optional<std::string> to_time;
  std::optional<std::string> format;
  std::optional<std::filesystem::path> output_path;
  bool omits_header = false;
  bool has_wide_records = false;
  std::vector<std::string> state_directories;
  MergeOptions options;

  [[nodiscard]] bool has_format(std::string_view name) const {
    return format ? format == name
                  : get_lower_case_extension(output_path.value_or("")) == fmt::format(".{}", name);
  }
};

Result<std::int64_t> parse_slice_limit(std::string_view name, std::string_view text) {
  if (const auto time_ns = parse_integer<std::int64_t>(trim_whitespace(text))) {
    return *time_ns;
  }
  const Result<UnixTime> time = parse_time(text);
  if (!time) {
    return make_input_error("{}: not 64-bit Unix nanoseconds, so {}", name, time.error().message);
  }
  return time->time_since_epoch().count();
}

Result<TimeSlice> parse_slice(const MergeArguments& arguments) {
  TimeSlice slice;
  if (arguments.from_time) {
    CURLEW_ASSIGN_OR_RETURN(slice.first_ns, parse_slice_limit("--from", *arguments.from_time));
  }
  if (arguments.to_time) {
    CURLEW_ASSIGN_OR_RETURN(const auto end_ns, parse_slice_limit("--to", *arguments.to_time));
    if (end_ns < slice.first_ns || end_ns == TimeSlice::kMinNs) {
      return make_input_error("--to must not be before --from, got {} and {}", end_ns,
                              slice.first_ns);
    }
    slice.last_ns = end_ns - 1;
  }
  return slice;
}

/// Refuses a limit that is a date in another notation, such as Unix seconds or YYYYMMDD. As
/// nanoseconds, it would be before 1973, and so before all events from a real clock.
Result<> check_slice_unit(const TimeSlice& slice, StampMerger& merger) {
  constexpr std::int64_t kMinYearNumber = 1970;
  constexpr std::int64_t kMinRealTimeNs = 100'000'000'000'000'000;
  for (const auto& [name, limit_ns] :
       {std::pair{"--from", slice.first_ns}, {"--to", add_saturating(slice.last_ns, 1)}}) {
    if (limit_ns >= kMinYearNumber && limit_ns < kMinRealTimeNs) {
      CURLEW_ASSIGN_OR_RETURN(const std::int64_t time_ns, merger.sample_time_ns());
      if (time_ns >= 10 * kMinRealTimeNs) {
        return make_input_error(
            "{}: a number is in Unix nanoseconds, so {} is decades before the inputs' time {}; "
            "give nanoseconds or RFC 3339",
            name, limit_ns, time_ns);
      }
    }
  }
  return {};
}

Result<> check_output(const MergeArguments& arguments) {
  std::error_code ignored_error;
  const std::filesystem::path output_path = arguments.output_path.value_or("");
  const bool is_stream = output_path.empty() || is_fifo(output_path, ignored_error);
  if (!arguments.format && !is_stream) {
    constexpr auto kExtensions = std::to_array<std::string_view>({".csv", ".npy", ".pcapng"});
    if (Result<> check = check_output_extension("merge", output_path, kExtensions); !check) {
      // In `-o *.pcap`, the name is an input that the shell put there.
      CURLEW_RETURN_IF_ERROR(check_replaceable(output_path, OutputKind::kMerge));
      return check;
    }
  }
  if (arguments.has_format("npy") && !arguments.omits_header && is_stream) {
    return make_input_error(
        "--format npy needs --output FILE, because the header has the event count; --no-header "
        "streams the records alone");
  }
  if (arguments.has_format("pcapng") && arguments.omits_header) {
    return make_input_error("--no-header does not apply to pcapng, whose whole files concatenate");
  }
  if (arguments.has_wide_records && !arguments.has_format("npy")) {
    return make_input_error("--wide applies only to npy; the other formats always have estimates");
  }
  if (output_path.empty()) {
    CURLEW_RETURN_IF_ERROR(check_appendable("/dev/stdout"));
  }
  for (const std::string& path : arguments.paths) {
    if (const std::filesystem::path target = output_path.empty() ? "/dev/stdout" : output_path;
        is_regular_file(target, ignored_error) &&
        equivalent(target, path == "-" ? "/dev/stdin" : path, ignored_error)) {
      return make_input_error("{}: {} is also an input",
                              output_path.empty() ? "standard output" : "--output", path);
    }
  }
  return {};
}

Result<> assign_state_directories(MergeArguments& arguments) {
  const std::size_t count = arguments.state_directories.size();
  if (count > 1 && count != arguments.paths.size()) {
    return make_input_error(
        "--state-dir must be given once, or once for each of the {} files, got {}",
        arguments.paths.size(), count);
  }
  for (std::size_t index = 0; count > 0 && index < arguments.paths.size(); ++index) {
    arguments.options.state_directories[arguments.paths[index]] =
        arguments.state_directories[index % count];
  }
  return {};
}

Result<> write_standard_output(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) != text.size() || std::fflush(stdout) != 0) {
    return make_errno_failure("cannot write to standard output");
  }
  return {};
}

Result<> write_output(const MergeArguments& arguments, StampMerger& merger,
                      std::optional<OutputFile>& file) {
  const auto write_bytes = [&](std::string_view bytes) {
    return file ? file->write_text(bytes) : write_standard_output(bytes);
  };
  if (arguments.has_format("pcapng")) {
    CURLEW_RETURN_IF_ERROR(write_merged_pcapng(merger, write_bytes));
    return file ? file->commit_file() : Result<>{};
  }
  const bool is_npy = arguments.has_format("npy");
  const auto record = arguments.has_wide_records ? NpyRecord::kWithEstimates : NpyRecord::kDefault;
  const bool rewrites_header = file && is_npy && !arguments.omits_header;
  if (rewrites_header && !file->can_rewrite_prefix()) {
    return make_input_error(
        "--output: appending npy output to {} needs --no-header for every slice, because a header "
        "has only its own slice's event count",
        arguments.output_path->string());
  }
  if (!arguments.omits_header) {
    CURLEW_RETURN_IF_ERROR(
        write_bytes(is_npy ? format_npy_header(0, record) : format_csv_header(merger)));
  }
  CURLEW_RETURN_IF_ERROR(write_merged_events(
      merger, is_npy ? make_npy_encoder(merger, record) : make_csv_encoder(merger), write_bytes,
      is_npy ? choose_npy_thread_count(merger) : kMaxMergeThreadCount));
  if (rewrites_header) {
    CURLEW_RETURN_IF_ERROR(
        file->rewrite_prefix(format_npy_header(merger.get_summary().event_count, record)));
  }
  return file ? file->commit_file() : Result<>{};
}

void configure_process() {
  // A write above RLIMIT_FSIZE then fails with EFBIG, which the merge reports.
  std::signal(SIGXFSZ, SIG_IGN);
  ::mallopt(M_MMAP_THRESHOLD, kMinMappedAllocationSize);
  ::mallopt(M_TRIM_THRESHOLD, kMaxRetainedFreeSize);
  ::mallopt(M_ARENA_MAX, kMaxArenaCount);
  if (rlimit limit{}; ::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
}

Result<int> run_merge(MergeArguments& arguments, bool use_json) {
  configure_process();
  CURLEW_ASSIGN_OR_RETURN(arguments.options.slice, parse_slice(arguments));
  CURLEW_RETURN_IF_ERROR(check_output(arguments));
  arguments.options.carries_only_event_ids = arguments.has_format("npy");
  arguments.options.carries_packets = arguments.has_format("pcapng");
  CURLEW_RETURN_IF_ERROR(assign_state_directories(arguments));
  // The order of the arguments must not affect that of the columns and interfaces.
  std::ranges::sort(arguments.paths);
  // A refused output must not consume the pipes.
  std::optional<OutputFile> file;
  if (arguments.output_path) {
    CURLEW_ASSIGN_OR_RETURN(OutputFile created,
                            OutputFile::create_output(*arguments.output_path, OutputKind::kMerge));
    file.emplace(std::move(created));
  }
  CURLEW_ASSIGN_OR_RETURN(StampMerger merger,
                          StampMerger::open_files(arguments.paths, arguments.options));
  CURLEW_RETURN_IF_ERROR(check_slice_unit(arguments.options.slice, merger));
  CURLEW_RETURN_IF_ERROR(write_output(arguments, merger, file));
  const MergeSummary summary = merger.get_summary();
  fmt::print(stderr, "{}", use_json ? format_summary_json(summary) : format_summary_text(summary));
  const auto has_error = [](const SourceSummary& source) { return !list_errors(source).empty(); };
  return std::ranges::any_of(summary.sources, has_error) ? kExitBadInput : kExitSuccess;
}

}  // namespace

void add_merge_command(Command& program, const GlobalOptions& global) {
  Command command = program.add_subcommand(
      "merge", "Merge stamp files or captures into one stream, with a summary on standard error");
  auto& arguments = command.make_options<MergeArguments>();
  command
      .add_option("FILE", arguments.paths,
                  "A binary stamp file, a pcap or pcapng file, or CSV with time_ns, earliest_ns "
                  "and latest_ns; - is standard input")
      .set_required();
  command.add_option("--from", arguments.from_time, "Start of the slice: Unix ns or RFC 3339")
      .set_value_name("TIME");
  command.add_option("--to", arguments.to_time, "End of the slice, exclusive")
      .set_value_name("TIME");
  command.add_option("-o,--output", arguments.output_path, "Write this file, not standard output")
      .set_value_name("FILE");
  command
      .add_option("--format", arguments.format, "Default: by the extension of --output, else csv")
      .set_choices({"csv", "npy", "pcapng"});
  command.add_flag("--no-header", arguments.omits_header,
                   "Omit the header, so that slices concatenate");
  command.add_flag("--wide", arguments.has_wide_records,
                   "Write npy records of 64 bytes, with the estimates of unsynchronized events");
  command.add_flag("--salvage", arguments.options.salvages,
                   "Read past damage in an input, and output the rest of it as uncertain");
  constexpr auto kProblemDescriptions = std::to_array<const char*>(
      {"Only warn if a rotated stamp file is missing", "Only warn if a writer has refused events",
       "Only warn if a stamp file is truncated or still being written",
       "Only warn if a host's history contradicts its stamps"});
  for (std::size_t index = 0; index < kMergeProblemOptions.size(); ++index) {
    command.add_flag(std::string(kMergeProblemOptions.at(index)),
                     arguments.options.accepts_problem.at(index), kProblemDescriptions.at(index));
  }
  command.add_option("--max-bound", arguments.options.max_bound,
                     "Widest bound to expect in stamps that do not come from Curlew (default 1ms)");
  command.add_option("--max-disorder", arguments.options.max_disorder,
                     "How far a time may be below an earlier one of its file (default: automatic)");
  command
      .add_option("--state-dir", arguments.state_directories,
                  "State directory with the history of a file's host; once, or once for each FILE "
                  "(default: the file's directory)")
      .set_value_name("DIR")
      .take_one_value();
  command
      .add_option("--max-slew-ppm", arguments.options.max_slew_ppm,
                  "Limit on slews of the hosts' system clocks (default: the recorded max_slew_ppm)")
      .set_value_name("PPM");
  command.add_flag(
      "--as-served", arguments.options.keeps_served_bounds,
      "Keep the intervals as the hosts served them, without narrowing them by later proofs");
  command.set_action([&] { return run_merge(arguments, global.use_json); });
}

}  // namespace curlew
