#pragma once

#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <memory>
#include <string>

#include "platform/udp/socket_address.h"

namespace curlew {

template <auto kFree>
struct OpenSslDeleter {
  void operator()(auto* object) const { kFree(object); }
};

template <typename Object, auto kFree>
using OpenSslPointer = std::unique_ptr<Object, OpenSslDeleter<kFree>>;

/// Makes the handshake fail unless the server's certificate is for `server_name`, which is a host
/// name or a numeric address. Returns false if it cannot.
[[nodiscard]] inline bool require_server_name(std::string_view server_name, SSL* connection) {
  if (const auto address = parse_socket_address(server_name, 0)) {
    const auto ip_bytes = address->get_ip_bytes();
    return X509_VERIFY_PARAM_set1_ip(SSL_get0_param(connection), ip_bytes.data(),
                                     ip_bytes.size()) == 1;
  }
  server_name.remove_suffix(server_name.ends_with('.') ? 1 : 0);
  std::string name(server_name);
  SSL_set_hostflags(connection, X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS);
  // An empty name would turn the check off.
  return !name.empty() && SSL_set1_host(connection, name.c_str()) == 1 &&
         SSL_ctrl(connection, SSL_CTRL_SET_TLSEXT_HOSTNAME, TLSEXT_NAMETYPE_host_name,
                  name.data()) == 1;
}

}  // namespace curlew
