#pragma once

#include <functional>
#include <optional>
#include <string>

#include "ntp/packet.h"
#include "nts/key_establishment.h"
#include "nts/packet_protector.h"
#include "platform/worker.h"

namespace curlew {

/// Keeps an NTS session with one address of one server, whatever source ports the requests use.
/// Establishes keys on a worker, and keeps using the old ones meanwhile. Only the destructor
/// blocks, for a running key establishment. Not thread-safe.
class NtsClient {
 public:
  using KeyEstablisher = std::function<Result<NtsSession>()>;

  static constexpr Duration kMinRetryInterval = std::chrono::seconds{1};
  static constexpr Duration kMaxRetryInterval = std::chrono::seconds{64};
  /// A server may drop requests with an unknown cookie, or move to another port.
  static constexpr Duration kSilenceTimeout = std::chrono::seconds{10};
  /// Limits the use of a key, and of a certificate that is no longer trusted.
  static constexpr Duration kMaxSessionAge = std::chrono::days{28};

  /// `known_past_time` is a time that is known to have passed, and must outlive the client.
  NtsClient(KeyEstablisher establish_session, std::optional<NtsSession> saved_session,
            const UnixTime& known_past_time);

  /// Call it before each request. Finishes or starts a key establishment, and returns the session.
  /// Without one, the request must be dropped.
  [[nodiscard]] const NtsSession* prepare_request(SteadyTime now);

  /// Requires a session.
  [[nodiscard]] Bytes protect_request(ByteView request);

  /// Accepts any bytes. Returns the reply without its NTS fields if it is authentic, and if the
  /// server's certificate is valid at the time that it states and has not expired since.
  [[nodiscard]] std::optional<Bytes> verify_reply(ByteView reply);

  /// Returns the packet to pass to a ClientAssociation, which is valid until the next call: the
  /// result of verify_reply(); for an authentic duplicate, an unsynchronized header with its origin
  /// and receive timestamps; or a crypto-NAK, which counts as an authentication failure.
  [[nodiscard]] ByteView unwrap_reply(ByteView reply);

  /// Returns whether the last unwrap_reply() returned the server's packet.
  [[nodiscard]] bool is_last_reply_valid() const { return !unwrapped_reply_.empty(); }

  /// Establishes new keys, which resolves the redirect again. The old ones stay until it succeeds.
  void request_renewal();

  /// Returns nullptr before the first key establishment.
  [[nodiscard]] const NtsSession* get_session() const;
  /// Returns why key establishment fails or replies are rejected; otherwise an empty string.
  [[nodiscard]] std::string get_error() const;
  /// Counts the sessions that have had a valid reply, except a saved one.
  [[nodiscard]] std::uint64_t get_session_count() const { return session_count_; }
  [[nodiscard]] Worker& get_worker() { return worker_; }

 private:
  /// A lost or forged packet is no reason to report an error.
  static constexpr std::uint64_t kMinUnansweredCount = 3;

  /// Call it after verify_reply(), with the same `reply`.
  [[nodiscard]] bool is_duplicate(ByteView reply);
  void schedule_renewal(UnixTime server_time);
  void start_key_establishment(SteadyTime now);
  void finish_key_establishment();

  KeyEstablisher establish_session_;
  const UnixTime& known_past_time_;
  std::optional<PacketProtector> protector_;
  /// Only recognizes the duplicates that arrive after a change of keys.
  std::optional<PacketProtector> previous_protector_;
  /// Of the reply that verify_reply() got last.
  bool is_current_session_duplicate_ = false;
  bool needs_new_keys_ = false;
  bool is_target_silent_ = false;
  std::uint64_t session_count_ = 0;
  std::uint64_t unanswered_count_ = 0;
  /// Of the current session's latest authentic reply with a time, unless that reply was rejected
  /// or request_renewal() was called since.
  std::optional<UnixTime> last_server_time_;
  SteadyTime first_unanswered_time_;
  SteadyTime next_attempt_time_;
  Duration retry_interval_ = kMinRetryInterval;
  Bytes unwrapped_reply_;
  NtpPacket duplicate_header_{};
  std::string key_error_;
  std::string reply_error_;
  bool is_establishing_ = false;
  /// Belongs to the worker until it is idle.
  Result<NtsSession> new_session_;
  Worker worker_;
};

}  // namespace curlew
