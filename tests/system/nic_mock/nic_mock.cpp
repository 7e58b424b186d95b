// An LD_PRELOAD library that mocks the kernel's interface to two NICs with clocks: mock0, and
// mock1, whose driver lacks PTP_SYS_OFFSET_EXTENDED. Packets really cross loopback, and the
// kernel's timestamp is their true time on the wire. The mock adds a host latency to software
// timestamps.
//
// CURLEW_NIC_MOCK names a directory with the files ptp100 and ptp101, which stand for the clocks'
// devices. The NICs' configuration is kept there too, so that processes share it.
// With CURLEW_NIC_MOCK_FAULTS, each packet takes either NIC, as in a bond; the clocks are steered,
// slewed and stepped; their reads are delayed on one side; and timestamps are late, lost or wrong.
// With CURLEW_NIC_MOCK_UNDONE_STEPS, a NIC's clock is stepped back before each arrival and restored
// after it. ptp102 is a virtual clock of mock0, which no adjustment affects.
// With CURLEW_NIC_MOCK_DISCIPLINED, the clock of mock0 keeps TAI, and that of mock1 keeps UTC.

#include <dlfcn.h>
#include <fcntl.h>
#include <linux/errqueue.h>
#include <linux/ethtool.h>
#include <linux/net_tstamp.h>
#include <linux/ptp_clock.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cstdarg>
#include <cstring>
#include <fstream>
#include <map>
#include <mutex>
#include <optional>
#include <random>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "mock_nic_clock.h"

#define CALL_NEXT(function) reinterpret_cast<decltype(&(function))>(::dlsym(RTLD_NEXT, #function))

namespace curlew {
namespace {

constexpr std::int64_t kSecondNs = 1'000'000'000;
/// In each direction.
constexpr std::int64_t kHostLatencyNs = 100'000;
/// Longer than any exchange that the daemon accepts, so that none has two steps.
constexpr std::int64_t kMinStepIntervalNs = 110'000'000;
constexpr std::int64_t kUndoneStepNs = 60'000;
constexpr int kVirtualClockIndex = 102;

std::int64_t read_true_ns() {
  timespec time{};
  ::clock_gettime(CLOCK_REALTIME, &time);
  return time.tv_sec * kSecondNs + time.tv_nsec;
}

void spin_until(std::int64_t true_ns) {
  while (read_true_ns() < true_ns) {
  }
}

int fail_with(int error_number) {
  errno = error_number;
  return -1;
}

struct MockNic {
  std::string name;
  int interface_index;
  int clock_index;
  bool has_extended_read;
  MockNicClock clock;
  std::int64_t next_step_ns = 0;
  bool is_slewing = false;
};

template <typename Value>
Value* find_control_data(msghdr& header, int level, int type) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&header); control != nullptr;
       control = CMSG_NXTHDR(&header, control)) {
    if (control->cmsg_level == level && control->cmsg_type == type) {
      return reinterpret_cast<Value*>(CMSG_DATA(control));
    }
  }
  return nullptr;
}

/// The kernel then queues a message when the packet is scheduled, and another when it is sent. The
/// mock presents them as the software and the hardware timestamp.
void add_second_timestamp(unsigned& flags) {
  if ((flags & SOF_TIMESTAMPING_TX_HARDWARE) != 0) {
    flags |= SOF_TIMESTAMPING_TX_SCHED | SOF_TIMESTAMPING_TX_SOFTWARE;
  }
}

class MockKernel {
 public:
  [[nodiscard]] std::string redirect_path(const std::string& path) const {
    return path.starts_with("/dev/ptp") ? directory_ + path.substr(path.rfind('/')) : path;
  }

  /// Returns std::nullopt for a call that concerns no mock device.
  std::optional<int> handle_ioctl(int descriptor, unsigned long request, void* argument) {
    const std::scoped_lock lock(mutex_);
    const bool is_interface_request = request == SIOCGIFINDEX || request == SIOCETHTOOL ||
                                      request == SIOCGHWTSTAMP || request == SIOCSHWTSTAMP;
    for (MockNic& nic : nics_) {
      if (is_interface_request && nic.name == static_cast<ifreq*>(argument)->ifr_name) {
        return control_interface(nic, request, *static_cast<ifreq*>(argument));
      }
      if (_IOC_TYPE(request) == PTP_CLK_MAGIC && is_clock_descriptor(nic, descriptor)) {
        return control_clock(nic, request, argument);
      }
    }
    if (_IOC_TYPE(request) == PTP_CLK_MAGIC && is_clock_descriptor(virtual_nic_, descriptor)) {
      return control_clock(virtual_nic_, request, argument);
    }
    return std::nullopt;
  }

  void set_device_binding(int descriptor, std::string name) {
    const std::scoped_lock lock(mutex_);
    device_bindings_[descriptor] = std::move(name);
  }

  /// Fails as the kernel does, unless the socket is bound to the virtual clock's interface.
  int set_clock_binding(int descriptor, std::optional<int> clock_index) {
    const std::scoped_lock lock(mutex_);
    if (clock_index && !device_bindings_.contains(descriptor)) {
      return fail_with(EOPNOTSUPP);
    }
    if (clock_index && (*clock_index != kVirtualClockIndex ||
                        device_bindings_.extract(descriptor).mapped() != virtual_nic_.name)) {
      return fail_with(EINVAL);
    }
    has_virtual_clock_[descriptor] = clock_index.has_value();
    return 0;
  }

  ssize_t send_message(int descriptor, const msghdr& message, int flags) {
    const std::scoped_lock lock(mutex_);
    msghdr header = message;
    const std::span control(static_cast<char*>(header.msg_control), header.msg_controllen);
    std::vector control_copy(control.begin(), control.end());
    header.msg_control = control_copy.data();
    if (auto* const request = find_control_data<unsigned>(header, SOL_SOCKET, SO_TIMESTAMPING)) {
      add_second_timestamp(*request);
    }
    if (get_timestamping_flags(descriptor) != 0) {
      if (has_faults_) {
        std::ranges::for_each(nics_, [this](MockNic& nic) { disturb_clock(nic); });
      }
      spin_until(read_true_ns() + kHostLatencyNs);
    }
    return CALL_NEXT(sendmsg)(descriptor, &header, flags);
  }

  ssize_t receive_message(int descriptor, msghdr& message, int flags) {
    const std::scoped_lock lock(mutex_);
    const bool is_error_queue = (flags & MSG_ERRQUEUE) != 0;
    while (true) {
      if (const auto due = hardware_due_ns_.find(descriptor);
          is_error_queue && due != hardware_due_ns_.end() && read_true_ns() < due->second) {
        return fail_with(EAGAIN);
      }
      msghdr header = message;
      const ssize_t byte_count = CALL_NEXT(recvmsg)(descriptor, &header, flags);
      if (byte_count < 0) {
        return byte_count;
      }
      auto* const times = find_control_data<scm_timestamping>(header, SOL_SOCKET, SCM_TIMESTAMPING);
      if (times != nullptr && !is_error_queue) {
        stamp_arrival(descriptor, header, message.msg_controllen, *times);
      } else if (times != nullptr && !stamp_departure(descriptor, header, *times)) {
        continue;
      }
      message = header;
      return byte_count;
    }
  }

 private:
  static timespec to_timespec(std::int64_t time_ns) {
    return {time_ns / kSecondNs, time_ns % kSecondNs};
  }

  static std::int64_t to_ns(const timespec& time) { return time.tv_sec * kSecondNs + time.tv_nsec; }

  static unsigned get_timestamping_flags(int descriptor) {
    unsigned flags = 0;
    socklen_t size = sizeof flags;
    ::getsockopt(descriptor, SOL_SOCKET, SO_TIMESTAMPING, &flags, &size);
    return flags;
  }

  double draw_uniform() { return std::uniform_real_distribution<double>()(generator_); }
  double draw_sign() { return draw_uniform() < 0.5 ? -1 : 1; }
  bool draw_fault(double probability) { return has_faults_ && draw_uniform() < probability; }
  MockNic& select_nic(int descriptor) {
    return has_virtual_clock_[descriptor] ? virtual_nic_ : nics_[draw_fault(0.5) ? 1 : 0];
  }

  [[nodiscard]] bool is_clock_descriptor(const MockNic& nic, int descriptor) const {
    struct stat file {};
    struct stat device {};
    return ::fstat(descriptor, &file) == 0 &&
           ::stat((directory_ + "/ptp" + std::to_string(nic.clock_index)).c_str(), &device) == 0 &&
           file.st_ino == device.st_ino;
  }

  [[nodiscard]] hwtstamp_config read_config(const MockNic& nic) const {
    hwtstamp_config config{};
    std::ifstream(directory_ + "/" + nic.name) >> config.tx_type >> config.rx_filter;
    return config;
  }

  int control_interface(const MockNic& nic, unsigned long request, ifreq& argument) const {
    auto* const config = reinterpret_cast<hwtstamp_config*>(argument.ifr_data);
    auto* const info = reinterpret_cast<ethtool_ts_info*>(argument.ifr_data);
    if (request == SIOCGIFINDEX) {
      argument.ifr_ifindex = nic.interface_index;
    } else if (request == SIOCGHWTSTAMP) {
      *config = read_config(nic);
    } else if (request == SIOCSHWTSTAMP) {
      std::ofstream(directory_ + "/" + nic.name) << config->tx_type << " " << config->rx_filter;
    } else if (info->cmd == ETHTOOL_GET_TS_INFO) {
      info->so_timestamping = SOF_TIMESTAMPING_TX_HARDWARE | SOF_TIMESTAMPING_RX_HARDWARE |
                              SOF_TIMESTAMPING_RAW_HARDWARE;
      info->phc_index = nic.clock_index;
      info->tx_types = 1 << HWTSTAMP_TX_OFF | 1 << HWTSTAMP_TX_ON;
      info->rx_filters =
          1 << HWTSTAMP_FILTER_NONE | 1 << HWTSTAMP_FILTER_ALL | 1 << HWTSTAMP_FILTER_PTP_V2_EVENT;
    } else {
      return fail_with(EOPNOTSUPP);
    }
    return 0;
  }

  int control_clock(const MockNic& nic, unsigned long request, void* argument) {
    // The delay is the same for all readings of a call, so that no choice among them removes it.
    const std::int64_t delay_ns = draw_fault(0.3) ? std::llround(50'000 * draw_uniform()) : 200;
    const bool is_latch_late = draw_fault(0.5);
    const auto read_clock = [&](ptp_clock_time* times) {
      const std::int64_t start_ns = read_true_ns();
      const std::int64_t end_ns = start_ns + delay_ns;
      spin_until(end_ns);
      for (const std::int64_t time_ns :
           {start_ns, nic.clock.get_time_ns(is_latch_late ? end_ns : start_ns), end_ns}) {
        *times++ = {time_ns / kSecondNs, static_cast<std::uint32_t>(time_ns % kSecondNs)};
      }
    };
    if (request == PTP_CLOCK_GETCAPS) {
      *static_cast<ptp_clock_caps*>(argument) = {.max_adj = 62'499'999};
    } else if (request == PTP_SYS_OFFSET_EXTENDED && nic.has_extended_read) {
      auto& offset = *static_cast<ptp_sys_offset_extended*>(argument);
      std::for_each_n(offset.ts, offset.n_samples, read_clock);
    } else if (request == PTP_SYS_OFFSET) {
      auto& offset = *static_cast<ptp_sys_offset*>(argument);
      for (std::size_t index = 0; index < offset.n_samples; ++index) {
        read_clock(&offset.ts[2 * index]);
      }
    } else {
      return fail_with(EOPNOTSUPP);
    }
    return 0;
  }

  /// Adjusts the clock during the exchange that is about to start.
  void disturb_clock(MockNic& nic) {
    const std::int64_t time_ns = read_true_ns() + std::llround(400'000 * draw_uniform());
    const double steering = draw_sign() * 500e-6 * draw_uniform();
    if (time_ns < nic.next_step_ns) {
      if (!nic.is_slewing) {
        nic.clock.adjust_clock(time_ns, 0, steering);
      }
      return;
    }
    nic.next_step_ns = time_ns + kMinStepIntervalNs;
    nic.is_slewing = draw_fault(0.15);
    // Most steps are small enough to leave the timestamps between the software ones.
    const double step_ns = draw_sign() * std::pow(10, draw_fault(0.8) ? 3 + 2 * draw_uniform() : 9);
    nic.clock.adjust_clock(time_ns, nic.is_slewing ? 0 : std::llround(step_ns),
                           nic.is_slewing ? draw_sign() * 0.06 : steering);
  }

  /// Returns std::nullopt for a lost timestamp. A wrong one is outside the software timestamps.
  std::optional<timespec> draw_hardware_time(const MockNic& nic, std::int64_t true_ns) {
    if (draw_fault(0.1)) {
      return std::nullopt;
    }
    const std::int64_t error_ns = draw_fault(0.05) ? std::llround(draw_sign() * 1e9) * 7 : 0;
    return to_timespec(nic.clock.get_time_ns(true_ns) + error_ns);
  }

  void stamp_arrival(int descriptor, msghdr& header, std::size_t control_capacity,
                     scm_timestamping& times) {
    const std::int64_t true_ns = to_ns(times.ts[0]);
    times.ts[0] = to_timespec(true_ns + kHostLatencyNs);
    spin_until(true_ns + kHostLatencyNs);
    const MockNic& nic = select_nic(descriptor);
    const unsigned flags = get_timestamping_flags(descriptor);
    if ((flags & SOF_TIMESTAMPING_RAW_HARDWARE) == 0 ||
        read_config(nic).rx_filter != HWTSTAMP_FILTER_ALL) {
      return;
    }
    const std::int64_t step_ns = has_undone_steps_ && &nic != &virtual_nic_ ? kUndoneStepNs : 0;
    times.ts[2] = draw_hardware_time(nic, true_ns - step_ns).value_or(timespec{});
    // As behind a bond, IP_PKTINFO keeps the index of another device.
    if ((flags & SOF_TIMESTAMPING_OPT_PKTINFO) == 0) {
      return;
    }
    if (header.msg_controllen + CMSG_SPACE(sizeof(scm_ts_pktinfo)) > control_capacity) {
      header.msg_flags |= MSG_CTRUNC;
      return;
    }
    auto* const control =
        reinterpret_cast<cmsghdr*>(static_cast<char*>(header.msg_control) + header.msg_controllen);
    *control = {CMSG_LEN(sizeof(scm_ts_pktinfo)), SOL_SOCKET, SCM_TIMESTAMPING_PKTINFO};
    const scm_ts_pktinfo info{.if_index = static_cast<std::uint32_t>(nic.interface_index)};
    std::memcpy(CMSG_DATA(control), &info, sizeof info);
    header.msg_controllen += CMSG_SPACE(sizeof info);
  }

  /// Returns false if the message is dropped.
  bool stamp_departure(int descriptor, msghdr& header, scm_timestamping& times) {
    const std::int64_t true_ns = to_ns(times.ts[0]);
    auto* error = find_control_data<sock_extended_err>(header, IPPROTO_IP, IP_RECVERR);
    if (error == nullptr) {
      error = find_control_data<sock_extended_err>(header, IPPROTO_IPV6, IPV6_RECVERR);
    }
    const unsigned flags = get_timestamping_flags(descriptor);
    if (std::exchange(error->ee_info, SCM_TSTAMP_SND) == SCM_TSTAMP_SCHED) {
      if ((flags & SOF_TIMESTAMPING_RAW_HARDWARE) == 0) {
        times.ts[0] = to_timespec(true_ns - kHostLatencyNs);
        return true;
      }
      hardware_due_ns_[descriptor] =
          true_ns + (draw_fault(0.2) ? std::llround(2e6 * draw_uniform()) : 0);
      times.ts[0] = to_timespec(true_ns - kHostLatencyNs);
      return (flags & SOF_TIMESTAMPING_OPT_TX_SWHW) != 0;
    }
    if (hardware_due_ns_.erase(descriptor) == 0) {
      times.ts[0] = to_timespec(true_ns - kHostLatencyNs);
      return true;
    }
    const MockNic& nic = select_nic(descriptor);
    const std::optional<timespec> time = draw_hardware_time(nic, true_ns);
    times = {.ts = {{}, {}, time.value_or(timespec{})}};
    if (auto* const info = find_control_data<in_pktinfo>(header, IPPROTO_IP, IP_PKTINFO)) {
      info->ipi_ifindex = nic.interface_index;
    }
    if (auto* const info = find_control_data<in6_pktinfo>(header, IPPROTO_IPV6, IPV6_PKTINFO)) {
      info->ipi6_ifindex = nic.interface_index;
    }
    return time && read_config(nic).tx_type == HWTSTAMP_TX_ON &&
           (flags & SOF_TIMESTAMPING_RAW_HARDWARE) != 0;
  }

  std::recursive_mutex mutex_;
  std::string directory_ = std::getenv("CURLEW_NIC_MOCK");
  bool has_faults_ = std::getenv("CURLEW_NIC_MOCK_FAULTS") != nullptr;
  bool has_undone_steps_ = std::getenv("CURLEW_NIC_MOCK_UNDONE_STEPS") != nullptr;
  bool is_disciplined_ = std::getenv("CURLEW_NIC_MOCK_DISCIPLINED") != nullptr;
  std::mt19937_64 generator_{std::random_device()()};
  std::array<MockNic, 2> nics_ = {
      {{"mock0", 1000, 100, true, {read_true_ns(), 37 * kSecondNs, is_disciplined_ ? 0 : 20e-6}},
       {"mock1", 1001, 101, false,
        is_disciplined_ ? MockNicClock{read_true_ns(), 0, 0}
                        : MockNicClock{read_true_ns(), 37 * kSecondNs + 40'000, -30e-6}}}};
  MockNic virtual_nic_{
      "mock0", 1000, kVirtualClockIndex, true, {read_true_ns(), -5 * kSecondNs, 20e-6}};
  /// By socket.
  std::map<int, std::string> device_bindings_;
  std::map<int, bool> has_virtual_clock_;
  /// By socket: when the hardware timestamp of the packet with the latest software one is ready.
  std::map<int, std::int64_t> hardware_due_ns_;
};

/// It is never destroyed, because other threads may call it during exit().
MockKernel& get_kernel() {
  static auto* const kernel = new MockKernel;
  return *kernel;
}

/// Transfers messages until one fails, as sendmmsg(2) and recvmmsg(2) do.
int transfer_messages(std::span<mmsghdr> messages, const auto& transfer_message) {
  int message_count = 0;
  for (mmsghdr& message : messages) {
    const ssize_t byte_count = transfer_message(message.msg_hdr);
    if (byte_count < 0) {
      return message_count > 0 ? message_count : -1;
    }
    message.msg_len = static_cast<unsigned>(byte_count);
    ++message_count;
  }
  return message_count;
}

}  // namespace
}  // namespace curlew

using curlew::get_kernel;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
#pragma GCC visibility push(default)
extern "C" {

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const mode_t mode = __OPEN_NEEDS_MODE(flags) ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  return CALL_NEXT(open)(get_kernel().redirect_path(path).c_str(), flags, mode);
}

/// What open() becomes in a program that was built with _FORTIFY_SOURCE.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
int __open_2(const char* path, int flags) { return open(path, flags); }

int ioctl(int descriptor, unsigned long request, ...) noexcept {
  va_list arguments;
  va_start(arguments, request);
  void* const argument = va_arg(arguments, void*);
  va_end(arguments);
  const std::optional<int> result = get_kernel().handle_ioctl(descriptor, request, argument);
  return result ? *result : CALL_NEXT(ioctl)(descriptor, request, argument);
}

int setsockopt(int descriptor, int level, int name, const void* value, socklen_t size) noexcept {
  if (level == SOL_SOCKET && name == SO_BINDTODEVICE &&
      std::string_view(static_cast<const char*>(value), size).starts_with("mock")) {
    get_kernel().set_device_binding(descriptor, {static_cast<const char*>(value), size});
    return 0;
  }
  unsigned flags = 0;
  if (level == SOL_SOCKET && name == SO_TIMESTAMPING) {
    so_timestamping request{};
    std::memcpy(&request, value, std::min<std::size_t>(size, sizeof request));
    const bool is_bound = (request.flags & SOF_TIMESTAMPING_BIND_PHC) != 0;
    if (get_kernel().set_clock_binding(
            descriptor, is_bound ? std::optional{request.bind_phc} : std::nullopt) != 0) {
      return -1;
    }
    flags = request.flags & ~SOF_TIMESTAMPING_BIND_PHC;
    curlew::add_second_timestamp(flags);
    value = &flags;
    size = sizeof flags;
  }
  return CALL_NEXT(setsockopt)(descriptor, level, name, value, size);
}

ssize_t sendmsg(int descriptor, const msghdr* message, int flags) {
  return get_kernel().send_message(descriptor, *message, flags);
}

int sendmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags) {
  return curlew::transfer_messages({messages, count}, [&](const msghdr& message) {
    return get_kernel().send_message(descriptor, message, flags);
  });
}

int recvmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags, timespec* /*timeout*/) {
  return curlew::transfer_messages({messages, count}, [&](msghdr& message) {
    return get_kernel().receive_message(descriptor, message, flags);
  });
}

}  // extern "C"
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
