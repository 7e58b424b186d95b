#include <malloc.h>

#include <csignal>
#include <cstdio>
#include <thread>

#include "apps/curlewctl/commands.h"
#include "apps/curlewctl/credential_options.h"
#include "common/duration_text.h"
#include "common/system_clock.h"
#include "common/text.h"
#include "merger/merger_service.h"
#include "platform/signal_mask.h"

namespace curlew {
namespace {

constexpr std::uint16_t kDefaultStreamMetricsPort = 9826;
constexpr std::size_t kMaxSourceListSize = std::size_t{16} << 20;

struct StreamArguments {
  std::filesystem::path sources_path;
  std::optional<std::string> from_time;
  std::optional<std::string> to_time;
  std::optional<std::string> accepted_reboot_time;
  std::optional<std::string> metrics_address;
  std::uint32_t max_memory_mib = 4096;
  MergerOptions options;
};

Result<> complete_merger_options(StreamArguments& arguments) {
  MergerOptions& options = arguments.options;
  CURLEW_ASSIGN_OR_RETURN(const std::string text,
                          read_text_file(arguments.sources_path, kMaxSourceListSize));
  CURLEW_ASSIGN_OR_RETURN(options.sources,
                          parse_source_list(text, arguments.sources_path.string()));
  if (arguments.from_time) {
    CURLEW_ASSIGN_OR_RETURN(options.from_ns, parse_stream_time("--from", *arguments.from_time));
  }
  if (arguments.to_time) {
    CURLEW_ASSIGN_OR_RETURN(options.to_ns, parse_stream_time("--to", *arguments.to_time));
  }
  if (const auto& time = arguments.accepted_reboot_time) {
    CURLEW_ASSIGN_OR_RETURN(options.accepted_reboot_end_ns,
                            parse_stream_time("--accept-reboots-before", *time));
    if (options.accepted_reboot_end_ns > read_system_clock().time_since_epoch().count()) {
      return make_input_error("--accept-reboots-before must be in the past, got {}", *time);
    }
  }
  if (options.to_ns.value_or(kStreamLimit) <= options.from_ns.value_or(0)) {
    return make_input_error("--to must be after --from");
  }
  constexpr Duration kHour = std::chrono::hours{1};
  constexpr Duration kSecond = std::chrono::seconds{1};
  for (const auto& [name, value, min, max] :
       {std::tuple{"--slice-length", options.slice_length, kSecond / 100, kHour},
        {"--seal-timeout", options.seal_timeout, kSecond / 100, kHour},
        {"--source-timeout", options.source_timeout, kSecond / 100, kHour},
        {"--takeover-timeout", options.takeover_timeout, kSecond, kHour},
        {"--retention", options.retention, kSecond, 24 * 36500 * kHour}}) {
    if (value && (*value < min || *value > max)) {
      return make_input_error("{} must be from {} to {}, got {}", name, format_duration(min),
                              format_duration(max), format_duration(*value));
    }
  }
  options.max_memory_size = std::size_t{arguments.max_memory_mib} << 20;
  options.log_message = log_message;
  return {};
}

Result<> wait_for_merger(MergerService& merger, const sigset_t& signals) {
  constexpr timespec kCheckInterval{.tv_nsec = 20'000'000};
  while (::sigtimedwait(&signals, nullptr, &kCheckInterval) < 0) {
    CURLEW_ASSIGN_OR_RETURN(const bool is_finished, merger.check_finished());
    if (is_finished) {
      break;
    }
  }
  return {};
}

Result<int> run_stream(StreamArguments& arguments) {
  CURLEW_RETURN_IF_ERROR(complete_merger_options(arguments));
  std::optional<SocketAddress> address;
  if (arguments.metrics_address) {
    CURLEW_ASSIGN_OR_RETURN(
        address, parse_socket_address(*arguments.metrics_address, kDefaultStreamMetricsPort));
  }
  // Batches then reuse each other's memory, as in `merge`. Each job's thread has its own arena,
  // which can keep `retained_size` of free memory.
  const auto retained_size =
      static_cast<int>(std::min(arguments.options.max_memory_size / 64, std::size_t{64} << 20));
  ::mallopt(M_MMAP_THRESHOLD, std::min(retained_size, 8 << 20));
  ::mallopt(M_TRIM_THRESHOLD, retained_size);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  const sigset_t signals = block_signals({SIGINT, SIGTERM});
  CURLEW_ASSIGN_OR_RETURN(const auto merger, MergerService::start_merger(arguments.options));
  Result<> result;
  if (address) {
    CURLEW_RETURN_IF_ERROR(
        serve_metric_list([&merger](MetricList& list) { merger->add_metrics(list); }, *address,
                          [&](const SocketAddress& bound_address) {
                            fmt::print("listening on {}\n", bound_address.to_string());
                            std::fflush(stdout);
                            result = wait_for_merger(*merger, signals);
                          }));
  } else {
    result = wait_for_merger(*merger, signals);
  }
  CURLEW_RETURN_IF_ERROR(result);
  return kExitSuccess;
}

}  // namespace

void add_stream_command(Command& program) {
  Command command = program.add_subcommand("stream", "Run one merger of the live stream");
  auto& arguments = command.make_options<StreamArguments>();
  MergerOptions& options = arguments.options;
  options.thread_count = std::clamp(std::thread::hardware_concurrency(), 1U, 8U);
  command.add_option("--sources", arguments.sources_path, "Has a line NAME LOCATION for each host")
      .set_value_name("FILE")
      .set_required();
  command.add_option("--output-dir", options.output_directory, "Where this merger stores slices")
      .set_value_name("DIR")
      .set_required();
  command
      .add_option("--merger", options.merger_locations,
                  "URL or path of a merger's output directory; once for each, in index order")
      .set_value_name("LOCATION");
  command.add_option("--index", options.merger_index, "This merger's position among them, from 0");
  command.add_option("--copies", options.copy_count, "How many mergers store each slice")
      .set_range(1, 16);
  command.add_option("--slice-length", options.slice_length,
                     "Of a new stream (default: that of the peers, or 500ms)");
  command
      .add_option("--from", arguments.from_time,
                  "Start of the stream: Unix ns or RFC 3339 (default: that of the peers, or now)")
      .set_value_name("TIME");
  command.add_option("--to", arguments.to_time, "Exit once the stream is complete up to this time")
      .set_value_name("TIME");
  command.add_option("--retention", options.retention, "Delete older slices (default: never)");
  command
      .add_option("--accept-reboots-before", arguments.accepted_reboot_time,
                  "State that no host was rolled back at an unobserved reboot before this time")
      .set_value_name("TIME");
  command.add_option("--seal-timeout", options.seal_timeout,
                     "Seal slices without a source whose watermark is older than this");
  command.add_option("--source-timeout", options.source_timeout, "For a request to a source");
  command.add_option("--takeover-timeout", options.takeover_timeout,
                     "Take over the slices of a peer that has been silent for this long");
  command.add_option("--threads", options.thread_count, "For merging, and as many for retrieval")
      .set_range(1, 256);
  command
      .add_option("--max-memory-mib", arguments.max_memory_mib,
                  "For blocks, events, listings and connections")
      .set_range(16, 1 << 20);
  command.add_option("--metrics-listen", arguments.metrics_address, "Serve /metrics over HTTP")
      .set_value_name("ADDRESS[:PORT]");
  add_credential_options(command, options.credentials);
  command.set_action([&arguments] { return run_stream(arguments); });
}

}  // namespace curlew
