#include "audit/machine_contradictions.h"

#include <functional>
#include <utility>

namespace curlew {
namespace {

bool has_host_name_id(const HistoryBlock& block) {
  return block.counter_identity.machine_id == block.host_name;
}

}  // namespace

void MachineContradictions::add_block(const HistoryBlock& block) {
  lookahead_.add_block(block, [this](const HistoryBlock& dated_block, const Segment& estimate) {
    finder_.add_block(dated_block, estimate);
  });
}

ContradictionFinder MachineContradictions::take_finder() {
  lookahead_.release_blocks(std::bind_front(&ContradictionFinder::add_block, &finder_));
  finder_.finish_history();
  return std::move(finder_);
}

void MachineAliasScanner::add_own_block(const HistoryBlock& block) {
  if (const std::string& boot_id = block.counter_identity.boot_id;
      boot_ids_.empty() || !is_same_text(boot_id, last_boot_id_)) {
    boot_ids_.insert(last_boot_id_ = boot_id);
  }
  has_host_name_id_ = has_host_name_id_ || has_host_name_id(block);
}

Result<ContradictionFinder> MachineAliasScanner::find_contradictions(
    std::span<const HistoryFile> files, const std::vector<LegacyCheckpoint>& checkpoints,
    const std::stop_token& stop_token) const {
  MachineContradictions all_boots(checkpoints);
  // Earlier blocks may be another machine's, whose step forward must not undo a later step back.
  MachineContradictions since_own_boot(checkpoints);
  bool has_reached_own_boot = false;
  const auto add_block = [&](const StoredBlock& stored) {
    const HistoryBlock& block = stored.block;
    const bool is_own_boot = boot_ids_.contains(block.counter_identity.boot_id);
    has_reached_own_boot = has_reached_own_boot || is_own_boot;
    if (is_own_boot || has_host_name_id_ || has_host_name_id(block)) {
      all_boots.add_block(block);
      if (has_reached_own_boot) {
        since_own_boot.add_block(block);
      }
    }
  };
  CURLEW_RETURN_IF_ERROR(read_history(files, add_block, stop_token));
  ContradictionFinder finder = all_boots.take_finder();
  finder.add_periods(since_own_boot.take_finder());
  return finder;
}

}  // namespace curlew
