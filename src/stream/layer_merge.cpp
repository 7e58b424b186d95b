#include "stream/layer_merge.h"

#include <algorithm>

#include "stream/slice_layers.h"
#include "stream/slice_rewrite.h"

namespace curlew {
namespace {

/// Returns the index of the input's file in `directory`.
std::optional<std::size_t> find_file_index(const SliceDirectory& directory,
                                           const SliceInput& input) {
  const auto file = std::ranges::lower_bound(directory.files, get_file_order(input), {},
                                             get_file_order<SliceSource>);
  return file != directory.files.end() && get_file_order(*file) == get_file_order(input)
             ? std::optional<std::size_t>(file - directory.files.begin())
             : std::nullopt;
}

bool has_earlier_blocks(std::span<const SliceReader> layers, const SliceInput& input) {
  return std::ranges::any_of(layers, [&input](const SliceReader& layer) {
    return find_file_index(layer.get_directory(), input).has_value();
  });
}

/// Such an event takes the time of its predecessor, which can be in a lower layer.
bool has_untimed_events(const SliceInput& input) {
  return input.last_header.totals.counter_event_count > 0 && !input.reference.has_value() &&
         !input.last_header.reference.has_value();
}

bool may_overtake_events(const SliceInput& input) {
  const stamp_format::FileTotals& totals = input.last_header.totals;
  return totals.max_disorder_ns > 0 || totals.counter_event_count > 0;
}

/// Returns how many of `layers`, whose last one is new, are not to be united with it.
std::size_t choose_kept_count(std::span<const SliceReader> layers) {
  constexpr std::uint64_t kMinSizeRatio = 4;
  constexpr std::uint64_t kLargeLayerSize = std::uint64_t{8} << 20;
  const std::uint64_t new_size = layers.back().get_file_size();
  std::uint64_t united_size = new_size;
  std::size_t count = layers.size() - 1;
  while (count >= kMaxLayerCount ||
         (count > 0 && layers[count - 1].get_file_size() < kMinSizeRatio * united_size)) {
    united_size += layers[--count].get_file_size();
  }
  // After most sources were away, the small layers are not worth a second pass over the new one.
  const bool is_dominant =
      new_size > std::max(kLargeLayerSize, kMinSizeRatio * (united_size - new_size));
  return is_dominant && layers.size() < kMaxLayerCount / 2 ? layers.size() - 1 : count;
}

class LayerMerge {
 public:
  LayerMerge(SliceRequest request, std::span<const SliceReader> layers, const LayerIo& io)
      : request_(std::move(request)),
        previous_(std::exchange(request_.previous, {})),
        layers_(clone_readers(layers)),
        io_(io) {
    for (const auto& [reader, includes_file] : previous_) {
      layers_.push_back(includes_file.empty()
                            ? reader->clone_reader()
                            : select_files(reader->clone_reader(), includes_file));
    }
    // A slice that was sealed without any source has nothing to keep.
    if (layers_.size() == 1 && layers_.front().get_directory().files.empty()) {
      layers_.clear();
    }
  }

  Result<LayerResult> write_revision() {
    if (std::ranges::any_of(request_.inputs, [this](const SliceInput& input) {
          return has_untimed_events(input) && has_earlier_blocks(layers_, input);
        })) {
      return merge_sequentially();
    }
    CURLEW_ASSIGN_OR_RETURN(const LayerOutput output, io_.create_output());
    CURLEW_ASSIGN_OR_RETURN(SliceResult merge, merge_inputs(output));
    if (layers_.empty()) {
      return LayerResult{std::move(merge)};
    }
    std::vector<SliceReader> revision = clone_readers(layers_);
    CURLEW_ASSIGN_OR_RETURN(
        SliceReader new_layer,
        SliceReader::open_slice("the new layer", merge.byte_count, output.read_range));
    revision.push_back(std::move(new_layer));
    const std::size_t kept_count = previous_.empty() ? choose_kept_count(revision) : 0;
    LayerSummary summary;
    if (kept_count < layers_.size()) {
      CURLEW_ASSIGN_OR_RETURN(RewriteResult united,
                              unite_layers(std::span(revision).subspan(kept_count)));
      summary = std::move(united.summary);
      merge.byte_count = united.byte_count;
    }
    if (kept_count > 0) {
      CURLEW_ASSIGN_OR_RETURN(summary, summarize_layers(revision));
    }
    if (!has_exact_flags(summary)) {
      return merge_sequentially();
    }
    merge.directory = std::move(summary.directory);
    return LayerResult{std::move(merge), kept_count};
  }

 private:
  Result<SliceResult> merge_inputs(const LayerOutput& output) {
    Result<SliceResult> result;
    io_.run_merge(request_, [&] { result = merge_slice(request_, output.write_bytes); });
    return result;
  }

  Result<RewriteResult> unite_layers(std::span<const SliceReader> layers) const {
    // A part also decodes the segment before it.
    constexpr std::uint64_t kSegmentsPerPart = 4;
    CURLEW_ASSIGN_OR_RETURN(SliceReader reader, combine_layers(clone_readers(layers)));
    CURLEW_ASSIGN_OR_RETURN(const LayerOutput output, io_.create_output());
    const ByteWriteFunction write_and_count = [&](stamp_format::Bytes bytes) {
      if (request_.progress_count != nullptr) {
        *request_.progress_count += bytes.size();
      }
      return output.write_bytes(bytes);
    };
    SliceRequest request{.previous = {{&reader}}, .thread_count = request_.thread_count};
    Result<RewriteResult> result;
    io_.run_merge(request, [&] {
      result = rewrite_slice(reader, request.thread_count,
                             kSegmentsPerPart * request_.segment_event_count, write_and_count);
    });
    return result;
  }

  /// Disorder within a file makes events uncertain, and nothing looks for it between layers.
  [[nodiscard]] bool has_exact_flags(const LayerSummary& summary) const {
    return std::ranges::none_of(request_.inputs, [&](const SliceInput& input) {
      const std::optional<std::size_t> index = find_file_index(summary.directory, input);
      return may_overtake_events(input) && has_earlier_blocks(layers_, input) && index &&
             summary.certain_counts[*index] > 0;
    });
  }

  /// Continues each file's events with its new blocks, on one thread.
  Result<LayerResult> merge_sequentially() {
    CURLEW_ASSIGN_OR_RETURN(SliceReader reader, combine_layers(clone_readers(layers_)));
    CURLEW_ASSIGN_OR_RETURN(const LayerOutput output, io_.create_output());
    request_.previous = {{&reader}};
    CURLEW_ASSIGN_OR_RETURN(SliceResult merge, merge_inputs(output));
    return LayerResult{std::move(merge)};
  }

  SliceRequest request_;
  const std::vector<PreviousRevision> previous_;
  std::vector<SliceReader> layers_;  ///< Or the selected files of `previous_`.
  const LayerIo& io_;
};

}  // namespace

Result<LayerResult> add_layer(SliceRequest request, std::span<const SliceReader> layers,
                              const LayerIo& io) {
  return LayerMerge(std::move(request), layers, io).write_revision();
}

}  // namespace curlew
