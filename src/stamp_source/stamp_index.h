#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/byte_stream.h"
#include "common/result.h"
#include "stamp_source/source_listing.h"
#include "stamp_writer/writer_registration.h"

// A source's index maps cells of time to byte ranges of its files. The listing has the recent
// entries, and pages have the older ones.
//
// Invariant: the index is the union of the listing and of the pages that it names, if each page was
// read after it and has no higher sequence number. A union is idempotent, so an entry may be in
// both.

namespace curlew {

inline constexpr const char* kListingName = "listing";
inline constexpr std::size_t kMaxIndexFileSize = std::size_t{1} << 20;
inline constexpr std::int64_t kPageCellCount = 300;
inline constexpr std::size_t kMaxLateChangeCount = 32;
inline constexpr std::size_t kMaxPublisherRunCount = 256;
inline constexpr std::size_t kMaxListingNonceCount = 128;
/// A nonce takes two bytes of the listing.
inline constexpr std::uint32_t kMaxListingNonce = (1U << 14) - 1;
inline constexpr std::size_t kMaxLossCount = 256;
inline constexpr std::size_t kMaxBootCount = 32;

/// These round down, and get_cell_interval() saturates.
[[nodiscard]] std::int64_t get_cell_number(std::int64_t time_ns);
[[nodiscard]] std::int64_t get_page_number(std::int64_t cell_number);
[[nodiscard]] StreamInterval get_cell_interval(std::int64_t first_cell, std::int64_t last_cell);
[[nodiscard]] StreamInterval get_page_interval(std::int64_t page_number);

/// Saturates. `duration_ns` may be negative.
[[nodiscard]] std::int64_t add_time_offset(std::int64_t time_ns, std::int64_t duration_ns);

[[nodiscard]] StreamInterval unite_intervals(const StreamInterval& left,
                                             const StreamInterval& right);

[[nodiscard]] std::string format_page_name(std::int64_t page_number);

/// Returns whether a listing may have `name`: it ends in ".stamps", is not hidden, and has no
/// separator or control character.
[[nodiscard]] bool is_stamp_file_name(std::string_view name);

struct IndexEntry {
  std::int64_t cell_number = 0;
  // Both are 0 in the entry that marks a writer's end without its last block.
  std::uint64_t begin_offset = 0;
  std::uint64_t end_offset = 0;

  auto operator<=>(const IndexEntry&) const = default;
};

struct IndexedFile {
  ListedFile file;
  std::vector<IndexEntry> entries;

  /// Takes the name, and a placement of counter events if `newer` has one.
  void update_file(const ListedFile& newer);
  /// Sorts the entries, and unites those of one cell that touch.
  void normalize_entries();

  bool operator==(const IndexedFile&) const = default;
};

/// Page numbers from `first` to `last`, inclusive.
struct PageRun {
  std::int64_t first = 0;
  std::int64_t last = 0;

  auto operator<=>(const PageRun&) const = default;
};

/// Consecutive listings that a publisher wrote without a restart or a long pause. After a rollback,
/// the sequence numbers repeat, but in another run.
struct PublisherRun {
  std::uint32_t id = 0;  ///< Random, and not 0.
  std::uint64_t first_sequence_number = 0;

  bool operator==(const PublisherRun&) const = default;
};

/// The contents of the listing. A page uses `version.index_id`, `sequence_number` and `files`. Its
/// `watermark_ns` is the time before which it must not be pruned.
struct StampIndex {
  ListingVersion version;
  /// Counts the listings. A page has that of the latest listing from which it took entries.
  std::uint64_t sequence_number = 0;
  std::int64_t watermark_ns = stamp_format::kNoTimeNs;
  std::int64_t max_time_ns = stamp_format::kNoTimeNs;
  std::int64_t paged_end_ns = stamp_format::kNoTimeNs;  ///< No page has a later entry.
  std::vector<PageRun> pages;
  std::vector<StreamInterval> gaps;
  std::vector<LateChange> late_changes;
  std::map<StampFileId, IndexedFile> files;
  std::vector<PublisherRun> runs;  ///< The latest ones, in order.
  std::vector<ListedLoss> losses;
  /// The index has every event from this time on, unless it says otherwise.
  std::int64_t start_ns = stamp_format::kNoTimeNs;
  std::vector<HostBoot> boots;  ///< The latest ones, in order.
  /// Random, and not 0, for each of the latest listings. The last one is this listing's. A
  /// publisher that is restored with its memory can continue its run, but draws other nonces.
  std::vector<std::uint32_t> nonces;
  bool is_stopped = false;  ///< The publisher has ended at its signal.

  // These keep their lists sorted and short, by uniting elements.
  void add_gap(const StreamInterval& interval);
  void add_late_change(const StreamInterval& interval);
  /// Extends a loss of the same file whose bytes, or without bytes whose times, touch the new one.
  /// Returns the times whose losses have changed.
  StreamInterval add_loss(const ListedLoss& loss);

  /// Returns whether add_gap() adds no other time, and leaves space for the gaps of faults.
  [[nodiscard]] bool has_space_for_gap(const StreamInterval& interval) const;
  [[nodiscard]] bool has_late_change(const StreamInterval& interval) const;

  /// Does nothing if `boot_key` is that of the latest boot. A publisher that has not stopped counts
  /// as an unclosed writer.
  void add_boot(std::uint64_t boot_key, std::int64_t host_watermark_ns);

  /// Begins a run with the next listing.
  void add_run(std::uint32_t run_id);
  /// Returns std::nullopt if the listing with `number` precedes all of `runs`.
  [[nodiscard]] std::optional<std::uint32_t> find_run_id(std::uint64_t number) const;

  /// Makes this the next listing.
  void advance_sequence_number(std::uint32_t nonce);
  /// Returns 0 if the listing with `number` is not among the latest ones.
  [[nodiscard]] std::uint32_t find_nonce(std::uint64_t number) const;

  [[nodiscard]] bool has_page(std::int64_t page_number) const;
  void add_page(std::int64_t page_number);
  void remove_page(std::int64_t page_number);
  /// Returns the first `max_count` pages that may have entries of `interval`.
  [[nodiscard]] std::vector<std::int64_t> find_pages(const StreamInterval& interval,
                                                     std::size_t max_count) const;

  /// Adds the entries of `other`.
  void add_files(const std::map<StampFileId, IndexedFile>& other);

  bool operator==(const StampIndex&) const = default;
};

/// Returns what `index`, with the entries of its pages added, has for `interval`.
[[nodiscard]] Result<SourceListing> select_interval(const StampIndex& index,
                                                    const StreamInterval& interval);

}  // namespace curlew
