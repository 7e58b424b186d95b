#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

// Only command.cpp includes CLI11, whose headers are slow to compile.
namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace curlew {

inline constexpr int kExitSuccess = 0;
inline constexpr int kExitFailure = 1;
inline constexpr int kExitBadInput = 2;

/// A handle to an option, flag or positional argument.
class Option {
 public:
  explicit Option(CLI::Option& option) : option_(&option) {}

  Option& set_required();
  /// Sets the placeholder in the help text, such as "FILE".
  Option& set_value_name(const std::string& value_name);
  /// Makes each use of a list option take one value, so that positional arguments can follow it.
  Option& take_one_value();
  /// Restricts a numeric option to the inclusive range.
  Option& set_range(double min, double max);
  /// Restricts a string option. Letter case is ignored; the target gets the spelling in `choices`.
  Option& set_choices(const std::vector<std::string>& choices);
  Option& exclude_option(const Option& other);
  Option& require_option(const Option& other);

 private:
  CLI::Option* option_;
};

struct ProgramState;

/// A handle to the program or to one of its subcommands, valid during run_program().
class Command {
 public:
  /// Returns the exit code. An error is printed to standard error, and its kind sets the code.
  using Action = std::function<Result<int>()>;

  Command(CLI::App& app, ProgramState& state) : app_(&app), state_(&state) {}

  /// The options of this command are also accepted after the subcommand's name.
  Command add_subcommand(const std::string& name, const std::string& description);

  /// Adds "--name VALUE", or a positional argument if `name` has no leading hyphen. The initial
  /// value of `target` is the default. `Value` is one of the types instantiated in command.cpp:
  /// strings, paths, numbers and Duration, std::optional of those, or a vector of strings or paths.
  template <typename Value>
  Option add_option(const std::string& name, Value& target, const std::string& description);

  Option add_flag(const std::string& name, bool& target, const std::string& description);

  /// Parsers run in the order in which their options were added.
  using Parser = std::function<Result<>(const std::string& text)>;
  Option add_parsed_option(const std::string& name, Parser parser, const std::string& description);
  /// Adds "--name[=VALUE]". Without a value, `parser` gets "true".
  Option add_parsed_flag(const std::string& name, Parser parser, const std::string& description);

  /// Returns a value-initialized object for option targets, which lives until the action returns.
  template <typename Options>
  [[nodiscard]] Options& make_options() {
    const auto options = std::make_shared<Options>();
    retain_object(options);
    return *options;
  }

  /// Only the action of the innermost selected command runs. A command without an action requires
  /// a subcommand.
  void set_action(Action action);

 private:
  void retain_object(std::shared_ptr<void> object);

  CLI::App* app_;
  ProgramState* state_;
};

/// Writes a line to standard error. Ignores errors, because a service must continue without its
/// log, as after the hangup of a terminal or on a full disk.
void log_message(std::string_view message);

/// Calls `define_program`, parses the arguments, runs the selected action and returns the exit
/// code. Provides --help and --version.
[[nodiscard]] int run_program(const std::string& name, const std::string& description, int argc,
                              const char* const* argv,
                              const std::function<void(Command&)>& define_program);

}  // namespace curlew
