#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/byte_stream.h"
#include "history/path_fault.h"
#include "host/freeze_detection.h"
#include "host/host_status.h"

namespace curlew {

inline constexpr std::uint32_t kStatusVersion = 6;
/// The previous release, whose daemon runs until an upgrade restarts it.
inline constexpr std::uint32_t kOldestStatusVersion = 2;

/// Which exchanges with one server rested on a NIC's timestamps.
struct HardwareTimestampUse {
  /// These two describe the latest exchange.
  bool has_send = false;
  bool has_receive = false;
  std::uint64_t reply_count = 0;
  std::uint64_t send_count = 0;
  std::uint64_t receive_count = 0;

  void record_reply(bool is_send_from_nic, bool is_receive_from_nic) {
    has_send = is_send_from_nic;
    has_receive = is_receive_from_nic;
    ++reply_count;
    send_count += has_send ? 1 : 0;
    receive_count += has_receive ? 1 : 0;
  }
};

struct LinkStatus {
  /// The numeric address in use; empty until the name resolves.
  std::string address;
  /// The current resolver or socket error; otherwise empty.
  std::string error;
  HardwareTimestampUse hardware_timestamps;
  /// From version 6.
  std::vector<PathFault> faults;
};

/// What one curlewd process reports about itself.
struct DaemonStatus {
  std::int32_t process_id = 0;
  /// read_host_monotonic_clock() when the process started, and when it wrote this status.
  Duration start_time{};
  Duration update_time{};
  std::string counter_name;
  std::uint64_t ticks_per_second = 0;
  /// Whether the page has given a time since the process started.
  bool has_synchronized = false;
  HostStatus host;
  /// One for each element of `host.servers`.
  std::vector<LinkStatus> links;
  /// The current errors of the history, the trace, the chrony socket and the NICs.
  std::vector<std::string> output_errors;
  std::string program_version;
  /// Number of finished reloads of the configuration, failed ones included.
  std::uint64_t reload_count = 0;
  /// Empty unless the last reload failed.
  std::string reload_error;
  /// Of the configuration. Version 2 has none.
  std::optional<Duration> tolerance;
  /// From version 4.
  std::optional<FreezeDetection> freeze_detection;
  /// These two are of the configuration; from version 6.
  std::string site;
  std::optional<Duration> min_delay_increase;
};

/// Appends the payload that docs/reference/status-file.md specifies.
void encode_status(const DaemonStatus& status, ByteWriter& writer);

/// Accepts any bytes, and returns std::nullopt unless they are a valid payload of `version`.
[[nodiscard]] std::optional<DaemonStatus> decode_status(ByteReader& reader, std::uint32_t version);

}  // namespace curlew
