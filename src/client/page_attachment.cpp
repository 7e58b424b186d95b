#include "client/page_attachment.h"

#include <algorithm>

#include "client/segment_builder.h"
#include "client/time_namespace.h"

namespace curlew {
namespace {

std::uint64_t get_check_interval_ticks(const ClockPage& page) {
  return SharedMemory::load(page.ticks_per_second) / 1000 * kDeletionCheckInterval.count();
}

/// The thread's last result of read_suspended_ns(), and a counter value from before it.
struct SuspendCheck {
  std::uint64_t counter = std::uint64_t{1} << 63;
  std::int64_t suspended_ns = 0;
};
[[gnu::tls_model("initial-exec")]] constinit thread_local SuspendCheck last_suspend_check;

/// Returns at least the time that this boot had spent suspended at the past value `counter`.
std::int64_t find_suspended_ns(std::uint64_t counter) {
  if (counter - last_suspend_check.counter >= kInlineReadTicks) [[unlikely]] {
    last_suspend_check.suspended_ns = read_suspended_ns();
    std::atomic_signal_fence(std::memory_order_release);
    last_suspend_check.counter = counter;
  }
  return last_suspend_check.suspended_ns;
}

/// What the writer has accepted. It ends the page's segments before it accepts a change.
class AcceptedState {
 public:
  explicit AcceptedState(const PageAttachment& attachment)
      : external_suspended_ns_(attachment.counter.get_external_suspended_ns()) {
    const ClockPage& page = attachment.get_page();
    if (attachment.disruption_marker && uses_vmclock(page)) {
      marker_address_ = attachment.disruption_marker.get();
      marker_ = SharedMemory::load(get_vmclock_record(page).disruption_marker);
    }
    if (has_suspend_record(page)) {
      suspended_ns_ = SharedMemory::load(get_suspend_record(page).suspended_ns);
    }
  }

  [[nodiscard]] bool has_new_marker() const {
    return marker_address_ != nullptr && SharedMemory::load(*marker_address_) != marker_;
  }
  [[nodiscard]] bool has_new_suspend(std::optional<std::uint64_t> counter) const {
    return (counter ? find_suspended_ns(*counter) : read_suspended_ns()) + external_suspended_ns_ -
               kMinSuspendNs >=
           suspended_ns_;
  }

 private:
  const std::uint64_t* marker_address_ = nullptr;
  std::uint64_t marker_ = 0;
  std::int64_t suspended_ns_ = INT64_MAX;
  std::int64_t external_suspended_ns_;
};

}  // namespace

const std::uint64_t* PageAttachment::get_marker_address() const {
  if (disruption_marker || vmclock_path.empty()) {
    return disruption_marker.get();
  }
  return &get_vmclock_record(get_page()).disruption_marker;
}

Reading PageAttachment::read_time() const {
  const AcceptedState accepted(*this);
  Reading reading = read_page(get_page(), counter_key, counter);
  if (accepted.has_new_marker() || accepted.has_new_suspend(reading.counter)) [[unlikely]] {
    reading = {.counter = reading.counter};
  }
  return reading;
}

std::optional<EvidenceLimit> PageAttachment::find_evidence_limit(
    std::optional<std::uint64_t> max_counter) const {
  const ClockPage& page = get_page();
  const AcceptedState accepted(*this);
  if (const bool has_suspend = accepted.has_new_suspend(max_counter);
      has_suspend || accepted.has_new_marker()) [[unlikely]] {
    // The writer checks the marker first, so the counter of the suspend record is never later.
    const std::uint64_t verified_counter =
        SharedMemory::load(has_suspend ? get_suspend_record(page).verified_counter
                                       : get_vmclock_record(page).verified_counter);
    // A counter that has restarted repeats the values of the page's segments.
    const bool has_restarted = is_counter_before(counter.read_ticks(), verified_counter);
    return {{has_restarted ? 0 : verified_counter, TimeEvidence::kNone}};
  }
  if (is_orphaned()) [[unlikely]] {
    return {{SharedMemory::load(page.publish_counter), TimeEvidence::kEstimate}};
  }
  return std::nullopt;
}

bool PageAttachment::is_safe_successor(const PageAttachment& successor) const {
  const ClockPage& old_page = get_page();
  if (const ConsentRecord& consent = get_consent_record(successor.get_page());
      has_writer_exited(old_page) && SharedMemory::load(consent.counter_key) == counter_key &&
      is_counter_before(SharedMemory::load(old_page.publish_counter),
                        SharedMemory::load(consent.counter))) {
    return true;
  }
  const Segment& last_segment = old_page.get_segment(SharedMemory::load(old_page.head) / 2);
  const Reading reading = successor.read_time();
  std::uint64_t end_counter = counter.read_ticks();
  if (has_writer_exited(old_page)) {
    // The old file stopped answering at least this long before the new one started.
    end_counter -=
        std::min(get_check_interval_ticks(old_page), end_counter - last_segment.start_counter);
  }
  const std::int64_t min_time_ns = find_successor_start(last_segment, end_counter).min_time_ns;
  if (reading.has_time()) {
    return reading.time_ns >= min_time_ns;
  }
  // A page without an answer keeps the order with the time that it has recorded. One that has never
  // answered, as behind a detour, can still prove that `min_time_ns` has passed.
  const ClockPage& new_page = successor.get_page();
  const RecordedTime time =
      find_recorded_span(new_page, reading.counter, successor.find_evidence_limit())
          .evaluate_counter(reading.counter);
  return (time.has_interval() && time.earliest_ns >= min_time_ns) ||
         SharedMemory::load(
             new_page.get_segment(SharedMemory::load(new_page.head) / 2).start_time_ns) >=
             min_time_ns;
}

bool PageAttachment::is_deleted() const {
  const std::uint64_t ticks = counter.read_ticks();
  std::uint64_t check = last_check.load();
  if ((ticks | 1) - check >= get_check_interval_ticks(get_page())) {
    const LocationRecord& record = get_location_record(get_page());
    const bool is_present = is_file_at_path(mapping.file, path) &&
                            !location.has_moved_from({SharedMemory::load(record.file_hash),
                                                      SharedMemory::load(record.path_hash)});
    check = (ticks & ~std::uint64_t{1}) | (is_present ? 1 : 0);
    last_check = check;
  }
  return check % 2 == 0;
}

}  // namespace curlew
