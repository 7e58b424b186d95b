#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/units.h"

namespace curlew {

/// Larger files are refused before parsing.
inline constexpr std::size_t kMaxTomlByteCount = std::size_t{16} << 20;

struct TomlNode;

/// A handle to a value, or to an absent key, that is valid during read_toml_text().
///
/// No getter fails. An absent value yields the default. A value of the wrong type or outside its
/// inclusive range records an error in the document and yields the default too.
class TomlValue {
 public:
  explicit TomlValue(const TomlNode& node) : node_(&node) {}

  /// Returns the same text for all spellings of one value.
  using Normalizer = std::string (*)(const TomlValue&);

  /// Looks `key` up in this table, ignoring letter case, and marks it as known. `normalize`, if not
  /// null, decides whether the values of merged tables are equal.
  [[nodiscard]] TomlValue find_key(std::string_view key, Normalizer normalize = nullptr) const;
  /// Like find_key(), but an absent key records an error.
  [[nodiscard]] TomlValue require_key(std::string_view key, Normalizer normalize = nullptr) const;

  [[nodiscard]] bool is_present() const;
  [[nodiscard]] bool is_boolean() const;
  [[nodiscard]] bool is_string() const;
  [[nodiscard]] bool is_array() const;
  [[nodiscard]] bool is_table() const;

  [[nodiscard]] std::string get_string(std::string_view default_value = {}) const;
  [[nodiscard]] bool get_boolean(bool default_value = false) const;
  [[nodiscard]] std::int64_t get_integer(std::int64_t min, std::int64_t max,
                                         std::int64_t default_value = 0) const;
  /// Accepts integers too.
  [[nodiscard]] double get_number(double min, double max, double default_value = 0) const;
  /// Reads a string in the syntax of parse_duration().
  [[nodiscard]] Duration get_duration(Duration min, Duration max,
                                      Duration default_value = {}) const;
  /// Returns the index in `choices` of this string, ignoring letter case.
  [[nodiscard]] std::size_t get_choice(std::span<const std::string_view> choices,
                                       std::size_t default_index = 0) const;
  /// Returns the elements of an array or of an array of tables.
  [[nodiscard]] std::vector<TomlValue> get_elements(std::size_t min_count,
                                                    std::size_t max_count) const;

  /// Parses another file into this document, and returns its root table. An error is recorded at
  /// this value.
  [[nodiscard]] TomlValue read_file(const std::filesystem::path& path) const;
  /// Returns a table with the keys of this one and of `other`. For a key that both have,
  /// find_key() merges tables, and otherwise records an error unless the values are equal.
  [[nodiscard]] TomlValue merge_table(const TomlValue& other) const;
  /// Returns the name of the file that has this value.
  [[nodiscard]] const std::string& get_file_name() const;

  /// Records "FILE:LINE: KEY: cause" unless an error is already recorded. An absent value has the
  /// line of its table.
  void report_error(std::string_view cause) const;
  /// Whether the document has a recorded error.
  [[nodiscard]] bool has_error() const;

 private:
  const TomlNode* node_;
};

using TomlVisitor = std::function<void(TomlValue root)>;

/// Parses `text` and calls `visitor`. Returns the syntax error, the first recorded error, or an
/// error for the first key that `visitor` did not look up. If a table both lacks a required key and
/// has an unknown one, the message names both, because the usual cause is a misspelling.
[[nodiscard]] Result<> read_toml_text(std::string_view text, std::string_view file_name,
                                      const TomlVisitor& visitor);

[[nodiscard]] Result<> read_toml_file(const std::filesystem::path& path,
                                      const TomlVisitor& visitor);

}  // namespace curlew
