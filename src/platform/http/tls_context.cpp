#include "platform/http/tls_context.h"

#include <openssl/err.h>
#include <sys/stat.h>
#include <unistd.h>

namespace curlew {
namespace {

/// One system call then receives several records. A connection frees the buffer when it is empty.
constexpr std::size_t kTlsReadBufferSize = 65536;

std::array<std::int64_t, 4> read_file_version(const char* path) {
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

Result<OpenSslPointer<SSL_CTX, SSL_CTX_free>> create_client_context(
    const HttpCredentials& credentials) {
  OpenSslPointer<SSL_CTX, SSL_CTX_free> owner(SSL_CTX_new(TLS_client_method()));
  SSL_CTX* const context = owner.get();
  if (context == nullptr || (SSL_CTX_get_min_proto_version(context) < TLS1_2_VERSION &&
                             SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) != 1)) {
    return make_failure("cannot initialize OpenSSL");
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  // An intermediate certificate or the server's own may be the trusted one.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_PARTIAL_CHAIN);
  SSL_CTX_set_post_handshake_auth(context, 1);
  // Many servers end a response that has no length without the alert close_notify.
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, kTlsReadBufferSize);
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
  // Each handshake would otherwise build the chain, and verify its signatures.
  if (STACK_OF(X509)* chain = nullptr; !credentials.certificate_path.empty() &&
                                       SSL_CTX_get0_chain_certs(context, &chain) == 1 &&
                                       chain == nullptr) {
    SSL_CTX_build_cert_chain(context, SSL_BUILD_CHAIN_FLAG_IGNORE_ERROR);
  }
  return owner;
}

}  // namespace

Result<> TlsContext::load_files() {
  const FileVersions versions{
      read_file_version(credentials_.ca_path.empty() ? X509_get_default_cert_file()
                                                     : credentials_.ca_path.c_str()),
      read_file_version(credentials_.certificate_path.c_str()),
      read_file_version(credentials_.key_path.c_str())};
  // A failure may be transient, such as the lack of a file descriptor.
  if (versions_ != versions || !context_) {
    versions_ = versions;
    context_ = create_client_context(credentials_);
    ERR_clear_error();
  }
  CURLEW_RETURN_IF_ERROR(context_);
  return {};
}

Result<TlsSession> TlsContext::create_session(std::string_view host) {
  // It is not the server's fault, and a caller takes an input error for a permanent one.
  if (const Result<> status = load_files(); !status) {
    return make_failure("{}", status.error().message);
  }
  TlsSession session(SSL_new(context_->get()));
  if (!session || !require_server_name(host, session.get())) {
    ERR_clear_error();
    return make_failure("cannot create a TLS session for {}", host);
  }
  SSL_set_connect_state(session.get());
  return session;
}

}  // namespace curlew
