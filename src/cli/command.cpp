#include "cli/command.h"

#include <CLI/CLI.hpp>

#include <charconv>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <iostream>
#include <limits>
#include <map>
#include <optional>
#include <span>
#include <type_traits>

#include "common/duration_text.h"
#include "common/standard_descriptors.h"
#include "common/text.h"

namespace curlew {

struct ProgramState {
  std::map<const CLI::App*, Command::Action> actions;
  std::vector<std::shared_ptr<void>> retained_objects;
};

namespace {

/// `Value` itself, or the element type of a std::optional.
template <typename Value>
using Element = typename decltype(std::optional{std::declval<Value>()})::value_type;

Duration parse_duration_option(const std::string& name, const std::string& text) {
  const Result<Duration> duration = parse_duration(text);
  if (!duration) {
    throw CLI::ValidationError(name, duration.error().message);
  }
  return *duration;
}

/// CLI11 would read "010" as octal, and wrap a negative or oversized value.
template <typename Integer>
Integer parse_integer_option(const std::string& name, const std::string& text) {
  const std::optional<Integer> value = parse_integer<Integer>(text);
  if (!value) {
    using Limits = std::numeric_limits<Integer>;
    throw CLI::ValidationError(name, fmt::format("expected an integer from {} to {}, got \"{}\"",
                                                 Limits::min(), Limits::max(), text));
  }
  return *value;
}

/// CLI11 would read "0x10" as hexadecimal, and skip an empty value, as of an unset shell variable.
double parse_number_option(const std::string& name, const std::string& text) {
  const std::string_view number = trim_whitespace(text);
  const char* const first = number.begin() + (number.starts_with('+') ? 1 : 0);
  double value = 0;
  const auto [end, error] = std::from_chars(first, number.end(), value);
  if (error != std::errc{} || end != number.end() || !std::isfinite(value)) {
    throw CLI::ValidationError(name, fmt::format("expected a decimal number, got \"{}\"", text));
  }
  return value;
}

std::function<std::string(const std::string&)> make_validator(Command::Parser parser) {
  return [parser = std::move(parser)](const std::string& text) {
    const Result<> result = parser(text);
    return result ? std::string() : result.error().message;
  };
}

/// Returns the help text of the options that a subcommand of `parent` also accepts.
std::string format_inherited_options(const CLI::App& parent) {
  const auto options = parent.get_options([&](const CLI::Option* option) {
    return option != parent.get_help_ptr() && option != parent.get_version_ptr();
  });
  return options.empty() ? "" : CLI::Formatter().make_group("Common options", false, options);
}

Result<int> run_selected_action(const CLI::App& app, const ProgramState& state) {
  const CLI::App* selected = &app;
  while (!selected->get_subcommands().empty()) {
    selected = selected->get_subcommands().front();
  }
  const auto action = state.actions.find(selected);
  if (action == state.actions.end()) {
    return make_input_error("a subcommand is required\n\n{}", app.help());
  }
  CURLEW_ASSIGN_OR_RETURN(const int exit_code, action->second());
  if (!std::cout.flush() || std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    return make_errno_failure("cannot write to standard output");
  }
  return exit_code;
}

Result<int> parse_and_run(CLI::App& app, const ProgramState& state, int argc,
                          const char* const* argv) {
  try {
    app.parse(argc, argv);
    return run_selected_action(app, state);
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    return make_input_error("{}\nRun with --help for usage.", error.what());
  } catch (const std::exception& error) {
    return make_failure("{}", error.what());
  }
}

/// An error can quote an argument, and a misplaced argument can be a URL with a password.
std::string hide_passwords(std::string message, int argc, const char* const* argv) {
  constexpr std::string_view kPlaceholder = "***";
  for (const std::string_view argument : std::span(argv, static_cast<std::size_t>(argc))) {
    const std::size_t scheme_end = argument.find("://");
    const bool has_password =
        argument.find("password=") != std::string_view::npos ||
        (scheme_end != std::string_view::npos &&
         argument.substr(0, argument.rfind('@') + 1).find(':', scheme_end + 1) !=
             std::string_view::npos);
    if (!has_password) {
      continue;
    }
    const std::string_view secret = argument.substr(
        scheme_end == std::string_view::npos ? argument.find("password=") : scheme_end + 3);
    for (std::size_t index = message.find(secret); index != std::string::npos;
         index = message.find(secret, index + kPlaceholder.size())) {
      message.replace(index, secret.size(), kPlaceholder);
    }
  }
  return message;
}

}  // namespace

Option& Option::set_required() {
  option_->required()->default_str("");
  return *this;
}

Option& Option::set_value_name(const std::string& value_name) {
  option_->type_name(value_name);
  return *this;
}

Option& Option::take_one_value() {
  option_->allow_extra_args(false);
  return *this;
}

Option& Option::set_range(double min, double max) {
  // CLI::Range accepts NaN and prints integer limits with six decimals.
  option_->check([min, max](const std::string& text) {
    const double value = std::strtod(text.c_str(), nullptr);
    return value >= min && value <= max
               ? std::string()
               : fmt::format("expected a number from {} to {}, got \"{}\"", min, max, text);
  });
  return *this;
}

Option& Option::set_choices(const std::vector<std::string>& choices) {
  option_->transform(CLI::IsMember(choices, CLI::ignore_case));
  return *this;
}

Option& Option::exclude_option(const Option& other) {
  option_->excludes(other.option_);
  return *this;
}

Option& Option::require_option(const Option& other) {
  option_->needs(other.option_);
  return *this;
}

Command Command::add_subcommand(const std::string& name, const std::string& description) {
  app_->require_subcommand(0, 1);
  CLI::App* subcommand = app_->add_subcommand(name, description)->fallthrough();
  subcommand->footer([parent = app_] { return format_inherited_options(*parent); });
  return {*subcommand, *state_};
}

template <typename Value>
Option Command::add_option(const std::string& name, Value& target, const std::string& description) {
  CLI::Option* option = nullptr;
  if constexpr (std::is_same_v<Element<Value>, Duration>) {
    option = app_->add_option_function<std::string>(
        name,
        [name, &target](const std::string& text) { target = parse_duration_option(name, text); },
        description);
    option->type_name("DURATION");
  } else if constexpr (std::is_integral_v<Element<Value>>) {
    const auto parse_text = [name, &target](const std::string& text) {
      target = parse_integer_option<Element<Value>>(name, text);
    };
    option = app_->add_option_function<std::string>(name, parse_text, description);
    option->type_name("INTEGER");
  } else if constexpr (std::is_floating_point_v<Element<Value>>) {
    option = app_->add_option_function<std::string>(
        name,
        [name, &target](const std::string& text) { target = parse_number_option(name, text); },
        description);
    option->type_name("FLOAT");
  } else if constexpr (std::is_same_v<Element<Value>, std::filesystem::path>) {
    option = app_->add_option_function<std::string>(
        name, [&target](const std::string& text) { target = text; }, description);
    option->type_name("PATH");
  } else {
    option = app_->add_option(name, target, description);
  }
  if constexpr (std::is_same_v<Value, Duration>) {
    option->default_str(format_duration(target));
  } else if constexpr (std::is_convertible_v<Value, std::string>) {
    option->default_str(target);
  } else if constexpr (std::is_arithmetic_v<Value>) {
    option->default_str(fmt::format("{}", target));
  }
  return Option(*option);
}

#define CURLEW_INSTANTIATE_OPTION(...) \
  template Option Command::add_option(const std::string&, __VA_ARGS__&, const std::string&)
#define CURLEW_INSTANTIATE_SCALAR_OPTION(...) \
  CURLEW_INSTANTIATE_OPTION(__VA_ARGS__);     \
  CURLEW_INSTANTIATE_OPTION(std::optional<__VA_ARGS__>)

CURLEW_INSTANTIATE_SCALAR_OPTION(std::string);
CURLEW_INSTANTIATE_SCALAR_OPTION(std::filesystem::path);
CURLEW_INSTANTIATE_SCALAR_OPTION(std::int32_t);
CURLEW_INSTANTIATE_SCALAR_OPTION(std::uint32_t);
CURLEW_INSTANTIATE_SCALAR_OPTION(std::int64_t);
CURLEW_INSTANTIATE_SCALAR_OPTION(std::uint64_t);
CURLEW_INSTANTIATE_SCALAR_OPTION(double);
CURLEW_INSTANTIATE_SCALAR_OPTION(Duration);
CURLEW_INSTANTIATE_OPTION(std::vector<std::string>);
CURLEW_INSTANTIATE_OPTION(std::vector<std::filesystem::path>);

Option Command::add_flag(const std::string& name, bool& target, const std::string& description) {
  return Option(*app_->add_flag(name, target, description));
}

Option Command::add_parsed_option(const std::string& name, Parser parser,
                                  const std::string& description) {
  return Option(*app_->add_option(name, description)->check(make_validator(std::move(parser))));
}

Option Command::add_parsed_flag(const std::string& name, Parser parser,
                                const std::string& description) {
  return Option(*app_->add_flag(name, description)->check(make_validator(std::move(parser))));
}

void Command::set_action(Action action) { state_->actions[app_] = std::move(action); }

void Command::retain_object(std::shared_ptr<void> object) {
  state_->retained_objects.push_back(std::move(object));
}

void log_message(std::string_view message) {
  std::fputs(fmt::format("{}\n", message).c_str(), stderr);
}

int run_program(const std::string& name, const std::string& description, int argc,
                const char* const* argv, const std::function<void(Command&)>& define_program) {
  reserve_standard_descriptors();
  ProgramState state;
  CLI::App app(description, name);
  app.set_version_flag("--version", name + " " CURLEW_VERSION);
  Command program(app, state);
  define_program(program);

  const Result<int> exit_code = parse_and_run(app, state, argc, argv);
  if (exit_code) {
    return *exit_code;
  }
  std::cerr << name << ": " << hide_passwords(exit_code.error().message, argc, argv) << '\n';
  return exit_code.error().kind == ErrorKind::kBadInput ? kExitBadInput : kExitFailure;
}

}  // namespace curlew
