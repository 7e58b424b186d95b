#include "ptp/unicast_client.h"

#include <algorithm>
#include <ranges>

#include "ptp/time_scale.h"

namespace curlew {
namespace {

/// A later Follow_Up may belong to another Sync with the same sequence ID.
constexpr Duration kSyncLifetime = std::chrono::seconds{1};
constexpr std::size_t kMaxSyncCount = 32;
/// An Announce whose sequence ID is less than this below the latest one was overtaken.
constexpr std::uint16_t kAnnounceReorderWindow = 1024;
/// A server may number the messages of all its clients in one sequence, and pass that window in one
/// interval. A copy is still recognized by this many recent IDs.
constexpr std::size_t kRecentAnnounceCount = 16;

/// A positive correction field is a switch's claim, and would narrow the limit. A negative one is
/// part of the server's timestamp, and widens it. Rounds down.
Duration get_negative_correction(const PtpMessage& message) {
  return Duration{std::min<std::int64_t>(message.correction, 0) >> 16};
}

}  // namespace

UnicastClient::UnicastClient(const PtpSettings& settings) : PtpSource(settings) { reset_grants(); }

void UnicastClient::reset_grants() {
  // The wait for an Announce ages each exchange, so a faster Sync gets a faster Announce.
  const auto log_announce_interval =
      static_cast<std::int8_t>(std::clamp(settings_.log_sync_interval + 1, -2, 0));
  grants_ = {{PtpMessageType::kAnnounce, log_announce_interval, 1},
             {PtpMessageType::kSync, settings_.log_sync_interval, 0},
             {PtpMessageType::kDelayResponse, settings_.log_sync_interval, 0}};
}

PtpActions UnicastClient::start_poll(std::uint64_t counter_send, CounterTime now,
                                     NonceSource& nonce_source) {
  initialize_identity(nonce_source);
  PtpActions actions;
  const bool is_delay_response_missing =
      !requests_.empty() && !requests_.back().server_receive && is_missing(kDelayGrant, now);
  if (grants_[kDelayGrant].is_active(now)) {
    actions.request_index = ++request_count_;
    if (requests_.size() == ClientAssociation::kRequestWindowSize) {
      requests_.pop_front();
    }
    requests_.push_back({.index = request_count_, .counter_send = counter_send, .send_time = now});
    actions.messages.push_back(
        encode_request({.type = PtpMessageType::kDelayRequest,
                        .sequence_id = static_cast<std::uint16_t>(request_count_)}));
  }
  request_grants(
      {is_missing(kAnnounceGrant, now), is_missing(kSyncGrant, now), is_delay_response_missing},
      now, actions);
  return actions;
}

void UnicastClient::request_grants(const std::array<bool, kGrantCount>& are_messages_missing,
                                   CounterTime now, PtpActions& actions) {
  for (const GrantIndex index : {kAnnounceGrant, kSyncGrant, kDelayGrant}) {
    if (const std::optional<UnicastTlv> request =
            grants_[index].make_request(now, are_messages_missing[index])) {
      actions.messages.push_back(encode_signaling(*request));
    }
  }
}

void UnicastClient::discard_requests() {
  reset_grants();
  arrival_times_ = {};
  requests_.clear();
  syncs_.clear();
  first_unpaired_sync_.reset();
  grandmaster_.reset();
  pending_exchanges_.clear();
  min_lock_time_ = second_series_end_ = CounterTime::min();
  last_counter_receive_ = last_sync_counter_ = 0;
}

std::string UnicastClient::describe_problem(CounterTime now) const {
  constexpr auto kNames = std::to_array<const char*>({"Announce", "Sync", "Delay_Resp"});
  for (const GrantIndex index : {kAnnounceGrant, kSyncGrant, kDelayGrant}) {
    if (!grants_[index].is_active(now)) {
      return grants_[index].is_refused()
                 ? std::string("it refuses to grant unicast ") + kNames[index] + " messages"
                 : "it does not answer the unicast negotiation in domain " +
                       std::to_string(settings_.domain);
    }
    if (index != kDelayGrant && is_missing(index, now)) {
      return std::string("it has sent no recent ") + kNames[index] + " message";
    }
  }
  if (std::string problem =
          grandmaster_ ? describe_unusable_time(*grandmaster_, settings_.max_clock_class) : "";
      !problem.empty()) {
    return problem;
  }
  return first_unpaired_sync_ &&
                 now - *first_unpaired_sync_ > grants_[kSyncGrant].get_receipt_timeout()
             ? "it has sent no recent Follow_Up message for its two-step Sync messages"
             : "";
}

bool UnicastClient::allows_fast_polls() const {
  return grants_[kSyncGrant].has_preferred_interval() &&
         grants_[kDelayGrant].has_preferred_interval();
}

Duration UnicastClient::get_min_measurement_interval() const {
  return std::max(grants_[kAnnounceGrant].get_interval(), grants_[kSyncGrant].get_interval());
}

bool UnicastClient::is_locked() const {
  return grandmaster_ && describe_unusable_time(*grandmaster_, settings_.max_clock_class).empty();
}

bool UnicastClient::is_missing(GrantIndex index, CounterTime now) const {
  const std::optional<CounterTime>& arrival_time = arrival_times_[index];
  return !arrival_time || now - *arrival_time > grants_[index].get_receipt_timeout();
}

Bytes UnicastClient::encode_signaling(const UnicastTlv& tlv) {
  return encode_request({.type = PtpMessageType::kSignaling,
                         .sequence_id = signaling_sequence_id_++,
                         .unicast_tlvs = {tlv}});
}

ReplyStatus UnicastClient::handle_message(const PtpMessage& message, const Arrival& arrival,
                                          PtpActions& actions) {
  using enum PtpMessageType;
  if (message.type == kSignaling) {
    return handle_signaling(message, arrival.now, actions);
  }
  if (message.type == kAnnounce) {
    // A server can grant less time than lies between two polls.
    request_grants({}, arrival.now, actions);
    return handle_announce(message, arrival, actions);
  }
  if (message.type != kSync && message.type != kFollowUp && message.type != kDelayResponse) {
    return ReplyStatus::kMalformed;
  }
  if (message.timestamp == Duration{} && !(message.type == kSync && message.is_two_step)) {
    return ReplyStatus::kInvalidTimestamp;
  }
  if (!is_missing(kAnnounceGrant, arrival.now) &&
      message.source.clock_identity != server_identity_) {
    return ReplyStatus::kUnknownOrigin;
  }
  const ReplyStatus status = message.type == kDelayResponse
                                 ? handle_delay_response(message, arrival, actions)
                                 : handle_sync(message, arrival);
  if (!is_drop_reason(status)) {
    complete_exchange(arrival.now);
  }
  return status;
}

ReplyStatus UnicastClient::handle_signaling(const PtpMessage& message, CounterTime now,
                                            PtpActions& actions) {
  if (message.target != identity_ && message.target != PortIdentity{}) {
    return ReplyStatus::kUnknownOrigin;
  }
  for (UnicastGrant& grant : grants_) {
    const auto tlv = std::ranges::find(message.unicast_tlvs, grant.get_message_type(),
                                       &UnicastTlv::message_type);
    if (tlv == message.unicast_tlvs.end()) {
      continue;
    }
    if (tlv->type == UnicastTlv::Type::kCancel) {
      actions.messages.push_back(
          encode_signaling({UnicastTlv::Type::kAcknowledgeCancel, tlv->message_type}));
    } else if (tlv->type != UnicastTlv::Type::kGrant) {
      continue;
    }
    grant.handle_tlv(*tlv, now);
  }
  return ReplyStatus::kDeferred;
}

bool UnicastClient::is_repeated_announce(std::uint16_t sequence_id) const {
  return std::ranges::count(announce_sequence_ids_, sequence_id) != 0 ||
         static_cast<std::uint16_t>(announce_sequence_ids_.back() - sequence_id) <
             kAnnounceReorderWindow;
}

ReplyStatus UnicastClient::handle_announce(const PtpMessage& message, const Arrival& arrival,
                                           PtpActions& actions) {
  const Grandmaster& grandmaster = message.grandmaster;
  const bool is_usable = describe_unusable_time(grandmaster, settings_.max_clock_class).empty();
  const Duration timeout = grants_[kAnnounceGrant].get_receipt_timeout();
  std::optional<CounterTime>& last_arrival = arrival_times_[kAnnounceGrant];
  const bool is_continued = last_arrival &&
                            std::chrono::abs(arrival.receive_time - *last_arrival) <= timeout &&
                            message.source.clock_identity == server_identity_;
  if (is_usable && is_continued && is_repeated_announce(message.sequence_id)) {
    return ReplyStatus::kDuplicate;
  }
  if (is_usable && arrival.receive_time < min_lock_time_) {
    return ReplyStatus::kUnsynchronized;
  }
  if (!is_usable) {
    min_lock_time_ = arrival.receive_time + timeout;
  }
  const Duration error = get_announced_error(grandmaster);
  ReplyStatus status = is_usable ? ReplyStatus::kDeferred : ReplyStatus::kUnsynchronized;
  if (is_usable && is_continued && is_locked() && grandmaster.identity == grandmaster_->identity &&
      get_utc_offset(grandmaster) == get_utc_offset(*grandmaster_)) {
    announced_error_ = std::max(error, get_announced_error(*grandmaster_));
    status = confirm_exchanges(grandmaster, arrival, actions);
  } else {
    // The change happened at an unknown time since the previous Announce.
    announced_error_ = error;
    pending_exchanges_.clear();
    completed_index_ = request_count_;
    syncs_.clear();
  }
  if (!is_continued) {
    announce_sequence_ids_.clear();
  } else if (announce_sequence_ids_.size() == kRecentAnnounceCount) {
    announce_sequence_ids_.pop_front();
  }
  announce_sequence_ids_.push_back(message.sequence_id);
  grandmaster_ = grandmaster;
  server_identity_ = message.source.clock_identity;
  last_arrival = arrival.receive_time;
  return status;
}

ReplyStatus UnicastClient::confirm_exchanges(const Grandmaster& grandmaster, const Arrival& arrival,
                                             PtpActions& actions) {
  const Duration error = get_announced_error(grandmaster);
  ReplyStatus status = ReplyStatus::kDeferred;
  for (PendingExchange& pending : std::exchange(pending_exchanges_, {})) {
    Measurement& measurement = pending.measurement;
    pending.announced_error = std::max(pending.announced_error, error);
    if (measurement.counter_receive > arrival.counter_receive) {
      pending_exchanges_.push_back(pending);
      continue;
    }
    if (arrival.now < second_series_end_) {
      // The timestamp may be that of another Sync, but it precedes its own message.
      measurement.counter_receive =
          std::max(measurement.counter_receive, pending.timestamp_counter);
    }
    measurement.root_distance = pending.announced_error - error;
    status =
        add_measurement(measurement, SourceKind::kPtp, grandmaster, pending.announce_age, actions);
  }
  return actions.measurements.empty() ? status : ReplyStatus::kMeasured;
}

ReplyStatus UnicastClient::handle_sync(const PtpMessage& message, const Arrival& arrival) {
  while (!syncs_.empty() && (syncs_.size() == kMaxSyncCount ||
                             arrival.now - syncs_.front().first_arrival > kSyncLifetime)) {
    syncs_.pop_front();
  }
  const auto match = std::ranges::find(syncs_, message.sequence_id, &SyncRecord::sequence_id);
  SyncRecord& sync = match != syncs_.end()
                         ? *match
                         : syncs_.emplace_back(SyncRecord{message.sequence_id, arrival.now});
  const bool is_sync = message.type == PtpMessageType::kSync;
  if (is_sync ? sync.counter_receive.has_value() : sync.server_transmit.has_value()) {
    // If this is another Sync with the same ID, the Follow_Up may have its later timestamp.
    if (!sync.server_transmit) {
      sync.counter_receive = arrival.counter_receive;
    } else if (!is_sync && message.timestamp != *sync.server_transmit) {
      second_series_end_ = arrival.now + grants_[kSyncGrant].get_receipt_timeout();
    }
    return ReplyStatus::kDuplicate;
  }
  sync.correction += get_negative_correction(message);
  if (is_sync) {
    sync.counter_receive = arrival.counter_receive;
    arrival_times_[kSyncGrant] = arrival.now;
  }
  if (!is_sync || !message.is_two_step) {
    sync.server_transmit = message.timestamp;
    sync.timestamp_counter = arrival.counter_receive;
  }
  if (sync.counter_receive && sync.server_transmit) {
    first_unpaired_sync_.reset();
  } else if (is_sync && !first_unpaired_sync_) {
    first_unpaired_sync_ = arrival.now;
  }
  return ReplyStatus::kDeferred;
}

ReplyStatus UnicastClient::handle_delay_response(const PtpMessage& message, const Arrival& arrival,
                                                 PtpActions& actions) {
  const auto request = std::ranges::find_if(requests_, [&](const DelayRequest& candidate) {
    return static_cast<std::uint16_t>(candidate.index) == message.sequence_id;
  });
  if (message.target != identity_ || request == requests_.end()) {
    return ReplyStatus::kUnknownOrigin;
  }
  const Duration server_receive = message.timestamp - get_negative_correction(message);
  if (request->server_receive) {
    if (server_receive != *request->server_receive) {
      // As in ClientAssociation: a transmit timestamp may be that of a later copy.
      duplication_end_index_ = request_count_ + ClientAssociation::kDuplicationRequestCount;
      for (DelayRequest& later : std::ranges::subrange(request, requests_.end())) {
        if (std::exchange(later.has_transmit_timestamp, false)) {
          actions.suspect_counter = request->counter_send;
          completed_index_ = request_count_;
          std::erase_if(pending_exchanges_, [&request](const PendingExchange& pending) {
            return pending.measurement.request_index >= request->index;
          });
        }
      }
    }
    return ReplyStatus::kDuplicate;
  }
  request->server_receive = server_receive;
  if (arrival.counter_send && request_count_ >= duplication_end_index_) {
    request->counter_send = *arrival.counter_send;
    request->has_transmit_timestamp = true;
  }
  arrival_times_[kDelayGrant] = arrival.now;
  actions.request_index = request->index;
  return ReplyStatus::kDeferred;
}

void UnicastClient::complete_exchange(CounterTime now) {
  if (!is_locked() || is_missing(kAnnounceGrant, now)) {
    return;
  }
  for (auto request = requests_.rbegin();
       request != requests_.rend() && request->index > completed_index_ &&
       now - request->send_time <= grants_[kSyncGrant].get_receipt_timeout();
       ++request) {
    const auto sync = std::ranges::find_if(syncs_, [&](const SyncRecord& candidate) {
      return candidate.server_transmit && candidate.counter_receive >= request->counter_send &&
             candidate.counter_receive > last_sync_counter_;
    });
    if (!request->server_receive || sync == syncs_.end()) {
      continue;
    }
    completed_index_ = request->index;
    last_sync_counter_ = sync->counter_receive.value_or(0);
    pending_exchanges_.push_back(
        {.measurement = {.counter_send = request->counter_send,
                         .server_receive = UnixTime{*request->server_receive},
                         .server_transmit = UnixTime{sync->server_transmit.value_or(Duration{}) +
                                                     sync->correction},
                         .counter_receive = last_sync_counter_,
                         .request_index = request->index},
         .timestamp_counter = sync->timestamp_counter,
         .announced_error = announced_error_,
         .announce_age = now - arrival_times_[kAnnounceGrant].value_or(now)});
    return;
  }
}

}  // namespace curlew
