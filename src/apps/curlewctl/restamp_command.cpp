#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "apps/curlewctl/capture_file.h"
#include "apps/curlewctl/commands.h"
#include "apps/curlewctl/history_option.h"
#include "apps/curlewctl/restamp_table.h"
#include "audit/contradiction_finder.h"
#include "audit/history_files.h"
#include "audit/restamper.h"
#include "common/text.h"
#include "common/time_text.h"
#include "stream/capture_reader.h"

namespace curlew {
namespace {

constexpr std::string_view kSystemTimeColumn = "system_time_ns";

struct RestampOptions {
  std::string input_path;
  std::optional<std::filesystem::path> output_path;
  std::filesystem::path state_directory;
  std::optional<std::string> boot_id;
  std::optional<std::uint32_t> max_slew_ppm;
};

/// The kernel prints a boot ID with hyphens, and journalctl without them.
std::string normalize_boot_id(std::string_view boot_id) {
  std::string normalized_id = to_lower_case(trim_whitespace(boot_id));
  std::erase(normalized_id, '-');
  return normalized_id;
}

/// Calls `add_block` for the blocks of --boot-id, or else of the machine that wrote the newest.
/// Returns the history's defects. If `finder` is set, it gets the contradictions of all boots of
/// that machine.
Result<std::vector<std::string>> load_history(const RestampOptions& options, bool requires_one_boot,
                                              const BlockHandler& add_block,
                                              ContradictionFinder* finder) {
  const std::filesystem::path directory = options.state_directory / kHistoryDirectoryName;
  std::string machine_id = find_newest_machine_id(directory);
  const std::string selected_id = normalize_boot_id(options.boot_id.value_or(""));
  std::vector<std::string> boot_ids;
  std::string boot_list;
  std::map<std::string, ContradictionFinder> finders_by_machine_id;
  const auto handle_block = [&](const HistoryBlock& block) {
    const CounterIdentity& identity = block.counter_identity;
    const std::string boot_id = normalize_boot_id(identity.boot_id);
    if (std::ranges::count(boot_ids, boot_id) == 0) {
      boot_ids.push_back(boot_id);
      boot_list += fmt::format("\n  {}  from {}  on machine {}", identity.boot_id,
                               format_time(block.system_time), identity.machine_id);
    }
    if (finder != nullptr) {
      finders_by_machine_id[identity.machine_id].add_block(block);
    }
    if (options.boot_id ? boot_id == selected_id : identity.machine_id == machine_id) {
      machine_id = identity.machine_id;
      add_block(block);
    }
  };
  CURLEW_ASSIGN_OR_RETURN(std::vector<std::string> defects, read_history(directory, handle_block));
  if (options.boot_id ? std::ranges::count(boot_ids, selected_id) == 0
                      : requires_one_boot && boot_ids.size() > 1) {
    return make_input_error(
        "--boot-id must name the boot in which the input was recorded. The history has:{}",
        boot_list);
  }
  if (finder != nullptr) {
    *finder = std::move(finders_by_machine_id[machine_id]);
  }
  return defects;
}

/// Returns a converter that gives no time which later evidence puts in doubt. Prints the history's
/// defects. The last two arguments are as in RestampPlan.
Result<ValueConverter> prepare_checked_conversion(const RestampOptions& options,
                                                  bool requires_one_boot, const RestampTable& table,
                                                  const auto& get_end_value,
                                                  const auto& make_restamper) {
  const auto finder = std::make_shared<ContradictionFinder>();
  const auto read_blocks = [&options, requires_one_boot, finder, is_first_pass = true](
                               const BlockHandler& add_block) mutable -> Result<> {
    CURLEW_ASSIGN_OR_RETURN(const auto defects,
                            load_history(options, requires_one_boot, add_block,
                                         is_first_pass ? finder.get() : nullptr));
    if (std::exchange(is_first_pass, false) && !defects.empty()) {
      fmt::print(stderr, "warning: {}\n", fmt::join(defects, "\nwarning: "));
    }
    return {};
  };
  CURLEW_ASSIGN_OR_RETURN(
      ValueConverter convert_value,
      prepare_conversion(table.get_values(), {read_blocks, get_end_value, make_restamper}));
  return [finder, convert_value = std::move(convert_value)](std::size_t index, RestampValue value) {
    return finder->filter_reading(convert_value(index, value));
  };
}

Result<> restamp_counters(const RestampOptions& options, const RestampTable& table) {
  const auto get_end_counter = [](const HistoryBlock& block) {
    return static_cast<std::int64_t>(block.end_counter);
  };
  const auto make_restamper = [](std::int64_t min_counter, std::int64_t max_counter) {
    const auto restamper = std::make_shared<Restamper>(min_counter, max_counter);
    return RangeRestamper{
        [restamper](const HistoryBlock& block) { restamper->add_block(block); },
        [restamper](RestampValue counter) { return restamper->convert_counter(counter.value); }};
  };
  // Counter values repeat in every boot, so a default could give a plausible but wrong time.
  CURLEW_ASSIGN_OR_RETURN(
      const ValueConverter convert_counter,
      prepare_checked_conversion(options, true, table, get_end_counter, make_restamper));
  if (const std::size_t unknown_count = table.print_rows(convert_counter); unknown_count != 0) {
    return make_failure(
        "{} of {} counter values have no unique record in the history, which curlewd writes every "
        "10 s, or have one that curlewctl audit grades as contradicted",
        unknown_count, table.get_row_count());
  }
  return {};
}

/// The converter prints the warning about an undeclared slew when it first applies.
Result<ValueConverter> load_system_times(const RestampOptions& options, const RestampTable& table) {
  const auto get_end_time_ns = [](const HistoryBlock& block) {
    return block.system_time.time_since_epoch().count();
  };
  const auto warning_flag = std::make_shared<std::once_flag>();
  const auto make_restamper = [&](std::int64_t min_time_ns, std::int64_t max_time_ns) {
    const auto restamper = std::make_shared<SystemTimeRestamper>(
        UnixTime{Duration{min_time_ns}}, UnixTime{Duration{max_time_ns}}, options.max_slew_ppm);
    const auto convert_time = [restamper, warning_flag](RestampValue time) {
      const Reading reading =
          restamper->convert_system_time(UnixTime{Duration{time.value}}, time.resolution_ns);
      if (const auto warning = restamper->get_slew_warning()) {
        std::call_once(*warning_flag, [&] { fmt::print(stderr, "warning: {}\n", *warning); });
      }
      return reading;
    };
    return RangeRestamper{[restamper](const HistoryBlock& block) { restamper->add_block(block); },
                          convert_time};
  };
  return prepare_checked_conversion(options, false, table, get_end_time_ns, make_restamper);
}

Result<> print_system_times(const RestampTable& table, const ValueConverter& convert_time) {
  if (const std::size_t unknown_count = table.print_rows(convert_time); unknown_count != 0) {
    return make_failure(
        "{} of {} system times have no unique record in the history: they are from the last 10 s, "
        "the system clock was stepped, curlewd 0.2.0 or later was not running, or curlewctl audit "
        "grades them as contradicted",
        unknown_count, table.get_row_count());
  }
  return {};
}

Result<> restamp_csv(const RestampOptions& options, InputFile& file) {
  const auto read_bytes = [&file](std::span<char> buffer) { return file.read_bytes(buffer); };
  const std::string name = options.input_path == "-" ? "<stdin>" : options.input_path;
  CURLEW_ASSIGN_OR_RETURN(CsvReader reader, CsvReader::open_stream(name, read_bytes));
  const auto has_column = [&reader](std::string_view column) {
    return std::ranges::count(reader.get_column_names(), column, to_lower_case) != 0;
  };
  if (has_column("counter")) {
    CURLEW_ASSIGN_OR_RETURN(const RestampTable table, RestampTable::read_csv(reader, "counter"));
    return restamp_counters(options, table);
  }
  if (!has_column(kSystemTimeColumn)) {
    return make_input_error(
        "{}: expected a pcap file, a pcapng file, or CSV with a column named counter or {} in its "
        "comma-separated first row",
        reader.get_name(), kSystemTimeColumn);
  }
  CURLEW_ASSIGN_OR_RETURN(const RestampTable table,
                          RestampTable::read_csv(reader, kSystemTimeColumn));
  CURLEW_ASSIGN_OR_RETURN(const ValueConverter convert_time, load_system_times(options, table));
  return print_system_times(table, convert_time);
}

/// Converts the packets before a defect, such as the torn end of a killed capture, and then fails.
Result<> restamp_capture(const RestampOptions& options, InputFile file) {
  // A capture cannot be repeated, so a mistyped name must not replace one.
  if (std::error_code error; options.output_path && exists(*options.output_path, error)) {
    return make_input_error("{}: the output file already exists", options.output_path->string());
  }
  CaptureFile capture(std::move(file), options.output_path);
  RestampTable table(fmt::format(",packet,{}", kSystemTimeColumn));
  Result<> read_result = capture.read_timestamps(table);
  if (!read_result && table.get_row_count() == 0) {
    return read_result;
  }
  CURLEW_ASSIGN_OR_RETURN(const ValueConverter convert_time, load_system_times(options, table));
  CURLEW_ASSIGN_OR_RETURN(const std::size_t unconverted_count, capture.write_output(convert_time));
  std::vector<std::string> messages;
  if (const Result<> printed = print_system_times(table, convert_time); !printed) {
    messages.push_back(printed.error().message);
  }
  if (unconverted_count != 0) {
    messages.push_back(
        fmt::format("{} of {} packets have no bounded time and keep their system time in --output",
                    unconverted_count, table.get_row_count()));
  }
  if (!read_result) {
    messages.push_back(read_result.error().message);
  }
  return messages.empty() ? Result<>() : make_failure("{}", fmt::join(messages, "; "));
}

Result<int> run_restamp(const RestampOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(InputFile file, InputFile::open_input(options.input_path));
  CURLEW_ASSIGN_OR_RETURN(const std::string prefix, file.peek_bytes(CaptureReader::kSignatureSize));
  const bool is_capture = CaptureReader::has_signature(prefix);
  if (!is_capture && options.output_path) {
    return make_input_error("--output requires a capture: {} is not a pcap or pcapng file",
                            options.input_path);
  }
  CURLEW_RETURN_IF_ERROR(is_capture ? restamp_capture(options, std::move(file))
                                    : restamp_csv(options, file));
  return kExitSuccess;
}

}  // namespace

void add_restamp_command(Command& program) {
  Command command = program.add_subcommand(
      "restamp", "Convert recorded counter values, system times or packets to bounded times");
  auto& options = command.make_options<RestampOptions>();
  command
      .add_option("FILE", options.input_path,
                  "pcap or pcapng file, or CSV with a counter or system_time_ns column; - is "
                  "standard input")
      .set_required();
  command
      .add_option("--output", options.output_path,
                  "New pcap or pcapng file for the capture's packets with their converted times")
      .set_value_name("FILE");
  command
      .add_option("--max-slew-ppm", options.max_slew_ppm,
                  "Limit on slews of the system clock (default: the recorded max_slew_ppm)")
      .set_value_name("PPM");
  add_state_directory_option(command, options.state_directory);
  command
      .add_option("--boot-id", options.boot_id,
                  "Boot of the input; required for counter values if the history has several")
      .set_value_name("ID");
  command.set_action([&options] { return run_restamp(options); });
}

}  // namespace curlew
