#include "daemon/history_output.h"

#include "client/system_clock_map.h"
#include "common/system_clock.h"
#include "daemon/status_file.h"
#include "platform/machine.h"

namespace curlew {

HistoryOutput::HistoryOutput(const DaemonConfig& config, const HostSettings& settings,
                             const DaemonStatus& status, PublishedPage& page,
                             PageWriter& page_writer, Log& log, StateStorage& storage,
                             CompletionQueue& completions)
    : Output(log, "history"),
      config_(config),
      daemon_status_(status),
      counter_(page.counter),
      page_writer_(page_writer),
      storage_(storage),
      completions_(completions),
      recorder_(page.get_page(), settings, read_host_name()),
      writer_(std::make_shared<HistoryWriter>(
          config.state_directory / kHistoryDirectoryName,
          config.history.max_byte_count.value_or(kDefaultHistorySize))) {
  record_stalled_commit();
}

void HistoryOutput::handle_publication(const Segment& /*segment*/) {
  recorder_.record_page(counter_.read_ticks());
  record_stalled_commit();
  if (recorder_.is_ring_half_unwritten()) {
    flush_blocks();
  }
}

void HistoryOutput::handle_alarm(const Alarm& alarm) {
  recorder_.record_alarm(alarm, counter_.read_ticks());
}

void HistoryOutput::handle_status(const HostStatus& status, CounterTicks now) {
  std::vector<std::string> addresses;
  std::ranges::transform(daemon_status_.links, std::back_inserter(addresses), &LinkStatus::address);
  recorder_.record_status(status, addresses, now);
  record_clock_sample();
  // The write needs time too.
  if (recorder_.is_flush_due(now, kMaxStatusInterval + std::chrono::milliseconds{250})) {
    flush_blocks();
  }
}

bool HistoryOutput::finish_writing(SteadyTime deadline) {
  record_clock_sample();
  recorder_.record_stop();
  flush_blocks();
  return storage_.get_worker().wait_until_idle(deadline);
}

void HistoryOutput::record_clock_sample(bool is_step_reported) {
  recorder_.record_max_slew(config_.max_slew_ppm);
  recorder_.record_clock_sample(sample_system_clock([this] { return counter_.read_ticks(); },
                                                    daemon_status_.ticks_per_second),
                                is_step_reported);
}

void HistoryOutput::record_stalled_commit() {
  if (const std::optional<CounterRange> range = page_writer_.take_stalled_commit()) {
    recorder_.record_stalled_commit(*range);
  }
}

void HistoryOutput::flush_blocks() {
  auto take_batch =
      batcher_.add_blocks(recorder_.take_blocks(counter_.read_ticks(), read_system_clock()),
                          std::chrono::steady_clock::now());
  if (take_batch) {
    start_write(storage_.get_worker(), completions_,
                storage_.guard_write(
                    [writer = writer_, take_batch] { return writer->append_blocks(take_batch()); },
                    [writer = writer_, take_batch] { writer->defer_blocks(take_batch()); }));
  }
}

}  // namespace curlew
