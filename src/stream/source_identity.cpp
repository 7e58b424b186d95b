#include "stream/source_identity.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>
#include <span>
#include <tuple>

#include "stream/file_times.h"
#include "stream/identified_input.h"

namespace curlew {
namespace {

/// Two directories can have one series identifier, as the roots of two volumes do. Two writers with
/// one file number show that, and their series are then connected only by writer and by name.
void separate_colliding_series(std::span<IdentifiedInput> inputs) {
  std::map<std::pair<std::string, std::uint64_t>, std::string> writers_by_file;
  std::set<std::string> colliding_keys;
  for (const IdentifiedInput& input : inputs) {
    const InputOrigin& origin = input.origin;
    if (origin.file_number && !origin.writer_key.empty() && origin.successor_key.empty() &&
        writers_by_file
                .emplace(std::pair(origin.writer_key, *origin.file_number),
                         origin.series_writer_key)
                .first->second != origin.series_writer_key) {
      colliding_keys.insert(origin.writer_key);
    }
  }
  for (IdentifiedInput& input : inputs) {
    if (colliding_keys.contains(input.origin.writer_key)) {
      input.origin.writer_key = input.origin.series_writer_key;
    }
  }
}

/// Makes the file after an upgrade or a rollback the successor of the one before it, if that
/// changed the identifier of their series.
void link_series_across_releases(std::span<IdentifiedInput> inputs) {
  std::multimap<std::pair<std::uint64_t, std::uint64_t>, const IdentifiedInput*> inputs_by_file;
  for (const IdentifiedInput& input : inputs) {
    if (input.origin.series_id != 0 && input.origin.file_number) {
      inputs_by_file.emplace(std::pair(input.origin.series_id >> 32, *input.origin.file_number),
                             &input);
    }
  }
  for (IdentifiedInput& input : inputs) {
    InputOrigin& origin = input.origin;
    // Of two files with one number, either may be the predecessor or the successor.
    const std::pair key(origin.series_id >> 32, origin.file_number.value_or(0));
    const std::pair next_key(key.first, key.second + 1);
    if (!origin.file_number || inputs_by_file.count(key) != 1 ||
        inputs_by_file.count(next_key) != 1) {
      continue;
    }
    const IdentifiedInput& next = *inputs_by_file.find(next_key)->second;
    if (origin.series_id != next.origin.series_id && origin.series_id != 0 &&
        input.reader->get_summary().host_name == next.reader->get_summary().host_name &&
        is_continuation(input, next)) {
      origin.successor_key = next.origin.writer_key;
    }
  }
}

/// Gives one name to a writer whose files were renamed, or moved to several directories.
/// Inputs are connected by a writer, its restart or a source name, and take the name of the first
/// one.
void unify_source_names(std::span<IdentifiedInput> inputs) {
  std::vector<std::size_t> parents(inputs.size());
  std::iota(parents.begin(), parents.end(), std::size_t{0});
  const auto find_root = [&parents](std::size_t index) {
    while (parents[index] != index) {
      parents[index] = parents[parents[index]];
      index = parents[index];
    }
    return index;
  };
  const auto join_sets = [&](std::size_t first_index, std::size_t second_index) {
    const auto [root, child] = std::minmax({find_root(first_index), find_root(second_index)});
    parents[child] = root;
  };
  std::map<std::string, std::size_t> indices_by_writer;
  std::map<std::string, std::size_t> indices_by_source;
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    if (const InputOrigin& origin = inputs[index].origin; !origin.writer_key.empty()) {
      join_sets(index, indices_by_writer.emplace(origin.writer_key, index).first->second);
      join_sets(index, indices_by_source.emplace(origin.source, index).first->second);
    }
  }
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    if (const auto successor = indices_by_writer.find(inputs[index].origin.successor_key);
        successor != indices_by_writer.end()) {
      join_sets(index, successor->second);
    }
  }
  for (IdentifiedInput& input : inputs) {
    if (const auto entry = indices_by_source.find(input.origin.source);
        entry != indices_by_source.end()) {
      input.origin.source = inputs[find_root(entry->second)].origin.source;
    }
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
    inputs.back().capture_order = get_capture_order(inputs.back());
  }
  separate_colliding_series(inputs);
  link_series_across_releases(inputs);
  unify_source_names(inputs);
  std::ranges::sort(inputs, {}, [](const IdentifiedInput& input) {
    return std::tie(input.origin.source, input.origin.file_number, input.capture_order,
                    input.get_path());
  });
  CURLEW_RETURN_IF_ERROR(check_copies(inputs));
  CURLEW_RETURN_IF_ERROR(assign_initial_times(inputs));
  check_rotated_series(inputs);
  std::uint32_t source_index = 0;
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    const std::string& source = inputs[index].origin.source;
    source_index += index > 0 && source != inputs[index - 1].origin.source ? 1 : 0;
    readers[index] = std::move(inputs[index].reader);
    readers[index]->get_summary().source = source;
    readers[index]->get_summary().source_index = source_index;
  }
  return {};
}

}  // namespace curlew
