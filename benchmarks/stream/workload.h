#pragma once

#include <cstdint>
#include <vector>

#include "cli/command.h"
#include "stamp_format/records.h"

namespace curlew {

/// Every event is a function of these values, so a reader can check it without the files.
struct WorkloadOptions {
  std::uint32_t source_count = 4000;
  double event_rate = 20e6;  ///< Of all sources together, each second.
  std::int64_t start_ns = 0;
  std::uint64_t seed = 1;
};

/// The events of one source: one at a random time within each period.
class SourceWorkload {
 public:
  static constexpr int kIndexBitCount = 44;

  /// One source in 50 is ten times as busy, and one in 10 is idle.
  [[nodiscard]] static std::vector<SourceWorkload> create_sources(const WorkloadOptions& options) {
    const auto get_weight = [](std::uint64_t source) {
      return source % 50 == 7 ? 10 : source % 10 == 3 ? 0 : 1;
    };
    double total_weight = 0;
    for (std::uint64_t source = 0; source < options.source_count; ++source) {
      total_weight += get_weight(source);
    }
    std::vector<SourceWorkload> sources(options.source_count);
    for (std::uint64_t source = 0; source < options.source_count; ++source) {
      SourceWorkload& workload = sources[source];
      workload.first_id_ = source << kIndexBitCount;
      workload.key_ = mix_bits(options.seed + mix_bits(source));
      workload.start_ns_ = options.start_ns;
      if (const int weight = get_weight(source); weight != 0) {
        // The periods vary by 10%, so that the sources' blocks do not end together.
        const double factor = 0.95 + static_cast<double>(workload.key_ % 1000) * 1e-4;
        workload.period_ns_ = 1 + static_cast<std::uint64_t>(1e9 * factor * total_weight / weight /
                                                             options.event_rate);
      }
    }
    return sources;
  }

  [[nodiscard]] stamp_format::RecordedEvent get_event(std::uint64_t index) const {
    const auto jitter_ns =
        static_cast<std::uint64_t>(__uint128_t{mix_bits(key_ + index)} * period_ns_ >> 64);
    const std::uint64_t elapsed_ns = index * period_ns_ + jitter_ns;
    const std::int64_t time_ns = start_ns_ + static_cast<std::int64_t>(elapsed_ns);
    // A bound of 10 to 26 us grows by 1 ppm, and shrinks with each poll.
    const auto growth_ns = static_cast<std::int64_t>((elapsed_ns + (key_ >> 32)) >> 20 & 1023);
    return {{time_ns, time_ns - growth_ns - 10'000 - static_cast<std::int64_t>(key_ & 16383),
             time_ns + growth_ns + 10'000 + static_cast<std::int64_t>(key_ >> 14 & 16383)},
            first_id_ + index,
            stamp_format::EventKind::kSynchronized};
  }

  [[nodiscard]] std::uint64_t count_events_before(std::int64_t time_ns) const {
    if (period_ns_ == 0 || time_ns <= start_ns_) {
      return 0;
    }
    const std::uint64_t index = static_cast<std::uint64_t>(time_ns - start_ns_) / period_ns_;
    return index + (get_event(index).stamp.time_ns < time_ns ? 1 : 0);
  }

 private:
  [[nodiscard]] static std::uint64_t mix_bits(std::uint64_t value) {
    value = (value ^ value >> 31) * 0x9e3779b97f4a7c15;
    return (value ^ value >> 29) * 0xbf58476d1ce4e5b9;
  }

  std::uint64_t first_id_ = 0;
  std::uint64_t key_ = 0;
  std::int64_t start_ns_ = 0;
  std::uint64_t period_ns_ = 0;  ///< 0 for an idle source.
};

// Each function adds one subcommand.
void add_generate_command(Command& program, const WorkloadOptions& workload);
void add_check_command(Command& program, const WorkloadOptions& workload);
void add_fetch_command(Command& program, const WorkloadOptions& workload);

}  // namespace curlew
