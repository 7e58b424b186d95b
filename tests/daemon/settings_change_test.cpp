// Adds, removes and changes each key of the configuration file under a synchronized host whose
// servers have just fallen silent, so that every later answer rests on the earlier exchanges.

#include <gmock/gmock.h>

#include <regex>
#include <set>

#include "daemon/config_reload.h"
#include "daemon/configuration_keys.h"
#include "daemon/settings_conversion.h"
#include "ptp/ptp_fixture.h"
#include "support/fixture_file.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

enum class ChangeMethod : std::uint8_t {
  kReload,
  kRestart,
  kKillAfterReload,
  kRestartAfterThatKill,
  kRestartWithoutCalibration,
};

/// Writes and loads the configurations of KeyCase.
class KeyCaseFiles {
 public:
  KeyCaseFiles() {
    write_key_file("keys", '1');
    write_key_file("rotated-keys", '3');
    const std::string certificate(view_as_text(read_fixture("daemon/fixtures/certificate.pem")));
    directory_.write_file("one.pem", certificate);
    directory_.write_file("two.pem", certificate + certificate);
    directory_.write_file("chrony.conf",
                          "refclock SOCK /run/a.sock delay 0.002 stratum 11\n"
                          "refclock SOCK /run/b.sock delay 0.002 stratum 11\n");
  }

  [[nodiscard]] Result<DaemonConfig> load_config(const KeyCase& key_case,
                                                 const std::string& lines) const {
    const std::size_t dot_index = key_case.name.find('.');
    const std::string table =
        dot_index == std::string::npos ? "" : key_case.name.substr(0, dot_index);
    const bool is_server_key = std::ranges::count(kSourceKindNames, table) != 0;
    std::string text = key_case.root_context + "\n";
    std::string server = key_case.server_context + "\n";
    if (is_server_key) {
      server += lines + "\n";
    } else {
      text += (table.empty() ? "" : "[" + table + "]\n") + lines + "\n";
    }
    const auto add_default = [&server](const std::string& key, const std::string& value) {
      if (("\n" + server).find("\n" + key + " =") == std::string::npos) {
        server += key + " = " + value + "\n";
      }
    };
    if (table == "phc") {
      add_default("phc", "'/dev/ptp10#'");
    } else {
      add_default("address", "'192.0.2.#'");
    }
    if (table == "ptp") {
      add_default("protocol", "'ptp'");
    }
    if (table == "ptp" || table == "phc") {
      add_default("max_error", "'1us'");
    }
    for (const char* number : {"1", "2", "3"}) {
      text += "[[server]]\n" + std::regex_replace(server, std::regex("#"), number);
    }
    return load_daemon_config(directory_.write_file("curlewd.toml", text));
  }

 private:
  void write_key_file(const std::string& name, char digit) const {
    std::filesystem::permissions(
        directory_.write_file(name, fmt::format("1 AES128 HEX:{}\n2 AES128 HEX:{}\n",
                                                std::string(32, digit), std::string(32, '2'))),
        std::filesystem::perms::owner_read);
  }

  TemporaryDirectory directory_;
};

TEST(ConfigurationKeysTest, EachKeyOfTheParserHasACase) {
  // The subtables, and a key that is always an error.
  std::set<std::string> covered_keys = {"server", "oscillator", "history", "server.pool"};
  const std::regex server_table("^(ntp|ptp|phc)\\.");
  for (const KeyCase& key_case : make_key_cases()) {
    covered_keys.insert(std::regex_replace(key_case.name, server_table, "server."));
  }
  const KeyCaseFiles files;
  std::set<std::string> parsed_keys;
  for (const std::string table : {"", "oscillator.", "history.", "ntp.", "ptp.", "phc."}) {
    const Result<DaemonConfig> config = files.load_config({table + "unknown"}, "unknown = 1");
    ASSERT_FALSE(config);
    const std::string& message = config.error().message;
    const std::string marker = "expected one of:";
    ASSERT_THAT(message, testing::HasSubstr(marker));
    std::istringstream keys(message.substr(message.find(marker) + marker.size()));
    for (std::string key; std::getline(keys >> std::ws, key, ',');) {
      parsed_keys.insert(std::regex_replace(table, server_table, "server.") + key);
    }
  }
  EXPECT_THAT(parsed_keys, testing::ContainerEq(covered_keys));
}

class SettingsChangeTest : public PtpFixture, public testing::WithParamInterface<KeyCase> {
 protected:
  /// The deadline for the old answers, and one probe.
  static constexpr Duration kDeadline = 1520ms;

  void convert_config(const DaemonConfig& config) {
    HostSettings converted = convert_to_host_settings(config, FreezeDetection::kBareMetal);
    converted.counter_identity = settings.counter_identity;
    converted.settings_record = settings.settings_record;
    converted.distrust_record = settings.distrust_record;
    for (ServerSettings& server : converted.servers) {
      server.lookup = {{server.address}};
    }
    settings = std::move(converted);
  }

  /// Starts a new machine, whose servers fit `config`.
  void synchronize_with(const DaemonConfig& config) {
    stop_sources();
    run_for(10ms);
    reboot_machine(1min);
    disk.restore_image({});
    convert_config(config);
    const ServerSettings& first = settings.servers[0];
    set_server_keys(first.association.key ? std::vector{*first.association.key}
                                          : std::vector<SymmetricKey>{});
    servers.assign(3, TestServer{[state = first.healthy_state](ReferenceReading& reading) {
                     reading.stratum = std::max<std::uint8_t>(state.stratum, 1);
                     reading.reference_id = state.reference_id.value_or(make_reference_id("GPS"));
                   }});
    peers.clear();
    for (std::size_t index = 0; first.kind != SourceKind::kNtp && index < 3; ++index) {
      peers[index].delay = 100us;
      peers[index].server.state.domain = first.ptp.domain;
    }
    device_error_bound = 1us;
    start_host();
    run_for(40s);
    ASSERT_TRUE(host->request_save(read_counter()));
    run_for(1ms);
    ASSERT_EQ(read_clock().status, ClockStatus::kSynchronized);
    stop_sources();
    unanswered_probe_count = withdrawal_count = 0;
  }

  void stop_sources() {
    stop_servers(servers.size());
    for (std::size_t index = 0; index < servers.size(); ++index) {
      peers[index].loss_share = 1;
    }
  }

  void apply_config(const DaemonConfig& config, ChangeMethod method) {
    using enum ChangeMethod;
    convert_config(config);
    EXPECT_EQ(Host::has_outdated_page(settings), GetParam().effect != KeyEffect::kNone);
    if (method != kRestart && method != kRestartWithoutCalibration) {
      host->reconfigure(settings, read_counter());
    }
    if (method != kReload) {
      kill_host();
    }
    if (method == kRestartWithoutCalibration) {
      disk.restore_image({});
    }
    if (method != kReload && method != kKillAfterReload) {
      start_host();
    }
  }

  /// Returns the bound of a host that keeps `config` through the silence.
  std::uint64_t measure_bound_ns(const DaemonConfig& config) {
    synchronize_with(config);
    run_for(kDeadline);
    return read_clock().get_bound_ns();
  }

  void check_change(const KeyValue& from, const KeyValue& to, ChangeMethod method) {
    using enum ChangeMethod;
    SCOPED_TRACE(fmt::format("from [{}] to [{}] by method {}", from.text, to.text,
                             static_cast<int>(method)));
    const Result<DaemonConfig> previous = files_.load_config(GetParam(), from.text);
    Result<DaemonConfig> next = files_.load_config(GetParam(), to.text);
    ASSERT_TRUE(previous) << previous.error().message;
    ASSERT_TRUE(next) << next.error().message;
    if (method != kRestart && method != kRestartWithoutCalibration &&
        !reload_config([&next] { return next; }, *previous)) {
      return;
    }
    const std::uint64_t cautious_bound_ns =
        std::max(measure_bound_ns(*previous), measure_bound_ns(*next));
    synchronize_with(*previous);
    apply_config(*next, method);
    run_for(kDeadline);

    const KeyEffect effect = GetParam().effect;
    const bool is_replayed = method != kKillAfterReload && method != kRestartWithoutCalibration &&
                             (effect == KeyEffect::kReplay || to.rank < from.rank);
    EXPECT_EQ(withdrawal_count == 0, effect == KeyEffect::kNone);
    if (effect != KeyEffect::kNone && !is_replayed) {
      EXPECT_FALSE(read_clock().has_time());
      run_for(5s);
      EXPECT_FALSE(read_clock().has_time());
      return;
    }
    if (effect == KeyEffect::kReplay) {
      // The ages of the last exchanges differ by up to a poll interval.
      EXPECT_GE(read_clock().get_bound_ns() + kBoundToleranceNs, cautious_bound_ns);
    }
    run_for(5s);
    EXPECT_EQ(unanswered_probe_count, 0);
  }

 private:
  static constexpr std::uint64_t kBoundToleranceNs = 10'000;

  KeyCaseFiles files_;
};

TEST_P(SettingsChangeTest, EachAnswerIsValidUnderBothValues) {
  using enum ChangeMethod;
  for (const KeyValue& from : GetParam().values) {
    for (const KeyValue& to : GetParam().values) {
      for (const ChangeMethod method : {kReload, kRestart, kKillAfterReload, kRestartAfterThatKill,
                                        kRestartWithoutCalibration}) {
        if (&from != &to && !HasFailure()) {
          check_change(from, to, method);
        }
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Keys, SettingsChangeTest, testing::ValuesIn(make_key_cases()),
                         [](const testing::TestParamInfo<KeyCase>& parameter) {
                           return std::regex_replace(parameter.param.name, std::regex("\\."), "_");
                         });

}  // namespace
}  // namespace curlew
