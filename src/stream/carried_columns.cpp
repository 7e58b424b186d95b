#include "stream/carried_columns.h"

#include "common/text.h"
#include "stream/estimate_kind.h"

namespace curlew {
namespace {

/// Adds the prefix `input_` to the column `name`, and to each column whose name that takes.
void rename_reserved_column(std::vector<std::string>& names, std::string name) {
  std::vector<std::string*> conflicting_names;
  for (bool is_taken = true; is_taken; name.insert(0, "input_")) {
    is_taken = false;
    for (std::string& candidate : names) {
      if (equals_ignoring_case(candidate, name)) {
        conflicting_names.push_back(&candidate);
        is_taken = true;
      }
    }
  }
  for (std::string* const conflicting_name : conflicting_names) {
    conflicting_name->insert(0, "input_");
  }
}

}  // namespace

Result<std::vector<std::size_t>> CarriedColumns::add_columns(const std::string& path,
                                                             std::vector<std::string> names) {
  std::vector<std::size_t> indices;
  std::vector<bool> is_used(kMaxCount);
  rename_reserved_column(names, "source");
  rename_reserved_column(names, "uncertain");
  for (const std::string_view name : kEstimateColumns) {
    rename_reserved_column(names, std::string(name));
  }
  for (const std::string& name : names) {
    std::size_t index = 0;
    while (index < names_.size() &&
           (is_used[index] || !equals_ignoring_case(names_[index], name))) {
      ++index;
    }
    if (index == kMaxCount) {
      return make_input_error("{}: {}: the inputs exceed the limit of {} carried columns", path,
                              name, kMaxCount);
    }
    if (index == names_.size()) {
      names_.push_back(name);
    }
    is_used[index] = true;
    indices.push_back(index);
  }
  return indices;
}

}  // namespace curlew
