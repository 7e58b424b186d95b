#include "host/replay.h"

#include <algorithm>
#include <map>
#include <memory>
#include <numeric>
#include <utility>

#include "client/page_reader.h"
#include "host/timekeeper.h"

namespace curlew {
namespace {

/// The host starts this long before the first row, so that its commit wait is over by then.
constexpr Duration kStartLead = std::chrono::seconds{1};

/// Drops further replies to one request, as the on-wire protocol does before the timekeeper.
class DuplicateFilter {
 public:
  bool admit_exchange(const Exchange& exchange) {
    if (std::ranges::find(send_counters_, exchange.counter_send) != send_counters_.end()) {
      return false;
    }
    send_counters_[admitted_count_++ % send_counters_.size()] = exchange.counter_send;
    return true;
  }

 private:
  std::array<CounterTime, ClientAssociation::kRequestWindowSize> send_counters_{};
  std::size_t admitted_count_ = 0;
};

/// A timekeeper on a private page, whose 1 GHz counter starts at zero.
class ReplayHost {
 public:
  ReplayHost(VoteTable votes, const RouteFloors& route_floors) : votes_(std::move(votes)) {
    settings_.route_floors = route_floors;
    // A trace has no record of the saves.
    settings_.guards.requires_durable_ceiling = false;
    settings_.servers.resize(votes_.vote_indexes.size());
    settings_.counter_identity.boot_id = "replay";
    start_timekeeper({});
  }

  void schedule_restart(CounterTime save_counter, CounterTime counter) {
    const auto saved = std::make_shared<LoadedCalibrations>();
    events_.emplace(save_counter, [this, saved] { *saved = save_calibration(); });
    events_.emplace(counter, [this, saved] { start_timekeeper(*saved); });
  }

  void add_exchange(const Exchange& exchange) {
    if (duplicate_filters_[exchange.server_index].admit_exchange(exchange)) {
      run_until(exchange.counter_receive);
      timekeeper_->add_leap_vote({.server_index = exchange.server_index,
                                  .counter_send = exchange.counter_send,
                                  .server_receive = exchange.server_receive,
                                  .poll_interval = exchange.poll_interval});
      timekeeper_->add_exchange(exchange, 0);
    }
  }

  Reading read_clock(CounterTime counter) {
    run_until(counter);
    return read_page_at(page_, now_);
  }

  HostStatus get_status() const {
    HostStatus status;
    timekeeper_->fill_status(now_, status);
    return status;
  }

 private:
  LoadedCalibrations save_calibration() {
    Calibration calibration{.counter_identity = settings_.counter_identity};
    Bytes bytes;
    timekeeper_->save_state(calibration, bytes);
    return {.generations = {decode_calibration(bytes).value()}};
  }

  void start_timekeeper(const LoadedCalibrations& calibrations) {
    StateIndexes state_indexes(settings_.servers.size());
    std::iota(state_indexes.begin(), state_indexes.end(), std::size_t{0});
    const std::unique_ptr<Timekeeper> previous = std::exchange(
        timekeeper_,
        std::make_unique<Timekeeper>(
            settings_, make_resume_plan(settings_.counter_identity, calibrations, now_), votes_,
            state_indexes, page_writer_, observer_, alarms_, now_));
    // The daemon's distrust record has these, however old the calibration is.
    if (previous) {
      timekeeper_->get_declaration_monitor().restore_states(previous->get_declaration_monitor());
      if (previous->is_contradicted()) {
        timekeeper_->restore_contradiction();
      }
    }
  }

  void run_until(CounterTime counter) {
    while (!events_.empty() && events_.begin()->first <= counter) {
      const auto event = events_.extract(events_.begin());
      run_timers_until(event.key());
      event.mapped()();
    }
    run_timers_until(counter);
  }

  void run_timers_until(CounterTime counter) {
    while (timekeeper_->get_next_timer() < counter) {
      set_counter(timekeeper_->get_next_timer());
      timekeeper_->handle_timer();
    }
    set_counter(counter);
  }

  void set_counter(CounterTime counter) {
    now_ = counter.time_since_epoch().count();
    std::ignore = timekeeper_->advance_counter(now_);
  }

  HostSettings settings_;
  VoteTable votes_;
  std::multimap<CounterTime, std::function<void()>> events_;
  ClockPage page_;
  CounterTicks now_ = 0;
  PageWriter page_writer_{page_, CounterDescription{}, [this] { return now_; }};
  HostObserver observer_;
  AlarmSet alarms_{observer_};
  std::unique_ptr<Timekeeper> timekeeper_;
  std::array<DuplicateFilter, kMaxServerCount> duplicate_filters_;
};

}  // namespace

void replay_trace(const Trace& trace, const ReplayOptions& options,
                  const std::function<void(const ReplayAnswer&)>& handle_answer) {
  // A trace without exchanges is a host whose only server is silent.
  VoteTable votes{trace.vote_indexes.empty() ? std::vector<std::size_t>{0} : trace.vote_indexes};
  votes.liar_count =
      options.tolerated_liars.value_or(get_tolerated_liar_count(votes.get_vote_count()));
  ReplayHost host(std::move(votes), options.route_floors);
  const auto to_host_counter = [&trace](CounterTime counter) {
    return CounterTime{counter - trace.min_counter + kStartLead};
  };
  for (const TraceRestart& restart : trace.restarts) {
    host.schedule_restart(to_host_counter(restart.save_counter), to_host_counter(restart.counter));
  }
  auto next_exchange = trace.exchanges.begin();
  for (const CounterTime query : trace.queries) {
    for (; next_exchange != trace.exchanges.end() && next_exchange->counter_receive <= query;
         ++next_exchange) {
      Exchange exchange = *next_exchange;
      exchange.counter_send = to_host_counter(exchange.counter_send);
      exchange.counter_receive = to_host_counter(exchange.counter_receive);
      host.add_exchange(exchange);
    }
    ReplayAnswer answer{.counter = query, .reading = host.read_clock(to_host_counter(query))};
    if (options.has_diagnostics) {
      const HostStatus status = host.get_status();
      answer.limit = status.limit;
      answer.baseline_rate = status.baseline_rate;
    }
    handle_answer(answer);
  }
}

}  // namespace curlew
