#include "stream/stamp_reader.h"

#include "client/stamp_file_format.h"
#include "client/stamp_file_name.h"
#include "stream/capture_reader.h"

namespace curlew {
namespace {

constexpr char kNpyFirstByte = '\x93';

class DefectiveReader final : public StampReader {
 public:
  explicit DefectiveReader(std::string defect) : defect_(std::move(defect)) {}

  Result<InputOrigin> read_origin() override { return infer_stamp_file_origin(get_summary().name); }

  Result<bool> read_events(EventBatch& /*batch*/, std::size_t /*byte_count*/) override {
    return make_input_error("{}", defect_);
  }

 private:
  std::string defect_;
};

Result<std::unique_ptr<StampReader>> select_reader(InputFile file, CarriedColumns& columns,
                                                   CaptureCatalog& catalog,
                                                   const MergeOptions& options) {
  const Result<std::string> peeked = file.peek_bytes(CaptureReader::kSignatureSize);
  if (!peeked) {
    return make_defective_reader(peeked.error());
  }
  const std::string& prefix = *peeked;
  if (CaptureReader::has_signature(prefix)) {
    return open_capture_stamps(std::move(file), columns, catalog, options);
  }
  const char first_byte = prefix.empty() ? '\0' : prefix[0];
  if (first_byte == '\0') {
    return make_defective_reader(fmt::format(
        "{}: byte 0: the file {}", file.get_path(),
        prefix.empty() ? "is empty" : "starts with a zero byte, as after a power loss"));
  }
  if (options.carries_packets) {
    return make_input_error("{}: byte 0: pcapng output needs pcap or pcapng inputs",
                            file.get_path());
  }
  if (first_byte == kNpyFirstByte) {
    return make_input_error(
        "{}: byte 0: expected a stamp file, a capture or CSV; npy is only an output format",
        file.get_path());
  }
  return first_byte == StampFileHeader{}.magic[0]
             ? open_binary_stamps(std::move(file), columns)
             : open_csv_stamps(std::move(file), columns, options);
}

}  // namespace

void StampReader::append_unsynchronized(EventBatch& batch, std::int64_t sort_key_ns,
                                        std::uint64_t payload) {
  count_event(sort_key_ns);
  ++summary_.unsynchronized_count;
  batch.events.push_back(
      {.stamp = {.time_ns = sort_key_ns}, .payload = payload, .is_uncertain = true});
}

std::string StampReader::describe_rejection(Stamp stamp) {
  return fmt::format("{} is not between earliest_ns {} and latest_ns {}", stamp.time_ns,
                     stamp.earliest_ns, stamp.latest_ns);
}

ContentSample ContentSample::peek_file(InputFile& file, std::size_t offset) {
  // The next read reports a defect again.
  return {file.peek_bytes(kMaxSize).value_or(""), offset, file.is_reopenable(), file.take_opener()};
}

void ContentSample::set_time_predicate(std::function<bool(const ReadFunction&)> predicate) {
  contains_time = std::move(predicate);
  std::string_view rest = bytes;
  has_time = contains_time([&rest](std::span<char> buffer) {
    const std::size_t size = rest.copy(buffer.data(), buffer.size());
    rest.remove_prefix(size);
    return size;
  });
}

std::string strip_compression_extension(const std::string& path) {
  for (const std::string_view extension : {".gz", ".bz2", ".lz4", ".xz", ".zip", ".zst"}) {
    if (path.ends_with(extension)) {
      return path.substr(0, path.size() - extension.size());
    }
  }
  return path;
}

InputOrigin infer_stamp_file_origin(const std::string& path) {
  // Eight digits without a leading zero are more likely a date than a rotation number.
  constexpr std::uint64_t kMaxInferredNumber = 9'999'999;
  const auto name = parse_rotated_path(strip_compression_extension(path));
  return name && name->file_number <= kMaxInferredNumber
             ? InputOrigin{name->writer_path, name->file_number}
             : InputOrigin{path};
}

std::unique_ptr<StampReader> make_defective_reader(std::string defect) {
  return std::make_unique<DefectiveReader>(std::move(defect));
}

Result<std::unique_ptr<StampReader>> make_defective_reader(const Error& error) {
  if (error.kind == ErrorKind::kFailure) {
    return tl::unexpected(error);
  }
  return make_defective_reader(error.message);
}

Result<std::unique_ptr<StampReader>> open_stamps(InputFile file, CarriedColumns& columns,
                                                 CaptureCatalog& catalog,
                                                 const MergeOptions& options) {
  const std::string path = file.get_path();
  const std::weak_ptr<SharedPipe> pipe = file.get_pipe();
  auto reader = select_reader(std::move(file), columns, catalog, options);
  if (reader) {
    (*reader)->get_summary().name = path;
    (*reader)->set_pipe(pipe);
  }
  return reader;
}

}  // namespace curlew
