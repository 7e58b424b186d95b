#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "nts/nts_client.h"
#include "nts/session_file.h"

namespace curlew {

/// A session is valid only for the name and the certificates with which it was verified.
[[nodiscard]] std::string make_session_key(const NtsSettings& settings,
                                           const SocketAddress& address);

/// The NTS clients of a process, one for each server address. A client outlives its sockets, so
/// that a new source port or a reload needs no key establishment. Only the destructor blocks.
class NtsClientPool {
 public:
  /// How long an unused session is kept.
  static constexpr Duration kIdleTimeout = std::chrono::hours{1};

  explicit NtsClientPool(SessionFile saved = {});

  /// The result must not outlive the pool.
  [[nodiscard]] std::shared_ptr<NtsClient> get_client(const NtsSettings& settings,
                                                      const SocketAddress& address);

  /// Certificates that expired before `time` are rejected.
  void set_known_past_time(UnixTime time) { known_past_time_ = time; }

  /// Discards the sessions that were verified with other certificates.
  void discard_untrusted_sessions(std::string_view trusted_certificates);
  void remove_unused_sessions(SteadyTime now);

  [[nodiscard]] SessionFile collect_sessions() const;
  /// Changes whenever a new session has its first valid reply, or one is discarded.
  [[nodiscard]] std::uint64_t get_session_count() const;
  /// Returns whether there is nothing to save, and no saved session to overwrite.
  [[nodiscard]] bool is_empty() const { return entries_.empty() && discarded_count_ == 0; }
  /// Returns false while a key establishment runs, for which the destructor would wait.
  [[nodiscard]] bool is_idle() const;

 private:
  struct Entry {
    /// Until a client takes it.
    std::optional<NtsSession> saved_session;
    std::shared_ptr<NtsClient> client;
    SteadyTime last_use_time = std::chrono::steady_clock::now();
  };

  UnixTime known_past_time_;
  std::map<std::string, Entry> entries_;
  /// Kept until their key establishments end, for which their destructors would wait.
  std::vector<std::shared_ptr<NtsClient>> discarded_clients_;
  std::uint64_t discarded_count_ = 0;
};

}  // namespace curlew
