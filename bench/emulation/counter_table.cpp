#include "bench/emulation/counter_table.h"

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <fstream>
#include <utility>

#include "client/counter_source.h"

namespace curlew {
namespace {

constexpr std::uint64_t kTableMagic = 0x5443'5745'4c52'5543;  // "CURLEWCT"
constexpr std::uint32_t kTableVersion = 1;

struct TableHeader {
  std::uint64_t magic;
  std::uint32_t version;
  std::uint32_t knot_count;
  BootId boot_id;
};

bool are_knots_valid(std::span<const CounterKnot> knots) {
  return knots.size() >= 2 && std::ranges::adjacent_find(knots, std::greater_equal{},
                                                         &CounterKnot::raw_ns) == knots.end();
}

std::size_t find_piece_index(std::span<const CounterKnot> knots, std::int64_t raw_ns) {
  const auto inner_knots = knots.subspan(1, knots.size() - 2);
  return std::ranges::upper_bound(inner_knots, raw_ns, {}, &CounterKnot::raw_ns) -
         inner_knots.begin();
}

std::uint64_t interpolate_piece(const CounterKnot& left, const CounterKnot& right,
                                std::int64_t raw_ns) {
  const auto rise = static_cast<std::int64_t>(right.counter - left.counter);
  const __int128_t product = (__int128_t{raw_ns} - left.raw_ns) * rise;
  const __int128_t duration_ns = __int128_t{right.raw_ns} - left.raw_ns;
  // A piece of up to 3 s needs no 128-bit division, which is a library call.
  if (product == static_cast<std::int64_t>(product) && duration_ns <= INT64_MAX) [[likely]] {
    return left.counter + static_cast<std::uint64_t>(static_cast<std::int64_t>(product) /
                                                     static_cast<std::int64_t>(duration_ns));
  }
  return left.counter + static_cast<std::uint64_t>(product / duration_ns);
}

/// As interpolate_counter() at the current time, without a search while the piece stays the same.
class TableReader {
 public:
  explicit TableReader(CounterTable table) : table_(std::move(table)) {}
  TableReader(const TableReader& other) : table_(other.table_) {}

  std::uint64_t operator()() const {
    const std::span<const CounterKnot> knots = table_.knots;
    std::size_t index = last_piece_index_.load(std::memory_order_relaxed);
    const std::int64_t raw_ns = read_posix_clock_ns(CLOCK_MONOTONIC_RAW);
    if (raw_ns < knots[index].raw_ns || raw_ns >= knots[index + 1].raw_ns) [[unlikely]] {
      index = find_piece_index(knots, raw_ns);
      last_piece_index_.store(index, std::memory_order_relaxed);
    }
    return interpolate_piece(knots[index], knots[index + 1], raw_ns);
  }

 private:
  CounterTable table_;
  mutable std::atomic<std::size_t> last_piece_index_ = 0;
};

std::atomic<SuspendedTimeReader> suspended_time_reader = nullptr;

std::optional<CounterSource> open_table_counter(const std::filesystem::path& runtime_directory) {
  const std::optional<CounterTable> table = open_counter_table(runtime_directory);
  if (!table) {
    return std::nullopt;
  }
  const SuspendedTimeReader read_suspended_time = suspended_time_reader;
  return CounterSource(
      table->boot_id, TableReader(*table),
      read_suspended_time != nullptr ? read_suspended_time(runtime_directory).count() : 0);
}

}  // namespace

std::uint64_t interpolate_counter(std::span<const CounterKnot> knots,
                                  std::int64_t raw_ns) noexcept {
  const std::size_t index = find_piece_index(knots, raw_ns);
  return interpolate_piece(knots[index], knots[index + 1], raw_ns);
}

std::error_code write_counter_table(const std::filesystem::path& runtime_directory,
                                    const BootId& boot_id, std::span<const CounterKnot> knots) {
  if (!are_knots_valid(knots)) {
    return std::make_error_code(std::errc::invalid_argument);
  }
  const std::filesystem::path path = runtime_directory / kCounterTableFileName;
  const std::filesystem::path temporary_path = path.string() + ".new";
  const TableHeader header{kTableMagic, kTableVersion, static_cast<std::uint32_t>(knots.size()),
                           boot_id};
  std::ofstream file(temporary_path, std::ios::binary);
  file.write(reinterpret_cast<const char*>(&header), sizeof header);
  file.write(reinterpret_cast<const char*>(knots.data()),
             static_cast<std::streamsize>(knots.size_bytes()));
  file.close();
  if (!file) {
    return {errno, std::generic_category()};
  }
  std::error_code error;
  std::filesystem::rename(temporary_path, path, error);
  return error;
}

std::optional<CounterTable> open_counter_table(const std::filesystem::path& runtime_directory) {
  ReadOnlyMapping mapping = map_read_only(runtime_directory / kCounterTableFileName);
  const auto* header = static_cast<const TableHeader*>(mapping.address.get());
  if (mapping.byte_count < sizeof(TableHeader) || header->magic != kTableMagic ||
      header->version != kTableVersion ||
      mapping.byte_count != sizeof(TableHeader) + header->knot_count * sizeof(CounterKnot)) {
    return std::nullopt;
  }
  const std::span knots(reinterpret_cast<const CounterKnot*>(header + 1), header->knot_count);
  if (!are_knots_valid(knots)) {
    return std::nullopt;
  }
  return CounterTable{header->boot_id, knots, std::move(mapping)};
}

void enable_table_counter(SuspendedTimeReader read_suspended_time) {
  suspended_time_reader = read_suspended_time;
  CounterSource::set_external_opener(open_table_counter);
}

}  // namespace curlew
