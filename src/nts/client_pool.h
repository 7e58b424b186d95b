#pragma once

#include <map>
#include <memory>
#include <string>

#include "nts/nts_client.h"
#include "nts/session_file.h"

namespace curlew {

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

  void remove_unused_sessions(SteadyTime now);

  [[nodiscard]] SessionFile collect_sessions() const;
  /// Changes whenever a new session has its first valid reply.
  [[nodiscard]] std::uint64_t get_session_count() const;
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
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
};

}  // namespace curlew
