#include "bench/process/child_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>

namespace curlew {
namespace {

/// The exit code with which shells report a program that could not be executed.
constexpr int kExecFailureExitCode = 127;

/// Returns the child's process ID, or -1. posix_spawn cannot set the parent-death signal, and fork
/// would copy the page tables of thousands of mappings for each child.
pid_t spawn_process(char* const* arguments, const std::array<int, 3>& standard_descriptors,
                    int nice_increment) {
  const pid_t parent_id = getpid();
  const pid_t child_id = vfork();
  if (child_id != 0) {
    return child_id;
  }
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() == parent_id) {
    setpgid(0, 0);
    setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + nice_increment);
    dup2(standard_descriptors[0], STDIN_FILENO);
    dup2(standard_descriptors[1], STDOUT_FILENO);
    dup2(standard_descriptors[2], STDERR_FILENO);
    execv(arguments[0], arguments);
  }
  _exit(kExecFailureExitCode);
}

}  // namespace

Result<> ChildProcess::start_process(const ProcessCommand& command) {
  kill_process();
  program_name_ = std::filesystem::path(command.arguments.front()).filename();
  log_path_ = command.log_path;
  unread_output_.clear();

  CURLEW_ASSIGN_OR_RETURN(const FileDescriptor log,
                          open_file(log_path_, O_WRONLY | O_CREAT | O_APPEND, kPrivateFileMode));
  FileDescriptor child_channel;
  if (command.has_channel) {
    std::array<int, 2> descriptors{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) != 0) {
      return make_errno_failure("cannot create a channel to {}", program_name_);
    }
    channel_ = FileDescriptor(descriptors[0]);
    child_channel = FileDescriptor(descriptors[1]);
  }

  std::vector<std::string> arguments = command.arguments;
  std::vector<char*> argument_pointers(arguments.size() + 1);
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    argument_pointers[index] = arguments[index].data();
  }
  const int stream = command.has_channel ? child_channel.get() : log.get();
  const pid_t child_id = spawn_process(
      argument_pointers.data(), {command.input_descriptor.value_or(stream), stream, log.get()},
      command.nice_increment);
  if (child_id < 0) {
    return make_errno_failure("cannot start {}", program_name_);
  }
  process_id_ = child_id;
  return {};
}

void ChildProcess::kill_process() {
  if (process_id_) {
    send_signal(SIGKILL);
    TEMP_FAILURE_RETRY(waitpid(*process_id_, nullptr, 0));
    process_id_.reset();
  }
}

void ChildProcess::send_signal(int signal_number) const {
  if (process_id_) {
    kill(*process_id_, signal_number);
  }
}

Result<> ChildProcess::check_running() {
  int status = 0;
  if (!process_id_ || waitpid(*process_id_, &status, WNOHANG) == 0) {
    return {};
  }
  process_id_.reset();
  const bool has_exit_code = WIFEXITED(status);
  return make_failure("{} {} {}: {}", program_name_,
                      has_exit_code ? "exited with code" : "was terminated by signal",
                      has_exit_code ? WEXITSTATUS(status) : WTERMSIG(status), read_last_log_line());
}

Result<> ChildProcess::write_line(std::string_view line) {
  const std::string text = fmt::format("{}\n", line);
  if (TEMP_FAILURE_RETRY(send(channel_.get(), text.data(), text.size(), MSG_NOSIGNAL)) < 0) {
    return make_errno_failure("cannot write to {}", program_name_);
  }
  return {};
}

Result<std::string> ChildProcess::read_line(Duration timeout) {
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  while (unread_output_.find('\n') == std::string::npos) {
    pollfd request{.fd = channel_.get(), .events = POLLIN};
    if (TEMP_FAILURE_RETRY(poll(&request, 1, static_cast<int>(timeout_ms))) <= 0) {
      return make_failure("{} wrote no line within {} ms", program_name_, timeout_ms);
    }
    std::array<char, 1024> buffer{};
    const ssize_t size = TEMP_FAILURE_RETRY(read(channel_.get(), buffer.data(), buffer.size()));
    if (size <= 0) {
      return make_failure("{} closed its output: {}", program_name_, read_last_log_line());
    }
    unread_output_.append(buffer.data(), size);
  }
  std::string line = unread_output_.substr(0, unread_output_.find('\n'));
  unread_output_.erase(0, line.size() + 1);
  return line;
}

std::string ChildProcess::read_last_log_line() const {
  std::ifstream log(log_path_);
  std::string last_line = "its log is empty";
  for (std::string line; std::getline(log, line);) {
    if (!line.empty()) {
      last_line = line;
    }
  }
  return last_line;
}

Result<std::filesystem::path> find_sibling_program(std::string_view name) {
  std::error_code error;
  std::filesystem::path path =
      std::filesystem::read_symlink("/proc/self/exe", error).replace_filename(name);
  if (error) {
    return make_failure("cannot read /proc/self/exe: {}", error.message());
  }
  if (access(path.c_str(), X_OK) != 0) {
    return make_errno_failure("cannot execute {}", path.string());
  }
  return path;
}

}  // namespace curlew
