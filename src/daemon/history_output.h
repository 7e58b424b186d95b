#pragma once

#include <memory>

#include "daemon/daemon_status.h"
#include "daemon/history_batcher.h"
#include "daemon/output.h"
#include "daemon/published_page.h"
#include "daemon/state_storage.h"
#include "history/history_recorder.h"
#include "history/history_writer.h"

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
  [[nodiscard]] bool needs_undeclared_bound() const override { return true; }
  void handle_undeclared_bound(const std::optional<UndeclaredBound>& bound) override {
    recorder_.record_undeclared_bound(bound, counter_.read_ticks());
  }
  void handle_withdrawal() override { recorder_.record_withdrawal(counter_.read_ticks()); }
  void handle_alarm(const Alarm& alarm) override;
  void handle_status(const HostStatus& status, CounterTicks now) override;
  /// The periodic samples miss a step that is undone within a second.
  void handle_clock_steps(std::size_t step_count) override { record_clock_sample(step_count); }
  void handle_missing_page(const CounterRange& range) override {
    recorder_.record_stalled_commit(range);
  }
  bool finish_writing(SteadyTime deadline) override;

 private:
  void record_clock_sample(std::size_t step_count = 0);
  void record_stalled_commit();
  [[nodiscard]] std::vector<std::string> get_addresses() const;
  void write_ended_page(const EndedPage& ended_page);
  void flush_blocks();
  void write_blocks(Bytes blocks);
  /// The storage worker calls `take_batch` for the blocks.
  void write_batch(const std::function<Bytes()>& take_batch);

  const DaemonConfig& config_;
  const HostSettings& settings_;
  const DaemonStatus& daemon_status_;
  const CounterSource& counter_;
  PageWriter& page_writer_;
  StateStorage& storage_;
  CompletionQueue& completions_;
  std::vector<std::unique_ptr<EndedPage>> ended_pages_;
  /// The file of the ended page in the last batch, if any. The next batch deletes it.
  std::filesystem::path recorded_page_path_;
  HistoryRecorder recorder_;
  HistoryBatcher batcher_;
  std::shared_ptr<HistoryWriter> writer_;
};

}  // namespace curlew
