#include "nts/nts_client.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "common/time_text.h"
#include "ntp/packet.h"
#include "platform/signal_mask.h"

namespace curlew {
namespace {

/// Returns from 50% to 90% of `duration`, so that the hosts of a fleet act at different times.
Duration shorten_randomly(Duration duration) {
  constexpr std::uint32_t kStepCount = 10'000;
  return duration / kStepCount * (kStepCount / 2 + arc4random_uniform(kStepCount * 4 / 10));
}

Result<> check_expiry(const CertificateValidity& validity, UnixTime time) {
  if (time > validity.not_after) {
    return make_failure("NTS: the server's certificate expired at {}",
                        format_time(validity.not_after));
  }
  return {};
}

/// The holder of an expired certificate can still state a time of its period, as a liar can.
Result<> check_reply_time(const NtpHeader& header, const CertificateValidity& validity) {
  const UnixTime time = from_ntp_timestamp(header.receive);
  if (time < validity.not_before) {
    return make_failure("NTS: the server's certificate is not valid before {}",
                        format_time(validity.not_before));
  }
  return check_expiry(validity, std::max(time, from_ntp_timestamp(header.transmit)));
}

/// If the name in the redirect of `session` has the `previous` target, keeps that while it answers,
/// and otherwise moves to the next address.
void select_target(NtsSession& session, const SocketAddress& previous, bool is_previous_silent) {
  std::vector<std::string> addresses = session.ntp_aliases;
  addresses.push_back(session.ntp_address.to_string());
  std::ranges::sort(addresses);
  const std::size_t previous_index =
      std::ranges::find(addresses, previous.to_string()) - addresses.begin();
  if (previous_index < addresses.size()) {
    const std::string target =
        addresses[(previous_index + (is_previous_silent ? 1 : 0)) % addresses.size()];
    std::erase(addresses, target);
    session.ntp_address = parse_socket_address(target, 0).value_or(session.ntp_address);
    session.ntp_aliases = std::move(addresses);
  }
}

}  // namespace

NtsClient::NtsClient(KeyEstablisher establish_session, std::optional<NtsSession> saved_session,
                     const UnixTime& known_past_time)
    : establish_session_(std::move(establish_session)), known_past_time_(known_past_time) {
  if (saved_session) {
    protector_.emplace(std::move(*saved_session));
  }
}

const NtsSession* NtsClient::prepare_request(SteadyTime now) {
  if (is_establishing_ && worker_.is_idle()) {
    finish_key_establishment();
  }
  if (unanswered_count_ == 0) {
    first_unanswered_time_ = now;
  }
  const bool is_silent =
      unanswered_count_ >= kMinUnansweredCount && now - first_unanswered_time_ >= kSilenceTimeout;
  if ((!protector_ || needs_new_keys_ || is_silent) && !is_establishing_ &&
      now >= next_attempt_time_) {
    is_target_silent_ = is_silent;
    start_key_establishment(now);
  }
  return get_session();
}

Bytes NtsClient::protect_request(ByteView request) {
  ++unanswered_count_;
  return protector_ ? protector_->protect_request(request) : Bytes{};
}

std::optional<Bytes> NtsClient::verify_reply(ByteView reply) {
  is_current_session_duplicate_ = false;
  if (!protector_) {
    return std::nullopt;
  }
  auto [verdict, plain_packet, is_duplicate_reply] = protector_->verify_reply(reply);
  is_current_session_duplicate_ = is_duplicate_reply;
  const std::optional<NtpHeader> header = decode_header(plain_packet);
  if (!header) {
    const bool is_nak = verdict == PacketProtector::Verdict::kNak;
    reply_error_ = is_nak ? "NTS: the server rejects the cookie (NAK)"
                          : "NTS: the replies fail authentication";
    needs_new_keys_ = needs_new_keys_ || is_nak;
    return std::nullopt;
  }
  // A kiss code or an unsynchronized server states no time.
  const bool has_time = header->stratum != 0 && header->leap != LeapIndicator::kUnsynchronized;
  const NtsSession& session = protector_->get_session();
  const CertificateValidity& validity = session.validity;
  const Result<> result = check_expiry(validity, known_past_time_).and_then([&] {
    return has_time ? check_reply_time(*header, validity) : Result<>{};
  });
  needs_new_keys_ = !result;
  if (!result) {
    reply_error_ = result.error().message;
    last_server_time_.reset();
    return std::nullopt;
  }
  unanswered_count_ = 0;
  reply_error_.clear();
  if (has_time) {
    const UnixTime server_time = from_ntp_timestamp(header->receive);
    last_server_time_ = server_time;
    if (!session.renewal_time) {
      ++session_count_;
      schedule_renewal(server_time);
    }
    needs_new_keys_ = server_time >= session.renewal_time;
  }
  if (!needs_new_keys_) {
    key_error_.clear();
    retry_interval_ = kMinRetryInterval;
  }
  return std::move(plain_packet);
}

ByteView NtsClient::unwrap_reply(ByteView reply) {
  // A server's header, and the key ID 0 without a digest.
  static constexpr std::array<std::uint8_t, kNtpHeaderSize + sizeof(std::uint32_t)> kCryptoNak{
      kNtpVersion << 3 | static_cast<int>(NtpMode::kServer)};
  unwrapped_reply_ = verify_reply(reply).value_or(Bytes{});
  if (!unwrapped_reply_.empty()) {
    return unwrapped_reply_;
  }
  const std::optional<NtpHeader> header = decode_header(reply);
  if (!header || !is_duplicate(reply)) {
    return kCryptoNak;
  }
  // A duplicate skips the checks of the certificate, so it must never become a measurement.
  encode_header({.leap = LeapIndicator::kUnsynchronized,
                 .mode = NtpMode::kServer,
                 .origin = header->origin,
                 .receive = header->receive},
                duplicate_header_);
  return duplicate_header_.get_bytes();
}

bool NtsClient::is_duplicate(ByteView reply) {
  return is_current_session_duplicate_ ||
         (previous_protector_ && previous_protector_->is_duplicate(reply));
}

void NtsClient::request_renewal() {
  if (protector_) {
    protector_->set_renewal_time(UnixTime{});
  }
  needs_new_keys_ = true;
  // An entry that is not polled has only an old time, which precedes any new certificate.
  last_server_time_.reset();
}

const NtsSession* NtsClient::get_session() const {
  return protector_ ? &protector_->get_session() : nullptr;
}

std::string NtsClient::get_error() const {
  if (unanswered_count_ < kMinUnansweredCount || reply_error_.empty()) {
    return key_error_;
  }
  return key_error_.empty() ? reply_error_ : reply_error_ + "; " + key_error_;
}

void NtsClient::schedule_renewal(UnixTime server_time) {
  const Duration lifetime =
      std::min(protector_->get_session().validity.not_after - server_time, kMaxSessionAge);
  protector_->set_renewal_time(server_time + shorten_randomly(lifetime));
}

void NtsClient::start_key_establishment(SteadyTime now) {
  next_attempt_time_ = now + shorten_randomly(retry_interval_);
  retry_interval_ = std::min(2 * retry_interval_, kMaxRetryInterval);
  const Result<> posted = worker_.post_task([this] {
    std::ignore = block_signals({SIGPIPE});
    new_session_ = establish_session_();
  });
  is_establishing_ = posted.has_value();
  if (!posted) {
    key_error_ = "NTS key establishment: " + posted.error().message;
  }
}

void NtsClient::finish_key_establishment() {
  is_establishing_ = false;
  const Result<> result = new_session_.and_then([this](const NtsSession& session) {
    return check_expiry(session.validity, known_past_time_);
  });
  key_error_ = result ? "" : result.error().message;
  // Keys that work are not replaced by keys whose replies would be rejected.
  if (result && last_server_time_ && unanswered_count_ < kMinUnansweredCount &&
      *last_server_time_ < new_session_->validity.not_before) {
    schedule_renewal(*last_server_time_);
    needs_new_keys_ = false;
  } else if (result) {
    last_server_time_.reset();
    if (protector_) {
      select_target(*new_session_, protector_->get_session().ntp_address, is_target_silent_);
      // Another target gets a whole timeout.
      if (new_session_->ntp_address != protector_->get_session().ntp_address) {
        unanswered_count_ = 0;
      }
    }
    previous_protector_ = std::exchange(protector_, PacketProtector(std::move(*new_session_)));
    needs_new_keys_ = false;
  }
}

}  // namespace curlew
