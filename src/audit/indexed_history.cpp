#include "audit/indexed_history.h"

#include <fmt/core.h>

#include <algorithm>
#include <concepts>
#include <map>
#include <set>
#include <utility>

#include "audit/boot_id_text.h"
#include "audit/machine_contradictions.h"
#include "common/text.h"
#include "common/time_text.h"

namespace curlew {
namespace {

/// The boots of a history, for the user who must choose one.
struct BootList {
  std::vector<std::string> normalized_ids;
  std::string text;
  std::optional<std::string> last_id;

  void add_block(const HistoryBlock& block) {
    const CounterIdentity& identity = block.counter_identity;
    if (identity.boot_id == last_id) {
      return;
    }
    last_id = identity.boot_id;
    if (std::string boot_id = normalize_boot_id(identity.boot_id);
        std::ranges::count(normalized_ids, boot_id) == 0) {
      normalized_ids.push_back(std::move(boot_id));
      text += fmt::format("\n  {}  from {}  on machine {}", identity.boot_id,
                          format_time(block.system_time), identity.machine_id);
    }
  }
};

/// Returns whether the proofs and alarms of `block` are dated within `range`.
bool is_block_in_range(const HistoryBlock& block, ValueKind kind, ValueRange range) {
  ValueRange values;
  if (kind == ValueKind::kServedTime) {
    values = find_served_times(block);
  } else if (kind == ValueKind::kSystemTime) {
    values.add_value(block.system_time.time_since_epoch().count());
  } else {
    values.add_value(static_cast<std::int64_t>(block.end_counter));
  }
  return values.overlaps_range(range) || !block.alarms.empty();
}

}  // namespace

IndexedHistory::IndexedHistory(HistorySelection selection, const std::vector<HistoryFile>& files)
    : selection_(std::move(selection)),
      files_(std::make_shared<std::vector<HistoryFile>>(files)),
      machine_id_(find_newest_machine_id(files)) {
  if (selection_.boot_id) {
    selection_.boot_id = normalize_boot_id(*selection_.boot_id);
  }
}

Result<IndexedHistory> IndexedHistory::create_index(HistorySelection selection) {
  std::vector<std::filesystem::path> directories = selection.other_state_directories;
  directories.push_back(selection.state_directory);
  return read_host_files(directories, [&](const std::vector<HistoryFile>& files) {
    return index_files(selection, files, directories);
  });
}

Result<IndexedHistory> IndexedHistory::index_files(
    HistorySelection selection, const std::vector<HistoryFile>& files,
    std::span<const std::filesystem::path> state_directories) {
  IndexedHistory history(std::move(selection), files);
  const bool has_counters = history.get_value_kind() == ValueKind::kCounter;
  BootList boots;
  // Includes those that are only evidence. A value of one must not convert in another boot.
  BootList all_boots;
  std::map<std::string, MachineContradictions> finders_by_machine_id;
  const auto checkpoints = read_legacy_checkpoints(state_directories, history.defects_);
  const auto get_contradictions = [&](const std::string& machine_id) -> MachineContradictions& {
    return finders_by_machine_id.try_emplace(machine_id, checkpoints).first->second;
  };
  std::set<std::string> selected_machine_ids;
  MachineAliasScanner alias_scanner;
  CounterRangeFinder counter_range_finder;
  SystemTimeRangeFinder time_range_finder;
  const auto add_block = [&](const StoredBlock& stored) {
    const HistoryBlock& block = stored.block;
    const bool is_thinned = stored.extent.file->is_thinned;
    if (!is_thinned) {
      boots.add_block(block);
    }
    all_boots.add_block(block);
    get_contradictions(block.counter_identity.machine_id).add_block(block);
    if (!history.is_selected(block)) {
      return;
    }
    history.machine_id_ = block.counter_identity.machine_id;
    selected_machine_ids.insert(history.machine_id_);
    alias_scanner.add_own_block(block);
    history.host_name_ = block.host_name;
    if (has_counters) {
      history.counter_jumps_.add_block(block);
    }
    if (is_thinned) {
      return;
    }
    history.max_ticks_per_second_ =
        std::max(history.max_ticks_per_second_, block.counter_identity.nominal_ticks_per_second);
    if (history.get_value_kind() == ValueKind::kServedTime) {
      history.add_to_extents(stored.extent, find_served_times(block));
      return;
    }
    if (!has_counters) {
      history.clock_steps_.add_block(block);
    }
    history.first_estimates_.add_block(block);
    if (!block.spans.empty() || !block.clock_samples.empty()) {
      history.add_to_extents(stored.extent, has_counters ? counter_range_finder.add_block(block)
                                                         : time_range_finder.add_block(block));
    }
  };
  CURLEW_ASSIGN_OR_RETURN(const HistoryDefects defects,
                          read_history(*history.files_, add_block, history.selection_.stop_token));
  history.defects_.insert(history.defects_.end(), defects.messages.begin(), defects.messages.end());
  if (const std::optional<std::string>& boot_id = history.selection_.boot_id;
      boot_id ? std::ranges::count(boots.normalized_ids, *boot_id) == 0
              : has_counters && all_boots.normalized_ids.size() > 1) {
    return make_input_error(
        "--boot-id must name the boot in which the input was recorded; any other gives wrong "
        "times. The history has:{}",
        boots.text);
  }
  if (const auto& boot_id = history.clock_steps_.get_unmeasured_step_boot_id()) {
    history.defects_.push_back(
        fmt::format("the system clock may have been set and set back between two samples in boot "
                    "{}, so any system time may be from that moment; --boot-id converts the other "
                    "boots",
                    *boot_id));
  }
  history.finder_ = get_contradictions(history.machine_id_).take_finder();
  // Without /etc/machine-id, a new host name changes the machine ID within a boot.
  selected_machine_ids.erase(history.machine_id_);
  for (const std::string& machine_id : selected_machine_ids) {
    history.finder_.add_periods(get_contradictions(machine_id).take_finder());
  }
  if (finders_by_machine_id.size() > 1) {
    CURLEW_ASSIGN_OR_RETURN(
        const ContradictionFinder finder,
        alias_scanner.find_contradictions(files, checkpoints, history.selection_.stop_token));
    history.finder_.add_periods(finder);
  }
  if (const std::optional<UnixTime> last_time = defects.find_last_doubted_time()) {
    history.finder_.add_damaged_period(
        {kAllTime.begin, std::min(*last_time, kAllTime.end) + Duration{1}});
    history.defects_.emplace_back(
        "the damaged blocks may hide a step of the servers, so all earlier times count as "
        "contradicted; pass an intact copy of the history");
  }
  history.unrefined_periods_ =
      std::make_shared<PeriodSet>(history.finder_.list_unrefined_periods());
  return history;
}

Result<Restamper> IndexedHistory::load_counters(ValueRange range) const {
  return load_range(range, Restamper(range.min_value, range.max_value));
}

Result<SystemTimeRestamper> IndexedHistory::load_system_times(ValueRange range) const {
  return load_range(
      range, SystemTimeRestamper(UnixTime{Duration{range.min_value}},
                                 UnixTime{Duration{range.max_value}}, selection_.max_slew_ppm));
}

Result<StampRefiner> IndexedHistory::load_stamps(ValueRange range) const {
  return load_range(range, StampRefiner(range));
}

bool IndexedHistory::is_selected(const HistoryBlock& block) const {
  const CounterIdentity& identity = block.counter_identity;
  return selection_.boot_id ? normalize_boot_id(identity.boot_id) == *selection_.boot_id
                            : identity.machine_id == machine_id_;
}

void IndexedHistory::add_to_extents(const HistoryExtent& location, const ValueRange& values) {
  if (!extents_.empty()) {
    // A block's effect depends on its predecessor.
    auto& [last_location, last_values] = extents_.back();
    last_values.add_range(values);
    if (last_location.file == location.file && last_location.end_offset == location.begin_offset &&
        location.end_offset - last_location.begin_offset <= selection_.extent_size) {
      last_location.end_offset = location.end_offset;
      return;
    }
  }
  extents_.push_back({location, values});
}

ValueRange IndexedHistory::find_refinement_context(ValueRange range) const {
  const __int128_t units_per_second =
      get_value_kind() == ValueKind::kCounter ? max_ticks_per_second_ : 1'000'000'000;
  const __int128_t margin = units_per_second * (kRefinementDelay / std::chrono::seconds{1});
  return {static_cast<std::int64_t>(std::max<__int128_t>(range.min_value - margin, INT64_MIN)),
          static_cast<std::int64_t>(std::min<__int128_t>(range.max_value + margin, INT64_MAX))};
}

template <typename AnyRestamper>
Result<AnyRestamper> IndexedHistory::load_range(ValueRange range, AnyRestamper restamper) const {
  constexpr bool kIsRestamper = !std::same_as<AnyRestamper, StampRefiner>;
  const ValueKind kind = get_value_kind();
  const auto refined_history = selection_.keeps_served_bounds
                                   ? nullptr
                                   : std::make_shared<RefinedHistory>(unrefined_periods_);
  const ValueRange context = refined_history ? find_refinement_context(range) : range;
  for (const Extent& extent : extents_) {
    const bool is_needed = extent.values.overlaps_range(range);
    const auto add_block = [&](const HistoryBlock& block) {
      if (!is_selected(block)) {
        return;
      }
      if (is_needed) {
        restamper.add_block(block);
      }
      if (refined_history && is_block_in_range(block, kind, context)) {
        refined_history->add_block(block);
      }
    };
    const Result<> result = extent.values.overlaps_range(context)
                                ? read_history_extent(extent.location, add_block)
                                : Result<>{};
    // An expired file that only the refinement needs leaves a gap, which it does not span.
    if (is_needed) {
      CURLEW_RETURN_IF_ERROR(result);
    } else if constexpr (kIsRestamper) {
      restamper.skip_blocks();
    }
  }
  if constexpr (kIsRestamper) {
    restamper.set_first_estimates(first_estimates_);
  }
  restamper.set_refined_history(refined_history);
  return restamper;
}

}  // namespace curlew
