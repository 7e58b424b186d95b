#include "daemon/history_output.h"

#include "client/system_clock_map.h"
#include "common/system_clock.h"
#include "daemon/ended_page_file.h"
#include "daemon/status_file.h"
#include "host/counter_identification.h"
#include "platform/machine.h"

namespace curlew {

HistoryOutput::HistoryOutput(const DaemonConfig& config, const HostSettings& settings,
                             const DaemonStatus& status, PublishedPage& page,
                             PageWriter& page_writer, Log& log, StateStorage& storage,
                             CompletionQueue& completions)
    : Output(log, "history"),
      config_(config),
      settings_(settings),
      daemon_status_(status),
      counter_(page.counter),
      page_writer_(page_writer),
      storage_(storage),
      completions_(completions),
      ended_pages_(std::move(page.ended_pages)),
      recorder_(page.get_page(), settings, read_host_name()),
      writer_(std::make_shared<HistoryWriter>(
          config.state_directory / kHistoryDirectoryName,
          config.history.max_byte_count.value_or(kDefaultHistorySize))) {
  record_stalled_commit();
}

void HistoryOutput::handle_publication(const Segment& /*segment*/) {
  recorder_.record_page(counter_.read_ticks());
  record_stalled_commit();
  if (recorder_.is_ring_half_unwritten() || recorder_.has_unwritten_stall()) {
    flush_blocks();
  }
}

void HistoryOutput::handle_alarm(const Alarm& alarm) {
  recorder_.record_alarm(alarm, counter_.read_ticks());
}

void HistoryOutput::handle_status(const HostStatus& status, CounterTicks now) {
  recorder_.record_status(status, get_addresses(), now);
  recorder_.record_site(config_.site);
  for (std::size_t index = 0; index < daemon_status_.links.size(); ++index) {
    recorder_.record_path_faults(index, daemon_status_.links[index].faults);
  }
  record_clock_sample();
  // The write needs time too.
  if (!ended_pages_.empty() ||
      recorder_.is_flush_due(now, kMaxStatusInterval + std::chrono::milliseconds{250})) {
    flush_blocks();
  }
}

bool HistoryOutput::finish_writing(SteadyTime deadline) {
  record_clock_sample();
  recorder_.record_stop();
  flush_blocks();
  return storage_.get_worker().wait_until_idle(deadline);
}

void HistoryOutput::record_clock_sample(std::size_t step_count) {
  recorder_.record_max_slew(config_.max_slew_ppm);
  recorder_.record_clock_sample(sample_system_clock([this] { return counter_.read_ticks(); },
                                                    daemon_status_.ticks_per_second),
                                step_count);
}

void HistoryOutput::record_stalled_commit() {
  if (const std::optional<CounterRange> range = page_writer_.take_stalled_commit()) {
    recorder_.record_stalled_commit(*range);
  }
}

std::vector<std::string> HistoryOutput::get_addresses() const {
  std::vector<std::string> addresses;
  std::ranges::transform(daemon_status_.links, std::back_inserter(addresses), &LinkStatus::address);
  return addresses;
}

void HistoryOutput::write_ended_page(const EndedPage& ended_page) {
  HostSettings settings = settings_;
  settings.counter_identity =
      identify_counter(ended_page.description, settings_.counter_identity.machine_id);
  const ClockSample& sample = ended_page.clock_sample;
  HistoryRecorder recorder(ended_page.page, settings, read_host_name());
  recorder.record_status(daemon_status_.host, get_addresses(), sample.counter.latest);
  recorder.record_max_slew(config_.max_slew_ppm);
  recorder.record_clock_sample(sample);
  if (ended_page.stalled_commit) {
    recorder.record_stalled_commit(*ended_page.stalled_commit);
  }
  recorder.record_stop();
  // With a write of its own, a kill can only make the next daemon repeat the history's last block.
  write_batch(
      [blocks = recorder.take_blocks(
           sample.counter.latest, UnixTime{Duration{sample.system_time_ns}})] { return blocks; });
  recorded_page_path_ = ended_page.saved_path;
}

void HistoryOutput::flush_blocks() {
  for (const std::unique_ptr<EndedPage>& ended_page : std::exchange(ended_pages_, {})) {
    write_ended_page(*ended_page);
  }
  // DHCP or cloud-init may set the name after the daemon has started.
  recorder_.record_host_name(read_host_name());
  write_blocks(recorder_.take_blocks(counter_.read_ticks(), read_system_clock()));
}

void HistoryOutput::write_blocks(Bytes blocks) {
  auto take_batch = batcher_.add_blocks(std::move(blocks), std::chrono::steady_clock::now());
  if (take_batch) {
    write_batch(take_batch);
  }
}

void HistoryOutput::write_batch(const std::function<Bytes()>& take_batch) {
  const auto start_batch = [take_batch, path = std::exchange(recorded_page_path_, {})] {
    remove_ended_page_file(path);
    return take_batch();
  };
  start_write(storage_.get_worker(), completions_,
              storage_.guard_write(
                  [writer = writer_, start_batch] { return writer->append_blocks(start_batch()); },
                  [writer = writer_, start_batch] { writer->defer_blocks(start_batch()); }));
}

}  // namespace curlew
