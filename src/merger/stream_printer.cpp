#include "merger/stream_printer.h"

#include <algorithm>

#include "common/json.h"
#include "common/number_text.h"
#include "common/time_text.h"

namespace curlew {
namespace {

Json make_slice_json(const FollowedSlice& slice) {
  const SliceManifest& manifest = slice.manifest;
  const SliceTotals& totals = manifest.data.totals;
  Json json{
      {"from_ns", manifest.interval.begin_ns},
      {"to_ns", manifest.interval.end_ns},
      {"revision", manifest.revision},
      {"replaces_earlier", slice.replaces_earlier},
      {"state", get_slice_state_name(manifest.get_state())},
      {"event_count", totals.event_count},
      {"uncertain_count", manifest.get_state() == SourceState::kComplete ? totals.uncertain_count
                                                                         : totals.event_count},
      {"unsynchronized_count", totals.unsynchronized_count},
      {"estimated_count", totals.estimated_count},
      {"certain_separation_ns", totals.get_certain_separation_ns()},
      {"missing_sources", Json::array()},
      {"gap_sources", Json::array()},
      {"unfinished_files", Json::array()}};
  for (const MergedSource& source : manifest.sources) {
    if (source.get_state() != SourceState::kComplete) {
      json[source.get_state() == SourceState::kGap ? "gap_sources" : "missing_sources"].push_back(
          source.name);
    }
    for (const std::string& file_name : source.unfinished_file_names) {
      json["unfinished_files"].push_back(source.name + '/' + file_name);
    }
  }
  return json;
}

std::string format_manifest_json(const FollowedSlice& slice) {
  Json json = make_slice_json(slice);
  Json& files = json["files"] = Json::array();
  for (const MergedSource& source : slice.manifest.sources) {
    for (const MergedFile& file : source.files) {
      files.push_back({{"source", source.name},
                       {"name", file.name},
                       {"writer_id", fmt::format("{:016x}", file.id.writer_id)},
                       {"file_index", file.id.file_index},
                       {"begin_offset", file.begin_offset},
                       {"end_offset", file.end_offset},
                       {"byte_count", file.byte_count},
                       {"event_count", file.event_count}});
    }
  }
  return format_json(json);
}

}  // namespace

std::string format_slice_notice(const FollowedSlice& slice) {
  const SliceManifest& manifest = slice.manifest;
  std::string notice;
  if (slice.replaces_earlier) {
    notice += fmt::format(
        " has revision {}, with {}.", manifest.revision,
        format_count(static_cast<std::int64_t>(slice.added_event_count), "further event"));
  }
  for (const auto& [state, text] : {std::pair{SourceState::kMissing, "lacks"},
                                    {SourceState::kGap, "may have lost events of"}}) {
    if (const std::string names = list_source_names(manifest, state); !names.empty()) {
      notice += fmt::format("{} {} {}.", notice.empty() ? "" : " It", text, names);
    }
  }
  return notice.empty()
             ? ""
             : fmt::format("The slice from {}{}\n",
                           format_time(UnixTime{Duration{manifest.interval.begin_ns}}), notice);
}

Result<> StreamPrinter::print_header() {
  return format_ == StreamFormat::kManifests ? Result<>{}
         : format_ == StreamFormat::kCsv     ? write_bytes_(format_stamp_csv_header())
                                             : write_bytes_(format_npy_header(0, record_));
}

std::vector<std::string> StreamPrinter::add_sources(const FollowedSlice& slice) {
  std::vector<std::string> new_names;
  if (slice.events) {
    for (const SliceSource& file : slice.events->get_directory().files) {
      if (source_indexes_.try_emplace(file.source, source_indexes_.size()).second) {
        new_names.push_back(file.source);
      }
    }
  }
  return new_names;
}

std::string StreamPrinter::describe_slice(const FollowedSlice& slice) {
  Json json = make_slice_json(slice);
  json["new_sources"] = add_sources(slice);
  return format_json(json);
}

Result<> StreamPrinter::print_slice(FollowedSlice& slice) {
  if (format_ == StreamFormat::kManifests) {
    return write_bytes_(format_manifest_json(slice));
  }
  if (format_ != StreamFormat::kFrames) {
    add_sources(slice);
    return slice.events ? print_events(slice) : Result<>{};
  }
  CURLEW_RETURN_IF_ERROR(write_bytes_(describe_slice(slice)));
  CURLEW_RETURN_IF_ERROR(print_events(slice));
  return print_bytes("");
}

BatchEncoder StreamPrinter::make_encoder(const SliceDirectory& directory) const {
  std::vector<std::string> names;
  std::vector<std::uint32_t> indexes;
  for (const SliceSource& file : directory.files) {
    names.push_back(file.source);
    indexes.push_back(source_indexes_.at(file.source));
  }
  return format_ == StreamFormat::kCsv ? make_csv_encoder(names)
                                       : make_npy_encoder(std::move(indexes), record_);
}

Result<> StreamPrinter::print_events(FollowedSlice& slice) {
  const SliceTotals& totals = slice.manifest.data.totals;
  if (totals.event_count == 0) {
    return {};
  }
  SliceReader& reader = *slice.events;
  const BatchEncoder encode_batch = make_encoder(reader.get_directory());
  const bool is_complete = slice.manifest.get_state() == SourceState::kComplete;
  if (!is_complete || totals.uncertain_count == totals.event_count) {
    reader.assume_uncertain_events();
  }
  reader.seek_time(interval_.begin_ns);
  EventBatch batch;
  std::vector<char> buffer;
  for (bool is_past_end = false; !is_past_end;) {
    CURLEW_ASSIGN_OR_RETURN(const bool has_batch, reader.read_batch(batch));
    const auto end =
        std::ranges::lower_bound(batch.events, interval_.end_ns, {}, &StampedEvent::get_time_ns);
    is_past_end = !has_batch || end != batch.events.end();
    batch.events.erase(end, batch.events.end());
    // An event of an absent source could overlap any of them.
    for (std::size_t index = 0; !is_complete && index < batch.events.size(); ++index) {
      batch.events[index].is_uncertain = true;
    }
    event_count_ += batch.events.size();
    if (!batch.events.empty()) {
      CURLEW_RETURN_IF_ERROR(print_bytes(encode_batch(batch, buffer)));
    }
  }
  return {};
}

Result<> StreamPrinter::print_bytes(std::string_view bytes) {
  if (format_ == StreamFormat::kFrames) {
    const auto size = static_cast<std::uint32_t>(bytes.size());
    CURLEW_RETURN_IF_ERROR(write_bytes_({reinterpret_cast<const char*>(&size), sizeof size}));
  }
  return write_bytes_(bytes);
}

}  // namespace curlew
