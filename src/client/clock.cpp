#include "curlew/clock.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <new>
#include <utility>

#include "client/batch_conversion.h"
#include "client/cancellation_deferral.h"
#include "client/counter_source.h"
#include "client/page_reader.h"
#include "client/read_only_mapping.h"
#include "client/recorded_span.h"
#include "client/runtime_directory_registry.h"
#include "client/segment_builder.h"
#include "client/vmclock.h"

namespace curlew {
namespace {

// How often an unsynchronized reader looks for the page file. A look costs a few microseconds.
constexpr std::int64_t kRetryIntervalNs = 2'000'000;

/// Is even, so it equals neither a computed key nor the 0 of a page under reset.
constexpr std::uint64_t kUnmatchableKey = 2;

constexpr ClockPage kBlankPage{};
/// Its only segment starts after every counter value, so each converts to kTooOld.
constexpr ClockPage kExpiredPage{.segments = {Segment{.start_counter = INT64_MAX}}};

/// A mapped page and the counter on which it is defined.
struct Attachment {
  ReadOnlyMapping mapping;
  CounterSource counter;
  /// The page's key for `counter`. It differs from the counter's own in a container with a private
  /// boot identifier.
  std::uint64_t counter_key = 0;
  bool is_tsc = false;
  /// As the page named it at the time of the attachment.
  std::string vmclock_path;
  /// Null if this process cannot map the device. Only the daemon then notices a disruption.
  DisruptionMarker disruption_marker;
  /// Stays mapped, because another thread may still be reading it.
  std::unique_ptr<const Attachment> predecessor;
  /// The counter before the last check for deletion, with bit 0 set if the file was present.
  mutable std::atomic<std::uint64_t> last_check = 0;

  [[nodiscard]] const ClockPage& get_page() const {
    return *static_cast<const ClockPage*>(mapping.address.get());
  }

  /// Returns the word that must equal the page's marker, or nullptr if the page had none.
  [[nodiscard]] const std::uint64_t* get_marker_address() const {
    if (disruption_marker || vmclock_path.empty()) {
      return disruption_marker.get();
    }
    return &get_vmclock_record(get_page()).disruption_marker;
  }

  /// Whether a daemon has started to use a device since the attachment.
  [[nodiscard]] bool lacks_vmclock() const {
    return uses_vmclock(get_page()) && vmclock_path.empty();
  }

  /// If false after a counter read, later loads from the page show any disruption before that read.
  [[nodiscard]] bool is_disrupted() const {
    return disruption_marker && uses_vmclock(get_page()) &&
           SharedMemory::load(*disruption_marker) !=
               SharedMemory::load(get_vmclock_record(get_page()).disruption_marker);
  }

  [[nodiscard]] Reading read_time() const {
    const ClockPage& page = get_page();
    if (!disruption_marker || !uses_vmclock(page)) [[likely]] {
      return read_page(page, counter_key, counter);
    }
    const std::uint64_t marker = SharedMemory::load(get_vmclock_record(page).disruption_marker);
    const Reading reading = read_page(page, counter_key, counter);
    return SharedMemory::load(*disruption_marker) == marker ? reading
                                                            : Reading{.counter = reading.counter};
  }
};

std::uint32_t compute_page_id(const ReadOnlyMapping& mapping) {
  constexpr std::uint64_t kHashMultiplier = 0x9e37'79b9'7f4a'7c15;
  const auto& [device, inode] = mapping.file;
  const std::uint64_t hash = (device * kHashMultiplier + inode) * kHashMultiplier;
  return static_cast<std::uint32_t>((hash + mapping.generation) * kHashMultiplier >> 32);
}

bool is_usable(const Attachment* attachment) {
  return attachment != nullptr &&
         SharedMemory::load(attachment->get_page().counter_key) == attachment->counter_key;
}

std::uint64_t get_check_interval_ticks(const ClockPage& page) {
  return SharedMemory::load(page.ticks_per_second) / 1000 * kDeletionCheckInterval.count();
}

bool has_writer_exited(const ClockPage& page) {
  return (SharedMemory::load(page.writer_state) & kWriterExitedFlag) != 0;
}

/// Returns whether this boot has had a suspend, or this time namespace's offsets could hide one.
bool may_have_suspended() {
  constexpr std::int64_t kMinSuspensionNs = 1'000'000;
  const std::int64_t before_ns = read_posix_clock_ns(CLOCK_MONOTONIC);
  const std::int64_t boot_time_ns = read_posix_clock_ns(CLOCK_BOOTTIME);
  const std::int64_t after_ns = read_posix_clock_ns(CLOCK_MONOTONIC);
  return boot_time_ns < before_ns - kMinSuspensionNs || boot_time_ns > after_ns + kMinSuspensionNs;
}

/// Returns whether a reader that moves from `current` to the new file `successor` keeps its time
/// monotonic. The writer of a new file does not know what the deleted one served.
bool is_safe_successor(const Attachment& current, const Attachment& successor) {
  const ClockPage& old_page = current.get_page();
  const Segment& last_segment = old_page.get_segment(SharedMemory::load(old_page.head) / 2);
  const Reading reading = successor.read_time();
  std::uint64_t end_counter = current.counter.read_ticks();
  if (has_writer_exited(old_page)) {
    // The old file stopped answering at least this long before the new one started.
    end_counter -=
        std::min(get_check_interval_ticks(old_page), end_counter - last_segment.start_counter);
  }
  // A page without an answer still keeps the order with the time that it has recorded.
  const ClockPage& new_page = successor.get_page();
  const std::int64_t time_ns =
      reading.has_time()
          ? reading.time_ns
          : SharedMemory::load(
                new_page.get_segment(SharedMemory::load(new_page.head) / 2).start_time_ns);
  return time_ns >= find_successor_start(last_segment, end_counter).min_time_ns;
}

}  // namespace

[[gnu::tls_model("initial-exec")]] __thread LastRead thread_last_read;
[[gnu::tls_model("initial-exec")]] __thread LastAnswer thread_last_answer;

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

  [[nodiscard]] const Attachment* get_current() const { return current_.load(); }

  /// Returns the current attachment, or nullptr if its page is defined on another counter. Later
  /// loads follow the caller's counter reads.
  [[nodiscard]] const Attachment* get_usable() const {
#if defined(__x86_64__)
    __builtin_ia32_lfence();
#endif
    const Attachment* current = get_current();
    return is_usable(current) ? current : nullptr;
  }

  /// As get_usable(), but returns a page without answers instead of an orphaned or disrupted one.
  [[nodiscard]] const ClockPage& get_usable_page() const {
    const Attachment* current = get_usable();
    if (current == nullptr || current->is_disrupted()) {
      return kBlankPage;
    }
    return is_orphaned(*current) ? kExpiredPage : current->get_page();
  }

  [[nodiscard]] RecordedSpan find_recorded_span(std::uint64_t counter) const {
    const Attachment* current = get_usable();
    if (current == nullptr) {
      return curlew::find_recorded_span(kBlankPage, counter);
    }
    const ClockPage& page = current->get_page();
    const std::optional<std::uint64_t> verified_counter =
        current->is_disrupted()
            ? std::optional{SharedMemory::load(get_vmclock_record(page).verified_counter)}
            : std::nullopt;
    RecordedSpan span = curlew::find_recorded_span(page, counter);
    if (verified_counter) [[unlikely]] {
      if (!is_counter_before(counter, *verified_counter)) {
        return {.begin_counter = *verified_counter, .tick_count = counter - *verified_counter + 1};
      }
      span.tick_count = std::min(span.tick_count, *verified_counter - span.begin_counter);
    }
    // The counter may have stopped during a suspend, which only a daemon can date.
    if (has_writer_exited(page) &&
        span.segment.start_counter ==
            SharedMemory::load(page.get_segment(SharedMemory::load(page.head) / 2).start_counter) &&
        may_have_suspended()) {
      span.segment.flags &= ~WideExtension::kFlagMask;
    }
    // A later daemon cannot end the intervals of an orphaned page.
    if (is_orphaned(*current)) {
      span.max_evidence = TimeEvidence::kEstimate;
    }
    return span;
  }

  /// Returns whether the page has neither a writer nor its name. A later daemon cannot find such a
  /// page, so its answers are not ordered with new ones. Call it after an ordered counter read.
  [[nodiscard]] bool is_orphaned(const Attachment& attachment) const {
    return has_writer_exited(attachment.get_page()) && is_deleted(attachment);
  }

  /// Returns whether a conversion should look for the page file again.
  [[nodiscard]] bool needs_retry(bool has_answer) const {
    const Attachment* current = get_current();
    return !has_answer || (current != nullptr && current->lacks_vmclock());
  }

  /// Returns true to one caller in each retry interval.
  bool claim_retry() {
    const std::int64_t now_ns = read_posix_clock_ns(CLOCK_MONOTONIC);
    std::int64_t last_ns = last_retry_ns_.load(std::memory_order_relaxed);
    // Entering a time namespace can move CLOCK_MONOTONIC backward.
    return std::abs(now_ns - last_ns) >= kRetryIntervalNs &&
           last_retry_ns_.compare_exchange_strong(last_ns, now_ns, std::memory_order_relaxed);
  }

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
    const Attachment* current = get_current();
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
      return PageState::kOtherBoot;
    }
    // A copy of a running daemon's page names that writer, but is not ordered with its answers.
    if (mapping.writer_lock == WriterLock::kAbsent && SharedMemory::load(page->writer_state) != 0 &&
        !has_writer_exited(*page)) {
      return is_usable(current) ? PageState::kAttached : PageState::kInvalid;
    }
    std::unique_ptr<Attachment> successor(new Attachment{
        std::move(mapping), std::move(*counter), counter_key, kind == CounterKind::kTsc,
        vmclock_path, vmclock_path.empty() ? nullptr : map_disruption_marker(vmclock_path)});
    if (is_usable(current) && !is_same_file && !is_safe_successor(*current, *successor)) {
      return PageState::kAttached;
    }
    Attachment* const attachment = successor.release();
    attachment->predecessor.reset(current_.exchange(attachment));
    return PageState::kAttached;
  }

  /// Returns whether it has replaced a missing or unusable page with that of `other`.
  bool adopt_page(const Attachments& other) {
    const Attachment* source = other.get_current();
    if (is_usable(get_current()) || !is_usable(source)) {
      return false;
    }
    auto* const attachment =
        new Attachment{source->mapping, source->counter,      source->counter_key,
                       source->is_tsc,  source->vmclock_path, source->disruption_marker};
    attachment->predecessor.reset(current_.exchange(attachment));
    return true;
  }

 private:
  Attachments() = default;

  [[nodiscard, gnu::noinline]] bool is_deleted(const Attachment& attachment) const {
    const ClockPage& page = attachment.get_page();
    const std::uint64_t ticks = attachment.counter.read_ticks();
    std::uint64_t check = attachment.last_check.load();
    if ((ticks | 1) - check >= get_check_interval_ticks(page)) {
      check = (ticks & ~std::uint64_t{1}) |
              (is_file_at_path(attachment.mapping.file, page_path_) ? 1 : 0);
      attachment.last_check = check;
    }
    return check % 2 == 0;
  }

  std::filesystem::path page_path_;
  std::atomic<const Attachment*> current_ = nullptr;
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
  for (const Attachment* stored = nullptr; stored != get_attachments().get_current();) {
    stored = get_attachments().get_current();
    get_attachments().page_id = compute_page_id(stored->mapping);
    get_attachments().disruption_marker = stored->get_marker_address();
    page_ = &stored->get_page();
    negated_tsc_key_ = stored->is_tsc ? 0 - stored->counter_key : kUnmatchableKey;
  }
}

bool Clock::retry_attachment() const noexcept {
  try {
    return get_attachments().claim_retry() && attach_page() == PageState::kAttached;
  } catch (const std::bad_alloc&) {
    return false;
  }
}

Reading Clock::read() const noexcept {
  const auto read_attachment = [](const Attachment* attachment) {
    return attachment != nullptr ? attachment->read_time() : Reading{};
  };
  // A signal handler may read the clock between the counter read and the comparison with it.
  const LastAnswer last_answer = thread_last_answer;
  const Attachment* current = get_attachments().get_current();
  Reading reading = read_attachment(current);
  if (!reading.has_time() || get_attachments().is_orphaned(*current) || current->lacks_vmclock())
      [[unlikely]] {
    retry_attachment();
    current = get_attachments().get_current();
    reading = read_attachment(current);
    if (reading.has_time() && get_attachments().is_orphaned(*current)) {
      reading = {.counter = reading.counter};
    }
  }
  if (reading.has_time()) {
    if (reading.counter < last_answer.counter && reading.time_ns < last_answer.time_ns &&
        current->counter_key == last_answer.counter_key) [[unlikely]] {
      // The counter jumped backward. A later segment may be behind the old one at the same counter
      // value, so only the time ends the wait.
      thread_last_answer.counter = UINT64_MAX;
      reading = {.counter = reading.counter};
    } else {
      record_answer({current->counter_key, reading.counter, reading.time_ns});
    }
  }
  record_thread_runtime_directory(get_runtime_directory());
  record_page();
  record_stamp({reading.time_ns, reading.earliest_ns, reading.latest_ns});
  return reading;
}

std::uint64_t Clock::read_counter() const noexcept {
  return is_usable(get_attachments().get_current()) || retry_attachment()
             ? get_attachments().get_current()->counter.read_ticks()
             : 0;
}

std::optional<CounterKind> Clock::get_counter_kind() const noexcept {
  const Attachment* current = get_attachments().get_current();
  return is_usable(current) ? std::optional{SharedMemory::load(current->get_page().counter_kind)}
                            : std::nullopt;
}

Reading Clock::convert_counter(std::uint64_t counter) const noexcept {
  const auto convert = [&] {
    return convert_past_counter(get_attachments().get_usable_page(), counter);
  };
  const Reading reading = convert();
  return get_attachments().needs_retry(reading.has_time()) && retry_attachment() ? convert()
                                                                                 : reading;
}

RecordedSpan Clock::find_recorded_span(std::uint64_t counter) const noexcept {
  const auto find_span = [&] { return get_attachments().find_recorded_span(counter); };
  const RecordedSpan span = find_span();
  return get_attachments().needs_retry(span.evaluate_counter(counter).has_answer()) &&
                 retry_attachment()
             ? find_span()
             : span;
}

std::size_t Clock::convert_counters(std::span<const std::uint64_t> counters,
                                    std::span<Stamp> stamps,
                                    std::span<ClockStatus> statuses) const noexcept {
  const auto convert = [&] {
    return convert_past_counters(get_attachments().get_usable_page(), counters, stamps.data(),
                                 statuses.data());
  };
  const std::size_t unanswered_count = convert();
  return get_attachments().needs_retry(unanswered_count == 0) && retry_attachment()
             ? convert()
             : unanswered_count;
}

}  // namespace curlew
