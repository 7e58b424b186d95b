#include "stamp_source/follower_set.h"

#include <algorithm>
#include <utility>

namespace curlew {
namespace {

/// In each update.
constexpr std::size_t kMaxPolledWriterCount = 16;

bool has_repairable_loss(const StampIndex& index, std::uint64_t writer_id) {
  return std::ranges::any_of(index.losses, [writer_id](const ListedLoss& loss) {
    return loss.file_id.writer_id == writer_id && loss.begin_offset != 0;
  });
}

/// If only some files of a forgotten writer return, the others are a gap up to kLossMarginNs after
/// its events. The watermark must have passed that time.
bool can_forget_writer(const IndexUpdate& update, std::uint64_t writer_id,
                       const WriterPosition& position) {
  return !has_repairable_loss(update.index, writer_id) &&
         (position.max_time_ns == stamp_format::kNoTimeNs ||
          update.index.watermark_ns > add_time_offset(position.max_time_ns, kLossMarginNs) ||
          position.max_time_ns > update.max_watermark_ns);
}

}  // namespace

FollowerSet::FollowerSet(IndexCheckpoint checkpoint)
    : checkpoint_(std::move(checkpoint)), is_checkpoint_changed_(false), is_reindexing_(false) {
  for (const auto& [writer_id, position] : checkpoint_.writers) {
    followers_.try_emplace(writer_id, writer_id, position);
    active_writers_.insert(writer_id);
  }
}

std::int64_t FollowerSet::follow_writers(IndexUpdate& update) {
  std::int64_t watermark_ns = update.host_watermark_ns;
  const auto hold_watermark = [&](const std::string& cause) {
    watermark_ns = stamp_format::kNoTimeNs;
    update.warnings.push_back(cause + ", so the watermark cannot advance");
  };
  std::ranges::for_each(update.directory.get_problems(), hold_watermark);
  activate_changed_writers(update);
  activate_polled_writers();
  // The writer that is furthest behind comes first, so that a backlog advances evenly.
  std::vector<std::pair<std::int64_t, std::uint64_t>> order;
  order.reserve(active_writers_.size());
  for (const std::uint64_t writer_id : active_writers_) {
    order.emplace_back(followers_.at(writer_id).get_position().watermark_ns, writer_id);
  }
  std::ranges::sort(order);
  running_writers_.clear();
  newly_dead_writers_.clear();
  for (const auto& [previous_ns, writer_id] : order) {
    WriterFollower& follower = followers_.at(writer_id);
    polled_writers_.erase(writer_id);
    const Result<bool> has_ended = follower.index_new_blocks(update);
    if (has_ended != true) {
      running_writers_.insert(writer_id);
    } else if (follower.take_death_flag() && !is_writer_closed(writer_id) &&
               !follower.get_position().is_imported) {
      newly_dead_writers_.insert(writer_id);
    }
    if (!has_ended) {
      hold_watermark(fmt::format("writer {:016x}: {}", writer_id, has_ended.error().message));
    } else if (!*has_ended) {
      const std::int64_t writer_ns = follower.get_position().watermark_ns;
      watermark_ns = std::min(watermark_ns, writer_ns);
      std::int64_t& max_ns = update.index.boots.back().max_writer_watermark_ns;
      max_ns = std::max(max_ns > update.max_watermark_ns ? writer_ns : max_ns,
                        round_watermark(writer_ns));
    } else if (update.directory.find_file_from({writer_id, 0}) != nullptr) {
      active_writers_.erase(writer_id);
      if (!follower.has_ended_for_good()) {
        polled_writers_.insert(writer_id);
      }
    } else if (can_forget_writer(update, writer_id, follower.get_position())) {
      writers_without_files_.push_back(writer_id);
    }
    record_position(writer_id, follower.get_position());
  }
  return watermark_ns;
}

bool FollowerSet::is_writer_closed(std::uint64_t writer_id) const {
  const auto follower = followers_.find(writer_id);
  return follower != followers_.end() &&
         follower->second.get_position().state == WriterPosition::State::kClosed;
}

void FollowerSet::remove_writers_without_files(StampDirectory& directory,
                                               const std::set<std::uint64_t>& kept_writers) {
  for (const std::uint64_t writer_id : std::exchange(writers_without_files_, {})) {
    if (!kept_writers.contains(writer_id) && directory.remove_registration(writer_id)) {
      followers_.erase(writer_id);
      active_writers_.erase(writer_id);
      checkpoint_.writers.erase(writer_id);
      is_checkpoint_changed_ = true;
    }
  }
}

Result<> FollowerSet::save_checkpoint(IndexStore& store, bool saves_any_change) {
  if (is_checkpoint_due_ || (saves_any_change && is_checkpoint_changed_)) {
    CURLEW_RETURN_IF_ERROR(store.save_checkpoint(checkpoint_));
    is_checkpoint_due_ = is_checkpoint_changed_ = false;
  }
  return {};
}

void FollowerSet::activate_changed_writers(const IndexUpdate& update) {
  StampDirectory& directory = update.directory;
  std::set<std::uint64_t> writer_ids = directory.take_changed_writers();
  if (is_reindexing_) {
    for (const auto& [id, file] : directory.get_files()) {
      writer_ids.insert(id.writer_id);
    }
    writer_ids.insert(directory.get_registered_writers().begin(),
                      directory.get_registered_writers().end());
  }
  if (new_writer_watermark_ns_ > update.max_watermark_ns) {
    new_writer_watermark_ns_ = stamp_format::kNoTimeNs;
  }
  const std::int64_t published_ns = update.index.watermark_ns;
  for (const std::uint64_t writer_id : writer_ids) {
    if (!followers_.contains(writer_id)) {
      if (directory.find_file_from({writer_id, 0}) == nullptr &&
          !directory.get_registered_writers().contains(writer_id)) {
        continue;
      }
      // With the published watermark, overlapping new writers would hold it forever.
      WriterPosition start{.watermark_ns = std::max(published_ns, new_writer_watermark_ns_)};
      start.is_imported = !is_reindexing_;  // Until its follower sees a registration.
      // A registration is removed only with the writer's position.
      if (is_reindexing_ || !directory.has_original_registration(writer_id)) {
        start.reindexed_end_ns =
            published_ns != stamp_format::kNoTimeNs ? published_ns : update.host_watermark_ns;
      }
      followers_.try_emplace(writer_id, writer_id, start,
                             is_reindexing_ && published_ns != stamp_format::kNoTimeNs);
    }
    followers_.at(writer_id).report_change();
    active_writers_.insert(writer_id);
  }
  is_reindexing_ = false;
  // An unreadable file may be of a writer that is older than this update.
  if (directory.get_problems().empty()) {
    new_writer_watermark_ns_ = std::max(new_writer_watermark_ns_, update.host_watermark_ns);
  }
}

void FollowerSet::activate_polled_writers() {
  auto next = polled_writers_.upper_bound(last_polled_writer_);
  for (std::size_t count = std::min(kMaxPolledWriterCount, polled_writers_.size()); count > 0;
       --count) {
    next = next != polled_writers_.end() ? next : polled_writers_.begin();
    last_polled_writer_ = *next++;
    active_writers_.insert(last_polled_writer_);
  }
}

void FollowerSet::record_position(std::uint64_t writer_id, const WriterPosition& position) {
  const auto [entry, is_new] = checkpoint_.writers.try_emplace(writer_id, position);
  WriterPosition& recorded = entry->second;
  is_checkpoint_due_ |=
      is_new || recorded.state != position.state || recorded.file_index != position.file_index;
  is_checkpoint_changed_ |= std::exchange(recorded, position) != position;
}

}  // namespace curlew
