// The keys group, source_address and include.

#include <gmock/gmock.h>

#include "daemon/daemon_config.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

class ServerConfigTest : public testing::Test {
 public:
  ServerConfigTest() { std::filesystem::create_directories(directory.get_path() / "a[1]/conf.d"); }

  Result<DaemonConfig> load_text(std::string_view text) const {
    return load_daemon_config(directory.write_file("a[1]/curlewd.toml", text));
  }

  void expect_error(std::string_view text, const std::string& expected_pattern) const {
    const Result<DaemonConfig> config = load_text(text);
    ASSERT_FALSE(config) << text;
    EXPECT_EQ(config.error().kind, ErrorKind::kBadInput);
    EXPECT_THAT(config.error().message, testing::ContainsRegex(expected_pattern));
  }

  TemporaryDirectory directory;
};

TEST_F(ServerConfigTest, GroupsAndPathsToOneAddressCountOnce) {
  const std::string servers = R"(
    source_address = "127.0.0.8"
    server = [{address = "127.0.0.1", group = "Roof"}, {address = "127.0.0.2", group = " roof"},
              {address = "127.0.0.3"}, {address = "127.0.0.3", source_address = "127.0.0.9"},
              {address = "127.0.0.4"}])";
  const DaemonConfig config = load_text(servers).value();
  EXPECT_THAT(config.get_vote_indexes(), testing::ElementsAre(0, 0, 1, 1, 2));
  EXPECT_EQ(config.get_liar_count(), 1U);
  EXPECT_EQ(config.servers[2].get_source_text(), "127.0.0.8:0");
  EXPECT_EQ(config.servers[3].get_source_text(), "127.0.0.9:0");
  EXPECT_EQ(config.servers[3].name, "127.0.0.3 from 127.0.0.9");
  expect_error("tolerated_liars = 2" + servers, "5 servers, got 3 .*group");
}

TEST_F(ServerConfigTest, RefusesAnUnusableSourceAddress) {
  for (const std::string source : {"localhost", "127.0.0.2:123", "0.0.0.0", ""}) {
    expect_error("source_address = '" + source + "'\nserver = [{address = '127.0.0.1'}]",
                 "toml:1: source_address: expected an IP address");
  }
  expect_error("server = [{address = '127.0.0.1', source_address = '::1'}]", "address families");
}

TEST_F(ServerConfigTest, IncludedFilesAddKeysAndServers) {
  directory.write_file("a[1]/conf.d/10.toml",
                       "\xEF\xBB\xBFstate_dir = 'state'\r\n[oscillator]\r\n"
                       "max_nominal_error_ppm = 200\r\n[[server]]\r\nName = 'A1'\r\n"
                       "min_delay = '20us'\r\n[[server]]\r\naddress = '127.0.0.3'\r\n");
  directory.write_file("a[1]/conf.d/20.toml", R"(
    server = [{address = "127.0.0.2", nts = true}, {name = "127.0.0.3", group = "roof"},
              {name = "a1", address = "127.0.0.1", interleaved = true}])");
  const Result<DaemonConfig> config = load_text(R"(
    include = ["conf.d/*.toml", "missing/*.toml", "*.toml"]
    oscillator.max_baseline_deviation_ppm = 5
    server = [{address = "127.0.0.1", name = "a1"}, {address = "127.0.0.2"}])");
  ASSERT_TRUE(config) << config.error().message;
  EXPECT_EQ(config->state_directory, directory.get_path() / "a[1]/conf.d/state");
  EXPECT_EQ(config->envelope.max_nominal_error.ppb, 200'000);
  EXPECT_EQ(config->envelope.max_baseline_deviation.ppb, 5'000);
  ASSERT_EQ(config->servers.size(), 3U);
  EXPECT_EQ(config->servers[0].name, "a1");
  EXPECT_EQ(config->servers[0].min_delays, (MinDelays{20us, 20us}));
  EXPECT_TRUE(config->servers[0].association.use_interleaved_mode);
  EXPECT_TRUE(config->servers[1].nts);
  EXPECT_EQ(config->servers[2].group, "roof");
}

TEST_F(ServerConfigTest, IncludedTableFindsAnEntryByItsDefaultName) {
  directory.write_file("a[1]/rack", R"(
    server = [{name = "127.0.0.1", min_delay = "1us"},
              {name = "127.0.0.1 from 127.0.0.9", min_delay = "2us"}])");
  const Result<DaemonConfig> config = load_text(R"(
    include = "rack"
    server = [{address = "127.0.0.1", source_address = "127.0.0.9"}, {address = "127.0.0.1"}])");
  ASSERT_TRUE(config) << config.error().message;
  EXPECT_EQ(config->servers.at(0).min_delays, (MinDelays{2us, 2us}));
  EXPECT_EQ(config->servers.at(1).min_delays, (MinDelays{1us, 1us}));
}

TEST_F(ServerConfigTest, DeclarationMayPrecedeTheEntryWithItsDefaultName) {
  directory.write_file("a[1]/conf.d/delays", "server = [{name = '127.0.0.1', min_delay = '1us'}]");
  directory.write_file("a[1]/conf.d/servers", "server = [{address = '127.0.0.1'}]");
  const Result<DaemonConfig> config = load_text("include = 'conf.d/*'");
  ASSERT_TRUE(config) << config.error().message;
  ASSERT_EQ(config->servers.size(), 1U);
  EXPECT_EQ(config->servers[0].min_delays, (MinDelays{1us, 1us}));
}

TEST_F(ServerConfigTest, DeclarationByAddressMayPrecedeItsNamedEntry) {
  directory.write_file("a[1]/conf.d/delays", "server = [{address = '::1', min_delay = '1us'}]");
  directory.write_file("a[1]/conf.d/servers",
                       "server = [{name = 'b', address = '::2'}, {name = 'a', address = '::1'}]");
  const Result<DaemonConfig> config = load_text("include = 'conf.d/*'");
  ASSERT_TRUE(config) << config.error().message;
  ASSERT_EQ(config->servers.size(), 2U);
  EXPECT_EQ(config->servers[0].min_delays, MinDelays{});
  EXPECT_EQ(config->servers[1].name, "a");
  EXPECT_EQ(config->servers[1].min_delays, (MinDelays{1us, 1us}));
}

TEST_F(ServerConfigTest, DeclarationByAddressIgnoresANamedEntryWithALaterSourceAddress) {
  directory.write_file("a[1]/conf.d/1", "server = [{address = '::1', min_delay = '1us'}]");
  directory.write_file("a[1]/conf.d/2", "server = [{name = 'backup', address = '::1'}]");
  directory.write_file("a[1]/conf.d/3", "server = [{name = 'backup', source_address = '::2'}]");
  const DaemonConfig config = load_text("include = 'conf.d/*'").value();
  ASSERT_EQ(config.servers.size(), 2U);
  EXPECT_EQ(config.servers[1].min_delays, MinDelays{});
}

TEST_F(ServerConfigTest, NamedEntryStaysSeparateFromAnEarlierOneWithItsAddress) {
  directory.write_file("a[1]/conf.d/1", "server = [{name = 'backup', address = '::1'}]");
  directory.write_file("a[1]/conf.d/2", "server = [{name = 'backup', source_address = '::2'}]");
  EXPECT_EQ(load_text("include = 'conf.d/*'\nserver = [{address = '::1'}]").value().servers.size(),
            2U);
}

TEST_F(ServerConfigTest, IncludedTableFindsAnEntryByAnySpellingOfItsPath) {
  directory.write_file("a[1]/rack", R"(
    server = [{address = "[0::1]:123", source_address = "0::2", min_delay = "1us"},
              {address = "Localhost.", source_address = "::3", min_delay = "2us"}])");
  const Result<DaemonConfig> config = load_text(R"(
    include = "rack"
    source_address = "::3"
    server = [{address = "::1", source_address = "::2"}, {address = "localhost:123"}])");
  ASSERT_TRUE(config) << config.error().message;
  ASSERT_EQ(config->servers.size(), 2U);
  EXPECT_EQ(config->servers[0].min_delays, (MinDelays{1us, 1us}));
  EXPECT_EQ(config->servers[1].min_delays, (MinDelays{2us, 2us}));
}

TEST_F(ServerConfigTest, FileThatTwoPatternsMatchIsReadOnce) {
  directory.write_file("a[1]/conf.d/rack", "hardware_timestamps = ['absent0']");
  const Result<DaemonConfig> config =
      load_text("include = ['conf.d/rack', 'conf.d/*']\nserver = [{address = '127.0.0.1'}]");
  ASSERT_TRUE(config) << config.error().message;
  EXPECT_THAT(config->nics.interface_names, testing::ElementsAre("absent0"));
}

TEST_F(ServerConfigTest, PathsOfTwoFilesAreEqualIfTheyNameOneFile) {
  const std::string text = "include = 'conf.d/*'\nstate_dir = 's'\nserver = [{address = '::1'}]";
  for (const std::string other_path : {"s", "../S"}) {
    directory.write_file("a[1]/conf.d/rack", "state_dir = '" + other_path + "'");
    expect_error(text, "rack:1: state_dir: already has another value");
  }
  directory.write_file("a[1]/conf.d/rack", "state_dir = '../s'");
  EXPECT_TRUE(load_text(text));
}

TEST_F(ServerConfigTest, AllServersMayBeInAnIncludedFile) {
  directory.write_file("a[1]/servers", "server = [{address = '127.0.0.1'}]");
  EXPECT_EQ(load_text("include = 'servers'").value().servers.size(), 1U);
  expect_error("include = 'conf.d/*'", "curlewd.toml:1: server: required key is missing");
  expect_error("include = 'missing'", "curlewd.toml:1: include: .*No such file");
}

TEST_F(ServerConfigTest, ErrorNamesTheIncludedFile) {
  const std::pair<std::string, std::string> cases[] = {
      {"\ndscp = 2", "rack:2: dscp: already has another value at .*curlewd.toml:2"},
      {"[[server]]\nname = 'a1'\nmin_delay = '2s'", "rack:3: server.min_delay: .*1s"},
      {"[[server]]\nname = 'a1'\naddress = '127.0.0.2'", "rack:3: server.address: already has"},
      {"[[server]]\nname = 'a2'\nmin_delay = '1us'", "rack:1: server.address: required"},
      {"include = 'rack'", "rack:1: include: unknown key"},
      {"dscp = ", "rack:1: dscp"}};
  for (const auto& [text, expected_pattern] : cases) {
    directory.write_file("a[1]/rack", text);
    expect_error("include = 'rack'\ndscp = 1\nserver = [{address = '127.0.0.1', name = 'a1'}]",
                 expected_pattern);
  }
}

TEST_F(ServerConfigTest, RefusesADirectoryThatCannotBeSearched) {
  const std::string text = "include = 'conf.d/*/rack'\nserver = [{address = '127.0.0.1'}]";
  directory.write_file("a[1]/conf.d/plain-file", "");
  EXPECT_TRUE(load_text(text));
  // Unlike a missing permission, a loop also stops root.
  std::filesystem::create_directory_symlink("site", directory.get_path() / "a[1]/conf.d/site");
  expect_error(text, "include: cannot search .*conf.d/site");
}

TEST_F(ServerConfigTest, RefusesTooManyFiles) {
  for (int index = 0; index < 65; ++index) {
    directory.write_file(fmt::format("a[1]/conf.d/{}", index), "");
  }
  expect_error("include = 'conf.d/*'", "include: the limit is 64 files");
}

}  // namespace
}  // namespace curlew
