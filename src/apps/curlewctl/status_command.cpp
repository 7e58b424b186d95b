#include "apps/curlewctl/commands.h"
#include "apps/curlewctl/status/snapshot_formats.h"

namespace curlew {
namespace {

/// A subcommand that prints one snapshot.
struct SnapshotView {
  const char* name;
  const char* description;
  std::string (*format_text)(const ServiceSnapshot&);
  std::string (*format_json)(const ServiceSnapshot&);
  /// Whether holdover without a running daemon has a non-zero exit code.
  bool requires_daemon;
};

constexpr auto kViews = std::to_array<SnapshotView>({
    {"now", "Print the current time and its error bound", format_now_text, format_now_json, false},
    {"status", "Show the state of the time service", format_status_text, format_status_json, true},
    {"sources", "Show each server's verdict and measurements", format_sources_text,
     format_sources_json, true},
});

Result<int> print_view(const SnapshotView& view, const GlobalOptions& global) {
  CURLEW_ASSIGN_OR_RETURN(const auto snapshot, take_service_snapshot(global.runtime_directory));
  fmt::print("{}", (global.use_json ? view.format_json : view.format_text)(snapshot));
  if (snapshot.reading.has_time() && (snapshot.is_daemon_running() || !view.requires_daemon)) {
    return kExitSuccess;
  }
  fmt::print(stderr, "curlewctl: {}\n", snapshot.describe_state());
  return snapshot.get_state_traits().exit_code;
}

}  // namespace

void add_status_commands(Command& program, const GlobalOptions& global) {
  for (const SnapshotView& view : kViews) {
    program.add_subcommand(view.name, view.description).set_action([&view, &global] {
      return print_view(view, global);
    });
  }
}

}  // namespace curlew
