#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/units.h"
#include "platform/file_descriptor.h"

namespace curlew {

struct ProcessCommand {
  /// The first argument is the path of the executable.
  std::vector<std::string> arguments;
  /// Standard error is appended to this file; without `has_channel`, standard output is too.
  std::filesystem::path log_path;
  /// Connects standard input and output to write_line() and read_line().
  bool has_channel = false;
  /// Added to this process's nice value.
  int nice_increment = 0;
  /// Replaces standard input.
  std::optional<int> input_descriptor;
};

/// A child process that cannot outlive its owner. The destructor kills it, and so does the kernel
/// when the thread that started it exits, which covers SIGKILL of this process. The child has its
/// own process group, so terminal signals do not reach it. Not thread-safe.
class ChildProcess {
 public:
  ChildProcess() = default;
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess() { kill_process(); }

  /// Kills the previous process, if any, and returns once `command` has been executed.
  [[nodiscard]] Result<> start_process(const ProcessCommand& command);

  /// Sends SIGKILL and waits for the exit. Does nothing without a process.
  void kill_process();

  /// Does nothing without a process.
  void send_signal(int signal_number) const;

  /// Fails, with the exit status and the end of the log, if the process has exited by itself.
  /// An exit is reported once.
  [[nodiscard]] Result<> check_running();

  [[nodiscard]] Result<> write_line(std::string_view line);

  /// Returns the next line of standard output without its terminator.
  [[nodiscard]] Result<std::string> read_line(Duration timeout);

  [[nodiscard]] std::optional<pid_t> get_process_id() const { return process_id_; }

 private:
  [[nodiscard]] std::string read_last_log_line() const;

  std::optional<pid_t> process_id_;
  std::string program_name_;
  std::filesystem::path log_path_;
  FileDescriptor channel_;
  std::string unread_output_;
};

/// Returns the path of the executable `name` in the directory of the running executable.
[[nodiscard]] Result<std::filesystem::path> find_sibling_program(std::string_view name);

}  // namespace curlew
