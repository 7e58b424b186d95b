#include "stream/source_identity.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <filesystem>
#include <iterator>
#include <map>
#include <set>
#include <span>
#include <tuple>

#include "stream/identified_input.h"

namespace curlew {
namespace {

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

/// An unfinished file has no writer identifier, and stays behind when finished ones are archived.
/// Its source joins another if only that one has the same host and file name, an adjacent file
/// number, and none of its own numbers.
void join_unfinished_files(std::span<IdentifiedInput> inputs) {
  std::map<std::string, std::set<std::uint64_t>> numbers_by_source;
  std::multimap<std::uint64_t, const IdentifiedInput*> inputs_by_number;
  for (const IdentifiedInput& input : inputs) {
    if (const auto number = input.origin.file_number) {
      numbers_by_source[input.origin.source].insert(*number);
      inputs_by_number.emplace(*number, &input);
    }
  }
  for (const IdentifiedInput& unfinished : inputs) {
    const auto number = unfinished.origin.file_number;
    if (!unfinished.origin.is_provisional || !number) {
      continue;
    }
    const std::string source = unfinished.origin.source;
    std::set<std::uint64_t>& numbers = numbers_by_source[source];
    std::set<std::string> candidates;
    const auto end = inputs_by_number.upper_bound(*number + 1);
    for (auto entry = inputs_by_number.lower_bound(*number == 0 ? 0 : *number - 1); entry != end;
         ++entry) {
      const std::string& other = entry->second->origin.source;
      if (entry->second->summary->host_name == unfinished.summary->host_name &&
          std::filesystem::path(other).filename() == std::filesystem::path(source).filename() &&
          std::ranges::none_of(numbers, [&](std::uint64_t own_number) {
            return numbers_by_source[other].contains(own_number);
          })) {
        candidates.insert(other);
      }
    }
    if (candidates.size() == 1) {
      numbers_by_source[*candidates.begin()].merge(numbers);
      for (IdentifiedInput& input : inputs) {
        if (input.origin.source == source) {
          input.origin.source = *candidates.begin();
        }
      }
    }
  }
}

}  // namespace

void check_final_origins(std::vector<InputOrigin> origins, std::span<SourceSummary> summaries) {
  std::vector<IdentifiedInput> inputs;
  for (std::size_t index = 0; index < origins.size(); ++index) {
    inputs.push_back({&summaries[index], std::move(origins[index])});
  }
  unify_source_names(inputs);
  mark_identified_copies(inputs);
  check_rotated_series(inputs);
}

Result<std::vector<InputOrigin>> identify_sources(
    std::vector<std::unique_ptr<StampReader>>& readers) {
  std::vector<Result<InputOrigin>> origins(readers.size());
  tbb::parallel_for(std::size_t{0}, readers.size(),
                    [&](std::size_t index) { origins[index] = readers[index]->read_origin(); });
  std::vector<IdentifiedInput> inputs;
  for (std::size_t index = 0; index < readers.size(); ++index) {
    CURLEW_ASSIGN_OR_RETURN(InputOrigin origin, std::move(origins[index]));
    inputs.push_back({&readers[index]->get_summary(), std::move(origin)});
    inputs.back().reader = std::move(readers[index]);
    inputs.back().capture_order = get_capture_order(inputs.back());
  }
  unify_source_names(inputs);
  join_unfinished_files(inputs);
  std::ranges::sort(inputs, {}, [](const IdentifiedInput& input) {
    return std::tie(input.origin.source, input.origin.file_number, input.capture_order,
                    input.get_path());
  });
  CURLEW_RETURN_IF_ERROR(check_copies(inputs));
  for (IdentifiedInput& input : inputs) {
    input.origin.sample = {};  // Its opener would make a pipe store all its bytes.
  }
  std::vector<InputOrigin> unchecked_origins;
  if (std::ranges::any_of(inputs, &InputOrigin::is_provisional, &IdentifiedInput::origin)) {
    std::ranges::transform(inputs, std::back_inserter(unchecked_origins), &IdentifiedInput::origin);
  } else {
    check_rotated_series(inputs);
  }
  std::uint32_t source_index = 0;
  for (auto first = inputs.begin(); first != inputs.end(); ++source_index) {
    const std::string& source = first->origin.source;
    const std::span series(
        first, std::find_if(first, inputs.end(), [&source](const IdentifiedInput& input) {
          return input.origin.source != source;
        }));
    for (const IdentifiedInput& input : series) {
      input.reader->get_summary().source = source;
      input.reader->get_summary().source_index = source_index;
    }
    first += std::ssize(series);
  }
  std::ranges::transform(inputs, readers.begin(),
                         [](IdentifiedInput& input) { return std::move(input.reader); });
  return unchecked_origins;
}

}  // namespace curlew
