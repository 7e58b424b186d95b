#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cstring>

#include "client/disorder_tracker.h"
#include "client/stamp_file_name.h"
#include "common/prefetch.h"
#include "stream/stamp_file_index.h"
#include "stream/stamp_reader.h"

namespace curlew {
namespace {

/// What a slice assumes of a version 1 file, which does not declare its disorder.
constexpr Duration kAssumedMaxDisorder = std::chrono::milliseconds{1};

bool contains_timed_record(const ContentSample::ReadFunction& read_bytes) {
  std::array<StampRecord, 512> records;
  const std::span buffer(reinterpret_cast<char*>(records.data()), sizeof records);
  while (const std::size_t count = read_bytes(buffer).value_or(0) / sizeof(StampRecord)) {
    if (std::ranges::any_of(std::span(records).first(count), [](const StampRecord& record) {
          return record.earliest_distance_ns <= StampRecord::kMaxDistanceNs &&
                 record != StampRecord{};
        })) {
      return true;
    }
  }
  return false;
}

/// Returns StampFileMetadata::max_disorder_ns of the records before the end or a defect.
std::uint64_t scan_disorder_ns(const ContentSample::ReadFunction& read_bytes) {
  std::array<StampRecord, 2048> records;
  const std::span buffer(reinterpret_cast<char*>(records.data()), sizeof records);
  DisorderTracker disorder;
  while (const std::size_t count = read_bytes(buffer).value_or(0) / sizeof(StampRecord)) {
    for (const StampRecord& record : std::span(records).first(count)) {
      if (record.earliest_distance_ns == StampRecord::kEnd || record == StampRecord{}) {
        return disorder.get_max_disorder_ns();
      }
      disorder.add_time(record.time_ns);
    }
  }
  return disorder.get_max_disorder_ns();
}

class BinaryStampReader final : public StampReader {
 public:
  BinaryStampReader(InputFile file, std::uint32_t version, std::size_t event_id_column)
      : file_(std::move(file)), version_(version), event_id_column_(event_id_column) {}

  void apply_metadata(const StampFileMetadata& metadata) {
    declared_limits_ = {metadata.max_distance_ns, metadata.max_disorder_ns};
    SourceSummary& summary = get_summary();
    apply_completeness(metadata);
    const auto name = std::span(metadata.host_name)
                          .first(metadata.host_name.size() - (is_series_continued_ ? 1 : 0));
    summary.host_name = {name.begin(), std::ranges::find(name, '\0')};
    if (summary.host_name.size() < StampFileMetadata::kWriterIdIndex) {
      const char* const digits = &metadata.host_name[StampFileMetadata::kWriterIdIndex];
      std::from_chars(digits, digits + StampFileMetadata::kWriterIdSize, header_writer_id_, 16);
    }
    if (metadata.boot_id != StampFileMetadata{}.boot_id) {
      summary.boot_id = fmt::format("{:02x}", fmt::join(metadata.boot_id, ""));
      summary.page_id = metadata.page_id;
      summary.unmasked_page_id = metadata.mask_page_id(metadata.page_id);
    }
  }

  Result<InputOrigin> read_origin() override {
    ContentSample sample = read_sample();
    reopen_input_ = sample.is_reopenable ? sample.reopen_input : nullptr;
    first_record_bytes_ = sample.bytes.substr(0, sizeof(StampRecord));
    CURLEW_ASSIGN_OR_RETURN(const StampRecord end, read_last_record(sample.bytes));
    CURLEW_RETURN_IF_ERROR(reload_completeness());
    InputOrigin origin = identify_by_end(end);
    const bool has_id = !origin.fingerprint.empty();
    origin.is_provisional = sample.is_reopenable ? end.earliest_distance_ns != StampRecord::kEnd
                                                 : sample.bytes.size() == ContentSample::kMaxSize;
    // A finished file without an identifier is from release 0.2.0 or earlier.
    sample.refuses_copy = has_id || (version_ > 1 && end.earliest_distance_ns != StampRecord::kEnd);
    origin.sample = std::move(sample);
    return origin;
  }

  [[nodiscard]] std::optional<InputOrigin> get_final_origin() const override {
    return final_end_ ? std::optional{identify_by_end(*final_end_)} : std::nullopt;
  }

  [[nodiscard]] std::size_t get_end_record_size() const override {
    return version_ > 1 ? sizeof(StampRecord) : 0;
  }

  [[nodiscard]] InputOrigin identify_by_suffix(std::string_view suffix) const override {
    std::array<char, sizeof(StampRecord)> bytes{};
    suffix.copy(bytes.data(), bytes.size());
    return identify_by_end(std::bit_cast<StampRecord>(bytes));
  }

  void set_initial_time_ns(std::int64_t time_ns) override { initial_time_ns_ = time_ns; }

  Result<> seek_slice(const MergeOptions& options) override {
    if (!file_.is_seekable()) {
      return {};
    }
    const auto declared = declared_limits_.value_or(StampFileIndex::Limits{});
    const auto choose_limit = [&](std::optional<Duration> option, Duration assumed,
                                  std::uint64_t declared_ns) {
      return std::max<std::uint64_t>(
          declared_ns, option.value_or(declared_limits_ ? Duration{} : assumed).count());
    };
    seek_limits_ = {
        choose_limit(options.max_bound, Duration{kMaxBoundNs}, declared.max_distance_ns),
        choose_limit(options.max_disorder, kAssumedMaxDisorder, declared.max_disorder_ns)};
    slice_ = options.slice;
    file_.disable_readahead();
    StampFileIndex index(file_, version_, initial_time_ns_);
    CURLEW_ASSIGN_OR_RETURN(record_index_, index.find_begin_index(slice_, *seek_limits_));
    CURLEW_ASSIGN_OR_RETURN(const auto end_index, index.find_end_index(slice_, *seek_limits_));
    end_index_ = end_index.value_or(end_index_);
    file_.seek_offset(get_record_offset(version_, record_index_));
    return {};
  }

  Result<bool> read_events(EventBatch& batch, std::size_t byte_count) override {
    Result<bool> has_more = true;
    while (has_more == true && batch.get_byte_count() < byte_count) {
      has_more =
          read_records(batch, (byte_count - batch.get_byte_count() - 1) / sizeof(StampedEvent) + 1);
    }
    if (has_more == true) {
      return true;
    }
    if (seek_limits_) {
      check_seek_limits(*seek_limits_);
    }
    const Result<> reload_result = reload_completeness();
    CURLEW_RETURN_IF_ERROR(has_more);
    CURLEW_RETURN_IF_ERROR(reload_result);
    return false;
  }

  [[nodiscard]] std::optional<std::size_t> get_event_id_column() const override {
    return event_id_column_;
  }

  [[nodiscard]] std::optional<std::uint64_t> get_declared_disorder_ns() const override {
    return declared_limits_ ? std::optional{declared_limits_->max_disorder_ns} : std::nullopt;
  }

  /// A copy of an open file can have an early header, and the checksum does not cover its disorder.
  void measure_disorder(Duration max_disorder) override {
    const std::uint64_t limit_ns = max_disorder.count();
    if (declared_limits_ && declared_limits_->max_disorder_ns < limit_ns) {
      std::uint64_t& declared_ns = declared_limits_->max_disorder_ns;
      declared_ns = std::clamp(scan_unread_disorder_ns(), declared_ns, limit_ns);
    }
  }

  [[nodiscard]] std::uint64_t get_declared_bound_ns() const override {
    return declared_limits_ ? declared_limits_->max_distance_ns : 0;
  }

  /// Only unchanged reads are known to be in the order of their events. Converted timestamps of
  /// two sockets are not, and neither are their times.
  [[nodiscard]] bool has_ordered_overlaps() const override { return get_summary().page_id != 0; }

 private:
  /// Returns 0 for a pipe. read_events() reports defects, and any disorder that this misses.
  std::uint64_t scan_unread_disorder_ns() {
    if (file_.is_seekable()) {
      std::uint64_t index = record_index_;
      return scan_disorder_ns([&](std::span<char> buffer) {
        const std::uint64_t count =
            std::min(buffer.size() / sizeof(StampRecord), std::max(end_index_, index) - index);
        return file_.read_at_offset(
            get_record_offset(version_, std::exchange(index, index + count)),
            buffer.first(count * sizeof(StampRecord)));
      });
    }
    if (!reopen_input_) {
      return 0;
    }
    Result<InputFile> file = reopen_input_();
    std::string header(get_record_offset(version_, 0), '\0');
    return file && file->read_bytes(header)
               ? scan_disorder_ns([&](std::span<char> buffer) { return file->read_bytes(buffer); })
               : 0;
  }

  /// Applies the fields that tell which events the output lacks.
  void apply_completeness(const StampFileMetadata& metadata) {
    is_series_continued_ = metadata.host_name.back() == StampFileMetadata::kSeriesContinues;
    get_summary().refused_event_count = metadata.refused_event_count;
    latest_metadata_ = metadata;
  }

  /// The writer changes the header until it writes the end record.
  Result<> reload_completeness() {
    if (version_ > 1 && file_.is_seekable()) {
      std::array<char, sizeof(StampFileMetadata)> bytes;
      CURLEW_ASSIGN_OR_RETURN(const std::size_t size,
                              file_.read_at_offset(sizeof(StampFileHeader), bytes));
      if (size == bytes.size()) {
        apply_completeness(std::bit_cast<StampFileMetadata>(bytes));
      }
    }
    return {};
  }

  [[nodiscard]] std::string get_host_key() const {
    return get_summary().boot_id + get_summary().host_name;
  }

  [[nodiscard]] std::string format_writer_key(std::uint64_t writer_id) const {
    return fmt::format("{} {}", get_host_key(), writer_id);
  }

  void set_writer_keys(InputOrigin& origin, std::uint64_t writer_id) const {
    origin.writer_key = format_writer_key(writer_id);
    origin.series_writer_key = fmt::format("{} {}", get_summary().boot_id, writer_id);
  }

  [[nodiscard]] InputOrigin identify_by_end(const StampRecord& end) const {
    const auto file_id = std::bit_cast<StampFileId>(end.time_ns);
    if (end.earliest_distance_ns != StampRecord::kEnd || file_id.writer_id == 0) {
      InputOrigin origin = infer_stamp_file_origin(file_.get_path());
      if (origin.file_number && header_writer_id_ != 0) {
        set_writer_keys(origin, header_writer_id_);
        origin.successor_key = format_writer_key(get_successor_id(header_writer_id_));
      }
      return origin;
    }
    InputOrigin origin = identify_by_ordinal(file_id.ordinal);
    set_writer_keys(origin, file_id.writer_id);
    // The 36 bits of `writer_id` collide among 100,000 writers.
    origin.fingerprint = fmt::format("{} {} {}", origin.writer_key, std::uint64_t{file_id.ordinal},
                                     first_record_bytes_);
    if (file_id.ordinal == 0) {
      origin.writer_key = origin.fingerprint;
    } else {
      origin.successor_key = format_writer_key(get_successor_id(file_id.writer_id));
    }
    origin.event_count = end.event_id;
    origin.is_series_continued = is_series_continued_;
    return origin;
  }

  ContentSample read_sample() {
    ContentSample sample = ContentSample::peek_file(file_, get_record_offset(version_, 0));
    sample.host_key = get_host_key();
    sample.set_time_predicate(contains_timed_record);
    return sample;
  }

  /// Returns zeros if the end is unknown, as in a long pipe.
  Result<StampRecord> read_last_record(std::string_view sample_bytes) {
    StampRecord record;
    std::string suffix;
    if (sample_bytes.size() < ContentSample::kMaxSize) {
      suffix = sample_bytes;
    } else if (file_.is_reopenable()) {
      CURLEW_ASSIGN_OR_RETURN(suffix, file_.read_suffix(sizeof record));
    }
    if (suffix.size() >= sizeof record) {
      std::memcpy(&record, &suffix[suffix.size() - sizeof record], sizeof record);
    }
    return record;
  }

  /// After a power loss, zeros can replace the data from a sector boundary inside a record.
  /// `record` has an `event_id` of 0, and `buffered_bytes` follow it.
  Result<bool> is_torn(const StampRecord& record, std::string_view buffered_bytes) {
    constexpr std::uint64_t kSectorSize = 512;
    const std::uint64_t tail_size = get_record_offset(version_, record_index_ + 1) % kSectorSize;
    const bool lacks_distances = tail_size == sizeof record - sizeof record.time_ns &&
                                 record.earliest_distance_ns == 0 && record.latest_distance_ns == 0;
    if (!lacks_distances && tail_size != sizeof record.event_id) {
      return false;
    }
    std::string next_bytes(buffered_bytes.substr(0, sizeof record));
    if (next_bytes.empty()) {
      CURLEW_ASSIGN_OR_RETURN(next_bytes, file_.peek_bytes(sizeof record));
    }
    // A killed writer's last event may well have an `event_id` of 0.
    return next_bytes.empty() ? lacks_distances
                              : next_bytes.find_first_not_of('\0') == std::string::npos;
  }

  [[nodiscard]] InputOrigin identify_by_ordinal(std::uint64_t ordinal) const {
    const auto name = parse_rotated_path(strip_compression_extension(file_.get_path()));
    if (name && ((name->file_number + 1) & StampFileId::kMaxOrdinal) == ordinal) {
      return {name->writer_path, name->file_number};
    }
    return {file_.get_path(), ordinal == 0 ? std::nullopt : std::optional{ordinal - 1}};
  }

  /// An interval that overflows wraps, and then fails validation.
  static Stamp decode_stamp(const StampRecord& record) {
    const auto time_ns = static_cast<std::uint64_t>(record.time_ns);
    return {record.time_ns, static_cast<std::int64_t>(time_ns - record.earliest_distance_ns),
            static_cast<std::int64_t>(time_ns + record.latest_distance_ns)};
  }

  Result<> prefetch_slice() {
    constexpr std::uint64_t kPrefetchRecordCount = 32'768;
    if (!seek_limits_ || record_index_ < next_prefetch_index_) {
      return {};
    }
    next_prefetch_index_ = record_index_ + kPrefetchRecordCount * 3 / 4;
    return file_.prefetch_bytes(std::min(kPrefetchRecordCount, end_index_ - record_index_) *
                                sizeof(StampRecord));
  }

  /// In a unity build, GCC would otherwise call emplace_back() for each event.
  [[gnu::flatten]] Result<bool> read_records(EventBatch& batch, std::uint64_t max_record_count) {
    constexpr std::uint64_t kBufferRecordCount = 2048;
    if (record_index_ >= end_index_) {
      return false;
    }
    CURLEW_RETURN_IF_ERROR(prefetch_slice());
    std::array<char, kBufferRecordCount * sizeof(StampRecord)> buffer;
    const std::size_t request_size =
        std::min({kBufferRecordCount, max_record_count, end_index_ - record_index_}) *
        sizeof(StampRecord);
    // The cache misses on the destination overlap the system call.
    prefetch_range(std::span(batch.events.data() + batch.events.size(),
                             std::min(request_size / sizeof(StampRecord),
                                      batch.events.capacity() - batch.events.size())));
    CURLEW_ASSIGN_OR_RETURN(const std::size_t size,
                            file_.read_bytes({buffer.data(), request_size}));
    StampRecord record;
    for (std::size_t offset = 0; offset + sizeof record <= size; ++record_index_) {
      std::memcpy(&record, &buffer[offset], sizeof record);
      offset += sizeof record;
      if (record.earliest_distance_ns == StampRecord::kEnd) [[unlikely]] {
        return check_end(record, offset < size);
      }
      if (record.event_id == 0) [[unlikely]] {
        if (record == StampRecord{}) {
          return make_record_error(
              "the record is all zeros, as in a file truncated by a power loss");
        }
        CURLEW_ASSIGN_OR_RETURN(const bool is_partial,
                                is_torn(record, {buffer.data() + offset, size - offset}));
        if (is_partial) {
          return make_record_error(
              "the record ends in zeros, as in a file truncated by a power loss");
        }
      }
      if (!record.is_synchronized()) {
        record.time_ns = get_sort_key_ns(record, initial_time_ns_);
        append_unsynchronized(batch, declared_limits_ ? record.time_ns : get_last_time_ns(),
                              record.event_id);
      } else if (!append_synchronized(batch, decode_stamp(record), record.event_id)) [[unlikely]] {
        return make_record_error("time_ns: " + describe_rejection(decode_stamp(record)));
      }
    }
    if (size < request_size) {
      return make_record_error(
          size % sizeof record != 0
              ? "the file is truncated inside this record"
              : "the end record is missing: the file is truncated or still being written");
    }
    if (!record.is_synchronized() && declared_limits_ &&
        (record.time_ns < slice_.first_ns || record.time_ns > slice_.last_ns)) {
      CURLEW_ASSIGN_OR_RETURN(
          record_index_,
          StampFileIndex(file_, version_).skip_unsynchronized_run(record_index_ - 1));
      file_.seek_offset(get_record_offset(version_, record_index_));
    }
    return true;
  }

  Result<bool> check_end(const StampRecord& end, bool has_buffered_bytes) {
    if (end.event_id != record_index_) {
      return make_record_error(fmt::format("the end record counts {} events, but the file has {}",
                                           end.event_id, record_index_));
    }
    CURLEW_RETURN_IF_ERROR(check_header(end.latest_distance_ns));
    CURLEW_ASSIGN_OR_RETURN(const std::string next_bytes, file_.peek_bytes(1));
    if (has_buffered_bytes || !next_bytes.empty()) {
      return make_record_error("data follows the end record");
    }
    final_end_ = end;
    return false;
  }

  /// A pipe or a copy of an open file can have an early header and the final end record.
  Result<> check_header(std::uint32_t checksum) {
    CURLEW_RETURN_IF_ERROR(reload_completeness());
    SourceSummary& summary = get_summary();
    if (summary.page_id != 0 && checksum != summary.page_id &&
        checksum != latest_metadata_.mask_page_id(summary.unmasked_page_id)) {
      return make_record_error(
          "the header changed during the merge, so uncertain and the number of refused events may "
          "be wrong; merge again");
    }
    if (checksum != 0 && checksum != latest_metadata_.get_checksum()) {
      summary.warnings.push_back(
          fmt::format("{}: the header changed after it was read, so the number of refused events "
                      "may be too low",
                      file_.get_path()));
    }
    return {};
  }

  void check_seek_limits(StampFileIndex::Limits limits) {
    SourceSummary& summary = get_summary();
    const auto distance_ns =
        std::max(summary.max_earliest_distance_ns, summary.max_latest_distance_ns);
    if (distance_ns > limits.max_distance_ns) {
      summary.required_max_bound_ns = distance_ns;
    }
    summary.requires_max_disorder |= summary.max_disorder_ns > limits.max_disorder_ns;
  }

  [[nodiscard]] tl::unexpected<Error> make_record_error(std::string_view cause) const {
    return make_input_error("{}: record {} at byte {}: {}", file_.get_path(), record_index_ + 1,
                            get_record_offset(version_, record_index_), cause);
  }

  InputFile file_;
  InputFile::Opener reopen_input_;  ///< Empty for a pipe, which would store its contents.
  std::uint32_t version_;
  std::size_t event_id_column_;
  StampFileMetadata latest_metadata_;
  bool is_series_continued_ = false;
  std::uint64_t header_writer_id_ = 0;  ///< 0 if the header has none.
  std::optional<StampRecord> final_end_;
  std::string first_record_bytes_;
  std::int64_t initial_time_ns_ = TimeSlice::kMinNs;
  std::uint64_t record_index_ = 0;
  std::uint64_t next_prefetch_index_ = 0;
  std::uint64_t end_index_ = std::numeric_limits<std::uint64_t>::max();
  std::optional<StampFileIndex::Limits> declared_limits_;  ///< Empty in version 1.
  std::optional<StampFileIndex::Limits> seek_limits_;
  TimeSlice slice_;  ///< Unlimited unless the reader has seeked.
};

}  // namespace

Result<std::unique_ptr<StampReader>> open_binary_stamps(InputFile file, CarriedColumns& columns) {
  constexpr StampFileHeader kExpected;
  StampFileHeader header;
  CURLEW_ASSIGN_OR_RETURN(std::size_t size, file.read_objects(std::span(&header, 1)));
  if (header.magic != kExpected.magic) {
    return make_input_error("{}: byte 0: neither a stamp file nor UTF-8 text", file.get_path());
  }
  if (header.version == 0 || header.version > kExpected.version ||
      header.record_size != kExpected.record_size) {
    return make_input_error(
        "{}: byte 8: expected version 1 to {} with {}-byte records, got version {} with {}-byte "
        "records",
        file.get_path(), kExpected.version, kExpected.record_size, header.version,
        header.record_size);
  }
  StampFileMetadata metadata;
  const std::span expected_metadata(&metadata, header.version > 1 ? 1 : 0);
  const Result<std::size_t> metadata_size = file.read_objects(expected_metadata);
  if (!metadata_size) {
    return make_defective_reader(metadata_size.error());
  }
  size += *metadata_size;
  if (size < sizeof header + expected_metadata.size_bytes()) {
    return make_defective_reader(
        fmt::format("{}: byte {}: the file is truncated inside the header", file.get_path(), size));
  }
  CURLEW_ASSIGN_OR_RETURN(const auto indices, columns.add_columns(file.get_path(), {"event_id"}));
  auto reader = std::make_unique<BinaryStampReader>(std::move(file), header.version, indices[0]);
  if (header.version > 1) {
    reader->apply_metadata(metadata);
  }
  return reader;
}

}  // namespace curlew
