#include "merger/slice_builder.h"

#include <fcntl.h>

#include <deque>

#include "merger/block_buffer.h"
#include "merger/slice_listing.h"
#include "stamp_format/file_name.h"

namespace curlew {
namespace {

SourceFileKey identify_file(const SliceSource& file) {
  return {file.source.substr(0, file.source.find('/')),
          {file.header.writer_id, file.header.file_index}};
}

}  // namespace

Result<RevisionList> SliceBuilder::fetch_revisions() {
  RevisionList list = context_.peers->fetch_revisions(job_.slice_index, context_.grid);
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

Result<std::string> SliceBuilder::load_data(const StoredRevision& revision) {
  const SliceData& data = revision.manifest.data;
  if (revision.is_local) {
    const auto path = context_.store->get_directory() / get_data_name(job_.slice_index, data);
    Result<std::string> problem = open_file(path, O_RDONLY).and_then([&](const auto& file) {
      return read_data_file(file, path, data, [](stamp_format::Bytes) { return Result<>{}; });
    });
    has_read_error_ = !problem;
    return problem;
  }
  CURLEW_ASSIGN_OR_RETURN(TemporaryData file, context_.store->create_temporary_data());
  const auto append_bytes = [&file](stamp_format::Bytes bytes) { return file.append_bytes(bytes); };
  CURLEW_ASSIGN_OR_RETURN(std::string problem,
                          context_.peers->download_data(job_.slice_index, revision, append_bytes));
  if (problem.empty()) {
    temporary_data_.emplace(data.id, std::move(file));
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

Result<SliceReader> SliceBuilder::open_base(const SliceData& data) const {
  const auto downloaded = temporary_data_.find(data.id);
  const std::filesystem::path path =
      downloaded != temporary_data_.end()
          ? downloaded->second.get_path()
          : context_.store->get_directory() / get_data_name(job_.slice_index, data);
  CURLEW_ASSIGN_OR_RETURN(FileDescriptor descriptor, open_file(path, O_RDONLY));
  return SliceReader::open_slice(path, data.size,
                                 [file = std::make_shared<FileDescriptor>(std::move(descriptor)),
                                  path](std::uint64_t offset, std::span<std::byte> bytes) {
                                   return read_exactly(*file, offset, bytes, path);
                                 });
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
  std::deque<SliceReader> readers;
  std::map<SourceFileKey, const std::string*> stored_names;
  for (const MergeBase& base : bases) {
    CURLEW_ASSIGN_OR_RETURN(SliceReader reader, open_base(base.manifest->data));
    PreviousRevision& previous = request.previous.emplace_back();
    previous.reader = &readers.emplace_back(std::move(reader));
    for (const SliceSource& file : previous.reader->get_directory().files) {
      previous.includes_file.push_back(std::ranges::binary_search(base.files, identify_file(file)));
      if (previous.includes_file.back()) {
        stored_names.emplace(identify_file(file), &file.source);
      }
    }
  }
  // A file that was renamed keeps the `source` column of its earlier events in the slice.
  for (SliceInput& input : request.inputs) {
    if (const auto name = stored_names.find(identify_file({input.source, input.header}));
        name != stored_names.end()) {
      input.source = *name->second;
    }
  }
  CURLEW_ASSIGN_OR_RETURN(TemporaryData output, context_.store->create_temporary_data());
  Result<SliceResult> result;
  phase_times_.finish_phase(JobPhase::kFetch);
  context_.merge_queue->run_merge(job_, request, [&] {
    phase_times_.finish_phase(JobPhase::kQueue);
    result = merge_slice(request, [&output](stamp_format::Bytes bytes) {
      output.start_writeback();
      return output.append_bytes(bytes);
    });
  });
  phase_times_.finish_phase(JobPhase::kMerge);
  CURLEW_RETURN_IF_ERROR(result);
  bool has_progress = bases.size() != 1;
  for (std::size_t index = 0; index < input_blocks.size(); ++index) {
    NewBlocks& file_blocks = *input_blocks[index];
    file_blocks.end_offset = result->inputs[index].end_offset;
    if (!result->inputs[index].error.empty()) {
      file_blocks.error = result->inputs[index].error;
    }
    has_progress = has_progress || file_blocks.end_offset > file_blocks.ranges.front().begin_offset;
  }
  if (!has_progress) {
    return std::nullopt;
  }
  MergedData merged{.data = output.get_data()};
  merged.data.totals = result->directory.totals;
  for (const SliceSource& file : result->directory.files) {
    if (file.event_count != 0) {
      merged.event_counts.emplace_back(identify_file(file), file.event_count);
    }
  }
  temporary_data_.emplace(merged.data.id, std::move(output));
  return merged;
}

Result<> SliceBuilder::store_revision(const SliceManifest& manifest) {
  CURLEW_RETURN_IF_ERROR(check_not_cancelled());
  if (job_.is_owner) {
    CURLEW_RETURN_IF_ERROR(context_.observations->save_observations());
  }
  const auto data = temporary_data_.find(manifest.data.id);
  Result<> result = context_.store->store_revision(
      job_.slice_index, manifest, data != temporary_data_.end() ? &data->second : nullptr);
  phase_times_.finish_phase(JobPhase::kStore);
  return result;
}

}  // namespace curlew
