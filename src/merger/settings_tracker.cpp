#include "merger/settings_tracker.h"

#include <algorithm>

#include "common/field_codec.h"

namespace curlew {
namespace {

/// Hashes what decides which sources a slice needs, and which mergers hold it.
std::uint64_t compute_configuration_id(const StreamSettings& settings,
                                       const SchedulerOptions& options) {
  Bytes bytes;
  ByteWriter writer(bytes);
  FieldEncoder<> encoder{writer};
  encoder(options.grid.length_ns, options.merger_index, options.merger_count, options.copy_count,
          settings.table.accepted_reboot_end_ns, std::uint64_t{settings.sources.size()});
  for (const StreamSource& line : settings.sources) {
    encoder(line.name, line.lifetime.begin_ns, line.lifetime.end_ns);
  }
  for (const SourceRecord& record : settings.table.records) {
    encoder(record.name, record.edit_number, record.is_retired, record.line_lifetime.begin_ns,
            record.line_lifetime.end_ns, std::uint64_t{record.lifetimes.size()},
            std::uint64_t{record.rollbacks.size()});
    for (const StreamInterval& lifetime : record.lifetimes) {
      encoder(lifetime.begin_ns, lifetime.end_ns);
    }
    for (const IndexPosition& rollback : record.rollbacks) {
      encoder(rollback.watermark_ns, rollback.index_id);
    }
  }
  return std::hash<std::string_view>{}(view_as_text(bytes));
}

}  // namespace

Result<SettingsTracker> SettingsTracker::start_run(const MergerStart& start,
                                                   std::span<const StreamSettings> peer_settings) {
  SettingsTracker tracker;
  StreamSettings& settings = tracker.settings_ = start.options;
  std::optional<std::vector<StreamSource>> previous_lines;
  if (const std::optional<StreamSettings>& stored = start.stored) {
    CURLEW_RETURN_IF_ERROR(check_settings_change(*stored, settings));
    // An unchanged --from must not bring back the slices that have expired.
    settings.first_slice = settings.from_ns == stored->from_ns
                               ? stored->first_slice
                               : std::min(settings.first_slice, stored->first_slice);
    settings.table.join_table(stored->table);
    settings.unconfirmed_end_slice = std::min(stored->unconfirmed_end_slice, start.current_slice);
    settings.is_refilling = stored->is_refilling || start.is_restored;
    previous_lines = stored->sources;
  } else {
    settings.unconfirmed_end_slice = start.current_slice;
    settings.is_refilling = true;
  }
  for (const StreamSettings& peer : peer_settings) {
    settings.table.join_table(peer.table);
  }
  CURLEW_RETURN_IF_ERROR(settings.table.apply_lines(previous_lines, settings.sources));
  tracker.has_answered_.resize(settings.merger_count);
  return tracker;
}

void SettingsTracker::observe_peer(std::size_t merger_index, const StreamSettings* settings) {
  has_answered_[merger_index] = true;
  if (settings == nullptr) {
    return;
  }
  if (settings->table != settings_.table) {
    const SourceTable previous = settings_.table;
    has_new_edit_ = settings_.table.join_table(settings->table) || has_new_edit_;
    if (settings_.table != previous) {
      has_new_table_ = true;
      ++change_count_;
    }
  }
  // A peer that has no table either has still listed the sources since its own start.
  if (settings->unconfirmed_end_slice < settings_.unconfirmed_end_slice) {
    settings_.unconfirmed_end_slice = settings->unconfirmed_end_slice;
    ++change_count_;
  }
}

void SettingsTracker::observe_outcome(const SliceJob& job, const SliceOutcome& outcome) {
  const std::uint64_t previous_count = change_count_;
  for (const auto& [name, index_id] : outcome.new_coverage) {
    change_count_ +=
        settings_.table.find_record(name)->add_coverage(index_id, job.interval) ? 1 : 0;
  }
  // A copy of the table is not cheap, so a sweep to earlier slices makes none. The next run has
  // them.
  if (!outcome.new_coverage.empty() && change_count_ == previous_count) {
    has_new_table_ = true;
  }
  for (const std::string& name : outcome.overrun_names) {
    if (settings_.table.find_record(name)->add_overrun(job.interval)) {
      has_new_table_ = true;
      ++change_count_;
    }
  }
}

void SettingsTracker::observe_rollback(std::string_view source_name,
                                       const IndexPosition& rollback) {
  if (settings_.table.find_record(source_name)->add_rollback(rollback)) {
    has_new_table_ = has_new_edit_ = true;
    ++change_count_;
  }
}

void SettingsTracker::set_first_slice(std::int64_t first_slice) {
  change_count_ += std::exchange(settings_.first_slice, first_slice) != first_slice ? 1 : 0;
}

void SettingsTracker::update_scheduler(SliceScheduler& scheduler) {
  has_answered_[scheduler.get_options().merger_index] = true;
  if (settings_.unconfirmed_end_slice != 0 && std::ranges::count(has_answered_, false) == 0) {
    // No merger has stored a past slice, so there is nothing to copy.
    settings_.unconfirmed_end_slice = 0;
    settings_.is_refilling = false;
    ++change_count_;
  }
  scheduler.withhold_slices(settings_.unconfirmed_end_slice);
  if (std::exchange(has_new_table_, false)) {
    scheduler.set_table(std::make_shared<SourceTable>(settings_.table),
                        std::exchange(has_new_edit_, false));
  }
  if (settings_.is_refilling && scheduler.has_checked_all_slices()) {
    settings_.is_refilling = false;
    ++change_count_;
  }
}

void SettingsTracker::resume_scheduler(SliceScheduler& scheduler,
                                       const SchedulerCheckpoint& checkpoint) const {
  if (checkpoint.configuration_id == compute_configuration_id(settings_, scheduler.get_options()) &&
      checkpoint.sources.size() == settings_.sources.size() &&
      checkpoint.peers.size() == scheduler.get_options().merger_count) {
    scheduler.resume_run(checkpoint);
  }
}

SchedulerCheckpoint SettingsTracker::make_checkpoint(SliceScheduler& scheduler) {
  update_scheduler(scheduler);
  SchedulerCheckpoint checkpoint = scheduler.make_checkpoint();
  checkpoint.configuration_id = compute_configuration_id(settings_, scheduler.get_options());
  return checkpoint;
}

}  // namespace curlew
