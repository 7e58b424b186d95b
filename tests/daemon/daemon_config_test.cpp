#include "daemon/daemon_config.h"

#include <gmock/gmock.h>

#include "support/temporary_directory.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using testing::ContainsRegex;

class DaemonConfigTest : public testing::Test {
 public:
  Result<DaemonConfig> load_text(std::string_view text) const {
    directory.write_file("keys", "7 AES128 HEX:000102030405060708090A0B0C0D0E0F\n");
    return load_daemon_config(directory.write_file("curlewd.toml", text));
  }

  TemporaryDirectory directory;
};

TEST_F(DaemonConfigTest, ReadsSettingsAndResolvesPathsAgainstTheFile) {
  const DaemonConfig config = load_text(R"(
    state_dir = "state"
    runtime_dir = "/run/other"
    key_file = "keys"
    poll_interval = "2s"
    route_floors = true
    counter = "monotonic_raw"
    oscillator.max_rate_change_ppm_per_s = 0.5
    history.max_size_mib = 3
    server = [{address = "[::1]:1123", name = "a1", key = 7, interleaved = true},
              {address = "localhost"}]
  )")
                                  .value();
  EXPECT_EQ(config.state_directory, directory.get_path() / "state");
  EXPECT_EQ(config.runtime_directory, "/run/other");
  EXPECT_EQ(config.poll_interval, 2s);
  EXPECT_EQ(config.route_floors, kCarriedRouteFloors);
  EXPECT_EQ(config.counter_kind, CounterKind::kMonotonicRaw);
  EXPECT_EQ(config.envelope.rate_change_limit_ppb_per_s, 500);
  EXPECT_EQ(config.envelope.max_nominal_error, OscillatorEnvelope{}.max_nominal_error);
  EXPECT_EQ(config.history.max_byte_count, 3U << 20);
  ASSERT_EQ(config.servers.size(), 2U);
  EXPECT_EQ(config.servers[0].name, "a1");
  EXPECT_EQ(config.servers[0].address.port, 1123);
  EXPECT_EQ(config.servers[0].association.key->id, 7U);
  EXPECT_TRUE(config.servers[0].association.use_interleaved_mode);
  EXPECT_EQ(config.servers[1].address.port, 123);
  EXPECT_FALSE(config.servers[1].association.use_interleaved_mode);
}

TEST_F(DaemonConfigTest, ReadsTheSiteAndTheSmallestDelayIncrease) {
  const auto load_keys = [&](const std::string& keys) {
    return load_text(keys + "\nserver = [{address = 'localhost'}]");
  };
  const DaemonConfig config = load_keys("site = ' Zürich 1 '\nmin_delay_increase = '2ms'").value();
  EXPECT_EQ(config.site, "Zürich 1");
  EXPECT_EQ(config.min_delay_increase, 2ms);
  for (const std::string keys :
       {"site = ''", R"(site = "a\nb")", "site = 1", "min_delay_increase = '1us'"}) {
    EXPECT_THAT(load_keys(keys).error().message,
                ContainsRegex(":1: " + keys.substr(0, keys.find(' '))));
  }
}

TEST_F(DaemonConfigTest, PermitsOnlyProvedAnswersByDefault) {
  EXPECT_FALSE(
      load_text(R"(server = [{address = "localhost"}])").value().route_floors.is_enabled());
}

TEST_F(DaemonConfigTest, ReadsTheQuietDirectionBoundAndItsMargin) {
  const auto load_keys = [&](const std::string& keys) {
    return load_text(keys + "\nserver = [{address = 'localhost'}]");
  };
  EXPECT_EQ(load_keys("route_floors = 'quiet_direction'").value().route_floors, kQuietRouteFloors);
  EXPECT_EQ(load_keys("route_floors = 'quiet_direction'\nquiet_margin = '30us'")
                .value()
                .route_floors.quiet_margin,
            std::chrono::microseconds{30});
  for (const char* keys : {"route_floors = 'quiet'", "route_floors = 1",
                           "route_floors = true\nquiet_margin = '30us'"}) {
    EXPECT_NE(load_keys(keys).error().message.find("\"quiet_direction\""), std::string::npos);
  }
}

TEST_F(DaemonConfigTest, RefusesAFeedThatTheRefclockLineDoesNotMark) {
  const std::pair<std::string_view, bool> cases[] = {
      {"refclock SOCK /run/a.sock refid CRLW poll 2 prefer delay 0.002 stratum 11", true},
      {"\xEF\xBB\xBF\r\n\tRefClock SOCK /run/a.sock Stratum 12 DELAY 3e-3\r\n", true},
      {"refclock SOCK /run/a.sock refid CRLW poll 2 prefer", false},
      {"refclock SOCK /run/a.sock delay 0.0019 stratum 11", false},
      {"refclock SOCK /run/a.sock delay 0.002 stratum 10", false},
      {"refclock SOCK /run/b.sock delay 0.002 stratum 11", false},
      {"# refclock SOCK /run/a.sock delay 0.002 stratum 11", false}};
  for (const auto& [text, is_marked] : cases) {
    directory.write_file("chrony.conf", text);
    const Result<DaemonConfig> config = load_text(R"(
      chrony_socket = "/run/a.sock"
      chrony_config = "chrony.conf"
      server = [{address = "127.0.0.1"}])");
    ASSERT_EQ(config.has_value(), is_marked) << text;
    if (!is_marked) {
      EXPECT_THAT(config.error().message, ContainsRegex("3: chrony_config: .*0.002 stratum 11"));
    }
  }
}

TEST_F(DaemonConfigTest, ReadsDeclarations) {
  const DaemonConfig config = load_text(R"(
    tolerated_liars = 0
    min_poll_interval = "10ms"
    dscp = 46
    max_slew_ppm = 83333.333
    hardware_timestamps = ["bond0.7", "eth2"]
    [[server]]
    address = "127.0.0.1"
    min_delay = "20us"
    max_error = "1us"
    healthy_root_distance = "1ms"
    healthy_stratum = 1
    max_reference_age = "2m"
    healthy_reference_id = "GPS"
    [[server]]
    address = "127.0.0.2"
    min_reverse_delay = "170us"
    [[server]]
    address = "127.0.0.3"
  )")
                                  .value();
  EXPECT_EQ(config.tolerated_liars, 0U);
  EXPECT_EQ(config.min_poll_interval, 10ms);
  EXPECT_EQ(config.dscp, 46);
  EXPECT_EQ(config.max_slew_ppm, 83'334U);
  EXPECT_EQ(config.nics.interface_names, (std::vector<std::string>{"bond0.7", "eth2"}));
  EXPECT_EQ(config.servers.at(0).min_delays, (MinDelays{20us, 20us}));
  EXPECT_EQ(config.servers.at(0).max_error, 1us);
  EXPECT_EQ(config.servers.at(0).healthy_state,
            (HealthyState{1ms, 1, 2min, make_reference_id("GPS")}));
  EXPECT_EQ(config.servers.at(1).min_delays, (MinDelays{0us, 170us}));
  EXPECT_EQ(config.servers.at(2).min_delays, MinDelays{});
  EXPECT_EQ(config.servers.at(2).max_error, std::nullopt);
}

TEST_F(DaemonConfigTest, IgnoresByteOrderMarkLineEndsAndLetterCase) {
  const DaemonConfig config =
      load_text("\xEF\xBB\xBFLog_Level = \"WARN\"\r\n\r\n[[Server]]\r\nADDRESS = ' LocalHost '")
          .value();
  EXPECT_EQ(config.log_level, LogLevel::kWarn);
  EXPECT_EQ(config.servers.at(0).name, "localhost");
}

TEST(ServerAddressTest, RefusesANotationThatNamesAnotherMachine) {
  for (const char* const address :
       {"010.0.0.1", "192.168.001.010:123", "1.2.3", "123", "0x7f.0.0.1", "2130706433", "1.2.3.256",
        "1.2.3.4.", "[010.0.0.1]:123"}) {
    const Result<DaemonConfig> config = make_daemon_config({address});
    ASSERT_FALSE(config) << address;
    EXPECT_THAT(config.error().message, ContainsRegex("four decimal numbers"));
  }
  for (const char* const address :
       {"2001:db8::1:123", "::1:1123", "::1:12345", "::ffff:010.0.0.1"}) {
    const Result<DaemonConfig> config = make_daemon_config({address});
    ASSERT_FALSE(config) << address;
    EXPECT_THAT(config.error().message, ContainsRegex("IPV6.:PORT"));
  }
  for (const char* const address :
       {"10.0.0.1", "0.pool.example", "2001:db8::123", "[2001:db8::1:123]",
        "2001:db8:0:0:0:0:1:123", "fe80::1%lo", "1e3.example"}) {
    EXPECT_TRUE(make_daemon_config({address})) << address;
  }
}

TEST_F(DaemonConfigTest, ErrorNamesFileLineKeyAndCause) {
  const std::string server = "[[server]]\naddress = '127.0.0.1'\n";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"poll_interval = '1ms'\n" + server, "1: poll_interval: .*100ms"},
      {"min_poll_interval = '9ms'\n" + server, "1: min_poll_interval: .*10ms"},
      {"min_poll_interval = '2s'\n" + server, "1: min_poll_interval: .*1s"},
      {"tolerated_liars = 1\n" + server, "1: tolerated_liars: .*3 servers, got 1"},
      {"max_slew_ppm = -1\n" + server, "1: max_slew_ppm: .*150000"},
      {"hardware_timestamps = true\n" + server, "1: hardware_timestamps: .*array"},
      {"hardware_timestamps = ['../x']\n" + server, "1: hardware_timestamps.*interface"},
      {"virtual_clock = '/dev/ptp01'\n" + server, "1: virtual_clock: .*/dev/ptp1"},
      {"virtual_clock = '/dev/ptp1'\n" + server, "1: virtual_clock: .*1 interface.*got 0"},
      {"trace_file = 'x.csv.GZ'\n" + server, "1: trace_file: curlewd does not compress"},
      {"trace_file = 'x.json'\n" + server, "1: trace_file: .*writes only .csv"},
      {"dscp = 64\n" + server, "1: dscp: .*63"},
      {server + "min_delay = '1us'\nmin_forward_delay = '2us'", "4: .*conflicts with min_delay"},
      {server + "min_delay = '2s'", "3: .*min_delay: .*1s"},
      {server + "max_error = '0s'", "3: .*max_error: .*1ns"},
      {server + "max_error = '5us'", "3: .*max_error: requires healthy_root.*curlewctl survey"},
      {server + "max_error = '5us'\nhealthy_stratum = 1", "3: .*max_error: .*max_reference_age"},
      {server + "healthy_stratum = 1", "3: .*healthy_stratum: requires max_error"},
      {server + "max_error = 5", "3: .*max_error: "},
      {server + "min_delay = '45'", "3: .*min_delay: .*units"},
      {server + "pool = true", "3: .*pool: .*own \\[\\[server"},
      {server + "[[server]]\naddress = '::1'", "4: .*address: .*Set group for ::1"},
      {"source_address = '127.1'\n" + server, "1: source_address: .*127.1"},
      {"state_dir = ''\n" + server, "1: state_dir: .*non-empty"},
      {"key_file = 'missing'\n" + server, "1: key_file: .*No such file"},
      {"chrony_socket = '/" + std::string(107, 's') + "'\n" + server, "1: chrony_socket: .*108"},
      {"key_file = 'keys'\n" + server + "key = 8", "4: .*key: .*8"},
      {server + "key = 7", "3: .*key: .*key_file"},
      {server + "state_dir = 'state'", "3: .*state_dir: unknown"},
      {server + "[[server]]\naddress = '[::ffff:127.0.0.1]:123'", "4: .*address: .*twice"},
      {server + "name = 'a'\n[[server]]\naddress = '::1'\nname = 'A'", "5: .*name \"A\""},
      {server + "name = \"a\\nb\"", "3: .*name: .*control"},
      {"[[server]]\naddress = 'localhost:70000'", "2: .*address: .*65535"},
      {"[[server]]\naddress = 'localhost:0'", "2: .*address: .*not be 0"},
      {"[[server]]\naddress = '0.0.0.0'", "2: .*address: .*wildcard"},
      {"[[server]]\nadress = 'localhost'", ".*adress"},
  };
  for (const auto& [text, expected_pattern] : cases) {
    const Result<DaemonConfig> config = load_text(text);
    ASSERT_FALSE(config) << text;
    EXPECT_EQ(config.error().kind, ErrorKind::kBadInput);
    EXPECT_THAT(config.error().message, ContainsRegex("curlewd.toml:" + expected_pattern));
  }
}

TEST_F(DaemonConfigTest, ServerOptionsHaveTheSameLimits) {
  EXPECT_FALSE(make_daemon_config({"localhost", "LOCALHOST.:123"}));
  std::vector<std::string> addresses;
  while (addresses.size() < kMaxServerCount) {
    addresses.push_back(fmt::format("127.0.0.1:{}", addresses.size() + 1));
  }
  EXPECT_TRUE(make_daemon_config(addresses));
  addresses.emplace_back("::1");
  EXPECT_FALSE(make_daemon_config(addresses));
}

}  // namespace
}  // namespace curlew
