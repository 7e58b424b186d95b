#include "stream/source_identity.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <tuple>

#include "client/stamp_file_name.h"

namespace curlew {
namespace {

struct IdentifiedInput {
  std::unique_ptr<StampReader> reader;
  InputOrigin origin;

  [[nodiscard]] const std::string& get_path() const { return reader->get_summary().name; }
  void add_warning(std::string_view cause) const {
    reader->get_summary().warnings.push_back(fmt::format("{}: {}", get_path(), cause));
  }
};

/// Gives one name to a writer whose files were renamed, or moved to several directories.
void unify_source_names(std::span<IdentifiedInput> inputs) {
  std::map<std::string, std::string> names_by_writer;
  std::map<std::string, std::string> replacements;
  for (const IdentifiedInput& input : inputs) {
    if (const InputOrigin& origin = input.origin; !origin.writer_key.empty()) {
      const auto known = replacements.find(origin.source);
      const std::string& name = known != replacements.end() ? known->second : origin.source;
      replacements.emplace(origin.source,
                           names_by_writer.emplace(origin.writer_key, name).first->second);
    }
  }
  for (IdentifiedInput& input : inputs) {
    if (const auto entry = replacements.find(input.origin.source); entry != replacements.end()) {
      input.origin.source = entry->second;
    }
  }
}

Result<> check_copies(std::span<const IdentifiedInput> inputs) {
  std::map<std::string_view, const IdentifiedInput*> originals;
  for (const IdentifiedInput& input : inputs) {
    if (input.origin.fingerprint.empty()) {
      continue;
    }
    const auto [entry, is_new] = originals.emplace(input.origin.fingerprint, &input);
    if (!is_new && !input.origin.writer_key.empty()) {
      return make_input_error("{}: the file is a copy of the input {}", input.get_path(),
                              entry->second->get_path());
    }
    if (!is_new) {
      input.add_warning(fmt::format(
          "the file appears to be a copy of the input {}, so the output has its events twice",
          entry->second->get_path()));
    }
  }
  return {};
}

void check_file_number(const IdentifiedInput& previous, const IdentifiedInput& input) {
  const auto previous_number = previous.origin.file_number;
  const auto number = input.origin.file_number;
  if (!previous_number || !number || *number == *previous_number + 1) {
    return;
  }
  input.add_warning(
      *number == *previous_number
          ? fmt::format(
                "the input {} has the same file number, so the output may have events twice",
                previous.get_path())
          : fmt::format(
                "the output lacks the events of {} rotated file(s) between {} and this file",
                *number - *previous_number - 1, previous.get_path()));
}

/// A file does not say whether its writer continued, but the writer's directory does.
std::uint64_t count_later_files(std::span<const IdentifiedInput> series) {
  const std::uint64_t next_number = *series.back().origin.file_number + 1;
  std::set<std::string> writer_paths;
  for (const IdentifiedInput& input : series) {
    writer_paths.insert(infer_stamp_file_origin(input.get_path()).source);
  }
  std::uint64_t end_number = next_number;
  for (const std::string& writer_path : writer_paths) {
    end_number = std::max(end_number, read_next_file_number(writer_path));
    for (std::error_code error; exists(format_rotated_path({writer_path, end_number}), error);) {
      ++end_number;
    }
  }
  return end_number - next_number;
}

/// `series` has the inputs of one source, in ascending order of their numbers.
void check_series(std::span<const IdentifiedInput> series) {
  if (const std::uint64_t count = series.front().origin.file_number.value_or(0); count > 0) {
    series.front().add_warning(
        fmt::format("the output lacks the events of {} rotated file(s) before this file", count));
  }
  for (std::size_t index = 1; index < series.size(); ++index) {
    check_file_number(series[index - 1], series[index]);
  }
  if (const std::uint64_t count = series.back().origin.file_number ? count_later_files(series) : 0;
      count > 0) {
    series.back().add_warning(
        fmt::format("the output lacks the events of {} rotated file(s) after this file", count));
  }
}

}  // namespace

Result<> identify_sources(std::vector<std::unique_ptr<StampReader>>& readers) {
  std::vector<Result<InputOrigin>> origins(readers.size());
  tbb::parallel_for(std::size_t{0}, readers.size(),
                    [&](std::size_t index) { origins[index] = readers[index]->read_origin(); });
  std::vector<IdentifiedInput> inputs;
  for (std::size_t index = 0; index < readers.size(); ++index) {
    CURLEW_ASSIGN_OR_RETURN(InputOrigin origin, std::move(origins[index]));
    inputs.push_back({std::move(readers[index]), std::move(origin)});
  }
  unify_source_names(inputs);
  std::ranges::sort(inputs, {}, [](const IdentifiedInput& input) {
    return std::tie(input.origin.source, input.origin.file_number, input.get_path());
  });
  CURLEW_RETURN_IF_ERROR(check_copies(inputs));
  std::uint32_t source_index = 0;
  for (auto first = inputs.begin(); first != inputs.end(); ++source_index) {
    const std::string& source = first->origin.source;
    const std::span series(
        first, std::find_if(first, inputs.end(), [&source](const IdentifiedInput& input) {
          return input.origin.source != source;
        }));
    check_series(series);
    for (const IdentifiedInput& input : series) {
      input.reader->get_summary().source = source;
      input.reader->get_summary().source_index = source_index;
    }
    first += std::ssize(series);
  }
  std::ranges::transform(inputs, readers.begin(),
                         [](IdentifiedInput& input) { return std::move(input.reader); });
  return {};
}

}  // namespace curlew
