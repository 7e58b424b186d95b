#include "platform/http/http_credentials.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <unistd.h>

#include <memory>

#include "common/text.h"

namespace curlew {

Result<std::string> read_secret_file(const std::filesystem::path& path) {
  constexpr std::size_t kMaxSize = 65536;
  CURLEW_ASSIGN_OR_RETURN(const std::string text, read_text_file(path, kMaxSize));
  const std::string_view secret = trim_whitespace(text);
  if (split_lines(secret).size() != 1) {
    return make_input_error("{}: the file must have exactly one line", path.string());
  }
  return std::string(secret);
}

Result<std::string> read_password_file(const std::filesystem::path& path) {
  CURLEW_ASSIGN_OR_RETURN(std::string line, read_secret_file(path));
  if (line.find(':') == std::string::npos) {
    return make_input_error("{}: expected USER:PASSWORD", path.string());
  }
  return line;
}

Result<> check_tls_files(const HttpCredentials& credentials) {
  const std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context(SSL_CTX_new(TLS_client_method()),
                                                             SSL_CTX_free);
  if (!context) {
    return make_failure("cannot initialize OpenSSL");
  }
  // OpenSSL would otherwise wait for a passphrase from the terminal.
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return 0; });
  const auto check_file = [&context](const std::filesystem::path& path,
                                     int (*load_file)(SSL_CTX*, const char*),
                                     std::string_view expected_contents) -> Result<> {
    if (path.empty()) {
      return {};
    }
    if (::access(path.c_str(), R_OK) != 0) {
      return make_read_error(path.string());
    }
    // A pipe would be empty for the connections.
    std::error_code error;
    if (!is_regular_file(path, error) || load_file(context.get(), path.c_str()) != 1) {
      ERR_clear_error();
      return make_input_error("{}: expected a regular file in PEM format with {}", path.string(),
                              expected_contents);
    }
    return {};
  };
  const auto load_key = [](SSL_CTX* target, const char* path) {
    return SSL_CTX_use_PrivateKey_file(target, path, SSL_FILETYPE_PEM) == 1
               ? SSL_CTX_check_private_key(target)
               : 0;
  };
  CURLEW_RETURN_IF_ERROR(
      check_file(credentials.ca_path, SSL_CTX_load_verify_file, "certificate authorities"));
  CURLEW_RETURN_IF_ERROR(check_file(credentials.certificate_path,
                                    SSL_CTX_use_certificate_chain_file, "a client certificate"));
  return check_file(
      credentials.key_path.empty() ? credentials.certificate_path : credentials.key_path, load_key,
      "the client certificate's key, without a passphrase");
}

}  // namespace curlew
