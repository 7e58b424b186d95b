#pragma once

#include <memory>

#include "audit/history_files.h"
#include "audit/history_recorder.h"
#include "daemon/daemon_status.h"
#include "daemon/history_batcher.h"
#include "daemon/output.h"
#include "daemon/published_page.h"
#include "daemon/state_storage.h"

namespace curlew {

/// Writes the audit history into the state directory.
class HistoryOutput final : public Output {
 public:
  /// `page_writer` is that of `page`. The servers are read from `settings` and `status`, and the
  /// slew limit from `config`, at each handle_status().
  HistoryOutput(const DaemonConfig& config, const HostSettings& settings,
                const DaemonStatus& status, PublishedPage& page, PageWriter& page_writer, Log& log,
                StateStorage& storage, CompletionQueue& completions);

  void handle_publication(const Segment& segment) override;
  void handle_alarm(const Alarm& alarm) override;
  void handle_status(const HostStatus& status, CounterTicks now) override;
  /// The periodic samples miss a step that is undone within a second.
  void handle_clock_step() override { record_clock_sample(true); }
  bool finish_writing(SteadyTime deadline) override;

 private:
  void record_clock_sample(bool is_step_reported = false);
  void record_stalled_commit();
  void flush_blocks();

  const DaemonConfig& config_;
  const DaemonStatus& daemon_status_;
  const CounterSource& counter_;
  PageWriter& page_writer_;
  StateStorage& storage_;
  CompletionQueue& completions_;
  HistoryRecorder recorder_;
  HistoryBatcher batcher_;
  std::shared_ptr<HistoryWriter> writer_;
};

}  // namespace curlew
