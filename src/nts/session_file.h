#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"
#include "nts/session.h"

namespace curlew {

struct SavedSession {
  /// Names the server, its address and the trusted certificates.
  std::string key;
  NtsSession session;

  bool operator==(const SavedSession&) const = default;
};

/// What a restart needs to continue without key establishment.
struct SessionFile {
  /// The latest time that the servers' vote has proved to be past.
  UnixTime known_past_time;
  std::vector<SavedSession> sessions;

  bool operator==(const SessionFile&) const = default;
};

[[nodiscard]] Bytes encode_session_file(const SessionFile& file);
/// Accepts any bytes.
[[nodiscard]] Result<SessionFile> decode_session_file(ByteView bytes);

/// A missing file has no sessions. May block.
[[nodiscard]] Result<SessionFile> load_session_file(const std::filesystem::path& path);
/// Atomically replaces the file with one that only its owner can read. May block.
[[nodiscard]] Result<> save_session_file(const std::filesystem::path& path,
                                         const SessionFile& file);

}  // namespace curlew
