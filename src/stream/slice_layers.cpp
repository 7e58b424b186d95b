#include "stream/slice_layers.h"

#include <algorithm>
#include <map>

#include "stream/event_interleaver.h"

namespace curlew {
namespace {

/// Extends `file` by its entry in a higher layer.
void add_file_entry(SliceSource& file, const SliceSource& later) {
  file.clock_id = later.clock_id;
  file.event_count += later.event_count;
  if (later.last_time_ns != stamp_format::kNoTimeNs) {
    file.last_time_ns = later.last_time_ns;
  }
  file.latest_before_ns = std::max(file.latest_before_ns, later.latest_before_ns);
  if (const auto time_ns = later.earliest_after_ns) {
    file.earliest_after_ns = std::min(file.earliest_after_ns.value_or(*time_ns), *time_ns);
  }
}

void add_layer_totals(SliceTotals& totals, const SliceTotals& layer) {
  totals.event_count += layer.event_count;
  totals.uncertain_count += layer.uncertain_count;
  totals.unsynchronized_count += layer.unsynchronized_count;
  totals.estimated_count += layer.estimated_count;
  totals.max_earliest_distance_ns =
      std::max(totals.max_earliest_distance_ns, layer.max_earliest_distance_ns);
  totals.max_latest_distance_ns =
      std::max(totals.max_latest_distance_ns, layer.max_latest_distance_ns);
}

struct CombinedLayers : SliceReader::Metadata {
  /// For each layer, the index in `directory` of each of its files.
  std::vector<std::vector<std::uint32_t>> file_indices;
};

Result<CombinedLayers> combine_directories(std::span<const SliceReader> layers) {
  const SliceDirectory& first = layers.front().get_directory();
  CombinedLayers combined{{{first.from_ns, first.to_ns}}};
  std::vector<std::span<const SliceSource>> remaining_files;
  std::size_t entry_count = 0;
  for (const SliceReader& layer : layers) {
    const SliceDirectory& directory = layer.get_directory();
    if (directory.from_ns != first.from_ns || directory.to_ns != first.to_ns) {
      return make_input_error("a layer must cover [{}, {}), got [{}, {})", first.from_ns,
                              first.to_ns, directory.from_ns, directory.to_ns);
    }
    add_layer_totals(combined.directory.totals, directory.totals);
    std::ranges::copy(layer.get_segments(), std::back_inserter(combined.segments));
    entry_count += remaining_files.emplace_back(directory.files).size();
  }
  std::ranges::stable_sort(combined.segments, {}, &slice_format::Segment::first_time_ns);
  combined.file_indices.resize(layers.size());
  std::vector<SliceSource>& files = combined.directory.files;
  files.reserve(entry_count);
  for (; entry_count > 0; --entry_count) {
    const auto next =
        std::ranges::min_element(remaining_files, [](const auto& left, const auto& right) {
          return !left.empty() &&
                 (right.empty() || get_file_order(left.front()) < get_file_order(right.front()));
        });
    if (!files.empty() && get_file_order(files.back()) == get_file_order(next->front())) {
      add_file_entry(files.back(), next->front());
    } else {
      files.push_back(next->front());
    }
    combined.file_indices[next - remaining_files.begin()].push_back(
        static_cast<std::uint32_t>(files.size() - 1));
    *next = next->subspan(1);
  }
  if (files.size() > StampedEvent::kMaxSourceCount) {
    return make_input_error("a slice takes at most {} files, got {}", StampedEvent::kMaxSourceCount,
                            files.size());
  }
  return combined;
}

class LayerDecoder final : public SliceReader::Decoder {
 public:
  LayerDecoder(std::shared_ptr<const CombinedLayers> combined, std::vector<SliceReader> layers)
      : combined_(std::move(combined)), layers_(std::move(layers)), batches_(layers_.size()) {}

  [[nodiscard]] std::unique_ptr<Decoder> clone_decoder() const override {
    return std::make_unique<LayerDecoder>(combined_, clone_readers(layers_));
  }

  void seek_time(std::int64_t time_ns) override {
    min_time_ns_ = time_ns;
    interleaver_.reset();
  }

  Result<bool> read_batch(EventBatch& batch) override {
    EventInterleaver& interleaver = interleaver_ ? *interleaver_ : start_interleaver();
    do {
      if (Result<bool> has_batch =
              marks_layers ? interleaver.read_batch(batch) : interleaver.read_unmarked_batch(batch);
          has_batch != true) {
        return has_batch;
      }
      batch.events.erase(batch.events.begin(),
                         std::ranges::lower_bound(batch.events, min_time_ns_, {}, kGetTimeNs));
    } while (batch.events.empty());
    batch.may_have_unsynchronized_events = combined_->directory.totals.unsynchronized_count > 0;
    return true;
  }

 private:
  EventInterleaver& start_interleaver() {
    constexpr std::size_t kBufferByteCount = std::size_t{16} << 20;
    const SliceDirectory& directory = combined_->directory;
    const auto files = marks_layers ? std::span(directory.files) : std::span<const SliceSource>{};
    EventInterleaver& interleaver = interleaver_.emplace(
        list_file_orders(files), directory.totals.max_earliest_distance_ns, kBufferByteCount);
    for (std::uint32_t index = 0; index < files.size(); ++index) {
      interleaver.add_file_ends(files[index], index);
    }
    for (std::size_t index = 0; index < layers_.size(); ++index) {
      // No earlier event overlaps one that is returned.
      layers_[index].seek_time(
          subtract_saturating(min_time_ns_, directory.totals.get_certain_separation_ns()));
      interleaver.add_stream([this, index] { return read_layer_events(index); });
    }
    return interleaver;
  }

  Result<std::span<const StampedEvent>> read_layer_events(std::size_t layer_index) {
    EventBatch& batch = batches_[layer_index];
    CURLEW_RETURN_IF_ERROR(layers_[layer_index].read_batch(batch));
    const std::uint32_t* const file_indices = combined_->file_indices[layer_index].data();
    const std::uint64_t flag_bits = marks_layers ? 0 : StampedEvent::kUncertainBit;
    for (StampedEvent& event : batch.events) {
      const std::uint64_t bits = event.get_attribute_bits();
      event.set_attribute_bits((bits & ~std::uint64_t{UINT32_MAX}) | flag_bits |
                               file_indices[static_cast<std::uint32_t>(bits)]);
    }
    return batch.events;
  }

  std::shared_ptr<const CombinedLayers> combined_;
  std::vector<SliceReader> layers_;
  std::vector<EventBatch> batches_;
  std::int64_t min_time_ns_ = TimeSlice::kMinNs;
  std::optional<EventInterleaver> interleaver_;
};

/// Calls `visit_event` with each certain event of `reader`.
Result<> visit_certain_events(SliceReader reader, const auto& visit_event) {
  EventBatch batch;
  for (bool has_more = true; has_more;) {
    CURLEW_ASSIGN_OR_RETURN(has_more, reader.read_batch(batch));
    for (const StampedEvent& event : batch.events) {
      if (!event.is_uncertain) {
        visit_event(event);
      }
    }
  }
  return {};
}

/// Selects the segments that decide which events of the combined layers are certain.
///
/// Invariant: a segment stays skipped only if it has no certain event, and every event that it can
/// overlap is uncertain in its own layer or has_proved_conflict().
class SegmentSelection {
 public:
  explicit SegmentSelection(std::span<const SliceReader> layers) : layers_(layers) {
    for (const SliceReader& layer : layers) {
      std::vector<bool>& is_skipped = is_skipped_.emplace_back();
      for (const slice_format::Segment& segment : layer.get_segments()) {
        is_skipped.push_back(segment.max_gap_ns != slice_format::kUnknownGapNs);
      }
    }
  }

  /// Establishes the invariant. Returns false if no event can be certain.
  Result<bool> select_segments() {
    if (std::ranges::all_of(is_skipped_, [](const std::vector<bool>& is_skipped) {
          return std::ranges::count(is_skipped, true) == 0;
        })) {
      return true;
    }
    bool has_candidate = false;
    for (SliceReader& layer : open_layers()) {
      const SliceTotals& totals = layer.get_directory().totals;
      if (totals.uncertain_count < totals.event_count) {
        CURLEW_RETURN_IF_ERROR(
            visit_certain_events(std::move(layer), [&](const StampedEvent& event) {
              if (!has_proved_conflict(event.stamp)) {
                has_candidate = true;
                include_overlapping_segments(event.stamp);
              }
            }));
      }
    }
    return has_candidate;
  }

  /// Returns whether `stamp` contains the times of synchronized events of two clocks.
  [[nodiscard]] bool has_proved_conflict(const Stamp& stamp) const {
    for (const SliceReader& layer : layers_) {
      for (const auto& segment : find_segments(layer, stamp.earliest_ns, stamp.latest_ns)) {
        if (segment.max_gap_ns != slice_format::kUnknownGapNs &&
            get_distance_ns(std::max(stamp.earliest_ns, segment.first_time_ns),
                            std::min(stamp.latest_ns, segment.last_time_ns)) >=
                segment.max_gap_ns) {
          return true;
        }
      }
    }
    return false;
  }

  [[nodiscard]] std::vector<SliceReader> open_layers() const {
    std::vector<SliceReader> layers = clone_readers(layers_);
    for (std::size_t index = 0; index < layers.size(); ++index) {
      layers[index].skip_segments(is_skipped_[index]);
    }
    return layers;
  }

 private:
  /// Returns the segments whose times overlap [first_ns, last_ns].
  static std::span<const slice_format::Segment> find_segments(const SliceReader& layer,
                                                              std::int64_t first_ns,
                                                              std::int64_t last_ns) {
    using slice_format::Segment;
    const std::span segments = layer.get_segments();
    const auto first = std::ranges::lower_bound(segments, first_ns, {}, &Segment::last_time_ns);
    return {first, std::find_if(first, segments.end(), [last_ns](const Segment& segment) {
              return segment.first_time_ns > last_ns;
            })};
  }

  void include_overlapping_segments(const Stamp& stamp) {
    for (std::size_t index = 0; index < layers_.size(); ++index) {
      const SliceTotals& totals = layers_[index].get_directory().totals;
      for (const auto& segment :
           find_segments(layers_[index],
                         subtract_saturating(stamp.earliest_ns, totals.max_latest_distance_ns),
                         add_saturating(stamp.latest_ns, totals.max_earliest_distance_ns))) {
        is_skipped_[index][&segment - layers_[index].get_segments().data()] = false;
      }
    }
  }

  std::span<const SliceReader> layers_;
  std::vector<std::vector<bool>> is_skipped_;  ///< By layer and segment.
};

}  // namespace

std::vector<OverlapMarker::SourceOrder> list_file_orders(std::span<const SliceSource> files) {
  using StoredBootId = decltype(stamp_format::FileHeader::boot_id);
  std::map<std::tuple<std::uint32_t, StoredBootId, std::string_view>, std::uint32_t> clocks;
  std::vector<OverlapMarker::SourceOrder> orders;
  for (std::uint32_t index = 0; const SliceSource& file : files) {
    const bool has_clock = file.clock_id != 0 && file.header.boot_id != StoredBootId{};
    const std::tuple key{file.clock_id, file.header.boot_id, file.header.get_host_name()};
    orders.push_back({.clock_index = has_clock ? clocks.emplace(key, index).first->second : index,
                      .has_ordered_overlaps = has_clock});
    ++index;
  }
  return orders;
}

std::vector<SliceReader> clone_readers(std::span<const SliceReader> readers) {
  std::vector<SliceReader> clones;
  std::ranges::transform(readers, std::back_inserter(clones), &SliceReader::clone_reader);
  return clones;
}

Result<SliceReader> combine_layers(std::vector<SliceReader> layers) {
  if (layers.size() == 1) {
    return std::move(layers.front());
  }
  CURLEW_ASSIGN_OR_RETURN(CombinedLayers directories, combine_directories(layers));
  const auto combined = std::make_shared<const CombinedLayers>(std::move(directories));
  return SliceReader(combined, std::make_unique<LayerDecoder>(combined, std::move(layers)));
}

Result<LayerSummary> summarize_layers(std::span<const SliceReader> layers) {
  CURLEW_ASSIGN_OR_RETURN(CombinedLayers combined, combine_directories(layers));
  LayerSummary summary{std::move(combined.directory)};
  SliceTotals& totals = summary.directory.totals;
  summary.certain_counts.resize(summary.directory.files.size());
  if (std::exchange(totals.uncertain_count, totals.event_count) == totals.event_count) {
    return summary;
  }
  SegmentSelection selection(layers);
  CURLEW_ASSIGN_OR_RETURN(const bool has_candidate, selection.select_segments());
  if (has_candidate) {
    CURLEW_ASSIGN_OR_RETURN(SliceReader reader, combine_layers(selection.open_layers()));
    CURLEW_RETURN_IF_ERROR(visit_certain_events(std::move(reader), [&](const StampedEvent& event) {
      if (!selection.has_proved_conflict(event.stamp)) {
        --totals.uncertain_count;
        ++summary.certain_counts[event.source_index];
      }
    }));
  }
  return summary;
}

}  // namespace curlew
