#include <algorithm>
#include <utility>

#include "client/batch_conversion.h"
#include "client/page_reader.h"
#include "fuzz/require_invariant.h"
#include "support/test_page.h"

namespace curlew {
namespace {

void check_readers(const ClockPage& page, std::uint64_t counter, std::uint64_t stride) {
  constexpr std::size_t kCounterCount = 20;
  std::array<std::uint64_t, kCounterCount> counters{};
  std::ranges::generate(counters, [&] { return std::exchange(counter, counter + stride); });
  for (const std::uint64_t ticks : counters) {
    const Reading reading = read_page_at(page, ticks);
    require_invariant(get_distance_ns(reading.earliest_ns, reading.time_ns) <= kMaxBoundNs &&
                      get_distance_ns(reading.time_ns, reading.latest_ns) <= kMaxBoundNs);
  }
  // Single reads are no reference here: in a ring that is out of order they select other segments.
  const auto convert_counters = [&](const ConversionKernel& kernel) {
    std::pair<std::array<Stamp, kCounterCount>, std::array<ClockStatus, kCounterCount>> result;
    convert_past_counters(page, counters, result.first.data(), result.second.data(), kernel);
    return result;
  };
  const auto expected = convert_counters(get_supported_kernels().front());
  for (const ConversionKernel& kernel : get_supported_kernels().subspan(1)) {
    require_invariant(convert_counters(kernel) == expected);
  }
}

void check_page(ClockPage& page) {
  const std::uint64_t counter = page.publish_counter + page.writer_state;
  const std::uint64_t stride = page.ticks_per_second;
  check_readers(page, counter, stride);

  Segment& newest = page.segments[page.head / 2 % kSegmentRingSize];
  if (newest.checksum % 2 == 0) {
    newest.checksum = compute_segment_checksum(newest);
  }
  PageWriter writer(page, {}, [counter] { return counter; });
  writer.publish(make_test_publication(counter, kTestEpochNs));
  check_readers(page, counter, stride);
}

}  // namespace
}  // namespace curlew

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  curlew::ClockPage page;
  std::copy_n(data, std::min(size, sizeof page), reinterpret_cast<std::uint8_t*>(&page));
  curlew::check_page(page);
  return 0;
}
