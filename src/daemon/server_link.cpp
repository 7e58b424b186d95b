#include "daemon/server_link.h"

#include <algorithm>
#include <cerrno>

#include "ntp/timing_loop.h"

namespace curlew {
namespace {

/// Each retry takes a few replies from the other client.
constexpr Duration kPortConflictTimeout = std::chrono::minutes{10};

}  // namespace

ServerLink::ServerLink(const ServerConfig& config, const TransportOptions& options,
                       LinkEnvironment& environment)
    : environment_(environment),
      options_(options),
      nts_settings_(config.nts),
      clock_reader_(
          config.kind == SourceKind::kPhc
              ? std::make_unique<ClockReader>(environment.open_hardware_clock(config.phc_paths),
                                              environment.completions)
              : nullptr),
      socket_error_(environment.log, "socket of server " + config.name),
      nts_error_(environment.log, "authentication of server " + config.name),
      lookup_(config, environment.resolver, environment.log, environment.completions) {}

void ServerLink::set_address(const std::string& address, std::size_t address_count) {
  address_count_ = address_count;
  has_new_redirect_ = false;
  // One text can stand for a new address: a re-created interface has another IPv6 scope ID.
  const Result<SocketAddress> parsed =
      is_device_address(address) ? SocketAddress{} : parse_socket_address(address, 0);
  if (const auto resolved = parsed ? std::optional{*parsed} : std::nullopt; resolved != address_) {
    switch_sockets(resolved);
    address_ = resolved;
    address_text_ = resolved ? address : "";
    first_unusable_time_.reset();
    nts_client_ = nts_settings_ && resolved
                      ? environment_.nts_clients->get_client(*nts_settings_, *resolved)
                      : nullptr;
  }
}

void ServerLink::switch_sockets(const std::optional<SocketAddress>& next_address) {
  if (address_ && !sockets_.is_empty()) {
    previous_sockets_ = {*address_, nts_destination_, std::exchange(sockets_, {})};
  }
  if (!next_address) {
    previous_sockets_.reset();
  } else if (previous_sockets_ && previous_sockets_->address == *next_address) {
    nts_destination_ = previous_sockets_->nts_destination;
    sockets_ = std::move(previous_sockets_->sockets);
    previous_sockets_.reset();
  }
}

void ServerLink::review_source(bool is_usable, SteadyTime now) {
  if (is_usable) {
    first_unusable_time_.reset();
  } else if (first_unusable_time_ && now - *first_unusable_time_ >= kUnusableSourceTimeout) {
    first_unusable_time_.reset();
    fail_address();
  }
}

void ServerLink::fail_address() {
  has_address_failed_ = true;
  unroutable_count_ = 0;
  lookup_.start_lookup();
}

void ServerLink::set_unpolled_redirect(const std::string& target) {
  if (std::exchange(unpolled_redirect_, target) != target) {
    next_redirect_check_ = {};
  }
}

void ServerLink::check_unpolled_redirect(SteadyTime now) {
  if (unpolled_redirect_.empty() || !nts_client_ || !address_) {
    return;
  }
  if (now >= next_redirect_check_) {
    next_redirect_check_ = now + kLookupInterval;
    nts_client_->request_renewal();
  }
  if (const NtsSession* const session = nts_client_->prepare_request(now)) {
    // Another target counts only from its first authentic reply.
    has_new_redirect_ |= session->ntp_address.to_string() == unpolled_redirect_
                             ? lookup_.set_redirect(*address_, *session)
                             : lookup_.clear_redirect();
  }
}

void ServerLink::send_request(FlowId flow_id, ByteView request, SteadyTime now) {
  if (now < resume_time_) {
    return;
  }
  if (silence_detector_.record_request(now)) {
    // A NAT may have stale state for the old ports, and their source address may be gone.
    sockets_.expire_sockets();
    fail_address();
  }
  const std::optional<SocketAddress> destination = prepare_request(now);
  if (!destination) {
    // Without a route, key establishment fails too, and would be retried until the next timeout.
    if (address_ && !open_transport(*address_)) {
      std::ignore = record_unroutable_address();
    }
    return;
  }
  const Result<ClientTransport*> transport =
      sockets_.start_request(flow_id, now, [&] { return open_transport(*destination); });
  if (transport) {
    // The transport reads the send time after the encryption, which thus never widens the bound.
    const Bytes nts_request = nts_client_ ? nts_client_->protect_request(request) : Bytes{};
    if (!(*transport)->send_request(nts_client_ ? nts_request : request)) {
      socket_error_.record_result(make_errno_failure(
          "cannot send to {}", clock_reader_ ? options_.socket_path.string() : address_text_));
    }
  } else if (!record_unroutable_address()) {
    socket_error_.record_result(tl::unexpected(transport.error()));
  }
}

bool ServerLink::record_unroutable_address() {
  // Such as an IPv6 address on an IPv4 host.
  const bool has_next_address = ++unroutable_count_ < address_count_;
  has_address_failed_ |= has_next_address;
  return has_next_address;
}

std::optional<ReceivedReply> ServerLink::receive_reply(int descriptor) {
  ClientTransport* const transport = sockets_.find_transport(descriptor);
  std::optional<ReceivedReply> reply =
      transport != nullptr ? transport->receive_reply() : std::nullopt;
  if (reply && transport->has_port_conflict()) {
    sockets_.close_sockets();
    resume_time_ = std::chrono::steady_clock::now() + kPortConflictTimeout;
    socket_error_.record_result(make_failure(
        "another PTP client on this host uses this server from the same address, and only one can "
        "receive its replies; set source_address to another address of this host"));
    return std::nullopt;
  }
  // The negotiation takes seconds, so review_source() judges an address that sends anything.
  if (reply && options_.kind != SourceKind::kNtp) {
    record_exchange();
  }
  if (reply && options_.kind == SourceKind::kPtp && !first_unusable_time_) {
    first_unusable_time_ = std::chrono::steady_clock::now();
  }
  if (reply && reply->counter_send) {
    hardware_timestamps_.record_reply(reply->has_hardware_send, reply->has_hardware_receive);
  }
  if (reply && nts_client_) {
    reply->bytes = nts_client_->unwrap_reply(reply->bytes);
    // Only an authentic reply counts, so a key server cannot claim another server's address.
    if (address_ && nts_client_->is_last_reply_valid()) {
      has_new_redirect_ |= lookup_.set_redirect(*address_, *nts_client_->get_session());
      if (lookup_.take_redirect_move()) {
        nts_client_->request_renewal();
      }
    }
    if (has_new_redirect_) {
      return std::nullopt;
    }
  }
  return reply;
}

void ServerLink::record_exchange() {
  sockets_.record_reply();
  silence_detector_.record_exchange();
  lookup_.clear_error();
  socket_error_.record_result({});
}

LinkStatus ServerLink::get_status() const {
  for (const ErrorTracker* const tracker : {&nts_error_, &socket_error_}) {
    if (!tracker->get_error().empty()) {
      return {address_text_, tracker->get_error(), hardware_timestamps_};
    }
  }
  return {address_text_, lookup_.get_error(), hardware_timestamps_};
}

std::optional<SocketAddress> ServerLink::prepare_request(SteadyTime now) {
  if (!nts_client_) {
    nts_error_.record_result({});
    return address_;
  }
  const NtsSession* const session = nts_client_->prepare_request(now);
  const std::string error = nts_client_->get_error();
  nts_error_.record_result(error.empty() ? Result<>{} : make_failure("{}", error));
  if (session == nullptr) {
    return std::nullopt;
  }
  if (std::exchange(nts_destination_, session->ntp_address) != session->ntp_address) {
    sockets_.close_sockets();
  }
  return nts_destination_;
}

Result<std::unique_ptr<ClientTransport>> ServerLink::open_transport(
    const SocketAddress& destination) {
  errno = 0;
  Result<std::unique_ptr<ClientTransport>> result =
      environment_.open_transport(destination, options_);
  const int error_number = result ? 0 : errno;
  if (previous_sockets_ && error_number == EMFILE &&
      previous_sockets_->sockets.can_free_descriptor()) {
    previous_sockets_.reset();
    result = environment_.open_transport(destination, options_);
  } else if (result) {
    previous_sockets_.reset();
  }
  CURLEW_ASSIGN_OR_RETURN(std::unique_ptr<ClientTransport> transport, std::move(result));
  // Every machine has the loopback addresses, so they do not identify this host's chronyd.
  const SocketAddress source = transport->get_source_address();
  own_reference_id_ = options_.kind != SourceKind::kNtp || source.is_loopback()
                          ? 0
                          : compute_reference_id(source.get_ip_bytes());
  return transport;
}

}  // namespace curlew
