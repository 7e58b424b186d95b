#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

#include "ntp/authenticator.h"
#include "ntp/extension_fallback.h"
#include "ntp/nonce_source.h"
#include "ntp/packet.h"
#include "ntp/reply_status.h"

namespace curlew {

struct AssociationSettings {
  /// If set, requests are signed and replies must be signed with this key.
  std::optional<SymmetricKey> key;
  /// Removes the server's send latency from measurements (RFC 9769). Off because the server reads
  /// that timestamp after sending, when a copy of the reply may have left already. Turn it on if
  /// the server's host makes no copies; see journal/transmit-timestamp-invariant.md.
  bool use_interleaved_mode = false;

  bool operator==(const AssociationSettings&) const = default;
};

/// A reply's leap indicator, and the times of its request.
struct ReplyLeapFlag {
  std::uint64_t counter_send = 0;
  UnixTime server_receive;
  LeapIndicator leap = LeapIndicator::kNone;
};

/// One completed exchange. Counter values are in the caller's ticks. Server times are UTC, from
/// 1970 to 2106. counter_send <= counter_receive, and an association's counter_receive never
/// decreases until discard_requests().
struct Measurement {
  std::uint64_t counter_send = 0;
  UnixTime server_receive;
  UnixTime server_transmit;
  std::uint64_t counter_receive = 0;
  /// Root delay / 2 + root dispersion + precision; less than 16 s.
  Duration root_distance{};
  std::uint32_t reference_id = 0;
  /// The seconds since the server's reference timestamp; 0 if it has none.
  std::int32_t reference_age_s = 0;
  bool has_reference_timestamp = true;
  /// Never kUnsynchronized.
  LeapIndicator leap = LeapIndicator::kNone;
  std::uint8_t stratum = 0;
  /// Whether `root_distance` comes from the extension field 0xF323, which is rounded up. Otherwise
  /// the server may have truncated it to a multiple of 15.26 us.
  bool has_fine_root_distance = false;
  /// Whether the server's time comes from a chrony feed. `root_distance` then includes the feed's
  /// error, and no declaration may reduce it.
  bool is_fed_by_curlew = false;
  /// Whether the source has no error bound of its own that a protocol proves, as with PTP.
  bool rests_on_declaration = false;
  /// The ticks by which a transmit timestamp made `counter_send` later than the request's own.
  std::uint64_t send_latency = 0;
  /// The value of get_request_count() just after this exchange's request was made.
  std::uint64_t request_index = 0;
  /// That of the request which the reply answers. In interleaved mode it is a later one.
  std::uint64_t answered_request_index = 0;
  /// Of the exchange of `answered_request_index`.
  ReplyLeapFlag reply_flag;
};

struct ReplyResult {
  ReplyStatus status = ReplyStatus::kMalformed;
  /// Valid if `status` is kMeasured. For kDeferred, it is the reply's own exchange, with an invalid
  /// `server_transmit`.
  Measurement measurement;
};

/// The client side of the on-wire protocol for one server. The caller schedules polls. Does no I/O,
/// does not allocate after construction, and is not thread-safe.
class ClientAssociation {
 public:
  /// A reply to any of this many latest requests is accepted. At one request a second, that covers
  /// the first wait of any fleet that load shedding can fit into the server's capacity.
  static constexpr std::size_t kRequestWindowSize = 32;
  /// Evidence of copies suspends the sender's transmit timestamps for this many requests.
  static constexpr std::uint64_t kDuplicationRequestCount = 1024;

  explicit ClientAssociation(const AssociationSettings& settings = {});

  /// Returns the next request. `counter_send` must be read before the request is sent.
  [[nodiscard]] NtpPacket make_request(std::uint64_t counter_send, NonceSource& nonce_source);

  /// Makes the next request a basic one, whose measurement does not wait for another poll.
  void skip_interleaved_mode() { previous_exchange_.reset(); }

  /// Validates and counts any received bytes. `counter_receive` must not be before their arrival.
  /// `counter_send`, if set, replaces that of the request that they answer, unless
  /// has_duplicated_requests().
  [[nodiscard]] ReplyResult process_reply(ByteView bytes, std::uint64_t counter_receive,
                                          std::optional<std::uint64_t> counter_send = {});

  /// Rejects replies to all earlier requests. Call it when the counter is discontinuous or the
  /// server's address changes.
  void discard_requests();

  /// Returns whether the server has recently received one request twice. If this host made the
  /// copies, a transmit timestamp may be that of a later copy than the one that was answered first.
  [[nodiscard]] bool has_duplicated_requests() const {
    return request_count_ < duplication_end_index_;
  }
  /// Returns, once, the counter value from which on requests may have measurements with a transmit
  /// timestamp, of this host or of the server, that a copy preceded.
  [[nodiscard]] std::optional<std::uint64_t> take_suspect_counter() {
    return std::exchange(suspect_counter_, std::nullopt);
  }

  /// See is_fed_by_curlew().
  void set_fed_reference_id(std::uint32_t reference_id) { fed_reference_id_ = reference_id; }

  [[nodiscard]] std::uint64_t get_request_count() const { return request_count_; }
  [[nodiscard]] const ReplyCounts& get_reply_counts() const { return reply_counts_; }

 private:
  struct Request {
    /// The origin field of a basic reply. Zero in an unused element.
    NtpTimestamp transmit_nonce = 0;
    /// The origin field of an interleaved reply. Zero in a basic request.
    NtpTimestamp receive_nonce = 0;
    /// The server's receive timestamp of the exchange that an interleaved reply completes.
    NtpTimestamp origin = 0;
    std::uint64_t counter_send = 0;
    std::uint64_t index = 0;
    /// Of the first reply.
    NtpTimestamp server_receive = 0;
    bool is_answered = false;
    bool has_used_transmit_timestamp = false;
    /// Whether an interleaved reply has completed this request's exchange.
    bool has_used_server_timestamp = false;
  };

  /// The latest valid exchange, which an interleaved reply completes.
  struct PreviousExchange {
    Measurement measurement;
    NtpTimestamp server_receive = 0;
    std::uint64_t request_index = 0;
    bool is_reported = false;
  };

  void handle_duplicate(const Request& request, NtpTimestamp server_receive);
  [[nodiscard]] Request* find_request(NtpTimestamp origin);
  [[nodiscard]] ReplyStatus measure_reply(ByteView bytes, std::uint64_t counter_receive,
                                          std::optional<std::uint64_t> counter_send,
                                          Measurement& measurement);
  [[nodiscard]] ReplyStatus advance_interleaved_state(const Request& request, bool is_interleaved,
                                                      NtpTimestamp server_receive,
                                                      Measurement& measurement);

  std::optional<Authenticator> authenticator_;
  bool use_interleaved_mode_;
  ExtensionFallback extension_fallback_;
  std::uint32_t fed_reference_id_ = 0;
  std::uint64_t request_count_ = 0;
  std::uint64_t last_counter_receive_ = 0;
  std::uint64_t duplication_end_index_ = 0;
  /// The first request count at which interleaved mode resumes after a late duplicate.
  std::uint64_t basic_mode_end_index_ = 0;
  std::optional<std::uint64_t> suspect_counter_;
  ReplyCounts reply_counts_{};
  std::array<Request, kRequestWindowSize> requests_{};
  std::optional<PreviousExchange> previous_exchange_;
};

}  // namespace curlew
