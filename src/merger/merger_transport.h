#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "common/byte_stream.h"
#include "platform/http/http_client.h"
#include "platform/worker.h"

// Invariant: starting or examining a read of a merger's directory never blocks, and each merger has
// its own connections and threads. A read fails once it has been inactive for its timeout.

namespace curlew {

/// Wakes one thread when any of its reads has finished. Thread-safe.
class ReadSignal {
 public:
  void notify_waiter();
  /// Returns after a notification since the last call, or at `deadline`. It also returns after a
  /// few milliseconds, because a timeout or a cancellation has no notification.
  void wait_for_read(SteadyTime deadline = SteadyTime::max());

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  bool is_notified_ = false;
};

/// A read that is abandoned keeps its buffer until its thread has returned.
using ReadBuffer = std::shared_ptr<std::byte[]>;  // NOLINT(*-avoid-c-arrays)

/// A read of a whole small file, or of a range. Destruction cancels it. Not thread-safe.
class MergerRead {
 public:
  struct State;
  /// A small file's contents, an empty string for a range, or std::nullopt for a missing file.
  using Contents = Result<std::optional<std::string>>;

  explicit MergerRead(std::shared_ptr<State> state) : state_(std::move(state)) {}
  MergerRead(MergerRead&&) noexcept = default;
  MergerRead& operator=(MergerRead&& other) noexcept;
  ~MergerRead();

  /// Returns true once the read has a result, which a timeout also gives it.
  [[nodiscard]] bool has_finished();
  /// Requires has_finished(). An error starts with get_name().
  [[nodiscard]] Contents& get_contents() { return *contents_; }

  [[nodiscard]] const std::string& get_name() const;
  /// Returns the time from the start until the result, or else until now.
  [[nodiscard]] std::chrono::steady_clock::duration get_duration() const;
  /// Returns the start of the range, as far as it has arrived. It is valid even after a failure.
  [[nodiscard]] std::span<const std::byte> get_received_bytes() const;
  [[nodiscard]] const ReadBuffer& get_buffer() const;

 private:
  std::shared_ptr<State> state_;
  std::optional<Contents> contents_;
};

/// Reads the output directory of one merger. Thread-safe.
class MergerTransport {
 public:
  /// A merger that takes longer for a manifest is slow.
  static constexpr std::chrono::milliseconds kMaxResponseTime{500};

  /// `location` is a URL or a path, and ends with a slash.
  [[nodiscard]] static Result<std::unique_ptr<MergerTransport>> create(
      std::string location, const HttpCredentials& credentials);
  MergerTransport(const MergerTransport&) = delete;
  MergerTransport& operator=(const MergerTransport&) = delete;
  /// Does not wait for a thread that a file system blocks.
  ~MergerTransport();

  [[nodiscard]] MergerRead start_record_read(std::string_view name,
                                             std::shared_ptr<ReadSignal> signal);
  /// Reads exactly `size` bytes into `buffer`.
  [[nodiscard]] MergerRead start_range_read(std::string_view name, std::uint64_t offset,
                                            std::size_t size, ReadBuffer buffer,
                                            std::shared_ptr<ReadSignal> signal);
  /// Fails the running reads and all later ones.
  void cancel_reads();

  [[nodiscard]] const std::string& get_location() const { return location_; }
  [[nodiscard]] bool is_remote() const { return client_ != nullptr; }
  /// Returns when a read last waited for the first lookup of the server's name.
  [[nodiscard]] SteadyTime get_lookup_wait_time() const {
    return is_remote() ? client_->get_lookup_wait_time() : SteadyTime{};
  }
  /// Counts the reads of small files that are neither finished nor destroyed.
  [[nodiscard]] std::size_t count_record_reads() const;

  /// Whether its last manifest took more than `kMaxResponseTime`.
  [[nodiscard]] bool is_slow() const { return is_slow_; }
  void set_slow(bool is_slow) { is_slow_ = is_slow; }
  /// Whether another merger has recently delivered the same data sooner.
  [[nodiscard]] bool has_slow_data() const;
  void report_slow_data();

  struct SharedState;

 private:
  MergerTransport() = default;

  [[nodiscard]] MergerRead start_read(std::shared_ptr<MergerRead::State> read);

  std::string location_;
  std::atomic<bool> is_slow_ = false;
  std::atomic<SteadyTime> slow_data_end_time_{SteadyTime{}};
  std::shared_ptr<SharedState> state_;
  std::unique_ptr<HttpClient> client_;  ///< Null for a path.
};

}  // namespace curlew
