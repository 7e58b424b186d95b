#include <tbb/parallel_for.h>

#include <algorithm>
#include <mutex>

#include "stream/merge_source.h"

namespace curlew {
namespace {

/// Returns how many bytes of events each source should buffer.
std::vector<std::size_t> divide_buffer(std::span<const MergeSource> sources,
                                       std::size_t byte_count) {
  constexpr std::size_t kMinSuccessorCount = 16;
  std::size_t consumed_count = 1;
  for (const MergeSource& source : sources) {
    consumed_count += source.get_last_consumed_count();
  }
  std::vector<std::size_t> shares(sources.size());
  std::size_t unused_size = 0;
  std::size_t max_ended_size = 1;
  std::vector<std::pair<std::int64_t, std::size_t>> buffer_ends;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    const MergeSource& source = sources[index];
    shares[index] = byte_count * source.get_last_consumed_count() / consumed_count;
    if (!source.has_unread_input()) {
      unused_size += shares[index];
      max_ended_size = std::max(max_ended_size, shares[index] > 0 ? source.get_total_size() : 0);
    } else {
      buffer_ends.emplace_back(source.get_settled_time_ns(), index);
    }
  }
  // The shares of ended inputs go to those that are needed next, so that files that follow each
  // other in time are decoded in parallel too.
  // Short files need many successors to fill a round.
  const std::size_t successor_count =
      std::max(kMinSuccessorCount, unused_size / (2 * max_ended_size));
  const auto successors =
      std::span(buffer_ends).first(std::min(buffer_ends.size(), successor_count));
  std::ranges::nth_element(buffer_ends, buffer_ends.begin() + std::ssize(successors));
  for (const auto& [time_ns, index] : successors) {
    shares[index] += unused_size / successors.size();
  }
  return shares;
}

}  // namespace

Result<> refill_sources(std::span<MergeSource> sources, std::size_t byte_count) {
  const std::vector<std::size_t> shares = divide_buffer(sources, byte_count);
  std::size_t buffered_size = 0;
  for (const MergeSource& source : sources) {
    buffered_size += source.get_settled_byte_count();
  }
  // An idle input gets a quarter of an even share.
  const std::size_t min_size = byte_count / std::max<std::size_t>(sources.size(), 1) / 4 + 1;
  const auto get_deficit = [&](std::size_t index) -> std::size_t {
    const MergeSource& source = sources[index];
    const std::size_t share = min_size + shares[index];
    const std::size_t size = source.get_settled_byte_count();
    return source.has_unread_input() && size <= share * 3 / 4 ? share - size : 0;
  };
  std::size_t total_deficit = 1;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    total_deficit += get_deficit(index);
  }
  // Inputs that were busy earlier may still hold their shares.
  const std::size_t available_size =
      std::min(total_deficit, 2 * byte_count - std::min(buffered_size, 2 * byte_count));
  std::mutex failure_mutex;
  Result<> failure;
  tbb::parallel_for(std::size_t{0}, sources.size(), [&](std::size_t index) {
    if (const std::size_t deficit = get_deficit(index); deficit > 0) {
      const Result<> result = sources[index].extend_buffer(
          std::max(deficit * available_size / total_deficit, std::min(deficit, min_size)));
      if (!result) {
        const std::scoped_lock lock(failure_mutex);
        failure = result;
      }
    }
  });
  return failure;
}

}  // namespace curlew
