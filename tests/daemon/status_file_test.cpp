#include "daemon/status_file.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include "apps/curlewctl/status/snapshot_formats.h"
#include "estimator/exchange.h"
#include "platform/machine.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

using testing::ContainsRegex;

DaemonStatus make_status(std::int32_t process_id) {
  return {.process_id = process_id, .ticks_per_second = 1};
}

TEST(StatusFileTest, OpensTheVersion2Fixture) {
  const auto snapshot =
      take_service_snapshot(CURLEW_SOURCE_DIRECTORY "/tests/daemon/fixtures/v2").value();
  EXPECT_EQ(snapshot.state, ServiceState::kStopped);
  EXPECT_THAT(format_status_text(snapshot), ContainsRegex("Last durable save +calibration 1,"));
  EXPECT_THAT(format_status_text(snapshot), ContainsRegex("3 of 3 accepted; 1 may lie"));
  EXPECT_THAT(format_sources_text(snapshot), ContainsRegex("s3 .* 6.1us +0.6us "));
  EXPECT_EQ(snapshot.report.status.host.servers[2].vote_index, 2U);
}

TEST(StatusFileTest, UnsynchronizedHostShowsItsAdviceRatesAndDeclarations) {
  using namespace std::chrono_literals;
  DaemonStatus status = make_status(1);
  status.update_time = read_host_monotonic_clock();
  status.host.limit = ServiceLimit::kBoundTooWide;
  status.host.baseline_rate = Rate{1234};
  status.host.servers = {{.name = "a",
                          .verdict = ServerVerdict::kAccepted,
                          .diagnostics = {.earliest = UnixTime{},
                                          .latest = UnixTime{8ms},
                                          .min_round_trip = 2ms,
                                          .forward_queueing = 9ms},
                          .poll_interval = 250ms,
                          .min_delays = {1ms, 2ms},
                          .declaration_state = DeclarationState::kSuspect}};
  status.links.resize(1);
  const TemporaryDirectory directory;
  StatusWriter writer;
  ASSERT_TRUE(writer.create_file(directory.get_path(), status));

  const auto snapshot = take_service_snapshot(directory.get_path()).value();
  EXPECT_THAT(
      format_status_text(snapshot),
      ContainsRegex("Limit +forward_queue: requests to a wait 9000us in queues\nFor 50 us .*dscp"));
  EXPECT_THAT(format_status_text(snapshot), ContainsRegex("Baseline rate +.1234.0 ppb"));
  EXPECT_THAT(format_status_text(snapshot), ContainsRegex("; 4 requests/s"));
  EXPECT_THAT(format_sources_text(snapshot), ContainsRegex("3ms .suspect. +250ms"));
}

TEST(StatusFileTest, LimitOfARunningDaemonFollowsThePage) {
  DaemonStatus status = make_status(1);
  using enum ServiceLimit;
  // There is no page, so readers get no time.
  for (const auto& [reported, expected] : {std::pair{kNone, kNoQuorum},
                                           {kHoldover, kNoQuorum},
                                           {kDistantQuorum, kBoundTooWide},
                                           {kForwardJump, kForwardJump}}) {
    status.host.limit = reported;
    status.update_time = read_host_monotonic_clock();
    const TemporaryDirectory directory;
    StatusWriter writer;
    ASSERT_TRUE(writer.create_file(directory.get_path(), status));
    EXPECT_EQ(take_service_snapshot(directory.get_path()).value().report.status.host.limit,
              expected);
  }
}

TEST(StatusFileTest, LargestStatusFitsInASlot) {
  const std::string text(5000, 'x');
  const ServerStatus server{.name = text,
                            .reason = text,
                            .diagnostics = {{}, UnixTime{}, UnixTime{}, Duration{}},
                            .offset = Duration{},
                            .last_exchange_age = Duration{},
                            .root_distance = Duration{}};
  DaemonStatus status = make_status(1);
  status.host.servers.assign(kMaxServerCount, server);
  status.links.assign(kMaxServerCount, {text, text});
  status.host.active_alarms.assign(kAlarmKindCount, {.message = text});
  status.output_errors.assign(4, text);
  status.reload_error = text;

  const TemporaryDirectory directory;
  ASSERT_TRUE(StatusWriter().create_file(directory.get_path(), status));
  EXPECT_EQ(read_daemon_status(directory.get_path()).value().status.output_errors.size(), 4U);
}

TEST(StatusFileTest, WriteInterruptedAtAnyByteLeavesThePreviousStatus) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "status";
  StatusWriter writer;
  ASSERT_TRUE(writer.create_file(directory.get_path(), make_status(1)));
  writer.write_status(make_status(2));
  MappedFile mapping =
      MappedFile::allocate_and_map(open_file(path, O_RDWR).value(), file_size(path), path).value();
  const std::span<std::uint8_t> bytes = mapping.get_writable_bytes();
  const Bytes before(bytes.begin(), bytes.end());
  writer.write_status(make_status(3));
  const Bytes after(bytes.begin(), bytes.end());

  std::ranges::copy(before, bytes.begin());
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    if (bytes[index] != after[index]) {
      EXPECT_EQ(read_daemon_status(directory.get_path()).value().status.process_id, 2);
      bytes[index] = after[index];
    }
  }
  EXPECT_EQ(read_daemon_status(directory.get_path()).value().status.process_id, 3);
}

TEST(StatusFileTest, ForeignFileIsAnErrorAndNotAnAbsentDaemon) {
  const TemporaryDirectory directory;
  EXPECT_EQ(read_daemon_status(directory.get_path()).value().liveness, Liveness::kAbsent);
  directory.write_file("status", std::string("CWST\7\0\0\0________", 16));
  EXPECT_THAT(read_daemon_status(directory.get_path()).error().message,
              ContainsRegex("version 2 to 6, got 7"));
}

TEST(StatusFileTest, ReadsBackEveryServiceLimit) {
  const TemporaryDirectory directory;
  DaemonStatus status = make_status(1);
  for (std::size_t index = 0; index < kServiceLimitCount; ++index) {
    status.host.limit = static_cast<ServiceLimit>(index);
    ASSERT_TRUE(StatusWriter().create_file(directory.get_path(), status));
    EXPECT_EQ(read_daemon_status(directory.get_path()).value().status.host.limit,
              status.host.limit);
  }
}

}  // namespace
}  // namespace curlew
