#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>

#include "apps/curlewctl/commands.h"
#include "apps/curlewctl/credential_options.h"
#include "common/output_extension.h"
#include "common/system_clock.h"
#include "merger/stream_printer.h"
#include "platform/output_file.h"

namespace curlew {
namespace {

constexpr int kPipeSize = 1 << 20;

struct FollowArguments {
  std::optional<std::string> from_time;
  std::optional<std::string> to_time;
  std::optional<std::string> format;
  std::optional<std::filesystem::path> output_path;
  bool takes_sealed = false;
  bool accepts_gaps = false;
  bool omits_header = false;
  bool has_wide_records = false;
  FollowerOptions options;
};

Result<StreamFormat> select_stream_format(const FollowArguments& arguments) {
  const std::string extension = get_lower_case_extension(arguments.output_path.value_or(""));
  const std::string name = arguments.format.value_or(extension == ".npy" ? "npy" : "csv");
  if (!arguments.format && arguments.output_path) {
    constexpr auto kExtensions = std::to_array<std::string_view>({".csv", ".npy"});
    CURLEW_RETURN_IF_ERROR(check_output_extension("follow", *arguments.output_path, kExtensions));
  }
  if (arguments.has_wide_records && name != "npy" && name != "frames") {
    return make_input_error("--wide applies only to npy and frames");
  }
  if (name == "npy" && !arguments.omits_header && !arguments.output_path) {
    return make_input_error(
        "--format npy needs --output FILE, because the header has the event count; --no-header "
        "streams the records alone");
  }
  if (arguments.output_path && !arguments.to_time) {
    return make_input_error("--output needs --to, because the file appears only once it is whole");
  }
  return name == "csv"      ? StreamFormat::kCsv
         : name == "npy"    ? StreamFormat::kNpy
         : name == "frames" ? StreamFormat::kFrames
                            : StreamFormat::kManifests;
}

/// Ends the process as its next write would, if the reader of standard output has gone.
Result<> check_standard_output() {
  pollfd output{.fd = STDOUT_FILENO};
  if (::poll(&output, 1, 0) <= 0 || (output.revents & (POLLERR | POLLHUP)) == 0) {
    return {};
  }
  std::raise(SIGPIPE);
  return make_failure("standard output is closed");
}

Result<> complete_follower_options(FollowArguments& arguments, StreamFormat format) {
  FollowerOptions& options = arguments.options;
  const auto parse_limit = [](std::string_view name, const std::string& text) {
    return text == "now" ? read_system_clock().time_since_epoch().count()
                         : parse_stream_time(name, text);
  };
  if (arguments.from_time) {
    CURLEW_ASSIGN_OR_RETURN(options.from_ns, parse_limit("--from", *arguments.from_time));
  }
  if (arguments.to_time) {
    CURLEW_ASSIGN_OR_RETURN(options.to_ns, parse_limit("--to", *arguments.to_time));
  }
  if (options.to_ns < options.from_ns.value_or(0)) {
    return make_input_error("--to must not be before --from");
  }
  options.min_state = arguments.takes_sealed   ? SourceState::kMissing
                      : arguments.accepts_gaps ? SourceState::kGap
                                               : SourceState::kComplete;
  options.loads_first_revisions = format != StreamFormat::kManifests;
  options.loads_later_revisions = format == StreamFormat::kFrames;
  options.log_message = log_message;
  if (!arguments.output_path) {
    options.check_consumer = check_standard_output;
  }
  return {};
}

Result<int> follow_stream(FollowArguments& arguments, bool use_json) {
  CURLEW_ASSIGN_OR_RETURN(const StreamFormat format, select_stream_format(arguments));
  CURLEW_RETURN_IF_ERROR(complete_follower_options(arguments, format));
  std::signal(SIGXFSZ, SIG_IGN);
  std::optional<OutputFile> file;
  if (arguments.output_path) {
    CURLEW_ASSIGN_OR_RETURN(OutputFile created,
                            OutputFile::create_output(*arguments.output_path, OutputKind::kMerge));
    file.emplace(std::move(created));
  } else {
    CURLEW_RETURN_IF_ERROR(check_appendable("/dev/stdout"));
  }
  const bool rewrites_header = file && format == StreamFormat::kNpy && !arguments.omits_header;
  if (rewrites_header && !file->can_rewrite_prefix()) {
    return make_input_error("--output: npy output to {} needs --no-header",
                            arguments.output_path->string());
  }
  CURLEW_ASSIGN_OR_RETURN(auto follower, StreamFollower::open_stream(arguments.options));
  const auto record = arguments.has_wide_records ? NpyRecord::kWithEstimates : NpyRecord::kDefault;
  const FileDescriptor standard_output(::dup(STDOUT_FILENO));
  ::fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kPipeSize);  // It fails unless the output is a pipe.
  StreamPrinter printer(
      format, record, {arguments.options.from_ns.value_or(0), arguments.options.to_ns},
      [&](std::string_view bytes) {
        return file ? file->write_text(bytes)
                    : write_all(standard_output, view_as_bytes(bytes), "standard output");
      });
  if (!arguments.omits_header) {
    CURLEW_RETURN_IF_ERROR(printer.print_header());
  }
  bool has_omitted_events = false;
  while (true) {
    CURLEW_ASSIGN_OR_RETURN(std::optional<FollowedSlice> slice, follower.read_slice());
    if (!slice) {
      break;
    }
    if (format == StreamFormat::kCsv || format == StreamFormat::kNpy) {
      has_omitted_events = has_omitted_events || slice->added_event_count != 0;
      fmt::print(stderr, "{}",
                 use_json ? printer.describe_slice(*slice) : format_slice_notice(*slice));
    }
    CURLEW_RETURN_IF_ERROR(printer.print_slice(*slice));
  }
  if (rewrites_header) {
    CURLEW_RETURN_IF_ERROR(
        file->rewrite_prefix(format_npy_header(printer.get_event_count(), record)));
  }
  if (file) {
    CURLEW_RETURN_IF_ERROR(file->commit_file());
  }
  if (has_omitted_events) {
    return make_failure("revisions have added events that the output lacks; run the command again");
  }
  return kExitSuccess;
}

}  // namespace

void add_follow_command(Command& program, const GlobalOptions& global) {
  Command command = program.add_subcommand("follow", "Read the live stream in order");
  auto& arguments = command.make_options<FollowArguments>();
  command
      .add_option("--merger", arguments.options.merger_locations,
                  "URL or path of a merger's output directory; once for each")
      .set_value_name("LOCATION")
      .set_required();
  command
      .add_option("--from", arguments.from_time,
                  "Unix ns, RFC 3339 or \"now\" (default: the start of the stream)")
      .set_value_name("TIME");
  command.add_option("--to", arguments.to_time, "Exit at this time, exclusive")
      .set_value_name("TIME");
  command.add_flag("--sealed", arguments.takes_sealed,
                   "Take each slice at once, even if it lacks a source");
  command.add_flag("--accept-gaps", arguments.accepts_gaps,
                   "Take a slice of which a source has lost events for good");
  command.add_option("-o,--output", arguments.output_path, "Write this file, not standard output")
      .set_value_name("FILE");
  command
      .add_option("--format", arguments.format, "Default: by the extension of --output, else csv")
      .set_choices({"csv", "npy", "frames", "manifests"});
  command.add_flag("--no-header", arguments.omits_header, "Omit the header");
  command.add_flag("--wide", arguments.has_wide_records,
                   "Write records of 64 bytes, with the estimates of unsynchronized events");
  add_credential_options(command, arguments.options.credentials);
  command.set_action([&] { return follow_stream(arguments, global.use_json); });
}

}  // namespace curlew
