#include "curlew/clock.h"

#include <array>
#include <cerrno>
#include <cstdlib>
#include <new>
#include <utility>

#include "client/batch_conversion.h"
#include "client/cancellation_deferral.h"
#include "client/counter_source.h"
#include "client/page_attachment.h"
#include "client/runtime_directory_registry.h"
#include "client/time_namespace.h"

namespace curlew {
namespace {

// How often an unsynchronized reader looks for the page file. A look costs a few microseconds.
constexpr std::int64_t kRetryIntervalNs = 2'000'000;

/// Is even, so it equals neither a computed key nor the 0 of a page under reset.
constexpr std::uint64_t kUnmatchableKey = 2;

constexpr ClockPage kBlankPage{};
/// Its only segment starts after every counter value, so each converts to kTooOld.
constexpr ClockPage kExpiredPage{.segments = {Segment{.start_counter = INT64_MAX}}};

std::uint32_t compute_page_id(const ReadOnlyMapping& mapping) {
  constexpr std::uint64_t kHashMultiplier = 0x9e37'79b9'7f4a'7c15;
  const auto& [device, inode] = mapping.file;
  const std::uint64_t hash = (device * kHashMultiplier + inode) * kHashMultiplier;
  return static_cast<std::uint32_t>((hash + mapping.generation) * kHashMultiplier >> 32);
}

bool is_usable(const PageAttachment* attachment) {
  return attachment != nullptr &&
         SharedMemory::load(attachment->get_page().counter_key) == attachment->counter_key;
}

}  // namespace

[[gnu::tls_model("initial-exec")]] __thread LastRead thread_last_read;
/// The counter sends a thread's first read to read().
[[gnu::tls_model("initial-exec")]] __thread LastAnswer thread_last_answer = {.counter = UINT64_MAX};

/// A lock-free list of attachments, the current one first.
class __attribute__((visibility("hidden"))) Clock::Attachments : public PageIdentity {
 public:
  explicit Attachments(const std::filesystem::path& directory) {
    std::error_code error;
    runtime_directory =
        register_runtime_directory(std::filesystem::current_path(error) / directory);
    page_path_ = *runtime_directory / kClockPageFileName;
  }
  ~Attachments() { delete get_current(); }

  /// Returns the instance that all moved-from clocks share. It has no path, so it never attaches.
  static Attachments* get_empty_instance() noexcept {
    alignas(Attachments) static std::array<std::byte, sizeof(Attachments)> storage;
    static auto* const instance = new (storage.data()) Attachments;
    return instance;
  }

  [[nodiscard]] const PageAttachment* get_current() const { return current_.load(); }

  /// Returns the current attachment, or nullptr if its page is defined on another counter. Later
  /// loads follow the caller's counter reads.
  [[nodiscard]] const PageAttachment* get_usable() const {
#if defined(__x86_64__)
    __builtin_ia32_lfence();
#endif
    const PageAttachment* current = get_current();
    return is_usable(current) ? current : nullptr;
  }

  /// As get_usable(), but returns a page without answers instead of an orphaned or disrupted one.
  [[nodiscard]] const ClockPage& get_usable_page(
      std::optional<std::uint64_t> max_counter = std::nullopt) const {
    const PageAttachment* current = get_usable();
    if (current == nullptr) {
      return kBlankPage;
    }
    const std::optional<EvidenceLimit> limit = current->find_evidence_limit(max_counter);
    if (!limit) [[likely]] {
      return current->get_page();
    }
    return limit->max_evidence == TimeEvidence::kNone ? kBlankPage : kExpiredPage;
  }

  [[nodiscard]] RecordedSpan find_recorded_span(std::uint64_t counter) const {
    const PageAttachment* current = get_usable();
    return current != nullptr ? curlew::find_recorded_span(current->get_page(), counter,
                                                           current->find_evidence_limit())
                              : curlew::find_recorded_span(kBlankPage, counter);
  }

  /// Returns `convert()`. If that lacks an answer, or the page its VMClock, it looks for the page
  /// file again, and repeats the call if this or another thread has attached one.
  auto convert_with_retry(const Clock& clock, const auto& convert, const auto& has_answer) const {
    const PageAttachment* current = get_current();
    auto result = convert();
    if ((!has_answer(result) || (current != nullptr && current->lacks_vmclock())) &&
        (clock.retry_attachment() || get_current() != current)) [[unlikely]] {
      result = convert();
    }
    return result;
  }

  /// Only a finished attempt starts the retry interval, so no thread goes without a page that
  /// another is still attaching.
  [[nodiscard]] bool is_retry_due() const {
    // Entering a time namespace can move CLOCK_MONOTONIC backward.
    return std::abs(read_posix_clock_ns(CLOCK_MONOTONIC) - last_retry_ns_) >= kRetryIntervalNs;
  }
  void record_retry(std::int64_t start_ns) { last_retry_ns_ = start_ns; }

  PageState attach_page() {
    ReadOnlyMapping mapping = map_read_only(page_path_);
    if (mapping.error_number != 0) {
      return mapping.error_number == ENOENT ? PageState::kMissing : PageState::kUnreadable;
    }
    const auto* page = static_cast<const ClockPage*>(mapping.address.get());
    if (mapping.byte_count < sizeof(ClockPage) ||
        SharedMemory::load(page->magic) != kClockPageMagic ||
        SharedMemory::load(page->version) != kClockPageVersion) {
      return PageState::kInvalid;
    }
    const PageAttachment* current = get_current();
    const bool is_same_file = is_usable(current) && current->mapping.file == mapping.file;
    const std::string vmclock_path = read_vmclock_path(*page);
    if (is_same_file && current->vmclock_path == vmclock_path) {
      return PageState::kAttached;
    }
    const std::uint64_t counter_key = SharedMemory::load(page->counter_key);
    const CounterKind kind = SharedMemory::load(page->counter_kind);
    auto counter = CounterSource::open_counter(kind, *runtime_directory);
    if (!counter) {
      return PageState::kUnreadable;
    }
    // A writer locks a page only after it has replaced the contents of an earlier boot.
    const bool is_live = mapping.writer_lock == WriterLock::kHeld && counter_key != 0 &&
                         kind != CounterKind::kExternal;
    if (counter_key != counter->get_key() && !is_live) {
      return counter->has_boot_id() ? PageState::kOtherBoot : PageState::kUnreadable;
    }
    // A copy of a running daemon's page names that writer, but is not ordered with its answers.
    if (mapping.writer_lock == WriterLock::kAbsent && SharedMemory::load(page->writer_state) != 0 &&
        !has_writer_exited(*page)) {
      return is_usable(current) ? PageState::kAttached : PageState::kInvalid;
    }
    PageLocation location(page_path_, mapping.file);
    SharedAnswer& shared_answer = SharedAnswer::get_instance(compute_page_id(mapping), counter_key);
    std::unique_ptr<PageAttachment> successor(new PageAttachment{
        page_path_, std::move(mapping), std::move(*counter), counter_key, kind == CounterKind::kTsc,
        vmclock_path, vmclock_path.empty() ? nullptr : map_disruption_marker(vmclock_path),
        std::move(location), &shared_answer});
    if (is_usable(current) && !is_same_file && !current->is_safe_successor(*successor)) {
      return PageState::kAttached;
    }
    PageAttachment* const attachment = successor.release();
    attachment->predecessor.reset(current_.exchange(attachment));
    return PageState::kAttached;
  }

  /// Returns whether it has taken the attachment of `other`, in the place of a missing or unusable
  /// page, or of the same page without its VMClock device.
  bool adopt_page(const Attachments& other) {
    const PageAttachment* source = other.get_current();
    const PageAttachment* current = get_current();
    if (!is_usable(source) ||
        (is_usable(current) && (current->mapping.file != source->mapping.file ||
                                current->disruption_marker || !source->disruption_marker))) {
      return false;
    }
    auto* const attachment = new PageAttachment{
        page_path_,           source->mapping,      source->counter,           source->counter_key,
        source->is_tsc,       source->vmclock_path, source->disruption_marker, source->location,
        source->shared_answer};
    attachment->predecessor.reset(current_.exchange(attachment));
    return true;
  }

 private:
  Attachments() = default;

  std::filesystem::path page_path_;
  std::atomic<const PageAttachment*> current_ = nullptr;
  std::atomic<std::int64_t> last_retry_ns_ = 0;
};

Clock::Clock(const std::filesystem::path& runtime_directory)
    : page_(&kBlankPage), negated_tsc_key_(kUnmatchableKey) {
  auto attachments = std::make_unique<Attachments>(runtime_directory);
  attachments_ = attachments.get();
  attach_page();
  std::ignore = attachments.release();
}

Clock::Clock(Clock&& other) noexcept
    : page_(&kBlankPage),
      negated_tsc_key_(kUnmatchableKey),
      attachments_(Attachments::get_empty_instance()) {
  *this = std::move(other);
}

Clock& Clock::operator=(Clock&& other) noexcept {
  page_ = other.page_.exchange(page_);
  negated_tsc_key_ = other.negated_tsc_key_.exchange(negated_tsc_key_);
  std::swap(attachments_, other.attachments_);
  return *this;
}

Clock::~Clock() {
  if (attachments_ != Attachments::get_empty_instance()) {
    delete static_cast<Attachments*>(attachments_);
  }
}

Clock::Attachments& Clock::get_attachments() const noexcept {
  return static_cast<Attachments&>(*attachments_);
}

PageState Clock::attach_page() const {
  const CancellationDeferral deferral;
  // Later reads then need no system call for the offsets of the time namespace.
  refresh_suspended_ns();
  const PageState state = get_attachments().attach_page();
  store_current_page();
  return state;
}

void Clock::adopt_page(const Clock& other) const {
  if (get_attachments().adopt_page(other.get_attachments())) {
    store_current_page();
  }
}

void Clock::store_current_page() const noexcept {
  // Repeats if another thread attached meanwhile, so that the last store is the current page.
  for (const PageAttachment* stored = nullptr; stored != get_attachments().get_current();) {
    stored = get_attachments().get_current();
    get_attachments().page_id = compute_page_id(stored->mapping);
    get_attachments().disruption_marker = stored->get_marker_address();
    page_ = &stored->get_page();
    negated_tsc_key_ = stored->is_tsc ? 0 - stored->counter_key : kUnmatchableKey;
  }
}

bool Clock::retry_attachment() const noexcept {
  // A signal handler may read the clock during the attempt, which allocates.
  [[gnu::tls_model("initial-exec")]] static constinit thread_local bool is_retrying = false;
  if (!get_attachments().is_retry_due() || std::exchange(is_retrying, true)) {
    return false;
  }
  const std::int64_t start_ns = read_posix_clock_ns(CLOCK_MONOTONIC);
  bool is_attached = false;
  try {
    is_attached = attach_page() == PageState::kAttached;
  } catch (const std::bad_alloc&) {
    is_attached = false;
  }
  get_attachments().record_retry(start_ns);
  is_retrying = false;
  return is_attached;
}

Reading Clock::read() const noexcept {
  SharedAnswer::Snapshot shared_answer;
  const auto read_attachment = [&shared_answer](const PageAttachment* attachment) {
    if (attachment == nullptr) {
      return Reading{};
    }
    shared_answer = attachment->shared_answer->load_snapshot();
    return attachment->read_time();
  };
  // A signal handler may read the clock between the counter read and the comparison with it.
  const LastAnswer last_answer = thread_last_answer;
  const PageAttachment* current = get_attachments().get_current();
  Reading reading = read_attachment(current);
  if (!reading.has_time() || current->is_orphaned_at(reading.counter) || current->lacks_vmclock())
      [[unlikely]] {
    retry_attachment();
    current = get_attachments().get_current();
    reading = read_attachment(current);
    if (reading.has_time() && current->is_orphaned_at(reading.counter)) {
      reading = {.counter = reading.counter};
    }
  }
  if (reading.has_time()) {
    if ((reading.counter < last_answer.counter && reading.time_ns < last_answer.time_ns &&
         current->counter_key == last_answer.counter_key) ||
        shared_answer.is_after(reading)) [[unlikely]] {
      // The counter jumped backward. A later segment may be behind the old one at the same counter
      // value, so only the time ends the wait.
      thread_last_answer.counter = UINT64_MAX;
      reading = {.counter = reading.counter};
    } else {
      record_answer({current->counter_key, reading.counter, reading.time_ns});
      current->shared_answer->record_answer(shared_answer, reading);
    }
  }
  record_thread_runtime_directory(get_runtime_directory());
  record_page();
  record_stamp({reading.time_ns, reading.earliest_ns, reading.latest_ns});
  return reading;
}

std::uint64_t Clock::read_counter() const noexcept {
  const PageAttachment* current = get_attachments().get_current();
  if (!is_usable(current)) [[unlikely]] {
    retry_attachment();
    current = get_attachments().get_current();
  }
  return is_usable(current) ? current->counter.read_ticks() : 0;
}

std::optional<CounterKind> Clock::get_counter_kind() const noexcept {
  const PageAttachment* current = get_attachments().get_current();
  return is_usable(current) ? std::optional{SharedMemory::load(current->get_page().counter_kind)}
                            : std::nullopt;
}

Reading Clock::convert_counter(std::uint64_t counter) const noexcept {
  const auto convert = [&] {
    return convert_past_counter(get_attachments().get_usable_page(counter), counter);
  };
  return get_attachments().convert_with_retry(
      *this, convert, [](const Reading& reading) { return reading.has_time(); });
}

RecordedSpan Clock::find_recorded_span(std::uint64_t counter) const noexcept {
  const auto find_span = [&] { return get_attachments().find_recorded_span(counter); };
  return get_attachments().convert_with_retry(
      *this, find_span,
      [counter](const RecordedSpan& span) { return span.evaluate_counter(counter).has_answer(); });
}

std::size_t Clock::convert_counters(std::span<const std::uint64_t> counters,
                                    std::span<Stamp> stamps,
                                    std::span<ClockStatus> statuses) const noexcept {
  const auto convert = [&] {
    return convert_past_counters(get_attachments().get_usable_page(), counters, stamps.data(),
                                 statuses.data());
  };
  return get_attachments().convert_with_retry(
      *this, convert, [](std::size_t unanswered_count) { return unanswered_count == 0; });
}

}  // namespace curlew
