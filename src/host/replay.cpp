#include "host/replay.h"

#include <algorithm>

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
  explicit ReplayHost(const HostSettings& settings)
      : timekeeper_(settings, make_resume_plan(settings.counter_identity, {}, now_), {},
                    page_writer_, observer_, alarms_, now_) {}

  void add_exchange(const Exchange& exchange) {
    if (duplicate_filters_[exchange.server_index].admit_exchange(exchange)) {
      run_until(exchange.counter_receive);
      timekeeper_.add_exchange(exchange, 0);
    }
  }

  Reading read_clock(CounterTime counter) {
    run_until(counter);
    return read_page_at(page_, now_);
  }

  HostStatus get_status() const {
    HostStatus status;
    timekeeper_.fill_status(now_, status);
    return status;
  }

 private:
  void run_until(CounterTime counter) {
    while (timekeeper_.get_next_timer() < counter) {
      set_counter(timekeeper_.get_next_timer());
      timekeeper_.handle_timer();
    }
    set_counter(counter);
  }

  void set_counter(CounterTime counter) {
    now_ = counter.time_since_epoch().count();
    std::ignore = timekeeper_.advance_counter(now_);
  }

  ClockPage page_;
  CounterTicks now_ = 0;
  PageWriter page_writer_{page_, CounterDescription{}, [this] { return now_; }};
  HostObserver observer_;
  AlarmSet alarms_{observer_};
  Timekeeper timekeeper_;
  std::array<DuplicateFilter, kMaxServerCount> duplicate_filters_;
};

}  // namespace

void replay_trace(const Trace& trace, const ReplayOptions& options,
                  const std::function<void(const ReplayAnswer&)>& handle_answer) {
  HostSettings settings;
  // A trace without exchanges is a host whose only server is silent.
  settings.servers.resize(std::max<std::size_t>(trace.server_names.size(), 1));
  settings.tolerated_liars = options.tolerated_liars;
  ReplayHost host(settings);
  const auto to_host_counter = [&trace](CounterTime counter) {
    return CounterTime{counter - trace.min_counter + kStartLead};
  };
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
