#include <fmt/format.h>
#include <malloc.h>

#include <array>
#include <future>
#include <stop_token>

#include "apps/curlewctl/capture_file.h"
#include "apps/curlewctl/commands.h"
#include "apps/curlewctl/restamp_table.h"
#include "audit/batch_restamper.h"
#include "common/output_extension.h"
#include "daemon/daemon_config.h"
#include "stream/capture_reader.h"
#include "stream/restamp_columns.h"

namespace curlew {
namespace {

struct RestampOptions {
  std::string input_path;
  std::optional<std::filesystem::path> output_path;
  std::vector<std::string> state_directories;
  HistorySelection history;
};

/// Calls `read_input`, and indexes the history. Prints the history's defects. Unless
/// `is_concurrent`, `read_input` may change the selection.
Result<IndexedHistory> read_input_and_history(
    const RestampOptions& options, ValueKind value_kind, bool is_concurrent,
    const std::function<Result<>(HistorySelection&)>& read_input) {
  HistorySelection selection = options.history;
  selection.state_directory = kDefaultStateDirectory;
  if (const std::vector<std::string>& directories = options.state_directories;
      !directories.empty()) {
    selection.state_directory = directories.front();
    selection.other_state_directories.assign(directories.begin() + 1, directories.end());
  }
  selection.value_kind = value_kind;
  std::stop_source stop_source;
  selection.stop_token = stop_source.get_token();
  // The history of a pipe's last rows may not exist until the pipe has ended.
  auto index_task = std::async(is_concurrent ? std::launch::async : std::launch::deferred,
                               [&selection] { return IndexedHistory::create_index(selection); });
  if (const Result<> result = read_input(selection); !result) {
    stop_source.request_stop();  // The destructor of `index_task` waits for it.
    return tl::unexpected(result.error());
  }
  CURLEW_ASSIGN_OR_RETURN(IndexedHistory history, index_task.get());
  for (const std::string& defect : history.get_defects()) {
    fmt::print(stderr, "warning: {}\n", defect);
  }
  return history;
}

Result<> print_counters(const RestampTable& table, BatchRestamper& restamper) {
  CURLEW_ASSIGN_OR_RETURN(const std::size_t unknown_count, table.print_rows(restamper));
  if (table.get_other_boot_row_count() != 0) {
    return make_failure(
        "{} of {} counter values are unknown, of which {} have another boot_id than {}; "
        "--boot-id selects the boot",
        unknown_count, table.get_row_count(), table.get_other_boot_row_count(),
        table.get_boot_id().value_or(""));
  }
  if (unknown_count != 0) {
    return make_failure(
        "{} of {} counter values have no unique record in the history, which curlewd writes every "
        "10 s, or have one that curlewctl audit grades as contradicted",
        unknown_count, table.get_row_count());
  }
  return {};
}

Result<> print_system_times(const RestampTable& table, BatchRestamper& restamper) {
  CURLEW_ASSIGN_OR_RETURN(const std::size_t unknown_count, table.print_rows(restamper));
  if (const auto warning = restamper.get_slew_warning()) {
    fmt::print(stderr, "warning: {}\n", *warning);
  }
  if (unknown_count != 0) {
    return make_failure(
        "{} of {} system times have no unique record in the history: they are from the last 10 s, "
        "the system clock was stepped, curlewd 0.2.0 or later was not running, or curlewctl audit "
        "grades them as contradicted{}",
        unknown_count, table.get_row_count(),
        table.has_kernel_boot_id()
            ? "; or their boot_id is not that of the record: use the history of their host, or "
              "--boot-id for a container with its own ID"
            : "");
  }
  return {};
}

Result<> restamp_csv(const RestampOptions& options, InputFile& file) {
  const auto read_bytes = [&file](std::span<char> buffer) { return file.read_bytes(buffer); };
  const std::string name = options.input_path == "-" ? "<stdin>" : options.input_path;
  CURLEW_ASSIGN_OR_RETURN(CsvReader reader, CsvReader::open_stream(name, read_bytes));
  if (has_restamped_packets(reader)) {
    return make_input_error(
        "{}: the header is that of restamp's output for a capture, which lacks the interfaces and "
        "the timestamp resolution; restamp the capture",
        reader.get_name());
  }
  const bool has_counters = reader.has_column("counter");
  if (has_counters && has_restamped_system_times(reader)) {
    return make_input_error(
        "{0}: the header is that of restamp's output for {1}, in which counter is an estimate; "
        "remove the counter column, or remove {1} if the application recorded the counter values",
        reader.get_name(), kSystemTimeColumn);
  }
  if (!has_counters && !reader.has_column(kSystemTimeColumn)) {
    return make_input_error(
        "{}: expected a pcap file, a pcapng file, or CSV with a column named counter or {} in its "
        "comma-separated first row{}",
        reader.get_name(), kSystemTimeColumn, reader.get_separator_hint());
  }
  std::optional<RestampTable> table;
  const bool selects_boot = has_counters && reader.has_column(RestampTable::kBootIdColumn);
  const auto read_table = [&](HistorySelection& selection) -> Result<> {
    CURLEW_ASSIGN_OR_RETURN(
        table, RestampTable::read_csv(reader, has_counters ? "counter" : kSystemTimeColumn,
                                      selection.boot_id));
    if (selects_boot) {
      selection.boot_id = table->get_boot_id();
    }
    HistorySelection alias_selection = selection;
    alias_selection.boot_id = table->get_boot_id_alias();
    if (alias_selection.boot_id && IndexedHistory::create_index(alias_selection)) {
      return make_input_error("--boot-id contradicts the input's boot_id {}, which the history has",
                              *alias_selection.boot_id);
    }
    return {};
  };
  CURLEW_ASSIGN_OR_RETURN(
      IndexedHistory history,
      read_input_and_history(options, has_counters ? ValueKind::kCounter : ValueKind::kSystemTime,
                             !file.get_raw_input().is_pipe() && !selects_boot, read_table));
  BatchRestamper restamper(std::move(history));
  const Result<> printed = (has_counters ? print_counters : print_system_times)(*table, restamper);
  if (const auto& alias = table->get_boot_id_alias()) {
    fmt::print(stderr,
               "warning: --boot-id overrides the input's boot_id {}; the times are valid only if "
               "that is the ID of a container in the selected boot\n",
               *alias);
  }
  const Result<>& truncation = table->get_truncation_error();
  if (!printed && !truncation) {
    return make_failure("{}; {}", printed.error().message, truncation.error().message);
  }
  return printed ? truncation : printed;
}

/// Converts the packets before a defect, such as the torn end of a killed capture, and then fails.
Result<> restamp_capture(const RestampOptions& options, InputFile file) {
  // A capture cannot be repeated, so a mistyped name must not replace one.
  if (std::error_code error; options.output_path && exists(*options.output_path, error)) {
    return make_input_error("{}: the output file already exists", options.output_path->string());
  }
  constexpr auto kExtensions = std::to_array<std::string_view>({".pcap", ".pcapng"});
  CURLEW_RETURN_IF_ERROR(
      check_output_extension("restamp", options.output_path.value_or(""), kExtensions));
  const bool is_regular_file = !file.get_raw_input().is_pipe();
  const std::optional<std::int64_t> modification_ns = file.get_raw_input().get_modification_ns();
  CaptureFile capture(std::move(file), options.output_path);
  RestampTable table(fmt::format(",{},{}", kPacketColumn, kSystemTimeColumn));
  Result<> read_result;
  const auto read_table = [&](const HistorySelection& /*selection*/) -> Result<> {
    read_result = capture.read_timestamps(table);
    return table.get_row_count() == 0 ? read_result : Result<>();
  };
  CURLEW_ASSIGN_OR_RETURN(
      IndexedHistory history,
      read_input_and_history(options, ValueKind::kSystemTime, is_regular_file, read_table));
  if (const auto cause = table.get_clock_detector().find_refusal_cause(history.get_clock_steps(),
                                                                       modification_ns)) {
    return make_input_error("{}: {}", options.input_path, *cause);
  }
  if (table.get_clock_detector().may_be_tai(history.get_clock_steps(), modification_ns)) {
    fmt::print(stderr, "warning: {}: {}\n", options.input_path, MixedClockDetector::kTaiWarning);
  }
  BatchRestamper restamper(std::move(history));
  CURLEW_ASSIGN_OR_RETURN(const std::size_t unconverted_count,
                          capture.write_output(table, restamper));
  std::vector<std::string> messages;
  if (const Result<> printed = print_system_times(table, restamper); !printed) {
    messages.push_back(printed.error().message);
  }
  if (unconverted_count != 0) {
    messages.push_back(
        fmt::format("{} of {} packets have no bounded time; in --output they have their "
                    "estimate_ns, or else keep their system time",
                    unconverted_count, table.get_row_count()));
  }
  if (!read_result) {
    messages.push_back(read_result.error().message);
  }
  return messages.empty() ? Result<>() : make_failure("{}", fmt::join(messages, "; "));
}

Result<int> run_restamp(const RestampOptions& options) {
  // Each part of the history reuses the memory of the previous one, without new page faults.
  ::mallopt(M_MMAP_THRESHOLD, 8 << 20);
  ::mallopt(M_TRIM_THRESHOLD, 16 << 20);
  CURLEW_ASSIGN_OR_RETURN(
      InputFile file, InputFile::open_input(options.input_path, options.output_path.has_value()));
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
      .add_option("--max-slew-ppm", options.history.max_slew_ppm,
                  "Limit on slews of the system clock (default: the recorded max_slew_ppm)")
      .set_value_name("PPM");
  command
      .add_option("--state-dir", options.state_directories,
                  fmt::format("State directory of curlewd, or a copy; repeat it for backups and "
                              "archives; default: {}",
                              kDefaultStateDirectory))
      .set_value_name("DIR")
      .take_one_value();
  command
      .add_option("--boot-id", options.history.boot_id,
                  "Boot of the input; required for counter values if the history has several")
      .set_value_name("ID");
  command.add_flag(
      "--as-served", options.history.keeps_served_bounds,
      "Give the intervals as the host served them, without narrowing them by later proofs");
  command.set_action([&options] { return run_restamp(options); });
}

}  // namespace curlew
