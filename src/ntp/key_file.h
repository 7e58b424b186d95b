#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "ntp/authenticator.h"

namespace curlew {

/// A key file in chrony's format. It may also hold hash keys (MD5, SHA1, ...) for other programs;
/// selecting one is an error. No error message contains key material.
class KeyFile {
 public:
  [[nodiscard]] static Result<KeyFile> load_file(const std::filesystem::path& path);

  /// `file_name` appears in error messages.
  [[nodiscard]] static Result<KeyFile> parse_text(std::string_view text,
                                                  std::string_view file_name);

  /// Returns an input error if `key_id` is absent or is not an AES key.
  [[nodiscard]] Result<SymmetricKey> find_key(std::uint32_t key_id) const;

  /// Returns the AES keys in order of ID.
  [[nodiscard]] std::vector<SymmetricKey> get_keys() const;

  /// Returns a message for each line that Curlew accepts but chronyd does not.
  [[nodiscard]] const std::vector<std::string>& get_warnings() const { return warnings_; }

 private:
  struct Entry {
    std::size_t line_number = 0;
    /// Unset for a hash key.
    std::optional<Bytes> secret;
  };

  [[nodiscard]] Result<> add_entry(std::string_view line, std::size_t line_number);
  void add_warning(std::size_t line_number, std::string_view cause);

  std::string file_name_;
  std::map<std::uint32_t, Entry> entries_;
  std::vector<std::string> warnings_;
};

}  // namespace curlew
