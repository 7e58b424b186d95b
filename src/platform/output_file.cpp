#include "platform/output_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cstdio>
#include <random>

#include "common/text.h"

namespace curlew {
namespace {

/// Returns whether the symbolic link `link` names an open descriptor, as /dev/stdout's target does.
bool is_descriptor_link(const std::filesystem::path& link) {
  struct statfs status {};
  return ::statfs((link.parent_path() / ".").c_str(), &status) == 0 &&
         status.f_type == PROC_SUPER_MAGIC;
}

/// The duplicate shares the offset and O_APPEND, which opening `link` would discard.
Result<FileDescriptor> duplicate_linked_descriptor(const std::filesystem::path& link) {
  const auto number = parse_integer<int>(link.filename().string());
  std::error_code error;
  if (!number || !equivalent(link.parent_path() / ".", "/proc/self/fd", error)) {
    return make_input_error("{} is not a descriptor in /proc/self/fd; give the path of its file",
                            link.string());
  }
  FileDescriptor descriptor(::fcntl(*number, F_DUPFD_CLOEXEC, 0));
  if (!descriptor.is_open()) {
    return make_errno_failure("cannot write {}", link.string());
  }
  // Bytes after the offset may be stale rows or a later slice, so neither keeping nor truncating
  // them is safe. The size is read before the offset, which another writer may advance.
  struct stat status {};
  if (::fstat(*number, &status) == 0 && S_ISREG(status.st_mode) &&
      (::fcntl(*number, F_GETFL) & O_APPEND) == 0) {
    if (const off_t offset = ::lseek(*number, 0, SEEK_CUR); offset < status.st_size) {
      return make_input_error("{} has {} bytes after its offset; open it with > or >>",
                              link.string(), status.st_size - offset);
    }
  }
  return descriptor;
}

std::string get_descriptor_path(const FileDescriptor& descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor.get());
}

}  // namespace

Result<OutputFile> OutputFile::create_output(const std::filesystem::path& path, OutputKind kind) {
  OutputFile output(path, kind);
  struct stat previous {};
  const bool exists = ::stat(path.c_str(), &previous) == 0;
  if (exists ? ::access(path.c_str(), W_OK) != 0 : errno != ENOENT) {
    return make_errno_failure("cannot write {}", path.string());
  }
  if (exists && S_ISBLK(previous.st_mode)) {
    return make_input_error("{} is a block device, which the output would overwrite",
                            path.string());
  }
  // open(2) fails for a socket, so only its descriptor can be written.
  const bool is_socket = exists && S_ISSOCK(previous.st_mode);
  if (exists && !S_ISREG(previous.st_mode) && !is_socket) {
    CURLEW_ASSIGN_OR_RETURN(output.descriptor_, open_file(path, O_WRONLY));
    return output;
  }
  // stat(2) has excluded a cycle. The final target need not exist.
  for (std::error_code error; std::filesystem::is_symlink(output.path_, error);) {
    if (is_descriptor_link(output.path_)) {
      CURLEW_RETURN_IF_ERROR(check_replaceable(read_symlink(output.path_, error), kind));
      CURLEW_RETURN_IF_ERROR(check_appendable(output.path_));
      CURLEW_ASSIGN_OR_RETURN(output.descriptor_, duplicate_linked_descriptor(output.path_));
      return output;
    }
    output.path_ = output.path_.parent_path() / std::filesystem::read_symlink(output.path_, error);
  }
  if (is_socket) {
    return make_failure("cannot write {}: the file is a socket", path.string());
  }
  CURLEW_RETURN_IF_ERROR(check_replaceable(output.path_, kind));
  output.temporary_path_ =
      output.path_.parent_path() / fmt::format(".curlew-{:08x}.partial", std::random_device{}());
  const mode_t mode = exists ? previous.st_mode & ACCESSPERMS : DEFFILEMODE;
  output.descriptor_ = FileDescriptor(
      ::open((output.path_.parent_path() / ".").c_str(), O_WRONLY | O_TMPFILE | O_CLOEXEC, mode));
  // Some file systems lack O_TMPFILE, and linking such a file needs /proc.
  if (!output.descriptor_.is_open() ||
      ::access(get_descriptor_path(output.descriptor_).c_str(), F_OK) != 0) {
    output.is_linked_ = true;
    output.descriptor_ = FileDescriptor(
        ::open(output.temporary_path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  }
  if (!output.descriptor_.is_open()) {
    return make_errno_failure("cannot write {}", path.string());
  }
  if (exists) {
    // Only root can restore another owner, and some file systems have no permissions.
    std::ignore = ::fchown(output.descriptor_.get(), previous.st_uid, previous.st_gid);
    std::ignore = ::fchmod(output.descriptor_.get(), mode);
  }
  return output;
}

OutputFile::~OutputFile() {
  if (descriptor_.is_open() && is_linked_) {
    ::unlink(temporary_path_.c_str());
  }
}

Result<> OutputFile::write_text(std::string_view text) {
  // Starting the writeback early overlaps it with the work that precedes commit_file().
  constexpr std::size_t kWritebackSize = std::size_t{16} << 20;
  if (dirty_size_ >= kWritebackSize && !temporary_path_.empty()) {
    ::sync_file_range(descriptor_.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
    dirty_size_ = 0;
  }
  dirty_size_ += text.size();
  return write_all(descriptor_, view_as_bytes(text), path_);
}

bool OutputFile::can_rewrite_prefix() const {
  return (::fcntl(descriptor_.get(), F_GETFL) & O_APPEND) == 0 &&
         ::lseek(descriptor_.get(), 0, SEEK_CUR) == 0;
}

Result<> OutputFile::rewrite_prefix(std::string_view text) {
  errno = EIO;  // For a short write.
  if (::pwrite(descriptor_.get(), text.data(), text.size(), 0) != std::ssize(text)) {
    return make_errno_failure("cannot write the header of {}", path_.string());
  }
  return {};
}

Result<> OutputFile::commit_file() {
  if (temporary_path_.empty()) {
    return {};
  }
  CURLEW_RETURN_IF_ERROR(sync_descriptor(descriptor_, path_));
  if (!is_linked_) {
    if (::linkat(AT_FDCWD, get_descriptor_path(descriptor_).c_str(), AT_FDCWD,
                 temporary_path_.c_str(), AT_SYMLINK_FOLLOW) != 0) {
      return make_errno_failure("cannot write {}", path_.string());
    }
    is_linked_ = true;
    CURLEW_RETURN_IF_ERROR(sync_descriptor(descriptor_, path_));  // For the link count.
  }
  if (::renameat2(AT_FDCWD, temporary_path_.c_str(), AT_FDCWD, path_.c_str(), RENAME_NOREPLACE) !=
      0) {
    // Another program may have created the file while the output was written.
    CURLEW_RETURN_IF_ERROR(check_replaceable(path_, kind_));
    if (std::rename(temporary_path_.c_str(), path_.c_str()) != 0) {
      return make_errno_failure("cannot replace {}", path_.string());
    }
  }
  descriptor_.reset();
  return sync_directory(path_.parent_path() / ".");
}

Result<> write_file_atomically(const std::filesystem::path& path, std::string_view contents,
                               OutputKind kind) {
  CURLEW_ASSIGN_OR_RETURN(OutputFile output, OutputFile::create_output(path, kind));
  CURLEW_RETURN_IF_ERROR(output.write_text(contents));
  return output.commit_file();
}

}  // namespace curlew
