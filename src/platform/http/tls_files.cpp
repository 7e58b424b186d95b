#include "platform/http/tls_files.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <map>
#include <memory>
#include <mutex>

namespace curlew {
namespace {

/// The inode, the size and the change time.
using FileVersion = std::array<std::int64_t, 4>;

FileVersion read_file_version(const char* path) {
  struct stat status {};
  if (*path == '\0' || ::stat(path, &status) != 0) {
    return {};
  }
  return {static_cast<std::int64_t>(status.st_ino), status.st_size, status.st_ctim.tv_sec,
          status.st_ctim.tv_nsec};
}

Result<> load_pem_file(SSL_CTX* context, const std::filesystem::path& path,
                       int (*load_file)(SSL_CTX*, const char*),
                       std::string_view expected_contents) {
  if (path.empty()) {
    return {};
  }
  if (::access(path.c_str(), R_OK) != 0) {
    return make_read_error(path.string());
  }
  // A pipe cannot be read again.
  std::error_code error;
  if (!is_regular_file(path, error) || load_file(context, path.c_str()) != 1) {
    return make_input_error("{}: expected a regular file in PEM format with {}", path.string(),
                            expected_contents);
  }
  return {};
}

int load_private_key(SSL_CTX* context, const char* path) {
  return SSL_CTX_use_PrivateKey_file(context, path, SSL_FILETYPE_PEM) == 1
             ? SSL_CTX_check_private_key(context)
             : 0;
}

/// Returns a context that only holds the parsed files.
Result<std::shared_ptr<SSL_CTX>> parse_tls_files(const HttpCredentials& credentials) {
  std::shared_ptr<SSL_CTX> owner(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  SSL_CTX* const context = owner.get();
  if (context == nullptr) {
    return make_failure("cannot initialize OpenSSL");
  }
  // An intermediate certificate or the server's own may be the trusted one.
  X509_STORE_set_flags(SSL_CTX_get_cert_store(context), X509_V_FLAG_PARTIAL_CHAIN);
  // OpenSSL would otherwise wait for a passphrase from the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return 0; });
  // These functions, unlike SSL_CTX_set_default_verify_paths(), ignore the environment.
  if (credentials.ca_path.empty() &&
      SSL_CTX_load_verify_file(context, X509_get_default_cert_file()) != 1) {
    SSL_CTX_load_verify_dir(context, X509_get_default_cert_dir());
  }
  ERR_clear_error();
  CURLEW_RETURN_IF_ERROR(load_pem_file(context, credentials.ca_path, SSL_CTX_load_verify_file,
                                       "certificate authorities"));
  CURLEW_RETURN_IF_ERROR(load_pem_file(context, credentials.certificate_path,
                                       SSL_CTX_use_certificate_chain_file, "a client certificate"));
  CURLEW_RETURN_IF_ERROR(load_pem_file(
      context, credentials.key_path.empty() ? credentials.certificate_path : credentials.key_path,
      load_private_key, "the client certificate's key, without a passphrase"));
  // Without a chain in the certificate's file, the authorities may supply its intermediates.
  if (STACK_OF(X509)* chain = nullptr; !credentials.certificate_path.empty() &&
                                       SSL_CTX_get0_chain_certs(context, &chain) == 1 &&
                                       chain == nullptr) {
    SSL_CTX_build_cert_chain(context, SSL_BUILD_CHAIN_FLAG_IGNORE_ERROR);
  }
  return owner;
}

Result<std::shared_ptr<SSL_CTX>> load_current_files(const HttpCredentials& credentials) {
  struct Entry {
    std::array<FileVersion, 3> versions{};
    std::shared_ptr<SSL_CTX> context;
  };
  // OpenSSL registers its cleanup at exit here, so that it follows the destruction of `entries`.
  OPENSSL_init_ssl(0, nullptr);
  static std::mutex mutex;
  static std::map<std::array<std::filesystem::path, 3>, Entry> entries;

  const std::array versions{
      read_file_version(credentials.ca_path.empty() ? X509_get_default_cert_file()
                                                    : credentials.ca_path.c_str()),
      read_file_version(credentials.certificate_path.c_str()),
      read_file_version(credentials.key_path.c_str())};
  const std::scoped_lock lock(mutex);
  Entry& entry = entries[{credentials.ca_path, credentials.certificate_path, credentials.key_path}];
  if (!entry.context || entry.versions != versions) {
    auto context = parse_tls_files(credentials);
    ERR_clear_error();
    CURLEW_RETURN_IF_ERROR(context);
    entry = {versions, std::move(*context)};
  }
  return entry.context;
}

}  // namespace

Result<> check_tls_files(const HttpCredentials& credentials) {
  // The system's authorities take 30 ms to parse, so without a file they wait for a handshake.
  if (!credentials.ca_path.empty() || !credentials.certificate_path.empty() ||
      !credentials.key_path.empty()) {
    CURLEW_RETURN_IF_ERROR(load_current_files(credentials));
  }
  return {};
}

Result<> apply_tls_files(const HttpCredentials& credentials, SSL_CTX* target) {
  CURLEW_ASSIGN_OR_RETURN(const auto files, load_current_files(credentials));
  X509* const certificate = SSL_CTX_get0_certificate(files.get());
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(files.get(), &chain);
  // This store has precedence over the context's own, to which libcurl may add authorities.
  if (SSL_CTX_set1_verify_cert_store(target, SSL_CTX_get_cert_store(files.get())) != 1 ||
      (certificate != nullptr &&
       SSL_CTX_use_cert_and_key(target, certificate, SSL_CTX_get0_privatekey(files.get()), chain,
                                1) != 1)) {
    ERR_clear_error();
    return make_failure("cannot use the authorities or the client certificate");
  }
  return {};
}

}  // namespace curlew
