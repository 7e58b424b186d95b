#include <algorithm>

#include "audit/clock_step_index.h"
#include "stream/capture_catalog.h"
#include "stream/capture_reader.h"
#include "stream/host_history.h"
#include "stream/input_formats.h"
#include "stream/mixed_clock_detector.h"

namespace curlew {
namespace {

/// Gives each packet of a capture the bounded time of its timestamp.
class CaptureStampReader final : public StampReader {
 public:
  CaptureStampReader(InputFile file, HostHistory& history, ReaderContext& context,
                     std::optional<std::size_t> event_id_column)
      : StampReader(std::move(file), context.options),
        capture_(get_file().get_path(),
                 [this](std::span<char> buffer) { return get_input().read_available(buffer); }),
        history_(history),
        catalog_(context.capture_catalog),
        event_id_column_(event_id_column),
        next_packet_(read_packet()) {}

  Result<InputOrigin> read_origin() override {
    const bool has_packet = next_packet_ && *next_packet_;
    const std::int64_t time_ns = has_packet ? (*next_packet_)->time_ns : 0;
    CURLEW_RETURN_IF_ERROR(history_.load_window(time_ns, catalog_.get_window_duration()));
    get_summary().host_name = history_.get_host_name();
    get_summary().warnings = history_.take_defects();
    CURLEW_RETURN_IF_ERROR(scan_packets());
    InputOrigin origin{.source = history_.get_state_directory(), .capture_start_ns = time_ns};
    if (has_packet) {
      // A packet's block in pcapng adds 32 bytes, padding and options.
      constexpr std::uint64_t kMaxOverhead = 64;
      const std::uint64_t size = get_file().get_size();
      origin.last_packet = {size - std::min(size, last_packet_size_ + kMaxOverhead), size};
      origin.content_key = {fmt::format("{} {}", history_.get_host_name(), time_ns)};
    }
    return origin;
  }

  Result<bool> read_events(EventBatch& batch, std::size_t byte_count) override {
    std::shared_ptr<const HostHistory::Window> window;
    SystemTimeRestamper::Cursor cursor;
    while (next_packet_ && *next_packet_) {
      if (batch.get_byte_count() >= byte_count) {
        return true;
      }
      const CapturedPacket packet = **next_packet_;
      if (!window || !window->contains_time(packet.time_ns)) [[unlikely]] {
        CURLEW_ASSIGN_OR_RETURN(
            window, history_.load_window(packet.time_ns, catalog_.get_window_duration()));
        cursor = {};
      }
      CURLEW_RETURN_IF_ERROR(append_packet(batch, packet, *window, cursor));
      next_packet_ = read_packet();
    }
    add_warnings();
    CURLEW_RETURN_IF_ERROR(next_packet_);
    return false;
  }

  [[nodiscard]] std::optional<std::size_t> get_event_id_column() const override {
    return event_id_column_;
  }

  [[nodiscard]] Duration get_expected_disorder() const override {
    return interface_indices_.size() > 1 ? kInterleavingDisorder : Duration{};
  }

  /// mergecap orders packets with the same timestamp arbitrarily and hides their interfaces, and a
  /// conversion of its output leaves no record of that.
  [[nodiscard]] bool has_ordered_ties() const override { return false; }
  [[nodiscard]] bool has_interfaces() const override { return true; }

 private:
  Result<std::optional<CapturedPacket>> read_packet() {
    auto packet = capture_.read_packet();
    while (interface_indices_.size() < capture_.get_interfaces().size()) [[unlikely]] {
        interface_indices_.push_back(catalog_.add_interface(
            {&history_, capture_.get_interfaces()[interface_indices_.size()]}));
      }
    if (capture_.has_secrets()) [[unlikely]] {
      for (DecryptionSecrets& secrets : capture_.take_secrets()) {
        if (get_options().carries_packets) {
          catalog_.add_secrets(std::move(secrets));
        }
      }
    }
    return packet;
  }

  /// Only a later packet shows a step forward or a second clock.
  Result<> scan_packets() {
    const ClockStepIndex& steps = history_.get_clock_steps();
    MixedClockDetector detector;
    InputFile file = get_file().reopen_input();
    Result<std::size_t> read_result;
    CaptureReader capture(file.get_path(), [&](std::span<char> buffer) {
      return read_result = file.read_bytes(buffer);
    });
    // read_events() stops at the same defect, and reports it.
    for (std::size_t number = 1; const auto packet = capture.read_packet().value_or(std::nullopt);
         ++number) {
      last_packet_size_ = packet->bytes.size();
      detector.add_packet(packet->interface_index, packet->time_ns);
      if (steps.has_unobserved_interval()) {
        reversals_.add_packet(number, packet->interface_index, packet->time_ns);
      }
    }
    const std::optional<std::int64_t> modification_ns = file.get_raw_input().get_modification_ns();
    if (const auto cause = detector.find_refusal_cause(steps, modification_ns)) {
      has_mixed_clocks_ = true;
      get_summary().errors.push_back(
          fmt::format("{}: no packet has an interval: {}", file.get_path(), *cause));
    } else if (detector.may_be_tai(steps, modification_ns)) {
      get_summary().warnings.push_back(
          fmt::format("{}: {}", file.get_path(), MixedClockDetector::kTaiWarning));
    }
    if (!read_result && read_result.error().kind == ErrorKind::kFailure) {
      return tl::unexpected(read_result.error());
    }
    return {};
  }

  Result<> append_packet(EventBatch& batch, const CapturedPacket& packet,
                         const HostHistory::Window& window, SystemTimeRestamper::Cursor& cursor) {
    ++packet_count_;
    check_salvaged_bytes();
    const std::uint64_t payload = event_id_column_ ? packet_count_ : batch.text.size();
    const std::int64_t preceding_ns = progress_.add_packet(packet.interface_index, packet.time_ns);
    const std::int64_t following_ns =
        reversals_.find_following_time(packet_count_, packet.interface_index);
    const ClockStepIndex& steps = history_.get_clock_steps();
    const Reading reading =
        has_mixed_clocks_ || steps.may_hide_step(preceding_ns, packet.time_ns, following_ns)
            ? Reading{.status = ClockStatus::kUnknown}
            : window.convert_system_time(packet.time_ns, packet.resolution_ns, cursor);
    if (const auto stamp = reading.get_stamp();
        !stamp || !append_synchronized(batch, *stamp, payload)) [[unlikely]] {
      unknown_count_ += reading.status == ClockStatus::kUnknown ? 1 : 0;
      slew_warning_ = slew_warning_ ? slew_warning_ : window.restamper.get_slew_warning();
      const RecordedTime estimate =
          reading.status == ClockStatus::kUnknown
              ? RecordedTime{}
              : window.estimate_system_time(packet.time_ns, packet.resolution_ns, cursor);
      if (estimate.has_estimate()) {
        append_unsynchronized(batch, {estimate.time_ns, estimate.earliest_ns, estimate.latest_ns},
                              payload, get_estimate_kind(estimate));
      } else {
        CURLEW_RETURN_IF_ERROR(
            append_uncovered(batch, packet.time_ns, following_ns, payload, window));
      }
    }
    static_assert(CaptureReader::kMaxInterfaceCount <= StampedEvent::kMaxInterfaceCount);
    batch.events.back().source_index = packet.sequence_index * StampedEvent::kMaxSourceCount;
    if (!event_id_column_) {
      const PacketPrefix prefix{packet.time_ns, interface_indices_[packet.interface_index],
                                packet.original_size};
      batch.text.append(reinterpret_cast<const char*>(&prefix), sizeof prefix).append(packet.bytes);
      static_assert(CaptureReader::kMaxRecordSize + sizeof prefix <= StampedEvent::kMaxTextSize);
      batch.events.back().text_size = (batch.text.size() - payload) & StampedEvent::kMaxTextSize;
    }
    return {};
  }

  /// Appends a packet of which the history has no estimate.
  Result<> append_uncovered(EventBatch& batch, std::int64_t time_ns, std::int64_t following_ns,
                            std::uint64_t payload, const HostHistory::Window& window) {
    if (time_ns < correction_.first_ns || time_ns > correction_.last_ns) {
      CURLEW_ASSIGN_OR_RETURN(correction_, history_.find_correction(time_ns, window));
    }
    // A packet from a step forward stays before the packets that follow it.
    if (history_.get_clock_steps().may_hide_forward_step(time_ns, following_ns)) {
      time_ns = following_ns;
    }
    append_unsynchronized(batch, {std::max(get_last_time_ns(), time_ns + correction_.offset_ns)},
                          payload, EstimateKind::kSystemClock);
    return {};
  }

  void add_warnings() {
    std::vector<std::string>& warnings = get_summary().warnings;
    if (unknown_count_ > 0 && !has_mixed_clocks_) {
      warnings.push_back(fmt::format(
          "{}: {} of {} packets have no unique record in the history in {}: it was copied too "
          "early, the system clock was stepped, curlewd was not running, or curlewctl audit grades "
          "their times as contradicted",
          get_file().get_path(), unknown_count_, packet_count_,
          history_.get_state_directory().string()));
    }
    if (slew_warning_) {
      warnings.push_back(fmt::format("{}: {}", get_file().get_path(), *slew_warning_));
    }
  }

  CaptureReader capture_;
  HostHistory& history_;
  CaptureCatalog& catalog_;
  std::optional<std::size_t> event_id_column_;    ///< Empty if events carry their packets.
  std::vector<std::uint32_t> interface_indices_;  ///< Maps those of the file to the catalog's.
  Result<std::optional<CapturedPacket>> next_packet_;
  CaptureProgress progress_;
  CaptureReversals reversals_;
  bool has_mixed_clocks_ = false;
  std::uint64_t last_packet_size_ = 0;
  std::uint64_t packet_count_ = 0;
  std::uint64_t unknown_count_ = 0;
  std::optional<std::string_view> slew_warning_;
  ClockCorrection correction_;
};

}  // namespace

OpenedReader open_capture_stamps(InputFile file, ReaderContext& context) {
  CURLEW_ASSIGN_OR_RETURN(HostHistory* const history,
                          context.capture_catalog.add_history(file.get_path(), context.options));
  CURLEW_ASSIGN_OR_RETURN(const auto indices,
                          context.columns.add_columns(file.get_path(), {"event_id"}));
  context.columns.add_estimate_columns();
  return std::make_unique<CaptureStampReader>(
      std::move(file), *history, context,
      context.options.carries_packets ? std::nullopt : std::optional{indices[0]});
}

}  // namespace curlew
