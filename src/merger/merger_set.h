#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "merger/merger_status.h"
#include "merger/slice_update.h"
#include "platform/file_descriptor.h"
#include "platform/http/http_client.h"

namespace curlew {

/// Reads the mergers' output directories, each of which is a path or a URL. Thread-safe.
class MergerSet {
 public:
  using Status = Result<MergerStatus>;

  /// Never contacts the merger with the index `own_index`.
  [[nodiscard]] static Result<std::unique_ptr<MergerSet>> create(
      const std::vector<std::string>& locations, const HttpCredentials& credentials,
      std::optional<std::size_t> own_index = std::nullopt);

  /// Requests each status for which no request is running, and returns the latest results.
  /// A merger whose slices are not those of `grid` has an error.
  [[nodiscard]] std::vector<Status> poll_statuses(std::optional<SliceGrid> grid);
  /// The same, but waits for the answers.
  [[nodiscard]] std::vector<Status> fetch_statuses(std::optional<SliceGrid> grid);
  /// Returns the latest results without a request.
  [[nodiscard]] std::vector<Status> get_statuses(std::optional<SliceGrid> grid);

  /// Returns false if the latest answer of the merger's location is that it has no status.
  [[nodiscard]] bool has_run(std::size_t merger_index);

  [[nodiscard]] Result<StreamSettings> fetch_settings(std::size_t merger_index);
  [[nodiscard]] Result<StreamObservations> fetch_observations(std::size_t merger_index);

  /// Asks the mergers whose latest status is not an error.
  [[nodiscard]] RevisionList fetch_revisions(std::int64_t slice_index, SliceGrid grid);

  /// Passes the data to `write_bytes`, and returns why it is not whole or has a wrong checksum, or
  /// an empty string. An error is that of `write_bytes`.
  [[nodiscard]] Result<std::string> download_data(std::int64_t slice_index,
                                                  const StoredRevision& revision,
                                                  const ByteWriteFunction& write_bytes);

  /// Fails unless the merger serves the last byte of the revision's data.
  [[nodiscard]] Result<> check_data_size(std::int64_t slice_index, const StoredRevision& revision);

 private:
  struct Merger {
    std::string location;  ///< Ends with a slash.
    bool is_remote = false;
    bool is_own = false;
    bool has_request = false;
    bool has_run = true;
    Status status = make_failure("no status yet");
  };

  MergerSet() = default;

  template <typename Record>
  [[nodiscard]] Result<Record> fetch_record(std::size_t merger_index, std::string_view file_name);
  void set_status(Merger& merger, Result<std::optional<MergerStatus>> status);
  /// Fills `bytes` from `offset` of the file at `url`.
  [[nodiscard]] Result<> fetch_range(const std::string& url, std::uint64_t offset,
                                     std::span<std::byte> bytes);

  std::mutex mutex_;
  std::vector<Merger> mergers_;
  std::unique_ptr<HttpClient> client_;  ///< Last, because its callbacks use the other members.
};

/// Passes this merger's own `file` to `write_bytes`, and returns how it is damaged, or an empty
/// string. A failed read is an error, because it is no evidence of damage.
[[nodiscard]] Result<std::string> read_data_file(const FileDescriptor& file,
                                                 const std::filesystem::path& path,
                                                 const SliceData& data,
                                                 const ByteWriteFunction& write_bytes);

}  // namespace curlew
