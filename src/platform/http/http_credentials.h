#pragma once

#include <filesystem>
#include <string>

#include "common/result.h"

namespace curlew {

/// Secrets come from files, so that no command line has one. Empty paths are unused.
struct HttpCredentials {
  /// Replaces the system's authorities. Servers are always verified.
  std::filesystem::path ca_path;
  std::filesystem::path certificate_path;  ///< A client certificate in PEM.
  std::filesystem::path key_path;          ///< Its key, unless the certificate's file has it.
  std::filesystem::path password_path;     ///< One line, "USER:PASSWORD".
  std::filesystem::path token_path;        ///< One line with a bearer token.

  /// Returns whether requests have an Authorization header.
  [[nodiscard]] bool has_secret() const { return !password_path.empty() || !token_path.empty(); }
};

/// HttpCredentials, with the contents of the files that have secrets.
struct LoadedCredentials {
  HttpCredentials paths;
  std::string user_and_password;
  std::string token;
};

/// Checks every file, so that an invalid one is an input error and not a failure of each server.
[[nodiscard]] Result<LoadedCredentials> load_credentials(const HttpCredentials& credentials);

}  // namespace curlew
