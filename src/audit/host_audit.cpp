#include "audit/host_audit.h"

#include <fmt/format.h>

#include <map>
#include <ranges>

#include "audit/clone_detector.h"
#include "audit/machine_contradictions.h"
#include "common/text.h"
#include "history/history_reader.h"

namespace curlew {
namespace {

bool is_from_machine(const HistoryBlock& block, const std::string& machine_id) {
  const std::string& block_machine_id = block.counter_identity.machine_id;
  return is_same_text(block_machine_id, machine_id) ||
         equals_ignoring_case(block_machine_id, machine_id);
}

/// An archive has a file for each expiry, and a later one repeats or extends the earlier periods.
std::vector<QuietPeriod> read_all_quiet_periods(const std::vector<HistoryFile>& files,
                                                std::vector<std::string>& defects) {
  std::map<std::pair<std::string, CounterTicks>, QuietPeriod> periods_by_start;
  for (const HistoryFile& file : files | std::views::filter(&HistoryFile::is_thinned)) {
    const Result<std::vector<QuietPeriod>> periods = read_quiet_periods(file.path);
    if (!periods) {
      defects.push_back(periods.error().message);
      continue;
    }
    for (const QuietPeriod& period : *periods) {
      QuietPeriod& longest = periods_by_start[{period.run_key.boot_id, period.counters.earliest}];
      if (period.counters.latest > longest.counters.latest) {
        longest = period;
      }
    }
  }
  const auto periods = std::views::values(periods_by_start);
  return {periods.begin(), periods.end()};
}

}  // namespace

Result<AuditReport> audit_host(std::span<const std::filesystem::path> state_directories,
                               const AuditSettings& settings,
                               const ExternalEvidence& external_evidence,
                               HostEvidence* own_evidence) {
  const auto audit_files = [&](const std::vector<HistoryFile>& files) -> Result<AuditReport> {
    const std::string machine_id =
        settings.machine_id ? *settings.machine_id : find_newest_machine_id(files);
    std::vector<std::string> defects;
    const auto checkpoints = read_legacy_checkpoints(state_directories, defects);
    Auditor auditor(settings, ContradictionFinder(checkpoints, external_evidence,
                                                  read_all_quiet_periods(files, defects)));
    MachineAliasScanner alias_scanner;
    CloneDetector clone_detector;
    bool has_own_block = false;
    std::map<std::string, std::size_t> foreign_block_counts;
    const auto add_block = [&](const StoredBlock& stored) {
      if (is_from_machine(stored.block, machine_id)) {
        has_own_block = true;
        alias_scanner.add_own_block(stored.block);
        if (state_directories.size() > 1) {
          clone_detector.add_block(stored);
        }
        auditor.add_block(stored.block, stored.extent.file->is_thinned);
      } else {
        ++foreign_block_counts[stored.block.counter_identity.machine_id];
      }
    };
    const auto add_duplicate = [&](const StoredBlock& stored) {
      if (is_from_machine(stored.block, machine_id)) {
        clone_detector.add_answers(stored);
      }
    };
    CURLEW_ASSIGN_OR_RETURN(const auto file_defects,
                            read_history(files, add_block, {}, add_duplicate));
    for (const auto& [foreign_id, block_count] : foreign_block_counts) {
      defects.push_back(fmt::format("{}: ignored {} blocks of another machine, ID {}",
                                    files.front().path.parent_path().string(), block_count,
                                    foreign_id));
    }
    if (!has_own_block) {
      return make_input_error("no history of machine ID {}: {}", machine_id,
                              fmt::join(defects, "; "));
    }
    CURLEW_RETURN_IF_ERROR(clone_detector.check_directories());
    defects.insert(defects.end(), file_defects.messages.begin(), file_defects.messages.end());
    ContradictionFinder alias_finder;
    if (!foreign_block_counts.empty()) {
      CURLEW_ASSIGN_OR_RETURN(alias_finder, alias_scanner.find_contradictions(files, checkpoints));
    }
    Result<AuditReport> report = auditor.finish_report(alias_finder);
    if (own_evidence != nullptr) {
      *own_evidence = auditor.make_evidence();
    }
    if (report) {
      report->host.state_directory = state_directories.front();
      report->host.has_damaged_end =
          file_defects.find_last_doubted_time() >= report->host.period.begin;
      report->host.defects = std::move(defects);
    }
    return report;
  };
  return read_host_files(state_directories, audit_files);
}

}  // namespace curlew
