#include "stamp_source/registration_reader.h"

#include <fcntl.h>

#include <bit>
#include <fstream>

#include "stamp_source/stamp_directory.h"
#include "stamp_writer/writer_registration.h"

namespace curlew {

using stamp_format::WriterRecord;

Result<RegistrationReader> RegistrationReader::open(const std::filesystem::path& directory,
                                                    std::uint64_t writer_id) {
  RegistrationReader reader;
  reader.writer_id_ = writer_id;
  const std::filesystem::path path = directory / format_registration_name(writer_id);
  // An empty one need not be readable.
  if (std::error_code error; std::filesystem::file_size(path, error) == 0) {
    return reader;
  }
  auto descriptor = open_regular_file(AT_FDCWD, path);
  if (!descriptor) {
    return make_failure("{}: {}", path.filename().string(), descriptor.error().message);
  }
  reader.descriptor_ = std::move(*descriptor);
  if (!reader.has_records()) {
    return reader;
  }
  reader.is_locked_ = has_writer_lock(reader.descriptor_);
  CURLEW_ASSIGN_OR_RETURN(const std::uint64_t size, read_file_size(reader.descriptor_));
  // A power loss can leave zeros in the place of the last records.
  constexpr auto kZeros =
      std::bit_cast<WriterRecord>(std::array<std::byte, sizeof(WriterRecord)>{});
  for (reader.record_count_ = size / sizeof(WriterRecord); reader.record_count_ > 0;
       --reader.record_count_) {
    CURLEW_ASSIGN_OR_RETURN(const WriterRecord last, reader.read_slot(reader.record_count_ - 1));
    if (last != kZeros) {
      break;
    }
  }
  return reader;
}

Result<WriterRecord> RegistrationReader::read_slot(std::uint64_t file_index) const {
  WriterRecord record;
  CURLEW_RETURN_IF_ERROR(read_at_offset(descriptor_, file_index * sizeof record,
                                        std::as_writable_bytes(std::span(&record, 1))));
  return record;
}

Result<std::optional<WriterRecord>> RegistrationReader::read_record(
    std::uint64_t file_index) const {
  // A read can overlap the writer's update.
  constexpr int kAttemptCount = 3;
  for (int attempt = 0; attempt < kAttemptCount && file_index < record_count_; ++attempt) {
    CURLEW_ASSIGN_OR_RETURN(const WriterRecord record, read_slot(file_index));
    if (record == seal_writer_record(record, writer_id_, file_index) &&
        std::max(record.event_end_offset, record.synced_size) < ListedLoss::kUnknownOffset &&
        record.max_lateness_ns >= 0) {
      return record;
    }
  }
  return std::nullopt;
}

std::set<std::uint64_t> select_running_writers(std::set<std::uint64_t> writer_ids) {
  if (writer_ids.empty()) {
    return {};
  }
  // A line ends with the offsets of the lock's first and last byte.
  const std::string first_offset = fmt::format(" {} ", kWriterLockOffset);
  std::set<std::string> last_offsets;
  std::ifstream locks("/proc/locks");
  for (std::string line; std::getline(locks, line);) {
    if (const std::size_t index = line.find(first_offset); index != std::string::npos) {
      last_offsets.insert(line.substr(index + first_offset.size()));
    }
  }
  std::erase_if(writer_ids, [&last_offsets](std::uint64_t writer_id) {
    return !last_offsets.contains(
        std::to_string(kWriterLockOffset + get_registration_lock_length(writer_id) - 1));
  });
  return writer_ids;
}

}  // namespace curlew
