#include "audit/spill_vector.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>
#include <stdexcept>

namespace curlew {

void SpillFile::append_bytes(std::span<const std::byte> bytes) {
  std::string path = std::filesystem::temp_directory_path() / "curlew-XXXXXX";
  if (!file_.is_open()) {
    file_ = FileDescriptor(::mkostemp(path.data(), O_CLOEXEC));
    if (!file_.is_open()) {
      throw std::system_error(errno, std::generic_category(), "cannot create " + path);
    }
    ::unlink(path.c_str());
  }
  const ByteView view(reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size());
  if (const Result<> result = write_all(file_, view, path); !result) {
    throw std::runtime_error(result.error().message);
  }
}

void SpillFile::read_bytes(std::size_t offset, std::span<std::byte> bytes) const {
  while (!bytes.empty()) {
    const ssize_t size =
        ::pread(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (size <= 0) {
      throw std::system_error(size < 0 ? errno : EIO, std::generic_category(),
                              "cannot read a temporary file");
    }
    offset += size;
    bytes = bytes.subspan(size);
  }
}

}  // namespace curlew
