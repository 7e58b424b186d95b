#include "server/system_reference.h"

#include <sys/timex.h>

#include <utility>

namespace curlew {
namespace {

using namespace std::chrono_literals;

// Makes the cost of adjtimex negligible. Divides a second, so no cached status spans a leap.
constexpr Duration kStatusCacheInterval = 10ms;
// The kernel's maximum error 20 s after an update. Daemons poll a reference clock every 16 s.
constexpr Duration kMaxErrorAfterRecentUpdate = 10ms;
// 30 ns, the time to read the system clock.
constexpr std::int8_t kPrecisionLog2 = -25;

/// Above stratum 1, the field is the IPv4 address of the source, which clients compare with their
/// own to detect a loop (RFC 5905, section 7.3). A loopback address matches no remote client.
std::uint32_t select_reference_id(const SystemReferenceSettings& settings) {
  // Only the first is the local clock of ntpd and chronyd, which is not traceable to UTC.
  constexpr std::uint32_t kLocalClockAddress = 0x7f7f'0101;    // 127.127.1.1
  constexpr std::uint32_t kUnknownClockAddress = 0x7f7f'0001;  // 127.127.0.1
  if (settings.stratum == 1) {
    return make_reference_id(settings.is_local_reference ? "LOCL" : "XSYS");
  }
  return settings.is_local_reference ? kLocalClockAddress : kUnknownClockAddress;
}

LeapIndicator to_leap_indicator(int clock_state) {
  switch (clock_state) {
    case TIME_OK:
    case TIME_WAIT:
      return LeapIndicator::kNone;
    case TIME_INS:
      return LeapIndicator::kInsertSecond;
    case TIME_DEL:
      return LeapIndicator::kDeleteSecond;
    default:
      return LeapIndicator::kUnsynchronized;
  }
}

}  // namespace

KernelClockStatus read_kernel_clock_status() {
  timex parameters{};  // With `modes` zero, adjtimex only reads.
  const int clock_state = adjtimex(&parameters);
  return {to_leap_indicator(clock_state), std::chrono::microseconds{parameters.maxerror}};
}

SystemReference::SystemReference(const SystemReferenceSettings& settings,
                                 std::function<KernelClockStatus()> read_status)
    : settings_(settings), read_status_(std::move(read_status)) {}

std::optional<ReferenceReading> SystemReference::read_reference(const RequestTiming& timing) {
  const std::int64_t interval_index =
      timing.system_transmit.time_since_epoch() / kStatusCacheInterval;
  if (interval_index != cached_interval_index_) {
    cached_interval_index_ = interval_index;
    cached_reading_ = describe_clock();
  }
  ReferenceReading reading = cached_reading_;
  reading.has_fine_root_distance = true;
  reading.transmit = timing.system_transmit;
  // After a backward step, the kernel's receive timestamp is on the old scale.
  reading.receive = std::min(timing.system_receive, timing.system_transmit);
  return reading;
}

ReferenceReading SystemReference::describe_clock() const {
  if (settings_.is_local_reference) {
    return {.root_dispersion = settings_.declared_max_error.value_or(0ns),
            .stratum = settings_.stratum,
            .precision_log2 = kPrecisionLog2,
            .reference_id = select_reference_id(settings_)};
  }
  const KernelClockStatus status = read_status_();
  const bool is_synchronized = status.leap != LeapIndicator::kUnsynchronized &&
                               (settings_.declared_max_error || status.has_reported_error());
  const bool is_declaration_current = is_synchronized && settings_.declared_max_error &&
                                      status.max_error <= kMaxErrorAfterRecentUpdate;
  return {
      .root_dispersion = settings_.declared_max_error.value_or(0ns) +
                         (is_declaration_current ? 0ns : status.max_error),
      .leap = is_synchronized ? status.leap : LeapIndicator::kUnsynchronized,
      .stratum = is_synchronized ? settings_.stratum : std::uint8_t{0},
      .precision_log2 = kPrecisionLog2,
      .reference_id = is_synchronized ? select_reference_id(settings_) : make_reference_id("INIT")};
}

}  // namespace curlew
