#include "stamp_writer/placement_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>

#include "client/owned_descriptor.h"
#include "stamp_writer/writer_registration.h"

namespace curlew {

std::string format_placement_name(std::uint64_t writer_id) {
  return format_writer_file_name(".placement.", writer_id);
}

int read_placement(const std::filesystem::path& directory, std::uint64_t writer_id,
                   stamp_format::Placement& placement) {
  placement = {};
  const auto file = OwnedDescriptor::open_path(directory / format_placement_name(writer_id),
                                               O_RDONLY | O_NONBLOCK);
  if (file.is_empty()) {
    return errno == ENOENT ? 0 : errno;
  }
  stamp_format::Placement stored;
  const ssize_t size = TEMP_FAILURE_RETRY(::read(file.get_number(), &stored, sizeof stored));
  if (size < 0) {
    return errno;
  }
  if (size != sizeof stored || seal_placement(stored, writer_id) != stored) {
    return EBADMSG;
  }
  placement = stored;
  return 0;
}

}  // namespace curlew
