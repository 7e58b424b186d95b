#include <algorithm>
#include <csignal>
#include <cstdio>

#include "apps/curlewctl/commands.h"
#include "common/duration_text.h"
#include "common/time_text.h"
#include "platform/signal_mask.h"
#include "stamp_source/publisher.h"
#include "stamp_writer/event_converter.h"

namespace curlew {
namespace {

struct PublishOptions {
  std::filesystem::path directory;
  std::optional<UnixTime> since;
  Duration delay = std::chrono::milliseconds{100};
};

/// Returns false if a signal of `signals` arrives within `timeout_ns`, which is below a second.
bool pause_publisher(const sigset_t& signals, long timeout_ns) {
  const timespec timeout{.tv_sec = 0, .tv_nsec = timeout_ns};
  return ::sigtimedwait(&signals, nullptr, &timeout) < 0;
}

Result<int> publish_directory(const PublishOptions& options, const GlobalOptions& global) {
  constexpr long kUpdateIntervalNs = 50'000'000;
  // As a writer's, so that a host without writers also replaces its listing only twice a second.
  constexpr std::int64_t kWatermarkStepNs = 500'000'000;
  CURLEW_RETURN_IF_ERROR(check_not_negative("--watermark-delay", options.delay));
  if (std::error_code error; !std::filesystem::is_directory(options.directory, error)) {
    return make_input_error("{}: no such directory", options.directory.string());
  }
  const sigset_t signals = block_signals({SIGINT, SIGTERM});
  // The host's watermark comes from the same reading as a writer's.
  ClockFollower clock(&global.runtime_directory);
  EventConverter converter;
  std::unique_ptr<StampPublisher> publisher;
  std::vector<std::string> previous_warnings;
  PublicationReport report;
  // One more update follows a signal, for the writers that have ended just before it.
  for (bool is_stopping = false;;) {
    const std::int64_t time_ns = converter.read_earliest_time_ns(&clock);
    if (time_ns <= 0) {
      report = {.warnings = {"waiting for the first estimate of curlewd"}};
    } else {
      if (!publisher) {
        const std::int64_t start_ns =
            options.since ? options.since->time_since_epoch().count() : time_ns;
        CURLEW_ASSIGN_OR_RETURN(
            publisher, StampPublisher::open(options.directory, {start_ns, options.delay.count()}));
      }
      const std::int64_t watermark_ns =
          (time_ns - options.delay.count()) / kWatermarkStepNs * kWatermarkStepNs;
      CURLEW_ASSIGN_OR_RETURN(
          report, publisher->update_listing(watermark_ns, converter.get_refined_reference()));
    }
    for (const std::string& warning : report.warnings) {
      if (std::ranges::find(previous_warnings, warning) == previous_warnings.end()) {
        log_message(fmt::format("warning: {}", warning));
      }
    }
    previous_warnings = report.warnings;
    if (is_stopping) {
      CURLEW_RETURN_IF_ERROR(publisher ? publisher->record_stop() : Result<>{});
      return kExitSuccess;
    }
    is_stopping = !pause_publisher(signals, report.has_backlog ? 0 : kUpdateIntervalNs);
  }
}

}  // namespace

void add_publish_command(Command& program, const GlobalOptions& global) {
  Command command =
      program.add_subcommand("publish", "Index a directory's stamp files for the live stream");
  auto& options = command.make_options<PublishOptions>();
  command.add_option("DIR", options.directory, "Directory of this host's stamp files")
      .set_required();
  command
      .add_parsed_option(
          "--since",
          [&options](const std::string& text) {
            return parse_time(text).map([&options](UnixTime time) { options.since = time; });
          },
          "For a new index: DIR has all the host's events from this time on (default: now)")
      .set_value_name("TIME");
  command.add_option("--watermark-delay", options.delay,
                     "How long before its creation a writer's first event may be");
  command.set_action([&options, &global] { return publish_directory(options, global); });
}

}  // namespace curlew
