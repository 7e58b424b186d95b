#pragma once

#include "stream_model_world.h"

// The I/O of a job in the model. Each test of the model includes this file.

namespace curlew::stream_model {

class World::Io final : public SliceIo {
 public:
  Io(World& world, std::size_t index, const SliceJob& job)
      : world_(world), index_(index), job_(job) {}

  Result<RevisionList> fetch_revisions() override {
    RevisionList list;
    for (std::size_t count = 0; count < world_.mergers_.size(); ++count) {
      const std::size_t index = (index_ + count) % world_.mergers_.size();
      const auto& manifests = world_.mergers_[index].disk.manifests;
      if (count != 0 && !world_.mergers_[index_].reachable_peers[index]) {
        continue;
      }
      if (count != 0 && (!world_.can_reach(index_, index) || world_.draw_fault(30))) {
        list.has_failure = true;
      } else if (manifests.contains(job_.slice_index)) {
        list.revisions.push_back({index, count == 0, manifests.at(job_.slice_index)});
      }
    }
    return list;
  }

  Result<std::string> load_data(const StoredRevision& revision) override {
    if (!revision.is_local && world_.draw_fault(10)) {
      return "the download failed";
    }
    loaded_ids_.insert(revision.manifest.data.id);
    return "";
  }

  std::vector<Result<SourceListing>> list_sources(std::span<const std::size_t> indexes) override {
    std::vector<Result<SourceListing>> listings;
    for (const std::size_t source_index : indexes) {
      listings.push_back(world_.list_source(index_, source_index, job_.interval));
    }
    return listings;
  }

  Result<std::optional<MergedData>> merge_revision(std::span<const MergeBase> bases,
                                                   std::span<NewBlocks> blocks) override {
    Events events;
    for (NewBlocks& file : blocks) {
      for (const ListedRange& range : file.ranges) {
        const Source& source = world_.sources_[world_.get_source_index(index_, file.source_index)];
        if (source.files[range.file.header.file_index].is_gone) {
          file.error = "gone";
          file.is_file_gone = true;
          break;
        }
        if (source.files[range.file.header.file_index].is_unreadable) {
          file.error = "unreadable";
          break;
        }
        if (source.is_damaging && world_.draw_fault(2)) {
          file.error = "damaged";
          file.has_timed_out = world_.draw_fault(2);
          break;
        }
        events.emplace(SourceFileKey{file.source_name, range.file.get_id()}, range.begin_offset);
        file.end_offset = range.end_offset;
      }
    }
    if (events.empty() && bases.size() == 1) {
      return std::nullopt;
    }
    ++world_.merge_counts_[job_.slice_index];
    world_.coverage_.join_count += bases.size() > 1 ? 1 : 0;
    for (const MergeBase& base : bases) {
      EXPECT_TRUE(loaded_ids_.contains(base.manifest->data.id));
      for (const auto& event : world_.data_[base.manifest->data.id]) {
        if (std::ranges::binary_search(base.files, event.first)) {
          events.insert(event);
        }
      }
    }
    std::map<SourceFileKey, std::uint64_t> counts;
    for (const auto& event : events) {
      ++counts[event.first];
    }
    const SliceData data{.id = world_.data_.size(), .totals = {.event_count = events.size()}};
    world_.data_.push_back(std::move(events));
    loaded_ids_.insert(data.id);
    return MergedData{data, {counts.begin(), counts.end()}};
  }

  Result<> store_revision(const SliceManifest& manifest) override {
    if (world_.mergers_[index_].is_disk_full) {
      return make_failure("the disk is full");
    }
    auto& manifests = world_.mergers_[index_].disk.manifests;
    const auto previous = manifests.find(job_.slice_index);
    EXPECT_TRUE(loaded_ids_.contains(manifest.data.id) ||
                (previous != manifests.end() && previous->second.data == manifest.data));
    if (previous != manifests.end()) {
      EXPECT_TRUE(manifest.includes_revision(previous->second));
      const bool has_gap = std::ranges::any_of(manifest.sources, [](const MergedSource& source) {
        return std::ranges::any_of(source.files, &MergedFile::has_gap);
      });
      EXPECT_TRUE(std::ranges::includes(world_.data_[manifest.data.id],
                                        world_.data_[previous->second.data.id]) ||
                  (world_.loses_blocks_ && has_gap));
      const auto states = std::pair(previous->second.get_state(), manifest.get_state());
      world_.coverage_.fall_count += states == std::pair(SourceState::kComplete, SourceState::kGap);
      world_.coverage_.recovery_count +=
          states == std::pair(SourceState::kGap, SourceState::kComplete);
    }
    world_.check_revision(manifest);
    world_.coverage_.takeover_count +=
        job_.is_owner && job_.slice_index % world_.mergers_.size() != index_ ? 1 : 0;
    manifests[job_.slice_index] = manifest;
    return {};
  }

 private:
  World& world_;
  std::size_t index_;
  const SliceJob& job_;
  std::set<std::uint64_t> loaded_ids_;
};

inline bool World::perform_io(std::size_t index, RunningJob& running) {
  Merger& merger = mergers_[index];
  if (merger.scheduler->needs_checkpoint(running.job.slice_index)) {
    save_checkpoint(merger);
  }
  ++job_count_;
  Io io(*this, index, running.job);
  Result<SliceOutcome> outcome = update_slice(running.job, lists_[merger.list_index], io);
  if (!outcome) {
    EXPECT_TRUE(merger.is_disk_full) << outcome.error().message;
    kill_merger(merger);
    return false;
  }
  running.outcome = std::move(*outcome);
  return true;
}

}  // namespace curlew::stream_model
