#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

namespace curlew {

/// A NIC's clock as a function of true time, which is the system clock.
class MockNicClock {
 public:
  MockNicClock(std::int64_t true_ns, std::int64_t offset_ns, double rate_error)
      : pieces_{{true_ns, true_ns + offset_ns, rate_error}} {}

  [[nodiscard]] std::int64_t get_time_ns(std::int64_t true_ns) const {
    const auto next =
        std::ranges::upper_bound(pieces_.begin() + 1, pieces_.end(), true_ns, {}, &Piece::true_ns);
    const Piece& piece = next[-1];
    const auto elapsed_ns = static_cast<double>(true_ns - piece.true_ns);
    return piece.nic_ns + std::llround(elapsed_ns * (1 + piece.rate_error));
  }

  /// Steps the clock and sets its frequency at the future time `true_ns`, as ptp4l does.
  void adjust_clock(std::int64_t true_ns, std::int64_t step_ns, double rate_error) {
    true_ns = std::max(true_ns, pieces_.back().true_ns);
    pieces_.push_back({true_ns, get_time_ns(true_ns) + step_ns, rate_error});
  }

 private:
  struct Piece {
    std::int64_t true_ns;
    std::int64_t nic_ns;
    double rate_error;
  };

  std::vector<Piece> pieces_;
};

}  // namespace curlew
