#include <algorithm>
#include <csignal>
#include <cstdio>

#include "cli/command.h"
#include "common/duration_text.h"
#include "ntp/key_file.h"
#include "platform/signal_mask.h"
#include "server/server.h"
#include "server/system_reference.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

// Four threads answer a burst from 4,000 hosts in a few milliseconds.
constexpr unsigned kMaxDefaultThreadCount = 4;
constexpr int kMaxThreadCount = 256;
// Clients reject a root distance of 16 s or more.
constexpr Duration kMaxDeclaredError = 15s;

struct ServerOptions {
  std::vector<std::string> listen_addresses{"127.0.0.1"};
  std::size_t thread_count =
      std::clamp(std::thread::hardware_concurrency(), 1U, kMaxDefaultThreadCount);
  std::optional<std::filesystem::path> key_file;
  SystemReferenceSettings reference;
  int stratum = reference.stratum;
};

Result<NtpServerSettings> make_server_settings(const ServerOptions& options) {
  NtpServerSettings settings{.thread_count = options.thread_count};
  for (const std::string& text : options.listen_addresses) {
    const Result<SocketAddress> address = parse_socket_address(text, kNtpPort);
    if (!address) {
      return make_input_error("--listen: {}", address.error().message);
    }
    settings.listen_addresses.push_back(*address);
  }
  if (options.key_file) {
    CURLEW_ASSIGN_OR_RETURN(const KeyFile key_file, KeyFile::load_file(*options.key_file));
    settings.keys = key_file.get_keys();
    if (settings.keys.empty()) {
      return make_input_error("{}: no key has type AES128 or AES256", options.key_file->string());
    }
  }
  return settings;
}

Result<ReferenceClockFactory> make_reference_factory(const ServerOptions& options) {
  SystemReferenceSettings settings = options.reference;
  settings.stratum = static_cast<std::uint8_t>(options.stratum);
  if (const Duration max_error = settings.declared_max_error.value_or(0ns);
      max_error < 0ns || max_error > kMaxDeclaredError) {
    return make_input_error("--max-error must be from 0s to {}, got {}",
                            format_duration(kMaxDeclaredError), format_duration(max_error));
  }
  return [settings] { return std::make_unique<SystemReference>(settings); };
}

void print_statistics(const ServerStatistics& statistics) {
  fmt::print(stderr,
             "answered={} malformed={} authentication_failed={} send_failed={} overflow={}\n",
             statistics.answered_count, statistics.malformed_count,
             statistics.authentication_failure_count, statistics.send_failure_count,
             statistics.overflow_count);
}

/// Returns the current state, and logs it if it is not `was_synchronized`.
bool log_clock_state_change(bool was_synchronized) {
  const bool is_synchronized = read_kernel_clock_status().leap != LeapIndicator::kUnsynchronized;
  if (is_synchronized != was_synchronized) {
    fmt::print(stderr, "the kernel reports the system clock as {}\n",
               is_synchronized ? "synchronized"
                               : "unsynchronized, so clients will reject the replies "
                                 "(chronyd needs rtcsync; a test server needs --local)");
  }
  return is_synchronized;
}

Result<int> run_server(const ServerOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(const NtpServerSettings settings, make_server_settings(options));
  CURLEW_ASSIGN_OR_RETURN(const auto make_reference, make_reference_factory(options));

  // The server's threads inherit the mask, so only sigtimedwait receives these signals.
  const sigset_t signals = block_signals({SIGINT, SIGTERM, SIGUSR1});

  CURLEW_ASSIGN_OR_RETURN(const auto server, NtpServer::start_serving(settings, make_reference));
  for (const SocketAddress& address : server->get_addresses()) {
    fmt::print("listening on {}\n", address.to_string());
  }
  std::fflush(stdout);

  const bool uses_kernel_status = !options.reference.is_local_reference;
  const timespec status_check_interval{.tv_sec = 1};
  bool is_synchronized = true;
  int signal_number = 0;
  while (signal_number != SIGINT && signal_number != SIGTERM) {
    is_synchronized = !uses_kernel_status || log_clock_state_change(is_synchronized);
    signal_number = sigtimedwait(&signals, nullptr, &status_check_interval);
    if (signal_number > 0) {
      print_statistics(server->get_statistics());
    }
  }
  return kExitSuccess;
}

void define_program(Command& program) {
  auto& options = program.make_options<ServerOptions>();
  program
      .add_option("--listen", options.listen_addresses,
                  "Numeric address to serve on (default 127.0.0.1:123); repeatable. "
                  "0.0.0.0 and :: select all interfaces")
      .set_value_name("ADDRESS[:PORT]");
  program.add_option("--threads", options.thread_count, "Number of serving threads")
      .set_range(1, kMaxThreadCount);
  program.add_option("--key-file", options.key_file, "AES-CMAC keys in chrony's format")
      .set_value_name("FILE");
  program.add_option("--stratum", options.stratum, "Advertised stratum").set_range(1, kMaxStratum);
  program.add_option("--max-error", options.reference.declared_max_error,
                     "Error limit to advertise while the system clock is regularly updated, in "
                     "place of the kernel's");
  program.add_flag("--local", options.reference.is_local_reference,
                   "Serve the system clock even if it is unsynchronized (for tests and labs)");
  program.set_action([&options] { return run_server(options); });
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  return curlew::run_program("curlew-server", "Serves the system clock over NTPv4.", argc, argv,
                             curlew::define_program);
}
