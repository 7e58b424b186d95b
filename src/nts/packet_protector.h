#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "common/result.h"
#include "nts/packet_fields.h"

namespace curlew {

/// Adds NTS to the requests of one session, and removes it from the replies. Does no I/O.
class PacketProtector {
 public:
  enum class Verdict : std::uint8_t {
    kAuthentic,
    /// The kiss code NTSN for an outstanding request. Anyone on the path can send it.
    kNak,
    /// Altered, replayed or unprotected.
    kRejected,
  };

  struct Reply {
    Verdict verdict = Verdict::kRejected;
    /// Has at least an NTP header if the reply is authentic, and is empty otherwise.
    Bytes plain_packet;
    /// The result of is_duplicate() for a rejected reply.
    bool is_duplicate = false;
  };

  explicit PacketProtector(NtsSession session);

  /// `request` has no MAC. The last cookie is reused until a reply supplies another, so packet loss
  /// never forces a key establishment.
  [[nodiscard]] Bytes protect_request(ByteView request);

  /// Accepts any bytes, and one authentic reply to each of the latest requests.
  [[nodiscard]] Reply verify_reply(ByteView reply);

  /// Accepts any bytes. Returns whether they are an authentic reply to an answered request.
  [[nodiscard]] bool is_duplicate(ByteView reply);

  [[nodiscard]] const NtsSession& get_session() const { return session_; }
  void set_renewal_time(UnixTime time) { session_.renewal_time = time; }

 private:
  static constexpr std::size_t kRequestWindowSize = 32;

  struct Request {
    std::optional<NtsUniqueId> unique_id;
    bool is_answered = false;
  };

  [[nodiscard]] bool is_duplicate(const NtsFields& fields);
  /// Returns how many requests were sent after the one that has `unique_id` and `is_answered`.
  [[nodiscard]] std::optional<std::size_t> find_request_age(ByteView unique_id, bool is_answered);
  [[nodiscard]] Request& get_request(std::size_t age);

  NtsSession session_;
  NtsCipher request_cipher_;
  NtsCipher reply_cipher_;
  std::array<Request, kRequestWindowSize> requests_;
  std::size_t request_count_ = 0;
  bool is_last_cookie_used_ = false;
  bool needs_extra_cookie_ = false;
};

}  // namespace curlew
