#include "stream/input_formats.h"

#include "history/history_file.h"
#include "stamp_format/file_name.h"
#include "stream/capture_reader.h"

namespace curlew {
namespace {

constexpr char kNpyFirstByte = '\x93';

class DefectiveReader final : public StampReader {
 public:
  DefectiveReader(InputFile file, const MergeOptions& options, Error defect)
      : StampReader(std::move(file), options), defect_(std::move(defect)) {}

  Result<InputOrigin> read_origin() override { return infer_stamp_file_origin(get_summary().name); }

  Result<bool> read_events(EventBatch& /*batch*/, std::size_t /*byte_count*/) override {
    get_input().seek_offset(get_file().get_size());
    return tl::unexpected(defect_);
  }

 private:
  Error defect_;
};

}  // namespace

InputOrigin infer_stamp_file_origin(const std::string& path) {
  // Eight digits without a leading zero are more likely a date than a rotation number.
  constexpr std::uint64_t kMaxInferredNumber = 9'999'999;
  const auto name = parse_rotated_path(strip_compression_extension(path));
  return name && name->file_number <= kMaxInferredNumber
             ? InputOrigin{name->writer_path, name->file_number}
             : InputOrigin{path};
}

OpenedReader make_defective_reader(const InputFile& file, const Error& error,
                                   const ReaderContext& context) {
  if (error.kind == ErrorKind::kFailure) {
    return tl::unexpected(error);
  }
  return std::make_unique<DefectiveReader>(file.reopen_input(), context.options, error);
}

namespace {

/// Returns nullptr if the input at `path` is neither refined nor checked for contradictions.
Result<HostHistory*> find_stamp_history(const std::string& path, ReaderContext& context) {
  const MergeOptions& options = context.options;
  const auto has_adjacent_history = [&path] {
    const auto files =
        list_history_files(std::filesystem::path(path).replace_filename(kHistoryDirectoryName));
    return path != "-" && files && !files->empty();
  };
  return options.state_directories.contains(path) ||
                 (!options.keeps_served_bounds && has_adjacent_history())
             ? context.capture_catalog.add_history(path, options)
             : nullptr;
}

OpenedReader open_detected_format(InputFile file, ReaderContext& context) {
  const Result<std::string> peeked = file.peek_bytes(CaptureReader::kSignatureSize);
  if (!peeked) {
    return make_defective_reader(file, peeked.error(), context);
  }
  const std::string& prefix = *peeked;
  if (CaptureReader::has_signature(prefix)) {
    return open_capture_stamps(std::move(file), context);
  }
  const char first_byte = prefix.empty() ? '\0' : prefix[0];
  if (first_byte == '\0') {
    const auto defect = make_input_error(
        "{}: byte 0: the file {}", file.get_path(),
        prefix.empty() ? "is empty" : "starts with a zero byte, as after a power loss");
    return make_defective_reader(file, defect.value(), context);
  }
  if (context.options.carries_packets) {
    return make_input_error("{}: byte 0: pcapng output needs pcap or pcapng inputs",
                            file.get_path());
  }
  if (first_byte == kNpyFirstByte) {
    return make_input_error(
        "{}: byte 0: expected a stamp file, a capture or CSV; npy is only an output format",
        file.get_path());
  }
  const Result<HostHistory*> history = find_stamp_history(file.get_path(), context);
  constexpr stamp_format::FileHeader kHeader;
  const std::string expected_prefix(reinterpret_cast<const char*>(&kHeader),
                                    offsetof(stamp_format::FileHeader, checksum));
  const auto open_stamp_file =
      expected_prefix.starts_with(prefix) ? open_block_stamps : open_record_stamps;
  OpenedReader reader = (first_byte == kHeader.magic[0] ? open_stamp_file : open_csv_stamps)(
      std::move(file), context);
  if (reader && !history) {
    // Beside captures, each stamp file needs some --state-dir, even if it has no history.
    (*reader)->get_summary().warnings.push_back(history.error().message);
  } else if (reader && *history != nullptr) {
    (*reader)->set_history(**history, context.capture_catalog);
  }
  return reader;
}

}  // namespace

OpenedReader open_stamps(const InputFile& file, ReaderContext& context) {
  OpenedReader reader = open_detected_format(file.reopen_input(), context);
  // Damage in the first bytes looks like another format, and must not stop the other inputs.
  return reader || !context.options.salvages ? std::move(reader)
                                             : make_defective_reader(file, reader.error(), context);
}

}  // namespace curlew
