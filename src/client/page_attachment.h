#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "client/counter_source.h"
#include "client/page_location.h"
#include "client/page_reader.h"
#include "client/read_only_mapping.h"
#include "client/recorded_span.h"
#include "client/shared_answer.h"
#include "client/vmclock.h"

namespace curlew {

/// A mapped page, the counter on which it is defined, and the checks that its writer cannot make
/// while it is paused or dead.
struct PageAttachment {
  std::filesystem::path path;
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
  PageLocation location;
  SharedAnswer* shared_answer = nullptr;  ///< Never null.
  /// Stays mapped, because another thread may still be reading it.
  std::unique_ptr<const PageAttachment> predecessor;
  /// The counter before the last check for deletion, with bit 0 set if the file was present.
  mutable std::atomic<std::uint64_t> last_check = 0;

  [[nodiscard]] const ClockPage& get_page() const {
    return *static_cast<const ClockPage*>(mapping.address.get());
  }

  /// Returns the word that must equal the page's marker, or nullptr if the page had none.
  [[nodiscard]] const std::uint64_t* get_marker_address() const;

  /// Whether a daemon has started to use a device since the attachment.
  [[nodiscard]] bool lacks_vmclock() const {
    return uses_vmclock(get_page()) && vmclock_path.empty();
  }

  /// Returns the page's answer, unless the counter has had a disruption that the page does not
  /// show.
  [[nodiscard]] Reading read_time() const;

  /// Returns whether the page has neither a writer nor its name. A later daemon cannot find such a
  /// page, so its answers are not ordered with new ones. Call it after an ordered counter read.
  [[nodiscard]] bool is_orphaned() const { return has_writer_exited(get_page()) && is_deleted(); }

  /// As is_orphaned(), but also if the writer is overdue at `ticks`. A daemon in another PID
  /// namespace can take the place of a paused one.
  [[nodiscard]] bool is_orphaned_at(std::uint64_t ticks) const {
    const ClockPage& page = get_page();
    const bool is_overdue = is_counter_before(
        SharedMemory::load(page.publish_counter) + 2 * SharedMemory::load(page.ticks_per_second),
        ticks);
    return (is_overdue || has_writer_exited(page)) && is_deleted();
  }

  /// Returns the limit that an event after the writer's last check puts on the page. Without one,
  /// later loads from the page show every disruption before the caller's last counter read.
  /// The check is cheaper if it need only cover the values up to `max_counter`.
  [[nodiscard]] std::optional<EvidenceLimit> find_evidence_limit(
      std::optional<std::uint64_t> max_counter = std::nullopt) const;

  /// Returns whether a reader that moves to the new file `successor` keeps its time monotonic,
  /// or has the consent not to. The writer of a new file does not know what the deleted one served.
  [[nodiscard]] bool is_safe_successor(const PageAttachment& successor) const;

  /// Also true if the file has moved behind the mount through which `path` names it.
  [[nodiscard]] bool is_deleted() const;
};

}  // namespace curlew
