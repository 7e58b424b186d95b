#include "stamp_writer/sidecar_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>

#include "client/owned_descriptor.h"
#include "stamp_writer/writer_registration.h"

namespace curlew {
namespace {

/// Reads the element `index` of a file of such values. Returns 0 or an error number.
template <typename Value>
int read_value(const std::filesystem::path& path, std::uint64_t index, Value& value) {
  const auto file = OwnedDescriptor::open_path(path, O_RDONLY | O_NONBLOCK);
  if (file.is_empty()) {
    return errno;
  }
  errno = EBADMSG;  // For a short read.
  const auto offset = static_cast<off_t>(index * sizeof value);
  return TEMP_FAILURE_RETRY(::pread(file.get_number(), &value, sizeof value, offset)) ==
                 sizeof value
             ? 0
             : errno;
}

}  // namespace

std::string format_placement_name(std::uint64_t writer_id) {
  return format_writer_file_name(".placement.", writer_id);
}

int read_placement(const std::filesystem::path& directory, std::uint64_t writer_id,
                   stamp_format::Placement& placement) {
  placement = {};
  stamp_format::Placement stored;
  if (const int error_number = read_value(directory / format_placement_name(writer_id), 0, stored);
      error_number != 0) {
    return error_number == ENOENT ? 0 : error_number;
  }
  if (seal_placement(stored, writer_id) != stored) {
    return EBADMSG;
  }
  placement = stored;
  return 0;
}

std::optional<stamp_format::WriterRecord> find_writer_record(
    const std::filesystem::path& directory, const stamp_format::FileHeader& header) {
  stamp_format::WriterRecord record;
  const bool is_valid = read_value(directory / format_registration_name(header.writer_id),
                                   header.file_index, record) == 0 &&
                        seal_writer_record(record, header.writer_id, header.file_index) == record;
  return is_valid ? std::optional(record) : std::nullopt;
}

}  // namespace curlew
