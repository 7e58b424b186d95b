// The members of Daemon that implement HostActions.

#include <algorithm>

#include "daemon/daemon.h"
#include "daemon/status_log.h"

namespace curlew {

void Daemon::send_packet(std::size_t server_index, FlowId flow_id, ByteView packet) {
  ServerLink& link = links_[server_index];
  link.send_request(flow_id, packet, std::chrono::steady_clock::now());
  needs_address_update_ = needs_address_update_ || link.needs_address_update();
}

void Daemon::read_hardware_clock(std::size_t server_index, const PhcRequest& request) {
  links_[server_index].get_clock_reader()->start_read(request);
}

void Daemon::start_save(ByteView encoded_calibration) {
  // Only a host that has passed the wait for a moved page saves.
  if (needs_runtime_link_) {
    std::ignore = storage_.get_worker().post_task(
        [runtime = config_.runtime_directory, state = config_.state_directory] {
          link_runtime_directory(runtime, state);
        });
  }
  storage_.start_save(encoded_calibration, config_.guards.requires_durable_ceiling,
                      [this](const SaveResult& result) {
                        host_->handle_save_result(result, read_event_counter());
                        next_status_time_ = {};
                      });
}

void Daemon::write_settings_record(ByteView record) {
  // If the write fails, the previous record would vouch for a page with other settings.
  page_settings_.remove_file();
  page_settings_.set_record(record);
}

void Daemon::handle_exchange(const Exchange& exchange) {
  links_[exchange.server_index].record_exchange();
  path_monitor_.add_exchange(exchange);
  for (const auto& output : outputs_) {
    output->handle_exchange(exchange);
  }
}

void Daemon::handle_publication(const Segment& segment) {
  const bool is_answering = segment.span_ticks != 0;
  if (std::exchange(is_page_answering_, is_answering) != is_answering) {
    next_status_time_ = {};
  }
  for (const auto& output : outputs_) {
    output->handle_publication(segment);
  }
  // A merge takes the stamps of one page file as ordered, which a backward jump ends.
  if (std::exchange(page_time_ns_, segment.start_time_ns) > 0 && segment.start_time_ns <= 0) {
    page_.needs_new_file = true;
    runtime_error_.record_result(page_.claim_file(page_writer_));
  }
}

bool Daemon::needs_undeclared_bound() const {
  return std::ranges::any_of(outputs_, &Output::needs_undeclared_bound);
}

void Daemon::handle_undeclared_bound(const std::optional<UndeclaredBound>& bound) {
  for (const auto& output : outputs_) {
    output->handle_undeclared_bound(bound);
  }
}

void Daemon::handle_withdrawal() {
  for (const auto& output : outputs_) {
    output->handle_withdrawal();
  }
}

void Daemon::handle_alarm(const Alarm& alarm) {
  log_alarm(alarm, log_);
  next_status_time_ = {};
  for (const auto& output : outputs_) {
    output->handle_alarm(alarm);
  }
}

}  // namespace curlew
