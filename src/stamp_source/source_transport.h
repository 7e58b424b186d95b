#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "common/result.h"
#include "platform/http/http_client.h"
#include "stamp_source/call_deadline.h"

namespace curlew {

/// Returns true once nobody waits for a read. Thread-safe.
using AbandonmentCheck = std::function<bool()>;

/// An abandoned read is not started. If it has started, it continues up to this age, because ending
/// it closes its connection, and a new handshake costs as much as 50 requests.
inline constexpr std::chrono::seconds kMaxAbandonedReadAge{10};

struct SourceRead {
  std::string name;
  bool is_index_file = false;  ///< Asks for a whole file of the index directory.
  std::uint64_t offset = 0;
  std::span<std::byte> destination;  ///< Of a stamp file's range. It must outlive the callback.
  AbandonmentCheck is_abandoned;
  std::function<void(std::size_t)> report_progress;  ///< As in HttpRequest.
};

/// Gets an index file's contents, an empty string for a range, or std::nullopt for a missing file.
using SourceReadCallback = std::function<void(Result<std::optional<std::string>>)>;

/// Starts a read from one source, without blocking. Thread-safe. The callback runs on another
/// thread, but possibly never for a stalled file system.
using SourceReader = std::function<void(SourceRead, SourceReadCallback)>;

/// `client` must outlive the result.
[[nodiscard]] SourceReader make_http_reader(HttpClient& client, std::string base_url);

/// Returns a reader that passes up to `max_count` reads at once to `reader`, and queues the others,
/// with index files before ranges. It adds all of them to `work`, which must outlive the reads.
[[nodiscard]] SourceReader limit_reads(SourceReader reader, std::size_t max_count,
                                       SourceWork& work);

/// Reads directories on its threads.
class DirectoryReaderPool {
 public:
  explicit DirectoryReaderPool(std::size_t thread_count);
  DirectoryReaderPool(const DirectoryReaderPool&) = delete;
  DirectoryReaderPool& operator=(const DirectoryReaderPool&) = delete;
  /// No callback runs afterwards. It does not wait for a stalled read.
  ~DirectoryReaderPool();

  [[nodiscard]] SourceReader make_reader(std::filesystem::path directory);

  /// Adds a thread if reads are queued and none has begun lately, as behind a stalled file system.
  void replace_stalled_thread();

 private:
  struct SharedState;

  std::shared_ptr<SharedState> state_;
};

}  // namespace curlew
