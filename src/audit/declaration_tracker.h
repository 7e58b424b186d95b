#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "audit/history_block.h"
#include "audit/period_set.h"
#include "audit/span_dater.h"

namespace curlew {

/// What a disproof says about the earlier uses of its path.
struct DeclarationDisproof {
  std::string server_name;
  std::string group;
  std::vector<std::string> addresses;
  Duration declared_round_trip{};
  std::optional<Duration> round_trip;
  UnixTime time;
};

/// Consecutive blocks with one declaration.
struct DeclarationUse {
  /// A checkpoint stores only its name and its declared delays.
  ServerRecord server;
  Period period;
  std::uint32_t liar_count = 0;
  /// Unset in a use from a checkpoint, which no block extends.
  std::optional<std::uint64_t> last_block_number;
  /// Every known address that the server had meanwhile, in ascending order.
  std::vector<std::string> addresses;
};

/// Finds the periods in which a host relied on more false declarations than it tolerates liars.
///
/// A disproof applies to every declaration of its path that was at least as large, or larger than
/// the round trip at the disproof. It reaches back to the first use, because a route that gets
/// shorter has the same timestamps as the drain of a queue that hid a false declaration.
///
/// A disproof may be in records that were never written. So the first round trips after an
/// interruption also count against the declarations from before it, and a declaration that was
/// withdrawn while records were lost counts as disproved.
class DeclarationTracker {
 public:
  /// Returns the periods that the disproofs in `block` put in doubt. `period` is that of the block.
  [[nodiscard]] std::vector<Period> add_block(const HistoryBlock& block, BlockTransition transition,
                                              const Period& period);

  /// Appends to `overlaps` the periods of the added blocks that `disproof` puts in doubt.
  void apply_disproof(const DeclarationDisproof& disproof, std::vector<Period>& overlaps);

  /// Returns one element for each disproved declaration, the most recent last.
  [[nodiscard]] const std::vector<DeclarationDisproof>& get_disproofs() const { return disproofs_; }

  /// Returns the uses whose disproof can contradict an answer at or after `time`.
  [[nodiscard]] std::vector<DeclarationUse> list_uses_since(UnixTime time) const;

  /// Adds the `uses` of a checkpoint. Call before apply_disproof() with its disproofs.
  void restore_uses(const std::vector<DeclarationUse>& uses);

  /// Call before the first block if it follows lost blocks, which may have ended with a disproof.
  void mark_lost_blocks() { follows_lost_blocks_ = true; }

  [[nodiscard]] bool has_use() const { return !uses_.empty(); }

 private:
  /// A use that was in effect when the records were interrupted.
  struct InterruptedUse {
    std::size_t use_index = 0;
    /// Whether the daemon went on after the last block, and the next one recovered nothing of that.
    bool has_lost_records = false;
    /// Set at the first round trip after the interruption.
    std::optional<UnixTime> deadline;
  };

  /// Returns the index in `uses_`.
  std::size_t record_use(const ServerRecord& server, const Period& period,
                         std::uint32_t liar_count);
  /// Returns whether `interrupted` needs no further check.
  bool check_interrupted_use(InterruptedUse& interrupted, const HistoryBlock& block,
                             const Period& period, std::vector<Period>& overlaps);
  void add_disproof(std::size_t use_index, std::optional<Duration> round_trip,
                    std::vector<Period>& overlaps);
  void record_disproof(DeclarationDisproof disproof);
  /// Applies `disproof` to the uses that begin by `max_begin`.
  void mark_uses(const DeclarationDisproof& disproof, UnixTime max_begin,
                 std::vector<Period>& overlaps);
  void find_overlaps(const Period& period, std::size_t liar_count,
                     std::vector<Period>& overlaps) const;

  std::uint64_t block_count_ = 0;
  bool follows_lost_blocks_ = false;
  bool is_last_block_continued_ = false;
  CounterTicks last_end_counter_ = 0;
  UnixTime last_block_end_;
  std::vector<DeclarationDisproof> disproofs_;
  std::vector<DeclarationUse> uses_;
  std::vector<InterruptedUse> interrupted_uses_;
  /// Those of the last block.
  std::vector<std::size_t> trusted_use_indexes_;
  std::vector<ServerRecord> disproved_servers_;
  /// When each group, or each server without one, counts as a liar.
  std::map<std::pair<std::string, std::string>, PeriodSet> liar_periods_;
};

}  // namespace curlew
