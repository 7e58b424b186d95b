#include "daemon/hardware_clock.h"

#include "common/text.h"
#include "platform/nic_clock.h"

namespace curlew {
namespace {

Result<Duration> read_error_bound(const std::filesystem::path& path) {
  constexpr std::size_t kMaxFileSize = 4096;
  CURLEW_ASSIGN_OR_RETURN(const std::string text, read_text_file(path, kMaxFileSize));
  if (const auto bound_ns = parse_integer<std::uint32_t>(trim_whitespace(text))) {
    return Duration{*bound_ns};
  }
  return make_failure("error_bound_file {} holds no number of nanoseconds", path.string());
}

class KernelClock final : public HardwareClock {
 public:
  KernelClock(PhcPaths paths, const TransportClocks& clocks)
      : paths_(std::move(paths)),
        // The caller's other functions belong to its thread.
        clocks_{.read_counter = clocks.read_counter,
                .ticks_per_second = clocks.ticks_per_second,
                .read_system_time = clocks.read_system_time,
                .count_clock_steps = nullptr} {}

  PhcReading read_clock(const PhcRequest& request) override {
    PhcReading reading{.request_index = request.request_index};
    if (const Result<> result = read_device(request.interface_name, reading); !result) {
      device_.reset();
      reading.error = result.error().message;
    }
    return reading;
  }

 private:
  Result<> check_interface(const std::string& name) const {
    CURLEW_ASSIGN_OR_RETURN(const NicDescription nic, describe_nic(name));
    if (resolve_device_path(paths_.device) != nic.clock_path) {
      return make_failure("ptp4l disciplines {}, the clock of {}, and not {}",
                          nic.clock_path.string(), name, paths_.device.string());
    }
    return {};
  }

  Result<> read_device(const std::string& interface_name, PhcReading& reading) {
    if (!interface_name.empty()) {
      CURLEW_RETURN_IF_ERROR(check_interface(interface_name));
    }
    if (!clocks_.count_clock_steps) {
      try {
        clocks_.count_clock_steps = make_step_counter();
      } catch (const std::exception& error) {
        return make_failure("{}", error.what());
      }
    }
    if (!device_) {
      CURLEW_ASSIGN_OR_RETURN(device_, NicClock::open_device(paths_.device));
    }
    const TransportSample before = clocks_.take_sample();
    const std::optional<NicClockSample> sample = device_->read_sample();
    if (!sample) {
      return make_errno_failure("cannot read {}", paths_.device.string());
    }
    reading.counter_after = clocks_.locate_packet(sample->system_time_after, before).latest;
    reading.counter_before = clocks_.locate_packet(sample->system_time_before, before).earliest;
    reading.clock_time = Duration{sample->nic_time_ns};
    // The driver caches the bound of its last read.
    if (!paths_.error_bound_file.empty()) {
      CURLEW_ASSIGN_OR_RETURN(reading.error_bound, read_error_bound(paths_.error_bound_file));
    }
    return {};
  }

  PhcPaths paths_;
  TransportClocks clocks_;
  std::optional<NicClock> device_;
};

}  // namespace

std::unique_ptr<HardwareClock> open_kernel_clock(PhcPaths paths, const TransportClocks& clocks) {
  return std::make_unique<KernelClock>(std::move(paths), clocks);
}

void ClockReader::start_read(const PhcRequest& request) {
  if (is_pending_) {
    return;
  }
  const Result<> posted = worker_.post_task([this, request] {
    completions_.post_completion([this, reading = clock_->read_clock(request)] {
      is_pending_ = false;
      reading_ = reading;
    });
  });
  is_pending_ = posted.has_value();
}

}  // namespace curlew
