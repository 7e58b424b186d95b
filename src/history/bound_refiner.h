#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "client/recorded_time.h"
#include "estimator/bound/fault_model.h"
#include "history/history_block.h"

namespace curlew {

/// No proof narrows the interval of an instant that is further away than this.
inline constexpr Duration kRefinementHorizon = kLiarWindow;

/// An alarm, a withdrawal or a change of the settings invalidates the proofs of the preceding
/// horizon, so a limit is final after two.
inline constexpr Duration kRefinementDelay = 2 * kRefinementHorizon + std::chrono::seconds{10};

/// The proved limits on the time of one counter value.
struct ProvedInterval {
  std::int64_t earliest_ns = 0;
  std::int64_t latest_ns = 0;
};

/// The upper limit on a time between two proofs: their chord, plus what the rate's change can add.
/// A lower limit is stored as an upper limit on the negated time.
struct ProofChord {
  CounterTicks begin_counter = 0;
  CounterTicks end_counter = 0;
  std::int64_t begin_ns = 0;
  double ns_per_tick = 0;
  /// Half of the limit on the time's second derivative, in nanoseconds per squared tick.
  double curvature = 0;

  /// Rounds up. `counter` is in [begin_counter, end_counter].
  [[nodiscard]] std::int64_t evaluate_limit(CounterTicks counter) const {
    const auto ticks = static_cast<double>(static_cast<std::int64_t>(counter - begin_counter));
    const auto remaining = static_cast<double>(static_cast<std::int64_t>(end_counter - counter));
    return begin_ns + static_cast<std::int64_t>(ticks * (ns_per_tick + curvature * remaining)) + 2;
  }
};

/// Indexes into the vertices of a BoundRefiner. They affect only the speed of a search.
struct ProofSearchHint {
  std::size_t lower_index = 0;
  std::size_t upper_index = 0;
};

/// The limits that neighboring proofs put on the counter values in [begin_counter, end_counter).
struct RefinedLimits {
  CounterTicks begin_counter = 0;
  CounterTicks end_counter = 0;
  std::optional<ProofChord> lower;
  std::optional<ProofChord> upper;
  /// Where the search ended, from which that for a slightly later counter value can start.
  ProofSearchHint hint;

  [[nodiscard]] bool contains(CounterTicks counter) const {
    return begin_counter <= counter && counter < end_counter;
  }

  /// Returns `served`, the recorded time of `counter`, with the narrowest interval that has no
  /// carried end. The interval includes the unchanged time. Returns std::nullopt if there is none.
  [[nodiscard]] std::optional<RecordedTime> find_proved_time(const RecordedTime& served,
                                                             CounterTicks counter) const;

  /// Returns `served` with an interval that is nowhere wider. It stays route_compensated unless
  /// both ends are proved.
  [[nodiscard]] RecordedTime refine_time(const RecordedTime& served, CounterTicks counter) const;
};

/// Narrows the intervals of one run of the counter with the proofs that precede and follow them.
///
/// Invariant: each limit lies between two proved ends, has the largest rate-change limit of the
/// segments between them, and is right if those ends are. The page had a proved interval at every
/// counter value between the two, and none of those intervals was invalidated.
class BoundRefiner {
 public:
  /// Blocks are of one run, in the order of the history.
  void add_block(const HistoryBlock& block);

  /// No later block changes the limits of the counter values before this one.
  [[nodiscard]] CounterTicks get_final_counter() const {
    return end_counter_ - std::min(end_counter_, delay_ticks_);
  }
  /// The end of the last span.
  [[nodiscard]] CounterTicks get_end_counter() const { return end_counter_; }

  /// The result contains `counter`, unless that is the largest value.
  [[nodiscard]] RefinedLimits find_limits(CounterTicks counter, ProofSearchHint hint = {}) const;

  /// Frees the memory of the limits before `counter`, which is at most get_final_counter().
  void discard_limits(CounterTicks counter);

 private:
  /// The lower envelope of the chords between upper limits.
  class ProofHull {
   public:
    struct Vertex {
      CounterTicks counter = 0;
      std::int64_t limit_ns = 0;
      /// Of the chord from the previous vertex; 0 if there is no such chord.
      double curvature = 0;
    };

    /// Creates no chord that is longer than `max_ticks`.
    void add_vertex(Vertex vertex, CounterTicks max_ticks);
    void remove_vertices_since(CounterTicks counter);
    void discard_chords(CounterTicks end_counter);
    /// Narrows the range of `limits` to the counter values that have the same result. `index` is
    /// a hint, and becomes that of the first vertex after `counter`.
    [[nodiscard]] std::optional<ProofChord> find_chord(CounterTicks counter, RefinedLimits& limits,
                                                       std::size_t& index) const;

   private:
    std::vector<Vertex> vertices_;
  };

  /// Returns whether the servers or the declarations of `block` differ from the previous ones.
  bool update_settings(const HistoryBlock& block);
  void add_span(const ServedSpan& span, bool are_withdrawals_recorded);
  /// Starts a new chain of proofs, and removes those since `lookback_ticks` before `counter`.
  void end_chain(CounterTicks counter, CounterTicks lookback_ticks);

  ProofHull lower_hull_;
  ProofHull upper_hull_;
  CounterTicks horizon_ticks_ = 0;
  CounterTicks delay_ticks_ = 0;
  CounterTicks detection_ticks_ = 0;
  CounterTicks end_counter_ = 0;
  /// The last of any block. A segment that is served in this range proves nothing.
  CounterRange withdrawals_;
  std::optional<HostDeclarations> declarations_;
  std::vector<ServerRecord> servers_;

  /// What the last proof of a chain implies at `end_counter_`.
  struct ChainEnd {
    ProvedInterval interval;
    /// The largest since the last vertex.
    double curvature = 0;
    /// A leap second can start at this time.
    std::int64_t expiry_ns = 0;
  };
  std::optional<ChainEnd> chain_end_;
};

}  // namespace curlew
