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
    shares[index] = source.get_deferred_time_ns()
                        ? 0
                        : byte_count * source.get_last_consumed_count() / consumed_count;
    if (!source.has_unread_input()) {
      unused_size += shares[index];
      max_ended_size = std::max(max_ended_size, shares[index] > 0 ? source.get_total_size() : 0);
    } else {
      buffer_ends.emplace_back(source.get_deferred_time_ns().value_or(source.get_settled_time_ns()),
                               index);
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

/// Extends each of `count` sources that `get_task` returns with a byte count above 0.
Result<> extend_buffers(std::size_t count, const auto& get_task) {
  std::mutex failure_mutex;
  Result<> failure;
  tbb::parallel_for(std::size_t{0}, count, [&](std::size_t index) {
    if (const auto [source, byte_count] = get_task(index); byte_count > 0) {
      if (const Result<> result = source->extend_buffer(byte_count); !result) {
        const std::scoped_lock lock(failure_mutex);
        failure = result;
      }
    }
  });
  return failure;
}

/// Starts deferred sources, earliest first, until the others begin after the round. That ends with
/// the first source whose settled events run out.
Result<> start_deferred_sources(std::span<MergeSource> sources, std::size_t byte_count) {
  std::int64_t round_end_ns = TimeSlice::kMaxNs;
  const auto limit_round = [&](const MergeSource& source) {
    if (source.has_unread_input() && !source.get_deferred_time_ns()) {
      round_end_ns = std::min(round_end_ns, source.get_settled_time_ns());
    }
  };
  std::ranges::for_each(sources, limit_round);
  std::vector<std::pair<std::int64_t, MergeSource*>> deferred;
  for (MergeSource& source : sources) {
    if (const auto time_ns = source.get_deferred_time_ns(); time_ns && *time_ns <= round_end_ns) {
      deferred.emplace_back(*time_ns, &source);
    }
  }
  for (std::size_t count = 16; !deferred.empty(); count *= 2) {
    const auto batch = std::span(deferred).first(std::min(count, deferred.size()));
    std::ranges::nth_element(deferred, deferred.begin() + std::ssize(batch));
    CURLEW_RETURN_IF_ERROR(extend_buffers(batch.size(), [&](std::size_t index) {
      return std::pair{batch[index].second, byte_count};
    }));
    for (const auto& [time_ns, source] : batch) {
      limit_round(*source);
    }
    std::erase_if(deferred, [&](const auto& entry) {
      return !entry.second->get_deferred_time_ns() || entry.first > round_end_ns;
    });
  }
  return {};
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
    const bool is_needed =
        source.get_deferred_time_ns() ? shares[index] > 0 : source.has_unread_input();
    return is_needed && size <= share * 3 / 4 ? share - size : 0;
  };
  std::size_t total_deficit = 1;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    total_deficit += get_deficit(index);
  }
  // Inputs that were busy earlier may still hold their shares.
  const std::size_t available_size =
      std::min(total_deficit, 2 * byte_count - std::min(buffered_size, 2 * byte_count));
  CURLEW_RETURN_IF_ERROR(extend_buffers(sources.size(), [&](std::size_t index) {
    const std::size_t deficit = get_deficit(index);
    return std::pair{&sources[index], std::max(deficit * available_size / total_deficit,
                                               std::min(deficit, min_size))};
  }));
  return start_deferred_sources(sources, min_size);
}

}  // namespace curlew
