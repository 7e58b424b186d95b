#include "merger/slice_builder.h"

#include <fcntl.h>

#include <deque>

#include "merger/block_buffer.h"
#include "merger/slice_listing.h"
#include "stamp_format/file_name.h"
#include "stream/layer_merge.h"
#include "stream/slice_layers.h"

namespace curlew {
namespace {

SourceFileKey identify_file(const SliceSource& file) {
  return {file.source.substr(0, file.source.find('/')),
          {file.header.writer_id, file.header.file_index}};
}

Result<RangeReadFunction> open_range_reader(const std::filesystem::path& path) {
  CURLEW_ASSIGN_OR_RETURN(FileDescriptor descriptor, open_file(path, O_RDONLY));
  return [file = std::make_shared<FileDescriptor>(std::move(descriptor)), path](
             std::uint64_t offset, std::span<std::byte> bytes) {
    return read_exactly(*file, offset, bytes, path);
  };
}

/// Returns which files of `directory` the revision takes from `base`. An input that continues one
/// of them gets its name, because a renamed file keeps the `source` column of its earlier events.
std::vector<bool> select_base_files(const MergeBase& base, const SliceDirectory& directory,
                                    std::span<SliceInput> inputs) {
  std::map<StampFileId, SliceInput*> inputs_by_id;
  for (SliceInput& input : inputs) {
    inputs_by_id.emplace(StampFileId{input.header.writer_id, input.header.file_index}, &input);
  }
  std::vector<bool> includes_file;
  auto next_file = base.files.begin();
  for (const SliceSource& file : directory.files) {
    const SourceFileKey key = identify_file(file);
    // The two orders are nearly equal.
    if (next_file == base.files.end() || *next_file != key) {
      next_file = std::ranges::lower_bound(base.files, key);
    }
    includes_file.push_back(next_file != base.files.end() && *next_file == key);
    next_file += includes_file.back() ? 1 : 0;
    if (const auto input = inputs_by_id.find(key.id);
        includes_file.back() && input != inputs_by_id.end() &&
        identify_file({input->second->source, input->second->header}) == key) {
      input->second->source = file.source;
    }
  }
  return includes_file;
}

}  // namespace

Result<RevisionList> SliceBuilder::fetch_revisions() {
  // A job that skips a slow peer is repeated as a check.
  RevisionList list =
      context_.peers->fetch_revisions(job_.slice_index, context_.grid,
                                      job_.kind == JobKind::kNew        ? SlowMergers::kSkip
                                      : job_.kind == JobKind::kRevision ? SlowMergers::kSkipIfFound
                                                                        : SlowMergers::kAwait);
  auto manifest = context_.store->read_manifest(job_.slice_index);
  if (!manifest) {
    // Only a revision that is certainly damaged may be replaced without being included.
    if (manifest.error().kind == ErrorKind::kFailure) {
      has_read_error_ = true;
      return tl::unexpected(manifest.error());
    }
    list.warnings.push_back(manifest.error().message);
    list.lost_manifest = read_stream_record<SliceManifest>(context_.store->get_directory() /
                                                           get_manifest_name(job_.slice_index))
                             .value_or(std::nullopt);
  } else if (*manifest && (*manifest)->interval != job_.interval) {
    return make_input_error("{} has slices of another length",
                            context_.store->get_directory().string());
  } else if (*manifest) {
    list.revisions.insert(list.revisions.begin(),
                          {context_.merger_index, true, std::move(**manifest)});
  }
  has_revision_ = !list.revisions.empty();
  phase_times_.finish_phase(JobPhase::kPeers);
  return list;
}

Result<std::string> SliceBuilder::verify_local_file(const SliceData& data) {
  const auto path = context_.store->get_directory() / get_data_name(job_.slice_index, data);
  if (std::error_code error; file_size(path, error) != data.size &&
                             (!error || error == std::errc::no_such_file_or_directory)) {
    return path.string() + (error ? " is missing" : " has a wrong size");
  }
  return open_file(path, O_RDONLY).and_then([&](const auto& file) {
    return read_data_file(file, path, data, [](stamp_format::Bytes) { return Result<>{}; });
  });
}

Result<std::string> SliceBuilder::download_file(std::size_t merger_index, const SliceData& data) {
  std::string problem;
  CURLEW_ASSIGN_OR_RETURN(
      auto file, context_.copier->copy_data(context_.peers->get_transport(merger_index),
                                            *context_.store, job_.slice_index, data, problem));
  if (file) {
    temporary_data_.emplace(data.id, std::move(*file));
  }
  return problem;
}

Result<std::string> SliceBuilder::load_data(const StoredRevision& revision) {
  Result<std::string> problem = "";
  for (const SliceData& data : revision.manifest.list_data_files()) {
    if (revision.is_local) {
      problem = verify_local_file(data);
      has_read_error_ = !problem;
    } else if (!temporary_data_.contains(data.id) && verify_local_file(data) != "") {
      problem = download_file(revision.merger_index, data);
    }
    if (problem != "") {
      break;
    }
  }
  phase_times_.finish_phase(JobPhase::kPeers);
  return problem;
}

std::vector<Result<SourceListing>> SliceBuilder::list_sources(
    std::span<const std::size_t> source_indexes) {
  auto listings = list_slice_sources(context_, job_, has_revision_, source_indexes);
  phase_times_.finish_phase(JobPhase::kList);
  return listings;
}

Result<> SliceBuilder::check_not_cancelled() const {
  if (context_.source_set->is_cancelled()) {
    return make_failure("the merger is stopping");
  }
  return {};
}

Result<std::vector<SliceReader>> SliceBuilder::open_layers(const SliceManifest& manifest) const {
  std::vector<SliceReader> layers;
  for (const SliceData& data : manifest.list_data_files()) {
    const auto downloaded = temporary_data_.find(data.id);
    const std::filesystem::path path =
        downloaded != temporary_data_.end()
            ? downloaded->second.get_path()
            : context_.store->get_directory() / get_data_name(job_.slice_index, data);
    CURLEW_ASSIGN_OR_RETURN(RangeReadFunction read_range, open_range_reader(path));
    CURLEW_ASSIGN_OR_RETURN(SliceReader layer,
                            SliceReader::open_slice(path, data.size, std::move(read_range)));
    layers.push_back(std::move(layer));
  }
  return layers;
}

Result<std::optional<MergedData>> SliceBuilder::merge_revision(std::span<const MergeBase> bases,
                                                               std::span<NewBlocks> blocks) {
  BlockBuffer buffer(context_, job_);
  CURLEW_RETURN_IF_ERROR(buffer.fetch_blocks(blocks));
  buffer.detect_gone_files(blocks, job_.interval, *context_.absent_files);
  CURLEW_RETURN_IF_ERROR(check_not_cancelled());
  SliceRequest request{.from_ns = job_.interval.begin_ns,
                       .to_ns = job_.interval.end_ns,
                       .progress_count = context_.progress_count};
  std::vector<NewBlocks*> input_blocks;
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    if (blocks[index].end_offset != 0) {
      const ListedFile& file = blocks[index].ranges.front().file;
      request.inputs.push_back(
          {.source = blocks[index].source_name + '/' +
                     get_source_path(file.name, file.header.file_number).string(),
           .path = file.name,
           .header = file.header,
           .reference = file.reference,
           .initial_time_ns = file.initial_time_ns});
      buffer.describe_input(index, request.inputs.back());
      input_blocks.push_back(&blocks[index]);
    }
  }
  if (request.inputs.empty() && bases.size() == 1) {
    return std::nullopt;
  }
  std::vector<SliceReader> layers;
  std::deque<SliceReader> readers;
  for (const MergeBase& base : bases) {
    CURLEW_ASSIGN_OR_RETURN(layers, open_layers(*base.manifest));
    CURLEW_ASSIGN_OR_RETURN(SliceReader reader, combine_layers(clone_readers(layers)));
    std::vector<bool> includes_file =
        select_base_files(base, reader.get_directory(), request.inputs);
    // A layer can only add events.
    if (bases.size() > 1 || std::ranges::count(includes_file, false) != 0) {
      request.previous.push_back(
          {&readers.emplace_back(std::move(reader)), std::move(includes_file)});
      layers.clear();
    }
  }
  std::deque<TemporaryData> outputs;
  const auto create_output = [&]() -> Result<LayerOutput> {
    CURLEW_ASSIGN_OR_RETURN(TemporaryData file, context_.store->create_temporary_data());
    TemporaryData& data = outputs.emplace_back(std::move(file));
    CURLEW_ASSIGN_OR_RETURN(RangeReadFunction read_range, open_range_reader(data.get_path()));
    return LayerOutput{[this, &data](stamp_format::Bytes bytes) -> Result<> {
                         // A shutdown would otherwise wait for every queued merge.
                         CURLEW_RETURN_IF_ERROR(check_not_cancelled());
                         data.start_writeback();
                         context_.outputs->set_output(job_.slice_index, data.get_data());
                         return data.append_bytes(bytes);
                       },
                       std::move(read_range)};
  };
  const auto run_merge = [this](SliceRequest& step, const std::function<void()>& merge) {
    phase_times_.finish_phase(JobPhase::kMerge);
    context_.merge_queue->run_merge(job_, step, [&] {
      phase_times_.finish_phase(JobPhase::kQueue);
      merge();
    });
  };
  phase_times_.finish_phase(JobPhase::kFetch);
  const Result<LayerResult> layer =
      add_layer(std::move(request), layers, {create_output, run_merge});
  phase_times_.finish_phase(JobPhase::kMerge);
  CURLEW_RETURN_IF_ERROR(layer);
  const SliceResult& result = layer->merge;
  bool has_progress = bases.size() != 1;
  for (std::size_t index = 0; index < input_blocks.size(); ++index) {
    NewBlocks& file_blocks = *input_blocks[index];
    file_blocks.end_offset = result.inputs[index].end_offset;
    if (!result.inputs[index].error.empty()) {
      file_blocks.error = result.inputs[index].error;
    }
    has_progress = has_progress || file_blocks.end_offset > file_blocks.ranges.front().begin_offset;
  }
  if (!has_progress) {
    return std::nullopt;
  }
  MergedData merged{.data = outputs.back().get_data()};
  merged.data.totals = result.directory.totals;
  if (layer->kept_count > 0) {
    merged.lower_layers = bases.front().manifest->list_data_files();
    merged.lower_layers.resize(layer->kept_count);
  }
  for (const SliceSource& file : result.directory.files) {
    if (file.event_count != 0) {
      merged.event_counts.emplace_back(identify_file(file), file.event_count);
    }
  }
  temporary_data_.emplace(merged.data.id, std::move(outputs.back()));
  return merged;
}

Result<> SliceBuilder::store_revision(const SliceManifest& manifest) {
  CURLEW_RETURN_IF_ERROR(check_not_cancelled());
  if (job_.is_owner) {
    CURLEW_RETURN_IF_ERROR(context_.observations->save_observations());
  }
  NewDataFiles new_files;
  for (const SliceData& data : manifest.list_data_files()) {
    if (const auto file = temporary_data_.find(data.id); file != temporary_data_.end()) {
      new_files.emplace(data.id, &file->second);
    }
  }
  Result<> result = context_.store->store_revision(job_.slice_index, manifest, new_files);
  phase_times_.finish_phase(JobPhase::kStore);
  return result;
}

}  // namespace curlew
