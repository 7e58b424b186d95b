#include "daemon/counter_file.h"

#include <fcntl.h>

#include <tuple>

#include "client/time_namespace.h"
#include "common/byte_stream.h"
#include "common/checksum.h"
#include "platform/file_descriptor.h"

namespace curlew {

EventCounter read_counter_sample(const CounterSource& counter, const CounterScale& scale) {
  const Duration raw_before(read_posix_clock_ns(CLOCK_MONOTONIC_RAW));
  const CounterTicks ticks = counter.read_ticks();
  const Duration raw_after(read_posix_clock_ns(CLOCK_MONOTONIC_RAW));
  return {ticks, {raw_before, scale.to_counter_time(ticks), raw_after}};
}

std::optional<CounterTicks> find_max_counter_before_jump(const CounterSample& previous,
                                                         const CounterSample& current,
                                                         const CounterScale& scale) {
  if (!has_counter_lost_time(previous, current)) {
    return std::nullopt;
  }
  const CounterTime max_counter = previous.counter + get_max_counter_advance(previous, current);
  return scale.to_ticks(max_counter.time_since_epoch());
}

CounterFile::CounterFile(const std::filesystem::path& runtime_directory,
                         const CounterDescription& counter)
    : path_(runtime_directory / "counter"),
      counter_key_(compute_counter_key(counter.kind, counter.boot_id)),
      scale_(counter.ticks_per_second) {}

std::optional<CounterSample> CounterFile::read_sample() const {
  constexpr std::size_t kBodySize = 4 * sizeof(std::uint64_t);
  const std::optional<std::int64_t> offset_ns = pin_namespace_offset();
  const Result<FileDescriptor> file = open_file(path_, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  if (!offset_ns || !file) {
    return std::nullopt;
  }
  const Bytes bytes =
      read_prefix(*file, kBodySize + sizeof(std::uint32_t), path_).value_or(Bytes{});
  ByteReader reader(bytes);
  const auto read_duration = [&reader] {
    const Duration duration{reader.read_number<std::int64_t>()};
    reader.require_valid(duration >= Duration::zero() && duration < kTimestampLimit);
    return duration;
  };
  reader.require_valid(reader.read_number<std::uint64_t>() == counter_key_);
  CounterSample sample{read_duration(), scale_.to_counter_time(reader.read_number<CounterTicks>()),
                       read_duration()};
  const auto checksum = reader.read_number<std::uint32_t>();
  if (reader.has_failed() || checksum != compute_crc32(ByteView(bytes).first(kBodySize))) {
    return std::nullopt;
  }
  sample.raw_before += Duration{*offset_ns};
  sample.raw_after += Duration{*offset_ns};
  return sample;
}

void CounterFile::write_sample(const CounterSample& sample) const {
  const std::optional<std::int64_t> offset_ns = pin_namespace_offset();
  // A kill does not split one short write, and overwriting needs no free space.
  const Result<FileDescriptor> file =
      open_file(path_, O_WRONLY | O_CREAT | O_NOFOLLOW | O_NONBLOCK, kPrivateFileMode);
  if (!offset_ns || !file) {
    return;
  }
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_number(counter_key_);
  writer.write_number(sample.raw_before.count() - *offset_ns);
  // The next daemon may measure another nominal frequency.
  writer.write_number(scale_.to_ticks(sample.counter.time_since_epoch()));
  writer.write_number(sample.raw_after.count() - *offset_ns);
  writer.write_number(compute_crc32(bytes));
  std::ignore = write_all(*file, bytes, path_);
}

}  // namespace curlew
