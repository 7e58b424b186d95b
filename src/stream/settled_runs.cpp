#include "stream/settled_runs.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "stream/merge_options.h"

namespace curlew {
namespace {

/// Counts each run's events up to one time after another. A small change of the time moves few
/// positions, and reads no other run's events.
class RunProbe {
 public:
  explicit RunProbe(std::span<const SettledRun> runs)
      : runs_(runs), positions_(runs.size()), neighbors_(runs.size()) {
    for (std::size_t index = 0; index < runs.size(); ++index) {
      neighbors_[index] = {TimeSlice::kMinNs, runs[index].get_first_time_ns()};
    }
  }

  /// Returns the number of events with times up to `time_ns`.
  std::uint64_t move_to(std::int64_t time_ns) {
    list_moved_runs(time_ns);
    // In passes without branches on the events, the cache misses of the runs overlap.
    for (auto& [index, hint_index] : moved_runs_) {
      hint_index = interpolate_index(runs_[index], hint_index, time_ns);
    }
    for (const auto& [index, hint_index] : moved_runs_) {
      set_position(index, runs_[index].count_events_until(time_ns, hint_index));
    }
    return event_count_;
  }

  [[nodiscard]] const RunPositions& get_positions() const { return positions_; }
  /// These return the times of the events on either side of the positions.
  [[nodiscard]] std::int64_t find_previous_time_ns() const {
    return std::ranges::max(neighbors_, {}, &Neighbors::previous_ns).previous_ns;
  }
  [[nodiscard]] std::int64_t find_next_time_ns() const {
    return std::ranges::min(neighbors_, {}, &Neighbors::next_ns).next_ns;
  }

 private:
  struct Neighbors {
    std::int64_t previous_ns;
    std::int64_t next_ns;
  };

  /// Returns where `time_ns` would be at the run's mean rate, and prefetches that event.
  static std::uint32_t interpolate_index(const SettledRun& run, std::uint32_t known_index,
                                         std::int64_t known_ns, std::int64_t time_ns) {
    const auto last_index = static_cast<double>(run.get_count() - 1);
    const auto span_ns =
        static_cast<double>(get_distance_ns(run.get_first_time_ns(), run.get_last_time_ns()));
    // An overflow only gives a bad hint.
    const auto step_ns = static_cast<std::int64_t>(get_distance_ns(known_ns, time_ns));
    const auto index = static_cast<std::uint32_t>(std::clamp(
        known_index + static_cast<double>(step_ns) * last_index / span_ns, 0.0, last_index));
    __builtin_prefetch(run.get_words(index));
    return index;
  }
  static std::uint32_t interpolate_index(const SettledRun& run, std::uint32_t known_index,
                                         std::int64_t time_ns) {
    return interpolate_index(run, known_index, run.get_time_ns(known_index), time_ns);
  }

  void list_moved_runs(std::int64_t time_ns) {
    moved_runs_.clear();
    for (std::uint32_t index = 0; index < runs_.size(); ++index) {
      const auto [previous_ns, next_ns] = neighbors_[index];
      if (previous_ns <= time_ns && time_ns < next_ns) {
        continue;
      }
      if (const SettledRun& run = runs_[index]; time_ns < run.get_first_time_ns()) {
        set_position(index, 0);
      } else if (time_ns >= run.get_last_time_ns()) {
        set_position(index, run.get_count());
      } else {
        moved_runs_.emplace_back(
            index, time_ns < previous_ns
                       ? interpolate_index(run, positions_[index] - 1, previous_ns, time_ns)
                       : interpolate_index(run, positions_[index], next_ns, time_ns));
      }
    }
  }

  void set_position(std::uint32_t index, std::uint32_t position) {
    const SettledRun& run = runs_[index];
    event_count_ += std::uint64_t{position} - std::exchange(positions_[index], position);
    neighbors_[index] = position == 0 ? Neighbors{TimeSlice::kMinNs, run.get_first_time_ns()}
                        : position == run.get_count()
                            ? Neighbors{run.get_last_time_ns(), TimeSlice::kMaxNs}
                            : Neighbors{run.get_time_ns(position - 1), run.get_time_ns(position)};
  }

  std::span<const SettledRun> runs_;
  RunPositions positions_;
  std::vector<Neighbors> neighbors_;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> moved_runs_;  ///< With a hint for each.
  std::uint64_t event_count_ = 0;
};

/// Returns the positions before the events at `time_ns`, and those after them.
std::pair<RunPositions, RunPositions> find_equal_times(RunProbe& probe, std::int64_t time_ns) {
  RunPositions before(probe.get_positions().size());
  if (time_ns != TimeSlice::kMinNs) {
    probe.move_to(time_ns - 1);
    before = probe.get_positions();
  }
  probe.move_to(time_ns);
  return {std::move(before), probe.get_positions()};
}

}  // namespace

SettledRun::SettledRun(const EventRun& events, std::uint32_t file_index)
    : events_(events),
      file_index_(file_index),
      count_(static_cast<std::uint32_t>(events.get_count())),
      event_size_(static_cast<std::uint32_t>(events.get_event_size())),
      first_time_ns_(get_time_ns(0)),
      last_time_ns_(get_time_ns(count_ - 1)) {}

std::uint32_t SettledRun::count_events_until(std::int64_t time_ns, std::uint32_t hint_index) const {
  // The result is in [low, high].
  std::uint32_t low = hint_index;
  std::uint32_t high = hint_index;
  for (std::uint32_t step = 1; high < count_ && get_time_ns(high) <= time_ns; step *= 2) {
    low = high + 1;
    high = std::min(high + step, count_);
  }
  for (std::uint32_t step = 1; low > 0 && get_time_ns(low - 1) > time_ns; step *= 2) {
    high = low - 1;
    low -= std::min(step, low);
  }
  while (low < high) {
    const std::uint32_t middle = low + (high - low) / 2;
    const bool is_included = get_time_ns(middle) <= time_ns;
    low = is_included ? middle + 1 : low;
    high = is_included ? high : middle;
  }
  return low;
}

std::uint64_t count_leading_events(std::span<const SettledRun> runs, std::int64_t time_ns,
                                   std::uint32_t file_index) {
  RunProbe probe(runs);
  const auto [before, after] = find_equal_times(probe, time_ns);
  std::uint64_t event_count = 0;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    event_count += runs[index].get_file_index() <= file_index ? after[index] : before[index];
  }
  return event_count;
}

RunPositions find_rank(std::span<const SettledRun> runs, std::uint64_t rank, std::int64_t hint_ns,
                       std::uint64_t hint_count) {
  // The last of the `rank` events is in [low_ns, high_ns].
  std::int64_t low_ns = TimeSlice::kMaxNs;
  std::int64_t high_ns = TimeSlice::kMinNs;
  std::uint64_t low_count = 0;   // Before `low_ns`.
  std::uint64_t high_count = 0;  // Up to `high_ns`.
  RunPositions counts;
  for (const SettledRun& run : runs) {
    low_ns = std::min(low_ns, run.get_first_time_ns());
    high_ns = std::max(high_ns, run.get_last_time_ns());
    high_count += counts.emplace_back(run.get_count());
  }
  if (rank == 0 || rank == high_count) {
    return rank == 0 ? RunPositions(runs.size()) : counts;
  }
  RunProbe probe(runs);
  // The secant method converges in a few probes at a steady rate. Bisection limits their number.
  constexpr int kSecantProbeCount = 8;
  auto [known_ns, known_count] = std::pair{low_ns, 0.0};
  double gap_ns =
      static_cast<double>(get_distance_ns(low_ns, std::clamp(hint_ns, low_ns, high_ns))) /
      static_cast<double>(hint_count);
  for (int probe_count = 0; low_ns < high_ns; ++probe_count) {
    const std::uint64_t width_ns = get_distance_ns(low_ns, high_ns);
    const double offset_ns = static_cast<double>(static_cast<__int128_t>(known_ns) - low_ns) +
                             (static_cast<double>(rank) - known_count) * gap_ns;
    const bool is_bisection = probe_count >= kSecantProbeCount && probe_count % 2 == 0;
    const std::int64_t time_ns =
        add_saturating(low_ns, is_bisection ? width_ns / 2
                               : offset_ns >= static_cast<double>(width_ns)
                                   ? width_ns - 1
                                   : static_cast<std::uint64_t>(std::max(offset_ns, 0.0)));
    const std::uint64_t count = probe.move_to(time_ns);
    if (count == rank) {
      return probe.get_positions();
    }
    if (count < rank) {
      std::tie(low_ns, low_count) = std::pair{probe.find_next_time_ns(), count};
    } else {
      std::tie(high_ns, high_count) = std::pair{probe.find_previous_time_ns(), count};
    }
    const double count_change = static_cast<double>(count) - known_count;
    const auto time_change_ns = static_cast<double>(static_cast<__int128_t>(time_ns) - known_ns);
    gap_ns = count_change * time_change_ns > 0 ? time_change_ns / count_change : gap_ns;
    std::tie(known_ns, known_count) = std::pair{time_ns, static_cast<double>(count)};
  }
  auto [positions, after] = find_equal_times(probe, low_ns);
  std::uint64_t missing_count = rank - low_count;
  for (std::size_t index = 0; missing_count > 0; ++index) {
    const auto count = std::min<std::uint64_t>(missing_count, after[index] - positions[index]);
    positions[index] += static_cast<std::uint32_t>(count);
    missing_count -= count;
  }
  return positions;
}

}  // namespace curlew
