#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <span>
#include <stdexcept>
#include <tuple>
#include <utility>
#include <vector>

// Integer accumulators whose merge is associative and commutative. A struct of them lists its
// members once, in tie_fields(), and is then merged and encoded member by member.
namespace curlew::accumulators {

struct Sum {
  static constexpr std::int64_t kIdentity = 0;
  std::int64_t value = kIdentity;

  /// Wraps around, so that values decoded from a damaged store cannot cause undefined behaviour.
  void add_value(std::int64_t other) { __builtin_add_overflow(value, other, &value); }
};

struct Maximum {
  static constexpr std::int64_t kIdentity = std::numeric_limits<std::int64_t>::min();
  std::int64_t value = kIdentity;

  void add_value(std::int64_t other) { value = std::max(value, other); }
};

struct Minimum {
  static constexpr std::int64_t kIdentity = std::numeric_limits<std::int64_t>::max();
  std::int64_t value = kIdentity;

  void add_value(std::int64_t other) { value = std::min(value, other); }
};

template <typename Type>
concept Scalar = requires {
  Type::kIdentity;
};

template <typename Type>
concept Composite = requires(Type& composite) {
  Type::tie_fields(composite);
};

/// A std::map from a name to a Scalar.
template <typename Type>
concept NamedScalars = Scalar<typename Type::mapped_type>;

/// An array of `index_limit` cells that stores only the span between the lowest and the highest
/// index in use.
template <typename Cell>
class CellArray {
 public:
  explicit CellArray(std::size_t index_limit) : index_limit_(index_limit) {}

  /// Invalidates references to other cells. Throws std::out_of_range from `index_limit` on.
  Cell& get_cell(std::size_t index) {
    if (index - first_index_ >= cells_.size()) [[unlikely]] {
      extend_to(index);
    }
    return cells_[index - first_index_];
  }

  /// Returns an empty cell for an index that is not in use.
  [[nodiscard]] const Cell& read_cell(std::size_t index) const {
    static const Cell empty_cell{};
    return index - first_index_ < cells_.size() ? cells_[index - first_index_] : empty_cell;
  }

  [[nodiscard]] std::size_t get_index_limit() const { return index_limit_; }
  [[nodiscard]] std::size_t get_first_index() const { return first_index_; }
  [[nodiscard]] std::span<const Cell> get_stored_cells() const { return cells_; }

 private:
  [[gnu::noinline]] void extend_to(std::size_t index) {
    if (index >= index_limit_) {
      throw std::out_of_range("CellArray index is not less than index_limit");
    }
    if (cells_.empty()) {
      first_index_ = index;
    }
    if (index < first_index_) {
      cells_.insert(cells_.begin(), first_index_ - index, Cell{});
      first_index_ = index;
    } else {
      cells_.resize(index - first_index_ + 1);
    }
  }

  std::size_t index_limit_;
  std::size_t first_index_ = 0;
  std::vector<Cell> cells_;
};

template <typename Type>
void merge_into(Type& target, const Type& source) {
  if constexpr (Scalar<Type>) {
    target.add_value(source.value);
  } else if constexpr (Composite<Type>) {
    std::apply(
        [&](auto&... target_fields) {
          std::apply(
              [&](auto&... source_fields) { (merge_into(target_fields, source_fields), ...); },
              Type::tie_fields(source));
        },
        Type::tie_fields(target));
  } else if constexpr (NamedScalars<Type>) {
    for (const auto& [name, scalar] : source) {
      merge_into(target[name], scalar);
    }
  } else {
    std::size_t index = source.get_first_index();
    for (const auto& cell : source.get_stored_cells()) {
      merge_into(target.get_cell(index++), cell);
    }
  }
}

/// Returns whether a merge of `value` changes nothing.
template <typename Type>
[[nodiscard]] bool is_identity(const Type& value) {
  if constexpr (Scalar<Type>) {
    return value.value == Type::kIdentity;
  } else if constexpr (Composite<Type>) {
    return std::apply([](const auto&... fields) { return (is_identity(fields) && ...); },
                      Type::tie_fields(value));
  } else {
    return std::ranges::all_of(value.get_stored_cells(),
                               [](const auto& cell) { return is_identity(cell); });
  }
}

/// Returns the merge of the `cell_count` cells that start at `first_index`.
template <typename Cell>
[[nodiscard]] Cell merge_cells(const CellArray<Cell>& array, std::size_t first_index,
                               std::size_t cell_count) {
  Cell total;
  for (std::size_t index = first_index; index < first_index + cell_count; ++index) {
    merge_into(total, array.read_cell(index));
  }
  return total;
}

template <typename Cell>
[[nodiscard]] Cell merge_all_cells(const CellArray<Cell>& array) {
  return merge_cells(array, array.get_first_index(), array.get_stored_cells().size());
}

}  // namespace curlew::accumulators
