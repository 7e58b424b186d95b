#pragma once

#include <filesystem>
#include <optional>

#include "common/result.h"
#include "common/units.h"

namespace curlew {

/// Succeeds if the chronyd configuration file at `config_path` has a `refclock SOCK` line for
/// `socket_path` whose `delay` and `stratum` mark every descendant of that chronyd as fed.
[[nodiscard]] Result<> check_refclock_line(const std::filesystem::path& config_path,
                                           const std::filesystem::path& socket_path);

/// Checks that the running chronyd has that line. It reads the file and creates the socket only at
/// its start.
class RefclockChecker {
 public:
  /// The file `record_path` keeps the result for the next process, whatever happens to the
  /// configuration file's timestamps meanwhile.
  explicit RefclockChecker(std::filesystem::path record_path);

  /// Reads the file only for a socket that has not passed before. Succeeds without a socket.
  [[nodiscard]] Result<> check_socket(const std::filesystem::path& config_path,
                                      const std::filesystem::path& socket_path);

 private:
  /// A failure only makes the next process check the socket again.
  void write_record(UnixTime creation_time) const;

  std::filesystem::path record_path_;
  /// Of the last socket that passed.
  std::optional<UnixTime> socket_creation_time_;
};

}  // namespace curlew
