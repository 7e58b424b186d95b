#include "client/counter_source.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <charconv>
#include <chrono>
#include <cmath>
#include <string>
#include <thread>
#include <utility>

#include "client/cancellation_deferral.h"
#include "client/clock_sample.h"
#include "client/owned_descriptor.h"
#include "client/time_namespace.h"
#include "curlew/tsc.h"

namespace curlew {
namespace {

#if defined(__x86_64__)
constexpr bool kHasTsc = true;
#else
constexpr bool kHasTsc = false;
#endif

std::atomic<CounterSource::ExternalOpener> external_opener = nullptr;

std::string read_first_word(const char* path) {
  constexpr std::size_t kMaxWordSize = 64;
  std::string word(kMaxWordSize, '\0');
  const CancellationDeferral deferral;
  const int descriptor = open_temporary_descriptor(path, O_RDONLY);
  if (descriptor < 0) {
    return {};
  }
  word.resize(std::max<ssize_t>(::read(descriptor, word.data(), word.size()), 0));
  ::close(descriptor);
  return word.substr(0, word.find('\n'));
}

/// Returns the most tightly bracketed of several simultaneous readings.
BracketedValue<std::int64_t> pair_with_raw_clock(const CounterSource& source) {
  constexpr int kAttemptCount = 200;
  return read_bracketed([&source] { return source.read_ticks(); },
                        [] { return read_posix_clock_ns(CLOCK_MONOTONIC_RAW); }, kAttemptCount);
}

}  // namespace

std::optional<BootId> read_kernel_boot_id() {
  std::string digits = read_first_word("/proc/sys/kernel/random/boot_id");
  std::erase(digits, '-');
  BootId boot_id{};
  if (digits.size() != 2 * boot_id.size()) {
    return std::nullopt;
  }
  for (std::size_t index = 0; index < boot_id.size(); ++index) {
    std::from_chars(&digits[2 * index], &digits[2 * index + 2], boot_id[index], 16);
  }
  return boot_id;
}

std::optional<CounterKind> detect_counter_kind() {
  errno = 0;
  const std::string name =
      read_first_word("/sys/devices/system/clocksource/clocksource0/current_clocksource");
  if (name.empty()) {
    return std::nullopt;
  }
  return kHasTsc && name == "tsc" ? CounterKind::kTsc : CounterKind::kMonotonicRaw;
}

CounterSource::CounterSource(CounterKind kind, const BootId& boot_id)
    : kind_(kind), boot_id_(boot_id), key_(compute_counter_key(kind, boot_id)) {}

CounterSource::CounterSource(const BootId& boot_id, TickReader read_external_ticks,
                             std::int64_t external_suspended_ns)
    : CounterSource(CounterKind::kExternal, boot_id) {
  read_external_ticks_ = std::move(read_external_ticks);
  external_suspended_ns_ = external_suspended_ns;
}

void CounterSource::set_external_opener(ExternalOpener opener) noexcept {
  external_opener = opener;
}

std::optional<CounterSource> CounterSource::open_counter(
    CounterKind kind, const std::filesystem::path& runtime_directory) {
  if (kind == CounterKind::kExternal) {
    const ExternalOpener opener = external_opener;
    return opener != nullptr ? opener(runtime_directory) : std::nullopt;
  }
  const bool is_readable = is_monotonic_raw(kind) ? read_namespace_offset_ns().has_value()
                                                  : kHasTsc && kind == CounterKind::kTsc;
  return is_readable ? std::optional{CounterSource(kind, read_kernel_boot_id().value_or(BootId{}))}
                     : std::nullopt;
}

std::uint64_t CounterSource::read_ticks() const noexcept {
#if defined(__x86_64__)
  if (kind_ == CounterKind::kTsc) {
    return Tsc::read_ticks();
  }
#else
  __sync_synchronize();
#endif
  if (kind_ == CounterKind::kExternal) {
    return read_external_ticks_();
  }
  const std::optional<std::int64_t> offset_ns = read_namespace_offset_ns();
  return offset_ns ? read_posix_clock_ns(CLOCK_MONOTONIC_RAW) - *offset_ns : 0;
}

const std::uint64_t& CounterSource::order_load(const std::uint64_t& word,
                                               [[maybe_unused]] std::uint64_t ticks) noexcept {
#if defined(__x86_64__)
  return Tsc::order_load(word, ticks);
#else
  __sync_synchronize();
  return word;
#endif
}

CounterDescription CounterSource::measure_description() const {
  CounterDescription description{.kind = kind_, .boot_id = boot_id_};
  if (kind_ == CounterKind::kTsc) {
    // The measurement is good to about 2 ppm. Rounding to about 40 ppm makes it repeatable.
    constexpr std::uint64_t kResolutionHz = 100'000;
    const auto first = pair_with_raw_clock(*this);
    std::this_thread::sleep_for(std::chrono::milliseconds{10});
    const auto last = pair_with_raw_clock(*this);
    const double frequency_hz =
        1e9 * static_cast<double>(last.counter.earliest - first.counter.earliest) /
        static_cast<double>(last.value - first.value);
    description.ticks_per_second = std::llround(frequency_hz / kResolutionHz) * kResolutionHz;
  }
  return description;
}

}  // namespace curlew
