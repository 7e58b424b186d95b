#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "merger/manifest.h"

// Invariant: all mergers converge on one table of the sources' lifetimes, which never drops a name.
// Only a line that has changed since a merger's last start edits it, so an outdated sources file
// overrides nothing. No edit removes the time from which a source is known to have existed.

namespace curlew {

/// Stands for "no limit", as a time and as a slice index. Sums of two such values do not overflow.
inline constexpr std::int64_t kStreamLimit = (std::int64_t{1} << 62) - 1;

/// An event can make another one uncertain within this distance.
inline constexpr std::int64_t kLifetimeMarginNs = 1'000'000;

/// One line of the sources file.
struct StreamSource {
  std::string name;
  std::string location;
  StreamInterval lifetime{0, kStreamLimit};  ///< The source belongs to the slices that overlap it.

  bool operator==(const StreamSource&) const = default;
};

/// What the stream knows about one name.
struct SourceRecord {
  std::string name;
  /// The higher one wins. It is 1 for a line that a merger found at its first start.
  std::uint64_t edit_number = 1;
  StreamInterval line_lifetime;           ///< Of the line that made the edit.
  std::vector<StreamInterval> lifetimes;  ///< Sorted, disjoint and not empty.
  bool is_retired = false;                ///< Its line was removed, so no slice waits for it.
  /// The start of the first slice of the last lifetime that the source has listed without a gap.
  std::int64_t first_covered_ns = kStreamLimit;
  /// The times after a `to` at which it has had events. They outlast every edit. Sorted.
  std::vector<StreamInterval> overruns;
  /// As from RollbackDetector::get_rollback(), and sorted by index. They outlast every edit.
  std::vector<IndexPosition> rollbacks;
  /// The latest indexes, each with the start of the first slice that it has completed. They outlast
  /// every edit, and are sorted by time.
  std::vector<IndexPosition> indexes;

  [[nodiscard]] SourceRole get_role(const StreamInterval& slice) const;
  /// Returns whether the location of `line` may speak for the source in `slice`. That of an
  /// outdated line may be an earlier host of this name.
  [[nodiscard]] bool accepts_line(const StreamSource& line, const StreamInterval& slice) const;
  /// Returns the end of the lifetime before the one whose host must complete `slice`, or 0.
  [[nodiscard]] std::int64_t get_previous_end_ns(const StreamInterval& slice) const;
  /// Returns whether `line` is of the host whose lifetime follows `previous_end_ns`.
  [[nodiscard]] bool is_host_after(const StreamSource& line, std::int64_t previous_end_ns) const;
  /// Returns whether `slice` follows the end of a lifetime, and is in no other.
  [[nodiscard]] bool is_after_lifetime(const StreamInterval& slice) const;

  /// Returns whether the index is known to have belonged to this name by `time_ns`.
  [[nodiscard]] bool had_index(std::uint64_t index_id, std::int64_t time_ns) const;
  /// Returns whether add_coverage() would change the record.
  [[nodiscard]] bool is_new_coverage(std::uint64_t index_id, const StreamInterval& slice) const;

  /// Records that the index has listed `slice` without a gap. Returns whether that was unknown.
  bool add_coverage(std::uint64_t index_id, const StreamInterval& slice);
  /// Records events in `slice`, which is_after_lifetime(). Returns whether that was unknown.
  bool add_overrun(const StreamInterval& slice);
  /// Returns whether `rollback` was unknown.
  bool add_rollback(const IndexPosition& rollback);

  bool operator==(const SourceRecord&) const = default;
};

struct SourceTable {
  std::vector<SourceRecord> records;  ///< Sorted by name.
  /// The operator has stated that no host was rolled back at a reboot before this time.
  std::int64_t accepted_reboot_end_ns = 0;

  [[nodiscard]] const SourceRecord* find_record(std::string_view name) const;
  [[nodiscard]] SourceRecord* find_record(std::string_view name);

  /// Raises this table to its least upper bound with `other`. Returns whether that has changed the
  /// outcome of an edit or a rollback, after which any stored slice may need a revision.
  bool join_table(const SourceTable& other);

  /// Makes an edit for each difference between `previous_lines`, which are those of this merger's
  /// last start if it had one, and `lines`. Both are sorted. Refuses a new name without `from`, a
  /// dropped `from`, and the removal of a line that had no `to`.
  [[nodiscard]] Result<> apply_lines(const std::optional<std::vector<StreamSource>>& previous_lines,
                                     std::span<const StreamSource> lines);

  /// Returns a name that `lines` lack although it is not retired, or have with another lifetime.
  [[nodiscard]] const SourceRecord* find_differing_record(
      std::span<const StreamSource> lines) const;

  bool operator==(const SourceTable&) const = default;
};

/// `lines` are sorted. Returns null if none has `name`.
[[nodiscard]] const StreamSource* find_source_line(std::span<const StreamSource> lines,
                                                   std::string_view name);

}  // namespace curlew
