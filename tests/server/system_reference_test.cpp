#include "server/system_reference.h"

#include <gtest/gtest.h>

#include "ntp/local_reference.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using enum LeapIndicator;

constexpr UnixTime kWholeSecond{1'800'000'000s};

ReferenceReading read_once(const SystemReferenceSettings& settings, KernelClockStatus status) {
  SystemReference reference(settings, [&] { return status; });
  return reference.read_reference({kWholeSecond, kWholeSecond + 5us}).value();
}

TEST(SystemReferenceTest, AdvertisesTheKernelsErrorAndLeapSecond) {
  const ReferenceReading reading = read_once({.stratum = 3}, {kInsertSecond, 700us});
  EXPECT_EQ(reading.receive, kWholeSecond);
  EXPECT_EQ(reading.transmit, kWholeSecond + 5us);
  EXPECT_EQ(reading.root_dispersion, 700us);
  EXPECT_EQ(reading.leap, kInsertSecond);
  EXPECT_EQ(reading.stratum, 3);
}

TEST(SystemReferenceTest, OnlyALocalReferenceOverridesAnUnsynchronizedKernel) {
  const ReferenceReading reading = read_once({.declared_max_error = 5us}, {kUnsynchronized, 16s});
  EXPECT_EQ(reading.leap, kUnsynchronized);
  EXPECT_EQ(reading.stratum, 0);
  EXPECT_EQ(reading.root_dispersion, 16s + 5us);
  EXPECT_EQ(read_once({.is_local_reference = true}, {kUnsynchronized, 16s}).leap, kNone);
}

TEST(SystemReferenceTest, DeclaredErrorExpiresWhenUpdatesStop) {
  EXPECT_EQ(read_once({.declared_max_error = 5us}, {kNone, 8ms}).root_dispersion, 5us);
  EXPECT_EQ(read_once({.declared_max_error = 5us}, {kNone, 11ms}).root_dispersion, 11ms + 5us);
  EXPECT_EQ(read_once({.declared_max_error = 1s}, {kNone, 11ms}).root_dispersion, 1s + 11ms);
}

TEST(SystemReferenceTest, AnErrorThatTheDaemonResetsToZeroNeedsADeclaration) {
  for (const int seconds_since_update : {0, 1, 32, 2'048}) {
    const KernelClockStatus status{kNone, seconds_since_update * 500us};
    EXPECT_EQ(read_once({}, status).leap, kUnsynchronized);
    EXPECT_EQ(read_once({}, status).stratum, 0);
    EXPECT_EQ(read_once({.declared_max_error = 5ms}, status).leap, kNone);
    EXPECT_GE(read_once({.declared_max_error = 5ms}, status).root_dispersion, 5ms);
    EXPECT_EQ(read_once({}, {kNone, status.max_error + 3us}).leap, kNone);
  }
}

TEST(SystemReferenceTest, CachedStatusNeverSpansASecond) {
  KernelClockStatus status{kInsertSecond, 3us};
  SystemReference reference({}, [&] { return status; });
  const auto get_leap = [&](UnixTime time) { return reference.read_reference({time, time})->leap; };
  EXPECT_EQ(get_leap(kWholeSecond - 2ns), kInsertSecond);
  status.leap = kUnsynchronized;
  EXPECT_EQ(get_leap(kWholeSecond - 1ns), kInsertSecond);
  EXPECT_EQ(get_leap(kWholeSecond), kUnsynchronized);
}

TEST(SystemReferenceTest, ReferenceIdIsTextAtStratumOneAndAnAddressAboveIt) {
  EXPECT_EQ(read_once({.stratum = 1}, {kNone, 3us}).reference_id, make_reference_id("XSYS"));
  EXPECT_EQ(read_once({.stratum = 2}, {kNone, 3us}).reference_id >> 24, 127U);
  EXPECT_EQ(read_once({.is_local_reference = true}, {}).reference_id >> 24, 127U);
}

TEST(SystemReferenceTest, OnlyALocalReferenceIsUntraceable) {
  for (const std::uint8_t stratum : std::array<std::uint8_t, 3>{1, 2, 15}) {
    for (const bool is_local : {false, true}) {
      SystemReferenceSettings settings{.stratum = stratum};
      settings.is_local_reference = is_local;
      EXPECT_EQ(is_local_reference(stratum, read_once(settings, {kNone, 3us}).reference_id),
                is_local);
    }
  }
}

}  // namespace
}  // namespace curlew
