#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bench/score/score.h"
#include "common/result.h"

namespace curlew {

inline constexpr std::string_view kDefaultResultsLocation = "curlew-results.db";

/// Covers the restart of a store's machine.
inline constexpr Duration kDefaultFinishTimeout = std::chrono::minutes{2};

/// Long enough for a reachable server to refuse a login, and short enough not to delay a live run.
inline constexpr Duration kShortOpenTimeout = std::chrono::seconds{2};

struct RecorderOptions {
  /// Each is the path of a SQLite file, or a postgresql:// URL. A majority acknowledges a batch.
  std::vector<std::string> results_locations{std::string(kDefaultResultsLocation)};
  /// Up to 100 of the characters A-Z a-z 0-9 . _ -, equal on all shards. Generated if empty.
  std::string run_id;
  std::uint32_t shard_index = 0;
  /// Holds batches until the stores acknowledge them. It must outlast a crash of the bench.
  std::filesystem::path outbox_directory = ".";
  /// Replaces `outbox_directory`. An outbox here is a second copy: it gets each batch before the
  /// stores do, and is never deleted.
  std::optional<std::filesystem::path> retained_outbox_directory;
  /// Limits the wait for the outbox or the stores to refuse the run. An fsync can take seconds.
  Duration open_timeout = std::chrono::seconds{30};
};

/// Records one shard of a run as a sequence of batches. Destroying it before finish_run() delivers
/// what it can within a few seconds, and leaves the run incomplete.
class RunRecorder {
 public:
  virtual ~RunRecorder() = default;

  [[nodiscard]] virtual const std::string& get_run_id() const = 0;

  /// Queues `tally` as the next batch. Thread-safe; never waits for a disk or the network.
  virtual void submit_batch(const Tally& tally) = 0;

  /// Records the end of this shard, waits up to `timeout` for acknowledgements and for the other
  /// shards, and scores what a new connection reads back. The score names whatever is missing.
  /// Fails if no store is readable. The wall time runs from open_run_recorder() to this call.
  [[nodiscard]] virtual Result<Score> finish_run(Duration timeout) = 0;
};

/// Fails on a malformed location, on two aliases of one store, and if no majority of the stores can
/// accept the run, as with a damaged file or a run id and shard that are already recorded. An
/// unreachable or locked store is no error: batches wait in the outbox.
[[nodiscard]] Result<std::unique_ptr<RunRecorder>> open_run_recorder(const RecorderOptions& options,
                                                                     const RunDescription& run);

/// Returns a new id such as "20270108-041953-7f3a9c".
[[nodiscard]] std::string generate_run_id();

}  // namespace curlew
