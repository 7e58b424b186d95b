#include "merger/source_table.h"

#include <algorithm>
#include <array>
#include <ranges>

namespace curlew {
namespace {

/// Beyond this, the two closest overruns are united.
constexpr std::size_t kMaxOverrunCount = 64;
constexpr std::size_t kMaxIndexCount = 16;

/// Adjacent intervals stay separate, because they may belong to two hosts.
void add_lifetimes(std::vector<StreamInterval>& intervals, std::span<const StreamInterval> added) {
  std::vector<StreamInterval> sorted = std::exchange(intervals, {});
  sorted.insert(sorted.end(), added.begin(), added.end());
  std::ranges::sort(sorted);
  for (const StreamInterval& interval : sorted) {
    if (!intervals.empty() && interval.begin_ns < intervals.back().end_ns) {
      intervals.back().end_ns = std::max(intervals.back().end_ns, interval.end_ns);
    } else {
      intervals.push_back(interval);
    }
  }
}

void add_indexes(std::vector<IndexPosition>& indexes, std::span<const IndexPosition> added) {
  std::vector<IndexPosition> sorted = std::exchange(indexes, {});
  sorted.insert(sorted.end(), added.begin(), added.end());
  std::ranges::sort(sorted);
  for (const IndexPosition& index : sorted) {
    if (std::ranges::count(indexes, index.index_id, &IndexPosition::index_id) == 0) {
      indexes.push_back(index);
    }
  }
  indexes.erase(indexes.begin(),
                indexes.end() - std::min<std::ptrdiff_t>(std::ssize(indexes), kMaxIndexCount));
}

bool overlaps_any(std::span<const StreamInterval> intervals, const StreamInterval& slice) {
  return std::ranges::any_of(intervals, [&](const auto& other) { return other.overlaps(slice); });
}

StreamInterval add_lifetime_margin(const StreamInterval& slice) {
  return {slice.begin_ns - kLifetimeMarginNs, slice.end_ns + kLifetimeMarginNs};
}

/// Returns whether the result of the edit has changed.
bool join_record(SourceRecord& record, const SourceRecord& other) {
  const SourceRecord previous = record;
  if (other.edit_number > record.edit_number) {
    record = other;
  } else if (other.edit_number == record.edit_number) {
    record.line_lifetime = std::max(record.line_lifetime, other.line_lifetime);
    add_lifetimes(record.lifetimes, other.lifetimes);
    record.is_retired = record.is_retired && other.is_retired;
    // The coverage of an earlier host would extend the last lifetime over that host's `to`.
    record.first_covered_ns = kStreamLimit;
    for (const SourceRecord* input : {&previous, &other}) {
      if (input->lifetimes.back().overlaps(record.lifetimes.back())) {
        record.first_covered_ns = std::min(record.first_covered_ns, input->first_covered_ns);
      }
    }
  }
  // An edit replaces only the last lifetime, and its merger may not have known the earlier ones.
  for (const SourceRecord* input : {&previous, &other}) {
    add_lifetimes(record.lifetimes, std::span(input->lifetimes).first(input->lifetimes.size() - 1));
  }
  record.overruns = previous.overruns;
  add_lifetimes(record.overruns, other.overruns);
  record.indexes = previous.indexes;
  add_indexes(record.indexes, other.indexes);
  record.rollbacks = previous.rollbacks;
  for (const IndexPosition& rollback : other.rollbacks) {
    record.add_rollback(rollback);
  }
  const auto get_edit = [](const SourceRecord& value) {
    return std::tie(value.edit_number, value.line_lifetime, value.lifetimes, value.is_retired,
                    value.rollbacks);
  };
  return get_edit(record) != get_edit(previous);
}

/// Returns the last lifetime that a line gives `record`.
StreamInterval keep_covered_time(const SourceRecord& record, const StreamInterval& lifetime) {
  return {std::min(lifetime.begin_ns, record.first_covered_ns), lifetime.end_ns};
}

/// It is false after two concurrent edits, whose lifetimes are united.
bool is_result_of_line(const SourceRecord& record, const StreamInterval& lifetime) {
  return lifetime == record.line_lifetime &&
         keep_covered_time(record, lifetime) == record.lifetimes.back();
}

/// Applies a line that has changed since the merger's last start, or has been added since.
Result<> edit_record(SourceRecord& record, const StreamInterval& lifetime, bool is_added) {
  if (is_result_of_line(record, lifetime)) {
    record.edit_number += is_added && std::exchange(record.is_retired, false) ? 1 : 0;
    return {};
  }
  // A merger that has missed a host's replacement catches up through the earlier `to`.
  if (std::ranges::count(record.lifetimes.begin(), record.lifetimes.end() - 1, lifetime.end_ns,
                         &StreamInterval::end_ns) != 0) {
    return {};
  }
  if (lifetime.begin_ns == 0 && record.line_lifetime.begin_ns != 0) {
    return make_input_error(
        "source {} has had from=TIME, so it still needs it; otherwise every earlier slice would "
        "lack it",
        record.name);
  }
  if (lifetime.begin_ns >= record.line_lifetime.end_ns) {
    record.first_covered_ns = kStreamLimit;
  } else {
    record.lifetimes.pop_back();
  }
  add_lifetimes(record.lifetimes, std::array{keep_covered_time(record, lifetime)});
  record.line_lifetime = lifetime;
  record.is_retired = false;
  ++record.edit_number;
  return {};
}

/// The table can lack the `to` of this merger's previous line: the line has made no edit at a first
/// start, or an outdated edit has overridden it. The next step needs that `to`.
Result<> restore_end(SourceRecord& record, const StreamInterval& previous_lifetime) {
  return record.line_lifetime.end_ns == kStreamLimit && previous_lifetime.end_ns != kStreamLimit &&
                 record.line_lifetime.begin_ns < previous_lifetime.end_ns
             ? edit_record(record, {record.line_lifetime.begin_ns, previous_lifetime.end_ns}, false)
             : Result<>{};
}

Result<> retire_record(SourceRecord& record, const StreamSource& removed_line) {
  CURLEW_RETURN_IF_ERROR(restore_end(record, removed_line.lifetime));
  if (record.line_lifetime.end_ns != kStreamLimit) {
    record.edit_number += std::exchange(record.is_retired, true) ? 0 : 1;
  } else if (removed_line.lifetime.end_ns == kStreamLimit) {
    return make_input_error(
        "source {} is no longer listed; first give it to=TIME, the time of its removal",
        record.name);
  }
  return {};
}

}  // namespace

SourceRole SourceRecord::get_role(const StreamInterval& slice) const {
  if (overlaps_any(lifetimes, slice) || overlaps_any(overruns, slice)) {
    return SourceRole::kExpected;
  }
  return overlaps_any(lifetimes, add_lifetime_margin(slice)) ? SourceRole::kAdjacent
                                                             : SourceRole::kExcluded;
}

bool SourceRecord::accepts_line(const StreamSource& line, const StreamInterval& slice) const {
  return line.lifetime.begin_ns == line_lifetime.begin_ns ||
         line.lifetime.overlaps(add_lifetime_margin(slice));
}

std::int64_t SourceRecord::get_previous_end_ns(const StreamInterval& slice) const {
  const StreamInterval reach = overlaps_any(lifetimes, slice) ? slice : add_lifetime_margin(slice);
  std::int64_t end_ns = 0;
  for (std::size_t index = 1; index < lifetimes.size() && lifetimes[index].begin_ns < reach.end_ns;
       ++index) {
    end_ns = lifetimes[index - 1].end_ns;
  }
  return end_ns;
}

bool SourceRecord::is_host_after(const StreamSource& line, std::int64_t previous_end_ns) const {
  return line.lifetime.begin_ns >= previous_end_ns &&
         std::none_of(lifetimes.begin(), lifetimes.end() - 1, [&](const StreamInterval& closed) {
           return closed.end_ns > previous_end_ns && closed.end_ns <= line.lifetime.begin_ns;
         });
}

bool SourceRecord::is_after_lifetime(const StreamInterval& slice) const {
  return slice.begin_ns >= lifetimes.front().end_ns && !overlaps_any(lifetimes, slice);
}

bool SourceRecord::had_index(std::uint64_t index_id, std::int64_t time_ns) const {
  return std::ranges::any_of(indexes, [&](const IndexPosition& index) {
    return index.index_id == index_id && index.watermark_ns <= time_ns;
  });
}

bool SourceRecord::is_new_coverage(std::uint64_t index_id, const StreamInterval& slice) const {
  const bool is_evicted =
      indexes.size() >= kMaxIndexCount && slice.begin_ns <= indexes[0].watermark_ns;
  return lifetimes.back().overlaps(slice) &&
         (std::max(slice.begin_ns, lifetimes.back().begin_ns) < first_covered_ns ||
          (index_id != 0 && !is_evicted && !had_index(index_id, slice.begin_ns)));
}

bool SourceRecord::add_coverage(std::uint64_t index_id, const StreamInterval& slice) {
  if (!is_new_coverage(index_id, slice)) {
    return false;
  }
  first_covered_ns =
      std::min(first_covered_ns, std::max(slice.begin_ns, lifetimes.back().begin_ns));
  if (index_id != 0) {
    add_indexes(indexes, std::array{IndexPosition{slice.begin_ns, index_id}});
  }
  return true;
}

bool SourceRecord::add_overrun(const StreamInterval& slice) {
  if (overlaps_any(overruns, slice)) {
    return false;
  }
  add_lifetimes(overruns, {&slice, 1});
  const auto get_distance = [this](std::size_t index) {
    return overruns[index].begin_ns - overruns[index - 1].end_ns;
  };
  while (overruns.size() > 1) {
    const std::size_t closest =
        std::ranges::min(std::views::iota(std::size_t{1}, overruns.size()), {}, get_distance);
    if (get_distance(closest) > 0 && overruns.size() <= kMaxOverrunCount) {
      break;
    }
    overruns[closest - 1].end_ns = overruns[closest].end_ns;
    overruns.erase(overruns.begin() + static_cast<std::ptrdiff_t>(closest));
  }
  return true;
}

bool SourceRecord::add_rollback(const IndexPosition& rollback) {
  const auto known =
      std::ranges::lower_bound(rollbacks, rollback.index_id, {}, &IndexPosition::index_id);
  if (known == rollbacks.end() || known->index_id != rollback.index_id) {
    rollbacks.insert(known, rollback);
    return true;
  }
  return std::exchange(*known, std::max(*known, rollback)) < rollback;
}

const SourceRecord* SourceTable::find_record(std::string_view name) const {
  const auto record = std::ranges::lower_bound(records, name, std::less{}, &SourceRecord::name);
  return record != records.end() && record->name == name ? &*record : nullptr;
}

SourceRecord* SourceTable::find_record(std::string_view name) {
  return const_cast<SourceRecord*>(std::as_const(*this).find_record(name));
}

bool SourceTable::join_table(const SourceTable& other) {
  bool has_changed = other.accepted_reboot_end_ns > accepted_reboot_end_ns;
  accepted_reboot_end_ns = std::max(accepted_reboot_end_ns, other.accepted_reboot_end_ns);
  for (const SourceRecord& added : other.records) {
    const auto record = std::ranges::lower_bound(records, added.name, {}, &SourceRecord::name);
    if (record == records.end() || record->name != added.name) {
      records.insert(record, added);
      has_changed = true;
    } else if (*record != added) {
      has_changed = join_record(*record, added) || has_changed;
    }
  }
  return has_changed;
}

Result<> SourceTable::apply_lines(const std::optional<std::vector<StreamSource>>& previous_lines,
                                  std::span<const StreamSource> lines) {
  SourceTable added;
  for (const StreamSource& line : lines) {
    if (SourceRecord* record = find_record(line.name); record == nullptr) {
      if (!records.empty() && line.lifetime == StreamInterval{0, kStreamLimit}) {
        return make_input_error(
            "source {} is new, so it needs from=TIME; otherwise every stored slice would lack it",
            line.name);
      }
      added.records.push_back({.name = line.name,
                               .edit_number = previous_lines ? 2U : 1U,
                               .line_lifetime = line.lifetime,
                               .lifetimes = {line.lifetime}});
    } else if (previous_lines) {
      if (const StreamSource* previous = find_source_line(*previous_lines, line.name);
          previous == nullptr || previous->lifetime != line.lifetime) {
        if (previous != nullptr && line.lifetime.begin_ns >= previous->lifetime.end_ns) {
          CURLEW_RETURN_IF_ERROR(restore_end(*record, previous->lifetime));
        }
        CURLEW_RETURN_IF_ERROR(edit_record(*record, line.lifetime, previous == nullptr));
      }
    }
  }
  for (const StreamSource& previous : previous_lines.value_or(std::vector<StreamSource>{})) {
    if (SourceRecord* record = find_record(previous.name);
        record != nullptr && find_source_line(lines, previous.name) == nullptr) {
      CURLEW_RETURN_IF_ERROR(retire_record(*record, previous));
    }
  }
  join_table(added);
  return {};
}

const SourceRecord* SourceTable::find_differing_record(std::span<const StreamSource> lines) const {
  const auto record = std::ranges::find_if(records, [lines](const SourceRecord& other) {
    const StreamSource* line = find_source_line(lines, other.name);
    return line == nullptr ? !other.is_retired : !is_result_of_line(other, line->lifetime);
  });
  return record != records.end() ? &*record : nullptr;
}

const StreamSource* find_source_line(std::span<const StreamSource> lines, std::string_view name) {
  const auto line = std::ranges::lower_bound(lines, name, std::less{}, &StreamSource::name);
  return line != lines.end() && line->name == name ? &*line : nullptr;
}

}  // namespace curlew
