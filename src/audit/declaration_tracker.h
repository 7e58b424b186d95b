#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "audit/period_set.h"
#include "audit/span_dater.h"
#include "history/history_block.h"

namespace curlew {

/// What a disproof says about the uses of its path.
struct DeclarationDisproof {
  std::string server_name;
  std::vector<std::string> addresses;
  Duration declared_round_trip{};
  std::optional<Duration> round_trip;
};

/// Consecutive blocks with one declaration.
struct RecordedUse {
  /// A checkpoint stores only its name and its declared delays.
  ServerRecord server;
  Period period;
  std::uint32_t liar_count = 0;
  /// Unset in a use from a checkpoint, which no block extends.
  std::optional<std::uint64_t> last_block_number;
  /// Every known address that the server had meanwhile, in ascending order.
  std::vector<std::string> addresses;
  /// Uses with the same value count as one liar.
  std::size_t vote_index = 0;
  bool is_disproved = false;
};

[[nodiscard]] inline Duration get_declared_round_trip(const ServerRecord& server) {
  return server.declarations.min_delays.forward + server.declarations.min_delays.reverse;
}

/// Returns whether the host found the time of that server to be wrong.
[[nodiscard]] inline bool has_wrong_verdict(const HistoryBlock& block, std::size_t server_index) {
  return std::ranges::any_of(block.statuses, [server_index](const StatusRecord& status) {
    return server_index < status.verdicts.size() &&
           (status.verdicts[server_index] == ServerVerdict::kFalseticker ||
            status.verdicts[server_index] == ServerVerdict::kSelfContradictory);
  });
}

/// Finds the periods in which a host relied on a false declaration, and had more of those and of
/// outvoted servers than it tolerates liars.
///
/// A disproof applies to every declaration of its path that was at least as large, or larger than
/// the round trip at the disproof. It reaches back to the first use, because a route that gets
/// shorter has the same timestamps as the drain of a queue that hid a false declaration. It
/// also covers later uses, because a route that gets longer has those of a new queue.
///
/// A disproof may be in records that were never written. So the first round trips after an
/// interruption also count against the declarations from before it, and a declaration that was
/// withdrawn while records were lost counts as disproved.
class DeclarationTracker {
 public:
  /// Returns the periods that the disproofs in `block` put in doubt. `period` is that of the block.
  [[nodiscard]] std::vector<Period> add_block(const HistoryBlock& block, BlockTransition transition,
                                              const Period& period);

  /// Returns the periods of the added blocks that `disproof` puts in doubt.
  [[nodiscard]] std::vector<Period> apply_disproof(const DeclarationDisproof& disproof);
  /// As apply_disproof(), for another host's. That host's path may be shorter than a larger
  /// declaration's, so it applies only to equal ones.
  [[nodiscard]] std::vector<Period> apply_external_disproof(const DeclarationDisproof& disproof);

  /// Whether some periods of the last add_block() are due to a disproof that no block has.
  [[nodiscard]] bool has_inferred_disproof() const { return has_inferred_disproof_; }
  /// Returns those that the host measured.
  [[nodiscard]] const std::vector<DeclarationDisproof>& get_disproofs() const { return disproofs_; }
  [[nodiscard]] const std::vector<RecordedUse>& get_uses() const { return uses_; }
  /// Adds a use of a checkpoint. Call before the first block.
  void restore_use(RecordedUse use);

  /// Call before the first block if it follows lost blocks, which may have ended with a disproof.
  void mark_lost_blocks() { follows_lost_blocks_ = true; }

 private:
  /// A use that was in effect when the records were interrupted.
  struct InterruptedUse {
    std::size_t use_index = 0;
    /// Whether the daemon went on after the last block, and the next one recovered nothing of that.
    bool has_lost_records = false;
    /// Set at the first round trip after the interruption.
    std::optional<UnixTime> deadline;
  };

  /// Returns whether the disproof of `server` precedes the current block, whose predecessor had the
  /// disproved `previous_servers`. It then ends no use.
  bool add_earlier_disproof(const ServerRecord& server,
                            std::span<const ServerRecord> previous_servers);
  /// Returns the index in `uses_` of the use that `server` continues, or else of a new one.
  std::size_t record_use(const ServerRecord& server, const HistoryBlock& block,
                         const Period& period);
  void add_outvoted_servers(const HistoryBlock& block, const Period& period);
  /// Returns the vote of an earlier use of the same group or path, or else a new one.
  [[nodiscard]] std::size_t find_vote(const ServerRecord& server,
                                      std::span<const ServerRecord> current_servers) const;
  /// Returns whether `interrupted` needs no further check.
  bool check_interrupted_use(InterruptedUse& interrupted, const HistoryBlock& block,
                             const Period& period, std::vector<Period>& overlaps);
  DeclarationDisproof add_disproof(std::size_t use_index, std::optional<Duration> round_trip,
                                   std::vector<Period>& overlaps);
  /// Applies `disproof` to the uses for which `is_in_scope` returns true.
  void mark_uses(const DeclarationDisproof& disproof,
                 const std::function<bool(const RecordedUse&)>& is_in_scope,
                 std::vector<Period>& overlaps);
  void find_overlaps(const Period& period, std::size_t liar_count,
                     std::vector<Period>& overlaps) const;

  std::uint64_t block_count_ = 0;
  bool follows_lost_blocks_ = false;
  bool has_inferred_disproof_ = false;
  bool is_last_block_continued_ = false;
  CounterTicks last_end_counter_ = 0;
  std::vector<DeclarationDisproof> disproofs_;
  std::vector<RecordedUse> uses_;
  std::vector<InterruptedUse> interrupted_uses_;
  /// Those of the last block.
  std::vector<std::size_t> trusted_use_indexes_;
  std::vector<ServerRecord> disproved_servers_;
  /// When each vote counts as a liar, by its `vote_index`, or by its name if it has no use.
  std::map<std::variant<std::size_t, std::string>, PeriodSet> liar_periods_;
};

}  // namespace curlew
