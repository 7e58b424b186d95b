#include "bench/emulation/counter_table.h"

#include <algorithm>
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

std::optional<CounterSource> open_table_counter(const std::filesystem::path& runtime_directory) {
  const std::optional<CounterTable> table = open_counter_table(runtime_directory);
  if (!table) {
    return std::nullopt;
  }
  return CounterSource(table->boot_id, [mapped_table = *table] {
    return interpolate_counter(mapped_table.knots, read_posix_clock_ns(CLOCK_MONOTONIC_RAW));
  });
}

}  // namespace

std::uint64_t interpolate_counter(std::span<const CounterKnot> knots,
                                  std::int64_t raw_ns) noexcept {
  const auto right = std::ranges::upper_bound(knots.begin() + 1, knots.end() - 1, raw_ns, {},
                                              &CounterKnot::raw_ns);
  const CounterKnot& left = right[-1];
  const auto rise = static_cast<std::int64_t>(right->counter - left.counter);
  return left.counter + static_cast<std::uint64_t>((__int128_t{raw_ns} - left.raw_ns) * rise /
                                                   (__int128_t{right->raw_ns} - left.raw_ns));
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

void enable_table_counter() { CounterSource::set_external_opener(open_table_counter); }

}  // namespace curlew
