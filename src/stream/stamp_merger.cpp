#include "stream/stamp_merger.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <unordered_map>

#include "common/duration_text.h"
#include "stream/source_identity.h"

namespace curlew {
namespace {

/// The index of a clock is that of its first source.
std::vector<OverlapMarker::SourceOrder> identify_clocks(std::span<const MergeSource> sources) {
  // Clones of a running virtual machine share a boot identifier, but not a host name.
  using ClockKey = std::tuple<std::string_view, std::string_view, std::uint32_t>;
  const auto hash_key = [](const ClockKey& key) {
    const std::hash<std::string_view> hash;
    return hash(std::get<0>(key)) + 3 * hash(std::get<1>(key)) + std::get<2>(key);
  };
  std::pmr::monotonic_buffer_resource memory;
  std::pmr::unordered_map<ClockKey, std::uint32_t, decltype(hash_key)> host_clocks(sources.size(),
                                                                                   &memory);
  std::vector<OverlapMarker::SourceOrder> orders(sources.size());
  for (std::uint32_t index = 0; index < sources.size(); ++index) {
    const SourceSummary& source = sources[index].get_summary();
    orders[index].has_ordered_ties = sources[index].get_reader().has_ordered_ties();
    orders[index].has_ordered_overlaps = sources[index].get_reader().has_ordered_overlaps();
    orders[index].has_interfaces = sources[index].get_reader().has_interfaces();
    orders[index].clock_index = index;
    if (source.page_id != 0) {
      const auto find_clock = [&](std::uint32_t page_id) -> std::uint32_t& {
        return host_clocks.try_emplace({source.boot_id, source.host_name, page_id}, index)
            .first->second;
      };
      std::uint32_t& stored = find_clock(source.page_id);
      std::uint32_t& unmasked = find_clock(source.unmasked_page_id);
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
  return options.buffer_byte_count * sources.size() /
         std::max<std::size_t>(sources.size() + text_input_count, 1);
}

Result<> seek_slices(std::span<MergeSource> sources, const MergeOptions& options) {
  std::uint64_t max_bound_ns = options.max_bound.value_or(Duration{}).count();
  for (const MergeSource& source : sources) {
    // An input that declares no limits is allowed the widest bound that a stamp file can have.
    const StampReader& reader = source.get_reader();
    max_bound_ns = std::max(max_bound_ns, reader.get_declared_disorder_ns()
                                              ? reader.get_declared_bound_ns()
                                              : stamp_format::kMaxSynchronizedDistanceNs);
  }
  std::vector<Result<>> results(sources.size());
  tbb::parallel_for(std::size_t{0}, sources.size(), [&](std::size_t index) {
    results[index] = sources[index].seek_slice(max_bound_ns);
  });
  const auto failure = std::ranges::find_if_not(results, &Result<>::has_value);
  return failure != results.end() ? *failure : Result<>{};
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
  CURLEW_ASSIGN_OR_RETURN(const std::vector<InputFile> files,
                          InputFile::open_inputs(paths, options.salvages));
  for (const InputFile& file : files) {
    CURLEW_ASSIGN_OR_RETURN(readers.emplace_back(), open_stamps(file, *shared));
  }
  CURLEW_RETURN_IF_ERROR(identify_sources(readers));
  std::vector<MergeSource> sources;
  sources.reserve(readers.size());
  for (std::unique_ptr<StampReader>& reader : readers) {
    sources.emplace_back(std::move(reader), shared->options,
                         options.buffer_byte_count / paths.size(), shared->scratch_file,
                         *shared->packed_pool);
  }
  if (options.slice != TimeSlice{}) {
    CURLEW_RETURN_IF_ERROR(seek_slices(sources, options));
  }
  tbb::parallel_for(std::size_t{0}, sources.size(),
                    [&](std::size_t index) { sources[index].defer_reading(); });
  return StampMerger(std::move(shared), std::move(sources), options);
}

StampMerger StampMerger::open_ranges(std::span<const BlockRange> ranges,
                                     const MergeOptions& options) {
  auto shared = std::make_unique<SharedState>();
  shared->options = options;
  std::vector<MergeSource> sources;
  sources.reserve(ranges.size());
  std::vector<std::unique_ptr<StampReader>> readers(ranges.size());
  tbb::parallel_for(std::size_t{0}, ranges.size(), [&](std::size_t index) {
    readers[index] = open_block_range(ranges[index], shared->options);
  });
  for (std::unique_ptr<StampReader>& reader : readers) {
    sources.emplace_back(std::move(reader), shared->options,
                         options.buffer_byte_count / ranges.size(), shared->scratch_file,
                         *shared->packed_pool);
  }
  return {std::move(shared), std::move(sources), options};
}

Result<std::int64_t> StampMerger::sample_time_ns() {
  CURLEW_RETURN_IF_ERROR(refill_sources(sources_, buffer_byte_count_));
  std::int64_t time_ns = TimeSlice::kMinNs;
  for (const MergeSource& source : sources_) {
    time_ns = std::max(
        time_ns, source.get_deferred_time_ns().value_or(source.get_reader().get_max_time_ns()));
  }
  return time_ns;
}

Result<std::optional<EventBatch>> StampMerger::read_batch() {
  while (true) {
    CURLEW_ASSIGN_OR_RETURN(auto batch, marker_.release_batch(lookahead_ns_));
    if (batch || !lookahead_ns_) {
      return batch;
    }
    CURLEW_RETURN_IF_ERROR(merge_next_batches());
  }
}

Result<> StampMerger::start_round() {
  CURLEW_RETURN_IF_ERROR(refill_sources(sources_, buffer_byte_count_));
  std::uint64_t lookahead_ns = lookahead_ns_.value_or(0);
  for (std::uint32_t index = 0; index < sources_.size(); ++index) {
    lookahead_ns = std::max(lookahead_ns, sources_[index].get_lookahead_ns());
    marker_.add_outside_ends(sources_[index].get_outside_ends(), index);
  }
  round_.start_round(sources_);
  lookahead_ns_ = round_.is_finished() ? std::nullopt : std::optional{lookahead_ns};
  return {};
}

Result<> StampMerger::merge_next_batches() {
  if (round_.is_finished()) {
    CURLEW_RETURN_IF_ERROR(start_round());
  }
  CURLEW_RETURN_IF_ERROR(marker_.add_batches(lookahead_ns_
                                                 ? round_.merge_next_batches(marker_)
                                                 : std::vector<OverlapMarker::MarkedBatch>{}));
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
    summary.estimated_count += source.estimated_count;
    below_ns = std::max(below_ns, source.max_earliest_distance_ns);
    above_ns = std::max(above_ns, source.max_latest_distance_ns);
  }
  warn_of_omitted_events(summary.sources);
  summary.certain_separation_ns = below_ns + std::min(above_ns, ~below_ns);  // Saturates.
  return summary;
}

}  // namespace curlew
