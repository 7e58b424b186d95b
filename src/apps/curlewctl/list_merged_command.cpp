#include <algorithm>

#include "apps/curlewctl/commands.h"
#include "apps/curlewctl/credential_options.h"
#include "common/json.h"
#include "merger/merged_files.h"

namespace curlew {
namespace {

struct ListMergedArguments {
  MergedFileOptions options;
  std::vector<std::string> merger_locations;
  bool ends_with_null = false;
  HttpCredentials credentials;
};

Result<int> list_merged_files(const ListMergedArguments& arguments, bool use_json) {
  CURLEW_ASSIGN_OR_RETURN(const auto mergers,
                          MergerSet::create(arguments.merger_locations, arguments.credentials));
  CURLEW_ASSIGN_OR_RETURN(const auto verdicts, check_merged_files(arguments.options, *mergers));
  for (const auto& [name, obstacle, has_failure] : verdicts) {
    const std::string path = arguments.options.directory / name;
    if (use_json) {
      fmt::print("{}", format_json({{"path", path},
                                    {"is_merged", obstacle.empty()},
                                    {"obstacle", obstacle.empty() ? Json() : Json(obstacle)}}));
    } else if (obstacle.empty()) {
      fmt::print("{}{}", path, arguments.ends_with_null ? '\0' : '\n');
    } else {
      fmt::print(stderr, "Keep {}: {}.\n", path, obstacle);
    }
  }
  return std::ranges::any_of(verdicts, &FileVerdict::has_failure) ? kExitFailure : kExitSuccess;
}

}  // namespace

void add_list_merged_command(Command& program, const GlobalOptions& global) {
  Command command = program.add_subcommand(
      "list-merged", "Print the stamp files of this host that the live stream no longer needs");
  auto& arguments = command.make_options<ListMergedArguments>();
  command.add_option("DIR", arguments.options.directory, "The published stamp directory")
      .set_required();
  command
      .add_option("--source", arguments.options.source_name,
                  "Its name in the mergers' sources file")
      .set_value_name("NAME")
      .set_required();
  command
      .add_option("--merger", arguments.merger_locations,
                  "URL or path of a merger's output directory; once for each")
      .set_value_name("LOCATION")
      .take_one_value()
      .set_required();
  command
      .add_option("--copies", arguments.options.copy_count, "How many mergers must have each event")
      .set_range(1, 16);
  command.add_flag("--delete", arguments.options.deletes_files,
                   "Delete each printed file, and never another one that has taken its name");
  command.add_flag("--null", arguments.ends_with_null, "End each path with NUL");
  add_credential_options(command, arguments.credentials);
  command.set_action([&] { return list_merged_files(arguments, global.use_json); });
}

}  // namespace curlew
