#include "cli/command.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <optional>

#include "common/units.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class CommandTest : public testing::Test {
 public:
  int run_arguments(std::vector<const char*> arguments) {
    arguments.insert(arguments.begin(), "tool");
    testing::internal::CaptureStderr();
    const int exit_code = run_program("tool", "", static_cast<int>(arguments.size()),
                                      arguments.data(), [this](Command& program) {
                                        program.add_flag("--json", use_json, "");
                                        Command command = program.add_subcommand("run", "");
                                        command.add_option("--timeout", timeout, "");
                                        command.add_option("--count", count, "").set_range(1, 10);
                                        command.add_option("--seed", seed, "");
                                        command.add_option("--share", share, "");
                                        command.add_option("FILE", path, "");
                                        command.set_action([this] { return action_result; });
                                      });
    error_output = testing::internal::GetCapturedStderr();
    return exit_code;
  }

  bool use_json = false;
  Duration timeout = 1s;
  std::optional<std::size_t> count;
  std::uint64_t seed = 0;
  std::optional<double> share;
  std::filesystem::path path;
  Result<int> action_result = kExitSuccess;
  std::string error_output;
};

TEST_F(CommandTest, ParsesTypedOptionsAndGlobalOptionsAfterTheSubcommand) {
  EXPECT_EQ(run_arguments({"run", "a b.toml", "--timeout", "1m30s", "--seed", "010", "--json"}),
            kExitSuccess);
  EXPECT_EQ(path, "a b.toml");
  EXPECT_EQ(timeout, 90s);
  EXPECT_EQ(seed, 10U);
  EXPECT_EQ(count, std::nullopt);
  EXPECT_TRUE(use_json);
}

TEST_F(CommandTest, InvalidValueIsBadInputThatNamesTheOption) {
  for (const auto& [option, value] :
       std::vector<std::pair<const char*, const char*>>{{"--timeout", "5"},
                                                        {"--count", "11"},
                                                        {"--count", "nan"},
                                                        {"--count", "1.5"},
                                                        {"--seed", "-1"},
                                                        {"--seed", "18446744073709551616"},
                                                        {"--share", ""},
                                                        {"--share", "0x.8"},
                                                        {"--share", "0,9"},
                                                        {"--share", "inf"},
                                                        {"--unknown", "1"}}) {
    EXPECT_EQ(run_arguments({"run", option, value}), kExitBadInput) << value;
    EXPECT_THAT(error_output, HasSubstr(option));
  }
}

TEST_F(CommandTest, NumberIsDecimal) {
  for (const char* text : {"0.5", ".5", "+5e-1", "00.50"}) {
    share.reset();
    EXPECT_EQ(run_arguments({"run", "--share", text}), kExitSuccess) << text;
    EXPECT_EQ(share, 0.5) << text;
  }
}

TEST_F(CommandTest, MissingSubcommandIsBadInput) {
  EXPECT_EQ(run_arguments({}), kExitBadInput);
  EXPECT_THAT(error_output, HasSubstr("subcommand is required"));
}

TEST_F(CommandTest, ErrorKindSetsTheExitCode) {
  action_result = make_failure("disk is full");
  EXPECT_EQ(run_arguments({"run"}), kExitFailure);
  EXPECT_EQ(error_output, "tool: disk is full\n");
  action_result = make_input_error("invalid key");
  EXPECT_EQ(run_arguments({"run"}), kExitBadInput);
}

}  // namespace
}  // namespace curlew
