#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "common/prefetch.h"
#include "stream/disorder_tracker.h"
#include "stream/input_formats.h"
#include "stream/record_file_identity.h"
#include "stream/record_index.h"

namespace curlew {
namespace {

constexpr std::uint64_t kBufferRecordCount = 2048;
/// What a slice assumes of a version 1 file, which does not declare its disorder.
constexpr Duration kAssumedMaxDisorder = std::chrono::milliseconds{1};

/// Reads a stamp file of version 1 or 2, which has one record of 24 bytes for each event.
class RecordStampReader final : public StampReader {
 public:
  RecordStampReader(InputFile file, const MergeOptions& options, std::uint32_t version,
                    std::size_t event_id_column)
      : StampReader(std::move(file), options),
        version_(version),
        event_id_column_(event_id_column) {}

  void apply_metadata(const StampFileMetadata& metadata) {
    declared_limits_ = {metadata.max_distance_ns, metadata.max_disorder_ns};
    SourceSummary& summary = get_summary();
    identity_ = RecordFileIdentity::from_metadata(metadata);
    summary.refused_event_count = metadata.refused_event_count;
    header_checksum_ = metadata.get_checksum();
    summary.host_name = identity_.host_name;
    summary.boot_id = identity_.boot_id;
    if (!identity_.boot_id.empty()) {
      summary.page_id = metadata.page_id;
      summary.unmasked_page_id = metadata.mask_page_id(metadata.page_id);
    }
  }

  Result<InputOrigin> read_origin() override {
    // read_events() reports a defect.
    first_record_ = decode_record(get_input().peek_bytes(sizeof(StampRecord)).value_or(""));
    const StampRecord end = decode_record(get_file().read_suffix(sizeof end).value_or(""));
    has_end_record_ = end.earliest_distance_ns == StampRecord::kEnd;
    InputOrigin origin = identity_.infer_origin(get_file().get_path(), first_record_, end);
    // A finished file without an identifier is from release 0.2.0 or earlier.
    origin.content_key = {identity_.get_host_key(), get_record_offset(version_, 0),
                          !origin.fingerprint.empty() || (version_ > 1 && !has_end_record_)};
    return origin;
  }

  [[nodiscard]] bool has_reached_truncation() const override {
    return !has_end_record_ &&
           get_record_offset(version_, record_index_ + 1) > get_file().get_size();
  }

  [[nodiscard]] bool contains_time() const override { return scan_first_time_ns().has_value(); }

  [[nodiscard]] bool starts_without_time() const override {
    return version_ > 1 && !first_record_.is_synchronized() &&
           first_record_.time_ns == TimeSlice::kMinNs;
  }

  [[nodiscard]] Result<std::optional<std::int64_t>> read_end_time_ns(FileEnd end) const override {
    std::int64_t time_ns = TimeSlice::kMinNs;
    if (version_ == 1) {
      return std::nullopt;
    }
    if (InputFile file = get_file().reopen_input(); file.is_seekable()) {
      RecordIndex index(file, version_);
      CURLEW_ASSIGN_OR_RETURN(
          time_ns, end == FileEnd::kFirst ? index.find_first_time_ns() : index.find_last_time_ns());
    } else if (end == FileEnd::kFirst) {
      return scan_first_time_ns();
    } else {
      scan_records([&time_ns](const StampRecord& record) {
        time_ns = record.time_ns;
        return true;
      });
    }
    const bool has_time = time_ns != TimeSlice::kMinNs && time_ns != TimeSlice::kMaxNs;
    return has_time ? std::optional{time_ns} : std::nullopt;
  }

  Result<> seek_slice(std::uint64_t /*max_bound_ns*/) override {
    // A bisection is not valid across damage.
    const MergeOptions& options = get_options();
    if (!get_file().is_seekable() || options.salvages) {
      return {};
    }
    const auto declared = declared_limits_.value_or(RecordIndex::Limits{});
    const auto choose_limit = [&](std::optional<Duration> option, Duration assumed,
                                  std::uint64_t declared_ns) {
      return std::max<std::uint64_t>(
          declared_ns, option.value_or(declared_limits_ ? Duration{} : assumed).count());
    };
    seek_limits_ = {
        choose_limit(options.max_bound, Duration{kMaxBoundNs}, declared.max_distance_ns),
        choose_limit(options.max_disorder, kAssumedMaxDisorder, declared.max_disorder_ns)};
    slice_ = options.slice;
    get_file().get_raw_input().disable_readahead();
    RecordIndex index(get_input(), version_, get_initial_time_ns());
    CURLEW_ASSIGN_OR_RETURN(record_index_, index.find_begin_index(slice_, *seek_limits_));
    CURLEW_ASSIGN_OR_RETURN(const auto end_index, index.find_end_index(slice_, *seek_limits_));
    end_index_ = end_index.value_or(end_index_);
    get_input().seek_offset(get_record_offset(version_, record_index_));
    return {};
  }

  Result<bool> read_events(EventBatch& batch, std::size_t byte_count) override {
    Result<bool> has_more = true;
    while (has_more == true && batch.get_byte_count() < byte_count) {
      has_more =
          read_records(batch, (byte_count - batch.get_byte_count() - 1) / sizeof(StampedEvent) + 1);
    }
    if (has_more != true && seek_limits_) {
      check_seek_limits(*seek_limits_);
    }
    return has_more;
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
      DisorderTracker disorder;
      scan_records([&disorder](const StampRecord& record) {
        disorder.add_time(record.time_ns);
        return true;
      });
      std::uint64_t& declared_ns = declared_limits_->max_disorder_ns;
      declared_ns = std::clamp(disorder.get_max_disorder_ns(), declared_ns, limit_ns);
    }
  }

  [[nodiscard]] std::uint64_t get_declared_bound_ns() const override {
    return declared_limits_ ? declared_limits_->max_distance_ns : 0;
  }

  /// Only unchanged reads are known to be in the order of their events. Converted timestamps of
  /// two sockets are not, and neither are their times.
  [[nodiscard]] bool has_ordered_overlaps() const override { return get_summary().page_id != 0; }

 private:
  /// Returns zeros for a partial record.
  static StampRecord decode_record(std::string_view bytes) {
    StampRecord record;
    if (bytes.size() == sizeof record) {
      std::memcpy(&record, bytes.data(), sizeof record);
    }
    return record;
  }

  /// Calls `visit_record` for the unread events until it returns false. Also stops at a defect,
  /// which read_events() reports.
  void scan_records(const auto& visit_record) const {
    InputFile file = get_file().reopen_input();
    file.seek_offset(get_record_offset(version_, record_index_));
    std::array<StampRecord, kBufferRecordCount> buffer;
    for (std::uint64_t index = record_index_, count = 1; count > 0 && index < end_index_;
         index += count) {
      const auto records = std::span(buffer).first(std::min(buffer.size(), end_index_ - index));
      count = file.read_objects<StampRecord>(records).value_or(0) / sizeof(StampRecord);
      for (const StampRecord& record : records.first(count)) {
        if (record.earliest_distance_ns == StampRecord::kEnd || record == StampRecord{} ||
            !visit_record(record)) {
          return;
        }
      }
    }
  }

  [[nodiscard]] std::optional<std::int64_t> scan_first_time_ns() const {
    std::optional<std::int64_t> time_ns;
    scan_records([&time_ns](const StampRecord& record) {
      time_ns = record.is_synchronized() ? std::optional{record.time_ns} : std::nullopt;
      return !time_ns;
    });
    return time_ns;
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
      CURLEW_ASSIGN_OR_RETURN(next_bytes, get_input().peek_bytes(sizeof record));
    }
    // A killed writer's last event may well have an `event_id` of 0.
    return next_bytes.empty() ? lacks_distances
                              : next_bytes.find_first_not_of('\0') == std::string::npos;
  }

  /// An interval that overflows wraps, and then fails validation.
  static Stamp decode_stamp(const StampRecord& record) {
    const auto time_ns = static_cast<std::uint64_t>(record.time_ns);
    return {record.time_ns, static_cast<std::int64_t>(time_ns - record.earliest_distance_ns),
            static_cast<std::int64_t>(time_ns + record.latest_distance_ns)};
  }

  void prefetch_slice() {
    constexpr std::uint64_t kPrefetchRecordCount = 32'768;
    if (seek_limits_ && record_index_ >= next_prefetch_index_) {
      next_prefetch_index_ = record_index_ + kPrefetchRecordCount * 3 / 4;
      get_file().get_raw_input().prefetch_bytes(
          get_file().get_offset(),
          std::min(kPrefetchRecordCount, end_index_ - record_index_) * sizeof(StampRecord));
    }
  }

  /// Returns the defect of a record in which zeros may have replaced data. `buffered_bytes` follow
  /// it.
  Result<> check_zeros(const StampRecord& record, std::string_view buffered_bytes) {
    if (record == StampRecord{}) {
      return make_record_error("the record is all zeros, as in a file truncated by a power loss");
    }
    if (record.time_ns == 0 && get_summary().is_salvaged) {
      return make_record_error("the record starts with zeros");
    }
    CURLEW_ASSIGN_OR_RETURN(const bool is_partial,
                            record.event_id == 0 ? is_torn(record, buffered_bytes) : false);
    if (is_partial) {
      return make_record_error("the record ends in zeros, as in a file truncated by a power loss");
    }
    return {};
  }

  /// In a unity build, GCC would otherwise call emplace_back() for each event.
  [[gnu::flatten]] Result<bool> read_records(EventBatch& batch, std::uint64_t max_record_count) {
    if (record_index_ >= end_index_) {
      if (!has_end_record_) {
        report_unread_truncation();
      }
      return false;
    }
    prefetch_slice();
    // One read has only verified records or only salvaged ones.
    if (const InputFile& file = get_file(); !file.is_salvaging()) {
      max_record_count = std::clamp<std::uint64_t>(
          (file.get_verified_size() - file.get_offset()) / sizeof(StampRecord), 1,
          max_record_count);
    }
    std::array<char, kBufferRecordCount * sizeof(StampRecord)> buffer;
    const std::size_t request_size =
        std::min({kBufferRecordCount, max_record_count, end_index_ - record_index_}) *
        sizeof(StampRecord);
    // The cache misses on the destination overlap the system call.
    prefetch_range(std::span(batch.events.data() + batch.events.size(),
                             std::min(request_size / sizeof(StampRecord),
                                      batch.events.capacity() - batch.events.size())));
    CURLEW_ASSIGN_OR_RETURN(const std::size_t size,
                            get_input().read_bytes({buffer.data(), request_size}));
    check_salvaged_bytes();
    StampRecord record;
    for (std::size_t offset = 0; offset + sizeof record <= size; ++record_index_) {
      std::memcpy(&record, &buffer[offset], sizeof record);
      offset += sizeof record;
      if (record.earliest_distance_ns == StampRecord::kEnd) [[unlikely]] {
        return check_end(record, offset < size);
      }
      if (record.event_id == 0 || record.time_ns == 0) [[unlikely]] {
        if (const Result<> check = check_zeros(record, {buffer.data() + offset, size - offset});
            !check) {
          CURLEW_RETURN_IF_ERROR(salvage_after(check.error()));
          continue;
        }
      }
      if (!record.is_synchronized()) {
        record.time_ns = get_sort_key_ns(record, get_initial_time_ns());
        append_unsynchronized(batch, {declared_limits_ ? record.time_ns : get_last_time_ns()},
                              record.event_id);
      } else if (!append_synchronized(batch, decode_stamp(record), record.event_id)) [[unlikely]] {
        CURLEW_RETURN_IF_ERROR(salvage_after(
            make_record_error("time_ns: " + describe_rejection(decode_stamp(record))).value()));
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
          RecordIndex(get_input(), version_).skip_unsynchronized_run(record_index_ - 1));
      get_input().seek_offset(get_record_offset(version_, record_index_));
    }
    return true;
  }

  Result<bool> check_end(const StampRecord& end, bool has_buffered_bytes) {
    if (end.event_id != record_index_) {
      return make_record_error(fmt::format("the end record counts {} events, but the file has {}",
                                           end.event_id, record_index_));
    }
    CURLEW_RETURN_IF_ERROR(check_header(end.latest_distance_ns));
    if (has_buffered_bytes || get_file().get_offset() < get_file().get_size()) {
      return make_record_error("data follows the end record");
    }
    return false;
  }

  /// A pipe or a copy of an open file can have an early header and the final end record.
  Result<> check_header(std::uint32_t checksum) {
    SourceSummary& summary = get_summary();
    if (summary.page_id != 0 && checksum != summary.page_id) {
      return make_record_error(
          "the header changed after it was copied, so uncertain and the number of refused events "
          "may be wrong; merge the finished file");
    }
    if (checksum != 0 && checksum != header_checksum_) {
      summary.warnings.push_back(
          fmt::format("{}: the header changed after it was read, so the number of refused events "
                      "may be too low",
                      get_file().get_path()));
    }
    return {};
  }

  void check_seek_limits(RecordIndex::Limits limits) {
    SourceSummary& summary = get_summary();
    const auto distance_ns =
        std::max(summary.max_earliest_distance_ns, summary.max_latest_distance_ns);
    if (distance_ns > limits.max_distance_ns) {
      summary.required_max_bound_ns = distance_ns;
    }
    summary.requires_max_disorder |= summary.max_disorder_ns > limits.max_disorder_ns;
  }

  [[nodiscard]] tl::unexpected<Error> make_record_error(std::string_view cause) const {
    return make_input_error("{}: record {} at byte {}: {}", get_file().get_path(),
                            record_index_ + 1, get_record_offset(version_, record_index_), cause);
  }

  std::uint32_t version_;
  std::size_t event_id_column_;
  std::uint32_t header_checksum_ = 0;
  bool has_end_record_ = false;
  RecordFileIdentity identity_;
  StampRecord first_record_;
  std::uint64_t record_index_ = 0;
  std::uint64_t next_prefetch_index_ = 0;
  std::uint64_t end_index_ = std::numeric_limits<std::uint64_t>::max();
  std::optional<RecordIndex::Limits> declared_limits_;  ///< Empty in version 1.
  std::optional<RecordIndex::Limits> seek_limits_;
  TimeSlice slice_;  ///< Unlimited unless the reader has seeked.
};

}  // namespace

OpenedReader open_record_stamps(InputFile file, ReaderContext& context) {
  constexpr StampFileHeader kExpected;
  StampFileHeader header;
  CURLEW_ASSIGN_OR_RETURN(std::size_t size, file.read_objects(std::span(&header, 1)));
  if (header.magic != kExpected.magic) {
    return make_input_error("{}: byte 0: neither a stamp file nor UTF-8 text", file.get_path());
  }
  if (header.version == 0 || header.version > kExpected.version ||
      header.record_size != kExpected.record_size) {
    return make_input_error(
        "{}: byte 8: expected version {}, or version 1 or 2 with {}-byte records, got version {} "
        "with {}-byte records",
        file.get_path(), stamp_format::kVersion, kExpected.record_size, header.version,
        header.record_size);
  }
  StampFileMetadata metadata;
  const std::span expected_metadata(&metadata, header.version > 1 ? 1 : 0);
  const Result<std::size_t> metadata_size = file.read_objects(expected_metadata);
  if (!metadata_size) {
    return make_defective_reader(file, metadata_size.error(), context);
  }
  size += *metadata_size;
  if (size < sizeof header + expected_metadata.size_bytes()) {
    const auto defect = make_input_error("{}: byte {}: the file is truncated inside the header",
                                         file.get_path(), size);
    return make_defective_reader(file, defect.value(), context);
  }
  CURLEW_ASSIGN_OR_RETURN(const auto indices,
                          context.columns.add_columns(file.get_path(), {"event_id"}));
  auto reader = std::make_unique<RecordStampReader>(std::move(file), context.options,
                                                    header.version, indices[0]);
  if (header.version > 1) {
    reader->apply_metadata(metadata);
  }
  return reader;
}

}  // namespace curlew
