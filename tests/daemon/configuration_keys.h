// What a change of each configuration key does to the exchanges that a host already has.

#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <ostream>
#include <string>
#include <vector>

namespace curlew {

enum class KeyEffect : std::uint8_t {
  kNone,    ///< The key affects no earlier exchange, and the page stays.
  kReplay,  ///< The bound is computed again, and answers continue.
  kRanked,  ///< As kReplay toward a lower rank. Any other change ends the answers.
};

struct KeyValue {
  /// Lines of TOML, in which `#` stands for the server's number. Empty omits the key.
  std::string text;
  int rank = 0;
};

/// Applies to all three servers of a configuration.
struct KeyCase {
  /// As "[table.]key". A server's table is "ntp", "ptp" or "phc".
  std::string name;
  KeyEffect effect = KeyEffect::kNone;
  std::vector<KeyValue> values;
  /// The lines that the key needs beside it, at the top level and in each server's table.
  std::string root_context;
  std::string server_context;
};

inline std::ostream& operator<<(std::ostream& stream, const KeyCase& key_case) {
  return stream << key_case.name;
}

[[nodiscard]] inline std::vector<KeyCase> make_key_cases() {
  using enum KeyEffect;
  const auto make_values = [](const std::string& key, const std::vector<std::string>& texts,
                              const std::vector<int>& ranks = {}) {
    std::vector<KeyValue> values;
    values.reserve(texts.size());
    for (const std::string& text : texts) {
      values.push_back({text.empty() ? "" : fmt::format("{} = {}", key, text),
                        ranks.empty() ? 0 : ranks.at(values.size())});
    }
    return values;
  };
  std::vector<KeyCase> cases;
  const auto add_case = [&](const std::string& name, KeyEffect effect,
                            const std::vector<std::string>& texts,
                            const std::vector<int>& ranks = {}) -> KeyCase& {
    return cases.emplace_back(name, effect,
                              make_values(name.substr(name.find('.') + 1), texts, ranks));
  };

  add_case("state_dir", kNone, {"", "'a'", "'b'"});
  add_case("runtime_dir", kNone, {"", "'a'", "'b'"});
  add_case("trace_file", kNone, {"", "'a.csv'", "'b.csv'"});
  add_case("chrony_socket", kNone, {"", "'/run/a.sock'", "'/run/b.sock'"}).root_context =
      "chrony_config = 'chrony.conf'";
  add_case("chrony_config", kNone, {"", "'a'", "'b'"});
  add_case("include", kNone, {"", "'a*.toml'", "'b*.toml'"});
  add_case("poll_interval", kNone, {"", "'500ms'", "'2s'"});
  add_case("min_poll_interval", kNone, {"", "'500ms'", "'1s'"});
  add_case("dscp", kNone, {"", "10", "46"});
  add_case("counter", kNone, {"", "'monotonic_raw'"});
  add_case("vmclock", kNone, {"", "'a'", "'b'"});
  add_case("max_forward_jump", kNone, {"", "'1s'", "'5s'"});
  add_case("durable_ceiling", kNone, {"", "false"});
  add_case("tolerance", kNone, {"", "'50us'", "'1ms'"});
  add_case("site", kNone, {"", "'a'", "'b'"});
  add_case("min_delay_increase", kNone, {"", "'1ms'", "'2ms'"});
  add_case("log_level", kNone, {"", "'warn'"});
  add_case("history.enabled", kNone, {"", "false"});
  add_case("history.max_size_mib", kNone, {"", "1", "2"});

  add_case("tolerated_liars", kReplay, {"", "0"});
  add_case("route_floors", kReplay, {"", "true", "'quiet_direction'"});
  add_case("quiet_margin", kReplay, {"", "'100us'", "'400us'"}).root_context =
      "route_floors = 'quiet_direction'";
  add_case("oscillator.max_nominal_error_ppm", kReplay, {"", "100", "1000"});
  add_case("oscillator.max_baseline_deviation_ppm", kReplay, {"", "5", "30"});
  add_case("oscillator.max_rate_change_ppm_per_s", kReplay, {"", "0.01", "1"});

  add_case("relay", kRanked, {"", "true"}, {0, 1});
  add_case("max_slew_ppm", kRanked, {"", "10", "500"}, {2, 0, 1});
  add_case("single_link", kRanked, {"", "true"}, {1, 0});
  add_case("hardware_timestamps", kRanked, {"", "['a']", "['b']", "['a', 'b']"}, {2, 1, 1, 0})
      .root_context = "trust_nic_clock = true";
  add_case("virtual_clock", kRanked, {"", "'/dev/ptp101'", "'/dev/ptp102'"}, {1, 0, 0})
      .root_context = "hardware_timestamps = ['a']";
  add_case("trust_nic_clock", kRanked, {"", "true"}, {1, 0}).root_context =
      "hardware_timestamps = ['a']";
  add_case("source_address", kRanked, {"", "'192.0.2.101'", "'192.0.2.102'"});
  add_case("key_file", kRanked, {"'keys'", "'rotated-keys'"}).server_context = "key = 1";
  add_case("nts_trusted_certificates", kRanked, {"", "'one.pem'", "'two.pem'"}).server_context =
      "nts = true";

  for (const std::string table : {"ntp.", "ptp.", "phc."}) {
    add_case(table + "name", kNone, {"", "'a#'", "'b#'"});
    // One vote is too few for the one liar that the three separate votes tolerate.
    add_case(table + "group", kRanked, {"", "'a'"});
  }
  for (const std::string table : {"ntp.", "ptp."}) {
    add_case(table + "address", kRanked, {"'192.0.2.#'", "'192.0.2.1#'", "'192.0.2.#:1000'"});
    add_case(table + "source_address", kRanked, {"", "'192.0.2.101'", "'192.0.2.102'"});
    for (const char* key : {"min_delay", "min_forward_delay", "min_reverse_delay"}) {
      add_case(table + key, kReplay, {"", "'40us'", "'80us'"});
    }
  }
  add_case("ntp.key", kRanked, {"", "1", "2"}, {0, 1, 1}).root_context = "key_file = 'keys'";
  add_case("ntp.nts", kRanked, {"", "true"}, {0, 1});
  add_case("ntp.nts_port", kRanked, {"", "1000", "2000"}).server_context = "nts = true";
  add_case("ntp.interleaved", kRanked, {"true", ""}, {0, 1});
  cases.push_back({.name = "ntp.protocol",
                   .effect = kRanked,
                   .values = {{""}, {"protocol = 'ptp'\nmax_error = '1us'"}},
                   .server_context = "address = '192.0.2.#:1000'"});

  const std::string distance = "\nhealthy_root_distance = '1ms'";
  const std::string stratum = "\nhealthy_stratum = 1";
  const std::string age = "\nmax_reference_age = '60s'";
  const std::string max_error = "max_error = '50us'";
  const std::string state = distance + stratum + age;
  add_case("ntp.max_error", kReplay, {"", "'1us'" + state, "'300us'" + state});
  add_case("ntp.healthy_root_distance", kReplay, {"'0us'", "'1ms'"}).server_context =
      max_error + stratum + age;
  add_case("ntp.healthy_stratum", kRanked, {"1", "2"}).server_context = max_error + distance + age;
  add_case("ntp.max_reference_age", kReplay, {"'30s'", "'60s'"}).server_context =
      max_error + distance + stratum;
  add_case("ntp.healthy_reference_id", kRanked, {"", "'GAL'", "'PPS'"}, {0, 1, 1}).server_context =
      max_error + state;

  for (const std::string table : {"ptp.", "phc."}) {
    add_case(table + "domain", kRanked, {"", "1", "2"});
    add_case(table + "max_clock_class", kRanked, {"", "7", "13"}, {2, 1, 0});
  }
  add_case("ptp.max_error", kReplay, {"'1us'", "'50us'"});
  add_case("ptp.sync_interval", kNone, {"", "'250ms'", "'500ms'"});
  add_case("phc.phc", kRanked, {"'/dev/ptp10#'", "'/dev/ptp20#'"});
  // It also limits ptp4l's offset.
  add_case("phc.max_error", kRanked, {"'1us'", "'50us'"}, {1, 0});
  add_case("phc.max_reference_age", kRanked, {"", "'2s'", "'10s'"}, {1, 2, 0});
  add_case("phc.ptp4l_socket", kRanked, {"", "'/run/a'", "'/run/b'"});
  add_case("phc.error_bound_file", kRanked, {"", "'/a'", "'/b'"}, {0, 1, 1}).server_context =
      "ptp4l_socket = '/run/a'";
  return cases;
}

}  // namespace curlew
