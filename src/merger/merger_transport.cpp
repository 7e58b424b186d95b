#include "merger/merger_transport.h"

#include <fcntl.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <thread>

#include "merger/path_lookup.h"
#include "merger/record_codec.h"
#include "merger/slice_store.h"

namespace curlew {
namespace {

constexpr std::chrono::seconds kRecordInactivityTimeout{2};
constexpr std::chrono::seconds kRangeInactivityTimeout{4};
/// Callers wait for records, so a server that keeps sending must also reach about 1 KB/s.
constexpr std::chrono::milliseconds kMaxTimePerRecordByte{1};
constexpr std::chrono::milliseconds kReadCheckInterval{20};
constexpr std::chrono::seconds kSlowDataDuration{30};
/// Each concurrent request needs a handshake. The client starts further ones if these take long.
constexpr std::size_t kMaxActiveMergerRequestCount = 4;
constexpr std::size_t kMaxIdleMergerConnectionCount = 48;
/// Each read of a blocked file system keeps its thread.
constexpr std::size_t kMaxDirectoryThreadCount = 256;
constexpr std::size_t kMaxIdleDirectoryThreadCount = 16;
constexpr std::size_t kDirectoryReadSize = std::size_t{512} << 10;

}  // namespace

void ReadSignal::notify_waiter() {
  const std::scoped_lock lock(mutex_);
  is_notified_ = true;
  condition_.notify_one();
}

void ReadSignal::wait_for_read(SteadyTime deadline) {
  deadline = std::min(deadline, std::chrono::steady_clock::now() + kReadCheckInterval);
  std::unique_lock lock(mutex_);
  condition_.wait_until(lock, deadline, [this] { return is_notified_; });
  is_notified_ = false;
}

/// What the reads of one merger share. It outlives the transport for as long as a thread blocks.
struct MergerTransport::SharedState : std::enable_shared_from_this<SharedState> {
  /// Runs `read` on a thread that has no other read.
  [[nodiscard]] Result<> submit_read(std::shared_ptr<MergerRead::State> read);
  void run_reads();

  std::atomic<bool> is_cancelled = false;
  std::atomic<std::size_t> record_read_count = 0;
  std::mutex mutex;  ///< Guards the members below.
  std::condition_variable condition;
  std::deque<std::shared_ptr<MergerRead::State>> queue;
  std::size_t thread_count = 0;
  std::size_t idle_thread_count = 0;  ///< Less the length of `queue`.
};

struct MergerRead::State {
  [[nodiscard]] bool is_record() const { return buffer == nullptr; }

  [[nodiscard]] bool is_needed() const { return !is_abandoned && !merger->is_cancelled; }

  [[nodiscard]] SteadyTime get_deadline() const {
    if (!is_record()) {
      return activity_time.load() + kRangeInactivityTimeout;
    }
    const auto byte_count = static_cast<std::int64_t>(received_size.load());
    return std::min(activity_time.load(), start_time + byte_count * kMaxTimePerRecordByte) +
           kRecordInactivityTimeout;
  }

  void report_progress(std::size_t byte_count) {
    activity_time = std::chrono::steady_clock::now();
    received_size = byte_count;
  }

  void finish_read(Contents result) {
    contents = std::move(result);
    end_time = std::chrono::steady_clock::now();
    is_done = true;
    signal->notify_waiter();
  }

  void abandon_read() {
    if (!is_abandoned.exchange(true) && is_record()) {
      --merger->record_read_count;
    }
  }

  [[nodiscard]] Contents convert_response(Result<HttpResponse> response) const {
    if (!response) {
      return make_failure("{}: {}", name, response.error().message);
    }
    if (response->status == 404) {
      return std::nullopt;
    }
    if (response->status != (is_record() ? 200 : 206)) {
      return make_failure("{}: HTTP status {}", name, response->status);
    }
    return std::move(response->body);
  }

  [[nodiscard]] Contents read_path() {
    wait_for_path_lookup(name);
    const FileDescriptor file(::open(name.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.is_open()) {
      return errno == ENOENT ? Contents(std::nullopt) : make_errno_failure("cannot open {}", name);
    }
    if (is_record()) {
      CURLEW_ASSIGN_OR_RETURN(const Bytes bytes, read_prefix(file, kMaxStreamRecordSize, name));
      return std::string(view_as_text(bytes));
    }
    for (std::size_t position = 0; position < size; report_progress(position)) {
      if (!is_needed()) {
        return make_failure("{}: the read was cancelled", name);
      }
      const std::span bytes(&buffer[static_cast<std::ptrdiff_t>(position)],
                            std::min(size - position, kDirectoryReadSize));
      CURLEW_RETURN_IF_ERROR(read_exactly(file, offset + position, bytes, name));
      position += bytes.size();
    }
    return "";
  }

  // These are constant once the read has started.
  std::string name;
  std::uint64_t offset = 0;
  std::size_t size = 0;
  ReadBuffer buffer;
  std::shared_ptr<ReadSignal> signal;
  std::shared_ptr<MergerTransport::SharedState> merger;
  SteadyTime start_time = std::chrono::steady_clock::now();

  std::atomic<SteadyTime> activity_time{start_time};
  std::atomic<std::size_t> received_size = 0;
  std::atomic<bool> is_abandoned = false;
  std::atomic<bool> is_done = false;  ///< Publishes the members below.
  Contents contents;
  SteadyTime end_time;
};

Result<> MergerTransport::SharedState::submit_read(std::shared_ptr<MergerRead::State> read) {
  const std::scoped_lock lock(mutex);
  if (is_cancelled) {
    return make_failure("{}: the read was cancelled", read->name);
  }
  if (idle_thread_count > 0) {
    --idle_thread_count;
  } else if (thread_count < kMaxDirectoryThreadCount) {
    std::thread([self = shared_from_this()] { self->run_reads(); }).detach();
    ++thread_count;
  } else {
    return make_failure("{}: {} reads of the directory are blocked", read->name, thread_count);
  }
  queue.push_back(std::move(read));
  condition.notify_one();
  return {};
}

void MergerTransport::SharedState::run_reads() {
  sigset_t signals;
  ::sigfillset(&signals);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::unique_lock lock(mutex);
  while (true) {
    condition.wait(lock, [this] { return is_cancelled || !queue.empty(); });
    if (is_cancelled) {
      return;
    }
    const std::shared_ptr<MergerRead::State> read = std::move(queue.front());
    queue.pop_front();
    lock.unlock();
    read->finish_read(read->read_path());
    lock.lock();
    if (idle_thread_count == kMaxIdleDirectoryThreadCount) {
      --thread_count;
      return;
    }
    ++idle_thread_count;
  }
}

MergerRead& MergerRead::operator=(MergerRead&& other) noexcept {
  std::swap(state_, other.state_);
  std::swap(contents_, other.contents_);
  return *this;
}

MergerRead::~MergerRead() {
  if (state_) {
    state_->abandon_read();
  }
}

bool MergerRead::has_finished() {
  if (contents_) {
    return true;
  }
  if (state_->is_done) {
    contents_ = std::move(state_->contents);
  } else if (!state_->is_needed()) {
    contents_ = make_failure("{}: the read was cancelled", state_->name);
  } else if (std::chrono::steady_clock::now() > state_->get_deadline()) {
    contents_ = make_failure("{}: the read timed out after {} bytes", state_->name,
                             state_->received_size.load());
  } else {
    return false;
  }
  state_->abandon_read();
  return true;
}

const std::string& MergerRead::get_name() const { return state_->name; }

std::chrono::steady_clock::duration MergerRead::get_duration() const {
  return (state_->is_done ? state_->end_time : std::chrono::steady_clock::now()) -
         state_->start_time;
}

std::span<const std::byte> MergerRead::get_received_bytes() const {
  return {state_->buffer.get(), state_->received_size};
}

const ReadBuffer& MergerRead::get_buffer() const { return state_->buffer; }

Result<std::unique_ptr<MergerTransport>> MergerTransport::create(
    std::string location, const HttpCredentials& credentials) {
  std::unique_ptr<MergerTransport> transport(new MergerTransport);
  transport->state_ = std::make_shared<SharedState>();
  if (location.find("://") != std::string::npos) {
    CURLEW_RETURN_IF_ERROR(check_http_url(location, credentials));
    CURLEW_ASSIGN_OR_RETURN(transport->client_,
                            HttpClient::create(credentials, kMaxActiveMergerRequestCount,
                                               kMaxIdleMergerConnectionCount));
  }
  transport->location_ = std::move(location);
  return transport;
}

MergerTransport::~MergerTransport() { cancel_reads(); }

void MergerTransport::cancel_reads() {
  const std::scoped_lock lock(state_->mutex);
  state_->is_cancelled = true;
  state_->queue.clear();
  state_->condition.notify_all();
}

MergerRead MergerTransport::start_record_read(std::string_view name,
                                              std::shared_ptr<ReadSignal> signal) {
  auto read = std::make_shared<MergerRead::State>();
  read->name = location_ + std::string(name);
  read->signal = std::move(signal);
  ++state_->record_read_count;
  return start_read(std::move(read));
}

MergerRead MergerTransport::start_range_read(std::string_view name, std::uint64_t offset,
                                             std::size_t size, ReadBuffer buffer,
                                             std::shared_ptr<ReadSignal> signal) {
  auto read = std::make_shared<MergerRead::State>();
  read->name = location_ + std::string(name);
  read->offset = offset;
  read->size = size;
  read->buffer = std::move(buffer);
  read->signal = std::move(signal);
  return start_read(std::move(read));
}

MergerRead MergerTransport::start_read(std::shared_ptr<MergerRead::State> read) {
  read->merger = state_;
  if (!is_remote()) {
    if (Result<> result = state_->submit_read(read); !result) {
      read->finish_read(tl::unexpected(std::move(result.error())));
    }
    return MergerRead(std::move(read));
  }
  client_->start_request(
      {.url = read->name,
       .deadline = read->start_time,
       .max_body_size = kMaxStreamRecordSize,
       .range_destination = {read->buffer.get(), read->size},
       .range_offset = read->offset,
       .is_extended =
           [read] {
             return read->is_needed() && std::chrono::steady_clock::now() <= read->get_deadline();
           },
       .report_progress = std::bind_front(&MergerRead::State::report_progress, read)},
      [read](Result<HttpResponse> response) {
        read->finish_read(read->convert_response(std::move(response)));
      });
  return MergerRead(std::move(read));
}

std::size_t MergerTransport::count_record_reads() const { return state_->record_read_count; }

bool MergerTransport::has_slow_data() const {
  return std::chrono::steady_clock::now() < slow_data_end_time_.load();
}

void MergerTransport::report_slow_data() {
  slow_data_end_time_ = std::chrono::steady_clock::now() + kSlowDataDuration;
}

}  // namespace curlew
