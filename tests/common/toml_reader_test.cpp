#include "common/toml_reader.h"

#include <gmock/gmock.h>

namespace curlew {
namespace {

using namespace std::chrono_literals;
using testing::StartsWith;

/// Returns the sum of the peers' ports, or the error message.
std::string read_example(std::string_view text) {
  std::int64_t port_sum = 0;
  const Result<> result = read_toml_text(text, "f.toml", [&](TomlValue root) {
    static_cast<void>(root.find_key("timeout").get_duration(1s, 1h));
    static_cast<void>(root.find_key("ratio").get_number(0, 1));
    for (const TomlValue peer : root.find_key("peer").get_elements(0, 2)) {
      port_sum += peer.require_key("port").get_integer(1, 65'535);
    }
  });
  return result ? std::to_string(port_sum) : result.error().message;
}

TEST(TomlReaderTest, IgnoresLetterCaseLineEndsAndByteOrderMark) {
  EXPECT_EQ(read_example("\xEF\xBB\xBF[[Peer]]\r\n\r\nPORT = 7\r\n"), "7");
}

TEST(TomlReaderTest, NamesFileLineAndKey) {
  EXPECT_EQ(read_example("[[peer]]\nport = 0"),
            "f.toml:2: peer.port: must be between 1 and 65535, got 0");
  EXPECT_EQ(read_example("[[peer]]\nport = 'x'"),
            "f.toml:2: peer.port: expected an integer, got string");
  EXPECT_EQ(read_example("\n[[peer]]"), "f.toml:2: peer.port: required key is missing");
  EXPECT_EQ(read_example("timeout = '2h'"), "f.toml:1: timeout: must be between 1s and 1h, got 2h");
  EXPECT_EQ(read_example("ratio = nan"), "f.toml:1: ratio: must be between 0 and 1, got nan");
  EXPECT_THAT(read_example("\n[other]"), StartsWith("f.toml:2: other: unknown key"));
  EXPECT_THAT(read_example("\ntimeout = 5s"), StartsWith("f.toml:2: timeout: "));
}

TEST(TomlReaderTest, ReportsMisspelledKeyBeforeMissingKey) {
  EXPECT_EQ(read_example("[[peer]]\nprot = 1"),
            "f.toml:2: peer.prot: unknown key; expected one of: port\n"
            "f.toml:1: peer.port: required key is missing");
}

TEST(TomlReaderTest, RejectsKeysThatDifferOnlyInCase) {
  EXPECT_THAT(read_example("RATIO = 1\nratio = 0"), StartsWith("f.toml:2: ratio: duplicate key"));
}

TEST(TomlReaderTest, RejectsDeepNesting) {
  std::string key;
  for (int depth = 0; depth < 200'000; ++depth) {
    key += "a.";
  }
  EXPECT_THAT(read_example(key + "a = 1"), StartsWith("f.toml:1: "));
  EXPECT_THAT(read_example("a = " + std::string(200'000, '[')), StartsWith("f.toml:1: "));
}

TEST(TomlReaderTest, RejectsDottedKeysThatNestAcrossLines) {
  for (const int dot_count : {1, 39, 999}) {
    std::string text;
    std::string closing_text;
    for (int depth = 0; depth < 127; ++depth) {
      text += depth == 0 ? "" : "{";
      for (int index = 0; index < dot_count; ++index) {
        text += "'='.";
      }
      text += "a = [\n";
      closing_text += depth == 0 ? "]" : "}]";
    }
    EXPECT_THAT(read_example(text + closing_text),
                testing::HasSubstr(dot_count == 999 ? "keys exceed the limit" : "unknown key"));
  }
}

}  // namespace
}  // namespace curlew
