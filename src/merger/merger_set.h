#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "merger/merger_status.h"
#include "merger/merger_transport.h"
#include "merger/slice_update.h"
#include "platform/file_descriptor.h"

namespace curlew {

/// Whether a caller waits for the manifest of a merger that is slow (see RevisionQuery).
enum class SlowMergers : std::uint8_t {
  kAwait,
  kSkipIfFound,  ///< Only until any merger has answered with a manifest.
  kSkip,
};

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
  /// Returns the results of the last of those calls.
  [[nodiscard]] std::vector<Status> get_statuses(std::optional<SliceGrid> grid);

  /// Returns false if the latest answer of the merger's location is that it has no status.
  [[nodiscard]] bool has_run(std::size_t merger_index);

  /// With an `own_index`, a status is returned only once the settings that it announces have been
  /// read. This then returns them without a wait.
  [[nodiscard]] Result<StreamSettings> fetch_settings(std::size_t merger_index);
  [[nodiscard]] Result<StreamObservations> fetch_observations(std::size_t merger_index);

  /// Has null for each merger whose latest status is an error or has another grid.
  [[nodiscard]] std::vector<MergerTransport*> list_reachable_mergers(SliceGrid grid);
  [[nodiscard]] MergerTransport& get_transport(std::size_t merger_index) {
    return *mergers_[merger_index].transport;
  }

  /// Asks the reachable mergers. One that is skipped sets `has_failure`, without a warning.
  [[nodiscard]] RevisionList fetch_revisions(std::int64_t slice_index, SliceGrid grid,
                                             SlowMergers slow_mergers = SlowMergers::kAwait);

  /// Fails unless the revision's merger serves the last byte of each of its layers. A layer of up
  /// to 256 KiB must also match its checksum.
  [[nodiscard]] Result<> check_data_sizes(std::int64_t slice_index, const StoredRevision& revision);

  /// Returns whether the merger's revision in `list` includes `manifest`, and has its data.
  [[nodiscard]] bool has_copy(std::int64_t slice_index, const RevisionList& list,
                              std::size_t merger_index, const SliceManifest& manifest);

  /// Fails the running reads and all later ones, so that every call returns soon.
  void cancel_reads();

 private:
  struct Merger {
    std::unique_ptr<MergerTransport> transport;
    bool is_own = false;
    bool has_run = true;
    Status status = make_failure("no status yet");
    std::optional<MergerRead> read;  ///< Of the status, or of the settings of `next_status`.
    std::optional<MergerStatus> next_status;
    std::optional<Result<StreamSettings>> settings;  ///< Those of `status`.
  };

  MergerSet() = default;

  template <typename Record>
  [[nodiscard]] Result<Record> fetch_record(std::size_t merger_index, std::string_view file_name);
  /// Returns the mergers for which it has started a read.
  std::vector<Merger*> start_status_reads();
  /// Returns once none of `mergers` has a read, or at `deadline`.
  void wait_for_statuses(std::span<Merger* const> mergers, SteadyTime deadline);
  /// Requires `mutex_`.
  void collect_status(Merger& merger);

  bool reads_settings_ = false;
  std::shared_ptr<ReadSignal> status_signal_ = std::make_shared<ReadSignal>();
  std::mutex mutex_;
  std::vector<Merger> mergers_;
};

/// Passes this merger's own `file` to `write_bytes`, and returns how it is damaged, or an empty
/// string. A failed read is an error, because it is no evidence of damage.
[[nodiscard]] Result<std::string> read_data_file(const FileDescriptor& file,
                                                 const std::filesystem::path& path,
                                                 const SliceData& data,
                                                 const ByteWriteFunction& write_bytes);

}  // namespace curlew
