// Loopback stamps a packet inside send(), so the sender's counter reads bracket its arrival. The
// page defines true time as a function of the counter and has a bound of a few nanoseconds, so it
// hides no error of the conversion.
#include <netinet/in.h>
#include <sys/socket.h>

#include <atomic>
#include <cstring>
#include <thread>

#include "cli/command.h"
#include "curlew/system_time_converter.h"
#include "support/temporary_directory.h"
#include "support/test_page.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// Fits the default receive buffer, so that no packet is dropped.
constexpr int kMaxQueuedCount = 100;

struct PacketRecord {
  Stamp arrival{};
  std::optional<Stamp> converted;
  std::optional<Stamp> after_receive;
};

void require_success(std::int64_t result, const char* call_name) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), call_name);
  }
}

/// Returns a socket that is connected to itself.
FileDescriptor open_loopback_socket() {
  FileDescriptor socket = adopt_descriptor(::socket(AF_INET, SOCK_DGRAM, 0), "socket");
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  const int is_enabled = 1;
  require_success(::bind(socket.get(), generic_address, size), "bind");
  require_success(::getsockname(socket.get(), generic_address, &size), "getsockname");
  require_success(::connect(socket.get(), generic_address, size), "connect");
  require_success(
      ::setsockopt(socket.get(), SOL_SOCKET, SO_TIMESTAMPNS, &is_enabled, sizeof is_enabled),
      "setsockopt");
  // The kernel turns on timestamps from a work queue.
  std::this_thread::sleep_for(200ms);
  return socket;
}

std::int64_t receive_timestamp_ns(const FileDescriptor& socket) {
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(timespec))];
  msghdr message{.msg_control = control, .msg_controllen = sizeof control};
  require_success(::recvmsg(socket.get(), &message, 0), "recvmsg");
  timespec time{};
  std::memcpy(&time, control + CMSG_LEN(0), sizeof time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

/// Works for 5 us on each packet, and stalls for 2 ms after each thousand.
void simulate_work(std::size_t packet_index) {
  const auto end_time = std::chrono::steady_clock::now() + (packet_index % 1000 == 0 ? 2ms : 5us);
  while (std::chrono::steady_clock::now() < end_time) {
  }
}

/// Returns the number of stamps that exclude the arrival.
std::size_t print_accuracy(std::string_view name, const std::vector<PacketRecord>& records,
                           std::optional<Stamp> PacketRecord::*member) {
  std::size_t wrong_count = 0;
  std::vector<std::int64_t> half_widths_ns;
  for (const PacketRecord& record : records) {
    if (const std::optional<Stamp>& stamp = record.*member) {
      half_widths_ns.push_back((stamp->latest_ns - stamp->earliest_ns) / 2);
      if (stamp->latest_ns < record.arrival.earliest_ns ||
          stamp->earliest_ns > record.arrival.latest_ns) {
        ++wrong_count;
      }
    }
  }
  fmt::print("{}: {} packets, {} wrong, {} refused\n", name, records.size(), wrong_count,
             records.size() - half_widths_ns.size());
  if (const std::size_t count = half_widths_ns.size(); count != 0) {
    std::ranges::sort(half_widths_ns);
    fmt::print("  half width: median {} ns, p99 {} ns, maximum {} ns\n", half_widths_ns[count / 2],
               half_widths_ns[count * 99 / 100], half_widths_ns.back());
  }
  return wrong_count;
}

void print_call_cost(SystemTimeConverter& converter) {
  constexpr int kCallCount = 1'000'000;
  const auto start_time = std::chrono::steady_clock::now();
  for (int index = 0; index < kCallCount; ++index) {
    std::ignore = converter.convert_system_time(read_posix_clock_ns(CLOCK_REALTIME) - 20'000);
  }
  fmt::print("clock_gettime() and convert_system_time(): {} ns\n",
             (std::chrono::steady_clock::now() - start_time) / kCallCount / 1ns);
}

/// Converts the timestamps of a host with 2 million packets a second, a batch each millisecond.
void print_batch_rate(SystemTimeConverter& converter) {
  constexpr std::size_t kBatchLength = 2'000;
  constexpr std::int64_t kPacketSpacingNs = 500;
  constexpr int kBatchCount = 1'000;
  std::vector<std::int64_t> times_ns(kBatchLength);
  std::vector<Stamp> stamps(kBatchLength);
  std::vector<ClockStatus> statuses(kBatchLength);
  std::int64_t time_ns = read_posix_clock_ns(CLOCK_REALTIME);
  std::int64_t cpu_time_ns = 0;
  std::size_t refused_count = 0;
  for (int batch_index = 0; batch_index < kBatchCount; ++batch_index) {
    std::ranges::generate(times_ns, [&] { return time_ns += kPacketSpacingNs; });
    while (read_posix_clock_ns(CLOCK_REALTIME) < time_ns) {
    }
    cpu_time_ns -= read_posix_clock_ns(CLOCK_THREAD_CPUTIME_ID);
    refused_count += converter.convert_system_times(times_ns, stamps, statuses);
    cpu_time_ns += read_posix_clock_ns(CLOCK_THREAD_CPUTIME_ID);
  }
  fmt::print("convert_system_times(): {:.0f} million a second (target 20), {} refused\n",
             1e3 * kBatchCount * kBatchLength / static_cast<double>(cpu_time_ns), refused_count);
}

Result<int> run_benchmark(std::uint64_t packet_count, std::optional<std::uint32_t> max_slew_ppm) {
  const TemporaryDirectory directory;
  TestPage page(directory.get_path());
  const Clock clock(directory.get_path());
  const auto read_true_time_ns = [&] { return page.get_true_time_ns(clock.read_counter()); };
  const std::uint64_t counter = clock.read_counter();
  const std::int64_t time_ns = page.get_true_time_ns(counter);
  page.get_writer().publish({.counter = counter,
                             .time_ns = time_ns,
                             .earliest_ns = time_ns - 1,
                             .latest_ns = time_ns + 1});

  SystemTimeConverter converter(clock);
  if (max_slew_ppm) {
    converter.declare_max_slew(*max_slew_ppm);
  }
  const FileDescriptor socket = open_loopback_socket();
  std::vector<PacketRecord> records(packet_count);
  std::atomic<std::size_t> received_count = 0;
  std::jthread sender([&] {
    for (std::size_t index = 0; index < records.size(); ++index) {
      while (index >= received_count + kMaxQueuedCount) {
        std::this_thread::sleep_for(50us);
      }
      records[index].arrival.earliest_ns = read_true_time_ns();
      require_success(::send(socket.get(), "", 0, 0), "send");
      records[index].arrival.latest_ns = read_true_time_ns();
    }
  });
  for (PacketRecord& record : records) {
    const std::int64_t system_time_ns = receive_timestamp_ns(socket);
    record.after_receive = clock.now();
    record.converted = converter.convert_system_time(system_time_ns).get_stamp();
    simulate_work(++received_count);
  }
  sender.join();

  print_accuracy("now() after recvmsg()", records, &PacketRecord::after_receive);
  const std::size_t wrong_count =
      print_accuracy("convert_system_time()", records, &PacketRecord::converted);
  print_call_cost(converter);
  // The vector kernels need a bound of more than a few nanoseconds, as every real page has.
  page.publish_time();
  print_batch_rate(converter);
  return wrong_count == 0 ? kExitSuccess : kExitFailure;
}

void define_program(Command& program) {
  auto& packet_count = program.make_options<std::uint64_t>() = 1'000'000;
  program.add_option("--packets", packet_count, "Number of packets");
  auto& max_slew_ppm = program.make_options<std::optional<std::uint32_t>>();
  program.add_option("--max-slew-ppm", max_slew_ppm, "Declared limit on slews of the system clock");
  program.set_action([&] { return run_benchmark(packet_count, max_slew_ppm); });
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  return curlew::run_program("packet_timestamp_benchmark",
                             "Checks converted kernel timestamps against the packets' arrival.",
                             argc, argv, curlew::define_program);
}
