#include "stamp_source/stamp_index.h"

#include <algorithm>
#include <climits>
#include <limits>
#include <ranges>

#include "common/text.h"
#include "stamp_source/change_log.h"
#include "stamp_source/entry_compaction.h"

namespace curlew {
namespace {

constexpr std::size_t kMaxGapCount = 32;
/// Bounds the memory that one source's listing takes in a merger, for each page's time.
constexpr std::size_t kMaxListedRangeCount = 4096;
/// Beyond one for each file. With more, bytes that cost less than a request are retrieved too.
constexpr std::size_t kMaxExactRangeCount = 32;
constexpr std::uint64_t kRequestCostSize = 64 << 10;

std::int64_t divide_rounding_down(std::int64_t value, std::int64_t divisor) {
  return value / divisor - (value % divisor < 0 ? 1 : 0);
}

std::int64_t saturate_time(__int128_t time_ns) {
  return static_cast<std::int64_t>(std::clamp<__int128_t>(
      time_ns, std::numeric_limits<std::int64_t>::min(), std::numeric_limits<std::int64_t>::max()));
}

/// Sorts `values`, and drops each one for which `extend(previous, value)` returns true.
template <typename Value>
void sort_and_unite(std::vector<Value>& values, const auto& extend) {
  std::ranges::sort(values);
  std::size_t count = 0;
  for (const Value& value : values) {
    if (count == 0 || !extend(values[count - 1], value)) {
      values[count++] = value;
    }
  }
  values.resize(count);
}

/// Returns the first time for which the index has anything but a gap.
std::int64_t find_index_begin(const StampIndex& index) {
  std::int64_t begin_ns = index.start_ns;
  if (!index.pages.empty()) {
    begin_ns = std::min(begin_ns, get_page_interval(index.pages.front().first).begin_ns);
  }
  for (const ListedLoss& loss : index.losses) {
    begin_ns = std::min(begin_ns, loss.interval.begin_ns);
  }
  for (const auto& [id, indexed] : index.files) {
    for (const IndexEntry& entry : indexed.entries) {
      begin_ns =
          std::min(begin_ns, get_cell_interval(entry.cell_number, entry.cell_number).begin_ns);
    }
  }
  return begin_ns;
}

}  // namespace

std::int64_t get_cell_number(std::int64_t time_ns) {
  return divide_rounding_down(time_ns, kIndexIntervalNs);
}

std::int64_t get_page_number(std::int64_t cell_number) {
  return divide_rounding_down(cell_number, kPageCellCount);
}

StreamInterval get_cell_interval(std::int64_t first_cell, std::int64_t last_cell) {
  return {saturate_time(__int128_t{first_cell} * kIndexIntervalNs),
          saturate_time((__int128_t{last_cell} + 1) * kIndexIntervalNs)};
}

StreamInterval get_page_interval(std::int64_t page_number) {
  return get_cell_interval(page_number * kPageCellCount, (page_number + 1) * kPageCellCount - 1);
}

std::int64_t add_time_offset(std::int64_t time_ns, std::int64_t duration_ns) {
  return saturate_time(__int128_t{time_ns} + duration_ns);
}

StreamInterval unite_intervals(const StreamInterval& left, const StreamInterval& right) {
  return {std::min(left.begin_ns, right.begin_ns), std::max(left.end_ns, right.end_ns)};
}

std::string format_page_name(std::int64_t page_number) {
  return fmt::format("page.{}", page_number);
}

bool is_stamp_file_name(std::string_view name) {
  return is_published_name(name) && name.size() <= NAME_MAX &&
         std::ranges::none_of(name, [](char character) {
           return character == '/' || character == '\\' || is_control_character(character);
         });
}

void IndexedFile::update_file(const ListedFile& newer) {
  file.name = newer.name;
  file.header = newer.header;
  if (newer.reference.has_value() || newer.initial_time_ns != stamp_format::kNoTimeNs) {
    file = newer;
  }
}

void IndexedFile::normalize_entries() {
  sort_and_unite(entries, [](IndexEntry& previous, const IndexEntry& entry) {
    const bool touches =
        entry.cell_number == previous.cell_number && entry.begin_offset <= previous.end_offset;
    previous.end_offset = std::max(previous.end_offset, touches ? entry.end_offset : 0);
    return touches;
  });
}

void StampIndex::add_gap(const StreamInterval& interval) {
  if (interval.begin_ns >= interval.end_ns) {
    return;
  }
  gaps.push_back(interval);
  sort_and_unite(gaps, [](StreamInterval& previous, const StreamInterval& gap) {
    const bool touches = gap.begin_ns <= previous.end_ns;
    previous = touches ? unite_intervals(previous, gap) : previous;
    return touches;
  });
  if (gaps.size() > kMaxGapCount) {
    // The oldest two with no page between them, up to the new gap; or else the oldest two.
    auto first = std::ranges::adjacent_find(gaps, [&](const auto& left, const auto& right) {
      return right.begin_ns <= interval.begin_ns &&
             find_pages({left.end_ns, right.begin_ns}, 1).empty();
    });
    first = first != gaps.end() ? first : gaps.begin();
    first[1].begin_ns = first->begin_ns;
    gaps.erase(first);
  }
}

bool StampIndex::has_space_for_gap(const StreamInterval& interval) const {
  return interval.begin_ns >= interval.end_ns || gaps.size() < kMaxGapCount / 2 ||
         std::ranges::any_of(gaps, [&interval](const StreamInterval& gap) {
           return gap.begin_ns <= interval.end_ns && interval.begin_ns <= gap.end_ns;
         });
}

void StampIndex::add_late_change(const StreamInterval& interval) {
  late_changes.push_back({++version.late_change_count, interval});
  if (late_changes.size() > kMaxLateChangeCount) {
    compact_change_log(late_changes, [](LateChange& change) {
      return std::tie(change.interval.begin_ns, change.interval.end_ns);
    });
  }
}

StreamInterval StampIndex::add_loss(const ListedLoss& loss) {
  const auto extended = std::ranges::find_if(losses, [&loss](const ListedLoss& other) {
    if (other.file_id != loss.file_id || other.may_be_merged != loss.may_be_merged ||
        (other.begin_offset == 0) != (loss.begin_offset == 0)) {
      return false;
    }
    return loss.begin_offset == 0
               ? other.interval.overlaps(loss.interval)
               : loss.begin_offset <= other.end_offset && other.begin_offset <= loss.end_offset;
  });
  if (extended != losses.end()) {
    const StreamInterval previous = extended->interval;
    extended->begin_offset = std::min(extended->begin_offset, loss.begin_offset);
    extended->end_offset = std::max(extended->end_offset, loss.end_offset);
    extended->interval = unite_intervals(previous, loss.interval);
    return {std::min(loss.interval.begin_ns, previous.end_ns),
            std::max(loss.interval.end_ns, previous.begin_ns)};
  }
  losses.push_back(loss);
  if (losses.size() <= kMaxLossCount) {
    return loss.interval;
  }
  if (const auto merged = std::ranges::find_if(losses, &ListedLoss::may_be_merged);
      merged != losses.end()) {
    add_gap(merged->interval);
    losses.erase(merged);
    return loss.interval;
  }
  // The union adds the least time if the losses are neighbours.
  std::ranges::sort(losses, {}, &ListedLoss::interval);
  const auto get_distance = [this](std::size_t index) {
    return __int128_t{losses[index].interval.begin_ns} - losses[index - 1].interval.end_ns;
  };
  const std::size_t index =
      std::ranges::min(std::views::iota(std::size_t{1}, losses.size()), {}, get_distance);
  const StreamInterval united = unite_intervals(losses[index - 1].interval, losses[index].interval);
  losses[index - 1] = {.interval = united};
  losses.erase(losses.begin() + static_cast<std::ptrdiff_t>(index));
  return unite_intervals(united, loss.interval);
}

bool StampIndex::has_late_change(const StreamInterval& interval) const {
  return std::ranges::any_of(
      late_changes, [&](const LateChange& change) { return change.interval.overlaps(interval); });
}

void StampIndex::add_boot(std::uint64_t boot_key, std::int64_t host_watermark_ns) {
  if (boots.empty() || boots.back().boot_key != boot_key) {
    const bool was_running = !boots.empty() && !is_stopped;
    boots.push_back(
        {boot_key, host_watermark_ns, was_running ? watermark_ns : stamp_format::kNoTimeNs});
  }
  if (boots.size() > kMaxBootCount) {
    boots[1].unclosed_watermark_ns =
        std::max(boots[0].unclosed_watermark_ns, boots[1].unclosed_watermark_ns);
    boots[1].follows_unlisted_boot |= boots[0].follows_unlisted_boot;
    boots.erase(boots.begin());
  }
}

void StampIndex::add_run(std::uint32_t run_id) {
  runs.push_back({run_id, sequence_number + 1});
  if (runs.size() > kMaxPublisherRunCount) {
    runs.erase(runs.begin());
  }
}

std::optional<std::uint32_t> StampIndex::find_run_id(std::uint64_t number) const {
  const auto run = std::find_if(runs.rbegin(), runs.rend(), [number](const PublisherRun& other) {
    return other.first_sequence_number <= number;
  });
  return run != runs.rend() ? std::optional(run->id) : std::nullopt;
}

void StampIndex::advance_sequence_number(std::uint32_t nonce) {
  ++sequence_number;
  nonces.push_back(nonce);
  if (nonces.size() > kMaxListingNonceCount) {
    nonces.erase(nonces.begin());
  }
}

std::uint32_t StampIndex::find_nonce(std::uint64_t number) const {
  const std::uint64_t age = sequence_number - number;
  return age < nonces.size() ? nonces[nonces.size() - 1 - age] : 0;
}

bool StampIndex::has_page(std::int64_t page_number) const {
  const auto run = std::ranges::lower_bound(pages, page_number, {}, &PageRun::last);
  return run != pages.end() && run->first <= page_number;
}

void StampIndex::add_page(std::int64_t page_number) {
  pages.push_back({page_number, page_number});
  sort_and_unite(pages, [](PageRun& previous, const PageRun& run) {
    const bool touches = run.first <= previous.last + 1;
    previous.last = touches ? std::max(previous.last, run.last) : previous.last;
    return touches;
  });
}

void StampIndex::remove_page(std::int64_t page_number) {
  if (has_page(page_number)) {
    const auto run = std::ranges::lower_bound(pages, page_number, {}, &PageRun::last);
    const PageRun earlier{std::exchange(run->first, page_number + 1), page_number - 1};
    pages.insert(run, earlier);
    std::erase_if(pages, [](const PageRun& other) { return other.first > other.last; });
  }
}

std::vector<std::int64_t> StampIndex::find_pages(const StreamInterval& interval,
                                                 std::size_t max_count) const {
  std::vector<std::int64_t> numbers;
  const std::int64_t end_ns = std::min(interval.end_ns, paged_end_ns);
  if (interval.begin_ns < end_ns) {
    const std::int64_t first = get_page_number(get_cell_number(interval.begin_ns));
    const std::int64_t last = get_page_number(get_cell_number(end_ns - 1));
    for (const PageRun& run : pages) {
      for (std::int64_t number = std::max(first, run.first);
           number <= std::min(last, run.last) && numbers.size() < max_count; ++number) {
        numbers.push_back(number);
      }
    }
  }
  return numbers;
}

void StampIndex::add_files(const std::map<StampFileId, IndexedFile>& other) {
  for (const auto& [id, added] : other) {
    IndexedFile& target = files[id];
    target.update_file(added.file);
    target.entries.insert(target.entries.end(), added.entries.begin(), added.entries.end());
    target.normalize_entries();
  }
}

Result<SourceListing> select_interval(const StampIndex& index, const StreamInterval& interval) {
  SourceListing listing{.version = index.version,
                        .watermark_ns = index.watermark_ns,
                        .max_time_ns = index.max_time_ns,
                        .late_changes = index.late_changes,
                        .boots = index.boots,
                        .begin_ns = find_index_begin(index)};
  if (interval.begin_ns >= interval.end_ns) {
    return listing;
  }
  std::ranges::copy_if(
      index.losses, std::back_inserter(listing.losses),
      [&interval](const ListedLoss& loss) { return loss.interval.overlaps(interval); });
  listing.has_gap = !listing.losses.empty() ||
                    std::ranges::any_of(index.gaps, [&interval](const StreamInterval& gap) {
                      return gap.overlaps(interval);
                    });
  std::erase_if(listing.losses, [](const ListedLoss& loss) { return loss.may_be_merged; });
  const auto page_count = (__int128_t{interval.end_ns} - interval.begin_ns) /
                          (__int128_t{kPageCellCount} * kIndexIntervalNs);
  const std::size_t max_range_count =
      kMaxListedRangeCount * static_cast<std::size_t>(1 + page_count);
  std::map<StampFileId, IndexedFile> selected;
  for (const auto& [id, indexed] : index.files) {
    IndexedFile ranges;
    for (const IndexEntry& entry : indexed.entries) {
      if (get_cell_interval(entry.cell_number, entry.cell_number).overlaps(interval)) {
        ranges.entries.push_back({0, entry.begin_offset, entry.end_offset});
      }
    }
    if (!ranges.entries.empty()) {
      ranges.normalize_entries();
      selected.emplace_hint(selected.end(), id, std::move(ranges));
    }
  }
  const auto has_few_ranges = [&](std::uint64_t distance) {
    std::size_t count = 0;
    for (const auto& [id, ranges] : selected) {
      count += ranges.entries.size();
    }
    return count <= max_range_count &&
           (count <= selected.size() + kMaxExactRangeCount || distance >= kRequestCostSize);
  };
  if (!compact_entries(selected, index.losses, has_few_ranges)) {
    return make_failure("the interval has more than {} ranges", max_range_count);
  }
  for (const auto& [id, ranges] : selected) {
    const ListedFile& file = index.files.at(id).file;
    for (const IndexEntry& entry : ranges.entries) {
      if (entry.end_offset == 0) {
        listing.unfinished_file_names.push_back(file.name);
      } else {
        listing.ranges.push_back({file, entry.begin_offset, entry.end_offset});
      }
    }
  }
  return listing;
}

}  // namespace curlew
