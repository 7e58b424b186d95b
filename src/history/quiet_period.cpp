#include "history/quiet_period.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "common/checksum.h"
#include "history/time_step.h"
#include "platform/file_descriptor.h"

namespace curlew {
namespace {

using RoundTrips = std::vector<std::optional<Duration>>;

constexpr std::uint32_t kQuietFileVersion = 1;
/// About 1.5 MB with six servers. A period ends at a restart, an outage or a change of verdict.
constexpr std::size_t kMaxQuietPeriodCount = 10'000;
constexpr std::size_t kMaxQuietFileSize = std::size_t{16} << 20;

RoundTrips list_accepted_round_trips(const HistoryBlock& block) {
  RoundTrips round_trips(block.declarations ? block.servers.size() : 0);
  for (std::size_t index = 0; index < round_trips.size(); ++index) {
    const auto accepts_server = [index](const StatusRecord& status) {
      return index < status.verdicts.size() && status.verdicts[index] == ServerVerdict::kAccepted;
    };
    const ServerRecord& server = block.servers[index];
    if (!server.address.empty() && std::ranges::all_of(block.statuses, accepts_server)) {
      round_trips[index] = server.min_round_trip.value_or(Duration{});
    }
  }
  return round_trips;
}

/// Makes `round_trips` cover the time of `other` too.
void combine_round_trips(RoundTrips& round_trips, const RoundTrips& other) {
  round_trips.resize(other.size() == round_trips.size() ? other.size() : 0);
  for (std::size_t index = 0; index < round_trips.size(); ++index) {
    std::optional<Duration>& round_trip = round_trips[index];
    round_trip = round_trip && other[index] ? std::max(round_trip, other[index]) : std::nullopt;
  }
}

bool has_same_accepted_servers(const RoundTrips& left, const RoundTrips& right) {
  const auto is_accepted = [](const std::optional<Duration>& value) { return value.has_value(); };
  return std::ranges::equal(left, right, {}, is_accepted, is_accepted);
}

}  // namespace

void QuietPeriodFinder::add_block(const HistoryBlock& block) {
  if (!block.has_run_key(run_key_)) {
    run_key_ = block.get_run_key();
    last_fresh_segment_ = {};
    end_counter_ = summarized_counter_ = 0;
    for (const QuietPeriod& period : periods_) {
      if (period.run_key == run_key_) {
        summarized_counter_ = std::max(summarized_counter_, period.counters.latest);
      }
    }
  } else if (block.get_begin_counter() > end_counter_) {
    last_fresh_segment_ = {};
  }
  end_counter_ = std::max(end_counter_, block.end_counter);
  const RoundTrips block_round_trips = list_accepted_round_trips(block);
  combine_round_trips(round_trips_, block_round_trips);
  for (const ServedSpan& span : block.spans) {
    const Segment& segment = span.segment;
    if (span.has_answers() && segment.fresh_ticks != 0 &&
        segment.start_counter > last_fresh_segment_.start_counter) {
      add_interval(std::exchange(last_fresh_segment_, segment), segment);
      round_trips_ = block_round_trips;
    }
  }
}

void QuietPeriodFinder::add_interval(const Segment& previous, const Segment& segment) {
  const double elapsed_ns = get_elapsed_ns(previous, segment);
  const TimeChange change = measure_time_change(previous, segment, elapsed_ns);
  if (previous.span_ticks == 0 || previous.start_counter < summarized_counter_ ||
      elapsed_ns > kMaxQuorumIntervalNs || change.is_step() ||
      !std::isfinite(change.uncertainty_ns)) {
    return;
  }
  if (periods_.empty() || periods_.back().counters.latest != previous.start_counter ||
      periods_.back().run_key != run_key_ ||
      !has_same_accepted_servers(periods_.back().round_trips, round_trips_)) {
    periods_.push_back({.run_key = run_key_,
                        .counters = {.earliest = previous.start_counter},
                        .begin_time_ns = previous.target_time_ns,
                        .round_trips = round_trips_});
  }
  QuietPeriod& period = periods_.back();
  summarized_counter_ = period.counters.latest = segment.start_counter;
  period.end_time_ns = segment.target_time_ns;
  period.max_hidden_step_ns = std::max(period.max_hidden_step_ns, change.get_max_size_ns());
  combine_round_trips(period.round_trips, round_trips_);
}

Bytes encode_quiet_periods(std::span<const QuietPeriod> periods) {
  periods = periods.last(std::min(periods.size(), kMaxQuietPeriodCount));
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_number(kQuietFileVersion);
  writer.write_number(static_cast<std::uint32_t>(periods.size()));
  for (const QuietPeriod& period : periods) {
    writer.write_string(period.run_key.boot_id);
    writer.write_string(period.run_key.source_name);
    writer.write_number(period.run_key.run_id);
    writer.write_number(period.counters.earliest);
    writer.write_number(period.counters.latest);
    writer.write_number(period.begin_time_ns);
    writer.write_number(period.end_time_ns);
    writer.write_number(period.max_hidden_step_ns);
    writer.write_number(static_cast<std::uint32_t>(period.round_trips.size()));
    for (const std::optional<Duration>& round_trip : period.round_trips) {
      writer.write_number<std::int64_t>(round_trip.value_or(Duration{-1}).count());
    }
  }
  writer.write_number(compute_crc32(bytes));
  return bytes;
}

std::optional<std::vector<QuietPeriod>> decode_quiet_periods(ByteView bytes) {
  ByteReader reader(bytes);
  reader.require_valid(reader.read_number<std::uint32_t>() == kQuietFileVersion);
  std::vector<QuietPeriod> periods;
  for (auto count = reader.read_number<std::uint32_t>(); count > 0 && !reader.has_failed();
       --count) {
    QuietPeriod& period = periods.emplace_back(QuietPeriod{
        {reader.read_string(), reader.read_string(), reader.read_number<std::uint64_t>()},
        {reader.read_number<CounterTicks>(), reader.read_number<CounterTicks>()},
        reader.read_number<std::int64_t>(),
        reader.read_number<std::int64_t>(),
        reader.read_number<double>()});
    reader.require_valid(period.counters.earliest < period.counters.latest);
    for (auto server_count = reader.read_number<std::uint32_t>();
         server_count > 0 && !reader.has_failed(); --server_count) {
      const Duration round_trip{reader.read_number<std::int64_t>()};
      period.round_trips.push_back(round_trip < Duration{} ? std::nullopt
                                                           : std::optional{round_trip});
    }
  }
  const ByteView checked_bytes = bytes.first(bytes.size() - reader.get_remaining_size());
  reader.require_valid(reader.read_number<std::uint32_t>() == compute_crc32(checked_bytes));
  reader.require_valid(reader.get_remaining_size() == 0);
  return reader.has_failed() ? std::nullopt : std::optional{std::move(periods)};
}

Result<std::vector<QuietPeriod>> read_quiet_periods(std::filesystem::path evidence_path) {
  const std::filesystem::path& path = evidence_path.replace_extension(kQuietFileExtension);
  const Result<FileDescriptor> file = open_file(path, O_RDONLY | O_NONBLOCK);
  if (!file) {
    return errno == ENOENT ? Result<std::vector<QuietPeriod>>{} : tl::unexpected(file.error());
  }
  CURLEW_ASSIGN_OR_RETURN(const Bytes bytes, read_prefix(*file, kMaxQuietFileSize, path));
  std::optional<std::vector<QuietPeriod>> periods = decode_quiet_periods(bytes);
  if (!periods) {
    return make_input_error("{}: the file is corrupt or has an unknown version", path.string());
  }
  return std::move(*periods);
}

}  // namespace curlew
