#include "daemon/page_settings.h"

#include <fcntl.h>

#include <limits>

#include "common/text.h"
#include "platform/file_descriptor.h"

namespace curlew {
namespace {

constexpr std::size_t kMaxRecordSize = 65'536;

std::string describe_bound_settings(const DaemonConfig& config) {
  const OscillatorEnvelope& envelope = config.envelope;
  std::string text =
      fmt::format("{} {} {} {}", config.get_liar_count(), envelope.max_nominal_error.ppb,
                  envelope.max_baseline_deviation.ppb, envelope.rate_change_limit_ppb_per_s);
  for (const ServerConfig& server : config.servers) {
    text += fmt::format(", {} {} {} {} {}", server.address.host, server.address.port,
                        server.min_delays.forward.count(), server.min_delays.reverse.count(),
                        server.max_error.value_or(Duration{}).count());
    if (!server.group.empty() || server.source_address) {
      text += fmt::format(" {} {}", server.get_source_text(), server.group);
    }
    if (const std::optional<HealthyState>& state = server.healthy_state) {
      text += fmt::format(" {} {} {} {}", state->root_distance.count(), state->stratum,
                          state->max_reference_age.count(), state->reference_id.value_or(0));
    }
    if (const PtpSettings& ptp = server.ptp; server.kind != SourceKind::kNtp) {
      text += fmt::format(" {} {} {} {}", ptp.domain, ptp.max_clock_class, ptp.uses_ptp4l,
                          ptp.max_reference_age.count());
    }
  }
  return text;
}

}  // namespace

PageSettingsFile::PageSettingsFile(const DaemonConfig& config)
    : path_(config.runtime_directory / "settings") {
  // A new runtime directory has no record.
  if (std::error_code error; std::filesystem::exists(path_, error) || error) {
    const std::string text = read_text_file(path_, kMaxRecordSize).value_or("");
    if (const std::vector<std::string_view> lines = split_lines(text); lines.size() == 2) {
      counter_ = parse_integer<CounterTicks>(lines[0]);
      settings_ = lines[1];
    }
    if (settings_ != describe_bound_settings(config)) {
      inherited_counter_ = counter_.value_or(std::numeric_limits<CounterTicks>::max());
    }
  }
  apply_config(config);
}

void PageSettingsFile::apply_config(const DaemonConfig& config) {
  if (std::string settings = describe_bound_settings(config); settings != settings_) {
    settings_ = std::move(settings);
    counter_.reset();
    write_file();
  }
}

void PageSettingsFile::record_publication(CounterTicks counter) {
  if (!counter_) {
    counter_ = counter;
    inherited_counter_.reset();
    write_file();
  }
}

void PageSettingsFile::write_file() const {
  const Result<FileDescriptor> file =
      open_file(path_, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_NONBLOCK, kPrivateFileMode);
  if (file && counter_) {
    const std::string text = fmt::format("{}\n{}\n", *counter_, settings_);
    std::ignore =
        write_all(*file, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()}, path_);
  }
}

}  // namespace curlew
