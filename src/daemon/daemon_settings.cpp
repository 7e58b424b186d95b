// The members of Daemon that apply the configuration, at the start and at each reload.

#include "daemon/daemon.h"
#include "daemon/settings_conversion.h"
#include "host/counter_identification.h"

namespace curlew {

HostSettings Daemon::make_host_settings() const {
  HostSettings settings = convert_to_host_settings(config_, page_.get_freeze_detection());
  settings.counter_identity = identify_counter(page_.description, context_.machine_id);
  settings.seed = SecureNonceSource().generate_nonce();
  return settings;
}

void Daemon::copy_lookups_to_settings() {
  for (std::size_t index = 0; index < links_.size(); ++index) {
    host_settings_.servers[index].lookup = links_[index].get_lookup().get_result();
  }
}

void Daemon::start_reload() {
  const Result<> posted = reload_worker_.post_task([this, current = config_] {
    completions_.post_completion([this, config = reload_config(context_.load_config, current)] {
      handle_loaded_config(config);
    });
  });
  if (!posted) {
    finish_reload(tl::unexpected(posted.error()));
  }
}

void Daemon::handle_loaded_config(const Result<DaemonConfig>& config) {
  // Each reload is counted, in order.
  if (pending_config_) {
    finish_reload(*std::exchange(pending_config_, std::nullopt));
  }
  if (!config) {
    finish_reload(config);
    return;
  }
  // A server whose name has resolved keeps what the host has learned about its address.
  links_.start_lookups(*config);
  pending_config_ = *config;
  reload_deadline_ = std::chrono::steady_clock::now() + kLookupTimeout;
}

void Daemon::finish_reload(const Result<DaemonConfig>& config) {
  ++status_.reload_count;
  status_.reload_error = config ? "" : config.error().message;
  next_status_time_ = {};
  if (!config) {
    log_.write_line(LogLevel::kWarn, "reload failed; keeping the running configuration: {}",
                    status_.reload_error);
    return;
  }
  const CounterTicks now = read_event_counter();
  context_.config = *config;
  host_settings_ = make_host_settings();
  links_.assign_servers(config_);
  copy_lookups_to_settings();
  host_->reconfigure(host_settings_, now);
  links_.synchronize_addresses(*host_, now);
  // The previous verdicts have the old indexes.
  status_.host.servers.clear();
  publish_status();
  log_.write_line(LogLevel::kInfo, "reloaded the configuration; servers: {}, tolerated liars: {}",
                  links_.size(), status_.host.tolerated_liar_count);
  log_config_warnings();
}

void Daemon::log_config_warnings() {
  if (const std::string& warning = page_.vmclock.get_warning(); !warning.empty()) {
    log_.write_line(LogLevel::kWarn, "{}", warning);
  }
  for (const std::string& warning : config_.warnings) {
    log_.write_line(LogLevel::kWarn, "{}", warning);
  }
}

}  // namespace curlew
