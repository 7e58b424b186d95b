#include "ntp/key_file.h"

#include <algorithm>
#include <array>
#include <fstream>

#include "common/text.h"

namespace curlew {
namespace {

// Room for one AES256 key for each of 100,000 hosts.
constexpr std::size_t kMaxKeyFileSize = std::size_t{16} << 20;
constexpr std::string_view kCommentCharacters = "#!;%";
constexpr std::size_t kMaxFieldCount = 3;
constexpr auto kHashTypes =
    std::to_array<std::string_view>({"md5", "sha1", "sha256", "sha384", "sha512", "sha3-224",
                                     "sha3-256", "sha3-384", "sha3-512", "tiger", "whirlpool"});

/// Returns at most kMaxFieldCount + 1 fields. A comment may follow the last valid field.
std::vector<std::string_view> split_fields(std::string_view line) {
  std::vector<std::string_view> fields;
  while (!line.empty() && fields.size() <= kMaxFieldCount) {
    if (fields.size() == kMaxFieldCount && line.front() == '#') {
      break;
    }
    fields.push_back(line.substr(0, line.find_first_of(" \t")));
    line = trim_whitespace(line.substr(fields.back().size()));
  }
  return fields;
}

bool consume_prefix(std::string_view& text, std::string_view prefix) {
  const bool has_prefix = equals_ignoring_case(text.substr(0, prefix.size()), prefix);
  text.remove_prefix(has_prefix ? prefix.size() : 0);
  return has_prefix;
}

Result<Bytes> parse_secret(std::string_view text, std::size_t key_size) {
  if (!consume_prefix(text, "HEX:")) {
    consume_prefix(text, "ASCII:");
    if (text.size() != key_size) {
      return make_input_error(
          "key: expected {} ASCII characters, or HEX: and {} digits, got {} characters", key_size,
          2 * key_size, text.size());
    }
    return Bytes(text.begin(), text.end());
  }
  if (text.size() != 2 * key_size) {
    return make_input_error("key: expected {} hexadecimal digits, got {}", 2 * key_size,
                            text.size());
  }
  Bytes secret(key_size);
  for (std::size_t index = 0; index < key_size; ++index) {
    const auto byte = parse_integer<std::uint8_t>(text.substr(2 * index, 2), 16);
    if (!byte) {
      return make_input_error("key: byte {} is not hexadecimal", index + 1);
    }
    secret[index] = *byte;
  }
  return secret;
}

/// Returns why chronyd discards a `line` that is valid here, or an empty string.
std::string_view find_chrony_objection(std::string_view line,
                                       std::span<const std::string_view> fields) {
  if (fields.back().end() != line.end()) {
    return "a comment follows the key";
  }
  if (fields.size() == kMaxFieldCount &&
      std::ranges::any_of(fields[1], [](char letter) { return letter >= 'a'; })) {
    return "the type is not in upper case";
  }
  std::string_view secret = fields.back();
  if (secret.starts_with("HEX:")) {
    consume_prefix(secret, "HEX:");
    const bool is_valid =
        !secret.empty() && secret.size() % 2 == 0 &&
        secret.find_first_not_of("0123456789abcdefABCDEF") == std::string_view::npos;
    return is_valid ? "" : "the key is not a sequence of hexadecimal bytes";
  }
  // chronyd takes such a prefix as part of the key, which then has the wrong length for AES.
  if (fields[1].starts_with("AES") && !secret.starts_with("ASCII:") &&
      (consume_prefix(secret, "HEX:") || consume_prefix(secret, "ASCII:"))) {
    return "the key's prefix is not in upper case";
  }
  return "";
}

bool has_byte_order_mark(const std::filesystem::path& path) {
  std::string prefix(3, ' ');
  // A pipe cannot be read twice.
  if (std::error_code error; std::filesystem::is_regular_file(path, error)) {
    std::ifstream(path).read(prefix.data(), std::ssize(prefix));
  }
  return strip_byte_order_mark(prefix).empty();
}

}  // namespace

Result<KeyFile> KeyFile::load_file(const std::filesystem::path& path) {
  CURLEW_ASSIGN_OR_RETURN(const std::string text, read_text_file(path, kMaxKeyFileSize));
  CURLEW_ASSIGN_OR_RETURN(KeyFile key_file, parse_text(text, path.string()));
  const auto is_on_first_line = [](const auto& entry) { return entry.second.line_number == 1; };
  if (has_byte_order_mark(path) && std::ranges::any_of(key_file.entries_, is_on_first_line)) {
    key_file.add_warning(1, "it starts with a byte order mark");
  }
  return key_file;
}

Result<KeyFile> KeyFile::parse_text(std::string_view text, std::string_view file_name) {
  KeyFile key_file;
  key_file.file_name_ = file_name;
  std::size_t line_number = 0;
  for (const std::string_view untrimmed_line : split_lines(text)) {
    ++line_number;
    const std::string_view line = trim_whitespace(untrimmed_line);
    if (line.empty() || kCommentCharacters.find(line.front()) != std::string_view::npos) {
      continue;
    }
    if (const Result<> result = key_file.add_entry(line, line_number); !result) {
      return make_input_error("{}:{}: {}", file_name, line_number, result.error().message);
    }
    if (text.substr(0, untrimmed_line.begin() - text.begin()).ends_with('\r')) {
      key_file.add_warning(line_number, "only a carriage return ends the previous line");
    }
  }
  return key_file;
}

Result<> KeyFile::add_entry(std::string_view line, std::size_t line_number) {
  const std::vector<std::string_view> fields = split_fields(line);
  if (fields.size() < 2 || fields.size() > kMaxFieldCount) {
    return make_input_error("expected the fields ID TYPE KEY, separated by spaces");
  }
  const std::uint32_t key_id = parse_integer<std::uint32_t>(fields[0]).value_or(0);
  if (key_id == 0) {
    return make_input_error("ID: expected an integer from 1 to {}", UINT32_MAX);
  }

  Entry entry{.line_number = line_number};
  // In a line with two fields, the second is an MD5 key.
  const std::string type = to_lower_case(fields[1]);
  if (type == "aes128" || type == "aes256") {
    CURLEW_ASSIGN_OR_RETURN(entry.secret,
                            parse_secret(fields.size() == kMaxFieldCount ? fields[2] : "",
                                         type == "aes128" ? kAes128KeySize : kAes256KeySize));
  } else if (fields.size() == kMaxFieldCount && std::ranges::count(kHashTypes, type) == 0) {
    return make_input_error("type: expected AES128, AES256 or one of chrony's hash functions");
  }

  if (const auto [existing, is_new] = entries_.try_emplace(key_id, std::move(entry)); !is_new) {
    return make_input_error("ID: key {} is already defined on line {}", key_id,
                            existing->second.line_number);
  }
  if (const std::string_view cause = find_chrony_objection(line, fields); !cause.empty()) {
    add_warning(line_number, cause);
  }
  return {};
}

void KeyFile::add_warning(std::size_t line_number, std::string_view cause) {
  warnings_.push_back(
      fmt::format("{}:{}: chronyd discards this line, because {}", file_name_, line_number, cause));
}

Result<SymmetricKey> KeyFile::find_key(std::uint32_t key_id) const {
  const auto match = entries_.find(key_id);
  if (match == entries_.end()) {
    return make_input_error("{}: no key has ID {}", file_name_, key_id);
  }
  const Entry& entry = match->second;
  if (!entry.secret) {
    return make_input_error("{}:{}: type: key {} is a hash key, expected AES128 or AES256",
                            file_name_, entry.line_number, key_id);
  }
  return SymmetricKey{key_id, *entry.secret};
}

std::vector<SymmetricKey> KeyFile::get_keys() const {
  std::vector<SymmetricKey> keys;
  for (const auto& [key_id, entry] : entries_) {
    if (entry.secret) {
      keys.push_back({key_id, *entry.secret});
    }
  }
  return keys;
}

}  // namespace curlew
