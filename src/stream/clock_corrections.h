#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

namespace curlew {

/// Estimates true time minus system time for the system times in [first_ns, last_ns].
struct ClockCorrection {
  std::int64_t offset_ns = 0;
  std::int64_t first_ns = 0;
  std::int64_t last_ns = -1;
};

/// Dates a system time that the history does not cover, by a clock sample of the same boot.
class ClockCorrections {
 public:
  struct Sample {
    std::int64_t system_time_ns;
    std::int64_t boot_time_ns;  ///< The system time less the monotonic time.
    std::size_t boot_id_hash;
    std::optional<std::int64_t> correction_ns;
  };

  explicit ClockCorrections(std::vector<Sample> samples);

  /// Returns the correction of the boot's next sample that has one, so that the packets after a gap
  /// do not precede those in it. Otherwise it is that of the boot's last one, or 0.
  [[nodiscard]] ClockCorrection find_correction(std::int64_t time_ns) const;

 private:
  std::vector<Sample> samples_;  ///< Sorted by system time.
  /// By boot, the indices in `samples_` of those with a correction.
  std::map<std::size_t, std::vector<std::size_t>> corrected_indices_;
};

}  // namespace curlew
