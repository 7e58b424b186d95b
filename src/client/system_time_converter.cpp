#include "curlew/system_time_converter.h"

#include <poll.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <map>
#include <system_error>
#include <tuple>

#include "client/cancellation_deferral.h"
#include "client/owned_descriptor.h"
#include "client/system_clock_map.h"

namespace curlew {
namespace {

constexpr std::int64_t kMaxTimestampAgeNs = 10'000'000'000;
constexpr std::int64_t kRateUpdateIntervalNs = 100'000'000;

/// Receives the kernel's notification of a step, which samples miss if a second step cancels it.
///
/// Invariant: the descriptor was found to be the timer after the last step. The kernel advances
/// CLOCK_MONOTONIC_COARSE at each step, as well as at each tick, so one check for each value of
/// that clock suffices. See journal/audit-speed.md.
class StepTimer {
 public:
  /// Returns whether the system clock may have been stepped since the previous call, which includes
  /// that the application has closed the timer.
  bool take_notification() {
    if (const std::int64_t time_ns = read_posix_clock_ns(CLOCK_MONOTONIC_COARSE);
        std::exchange(check_time_ns_, time_ns) != time_ns) {
      checked_number_ = timer_.get_number();
    }
    // A timer is never writable, so POLLOUT shows most reuses of its number before the next check.
    pollfd entry{checked_number_, POLLIN | POLLOUT};
    if (entry.fd >= 0 && ::poll(&entry, 1, 0) <= 0) {
      return false;
    }
    check_time_ns_.reset();
    // Reading the timer would hide the step from a forked process that shares it.
    timer_ = create_timer();
    return true;
  }

 private:
  static OwnedDescriptor create_timer() {
    OwnedDescriptor timer(::timerfd_create(CLOCK_REALTIME, TFD_CLOEXEC));
    if (timer.is_empty()) {
      throw std::system_error(errno, std::generic_category(), "timerfd_create");
    }
    arm_step_timer(timer.get_number());
    return timer;
  }

  OwnedDescriptor timer_ = create_timer();
  /// The last result of `timer_.get_number()`, and CLOCK_MONOTONIC_COARSE before that call.
  int checked_number_ = -1;
  std::optional<std::int64_t> check_time_ns_;
};

/// Converts system times in chunks, whose arrays take 19 KB and so stay in the first-level cache.
class ChunkConverter {
 public:
  ChunkConverter(const Clock& clock, const SystemClockMap* map, std::uint32_t resolution_ns)
      : clock_(clock), map_(map), resolution_ns_(resolution_ns) {}

  /// Starts a chunk with a prefix of `times_ns`. Returns its length, which is 0 if the map is null
  /// or cannot locate the first time.
  std::size_t locate_times(std::span<const std::int64_t> times_ns) {
    const std::size_t max_length = map_ != nullptr ? std::min(times_ns.size(), kMaxLength) : 0;
    // The copy stays in registers.
    SampleInterval interval = interval_;
    std::size_t index = 0;
    for (; index < max_length; ++index) {
      if (!interval.contains(times_ns[index])) [[unlikely]] {
        const std::optional<SampleInterval> next =
            map_->find_interval(times_ns[index], resolution_ns_);
        if (!next) {
          break;
        }
        interval = interval_ = *next;
      }
      const CounterRange range = interval.locate_time(times_ns[index]);
      midpoints_[index] = range.get_midpoint();
      earliest_.counters[index] = range.earliest;
      latest_.counters[index] = range.latest;
    }
    return index;
  }

  /// As convert_counter_range() for each time of the chunk, which is as long as `stamps`. Returns
  /// the number of them without an answer.
  std::size_t convert_ranges(std::span<Stamp> stamps, std::span<ClockStatus> statuses) {
    const std::size_t length = stamps.size();
    std::size_t failure_count =
        clock_.convert_counters({midpoints_.data(), length}, stamps, statuses);
    for (RangeEnds* ends : {&earliest_, &latest_}) {
      failure_count +=
          clock_.convert_counters({ends->counters.data(), length}, ends->stamps, ends->statuses);
    }
    std::size_t unanswered_count = 0;
    for (std::size_t index = 0; index < length; ++index) {
      Stamp& stamp = stamps[index];
      const Stamp& first = earliest_.stamps[index];
      const Stamp& last = latest_.stamps[index];
      stamp.earliest_ns = std::min({stamp.earliest_ns, first.earliest_ns, last.earliest_ns});
      stamp.latest_ns = std::max({stamp.latest_ns, first.latest_ns, last.latest_ns});
      const bool is_too_wide = std::max(stamp.latest_ns - stamp.time_ns,
                                        stamp.time_ns - stamp.earliest_ns) > kMaxBoundNs;
      if (failure_count != 0 || is_too_wide) [[unlikely]] {
        for (const ClockStatus status :
             {statuses[index], earliest_.statuses[index], latest_.statuses[index],
              is_too_wide ? ClockStatus::kUnsynchronized : statuses[index]}) {
          if (status >= ClockStatus::kUnsynchronized) {
            stamp = {};
            statuses[index] = status;
            ++unanswered_count;
            break;
          }
        }
      }
    }
    return unanswered_count;
  }

 private:
  static constexpr std::size_t kMaxLength = 256;

  /// One end of each counter range.
  struct RangeEnds {
    std::array<std::uint64_t, kMaxLength> counters;
    std::array<Stamp, kMaxLength> stamps;
    std::array<ClockStatus, kMaxLength> statuses;
  };

  const Clock& clock_;
  const SystemClockMap* map_;
  std::uint32_t resolution_ns_;
  SampleInterval interval_;
  std::array<std::uint64_t, kMaxLength> midpoints_;
  RangeEnds earliest_;
  RangeEnds latest_;
};

bool has_valid_counter(const ClockSample& sample) {
  return sample.counter.earliest != 0 && sample.counter.earliest <= sample.counter.latest;
}

/// Returns the status of a time that no samples locate.
ClockStatus get_unlocated_status(const Clock& clock) {
  return clock.read().has_time() ? ClockStatus::kUnknown : ClockStatus::kUnsynchronized;
}

}  // namespace

class __attribute__((visibility("hidden"))) SystemTimeConverter::Sampler {
 public:
  void declare_max_slew(std::uint32_t max_slew_ppm) { max_slew_ppm_ = max_slew_ppm; }

  /// Takes the first sample. Without a page, samples each counter that the daemon may choose.
  void start_sampling(const Clock& clock) {
    const CancellationDeferral deferral;
    update_map(clock);
    if (map_) {
      return;
    }
    for (const CounterKind kind :
         {CounterKind::kTsc, CounterKind::kMonotonicRaw, CounterKind::kNamespacedMonotonicRaw}) {
      if (const auto counter = CounterSource::open_counter(kind, {})) {
        candidates_.emplace(kind, CandidateCounter{*counter});
      }
    }
    sample_candidates();
  }

  /// Takes a sample. Returns the map, or nullptr while it must not be used.
  const SystemClockMap* update_map(const Clock& clock) {
    const auto read_description = [&clock] {
      const ClockPage& page = clock.get_page();
      return std::tuple{SharedMemory::load(page.counter_key),
                        SharedMemory::load(page.ticks_per_second),
                        SharedMemory::load(page.counter_kind)};
    };
    auto description = read_description();
    const auto& [counter_key, ticks_per_second, counter_kind] = description;
    ClockSample sample;
    // A read of the counter may attach another page, and the sample is then repeated.
    for (bool is_current = false; !is_current;) {
      sample = sample_system_clock([&clock] { return clock.read_counter(); }, ticks_per_second);
      const auto later_description = read_description();
      is_current = std::exchange(description, later_description) == later_description;
    }
    if (ticks_per_second == 0 || !has_valid_counter(sample)) {
      sample_candidates();
      return nullptr;
    }
    if (std::exchange(counter_key_, counter_key) != counter_key || !map_) {
      map_.emplace(ticks_per_second);
      const auto entry = candidates_.find(counter_kind);
      if (entry != candidates_.end() && has_valid_counter(entry->second.last_sample)) {
        map_->add_sample(entry->second.last_sample);
      }
      candidates_.clear();
    }
    if (max_slew_ppm_) {
      map_->declare_max_slew(*max_slew_ppm_);
    }
    const std::int64_t now_ns = sample.monotonic_time_ns;
    if (max_slew_ppm_ && std::abs(now_ns - rate_time_ns_) >= kRateUpdateIntervalNs) {
      rate_time_ns_ = now_ns;
      if (const Reading reading = clock.convert_counter(sample.counter.latest);
          reading.has_time()) {
        map_->set_counter_rate(reading.rate_ppb, reading.rate_bound_ppb);
      }
    }
    const bool is_step_sampled = map_->add_sample(sample);
    if (step_timer_.take_notification() || is_step_sampled) {
      // Two steps between two samples leave timestamps with an offset that no sample shows, for as
      // long as the caller may hold them.
      holdoff_end_ns_ = now_ns + kMaxTimestampAgeNs;
    }
    map_->discard_before(now_ns - kMaxTimestampAgeNs);
    return now_ns >= holdoff_end_ns_ ? &*map_ : nullptr;
  }

  /// Without memory or a descriptor, returns nullptr, and the next call repeats the update.
  const SystemClockMap* try_update_map(const Clock& clock) noexcept {
    const CancellationDeferral deferral;
    try {
      return update_map(clock);
    } catch (const std::exception&) {
      return nullptr;
    }
  }

 private:
  struct CandidateCounter {
    CounterSource counter;
    ClockSample last_sample;
  };

  void sample_candidates() {
    for (auto& [kind, candidate] : candidates_) {
      const CounterSource& counter = candidate.counter;
      candidate.last_sample =
          sample_system_clock([&counter] { return counter.read_ticks(); }, /*ticks_per_second=*/0);
    }
  }

  StepTimer step_timer_;
  std::optional<SystemClockMap> map_;
  std::map<CounterKind, CandidateCounter> candidates_;  ///< Empty once there is a map.
  std::optional<std::uint32_t> max_slew_ppm_;
  std::uint64_t counter_key_ = 0;
  /// On CLOCK_MONOTONIC.
  std::int64_t holdoff_end_ns_ = 0;
  std::int64_t rate_time_ns_ = 0;
};

SystemTimeConverter::SystemTimeConverter(const Clock& clock)
    : clock_(&clock), sampler_(std::make_unique<Sampler>()) {
  clock.attach_page();
  sampler_->start_sampling(clock);
}

SystemTimeConverter::SystemTimeConverter(SystemTimeConverter&& other) noexcept = default;
SystemTimeConverter& SystemTimeConverter::operator=(SystemTimeConverter&& other) noexcept = default;
SystemTimeConverter::~SystemTimeConverter() = default;

void SystemTimeConverter::declare_max_slew(std::uint32_t max_slew_ppm) noexcept {
  sampler_->declare_max_slew(max_slew_ppm);
}

const SystemClockMap* SystemTimeConverter::update_map() noexcept {
  return sampler_ ? sampler_->try_update_map(*clock_) : nullptr;
}

Reading SystemTimeConverter::convert_system_time(std::int64_t system_time_ns,
                                                 std::uint32_t resolution_ns) noexcept {
  if (const SystemClockMap* map = sampler_->try_update_map(*clock_)) {
    if (const auto interval = map->find_interval(system_time_ns, resolution_ns)) {
      return convert_counter_range(
          interval->locate_time(system_time_ns),
          [this](std::uint64_t counter) { return clock_->convert_counter(counter); });
    }
  }
  return {.status = get_unlocated_status(*clock_)};
}

std::size_t SystemTimeConverter::convert_system_times(std::span<const std::int64_t> system_times_ns,
                                                      std::span<Stamp> stamps,
                                                      std::span<ClockStatus> statuses,
                                                      std::uint32_t resolution_ns) noexcept {
  ChunkConverter chunk(*clock_, sampler_->try_update_map(*clock_), resolution_ns);
  std::optional<ClockStatus> unlocated_status;
  std::size_t unanswered_count = 0;
  for (std::size_t index = 0; index < system_times_ns.size();) {
    if (const std::size_t count = chunk.locate_times(system_times_ns.subspan(index)); count != 0) {
      unanswered_count +=
          chunk.convert_ranges(stamps.subspan(index, count), statuses.subspan(index));
      index += count;
      continue;
    }
    if (!unlocated_status) {
      unlocated_status = get_unlocated_status(*clock_);
    }
    stamps[index] = {};
    statuses[index++] = *unlocated_status;
    ++unanswered_count;
  }
  return unanswered_count;
}

}  // namespace curlew
