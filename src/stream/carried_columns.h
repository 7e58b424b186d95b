#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "common/result.h"

namespace curlew {

/// The names of the columns that are carried from any input to the output.
class CarriedColumns {
 public:
  static constexpr std::size_t kMaxCount = 1000;

  /// Returns the output index of each of one input's `names`. Names match in any letter case.
  [[nodiscard]] Result<std::vector<std::size_t>> add_columns(const std::string& path,
                                                             std::vector<std::string> names);

  [[nodiscard]] const std::vector<std::string>& get_names() const { return names_; }

  /// Call for an input whose format has estimates, whether or not any of its events has one.
  void add_estimate_columns() { has_estimate_columns_ = true; }
  [[nodiscard]] bool has_estimate_columns() const { return has_estimate_columns_; }

 private:
  bool has_estimate_columns_ = false;
  std::vector<std::string> names_;
};

}  // namespace curlew
