#include <algorithm>
#include <cstdio>
#include <deque>
#include <memory>

#include "bench/apps/curlew-bench/commands.h"
#include "bench/apps/curlew-bench/estimator_option.h"
#include "bench/apps/curlew-bench/run_options.h"
#include "bench/sim/fault_schedule.h"
#include "bench/sim/relay_fleet.h"
#include "bench/simulate/scenario_description.h"
#include "bench/simulate/simulation.h"
#include "common/duration_text.h"
#include "common/text.h"
#include "host/trace_writer.h"

namespace curlew {
namespace {

struct TraceOptions {
  ScenarioOptions scenario;
  std::optional<std::size_t> host_index;
  std::optional<std::string> relay_name;
  std::string format = "probes";
  std::string estimator_name;
  bool runs_fleet = false;
};

/// Returns the three columns of the estimate of an unanswered probe.
std::string format_estimate(const Probe& probe) {
  if (!probe.estimate) {
    return ",,";
  }
  const auto format_error = [&](UnixTime time) {
    return fmt::format("{:.3f}", to_microseconds(time - probe.true_time));
  };
  const auto& interval = probe.estimate->wide_interval;
  return fmt::format("{},{},{}", format_error(probe.estimate->time),
                     interval ? format_error(interval->earliest) : "",
                     interval ? format_error(interval->latest) : "");
}

/// Prints each probe with its ground truth.
class ProbePrinter : public SimulationObserver {
 public:
  ProbePrinter() {
    fmt::print(
        "scenario_time_s,counter,true_time_ns,true_rate_ppb,liar_count,status,error_us,"
        "earliest_error_us,latest_error_us,bound_us,rate_error_ppb,rate_bound_ppb,"
        "route_compensated,estimate_error_us,wide_earliest_error_us,wide_latest_error_us,"
        "refined_earliest_error_us,refined_latest_error_us,refined_bound_us\n");
  }

  void handle_probe(const Probe& probe, const Reading& reading) override {
    std::string& row = rows_.emplace_back("", probe.true_time).first;
    row = fmt::format("{:.6f},{},{},{:.3f},{},{},", to_seconds(probe.scenario_time),
                      reading.counter, probe.true_time.time_since_epoch().count(),
                      probe.true_rate.ppb, probe.liar_count, get_status_name(reading.status));
    if (!probe.answer) {
      row += fmt::format(",,,,,,,{}", format_estimate(probe));
      return;
    }
    const ProbeAnswer& answer = *probe.answer;
    row += fmt::format(
        "{:.3f},{:.3f},{:.3f},{:.3f},{:.3f},{:.3f},{:d},,,",
        to_microseconds(answer.time - probe.true_time),
        to_microseconds(answer.earliest - probe.true_time),
        to_microseconds(answer.latest - probe.true_time),
        to_microseconds(std::max(answer.latest - answer.time, answer.time - answer.earliest)),
        answer.rate.ppb - probe.true_rate.ppb, reading.rate_bound_ppb, reading.route_compensated);
  }

  void handle_refinement(const std::optional<RecordedTime>& proved) override {
    const auto& [row, true_time] = rows_.front();
    if (proved) {
      const Duration bound{
          std::max(proved->latest_ns - proved->time_ns, proved->time_ns - proved->earliest_ns)};
      fmt::print("{},{:.3f},{:.3f},{:.3f}\n", row,
                 to_microseconds(UnixTime{Duration{proved->earliest_ns}} - true_time),
                 to_microseconds(UnixTime{Duration{proved->latest_ns}} - true_time),
                 to_microseconds(bound));
    } else {
      fmt::print("{},,,\n", row);
    }
    rows_.pop_front();
  }

 private:
  /// The probes that wait for their refinement, with their true times.
  std::deque<std::pair<std::string, UnixTime>> rows_;
};

/// Prints each exchange, and a query for each probe, as input for `curlewctl replay`.
class ReplayPrinter : public SimulationObserver {
 public:
  ReplayPrinter(const sim::Scenario& scenario, std::size_t host_index)
      : scenario_(scenario),
        server_indexes_(scenario.get_server_indexes(scenario.get_site_index(host_index))) {
    append_trace_header(line_);
    print_line();
  }

  void handle_exchange(const Exchange& exchange) override {
    const sim::Server& server = scenario_.servers[server_indexes_[exchange.server_index]];
    append_trace_exchange(line_, server.name, exchange, server.group);
    print_line();
  }

  void handle_probe(const Probe& /*probe*/, const Reading& reading) override {
    append_trace_query(line_, CounterTime{Duration{reading.counter}});
    print_line();
  }

 private:
  void print_line() {
    fmt::print("{}", line_);
    line_.clear();
  }

  const sim::Scenario& scenario_;
  std::vector<std::size_t> server_indexes_;
  std::string line_;
};

/// Replay sorts by counter, so it would mix up the exchanges before and after a counter reset.
void end_before_counter_reset(sim::Scenario& scenario, std::size_t host_index) {
  for (const sim::HostFault& fault : sim::build_fault_schedule(scenario, host_index)) {
    if (fault.kind == sim::HostFaultKind::kPowerLoss ||
        (fault.kind == sim::HostFaultKind::kCounterJump && fault.amount < Duration::zero())) {
      fmt::print(stderr, "the trace ends at {}, where the counter of host {} is reset\n",
                 format_duration(fault.time), host_index);
      scenario.duration = fault.time;
      scenario.warmup = std::min(scenario.warmup, fault.time);
      return;
    }
  }
}

/// Returns the host to trace. For a relay, `scenario` becomes the relay fleet.
Result<std::size_t> select_traced_host(const TraceOptions& options, sim::Scenario& scenario) {
  if (options.relay_name) {
    const auto relay = std::ranges::find_if(scenario.servers, [&](const sim::Server& server) {
      return server.is_relay() && to_lower_case(server.name) == to_lower_case(*options.relay_name);
    });
    if (relay == scenario.servers.end()) {
      return make_input_error(R"(--relay: the scenario has no relay "{}")", *options.relay_name);
    }
    const std::size_t server_index = relay - scenario.servers.begin();
    scenario = sim::make_relay_fleet(scenario);
    return scenario.find_relay_host(server_index);
  }
  if (!options.host_index) {
    return make_input_error("--host or --relay is required");
  }
  if (*options.host_index >= scenario.get_host_count()) {
    return make_input_error("--host must be between 0 and {}, got {}",
                            scenario.get_host_count() - 1, *options.host_index);
  }
  return *options.host_index;
}

Result<int> run_trace_command(const TraceOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(sim::Scenario scenario, load_selected_scenario(options.scenario));
  CURLEW_ASSIGN_OR_RETURN(const std::size_t host_index, select_traced_host(options, scenario));
  const RunDescription run = describe_run(scenario, "trace");
  std::unique_ptr<SimulationObserver> printer;
  if (options.format == "replay") {
    end_before_counter_reset(scenario, host_index);
  }
  if (options.format == "probes") {
    printer = std::make_unique<ProbePrinter>();
  } else {
    printer = std::make_unique<ReplayPrinter>(scenario, host_index);
  }
  SimulationOptions simulation{.observers = {{host_index, printer.get()}}};
  if (!options.runs_fleet) {
    simulation.hosts = sim::HostRange{host_index, host_index};
  }
  select_estimator(options.estimator_name, simulation);
  run_simulation(scenario, run, simulation, [](const Tally& /*batch*/) {});
  return kExitSuccess;
}

}  // namespace

void add_trace_command(Command& program) {
  Command command =
      program.add_subcommand("trace", "Print one simulated host's probes or exchanges as CSV");
  auto& options = command.make_options<TraceOptions>();
  add_scenario_options(command, options.scenario);
  const Option host = command.add_option("--host", options.host_index, "Index of the host");
  command.add_option("--relay", options.relay_name, "Trace the machine of this relay instead")
      .set_value_name("NAME")
      .exclude_option(host);
  command
      .add_option("--format", options.format,
                  "probes: answers with ground truth; replay: input for curlewctl replay; "
                  "events: the same rows, also after a counter reset")
      .set_choices({"probes", "replay", "events"});
  add_estimator_option(command, options.estimator_name);
  // Reproduces the queue waits of `simulate` exactly. Off because it costs a whole run; turn it on
  // to examine a rare failure. See journal/server-queues.md.
  command.add_flag(
      "--with-fleet", options.runs_fleet,
      "Run the other hosts too, instead of background load, to match simulate exactly");
  command.set_action([&options] { return run_trace_command(options); });
}

}  // namespace curlew
