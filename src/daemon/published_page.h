#pragma once

#include <vector>

#include "client/counter_source.h"
#include "client/page_writer.h"
#include "daemon/daemon_config.h"
#include "daemon/vmclock_monitor.h"
#include "platform/mapped_file.h"

namespace curlew {

/// Marks a page as having no writer.
struct PageReleaser {
  void operator()(ClockPage* page) const noexcept;
};

/// A copy of a page whose answers a change of counter has ended.
struct EndedPage {
  ClockPage page;
  CounterDescription description;
  std::optional<CounterRange> stalled_commit;
  ClockSample clock_sample;          ///< Follows the last answer.
  std::filesystem::path saved_path;  ///< Set by preserve_ended_page().
};

/// The mapped clock page and the counter on which it is defined.
struct PublishedPage {
  CounterSource counter;
  CounterDescription description;
  std::filesystem::path path;
  FileDescriptor file;
  MappedFile mapping;
  VmClockMonitor vmclock;
  std::unique_ptr<ClockPage, PageReleaser> ownership;
  /// Makes claim_file() treat the file as deleted, and throw if it cannot replace it: the next
  /// answer would put a backward jump into the old file.
  bool needs_new_file = false;
  FileDescriptor reserved_file;
  /// Of earlier daemons with another counter, oldest first. The history may lack their last
  /// answers.
  std::vector<std::unique_ptr<EndedPage>> ended_pages;

  [[nodiscard]] ClockPage& get_page() {
    return *reinterpret_cast<ClockPage*>(mapping.get_writable_bytes().data());
  }

  [[nodiscard]] FreezeDetection get_freeze_detection() const;

  /// Allocates the file for the next replacement, which a full file system then cannot prevent.
  [[nodiscard]] Result<> reserve_file();

  /// Call before a consent to a backward jump. Readers of a page that an earlier daemon left, and
  /// that was then deleted, learn of it only here.
  void record_consent(std::uint64_t now);

  /// Shows readers that the calling thread writes the page, until it exits or destroys this object.
  /// First replaces a deleted file with a copy at the same address, to which readers move.
  /// `writer` is the page's writer. A thread owns one page at a time.
  [[nodiscard]] Result<> claim_file(PageWriter& writer);
};

/// Keeps the inode and contents of an existing page, which readers may have mapped. The caller
/// holds the lock of the runtime directory.
[[nodiscard]] Result<PublishedPage> open_published_page(const DaemonConfig& config);

}  // namespace curlew
