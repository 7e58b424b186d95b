#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <tuple>
#include <utility>

#include "apps/curlew-server/served_clock.h"
#include "apps/curlew-server/server_metrics.h"
#include "cli/command.h"
#include "common/number_text.h"
#include "ntp/key_file.h"
#include "platform/signal_mask.h"
#include "platform/udp/udp_socket.h"
#include "server/server.h"

namespace curlew {
namespace {

// Four threads answer a burst from 4,000 hosts in a few milliseconds.
constexpr unsigned kMaxDefaultThreadCount = 4;
constexpr int kMaxThreadCount = 256;
constexpr std::uint16_t kDefaultMetricsPort = 9824;

struct ServerOptions {
  std::vector<std::string> listen_addresses{"127.0.0.1"};
  std::size_t thread_count =
      std::clamp(std::thread::hardware_concurrency(), 1U, kMaxDefaultThreadCount);
  std::optional<std::filesystem::path> key_file;
  SystemReferenceSettings reference;
  int stratum = reference.stratum;
  std::optional<std::filesystem::path> relay_directory;
  std::optional<int> max_slew_ppm;
  int dscp = 0;
  bool is_single_link = false;
  std::optional<std::string> metrics_address;
};

Result<SocketAddress> parse_address_option(std::string_view option_name, std::string_view text,
                                           std::uint16_t default_port) {
  Result<SocketAddress> address = parse_socket_address(text, default_port);
  if (!address) {
    return make_input_error("{}: {}", option_name, address.error().message);
  }
  return address;
}

Result<NtpServerSettings> make_server_settings(const ServerOptions& options) {
  NtpServerSettings settings{.thread_count = options.thread_count,
                             .dscp = static_cast<std::uint8_t>(options.dscp),
                             .is_single_link = options.is_single_link};
  for (const std::string& text : options.listen_addresses) {
    CURLEW_ASSIGN_OR_RETURN(const auto address, parse_address_option("--listen", text, kNtpPort));
    settings.listen_addresses.push_back(address);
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

Result<ServedClock> select_served_clock(const ServerOptions& options) {
  if (options.relay_directory) {
    return make_relay_clock({*options.relay_directory, options.max_slew_ppm});
  }
  SystemReferenceSettings settings = options.reference;
  settings.stratum = static_cast<std::uint8_t>(options.stratum);
  return make_system_clock(settings);
}

void reload_keys(const ServerOptions& options, const ReferenceClockFactory& make_reference,
                 NtpServer& server) {
  if (const Result<NtpServerSettings> settings = make_server_settings(options)) {
    server.replace_keys(*settings, make_reference);
    log_message("reloaded " + format_count(std::ssize(settings->keys), "key"));
  } else {
    log_message("keeping the previous keys: " + settings.error().message);
  }
}

Result<int> run_server(const ServerOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(const NtpServerSettings settings, make_server_settings(options));
  CURLEW_ASSIGN_OR_RETURN(const ServedClock clock, select_served_clock(options));
  std::optional<SocketAddress> metrics_address;
  if (options.metrics_address) {
    CURLEW_ASSIGN_OR_RETURN(
        metrics_address,
        parse_address_option("--metrics-listen", *options.metrics_address, kDefaultMetricsPort));
  }

  // All other threads inherit the mask, so only sigtimedwait receives these signals.
  const sigset_t signals = block_signals({SIGINT, SIGTERM, SIGUSR1, SIGHUP});
  std::signal(SIGPIPE, SIG_IGN);

  CURLEW_ASSIGN_OR_RETURN(const auto server,
                          NtpServer::start_serving(settings, clock.make_reference));
  const auto wait_for_stop = [&](const std::optional<SocketAddress>& bound_metrics_address) {
    for (const SocketAddress& address : server->get_addresses()) {
      fmt::print("listening on {}\n", address.to_string());
    }
    if (bound_metrics_address) {
      fmt::print("serving metrics on {}\n", bound_metrics_address->to_string());
    }
    std::fflush(stdout);

    const timespec status_check_interval{.tv_sec = 1};
    std::optional<std::string> logged_problem;
    int signal_number = 0;
    while (signal_number != SIGINT && signal_number != SIGTERM) {
      if (const auto problem = clock.find_problem();
          std::exchange(logged_problem, problem) != problem) {
        log_message(problem.value_or(std::string(clock.synchronized_message)));
      }
      signal_number = sigtimedwait(&signals, nullptr, &status_check_interval);
      if (signal_number == SIGHUP) {
        reload_keys(options, clock.make_reference, *server);
      } else if (signal_number > 0) {
        log_message(format_statistics(server->get_statistics()));
      }
    }
  };
  if (metrics_address) {
    const auto add_metrics = [&](MetricList& list) {
      add_server_metrics(server->get_statistics(), clock.describe_clock(), list);
    };
    CURLEW_RETURN_IF_ERROR(serve_metric_list(add_metrics, *metrics_address, wait_for_stop));
  } else {
    wait_for_stop(std::nullopt);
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
  const Option relay = program
                           .add_option("--relay", options.relay_directory,
                                       "Serve the proved time of the curlewd with this runtime "
                                       "directory and relay = true, in place of the system clock")
                           .set_value_name("RUNTIME_DIR");
  program
      .add_option("--max-slew-ppm", options.max_slew_ppm,
                  "For a relay: the declared limit on slews of the system clock")
      .set_range(0, kMaxSlewPpm)
      .require_option(relay);
  program.add_option("--stratum", options.stratum, "Advertised stratum")
      .set_range(1, kMaxStratum)
      .exclude_option(relay);
  program
      .add_option("--max-error", options.reference.declared_max_error,
                  "Error limit to advertise while the system clock is regularly updated, in "
                  "place of the kernel's")
      .exclude_option(relay);
  program
      .add_flag("--local", options.reference.is_local_reference,
                "Serve the system clock even if it is unsynchronized (for tests and labs)")
      .exclude_option(relay);
  program.add_option("--dscp", options.dscp, "Differentiated services code point of replies")
      .set_range(0, kMaxDscp);
  program.add_flag("--single-link", options.is_single_link,
                   "Declare that this host never copies a reply, which permits kernel transmit "
                   "timestamps in interleaved mode");
  program
      .add_option("--metrics-listen", options.metrics_address,
                  fmt::format("Numeric address for Prometheus metrics (default port {})",
                              kDefaultMetricsPort))
      .set_value_name("ADDRESS[:PORT]");
  program.set_action([&options] { return run_server(options); });
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  // Until the server runs, a reload waits and a stop does not, because reading the keys can stall.
  std::ignore = curlew::block_signals({SIGUSR1, SIGHUP});
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::signal(signal_number, [](int) { std::_Exit(curlew::kExitSuccess); });
  }
  return curlew::run_program("curlew-server",
                             "Serves the system clock or the time of curlewd over NTPv4.", argc,
                             argv, curlew::define_program);
}
