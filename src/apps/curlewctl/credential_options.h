#pragma once

#include "cli/command.h"
#include "platform/http/http_client.h"

namespace curlew {

/// Adds the options of every command that makes HTTP requests.
inline void add_credential_options(Command& command, HttpCredentials& credentials) {
  const auto add_file_option = [&command](const char* name, std::filesystem::path& path,
                                          const char* description) {
    return command.add_option(name, path, description).set_value_name("FILE");
  };
  add_file_option("--ca-file", credentials.ca_path,
                  "Replaces the system's certificate authorities");
  const Option certificate_option =
      add_file_option("--cert-file", credentials.certificate_path, "A client certificate in PEM");
  add_file_option("--key-file", credentials.key_path, "The client certificate's key")
      .require_option(certificate_option);
  const auto add_secret_option = [&command](const char* name, std::string& secret, auto read_file,
                                            const char* description) {
    const auto read_secret = [&secret, read_file](const std::string& path) {
      return read_file(path).map([&secret](std::string line) { secret = std::move(line); });
    };
    return command.add_parsed_option(name, read_secret, description).set_value_name("FILE");
  };
  const Option password_option =
      add_secret_option("--password-file", credentials.user_and_password, read_password_file,
                        "Has one line, USER:PASSWORD");
  add_secret_option("--token-file", credentials.bearer_token, read_secret_file,
                    "Has one line with a bearer token")
      .exclude_option(password_option);
}

}  // namespace curlew
