#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "common/result.h"
#include "nts/session.h"

namespace curlew {

inline constexpr std::uint16_t kNtsKeyPort = 4460;
inline constexpr Duration kKeyEstablishmentTimeout = std::chrono::seconds{5};

/// How to authenticate one configured server.
struct NtsSettings {
  /// The DNS name or IP address that the certificate must have.
  std::string server_name;
  std::uint16_t key_port = kNtsKeyPort;
  /// PEM text. Empty selects the system's certificate store.
  std::string trusted_certificates;
  /// The local address of the connection; unset lets the kernel choose.
  std::optional<SocketAddress> source_address;

  bool operator==(const NtsSettings&) const = default;
};

/// Returns the text of a PEM file that has at least one certificate.
[[nodiscard]] Result<std::string> load_trusted_certificates(const std::filesystem::path& path);

/// Runs NTS key establishment with the IP address of `ntp_address`. Blocks for up to `timeout`, and
/// for a lookup if the response names another NTP server. The calling thread must block SIGPIPE.
///
/// Verifies the certificate's chain and name, but reads no calendar clock: the caller must enforce
/// NtsSession::validity.
[[nodiscard]] Result<NtsSession> establish_keys(const NtsSettings& settings,
                                                const SocketAddress& ntp_address,
                                                Duration timeout = kKeyEstablishmentTimeout);

}  // namespace curlew
