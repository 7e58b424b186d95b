#include "merger/slice_copier.h"

#include <algorithm>
#include <thread>

#include "merger/range_download.h"

namespace curlew {
namespace {

/// The copy of a smaller output takes about as long as a request.
constexpr std::uint64_t kMinStreamedSize = std::uint64_t{4} << 20;
constexpr std::size_t kMaxPartialCopyCount = 16;
constexpr std::chrono::seconds kMaxUnusedCopyAge{60};
/// A copy is slow if it has received less than 1 MB for each second beyond the first two.
constexpr std::chrono::seconds kSlowCopyDelay{2};
constexpr std::chrono::microseconds kMaxTimePerCopiedByte{1};
constexpr std::ptrdiff_t kMaxSlowCopyCount = 3;

}  // namespace

void RunningOutputs::set_output(std::int64_t slice_index, const SliceData& data) {
  const std::scoped_lock lock(mutex_);
  outputs_[slice_index] = data;
}

void RunningOutputs::remove_output(std::int64_t slice_index) {
  const std::scoped_lock lock(mutex_);
  outputs_.erase(slice_index);
}

void RunningOutputs::describe_outputs(std::span<RunningSlice> slices) {
  const std::scoped_lock lock(mutex_);
  for (RunningSlice& slice : slices) {
    if (const auto output = outputs_.find(slice.slice_index); output != outputs_.end()) {
      slice.data_id = output->second.id;
      slice.data_size = output->second.size;
    }
  }
}

/// The start of one data file.
class SliceCopier::PartialCopy {
 public:
  explicit PartialCopy(const SliceStore& store) : store_(store) {}

  /// Follows the file `name` on a thread, up to the last set_available_size().
  void start_streaming(MergerTransport& merger, std::string name) {
    thread_ = std::jthread([this, &merger, name = std::move(name)](const std::stop_token& token) {
      while (const std::optional<std::uint64_t> end_offset = wait_for_bytes(token)) {
        const Result<std::string> problem =
            append_range({{&merger}, name, get_size(), *end_offset, token}, nullptr);
        if (!problem) {
          file_.reset();  // The job repeats the write, and reports its error.
        }
        if (!problem || !problem->empty()) {
          return;
        }
      }
    });
  }

  void set_available_size(std::uint64_t size) {
    const std::scoped_lock lock(mutex_);
    available_size_ = size;
    condition_.notify_one();
  }

  /// Returns why the file is not yet equal to `data`, or an empty string.
  Result<std::string> complete_copy(MergerTransport& merger, const std::string& name,
                                    const SliceData& data, std::atomic<std::uint64_t>& byte_count) {
    thread_ = {};
    // The earlier bytes may be from another merger, or from a file that was not yet synced.
    for (bool has_earlier_bytes = true; has_earlier_bytes; file_.reset()) {
      has_earlier_bytes = get_size() != 0;
      CURLEW_ASSIGN_OR_RETURN(std::string problem,
                              append_range({{&merger}, name, get_size(), data.size}, &byte_count));
      if (!problem.empty() ||
          (get_size() == data.size && file_->get_data().checksum == data.checksum)) {
        return problem;
      }
    }
    return merger.get_location() + name + " has a wrong checksum";
  }

  [[nodiscard]] std::uint64_t get_size() const { return file_ ? file_->get_data().size : 0; }
  [[nodiscard]] std::optional<TemporaryData> take_file() { return std::move(file_); }

  SteadyTime use_time;  ///< SliceCopier::mutex_ guards it.

 private:
  /// Returns std::nullopt after a stop request.
  std::optional<std::uint64_t> wait_for_bytes(const std::stop_token& token) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, token, [this] { return available_size_ > get_size(); });
    return token.stop_requested() ? std::nullopt : std::optional(available_size_);
  }

  Result<std::string> append_range(const DownloadRequest& request,
                                   std::atomic<std::uint64_t>* byte_count) {
    if (!file_) {
      CURLEW_ASSIGN_OR_RETURN(TemporaryData file, store_.create_temporary_data());
      file_.emplace(std::move(file));
    }
    return download_range(request, [this, byte_count](stamp_format::Bytes bytes) {
      Result<> result = file_->append_bytes(bytes);
      file_->start_writeback();
      if (byte_count != nullptr) {
        *byte_count += bytes.size();
      }
      return result;
    });
  }

  const SliceStore& store_;
  std::optional<TemporaryData> file_;  ///< `thread_` owns it while it runs.
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::uint64_t available_size_ = 0;
  std::jthread thread_;
};

SliceCopier::SliceCopier() = default;
SliceCopier::~SliceCopier() = default;

void SliceCopier::observe_outputs(MergerTransport& merger, const SliceStore& store,
                                  std::span<const RunningSlice> slices) {
  const SteadyTime now = std::chrono::steady_clock::now();
  std::vector<std::unique_ptr<PartialCopy>> unused_copies;  // They are removed without the lock.
  const std::scoped_lock lock(mutex_);
  for (auto copy = partial_copies_.begin(); copy != partial_copies_.end();) {
    if (now - copy->second->use_time > kMaxUnusedCopyAge) {
      unused_copies.push_back(std::move(partial_copies_.extract(copy++).mapped()));
    } else {
      ++copy;
    }
  }
  for (const RunningSlice& slice : slices) {
    auto copy = partial_copies_.find(slice.data_id);
    if (copy == partial_copies_.end()) {
      if (slice.data_size < kMinStreamedSize || partial_copies_.size() >= kMaxPartialCopyCount) {
        continue;
      }
      copy = partial_copies_.emplace(slice.data_id, std::make_unique<PartialCopy>(store)).first;
      copy->second->start_streaming(merger, fmt::format(".temporary/{:016x}", slice.data_id));
    }
    copy->second->set_available_size(slice.data_size);
    copy->second->use_time = now;
  }
}

bool SliceCopier::has_slow_copies(const MergerTransport& merger) const {
  const SteadyTime now = std::chrono::steady_clock::now();
  return std::ranges::count_if(running_copies_, [&](const RunningCopy& copy) {
           const auto byte_count = static_cast<std::int64_t>(copy.byte_count.load());
           return copy.merger == &merger &&
                  now - copy.start_time > kSlowCopyDelay + byte_count * kMaxTimePerCopiedByte;
         }) >= kMaxSlowCopyCount;
}

Result<std::optional<TemporaryData>> SliceCopier::copy_data(MergerTransport& merger,
                                                            const SliceStore& store,
                                                            std::int64_t slice_index,
                                                            const SliceData& data,
                                                            std::string& problem) {
  const std::string name = get_data_name(slice_index, data);
  std::unique_lock lock(mutex_);
  // One slow peer must not take every job, and so delay the copies from the others.
  if (has_slow_copies(merger)) {
    problem = fmt::format("{}{} waits for {} slow copies from that merger", merger.get_location(),
                          name, kMaxSlowCopyCount);
    return std::nullopt;
  }
  auto partial = partial_copies_.extract(data.id);
  auto copy = partial ? std::move(partial.mapped()) : std::make_unique<PartialCopy>(store);
  const auto running = running_copies_.emplace(running_copies_.end(), &merger);
  lock.unlock();
  Result<std::string> result = copy->complete_copy(merger, name, data, running->byte_count);
  lock.lock();
  running_copies_.erase(running);
  CURLEW_ASSIGN_OR_RETURN(problem, std::move(result));
  if (problem.empty()) {
    return copy->take_file();
  }
  if (copy->get_size() != 0 && partial_copies_.size() < kMaxPartialCopyCount) {
    copy->use_time = std::chrono::steady_clock::now();
    partial_copies_.try_emplace(data.id, std::move(copy));
  }
  lock.unlock();
  return std::nullopt;
}

}  // namespace curlew
