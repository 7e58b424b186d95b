#include "host/trace.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "common/text.h"
#include "host/advertised_error.h"
#include "host/identity/vote_assignment.h"

namespace curlew {
namespace {

/// Indexes into kTraceColumnNames.
enum Column {
  kKind,
  kServer,
  kCounterSend,
  kServerReceive,
  kServerTransmit,
  kCounterReceive,
  kRootDistance,
  kMinForwardDelay,
  kMinReverseDelay,
  kGroup
};

/// The limit that MinDelays states.
constexpr Duration kMaxDeclaredDelay = std::chrono::seconds{1};
/// Distinct pairs of a server and a group. Reloads can move a server between groups.
constexpr std::size_t kMaxMembershipCount = 256;

class TraceParser {
 public:
  explicit TraceParser(CsvReader& reader) : reader_(reader) {}

  Result<Trace> parse_rows() {
    for (std::size_t column = 0; column < kTraceColumnNames.size(); ++column) {
      has_column_[column] =
          std::ranges::any_of(reader_.get_column_names(), [column](const std::string& name) {
            return equals_ignoring_case(name, kTraceColumnNames[column]);
          });
      if (has_column_[column] || column < kMinForwardDelay) {
        CURLEW_ASSIGN_OR_RETURN(field_indexes_[column],
                                reader_.find_column(kTraceColumnNames[column]));
      }
    }
    while (true) {
      CURLEW_ASSIGN_OR_RETURN(const bool has_row, reader_.read_row());
      if (!has_row) {
        assign_votes();
        return std::move(trace_);
      }
      CURLEW_RETURN_IF_ERROR(parse_row());
    }
  }

 private:
  Result<> parse_row() {
    std::string_view kind = get_field(kKind);
    std::string normalized_kind;
    if (kind != "exchange" && kind != "query") {
      kind = normalized_kind = to_lower_case(trim_whitespace(kind));
    }
    if (kind == "exchange") {
      return parse_exchange();
    }
    if (kind == "restart") {
      return parse_restart();
    }
    if (kind != "query") {
      return make_error(
          kKind, fmt::format(R"(expected "exchange", "query" or "restart", got "{}")", kind));
    }
    CURLEW_ASSIGN_OR_RETURN(trace_.queries.emplace_back(), parse_counter(kCounterReceive));
    return {};
  }

  Result<> parse_exchange() {
    Exchange& exchange = trace_.exchanges.emplace_back();
    CURLEW_ASSIGN_OR_RETURN(exchange.server_index, parse_server());
    CURLEW_ASSIGN_OR_RETURN(exchange.counter_send, parse_counter(kCounterSend));
    CURLEW_ASSIGN_OR_RETURN(exchange.server_receive, parse_nanoseconds<UnixTime>(kServerReceive));
    CURLEW_ASSIGN_OR_RETURN(exchange.server_transmit, parse_nanoseconds<UnixTime>(kServerTransmit));
    CURLEW_ASSIGN_OR_RETURN(exchange.counter_receive, parse_counter(kCounterReceive));
    CURLEW_ASSIGN_OR_RETURN(exchange.root_distance, parse_nanoseconds<Duration>(kRootDistance));
    // No server can cause these two errors, so they show a fault in the trace's producer.
    CURLEW_RETURN_IF_ERROR(check_counter_order(exchange.counter_send, exchange.counter_receive));
    if (exchange.root_distance < Duration::zero()) {
      return make_error(kRootDistance,
                        fmt::format("must not be negative, got {}", get_field(kRootDistance)));
    }
    if (!has_column_[kMinForwardDelay] && !has_column_[kMinReverseDelay]) {
      exchange.root_distance = std::max(exchange.root_distance, kRootDistanceResolution);
    }
    CURLEW_ASSIGN_OR_RETURN(exchange.min_delays.forward, parse_min_delay(kMinForwardDelay));
    CURLEW_ASSIGN_OR_RETURN(exchange.min_delays.reverse, parse_min_delay(kMinReverseDelay));
    return parse_group(exchange.server_index);
  }

  Result<> parse_group(std::size_t server_index) {
    if (has_column_[kGroup] && !get_field(kGroup).empty()) {
      memberships_.emplace(server_index, to_lower_case(trim_whitespace(get_field(kGroup))));
    }
    if (memberships_.size() > kMaxMembershipCount) {
      return make_error(kGroup, fmt::format("the limit is {} pairs of a server and a group",
                                            kMaxMembershipCount));
    }
    return {};
  }

  /// Numbers the votes in the order of the sorted names, so that the rows' order has no effect.
  void assign_votes() {
    std::vector<ServerIdentity> entries;
    for (const std::string& name :
         std::set(trace_.server_names.begin(), trace_.server_names.end())) {
      entries.push_back({.configured_address = name});
    }
    for (const auto& [server_index, group] : memberships_) {
      entries.push_back({.configured_address = trace_.server_names[server_index], .group = group});
    }
    trace_.vote_indexes = find_configured_votes(entries);
    trace_.vote_indexes.resize(trace_.server_names.size());
  }

  Result<> parse_restart() {
    TraceRestart& restart = trace_.restarts.emplace_back();
    CURLEW_ASSIGN_OR_RETURN(restart.save_counter, parse_counter(kCounterSend));
    CURLEW_ASSIGN_OR_RETURN(restart.counter, parse_counter(kCounterReceive));
    return check_counter_order(restart.save_counter, restart.counter);
  }

  Result<> check_counter_order(CounterTime counter_send, CounterTime counter_receive) const {
    if (counter_receive < counter_send) {
      return make_error(kCounterReceive,
                        fmt::format("must not be less than counter_send ({}), got {}",
                                    get_field(kCounterSend), get_field(kCounterReceive)));
    }
    return {};
  }

  Result<Duration> parse_min_delay(Column column) const {
    if (!has_column_[column] || trim_whitespace(get_field(column)).empty()) {
      return Duration::zero();
    }
    CURLEW_ASSIGN_OR_RETURN(const Duration delay, parse_nanoseconds<Duration>(column));
    if (delay < Duration::zero() || delay > kMaxDeclaredDelay) {
      return make_error(column, fmt::format("must be from 0 to {}, got {}",
                                            kMaxDeclaredDelay.count(), delay.count()));
    }
    return delay;
  }

  Result<std::size_t> parse_server() {
    std::vector<std::string>& names = trace_.server_names;
    if (const auto match = std::ranges::find(names, get_field(kServer)); match != names.end()) {
      return match - names.begin();
    }
    std::string name = to_lower_case(trim_whitespace(get_field(kServer)));
    const std::size_t server_index = std::ranges::find(names, name) - names.begin();
    if (name.empty()) {
      return make_error(kServer, "an exchange needs a server name");
    }
    if (server_index == kMaxServerCount) {
      return make_error(
          kServer, fmt::format(R"("{}" exceeds the limit of {} servers)", name, kMaxServerCount));
    }
    if (server_index == names.size()) {
      names.push_back(std::move(name));
    }
    return server_index;
  }

  Result<CounterTime> parse_counter(Column column) {
    CURLEW_ASSIGN_OR_RETURN(const CounterTime counter, parse_nanoseconds<CounterTime>(column));
    trace_.min_counter = std::min(trace_.min_counter, counter);
    max_counter_ = std::max(max_counter_, counter);
    const std::uint64_t span_ns =
        static_cast<std::uint64_t>(max_counter_.time_since_epoch().count()) -
        trace_.min_counter.time_since_epoch().count();
    if (span_ns >= kTimestampLimit.count() / 2) {
      return make_error(column, "the trace's counter values span more than the limit of 73 years");
    }
    return counter;
  }

  template <typename Value>
  Result<Value> parse_nanoseconds(Column column) const {
    CURLEW_ASSIGN_OR_RETURN(const std::int64_t value,
                            reader_.parse_integer(field_indexes_[column]));
    return Value{Duration{value}};
  }

  std::string_view get_field(Column column) const {
    return reader_.get_fields()[field_indexes_[column]];
  }

  tl::unexpected<Error> make_error(Column column, std::string_view cause) const {
    return reader_.make_field_error(field_indexes_[column], cause);
  }

  CsvReader& reader_;
  std::array<std::size_t, kTraceColumnNames.size()> field_indexes_{};
  std::array<bool, kTraceColumnNames.size()> has_column_{};
  CounterTime max_counter_ = CounterTime::min();
  std::set<std::pair<std::size_t, std::string>> memberships_;
  Trace trace_;
};

void sort_trace(Trace& trace) {
  std::vector<std::size_t> sorted_indexes;
  sorted_indexes.reserve(trace.server_names.size());
  for (const std::string& name : trace.server_names) {
    sorted_indexes.push_back(std::ranges::count_if(
        trace.server_names, [&name](const std::string& other_name) { return other_name < name; }));
  }
  std::ranges::sort(trace.server_names);
  for (Exchange& exchange : trace.exchanges) {
    exchange.server_index = sorted_indexes[exchange.server_index];
  }
  const auto get_key = [](const Exchange& exchange) {
    return std::tie(exchange.counter_receive, exchange.server_index, exchange.counter_send,
                    exchange.server_receive, exchange.server_transmit, exchange.root_distance,
                    exchange.min_delays.forward, exchange.min_delays.reverse);
  };
  if (!std::ranges::is_sorted(trace.exchanges, {}, get_key)) {
    std::ranges::sort(trace.exchanges, {}, get_key);
  }
  std::ranges::sort(trace.queries);
  std::ranges::sort(trace.restarts);
}

}  // namespace

Result<Trace> read_trace(CsvReader& reader) {
  CURLEW_ASSIGN_OR_RETURN(Trace trace, TraceParser(reader).parse_rows());
  sort_trace(trace);
  return trace;
}

}  // namespace curlew
