// The keys of PTP servers and hardware clocks. No device is opened.

#include <gmock/gmock.h>

#include "daemon/daemon_config.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

class PtpConfigTest : public testing::Test {
 public:
  Result<DaemonConfig> load_tables(const std::string& tables, const std::string& keys = "") const {
    return load_daemon_config(
        directory.write_file("curlewd.toml", keys + "\nserver = [" + tables + "]"));
  }

  void expect_error(const std::string& tables, const std::string& expected_text) const {
    const Result<DaemonConfig> config = load_tables(tables);
    ASSERT_FALSE(config) << tables;
    EXPECT_THAT(config.error().message, testing::HasSubstr(expected_text));
  }

  TemporaryDirectory directory;
  std::string ptp_keys = "protocol = 'ptp', max_error = '1us', address = '192.0.2.1'";
};

TEST_F(PtpConfigTest, ReadsBothKindsWithTheirDefaults) {
  const DaemonConfig config = load_tables("{" + ptp_keys +
                                              ", sync_interval = '60ms', domain = 24}, "
                                              "{phc = '/dev/ptp100', max_error = '1us'}, "
                                              "{phc = '/dev/ptp101', error_bound_file = '/bound'}",
                                          "source_address = '192.0.2.9'")
                                  .value();
  EXPECT_EQ(config.servers[0].name, "192.0.2.1 (ptp)");
  EXPECT_EQ(config.servers[0].get_address_text(), "192.0.2.1:319");
  EXPECT_EQ(config.servers[0].ptp, (PtpSettings{.domain = 24, .log_sync_interval = -4}));
  EXPECT_EQ(config.servers[1].name, "/dev/ptp100");
  EXPECT_EQ(config.servers[1].phc_paths.ptp4l_socket, "/run/ptp4l");
  EXPECT_EQ(config.servers[1].ptp.max_master_offset, 1us);
  EXPECT_FALSE(config.servers[1].source_address);
  EXPECT_FALSE(config.servers[2].ptp.uses_ptp4l);
  EXPECT_EQ(config.get_vote_count(), 3U);
}

TEST_F(PtpConfigTest, MaxErrorLimitsTheOffsetBesideAnErrorBoundFile) {
  const DaemonConfig config =
      load_tables(
          "{phc = '/dev/ptp100', max_error = '1us', error_bound_file = '/bound', "
          "ptp4l_socket = '/run/ptp4l'}")
          .value();
  EXPECT_EQ(config.servers[0].ptp.max_master_offset, 1us);
}

TEST_F(PtpConfigTest, NamesEachMissingOrMisplacedKey) {
  expect_error("{protocol = 'ptp', address = 'a'}", "requires max_error");
  expect_error("{phc = '/dev/ptp100'}", "requires max_error");
  expect_error("{protocol = 'phc', address = 'a'}", "protocol");
  expect_error("{phc = 'ptp100', max_error = '1us'}", "absolute path");
  expect_error("{phc = '/dev/ptp100', max_error = '1us', address = 'a'}", "without phc");
  expect_error("{phc = '/dev/ptp100', max_error = '1us', min_delay = '1us'}", "no minimum delay");
  expect_error("{phc = '/dev/ptp100', error_bound_file = '/b', domain = 1}", "ptp4l_socket");
  expect_error("{" + ptp_keys + ", nts = true}", "only to an NTP server");
  expect_error("{" + ptp_keys + ", max_clock_class = 248}", "max_clock_class");
  expect_error("{" + ptp_keys + ", sync_interval = -3}", "sync_interval");
  expect_error("{protocol = 'ptp', max_error = '1us', address = 'a:65535'}", "below 65535");
  expect_error("{protocol = 'ptp', max_error = '1us', address = '224.0.1.129'}", "multicast");
  expect_error("{protocol = 'ptp', max_error = '1us', address = '[ff0e::181]'}", "multicast");
  expect_error("{address = 'a', domain = 1}", "only to protocol = \"ptp\"");
  expect_error("{address = '/dev/ptp100'}", "address");
}

TEST_F(PtpConfigTest, OneMachineOrDeviceHasOneVote) {
  expect_error("{" + ptp_keys + "}, {address = '192.0.2.1'}", "same group");
  expect_error("{group = 'a', " + ptp_keys + "}, {group = 'b', address = '192.0.2.1'}",
               "same group");
  EXPECT_EQ(load_tables("{group = 'g', " + ptp_keys + "}, {group = 'g', address = '192.0.2.1'}")
                .value()
                .get_vote_count(),
            1U);
  const std::string device = directory.write_file("device", "");
  std::filesystem::create_symlink(device, device + "_alias");
  expect_error(
      fmt::format("{{phc = '{0}', max_error = '1us'}}, {{phc = '{0}_alias', max_error = '1us'}}",
                  device),
      "listed twice");
}

TEST_F(PtpConfigTest, HardwareClockIsInNoAddressFamily) {
  EXPECT_TRUE(load_tables("{phc = '/dev/ptp100', max_error = '1us'}, {address = '[2001:db8::1]'}"));
}

TEST_F(PtpConfigTest, IncludedFileAddsToASourceButChangesNoProtocol) {
  directory.write_file("extra.toml", "server = [{address = '192.0.2.1', min_delay = '5us'}]");
  EXPECT_EQ(load_tables("{" + ptp_keys + "}", "include = 'extra.toml'")
                .value()
                .servers.at(0)
                .min_delays.forward,
            5us);
  directory.write_file("extra.toml", "server = [{group = 'g', " + ptp_keys + "}]");
  EXPECT_EQ(load_tables("{group = 'g', address = '192.0.2.1'}", "include = 'extra.toml'")
                .value()
                .servers.size(),
            2U);
}

}  // namespace
}  // namespace curlew
