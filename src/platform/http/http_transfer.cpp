#include "platform/http/http_transfer.h"

#include <openssl/ssl.h>
#include <sys/socket.h>

#include <cstring>
#include <utility>

namespace curlew {
namespace {

constexpr int kPartialContent = 206;
/// For the error page of a range request, which is read so that the connection can be reused.
constexpr std::size_t kMaxErrorBodySize = 4096;
/// libcurl keeps all headers, and has no limit of its own before release 8.3.
constexpr std::size_t kMaxHeaderSize = 65536;
constexpr long kReceiveBufferSize = 65536;

}  // namespace

HttpTransfer::HttpTransfer(const HttpCredentials& credentials)
    : credentials_(credentials), handle_(::curl_easy_init(), ::curl_easy_cleanup) {
  if (!handle_) {
    throw std::bad_alloc();
  }
  CURL* const handle = get_handle();
  ::curl_easy_setopt(handle, CURLOPT_PRIVATE, this);
  ::curl_easy_setopt(handle, CURLOPT_WRITEDATA, this);
  ::curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, receive_body);
  ::curl_easy_setopt(handle, CURLOPT_HEADERDATA, this);
  ::curl_easy_setopt(handle, CURLOPT_HEADERFUNCTION, receive_header);
  ::curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, error_text_.data());
  ::curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  ::curl_easy_setopt(handle, CURLOPT_PROTOCOLS_STR, "http,https");
  ::curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  // The environment must not redirect credentials to a proxy.
  ::curl_easy_setopt(handle, CURLOPT_PROXY, "");
  // libcurl scans its whole cache of names after each request, and only a connection needs one.
  ::curl_easy_setopt(handle, CURLOPT_DNS_CACHE_TIMEOUT, 0L);
  ::curl_easy_setopt(handle, CURLOPT_OPENSOCKETDATA, this);
  ::curl_easy_setopt(handle, CURLOPT_OPENSOCKETFUNCTION, open_socket);
  // libcurl would parse the client's files for each connection, and the authorities once a day.
  ::curl_easy_setopt(handle, CURLOPT_CAINFO, static_cast<const char*>(nullptr));
  ::curl_easy_setopt(handle, CURLOPT_CAPATH, static_cast<const char*>(nullptr));
  ::curl_easy_setopt(handle, CURLOPT_SSL_CTX_DATA, this);
  ::curl_easy_setopt(handle, CURLOPT_SSL_CTX_FUNCTION, prepare_tls_context);
  ::curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, kReceiveBufferSize);
  const auto set_text = [handle](CURLoption option, const std::string& text) {
    if (!text.empty()) {
      ::curl_easy_setopt(handle, option, text.c_str());
    }
  };
  set_text(CURLOPT_USERPWD, credentials.user_and_password);
  set_text(CURLOPT_XOAUTH2_BEARER, credentials.bearer_token);
  if (!credentials.bearer_token.empty()) {
    ::curl_easy_setopt(handle, CURLOPT_HTTPAUTH, CURLAUTH_BEARER);
  }
}

HttpTransfer& HttpTransfer::find_by_handle(CURL* handle) {
  void* self = nullptr;
  ::curl_easy_getinfo(handle, CURLINFO_PRIVATE, &self);
  return *static_cast<HttpTransfer*>(self);
}

void HttpTransfer::prepare_request(HttpRequest request, HttpClient::Callback callback) {
  request_ = std::move(request);
  callback_ = std::move(callback);
  header_size_ = range_size_ = 0;
  is_too_long_ = false;
  body_.clear();
  CURL* const handle = get_handle();
  ::curl_easy_setopt(handle, CURLOPT_URL, request_.url.c_str());
  if (request_.form_body) {
    ::curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request_.form_body->c_str());
  } else {
    ::curl_easy_setopt(handle, CURLOPT_HTTPGET, 1L);
  }
  ::curl_easy_setopt(handle, CURLOPT_ACCEPT_ENCODING,
                     request_.accepts_compression ? "gzip" : nullptr);
  std::string range;
  if (!request_.range_destination.empty()) {
    range = fmt::format("{}-{}", request_.range_offset,
                        request_.range_offset + request_.range_destination.size() - 1);
    request_.max_body_size = kMaxErrorBodySize;
  }
  ::curl_easy_setopt(handle, CURLOPT_RANGE, range.empty() ? nullptr : range.c_str());
}

void HttpTransfer::set_address(const std::optional<SocketAddress>& address, bool may_connect) {
  may_connect_ = may_connect;
  new_socket_ = CURL_SOCKET_BAD;
  tls_status_ = {};
  error_text_[0] = '\0';
  // The URL's host remains the name that the server's certificate must have.
  connect_to_.reset(address ? ::curl_slist_append(nullptr, ("::" + address->to_string()).c_str())
                            : nullptr);
  ::curl_easy_setopt(get_handle(), CURLOPT_CONNECT_TO, connect_to_.get());
}

curl_socket_t HttpTransfer::open_socket(void* self, curlsocktype /*purpose*/,
                                        curl_sockaddr* address) {
  auto& transfer = *static_cast<HttpTransfer*>(self);
  if (transfer.may_connect_) {
    transfer.new_socket_ =
        ::socket(address->family, address->socktype | SOCK_CLOEXEC, address->protocol);
  }
  return transfer.new_socket_;
}

bool HttpTransfer::is_connecting() const {
  SocketAddress peer;
  socklen_t size = sizeof peer;
  return new_socket_ != CURL_SOCKET_BAD && !has_response_started() &&
         ::getpeername(new_socket_, peer.get_mutable_native(), &size) != 0;
}

CURLcode HttpTransfer::prepare_tls_context(CURL* /*handle*/, void* context, void* self) {
  auto& transfer = *static_cast<HttpTransfer*>(self);
  // An idle connection then has no buffers, and a busy one gets some that are in the cache.
  SSL_CTX_set_mode(static_cast<SSL_CTX*>(context), SSL_MODE_RELEASE_BUFFERS);
  transfer.tls_status_ = apply_tls_files(transfer.credentials_, static_cast<SSL_CTX*>(context));
  return transfer.tls_status_ ? CURLE_OK : CURLE_SSL_CERTPROBLEM;
}

int HttpTransfer::get_status() const {
  long status = 0;
  ::curl_easy_getinfo(get_handle(), CURLINFO_RESPONSE_CODE, &status);
  return static_cast<int>(status);
}

std::size_t HttpTransfer::receive_body(char* data, std::size_t /*unit_size*/, std::size_t size,
                                       void* self) {
  auto& transfer = *static_cast<HttpTransfer*>(self);
  transfer.is_too_long_ = !transfer.append_body({data, size});
  return transfer.is_too_long_ ? 0 : size;
}

std::size_t HttpTransfer::receive_header(char* /*data*/, std::size_t /*unit_size*/,
                                         std::size_t size, void* self) {
  return (static_cast<HttpTransfer*>(self)->header_size_ += size) > kMaxHeaderSize ? 0 : size;
}

bool HttpTransfer::append_body(std::string_view data) {
  const std::span<std::byte> destination = request_.range_destination.subspan(range_size_);
  if (range_size_ > 0 || (!destination.empty() && get_status() == kPartialContent)) {
    if (data.size() > destination.size()) {
      return false;
    }
    std::memcpy(destination.data(), data.data(), data.size());
    range_size_ += data.size();
    if (request_.report_progress) {
      request_.report_progress(range_size_);
    }
    return true;
  }
  if (data.size() > request_.max_body_size - body_.size()) {
    return false;
  }
  body_ += data;
  if (request_.report_progress && request_.range_destination.empty()) {
    request_.report_progress(body_.size());
  }
  return true;
}

Result<HttpResponse> HttpTransfer::make_response(CURLcode code) {
  HttpResponse response{get_status(), std::exchange(body_, {})};
  const std::size_t expected_size = request_.range_destination.size();
  if (!tls_status_) {
    return make_failure("{}", tls_status_.error().message);
  }
  if (header_size_ > kMaxHeaderSize) {
    return make_failure("the response's headers exceed {} bytes", kMaxHeaderSize);
  }
  if (code != CURLE_OK && !is_too_long_) {
    return make_failure("{}",
                        error_text_[0] != '\0' ? error_text_.data() : ::curl_easy_strerror(code));
  }
  if (expected_size == 0) {
    if (is_too_long_) {
      return make_failure("the response exceeds {} bytes", request_.max_body_size);
    }
    return response;
  }
  if (response.status / 100 == 2 && (is_too_long_ || range_size_ != expected_size)) {
    return make_failure("the response with status {} is not the {} bytes from offset {}",
                        response.status, expected_size, request_.range_offset);
  }
  return HttpResponse{response.status};
}

void HttpTransfer::finish_request(Result<HttpResponse> response) {
  request_.is_extended = nullptr;
  request_.report_progress = nullptr;
  std::exchange(callback_, {})(std::move(response));
}

}  // namespace curlew
