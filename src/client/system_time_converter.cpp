#include "curlew/system_time_converter.h"

#include <poll.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <system_error>

#include "client/system_clock_map.h"

namespace curlew {
namespace {

constexpr std::int64_t kMaxTimestampAgeNs = 10'000'000'000;

/// Receives the kernel's notification of a step, which samples miss if a second step cancels it.
class StepTimer {
 public:
  StepTimer() : descriptor_(create_timer()) {}
  StepTimer(const StepTimer&) = delete;
  StepTimer& operator=(const StepTimer&) = delete;
  ~StepTimer() { ::close(descriptor_); }

  /// Returns whether the system clock was stepped since the previous call.
  bool take_notification() {
    pollfd entry{descriptor_, POLLIN};
    if (::poll(&entry, 1, 0) <= 0) {
      return false;
    }
    // Reading the timer would hide the step from a forked process that shares it.
    ::close(std::exchange(descriptor_, create_timer()));
    return true;
  }

 private:
  static int create_timer() {
    const int descriptor = ::timerfd_create(CLOCK_REALTIME, TFD_CLOEXEC);
    if (descriptor < 0) {
      throw std::system_error(errno, std::generic_category(), "timerfd_create");
    }
    arm_step_timer(descriptor);
    return descriptor;
  }

  int descriptor_;
};

}  // namespace

class __attribute__((visibility("hidden"))) SystemTimeConverter::Sampler {
 public:
  void declare_max_slew(std::uint32_t max_slew_ppm) { max_slew_ppm_ = max_slew_ppm; }

  /// Takes a sample. Returns the map, or nullptr while it must not be used.
  const SystemClockMap* update_map(const Clock& clock) {
    const ClockPage& page = clock.get_page();
    const std::uint64_t counter_key = SharedMemory::load(page.counter_key);
    const std::uint64_t ticks_per_second = SharedMemory::load(page.ticks_per_second);
    const ClockSample sample =
        sample_system_clock([&clock] { return clock.read_counter(); }, ticks_per_second);
    if (ticks_per_second == 0 || sample.counter.earliest == 0 ||
        sample.counter.latest < sample.counter.earliest) {
      return nullptr;
    }
    if (std::exchange(counter_key_, counter_key) != counter_key || !map_) {
      map_.emplace(ticks_per_second);
    }
    if (max_slew_ppm_) {
      map_->declare_max_slew(*max_slew_ppm_);
    }
    const std::int64_t now_ns = sample.monotonic_time_ns;
    const bool is_step_sampled = map_->add_sample(sample);
    if (step_timer_.take_notification() || is_step_sampled) {
      // Two steps between two samples leave timestamps with an offset that no sample shows, for as
      // long as the caller may hold them.
      holdoff_end_ns_ = now_ns + kMaxTimestampAgeNs;
    }
    map_->discard_before(now_ns - kMaxTimestampAgeNs);
    return now_ns >= holdoff_end_ns_ ? &*map_ : nullptr;
  }

 private:
  StepTimer step_timer_;
  std::optional<SystemClockMap> map_;
  std::optional<std::uint32_t> max_slew_ppm_;
  std::uint64_t counter_key_ = 0;
  /// On CLOCK_MONOTONIC.
  std::int64_t holdoff_end_ns_ = 0;
};

SystemTimeConverter::SystemTimeConverter(const Clock& clock)
    : clock_(&clock), sampler_(std::make_unique<Sampler>()) {
  clock.attach_page();
  sampler_->update_map(clock);
}

SystemTimeConverter::SystemTimeConverter(SystemTimeConverter&& other) noexcept = default;
SystemTimeConverter& SystemTimeConverter::operator=(SystemTimeConverter&& other) noexcept = default;
SystemTimeConverter::~SystemTimeConverter() = default;

void SystemTimeConverter::declare_max_slew(std::uint32_t max_slew_ppm) noexcept {
  sampler_->declare_max_slew(max_slew_ppm);
}

Reading SystemTimeConverter::convert_system_time(std::int64_t system_time_ns,
                                                 std::uint32_t resolution_ns) noexcept {
  try {
    if (const SystemClockMap* map = sampler_->update_map(*clock_)) {
      if (const auto range = map->find_counter_range(system_time_ns, resolution_ns)) {
        return convert_counter_range(
            *range, [this](std::uint64_t counter) { return clock_->convert_counter(counter); });
      }
    }
  } catch (const std::exception&) {
    // Without memory or a descriptor, the next call repeats the update.
  }
  return {.status =
              clock_->read().has_time() ? ClockStatus::kUnknown : ClockStatus::kUnsynchronized};
}

}  // namespace curlew
