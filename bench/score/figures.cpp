#include "bench/score/figures.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "common/duration_text.h"
#include "common/number_text.h"

namespace curlew {
namespace {

using FigureValue = ScoreFigure::Value;

FigureValue describe_share(Share share) { return {format_share(share), share, true}; }

FigureValue describe_count(std::int64_t count, bool is_observed = true) {
  return is_observed ? FigureValue{format_count(count), static_cast<double>(count)} : FigureValue{};
}

FigureValue describe_number(std::optional<double> number, const auto& format_number) {
  return number ? FigureValue{format_number(*number), number} : FigureValue{};
}

FigureValue describe_quantiles(const Quantiles& quantiles) {
  if (quantiles.sample_count == 0) {
    return {};
  }
  return {.text = fmt::format("{} / {} / {} / {}", format_figure(quantiles.p50),
                              format_figure(quantiles.p99), format_figure(quantiles.p999),
                              format_figure(quantiles.max)),
          .quantiles = quantiles};
}

std::string replace_underscores(std::string name) {
  std::ranges::replace(name, '_', ' ');
  return name;
}

ScoreFigure describe_metric(const std::string& name, std::int64_t value) {
  constexpr const char* kLag = "How late the live bench performed such an operation.";
  constexpr const char* kLate = "Operations that the live bench performed over 1 s late.";
  static const std::map<std::string, std::pair<const char*, const char*>> descriptions{
      {"unplanned_request_count",
       {"Unplanned requests",
        "Requests that the simulator's forecast of the server queues did not include."}},
      {"max_packet_lag_ns", {"Largest packet lag, ns", kLag}},
      {"max_read_lag_ns", {"Largest read lag, ns", kLag}},
      {"max_timer_lag_ns", {"Largest timer lag, ns", kLag}},
      {"max_probe_lag_ns", {"Largest probe lag, ns", kLag}},
      {"max_fault_lag_ns", {"Largest fault lag, ns", kLag}},
      {"late_packet_count", {"Late packets", kLate}},
      {"late_read_count", {"Late reads", kLate}},
      {"late_timer_count", {"Late timers", kLate}},
      {"late_probe_count", {"Late probes", kLate}},
      {"late_fault_count", {"Late faults", kLate}},
      {"dropped_packet_count",
       {"Dropped packets", "Packets lost in real sockets or on the real network."}},
      {"process_failure_count",
       {"Process failures",
        "Daemons that exited by themselves, and failed operations of the bench."}},
      {"stamping_host_count",
       {"Stamping hosts", "Hosts of which the live bench checked every stamp."}},
      {"min_stamps_per_second",
       {"Stamps per second, slowest host", "The lowest rate of a stamping host."}},
      {"merged_stamp_count",
       {"Merged stamps", "Sampled events whose merged order was checked against true time."}},
      {"merged_estimate_count",
       {"Merged by an estimate",
        "Such events of unsynchronized hosts, which the merge placed by their estimates."}},
      {"merged_untimed_count",
       {"Merged without a time", "Such events of hosts that had no estimate in that boot."}},
      {"max_merge_inversion_ns",
       {"Largest merge inversion, ns",
        "The largest true-time difference of two events merged in the wrong order."}},
      {"misordered_certain_count",
       {"Misordered certain events",
        "Events that truly precede one that the merge calls certainly earlier."}}};
  const auto found = descriptions.find(name);
  return found != descriptions.end()
             ? ScoreFigure{found->second.first, describe_count(value), found->second.second}
             : ScoreFigure{replace_underscores(name), describe_count(value),
                           "A counter of the runner."};
}

}  // namespace

std::vector<ScoreFigure> list_figures(const Score& score) {
  const ProbeSummary& fleet = score.fleet;
  const RestartSummary& restarts = score.restarts;
  const auto format_span = [](double seconds) {
    return format_duration(std::chrono::seconds{static_cast<std::int64_t>(seconds)});
  };
  const auto format_ratio = [](double ratio) { return format_figure(ratio) + "x"; };
  const auto format_rate = [](double rate) { return fmt::format("{:.4f}", rate); };
  const auto wall_time_s = score.storage.wall_time > Duration{}
                               ? std::optional{to_seconds(score.storage.wall_time)}
                               : std::nullopt;
  std::vector<ScoreFigure> figures{
      {"Within 50 us", describe_share(fleet.within_target),
       "Share of all probes answered with an error of at most 50 us. An unanswered probe is a "
       "miss."},
      {"Within 50 us, worst host", describe_share(score.worst_host_within_target),
       "The lowest such share of any one host."},
      {"Within 50 us, worst minute", describe_share(score.worst_minute_within_target),
       "The fleet's lowest such share in any one minute."},
      {"Recorded within 50 us", describe_share(fleet.recorded_within_target),
       "Share of all probes whose recorded estimate has an error of at most 50 us, whether or not "
       "the host answered."},
      {"Answered", describe_share(fleet.availability),
       "Share of all probes that got a time instead of \"unsynchronized\"."},
      {"Coverage, worst host", describe_share(score.worst_host_coverage),
       "Coverage is the share of answers whose interval holds true time. The promise is 99.9% on "
       "every host."},
      {"Wide coverage, worst host", describe_share(score.worst_host_wide_coverage),
       "Wide coverage is the share of the intervals recorded for unanswered probes that hold true "
       "time."},
      {"Refined coverage, worst host", describe_share(score.worst_host_refined_coverage),
       "Refined coverage is the share of the intervals that hold true time after later proofs in "
       "the history have narrowed them."},
      {"Rate coverage, worst host", describe_share(score.worst_host_rate_coverage),
       "Rate coverage is the share of rate bounds that hold the counter's true frequency error."},
      {"Bound within 50 us", describe_share(fleet.bound_within_target),
       "Share of all probes answered with a bound of at most 50 us."},
      {"Proved within 50 us", describe_share(fleet.proved_within_target),
       "Share of all probes answered with such a bound that holds true time and is not "
       "route-compensated."},
      {"Refined within 50 us", describe_share(fleet.refined_within_target),
       "Share of all probes answered with a time that the history, with its later proofs, shows to "
       "be within 50 us."},
      {"Bound within 100 us", describe_share(fleet.bound_within_100us),
       "Share of all probes answered with a bound of at most 100 us."},
      {"Route-compensated answers", describe_share(fleet.route_compensated_share),
       "Share of all probes whose bound assumes that a detour or a queue changed the delay, and "
       "not the time."},
      {"Error, us", describe_quantiles(fleet.error_us),
       "Distance of an answer's time from true time."},
      {"Bound, us", describe_quantiles(fleet.bound_us),
       "The larger distance from an answer's time to an end of its interval: the error limit that "
       "the host states."},
      {"Fleet spread, us", describe_quantiles(score.fleet_spread_us),
       "The largest signed error minus the smallest, in each second."},
      {"Rate error, ppb", describe_quantiles(fleet.rate_error_ppb),
       "Error of the estimated counter frequency. 1 ppb is 1 ns a second."},
      {"Rate bound, ppb", describe_quantiles(fleet.rate_bound_ppb),
       "The limit on the rate error that the host states."},
      {"Restart to first answer, s", describe_quantiles(score.resync_s),
       "Time from a daemon's restart to its first answer."},
      {"Reboot to within 50 us, s", describe_quantiles(restarts.reboot_to_target_s),
       "Time from a rebooted daemon's start to its first answer within 50 us."},
      {"Rate error after reboot, ppb", describe_quantiles(restarts.reboot_rate_error_ppb),
       "Rate error of the first answer after a reboot."},
      {"Restarts with no answer",
       describe_count(restarts.unanswered_restart_count, restarts.unanswered_restart_count > 0),
       "Restarts with no answer before the next stop or the end of the run."},
      {"Probes missed by crashed hosts",
       describe_count(restarts.crash_missed_probe_count,
                      restarts.crash_count + restarts.crash_missed_probe_count > 0),
       "Unanswered probes from a crash to the first answer after its restart."},
      {"Shortest baseline after restart",
       describe_number(restarts.min_baseline_span_s, format_span),
       "The shortest span of rate measurement that a host loaded from its disk."},
      {"Server queue swell", describe_number(score.server_queue_swell, format_ratio),
       "The largest ratio of a server's peak mean wait to its quiet one (the lowest decile), each "
       "plus the service time."},
      {"Requests per path and second", describe_number(score.requests_per_path_second, format_rate),
       "Polling cost for each pair of a host and a server."},
      {"Probes", describe_count(fleet.probe_count),
       "Requests for the time after the warmup, each compared with true time."},
      {"Checked stamps", describe_count(score.checked_stamp_count, score.checked_stamp_count > 0),
       "Stamps that the live bench checked in addition to the probes."},
      {"Exchanges", describe_count(score.exchange_count),
       "Completed requests of hosts to time servers, including those of the warmup."},
      {"Wall time, s", describe_number(wall_time_s, format_figure), "Real duration of the run."}};
  auto position = std::ranges::find(figures, "Fleet spread, us", &ScoreFigure::label);
  for (std::size_t index = 0; index < kBoundTermCount; ++index) {
    const BoundTermDescription& term = kBoundTermDescriptions.at(index);
    const auto size_us =
        score.bound_terms_us ? std::optional{score.bound_terms_us->at(index)} : std::nullopt;
    position = std::next(figures.insert(
        position, {fmt::format("Mean bound: {}, us", term.label),
                   describe_number(size_us, format_figure), std::string(term.definition)}));
  }
  for (const auto& [kind, alarm_count] : score.alarms) {
    figures.push_back({"Alarms: " + replace_underscores(kind), describe_count(alarm_count),
                       "How often a host raised this alarm."});
  }
  for (const auto& [name, value] : score.metrics) {
    figures.push_back(describe_metric(name, value));
  }
  return figures;
}

}  // namespace curlew
