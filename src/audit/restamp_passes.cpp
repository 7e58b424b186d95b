#include "audit/restamp_passes.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <limits>
#include <memory>
#include <vector>

namespace curlew {
namespace {

struct ValueRange {
  std::int64_t min_value = std::numeric_limits<std::int64_t>::max();
  std::int64_t max_value = 0;

  [[nodiscard]] bool contains_value(std::int64_t value) const {
    return min_value <= value && value <= max_value;
  }
};

/// The end value of a block, and the memory that a restamper needs for it.
using BlockSize = std::pair<std::int64_t, std::size_t>;

/// Returns the range of the values in each part between `boundaries`, which are sorted.
std::vector<ValueRange> find_value_ranges(const SpillVector<RestampValue>& values,
                                          const std::vector<std::int64_t>& boundaries) {
  std::vector<ValueRange> ranges(boundaries.size() + 1);
  values.visit_elements([&](const RestampValue& element) {
    ValueRange& range =
        ranges[std::ranges::upper_bound(boundaries, element.value) - boundaries.begin()];
    range = {std::min(range.min_value, element.value), std::max(range.max_value, element.value)};
  });
  return ranges;
}

std::vector<std::int64_t> choose_boundaries(std::vector<BlockSize> blocks,
                                            std::size_t max_byte_count) {
  std::ranges::sort(blocks);
  std::vector<std::int64_t> boundaries;
  std::size_t byte_count = 0;
  for (const auto& [end_value, size] : blocks) {
    byte_count += size;
    if (byte_count >= max_byte_count) {
      boundaries.push_back(end_value);
      byte_count = 0;
    }
  }
  return boundaries;
}

/// Returns `readings`, which may be empty, with the answers for the values in `range`.
SpillVector<Reading> convert_range(const SpillVector<RestampValue>& values, ValueRange range,
                                   const RangeRestamper& restamper,
                                   const SpillVector<Reading>& readings) {
  constexpr std::size_t kChunkLength = 16'384;
  SpillVector<Reading> result;
  for (std::size_t first_index = 0; first_index < values.size(); first_index += kChunkLength) {
    const std::vector<RestampValue> chunk = values.read_elements(first_index, kChunkLength);
    std::vector<Reading> answers = readings.empty()
                                       ? std::vector<Reading>(chunk.size())
                                       : readings.read_elements(first_index, kChunkLength);
    tbb::parallel_for(std::size_t{0}, chunk.size(), [&](std::size_t index) {
      if (range.contains_value(chunk[index].value)) {
        answers[index] = restamper.convert_value(chunk[index]);
      }
    });
    result.append_elements(answers);
  }
  return result;
}

}  // namespace

Result<ValueConverter> prepare_conversion(const SpillVector<RestampValue>& values,
                                          const RestampPlan& plan) {
  const ValueRange whole_range = find_value_ranges(values, {}).front();
  RangeRestamper restamper = plan.make_restamper(whole_range.min_value, whole_range.max_value);
  std::vector<BlockSize> blocks;
  std::size_t byte_count = 0;
  CURLEW_RETURN_IF_ERROR(plan.read_blocks([&](const HistoryBlock& block) {
    if (const std::int64_t value = plan.get_end_value(block); whole_range.contains_value(value)) {
      blocks.emplace_back(
          value, std::span(block.spans).size_bytes() + std::span(block.clock_samples).size_bytes());
      byte_count += blocks.back().second;
    }
    if (byte_count <= plan.max_byte_count) {
      restamper.add_block(block);
    }
  }));
  if (byte_count <= plan.max_byte_count) {
    return [restamper](std::size_t /*index*/, RestampValue value) {
      return restamper.convert_value(value);
    };
  }
  const auto readings = std::make_shared<SpillVector<Reading>>();
  for (const ValueRange range :
       find_value_ranges(values, choose_boundaries(std::move(blocks), plan.max_byte_count))) {
    if (range.min_value <= range.max_value) {
      restamper = plan.make_restamper(range.min_value, range.max_value);
      CURLEW_RETURN_IF_ERROR(plan.read_blocks(restamper.add_block));
      *readings = convert_range(values, range, restamper, *readings);
    }
  }
  return [readings](std::size_t index, RestampValue /*value*/) {
    return readings->read_elements(index, 1).front();
  };
}

}  // namespace curlew
