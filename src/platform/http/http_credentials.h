#pragma once

#include <filesystem>
#include <string>

#include "common/result.h"

namespace curlew {

/// Empty members are unused. Secrets come from files, so that no command line has one.
struct HttpCredentials {
  /// Replaces the system's authorities. Servers are always verified.
  std::filesystem::path ca_path;
  std::filesystem::path certificate_path;  ///< A client certificate in PEM.
  std::filesystem::path key_path;          ///< Its key, unless the certificate's file has it.
  std::string user_and_password;           ///< "USER:PASSWORD".
  std::string bearer_token;

  /// Returns whether requests have an Authorization header.
  [[nodiscard]] bool has_secret() const {
    return !user_and_password.empty() || !bearer_token.empty();
  }
};

/// These return the only line of a file or a pipe, without the whitespace around it.
[[nodiscard]] Result<std::string> read_secret_file(const std::filesystem::path& path);
[[nodiscard]] Result<std::string> read_password_file(const std::filesystem::path& path);

}  // namespace curlew
