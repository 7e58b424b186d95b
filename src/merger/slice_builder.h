#pragma once

#include <atomic>
#include <functional>
#include <map>

#include "merger/absent_files.h"
#include "merger/merge_queue.h"
#include "merger/merger_metrics.h"
#include "merger/merger_set.h"
#include "merger/observation_store.h"
#include "merger/slice_copier.h"
#include "merger/slice_store.h"
#include "stamp_source/source_set.h"
#include "stream/slice_merge.h"

namespace curlew {

/// What the jobs of one merger share.
struct BuilderContext {
  std::span<const StreamSource> sources;
  SliceGrid grid;
  std::size_t merger_index = 0;
  const SliceStore* store = nullptr;
  MergerSet* peers = nullptr;
  SourceSet* source_set = nullptr;
  ObservationStore* observations = nullptr;
  AbsentFiles* absent_files = nullptr;
  Duration seal_timeout{};
  Duration source_timeout{};
  MergeQueue* merge_queue = nullptr;
  /// Receives every result of SourceSet::list_sources().
  std::function<void(std::span<const std::size_t>, std::span<const Result<SourceListing>>)>
      observe_listings;
  std::atomic<std::uint64_t>* progress_count = nullptr;  ///< For SliceRequest.
  std::shared_ptr<SliceCopier> copier = std::make_shared<SliceCopier>();
  std::shared_ptr<RunningOutputs> outputs = std::make_shared<RunningOutputs>();
};

/// Performs the I/O of one job.
class SliceBuilder final : public SliceIo {
 public:
  SliceBuilder(const BuilderContext& context, const SliceJob& job, PhaseTimes& phase_times)
      : context_(context), job_(job), phase_times_(phase_times) {}
  SliceBuilder(const SliceBuilder&) = delete;
  SliceBuilder& operator=(const SliceBuilder&) = delete;
  ~SliceBuilder() override { context_.outputs->remove_output(job_.slice_index); }

  Result<RevisionList> fetch_revisions() override;
  Result<std::string> load_data(const StoredRevision& revision) override;
  std::vector<Result<SourceListing>> list_sources(
      std::span<const std::size_t> source_indexes) override;
  Result<std::optional<MergedData>> merge_revision(std::span<const MergeBase> bases,
                                                   std::span<NewBlocks> blocks) override;
  Result<> store_revision(const SliceManifest& manifest) override;

  /// Returns whether the error that has ended the job is a failed read of the local revision.
  [[nodiscard]] bool has_read_error() const { return has_read_error_; }

 private:
  /// A shutdown fails all calls to the sources, which must not be stored as a sealed slice.
  [[nodiscard]] Result<> check_not_cancelled() const;
  /// These return why the file cannot be used, or an empty string.
  [[nodiscard]] Result<std::string> verify_local_file(const SliceData& data);
  [[nodiscard]] Result<std::string> download_file(std::size_t merger_index, const SliceData& data);
  [[nodiscard]] Result<std::vector<SliceReader>> open_layers(const SliceManifest& manifest) const;

  const BuilderContext& context_;
  const SliceJob& job_;
  PhaseTimes& phase_times_;
  bool has_revision_ = false;
  bool has_read_error_ = false;
  /// Downloaded and merged data, by SliceData::id.
  std::map<std::uint64_t, TemporaryData> temporary_data_;
};

}  // namespace curlew
