#include <fmt/format.h>

#include <algorithm>

#include "apps/curlewctl/capture_file.h"
#include "apps/curlewctl/commands.h"
#include "apps/curlewctl/history_option.h"
#include "apps/curlewctl/restamp_table.h"
#include "audit/history_files.h"
#include "audit/restamper.h"
#include "common/text.h"
#include "common/time_text.h"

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
Result<> load_history(const RestampOptions& options, bool requires_one_boot,
                      const BlockHandler& add_block) {
  const std::filesystem::path directory = options.state_directory / kHistoryDirectoryName;
  const std::string machine_id = find_newest_machine_id(directory);
  const std::string selected_id = normalize_boot_id(options.boot_id.value_or(""));
  std::vector<std::string> boot_ids;
  std::string boot_list;
  const auto handle_block = [&](const HistoryBlock& block) {
    const CounterIdentity& identity = block.counter_identity;
    const std::string boot_id = normalize_boot_id(identity.boot_id);
    if (std::ranges::count(boot_ids, boot_id) == 0) {
      boot_ids.push_back(boot_id);
      boot_list += fmt::format("\n  {}  from {}  on machine {}", identity.boot_id,
                               format_time(block.system_time), identity.machine_id);
    }
    if (options.boot_id ? boot_id == selected_id : identity.machine_id == machine_id) {
      add_block(block);
    }
  };
  CURLEW_ASSIGN_OR_RETURN(const std::vector<std::string> defects,
                          read_history(directory, handle_block));
  for (const std::string& defect : defects) {
    fmt::print(stderr, "warning: {}\n", defect);
  }
  if (options.boot_id ? std::ranges::count(boot_ids, selected_id) == 0
                      : requires_one_boot && boot_ids.size() > 1) {
    return make_input_error(
        "--boot-id must name the boot in which the input was recorded. The history has:{}",
        boot_list);
  }
  return {};
}

Result<> restamp_counters(const RestampOptions& options, const RestampTable& table) {
  Restamper restamper(table.get_min_value(), table.get_max_value());
  // Counter values repeat in every boot, so a default could give a plausible but wrong time.
  CURLEW_RETURN_IF_ERROR(
      load_history(options, true, [&](const HistoryBlock& block) { restamper.add_block(block); }));
  const std::size_t unknown_count =
      table.print_rows([&](std::int64_t counter) { return restamper.convert_counter(counter); });
  if (unknown_count != 0) {
    return make_failure(
        "{} of {} counter values have no unique record in the history, which curlewd writes every "
        "10 s",
        unknown_count, table.get_row_count());
  }
  return {};
}

Result<SystemTimeRestamper> load_system_times(const RestampOptions& options,
                                              const RestampTable& table) {
  SystemTimeRestamper restamper(UnixTime{Duration{table.get_min_value()}},
                                UnixTime{Duration{table.get_max_value()}}, options.max_slew_ppm);
  CURLEW_RETURN_IF_ERROR(
      load_history(options, false, [&](const HistoryBlock& block) { restamper.add_block(block); }));
  return restamper;
}

Result<> print_system_times(const RestampTable& table, const SystemTimeRestamper& restamper,
                            const std::function<Reading(UnixTime)>& convert_time) {
  const std::size_t unknown_count = table.print_rows(
      [&](std::int64_t time_ns) { return convert_time(UnixTime{Duration{time_ns}}); });
  if (const auto warning = restamper.get_slew_warning()) {
    fmt::print(stderr, "warning: {}\n", *warning);
  }
  if (unknown_count != 0) {
    return make_failure(
        "{} of {} system times have no unique record in the history: they are from the last 10 s, "
        "the system clock was stepped, or curlewd 0.2.0 or later was not running",
        unknown_count, table.get_row_count());
  }
  return {};
}

Result<> restamp_csv(const RestampOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(CsvReader reader, CsvReader::open_file(options.input_path));
  const auto has_column = [&reader](std::string_view name) {
    return std::ranges::count(reader.get_column_names(), name, to_lower_case) != 0;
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
  CURLEW_ASSIGN_OR_RETURN(const SystemTimeRestamper restamper, load_system_times(options, table));
  return print_system_times(table, restamper,
                            [&](UnixTime time) { return restamper.convert_system_time(time); });
}

/// Copies the first `packet_count` packets, and returns how many of them kept their system time.
Result<std::size_t> write_capture(const std::filesystem::path& input_path,
                                  const std::filesystem::path& output_path,
                                  std::size_t packet_count,
                                  const std::function<Reading(UnixTime)>& convert_time) {
  CURLEW_ASSIGN_OR_RETURN(CaptureReader reader, CaptureReader::open_file(input_path));
  CURLEW_ASSIGN_OR_RETURN(CaptureWriter writer, CaptureWriter::create_file(output_path, reader));
  std::size_t unconverted_count = 0;
  for (std::size_t index = 0; index < packet_count; ++index) {
    CURLEW_ASSIGN_OR_RETURN(std::optional<CapturedPacket> packet, reader.read_packet());
    if (!packet) {
      return make_failure("{} was truncated while it was read", input_path.string());
    }
    if (const Reading reading = convert_time(packet->time); reading.has_time()) {
      packet->time = UnixTime{Duration{reading.time_ns}};
    } else {
      ++unconverted_count;
    }
    writer.write_packet(*packet);
  }
  CURLEW_RETURN_IF_ERROR(writer.finish_file());
  return unconverted_count;
}

/// Converts the packets before a defect, such as the torn end of a killed capture, and then fails.
Result<> restamp_capture(const RestampOptions& options, CaptureReader& reader) {
  RestampTable table(fmt::format(",packet,{}", kSystemTimeColumn));
  Result<std::optional<CapturedPacket>> packet = reader.read_packet();
  for (; packet && *packet; packet = reader.read_packet()) {
    const std::int64_t time_ns = (*packet)->time.time_since_epoch().count();
    table.add_row(time_ns, fmt::format(",{},{}", table.get_row_count() + 1, time_ns));
  }
  CURLEW_ASSIGN_OR_RETURN(const SystemTimeRestamper restamper, load_system_times(options, table));
  const auto convert_time = [&restamper](UnixTime time) {
    // libpcap does not report whether the file has microseconds or nanoseconds.
    return restamper.convert_system_time(time,
                                         time.time_since_epoch().count() % 1000 == 0 ? 1000 : 1);
  };
  std::size_t unconverted_count = 0;
  if (options.output_path) {
    CURLEW_ASSIGN_OR_RETURN(unconverted_count,
                            write_capture(options.input_path, *options.output_path,
                                          table.get_row_count(), convert_time));
  }
  std::vector<std::string> messages;
  if (const Result<> printed = print_system_times(table, restamper, convert_time); !printed) {
    messages.push_back(printed.error().message);
  }
  if (unconverted_count != 0) {
    messages.push_back(
        fmt::format("{} of {} packets have no bounded time and keep their system time in --output",
                    unconverted_count, table.get_row_count()));
  }
  if (!packet) {
    messages.push_back(packet.error().message);
  }
  return messages.empty() ? Result<>() : make_failure("{}", fmt::join(messages, "; "));
}

Result<int> run_restamp(const RestampOptions& options) {
  Result<CaptureReader> reader = CaptureReader::open_file(options.input_path);
  if (!reader && options.output_path) {
    return make_input_error("--output requires a capture: {}", reader.error().message);
  }
  CURLEW_RETURN_IF_ERROR(reader ? restamp_capture(options, *reader) : restamp_csv(options));
  return kExitSuccess;
}

}  // namespace

void add_restamp_command(Command& program) {
  Command command = program.add_subcommand(
      "restamp", "Convert recorded counter values, system times or packets to bounded times");
  auto& options = command.make_options<RestampOptions>();
  command
      .add_option("FILE", options.input_path,
                  "pcap or pcapng file, or CSV with a counter or system_time_ns column; - reads "
                  "CSV from standard input")
      .set_required();
  command
      .add_option("--output", options.output_path,
                  "New pcap file for the capture's packets with their converted times")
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
