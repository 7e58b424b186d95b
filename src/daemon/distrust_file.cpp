#include "daemon/distrust_file.h"

#include <fcntl.h>

#include <algorithm>
#include <cstring>
#include <iterator>
#include <system_error>
#include <utility>

#include "daemon/status_file.h"
#include "host/calibration.h"
#include "platform/file_descriptor.h"

namespace curlew {
namespace {

/// Earlier releases neither update nor delete the file.
constexpr const char* kFirstVersionWithRecord = "0.5";

/// Until then, a healthy server with a constant root distance still counts with that distance.
constexpr Duration kMinUptime = std::chrono::seconds{3};

/// Returns the `max_error` with which the previous daemon ran, or the current one if no calibration
/// has it.
std::optional<Duration> find_previous_max_error(const std::string& name, const DaemonConfig& config,
                                                const LoadedCalibrations& calibrations) {
  for (const Calibration& calibration : calibrations.generations) {
    for (const SavedServer& server : calibration.servers) {
      if (server.identity.name == name) {
        return server.max_error;
      }
    }
  }
  const auto entry = std::ranges::find(config.servers, name, &ServerConfig::name);
  return entry != config.servers.end() ? entry->max_error : std::nullopt;
}

/// A status does not say why a server's error exceeded its `max_error`, so all reasons apply.
Calibration derive_record(const DaemonStatus& status, const DaemonConfig& config,
                          const LoadedCalibrations& calibrations) {
  Calibration record{.is_contradicted =
                         std::ranges::count(status.host.active_alarms, AlarmKind::kContradiction,
                                            &Alarm::kind) != 0};
  if (status.update_time - status.start_time < kMinUptime) {
    return record;
  }
  for (std::size_t index = 0; index < status.host.servers.size(); ++index) {
    const ServerStatus& server = status.host.servers[index];
    const auto max_error = find_previous_max_error(server.name, config, calibrations);
    if (max_error && server.root_distance > max_error) {
      record.servers.push_back({.identity = {.address = status.links[index].address},
                                .holdover_evidence = {kUnknownReferencedReply, true}});
    }
  }
  return record;
}

/// Adds `earlier`, the record from before a rollback, to `record`.
void merge_records(Calibration& record, Calibration earlier) {
  record.is_contradicted |= earlier.is_contradicted;
  for (SavedServer& server : earlier.servers) {
    const auto match = std::ranges::find_if(record.servers, [&server](const SavedServer& other) {
      return other.identity.address == server.identity.address;
    });
    if (match != record.servers.end()) {
      server.holdover_evidence.merge_with(match->holdover_evidence);
      record.servers.erase(match);
    }
  }
  std::ranges::move(earlier.servers, std::back_inserter(record.servers));
  record.servers.resize(std::min(record.servers.size(), kMaxServerCount));
}

}  // namespace

DistrustFile::DistrustFile(const std::filesystem::path& runtime_directory)
    : path_(runtime_directory / "distrust") {
  if (const Result<FileDescriptor> file = open_file(path_, O_RDONLY | O_NOFOLLOW | O_NONBLOCK)) {
    record_ = read_prefix(*file, kMaxCalibrationSize, path_).value_or(Bytes{});
  }
}

void DistrustFile::derive_missing_record(const DaemonConfig& config,
                                         const LoadedCalibrations& calibrations) {
  if (std::exchange(has_read_status_, true)) {
    return;
  }
  const Result<DaemonReport> report = read_daemon_status(config.runtime_directory);
  if (report && (record_.empty() || ::strverscmp(report->status.program_version.c_str(),
                                                 kFirstVersionWithRecord) < 0)) {
    Calibration record = derive_record(report->status, config, calibrations);
    merge_records(record, decode_calibration(record_).value_or(Calibration{}));
    encode_calibration(record, record_);
    write_file();
  }
}

void DistrustFile::set_record(ByteView record) {
  record_.assign(record.begin(), record.end());
  write_file();
}

void DistrustFile::write_file() const {
  const std::filesystem::path new_path = path_.string() + ".new";
  const Result<FileDescriptor> file =
      open_file(new_path, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_NONBLOCK, kPrivateFileMode);
  if (std::error_code error; file && write_all(*file, record_, new_path)) {
    std::filesystem::rename(new_path, path_, error);
  }
}

}  // namespace curlew
