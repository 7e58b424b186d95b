#include "common/toml_reader.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <queue>
#include <set>
#include <sstream>

#include "common/duration_text.h"
#include "common/text.h"

namespace curlew {

struct TomlDocument;

struct TomlNode {
  TomlDocument* document;
  /// Null for an absent key.
  const toml::node* value;
  /// Dotted key from the root.
  std::string key;
  const std::string* file_name;
  std::size_t line;
  /// A table that merge_table() has added to this one.
  const TomlNode* merged_table = nullptr;
};

struct TomlDocument {
  struct VisitedTable {
    const std::string* file_name = nullptr;
    std::string key_prefix;
    std::set<std::string> known_keys;
  };

  struct File {
    std::string name;
    toml::table table;
  };

  std::deque<File> files;
  std::deque<TomlNode> nodes;
  std::map<const toml::table*, VisitedTable> visited_tables;
  std::optional<std::string> first_error;
  /// Set if first_error is about a missing key.
  const toml::table* incomplete_table = nullptr;
};

namespace {

/// toml++ recurses once for each part of a dotted key, without a limit of its own.
constexpr std::ptrdiff_t kMaxDotsPerLine = 1000;
/// toml++ nests at most this many values, so the keys above one value span at most as many lines.
constexpr std::size_t kMaxNestedLineCount = 256;
constexpr std::ptrdiff_t kMaxNestedDotCount = 5000;

/// Returns the node's value as a toml++ `Type`. Returns null if it is absent or has another type.
template <typename Type>
auto get_typed_value(const TomlNode& node, std::string_view description) {
  const auto* typed_value = node.value != nullptr ? node.value->as<Type>() : nullptr;
  if (node.value != nullptr && typed_value == nullptr) {
    std::ostringstream type_name;
    type_name << node.value->type();
    TomlValue(node).report_error(fmt::format("expected {}, got {}", description, type_name.str()));
  }
  return typed_value;
}

template <typename Value, typename Formatter = std::identity>
Value check_range(TomlValue source, Value value, Value min, Value max, Value default_value,
                  Formatter format_value = {}) {
  if (value >= min && value <= max) {
    return value;
  }
  source.report_error(fmt::format("must be between {} and {}, got {}", format_value(min),
                                  format_value(max), format_value(value)));
  return default_value;
}

/// Returns the message for the unknown key with the lowest line number, in `only_table` if set.
std::optional<std::string> find_unknown_key(const TomlDocument& document,
                                            const toml::table* only_table) {
  std::optional<std::string> message;
  toml::source_position first_position{};
  for (const auto& [table, visited_table] : document.visited_tables) {
    if (only_table != nullptr && table != only_table) {
      continue;
    }
    for (const auto& [key, value] : *table) {
      if (!visited_table.known_keys.contains(to_lower_case(key.str())) &&
          (!message || key.source().begin < first_position)) {
        first_position = key.source().begin;
        message =
            fmt::format("{}:{}: {}{}: unknown key; expected one of: {}", *visited_table.file_name,
                        first_position.line, visited_table.key_prefix, key.str(),
                        fmt::join(visited_table.known_keys, ", "));
      }
    }
  }
  return message;
}

/// Limits the depth of any document that `lines` could form, without parsing them.
Result<> check_key_depth(std::span<const std::string_view> lines, std::string_view file_name) {
  std::priority_queue<std::ptrdiff_t, std::vector<std::ptrdiff_t>, std::greater<>> largest_counts;
  std::ptrdiff_t nested_dot_count = 0;
  for (std::size_t index = 0; index < lines.size(); ++index) {
    const std::string_view line = lines[index];
    if (std::ranges::count(line, '.') > kMaxDotsPerLine) {
      return make_input_error("{}:{}: line exceeds the limit of {} '.' characters", file_name,
                              index + 1, kMaxDotsPerLine);
    }
    // A line without '=' has no key of a value: npos + 1 is zero.
    const std::ptrdiff_t dot_count = std::ranges::count(line.substr(0, line.rfind('=') + 1), '.');
    largest_counts.push(dot_count);
    nested_dot_count += dot_count;
    if (largest_counts.size() > kMaxNestedLineCount) {
      nested_dot_count -= largest_counts.top();
      largest_counts.pop();
    }
    if (nested_dot_count > kMaxNestedDotCount) {
      return make_input_error("{}:{}: keys exceed the limit of {} '.' characters in any {} lines",
                              file_name, index + 1, kMaxNestedDotCount, kMaxNestedLineCount);
    }
  }
  return {};
}

Result<toml::table> parse_table(std::string_view text, std::string_view file_name) {
  const std::vector<std::string_view> lines = split_lines(text);
  CURLEW_RETURN_IF_ERROR(check_key_depth(lines, file_name));
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    const std::size_t line_index = error.source().begin.line - 1;
    const std::string_view line = line_index < lines.size() ? lines[line_index] : "end of file";
    return make_input_error("{}:{}: {}: {}", file_name, line_index + 1,
                            trim_whitespace(line.substr(0, std::min(line.find('='), 60UL))),
                            error.description());
  }
}

Result<const TomlNode*> add_file(TomlDocument& document, std::string_view text,
                                 std::string_view file_name) {
  CURLEW_ASSIGN_OR_RETURN(toml::table table, parse_table(text, file_name));
  const TomlDocument::File& file =
      document.files.emplace_back(TomlDocument::File{std::string(file_name), std::move(table)});
  return &document.nodes.emplace_back(TomlNode{&document, &file.table, "", &file.name, 1});
}

bool is_equal_scalar(const toml::node& left, const toml::node& right) {
  if (left.is_string() && right.is_string()) {
    return equals_ignoring_case(left.as_string()->get(), right.as_string()->get());
  }
  return left.is_value() && toml::node_view(left) == toml::node_view(right);
}

/// Looks in `parent` alone, without its merged tables.
const TomlNode& find_child(const TomlNode& parent, std::string_view key) {
  TomlDocument& document = *parent.document;
  const std::string key_prefix = parent.key.empty() ? "" : parent.key + ".";
  TomlNode& child = document.nodes.emplace_back(
      TomlNode{&document, nullptr, key_prefix + std::string(key), parent.file_name, parent.line});
  const toml::table* table = get_typed_value<toml::table>(parent, "a table");
  if (table == nullptr) {
    return child;
  }
  TomlDocument::VisitedTable& visited_table = document.visited_tables[table];
  visited_table.file_name = parent.file_name;
  visited_table.key_prefix = key_prefix;
  visited_table.known_keys.insert(to_lower_case(key));
  for (const auto& [table_key, value] : *table) {
    if (equals_ignoring_case(table_key.str(), key)) {
      child.line = table_key.source().begin.line;
      if (child.value != nullptr) {
        TomlValue(child).report_error("duplicate key (letter case is ignored)");
      }
      child.value = &value;
    }
  }
  return child;
}

}  // namespace

TomlValue TomlValue::find_key(std::string_view key, Normalizer normalize) const {
  TomlValue result(find_child(*node_, key));
  for (const TomlNode* table = node_->merged_table; table != nullptr; table = table->merged_table) {
    const TomlValue other(find_child(*table, key));
    if (!other.is_present()) {
      continue;
    }
    if (!result.is_present()) {
      result = other;
    } else if (result.is_table() && other.is_table()) {
      result = result.merge_table(other);
    } else if (normalize != nullptr ? normalize(result) != normalize(other)
                                    : !is_equal_scalar(*result.node_->value, *other.node_->value)) {
      other.report_error(fmt::format("already has another value at {}:{}", result.get_file_name(),
                                     result.node_->line));
    }
  }
  return result;
}

TomlValue TomlValue::read_file(const std::filesystem::path& path) const {
  TomlDocument& document = *node_->document;
  const Result<const TomlNode*> root =
      read_text_file(path, kMaxTomlByteCount).and_then([&](const std::string& text) {
        return add_file(document, text, path.string());
      });
  if (root) {
    return TomlValue(**root);
  }
  report_error(root.error().message);
  return TomlValue(
      document.nodes.emplace_back(TomlNode{&document, nullptr, "", node_->file_name, node_->line}));
}

TomlValue TomlValue::merge_table(const TomlValue& other) const {
  std::deque<TomlNode>& nodes = node_->document->nodes;
  TomlNode& first = nodes.emplace_back(*node_);
  TomlNode* last = &first;
  while (last->merged_table != nullptr) {
    TomlNode& copy = nodes.emplace_back(*last->merged_table);
    std::exchange(last, &copy)->merged_table = &copy;
  }
  last->merged_table = other.node_;
  return TomlValue(first);
}

const std::string& TomlValue::get_file_name() const { return *node_->file_name; }

TomlValue TomlValue::require_key(std::string_view key, Normalizer normalize) const {
  const TomlValue child = find_key(key, normalize);
  if (!child.is_present() && !has_error()) {
    child.report_error("required key is missing");
    node_->document->incomplete_table = is_present() ? node_->value->as_table() : nullptr;
  }
  return child;
}

bool TomlValue::is_present() const { return node_->value != nullptr; }

bool TomlValue::is_array() const { return is_present() && node_->value->is_array(); }

bool TomlValue::is_boolean() const { return is_present() && node_->value->is_boolean(); }

bool TomlValue::is_string() const { return is_present() && node_->value->is_string(); }

bool TomlValue::is_table() const { return is_present() && node_->value->is_table(); }

std::string TomlValue::get_string(std::string_view default_value) const {
  const auto* value = get_typed_value<std::string>(*node_, "a quoted string");
  return value != nullptr ? value->get() : std::string(default_value);
}

bool TomlValue::get_boolean(bool default_value) const {
  const auto* value = get_typed_value<bool>(*node_, "true or false");
  return value != nullptr ? value->get() : default_value;
}

std::int64_t TomlValue::get_integer(std::int64_t min, std::int64_t max,
                                    std::int64_t default_value) const {
  const auto* value = get_typed_value<std::int64_t>(*node_, "an integer");
  return value != nullptr ? check_range(*this, value->get(), min, max, default_value)
                          : default_value;
}

double TomlValue::get_number(double min, double max, double default_value) const {
  if (is_present() && node_->value->is_integer()) {
    const auto number = static_cast<double>(node_->value->as_integer()->get());
    return check_range(*this, number, min, max, default_value);
  }
  const auto* value = get_typed_value<double>(*node_, "a number");
  return value != nullptr ? check_range(*this, value->get(), min, max, default_value)
                          : default_value;
}

Duration TomlValue::get_duration(Duration min, Duration max, Duration default_value) const {
  if (is_present() && node_->value->value_exact<std::int64_t>() == 0) {
    return check_range(*this, Duration::zero(), min, max, default_value, format_duration);
  }
  const auto* text = get_typed_value<std::string>(*node_, R"(a quoted duration such as "10s")");
  if (text == nullptr) {
    return default_value;
  }
  const Result<Duration> duration = parse_duration(text->get());
  if (!duration) {
    report_error(duration.error().message);
    return default_value;
  }
  return check_range(*this, *duration, min, max, default_value, format_duration);
}

std::size_t TomlValue::get_choice(std::span<const std::string_view> choices,
                                  std::size_t default_index) const {
  if (!is_present()) {
    return default_index;
  }
  const std::string text = get_string();
  for (std::size_t index = 0; index < choices.size(); ++index) {
    if (equals_ignoring_case(choices[index], trim_whitespace(text))) {
      return index;
    }
  }
  report_error(
      fmt::format(R"(unknown value "{}"; expected one of: {})", text, fmt::join(choices, ", ")));
  return default_index;
}

std::vector<TomlValue> TomlValue::get_elements(std::size_t min_count, std::size_t max_count) const {
  const toml::array* array = get_typed_value<toml::array>(*node_, "an array");
  if (array == nullptr) {
    return {};
  }
  if (array->size() < min_count || array->size() > max_count) {
    report_error(min_count == max_count
                     ? fmt::format("expected {} elements, got {}", min_count, array->size())
                     : fmt::format("expected {} to {} elements, got {}", min_count, max_count,
                                   array->size()));
    return {};
  }
  std::vector<TomlValue> elements;
  for (const toml::node& element : *array) {
    elements.emplace_back(node_->document->nodes.emplace_back(TomlNode{
        node_->document, &element, node_->key, node_->file_name, element.source().begin.line}));
  }
  return elements;
}

void TomlValue::report_error(std::string_view cause) const {
  TomlDocument& document = *node_->document;
  if (!document.first_error) {
    document.first_error =
        fmt::format("{}:{}: {}: {}", get_file_name(), node_->line, node_->key, cause);
  }
}

bool TomlValue::has_error() const { return node_->document->first_error.has_value(); }

Result<> read_toml_text(std::string_view text, std::string_view file_name,
                        const TomlVisitor& visitor) {
  TomlDocument document;
  CURLEW_ASSIGN_OR_RETURN(const TomlNode* const root, add_file(document, text, file_name));
  visitor(TomlValue(*root));

  const std::optional<std::string> unknown_key_error =
      find_unknown_key(document, document.incomplete_table);
  if (unknown_key_error && document.incomplete_table != nullptr) {
    return make_input_error("{}\n{}", *unknown_key_error, *document.first_error);
  }
  if (document.first_error || unknown_key_error) {
    return make_input_error("{}",
                            document.first_error ? *document.first_error : *unknown_key_error);
  }
  return {};
}

Result<> read_toml_file(const std::filesystem::path& path, const TomlVisitor& visitor) {
  CURLEW_ASSIGN_OR_RETURN(const std::string text, read_text_file(path, kMaxTomlByteCount));
  return read_toml_text(text, path.string(), visitor);
}

}  // namespace curlew
