#include "stamp_source/source_transport.h"

#include <fcntl.h>

#include <deque>
#include <list>
#include <shared_mutex>

#include "stamp_source/stamp_directory.h"
#include "stamp_source/stamp_index.h"

namespace curlew {
namespace {

Result<std::optional<std::string>> read_from_directory(const std::filesystem::path& path,
                                                       const SourceRead& read) {
  // A missing directory may be an unmounted file system, so its files are not known to be gone.
  CURLEW_ASSIGN_OR_RETURN(
      const FileDescriptor directory,
      read.is_index_file ? open_file(path / kIndexDirectoryName, O_PATH | O_DIRECTORY | O_NOFOLLOW)
                         : open_file(path, O_PATH | O_DIRECTORY));
  CURLEW_ASSIGN_OR_RETURN(const FileDescriptor file, open_regular_file(directory.get(), read.name));
  if (!file.is_open()) {
    return std::nullopt;
  }
  if (read.is_index_file) {
    CURLEW_ASSIGN_OR_RETURN(const Bytes bytes, read_prefix(file, kMaxIndexFileSize + 1, read.name));
    if (bytes.size() > kMaxIndexFileSize) {
      return make_failure("the file exceeds {} bytes", kMaxIndexFileSize);
    }
    return std::string(view_as_text(bytes));
  }
  CURLEW_ASSIGN_OR_RETURN(const std::size_t size,
                          read_at_offset(file, read.offset, read.destination));
  if (size < read.destination.size()) {
    return make_input_error("the file ends before offset {}",
                            read.offset + read.destination.size());
  }
  return "";
}

class ReadLimiter : public std::enable_shared_from_this<ReadLimiter> {
 public:
  ReadLimiter(SourceReader reader, std::size_t max_count, SourceWork& work)
      : reader_(std::move(reader)), work_(work), free_count_(max_count) {}

  void submit_read(SourceRead read, SourceReadCallback callback) {
    work_.requested_ns += get_work_ns(read);
    std::unique_lock lock(mutex_);
    if (free_count_ == 0) {
      const auto position =
          read.is_index_file
              ? std::ranges::find_if(queue_,
                                     [](const auto& queued) { return !queued.first.is_index_file; })
              : queue_.end();
      queue_.emplace(position, std::move(read), std::move(callback));
      return;
    }
    --free_count_;
    lock.unlock();
    start_read(std::move(read), std::move(callback));
  }

 private:
  struct RunningRead {
    std::shared_ptr<ReadLimiter> limiter;
    SourceReadCallback callback;
    std::int64_t counted_ns = 0;

    void count_work(std::int64_t work_ns) {
      limiter->work_.finished_ns += work_ns - std::exchange(counted_ns, work_ns);
    }
  };

  static std::int64_t get_work_ns(const SourceRead& read) {
    return SourceWork::kRequestNs + std::ssize(read.destination) * SourceWork::kByteNs;
  }

  void start_read(SourceRead read, SourceReadCallback callback) {
    auto running =
        std::make_shared<RunningRead>(RunningRead{shared_from_this(), std::move(callback)});
    if (!read.is_index_file) {
      read.report_progress = [&state = *running](std::size_t size) {
        state.count_work(static_cast<std::int64_t>(size) * SourceWork::kByteNs);
      };
    }
    const std::int64_t work_ns = get_work_ns(read);
    reader_(std::move(read), [running = std::move(running), work_ns](auto result) {
      running->count_work(work_ns);
      running->limiter->start_next_read();
      running->callback(std::move(result));
    });
  }

  void start_next_read() {
    std::unique_lock lock(mutex_);
    for (; !queue_.empty(); lock.lock()) {
      auto [read, callback] = std::move(queue_.front());
      queue_.pop_front();
      lock.unlock();
      if (!read.is_abandoned()) {
        start_read(std::move(read), std::move(callback));
        return;
      }
      work_.finished_ns += get_work_ns(read);
      callback(make_failure("the read timed out"));
    }
    ++free_count_;
  }

  const SourceReader reader_;
  SourceWork& work_;
  std::mutex mutex_;
  std::size_t free_count_;
  std::list<std::pair<SourceRead, SourceReadCallback>> queue_;
};

}  // namespace

SourceReader limit_reads(SourceReader reader, std::size_t max_count, SourceWork& work) {
  return std::bind_front(&ReadLimiter::submit_read,
                         std::make_shared<ReadLimiter>(std::move(reader), max_count, work));
}

SourceReader make_http_reader(HttpClient& client, std::string base_url) {
  base_url += base_url.ends_with('/') ? "" : "/";
  return [&client, base_url](SourceRead read, SourceReadCallback callback) {
    HttpRequest request{
        .url = read.is_index_file ? fmt::format("{}{}/{}", base_url, kIndexDirectoryName, read.name)
                                  : base_url + escape_url_text(read.name),
        .deadline = std::chrono::steady_clock::now() + kMaxAbandonedReadAge,
        .max_body_size = kMaxIndexFileSize,
        .range_destination = read.destination,
        .range_offset = read.offset,
        .is_extended = std::not_fn(std::move(read.is_abandoned)),
        .report_progress = std::move(read.report_progress)};
    const int expected_status = read.is_index_file ? 200 : 206;
    client.start_request(std::move(request), [expected_status, callback = std::move(callback)](
                                                 Result<HttpResponse> response) {
      if (!response) {
        callback(tl::unexpected(std::move(response.error())));
      } else if (response->status == expected_status) {
        callback(std::move(response->body));
      } else if (response->status == 404) {
        callback(std::nullopt);
      } else if (response->status == 416) {
        callback(make_input_error("the file ends before the range: status 416"));
      } else {
        callback(make_failure("the server answered with status {}", response->status));
      }
    });
  };
}

struct DirectoryReaderPool::SharedState : std::enable_shared_from_this<SharedState> {
  struct QueuedRead {
    std::filesystem::path directory;
    SourceRead read;
    SourceReadCallback callback;
  };

  /// Needs `mutex`.
  void add_thread() {
    std::thread([self = shared_from_this()] { self->run_reads(); }).detach();
    ++thread_count;
    last_start_time = std::chrono::steady_clock::now();
  }

  void run_reads() {
    std::unique_lock lock(mutex);
    while (true) {
      condition.wait(lock, [this] { return is_closed || !queue.empty(); });
      if (is_closed) {
        return;
      }
      const QueuedRead next = std::move(queue.front());
      queue.pop_front();
      last_start_time = std::chrono::steady_clock::now();
      lock.unlock();
      auto result = read_from_directory(next.directory, next.read);
      if (const std::shared_lock callback_lock(callback_mutex); !is_closed) {
        next.callback(std::move(result));
      }
      lock.lock();
      if (thread_count > min_thread_count && queue.empty()) {
        --thread_count;
        return;
      }
    }
  }

  std::shared_mutex callback_mutex;
  std::mutex mutex;
  bool is_closed = false;  ///< Changes under both mutexes. `mutex` guards the members below.
  std::condition_variable condition;
  std::deque<QueuedRead> queue;
  std::size_t min_thread_count = 0;
  std::size_t thread_count = 0;
  SteadyTime last_start_time;
};

DirectoryReaderPool::DirectoryReaderPool(std::size_t thread_count)
    : state_(std::make_shared<SharedState>()) {
  state_->min_thread_count = thread_count;
}

DirectoryReaderPool::~DirectoryReaderPool() {
  const std::scoped_lock lock(state_->callback_mutex, state_->mutex);
  state_->is_closed = true;
  state_->queue.clear();
  state_->condition.notify_all();
}

SourceReader DirectoryReaderPool::make_reader(std::filesystem::path directory) {
  return [&state = *state_, directory = std::move(directory)](SourceRead read,
                                                              SourceReadCallback callback) {
    const std::scoped_lock lock(state.mutex);
    if (state.thread_count < state.min_thread_count) {
      state.add_thread();
    }
    state.queue.push_back({directory, std::move(read), std::move(callback)});
    state.condition.notify_one();
  };
}

void DirectoryReaderPool::replace_stalled_thread() {
  constexpr std::chrono::milliseconds kMaxWait{20};
  constexpr std::size_t kMaxAddedThreadCount = 256;
  const std::scoped_lock lock(state_->mutex);
  if (!state_->queue.empty() &&
      state_->thread_count < state_->min_thread_count + kMaxAddedThreadCount &&
      std::chrono::steady_clock::now() - state_->last_start_time > kMaxWait) {
    state_->add_thread();
  }
}

}  // namespace curlew
