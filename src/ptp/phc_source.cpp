#include "ptp/phc_source.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "common/duration_text.h"
#include "ptp/time_scale.h"

namespace curlew {
namespace {

/// ptp4l answers in order, and the first request once for each port.
constexpr auto kManagementRequests =
    std::to_array({ManagementId::kPortProperties, ManagementId::kParentDataSet,
                   ManagementId::kTimePropertiesDataSet, ManagementId::kTimeStatus});

/// A response that took longer no longer describes the clock.
constexpr Duration kManagementTimeout = std::chrono::seconds{1};

/// Clamps `term` before any arithmetic. The limit counts as an excessive error.
Duration get_magnitude(Duration term) {
  constexpr Duration kMaxErrorTerm = std::chrono::seconds{16};
  return std::chrono::abs(std::clamp(term, -kMaxErrorTerm, kMaxErrorTerm));
}

std::string_view get_port_state_name(std::uint8_t state) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"unknown", "INITIALIZING", "FAULTY", "DISABLED", "LISTENING",
                                       "PRE_MASTER", "MASTER", "PASSIVE", "UNCALIBRATED", "SLAVE"});
  return kNames[state < kNames.size() ? state : 0];
}

}  // namespace

PtpActions PhcSource::start_poll(std::uint64_t counter_send, CounterTime now,
                                 NonceSource& nonce_source) {
  if (poll_ && poll_->is_read_requested) {
    problem_ = "the read of its device has not returned";
  } else if (poll_ && poll_->responses.size() < kManagementRequests.size()) {
    problem_ = fmt::format("ptp4l does not answer in domain {}", settings_.domain);
  }
  PtpActions actions{.request_index = ++request_count_};
  poll_ = {.counter_send = counter_send, .start_time = now};
  if (!settings_.uses_ptp4l) {
    poll_->is_read_requested = true;
    actions.clock_request = {request_count_};
    return actions;
  }
  initialize_identity(nonce_source);
  for (const ManagementId id : kManagementRequests) {
    actions.messages.push_back(
        encode_request({.type = PtpMessageType::kManagement,
                        .sequence_id = static_cast<std::uint16_t>(request_count_),
                        .management_id = id}));
  }
  return actions;
}

void PhcSource::discard_requests() {
  poll_.reset();
  last_counter_receive_ = 0;
}

ReplyStatus PhcSource::handle_message(const PtpMessage& message, const Arrival& arrival,
                                      PtpActions& actions) {
  if (message.type != PtpMessageType::kManagement || !message.is_response ||
      std::ranges::count(kManagementRequests, message.management_id) == 0) {
    return ReplyStatus::kMalformed;
  }
  if (!poll_ || message.target != identity_ ||
      message.sequence_id != static_cast<std::uint16_t>(request_count_) ||
      arrival.now - poll_->start_time > kManagementTimeout) {
    return ReplyStatus::kUnknownOrigin;
  }
  Poll& poll = *poll_;
  if (poll.is_read_requested) {
    return ReplyStatus::kDuplicate;
  }
  Grandmaster& grandmaster = poll.grandmaster;
  if (message.management_id == ManagementId::kParentDataSet) {
    grandmaster.identity = message.grandmaster.identity;
    grandmaster.clock_class = message.grandmaster.clock_class;
    grandmaster.clock_accuracy = message.grandmaster.clock_accuracy;
  } else if (message.management_id == ManagementId::kTimePropertiesDataSet) {
    grandmaster.time_flags = message.grandmaster.time_flags;
    grandmaster.utc_offset_s = message.grandmaster.utc_offset_s;
  } else if (message.management_id == ManagementId::kTimeStatus) {
    poll.servo = message.servo;
  } else if (poll.port.state != PortProperties::kSlaveState) {
    poll.port = message.port;
  }
  poll.responses.insert(message.management_id);
  if (poll.responses.size() < kManagementRequests.size()) {
    return ReplyStatus::kDeferred;
  }
  grandmaster_ = grandmaster;
  if (std::string problem = describe_undisciplined_port(poll); !problem.empty()) {
    problem_ = std::move(problem);
    return ReplyStatus::kUnsynchronized;
  }
  poll.is_read_requested = true;
  actions.clock_request = {request_count_, poll.port.interface_name};
  return ReplyStatus::kDeferred;
}

std::string PhcSource::describe_undisciplined_port(const Poll& poll) const {
  if (poll.port.state != PortProperties::kSlaveState) {
    return fmt::format("ptp4l is not locked: its port state is {}, not SLAVE",
                       get_port_state_name(poll.port.state));
  }
  if (poll.port.timestamping == PortProperties::kSoftwareTimestamping ||
      poll.port.interface_name.empty()) {
    return "ptp4l uses software timestamps, so it disciplines no hardware clock";
  }
  if (get_magnitude(Duration{poll.servo.master_offset_ns}) > settings_.max_master_offset) {
    return fmt::format("ptp4l is not locked: its offset is {} ns, and max_error is {}",
                       poll.servo.master_offset_ns, format_duration(settings_.max_master_offset));
  }
  return describe_unusable_time(poll.grandmaster, settings_.max_clock_class);
}

std::string PhcSource::describe_unusable_reading(const Poll& poll,
                                                 const PhcReading& reading) const {
  if (!reading.error.empty()) {
    return reading.error;
  }
  if (reading.counter_before < poll.counter_send ||
      reading.counter_after < reading.counter_before || reading.clock_time <= Duration{} ||
      reading.clock_time >= kTimestampLimit) {
    return "its device returned an invalid time";
  }
  if ((reading.error_bound || !settings_.uses_ptp4l) && reading.error_bound <= Duration{}) {
    return "its device reports no error bound";
  }
  if (!settings_.uses_ptp4l) {
    return "";
  }
  // ptp4l stays SLAVE for as long as Announce messages arrive.
  const Duration ingress_time{poll.servo.ingress_time_ns};
  if (ingress_time > reading.clock_time ||
      ingress_time < reading.clock_time - settings_.max_reference_age) {
    return fmt::format("ptp4l's last Sync message is not within max_reference_age ({}) of its time",
                       format_duration(settings_.max_reference_age));
  }
  return "";
}

ReplyStatus PhcSource::handle_reading(const PhcReading& reading, PtpActions& actions) {
  if (!poll_ || !poll_->is_read_requested || reading.request_index != request_count_) {
    return ReplyStatus::kUnknownOrigin;
  }
  const Poll poll = *std::exchange(poll_, std::nullopt);
  actions.request_index = request_count_;
  problem_ = describe_unusable_reading(poll, reading);
  if (!problem_.empty()) {
    return ReplyStatus::kUnsynchronized;
  }
  return add_measurement({.counter_send = reading.counter_before,
                          .server_receive = UnixTime{reading.clock_time},
                          .server_transmit = UnixTime{reading.clock_time},
                          .counter_receive = reading.counter_after,
                          .root_distance = get_magnitude(reading.error_bound.value_or(Duration{})) +
                                           get_magnitude(Duration{poll.servo.master_offset_ns}),
                          .request_index = request_count_},
                         SourceKind::kPhc, poll.grandmaster, kManagementTimeout, actions);
}

}  // namespace curlew
