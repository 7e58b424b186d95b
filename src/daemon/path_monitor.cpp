#include "daemon/path_monitor.h"

#include <algorithm>
#include <utility>

namespace curlew {
namespace {

/// Every server is silent until its first reply after a start.
constexpr Duration kMinSilenceAge = std::chrono::seconds{10};
/// A lying server chooses its round trip freely.
constexpr Duration kMaxMonitoredRoundTrip = std::chrono::minutes{2};
/// A contradiction stays a fault for this long, and while a server remains outvoted after it.
constexpr Duration kContradictionVisibility = std::chrono::minutes{10};

}  // namespace

PathMonitor::PathMonitor(CounterScale scale, std::uint64_t page_ticks_per_second)
    : scale_(scale),
      nominal_offset_{1e9 * static_cast<double>(scale.get_ticks_per_second()) /
                          static_cast<double>(page_ticks_per_second) -
                      1e9} {}

void PathMonitor::add_exchange(const Exchange& exchange) {
  if (exchange.server_index >= paths_.size()) {
    return;
  }
  Path& path = paths_[exchange.server_index];
  const Duration forward =
      exchange.server_receive.time_since_epoch() - exchange.counter_send.time_since_epoch();
  path.forward_origin = path.forward_origin.value_or(forward);
  path.delays.add_sample(
      {exchange.counter_send,
       to_microseconds(std::clamp(exchange.get_round_trip(), Duration{}, kMaxMonitoredRoundTrip)),
       to_microseconds(forward - *path.forward_origin) +
           get_counter_gain_us(exchange.counter_send)},
      threshold_, path.source);
}

void PathMonitor::update_faults(DaemonStatus& status, Duration threshold, CounterTicks now_ticks) {
  const CounterTime now = scale_.to_counter_time(now_ticks);
  counter_gain_us_ = get_counter_gain_us(now);
  update_counter_ = now;
  if (const std::optional<Rate>& page_rate = status.host.local_rate) {
    rate_ = {page_rate->ppb - nominal_offset_.ppb};
  }
  threshold_ = threshold;
  std::vector<Path> old_paths = std::exchange(paths_, {});
  for (std::size_t index = 0; index < status.links.size(); ++index) {
    const ServerStatus& server = status.host.servers[index];
    LinkStatus& link = status.links[index];
    const auto old_path = std::ranges::find(old_paths, server.name, &Path::name);
    Path& path = paths_.emplace_back(old_path != old_paths.end() ? std::exchange(*old_path, {})
                                                                 : Path{server.name});
    // The daemon tries the other addresses of a silent server, which stays silent meanwhile.
    if (std::exchange(path.address, link.address) != link.address) {
      path.delays = {};
    }
    path.source = server.diagnostics;

    // The verdicts of a host that is acquiring time again say nothing about the servers.
    const std::optional<PathFaultKind> kind = status.host.limit == ServiceLimit::kContradiction
                                                  ? std::nullopt
                                                  : find_fault_kind(server.verdict);
    const bool is_silent = kind == PathFaultKind::kSilence;
    if (std::exchange(path.verdict_kind, kind) != kind) {
      path.verdict_begin =
          now - (is_silent ? server.last_exchange_age.value_or(Duration{}) : Duration{});
    }
    link.faults = is_silent ? std::vector<PathFault>{} : path.delays.list_faults(now);
    if (const Duration age = std::max(now - path.verdict_begin, Duration{});
        kind && (!is_silent || age >= kMinSilenceAge)) {
      link.faults.push_back({.kind = *kind, .age = age});
    }
  }
  add_contradiction_faults(status, now);
}

void PathMonitor::add_contradiction_faults(DaemonStatus& status, CounterTime now) {
  // The first count is that of earlier daemons.
  const std::uint64_t count = status.host.contradiction_count;
  if (std::exchange(contradiction_count_, count).value_or(count) != count ||
      status.host.limit == ServiceLimit::kContradiction) {
    contradiction_begin_ = contradiction_begin_.value_or(now);
    contradiction_end_ = now;
  }
  const auto is_disputed = [this](const Path& path) {
    return path.verdict_kind && path.verdict_kind != PathFaultKind::kSilence &&
           path.verdict_begin - contradiction_end_ <= kMaxContradictionVerdictDelay;
  };
  if (!contradiction_begin_ || (now - contradiction_end_ > kContradictionVisibility &&
                                std::ranges::none_of(paths_, is_disputed))) {
    contradiction_begin_.reset();
    return;
  }
  for (std::size_t index = 0; index < paths_.size(); ++index) {
    std::vector<PathFault>& faults = status.links[index].faults;
    if (is_disputed(paths_[index])) {
      faults.pop_back();
    }
    faults.push_back({.kind = PathFaultKind::kContradiction,
                      .age = std::max(now - *contradiction_begin_, Duration{})});
  }
}

double PathMonitor::get_counter_gain_us(CounterTime counter) const {
  return counter_gain_us_ + to_seconds(counter - update_counter_) * rate_.ppb / 1e3;
}

}  // namespace curlew
