#include "stream/stamp_merger.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <tuple>

#include "common/duration_text.h"
#include "stream/merge_round.h"
#include "stream/source_identity.h"

namespace curlew {
namespace {

/// The index of a clock is that of its first source.
std::vector<OverlapMarker::SourceOrder> identify_clocks(std::span<const MergeSource> sources) {
  std::map<std::pair<std::string, std::uint32_t>, std::uint32_t> host_clocks;
  std::vector<OverlapMarker::SourceOrder> orders(sources.size());
  for (std::uint32_t index = 0; index < sources.size(); ++index) {
    const SourceSummary& source = sources[index].get_summary();
    orders[index].has_ordered_ties = sources[index].get_reader().has_ordered_ties();
    orders[index].has_ordered_overlaps = sources[index].get_reader().has_ordered_overlaps();
    orders[index].clock_index = index;
    if (source.page_id != 0) {
      // Clones of a running virtual machine share a boot identifier.
      const std::string host_key = source.boot_id + source.host_name;
      auto& stored = host_clocks.try_emplace({host_key, source.page_id}, index).first->second;
      auto& unmasked =
          host_clocks.try_emplace({host_key, source.unmasked_page_id}, index).first->second;
      orders[index].clock_index = stored = unmasked = std::min(stored, unmasked);
    }
  }
  return orders;
}

/// Events with text need about twice their size, because text grows geometrically and is copied.
std::size_t choose_buffer_byte_count(std::span<const MergeSource> sources,
                                     const MergeOptions& options) {
  const auto text_input_count = std::ranges::count_if(sources, [](const MergeSource& source) {
    return !source.get_reader().get_event_id_column();
  });
  return options.buffer_byte_count * sources.size() / (sources.size() + text_input_count);
}

}  // namespace

StampMerger::StampMerger(std::unique_ptr<SharedState> shared, std::vector<MergeSource> sources,
                         const MergeOptions& options)
    : buffer_byte_count_(choose_buffer_byte_count(sources, options)),
      shared_(std::move(shared)),
      sources_(std::move(sources)),
      marker_(identify_clocks(sources_), options.buffer_byte_count * 3 / 2),
      lookahead_ns_(options.max_bound.value_or(Duration{kMaxBoundNs}).count()) {}

Result<StampMerger> StampMerger::open_files(std::span<const std::string> paths,
                                            const MergeOptions& options) {
  if (paths.empty()) {
    return make_input_error("merge needs at least one file");
  }
  if (paths.size() > StampedEvent::kMaxSourceCount) {
    return make_input_error("merge takes at most {} files, got {}", StampedEvent::kMaxSourceCount,
                            paths.size());
  }
  CURLEW_RETURN_IF_ERROR(check_not_negative("--max-bound", options.max_bound.value_or(Duration{})));
  CURLEW_RETURN_IF_ERROR(
      check_not_negative("--max-disorder", options.max_disorder.value_or(Duration{})));
  auto shared = std::make_unique<SharedState>();
  shared->options = options;
  std::vector<std::unique_ptr<StampReader>> readers;
  std::map<InputFile::Identity, std::string_view> opened_paths;
  const auto pipe_group = std::make_shared<SharedPipe::Group>();
  pipe_group->prints_warnings = options.prints_warnings;
  std::map<std::size_t, InputFile> unread_files;
  const auto open_file = [&](std::size_t index) -> Result<> {
    const std::string& path = paths[index];
    CURLEW_ASSIGN_OR_RETURN(InputFile file, InputFile::open_without_reading(path, pipe_group));
    if (const auto [entry, is_new] = opened_paths.emplace(file.get_identity(), path); !is_new) {
      return make_input_error("{}: the file is already an input, as {}", path, entry->second);
    }
    unread_files.emplace(index, std::move(file));
    return {};
  };
  // The wait for the first header must already drain every pipe.
  for (std::size_t index = 0; index < paths.size(); ++index) {
    if (std::error_code ignored_error;
        paths[index] == "-" || std::filesystem::is_other(paths[index], ignored_error)) {
      CURLEW_RETURN_IF_ERROR(open_file(index));
    }
  }
  for (std::size_t index = 0; index < paths.size(); ++index) {
    if (!unread_files.contains(index)) {
      CURLEW_RETURN_IF_ERROR(open_file(index));
    }
    if (InputFile& file = unread_files.at(index); file.is_reopenable()) {
      CURLEW_RETURN_IF_ERROR(file.detect_compression());
    }
  }
  tbb::parallel_for(std::size_t{0}, paths.size(), [&](std::size_t index) {
    std::ignore = unread_files.at(index).verify_compression();  // The first read retries a failure.
  });
  for (std::size_t index = 0; index < paths.size(); ++index) {
    InputFile file = std::move(unread_files.extract(index).mapped());
    if (!file.is_reopenable()) {
      CURLEW_RETURN_IF_ERROR(file.detect_compression());
    }
    CURLEW_ASSIGN_OR_RETURN(auto reader, open_stamps(std::move(file), shared->columns,
                                                     shared->capture_catalog, options));
    readers.push_back(std::move(reader));
  }
  CURLEW_ASSIGN_OR_RETURN(shared->unchecked_origins, identify_sources(readers));
  std::vector<MergeSource> sources;
  sources.reserve(readers.size());
  for (std::unique_ptr<StampReader>& reader : readers) {
    sources.emplace_back(std::move(reader), shared->options,
                         options.buffer_byte_count / paths.size(), shared->scratch_file);
  }
  return StampMerger(std::move(shared), std::move(sources), options);
}

Result<std::optional<EventBatch>> StampMerger::read_batch() {
  while (true) {
    CURLEW_ASSIGN_OR_RETURN(auto batch, marker_.release_batch(lookahead_ns_));
    if (batch || !lookahead_ns_) {
      return batch;
    }
    CURLEW_RETURN_IF_ERROR(merge_next_round());
  }
}

Result<> StampMerger::merge_next_round() {
  CURLEW_RETURN_IF_ERROR(refill_sources(sources_, buffer_byte_count_));
  std::uint64_t lookahead_ns = lookahead_ns_.value_or(0);
  for (std::uint32_t index = 0; index < sources_.size(); ++index) {
    lookahead_ns = std::max(lookahead_ns, sources_[index].get_lookahead_ns());
    marker_.add_outside_ends(sources_[index].get_outside_ends(), index);
  }
  auto batches = merge_buffered_events(sources_, marker_);
  lookahead_ns_ = batches.empty() ? std::nullopt : std::optional{lookahead_ns};
  CURLEW_RETURN_IF_ERROR(marker_.add_batches(std::move(batches)));
  return check_consistency();
}

Result<> StampMerger::check_consistency() const {
  // A late event also causes a conflict. The summary reports it, and the merge keeps every event.
  if (marker_.is_consistent() || std::ranges::any_of(sources_, [](const MergeSource& source) {
        return source.get_summary().requires_max_disorder;
      })) {
    return {};
  }
  const auto widest = std::ranges::max_element(sources_, {}, &MergeSource::get_lookahead_ns);
  return make_input_error(
      "{0}: earliest_ns: a bound of {1} ns reaches events that were already written with "
      "uncertain = 0; discard the output and merge again with --max-bound {1}ns or more",
      widest->get_summary().name, widest->get_lookahead_ns());
}

MergeSummary StampMerger::get_summary() const {
  MergeSummary summary{.uncertain_count = marker_.get_uncertain_count()};
  std::uint64_t below_ns = 0;
  std::uint64_t above_ns = 0;
  for (const MergeSource& input : sources_) {
    const SourceSummary& source = summary.sources.emplace_back(input.get_summary());
    summary.event_count += source.event_count;
    summary.unsynchronized_count += source.unsynchronized_count;
    below_ns = std::max(below_ns, source.max_earliest_distance_ns);
    above_ns = std::max(above_ns, source.max_latest_distance_ns);
  }
  std::vector<InputOrigin> origins = shared_->unchecked_origins;
  for (std::size_t index = 0; index < origins.size(); ++index) {
    if (auto origin = sources_[index].get_final_origin(); origin && origins[index].is_provisional) {
      origin->source = origins[index].source;
      origins[index] = std::move(*origin);
    }
  }
  check_final_origins(std::move(origins), summary.sources);
  summary.certain_separation_ns = below_ns + std::min(above_ns, ~below_ns);  // Saturates.
  return summary;
}

}  // namespace curlew
