#include "stream/segment_merge.h"

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>
#include <tbb/task_group.h>

#include <algorithm>
#include <atomic>
#include <mutex>

#include "stream/segment_encoder.h"

namespace curlew {
namespace {

/// No unsettled event precedes this time and file.
using Horizon = std::pair<std::int64_t, std::uint32_t>;

/// Calls `run_task` for each index below `count`, in ascending order as threads become free, until
/// one returns false.
void run_in_order(std::size_t count, const auto& run_task) {
  std::atomic<std::size_t> next_index = 0;
  const auto thread_count = static_cast<std::size_t>(tbb::this_task_arena::max_concurrency());
  tbb::parallel_for(std::size_t{0}, std::min(count, thread_count), [&](std::size_t /*thread*/) {
    for (std::size_t index = 0; (index = next_index++) < count && run_task(index);) {
    }
  });
}

/// Decodes the sources' blocks, about in the order of their times.
class SourceDecoder {
 public:
  explicit SourceDecoder(std::span<MergeSource> sources) : sources_(sources) {}

  /// Returns std::nullopt once every source has ended.
  [[nodiscard]] std::optional<Horizon> find_horizon() const {
    std::optional<Horizon> horizon;
    for (std::uint32_t index = 0; index < sources_.size(); ++index) {
      if (const Horizon key{sources_[index].get_settled_time_ns(), index};
          sources_[index].has_unread_input() && (!horizon || key < *horizon)) {
        horizon = key;
      }
    }
    return horizon;
  }

  /// Decodes until about `event_count` settled events are within the horizon.
  Result<> decode_events(std::uint64_t event_count) {
    while (const std::optional<Horizon> horizon = find_horizon()) {
      const std::uint64_t leading_count = estimate_leading_count(*horizon);
      if (leading_count >= event_count) {
        break;
      }
      // A burst exhausts the quota, before the files that were decoded first are far ahead.
      const std::uint64_t quota = std::max(event_count / 8, (event_count - leading_count) / 2) + 1;
      const std::int64_t time_ns = add_saturating(horizon->first, step_ns_);
      CURLEW_ASSIGN_OR_RETURN(const Progress progress,
                              decode_sources(quota, [&](const auto& source) {
                                return source.get_settled_time_ns() <= time_ns;
                              }));
      if (progress.event_count < quota / 2) {
        step_ns_ =
            (std::min(step_ns_, UINT64_MAX / 16) + 1) * (progress.event_count < quota / 16 ? 8 : 2);
      } else if (progress.event_count >= quota && progress.has_repeated_source) {
        step_ns_ /= 4;
      }
    }
    return {};
  }

  /// Returns whether the interval of an unsettled event of `source` can start by `time_ns`.
  [[nodiscard]] static bool can_reach(const MergeSource& source, std::int64_t time_ns) {
    return source.has_unread_input() &&
           subtract_saturating(source.get_settled_time_ns(), source.get_lookahead_ns()) <= time_ns;
  }

  /// Decodes until can_reach() is false for every source.
  Result<> decode_lookahead(std::int64_t time_ns) {
    return decode_sources(UINT64_MAX,
                          [&](const MergeSource& source) { return can_reach(source, time_ns); })
        .map([](const Progress& /*progress*/) {});
  }

 private:
  struct Progress {
    std::uint64_t event_count = 0;
    bool has_repeated_source = false;  ///< One of them took several steps.
  };

  /// Assumes that each source's settled events are evenly spaced.
  [[nodiscard]] std::uint64_t estimate_leading_count(const Horizon& horizon) const {
    double event_count = 0;
    for (std::uint32_t index = 0; index < sources_.size(); ++index) {
      const MergeSource& source = sources_[index];
      const auto count = static_cast<double>(source.get_settled_count());
      if (Horizon{source.get_settled_time_ns(), index} <= horizon) {
        event_count += count;
      } else if (const std::int64_t first_ns = source.get_min_time_ns(); first_ns < horizon.first) {
        event_count += count * static_cast<double>(get_distance_ns(first_ns, horizon.first)) /
                       static_cast<double>(get_distance_ns(first_ns, source.get_settled_time_ns()));
      }
    }
    return static_cast<std::uint64_t>(event_count);
  }

  /// Decodes each source while it `is_behind`, until there are `quota` further events.
  Result<Progress> decode_sources(std::uint64_t quota, const auto& is_behind) {
    std::vector<MergeSource*> sources;
    for (MergeSource& source : sources_) {
      if (source.has_unread_input() && is_behind(source)) {
        sources.push_back(&source);
      }
    }
    std::atomic<std::uint64_t> event_count = 0;
    std::atomic<bool> has_repeated_source = false;
    std::mutex failure_mutex;
    Result<> failure;
    run_in_order(sources.size(), [&](std::size_t index) {
      MergeSource& source = *sources[index];
      int step_count = 0;
      for (; source.has_unread_input() && is_behind(source) && event_count < quota; ++step_count) {
        const std::size_t previous_count = source.get_settled_count();
        if (const Result<> result = source.settle_more_events(); !result) {
          const std::scoped_lock lock(failure_mutex);
          failure = result;
          return false;
        }
        event_count += source.get_settled_count() - previous_count;
      }
      if (step_count > 1 && !has_repeated_source) {
        has_repeated_source = true;
      }
      return event_count < quota;
    });
    return failure.map([&] { return Progress{event_count, has_repeated_source}; });
  }

  std::span<MergeSource> sources_;
  std::uint64_t step_ns_ = 100'000;  ///< How far past the horizon one step decodes.
};

/// Each round decodes the events of some segments, and then encodes those in parallel. The previous
/// round's are written meanwhile.
class SegmentMerge {
 public:
  SegmentMerge(StampMerger& merger, const SliceRequest& request, SliceWriter& writer)
      : sources_(merger.get_sources()),
        pool_(merger.get_pool()),
        decoder_(sources_),
        writer_(writer),
        segment_event_count_(request.segment_event_count),
        encoders_(tbb::this_task_arena::max_concurrency()),
        buffer_size_(
            std::max(request.buffer_byte_count, encoders_.size() * kMergeThreadMemorySize)),
        file_memory_size_(estimate_merge_cost(request).file_memory_size) {
    for (const OverlapMarker::SourceOrder& order : merger.list_source_orders()) {
      clock_indices_.push_back(order.clock_index);
      round_.clocks.push_back({order.has_ordered_overlaps ? order.clock_index : kUnorderedGroup});
    }
  }

  Result<> write_all_segments() {
    const Result<> result = run_rounds();
    write_task_.wait();
    return result ? write_result_ : result;
  }

 private:
  Result<> run_rounds() {
    const std::uint64_t slack_count = segment_event_count_ / 4 + 1;
    CURLEW_RETURN_IF_ERROR(decoder_.decode_events(slack_count));
    list_runs();
    for (std::uint64_t extra_count = 0; !is_finished_;) {
      const std::size_t segment_count = choose_segment_count();
      CURLEW_RETURN_IF_ERROR(
          decoder_.decode_events(segment_count * segment_event_count_ + slack_count + extra_count));
      CURLEW_ASSIGN_OR_RETURN(const bool has_segment, run_round(segment_count));
      // Without a segment, the decoder's estimate was too high.
      extra_count = has_segment ? 0 : 2 * extra_count + segment_event_count_;
    }
    return {};
  }

  /// Returns how many segments fit in the buffer, if their events are as large as the last listed
  /// ones. The caller's estimate assumes one word for each.
  [[nodiscard]] std::size_t choose_segment_count() const {
    constexpr std::size_t kMaxSegmentsPerThread = 4;
    std::uint64_t event_count = 1;
    std::uint64_t byte_count = sizeof(std::uint64_t);
    for (const SettledRun& run : round_.runs) {
      event_count += run.get_count();
      byte_count += run.get_count() * run.get_events().get_event_size();
    }
    const std::size_t size_factor = (byte_count / event_count + 5) / sizeof(std::uint64_t);
    const std::size_t file_excess =
        std::min((size_factor - 1) * file_memory_size_, buffer_size_ / 2);
    const std::size_t count = (buffer_size_ - file_excess) / (size_factor * kMergeThreadMemorySize);
    // With this many threads, writing the previous round outlasts the decoding. The writing
    // thread's segments would then make all the others wait.
    constexpr std::size_t kMinThreadCountForWriter = 8;
    const bool has_writer =
        encoders_.size() >= kMinThreadCountForWriter && !written_segments_.empty();
    const std::size_t thread_count = encoders_.size() - (has_writer ? 1 : 0);
    return count < thread_count
               ? std::max<std::size_t>(count, 1)
               : std::min(count / thread_count, kMaxSegmentsPerThread) * thread_count;
  }

  void list_runs() {
    constexpr std::size_t kGroupSize = 128;
    std::vector<std::vector<SettledRun>> groups((sources_.size() + kGroupSize - 1) / kGroupSize);
    tbb::parallel_for(std::size_t{0}, groups.size(), [&](std::size_t group) {
      for (auto file = static_cast<std::uint32_t>(group * kGroupSize);
           file < std::min((group + 1) * kGroupSize, sources_.size()); ++file) {
        const MergeSource& source = sources_[file];
        for (std::size_t index = 0; index < source.get_settled_count();) {
          const std::size_t end_index =
              std::min<std::size_t>(source.get_settled_count(), index + INT32_MAX);
          index += groups[group].emplace_back(source.get_run(index, end_index), file).get_count();
        }
        round_.clocks[file].max_earliest_distance_ns =
            source.get_summary().max_earliest_distance_ns;
        round_.clocks[file].max_latest_distance_ns = source.get_summary().max_latest_distance_ns;
      }
    });
    round_.runs.clear();
    for (const std::vector<SettledRun>& runs : groups) {
      round_.runs.insert(round_.runs.end(), runs.begin(), runs.end());
    }
    for (std::size_t file = 0; const MergeSource& source : sources_) {
      const auto add_to = [group = round_.clocks[file++].overlap_group](auto& side) {
        return [&side, group](std::int64_t time_ns, std::uint32_t /*interface_bits*/) {
          side.intervals.add_end(time_ns, group);
        };
      };
      source.get_outside_ends().latest_before.visit_ends(add_to(round_.earlier_ends));
      source.get_outside_ends().earliest_after.visit_ends(add_to(round_.later_ends));
    }
  }

  /// Returns false if too few events are within the horizon for a segment.
  Result<bool> run_round(std::size_t expected_count) {
    list_runs();
    const std::optional<Horizon> unread_horizon = decoder_.find_horizon();
    const bool has_ended = !unread_horizon;
    const Horizon horizon = unread_horizon.value_or(Horizon{TimeSlice::kMaxNs, UINT32_MAX});
    const std::uint64_t event_count =
        count_leading_events(round_.runs, horizon.first, horizon.second);
    const std::size_t available_count =
        (event_count + (has_ended ? segment_event_count_ - 1 : 0)) / segment_event_count_;
    // The last round takes a remainder, for which most threads would otherwise be idle.
    const std::size_t segment_count = has_ended && available_count < 2 * expected_count
                                          ? available_count
                                          : std::min(available_count, expected_count);
    is_finished_ = has_ended && segment_count == available_count;
    if (segment_count == 0) {
      return false;
    }
    std::vector<RunPositions> points(segment_count + 1);
    tbb::parallel_for(std::size_t{0}, points.size(), [&](std::size_t index) {
      points[index] = find_rank(round_.runs, std::min(index * segment_event_count_, event_count),
                                horizon.first, event_count);
    });
    encoded_segments_.resize(std::max(encoded_segments_.size(), segment_count));
    std::vector<std::optional<std::int64_t>> certain_ends_ns(segment_count);
    run_in_order(segment_count, [&](std::size_t index) {
      auto& encoder = encoders_[tbb::this_task_arena::current_thread_index()];
      if (!encoder) {
        encoder = std::make_unique<SegmentEncoder>(clock_indices_, pool_);
      }
      certain_ends_ns[index] = encoder->encode_segment(round_, points[index], points[index + 1],
                                                       encoded_segments_[index]);
      return true;
    });
    // A segment is encoded again if an unsettled event could make one of its events uncertain.
    const auto is_reached = [&](std::optional<std::int64_t> time_ns) {
      return time_ns && std::ranges::any_of(sources_, [&](const MergeSource& source) {
               return SourceDecoder::can_reach(source, *time_ns);
             });
    };
    const std::size_t final_count =
        std::ranges::find_if(certain_ends_ns, is_reached) - certain_ends_ns.begin();
    if (final_count > 0) {
      CURLEW_RETURN_IF_ERROR(release_segments(final_count, points[final_count]));
    }
    if (final_count < segment_count) {
      CURLEW_RETURN_IF_ERROR(decoder_.decode_lookahead(*std::ranges::max(certain_ends_ns)));
    }
    return true;
  }

  /// Starts to write the first `segment_count` segments, and consumes their events.
  Result<> release_segments(std::size_t segment_count, const RunPositions& end) {
    const std::int64_t last_ns = encoded_segments_[segment_count - 1].entry.last_time_ns;
    write_task_.wait();
    CURLEW_RETURN_IF_ERROR(write_result_);
    std::vector<std::size_t> event_counts(sources_.size());
    for (std::size_t index = 0; index < end.size(); ++index) {
      event_counts[round_.runs[index].get_file_index()] += end[index];
    }
    writer_.count_file_events(event_counts);
    std::swap(encoded_segments_, written_segments_);
    write_task_.run([this, segment_count] {
      for (std::size_t index = 0; index < segment_count && write_result_; ++index) {
        write_result_ = writer_.write_segment(written_segments_[index]);
      }
    });
    if (encoders_.size() == 1) {
      write_task_.wait();  // No other thread would run it.
    }
    if (!is_finished_) {
      round_.earlier_ends = round_.find_earlier_ends(end, last_ns, TimeSlice::kMinNs);
      tbb::parallel_for(std::size_t{0}, sources_.size(), [&](std::size_t file) {
        sources_[file].consume_events(event_counts[file], last_ns);
      });
    }
    return {};
  }

  std::span<MergeSource> sources_;
  std::pmr::memory_resource& pool_;
  SourceDecoder decoder_;
  SliceWriter& writer_;
  std::size_t segment_event_count_;
  std::vector<std::unique_ptr<SegmentEncoder>> encoders_;  ///< By thread.
  std::size_t buffer_size_;
  std::size_t file_memory_size_;
  std::vector<std::uint32_t> clock_indices_;
  SliceRound round_;
  bool is_finished_ = false;
  std::vector<EncodedSegment> encoded_segments_;
  std::vector<EncodedSegment> written_segments_;  ///< `write_task_` owns these and the result.
  Result<> write_result_;
  tbb::task_group write_task_;
};

}  // namespace

Result<> write_segments(StampMerger& merger, const SliceRequest& request, SliceWriter& writer) {
  return SegmentMerge(merger, request, writer).write_all_segments();
}

}  // namespace curlew
