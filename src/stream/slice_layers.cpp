#include "stream/slice_layers.h"

#include <algorithm>
#include <map>

#include "stream/event_interleaver.h"

namespace curlew {
namespace {

/// As StampMerger::list_source_orders() for the same files.
std::vector<OverlapMarker::SourceOrder> list_file_orders(std::span<const SliceSource> files) {
  using BootId = decltype(stamp_format::FileHeader::boot_id);
  std::map<std::tuple<std::uint32_t, BootId, std::string_view>, std::uint32_t> clocks;
  std::vector<OverlapMarker::SourceOrder> orders;
  for (std::uint32_t index = 0; const SliceSource& file : files) {
    const bool has_clock = file.clock_id != 0 && file.header.boot_id != BootId{};
    const std::tuple key{file.clock_id, file.header.boot_id, file.header.get_host_name()};
    orders.push_back({.clock_index = has_clock ? clocks.emplace(key, index).first->second : index,
                      .has_ordered_overlaps = has_clock});
    ++index;
  }
  return orders;
}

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
    entry_count += remaining_files.emplace_back(directory.files).size();
  }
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
      if (Result<bool> has_batch = interleaver.read_batch(batch); has_batch != true) {
        return has_batch;
      }
      batch.events.erase(batch.events.begin(),
                         std::ranges::lower_bound(batch.events, min_time_ns_, {}, kGetTimeNs));
    } while (batch.events.empty());
    return true;
  }

 private:
  EventInterleaver& start_interleaver() {
    constexpr std::size_t kBufferByteCount = std::size_t{16} << 20;
    const SliceDirectory& directory = combined_->directory;
    EventInterleaver& interleaver =
        interleaver_.emplace(list_file_orders(directory.files),
                             directory.totals.max_earliest_distance_ns, kBufferByteCount);
    for (std::uint32_t index = 0; index < directory.files.size(); ++index) {
      interleaver.add_file_ends(directory.files[index], index);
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
    for (StampedEvent& event : batch.events) {
      event.source_index = file_indices[event.source_index];
    }
    return batch.events;
  }

  std::shared_ptr<const CombinedLayers> combined_;
  std::vector<SliceReader> layers_;
  std::vector<EventBatch> batches_;
  std::int64_t min_time_ns_ = TimeSlice::kMinNs;
  std::optional<EventInterleaver> interleaver_;
};

}  // namespace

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

}  // namespace curlew
