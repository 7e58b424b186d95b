#pragma once

#include <array>
#include <deque>

#include "ptp/ptp_source.h"
#include "ptp/unicast_grant.h"

namespace curlew {

/// The client of one PTP server, by negotiated unicast.
///
/// A Delay_Req limits true time from above, and a Sync from below, whatever else was sent. An
/// exchange is therefore a Delay_Req and the next Sync to arrive. Loss, copies and reordering can
/// only select a looser pair.
///
/// Invariant: an exchange counts only once it lies between two locked Announce messages of one
/// clock, which arrived at most the receipt timeout apart.
class UnicastClient final : public PtpSource {
 public:
  explicit UnicastClient(const PtpSettings& settings);

  [[nodiscard]] PtpActions start_poll(std::uint64_t counter_send, CounterTime now,
                                      NonceSource& nonce_source) override;
  void discard_requests() override;
  [[nodiscard]] std::string describe_problem(CounterTime now) const override;
  [[nodiscard]] bool allows_fast_polls() const override;
  [[nodiscard]] Duration get_min_measurement_interval() const override;

 private:
  enum GrantIndex : std::uint8_t { kAnnounceGrant, kSyncGrant, kDelayGrant, kGrantCount };

  struct DelayRequest {
    std::uint64_t index = 0;
    std::uint64_t counter_send = 0;
    CounterTime send_time;
    /// Set by its first Delay_Resp.
    std::optional<Duration> server_receive;
    bool has_transmit_timestamp = false;
  };

  /// A Sync, its Follow_Up, or both.
  struct SyncRecord {
    std::uint16_t sequence_id = 0;
    CounterTime first_arrival;
    std::optional<std::uint64_t> counter_receive;
    std::optional<Duration> server_transmit;
    /// The arrival of the message with `server_transmit`.
    std::uint64_t timestamp_counter = 0;
    /// The sum of the negative correction fields.
    Duration correction{};
  };

  /// A complete exchange that waits for an Announce.
  struct PendingExchange {
    Measurement measurement;
    /// As in SyncRecord.
    std::uint64_t timestamp_counter = 0;
    /// The largest in the Announce messages around it.
    Duration announced_error{};
    /// Of the preceding Announce.
    Duration announce_age{};
  };

  [[nodiscard]] ReplyStatus handle_message(const PtpMessage& message, const Arrival& arrival,
                                           PtpActions& actions) override;
  [[nodiscard]] ReplyStatus handle_signaling(const PtpMessage& message, CounterTime now,
                                             PtpActions& actions);
  [[nodiscard]] ReplyStatus handle_announce(const PtpMessage& message, const Arrival& arrival,
                                            PtpActions& actions);
  [[nodiscard]] ReplyStatus handle_sync(const PtpMessage& message, const Arrival& arrival);
  [[nodiscard]] ReplyStatus handle_delay_response(const PtpMessage& message, const Arrival& arrival,
                                                  PtpActions& actions);
  [[nodiscard]] bool is_repeated_announce(std::uint16_t sequence_id) const;
  void complete_exchange(CounterTime now);
  /// Turns the pending exchanges that precede the locked Announce `arrival` into measurements.
  [[nodiscard]] ReplyStatus confirm_exchanges(const Grandmaster& grandmaster,
                                              const Arrival& arrival, PtpActions& actions);
  [[nodiscard]] bool is_locked() const;
  [[nodiscard]] bool is_missing(GrantIndex index, CounterTime now) const;
  [[nodiscard]] Bytes encode_signaling(const UnicastTlv& tlv);
  void reset_grants();
  /// Appends the requests and renewals that are due.
  void request_grants(const std::array<bool, kGrantCount>& are_messages_missing, CounterTime now,
                      PtpActions& actions);

  std::vector<UnicastGrant> grants_;
  /// Of the last message of each granted type.
  std::array<std::optional<CounterTime>, kGrantCount> arrival_times_;
  /// Both have the latest element last.
  std::deque<DelayRequest> requests_;
  std::deque<SyncRecord> syncs_;
  /// The arrival of the first Sync since the last one whose timestamp is known.
  std::optional<CounterTime> first_unpaired_sync_;
  /// No request up to this index joins a further exchange.
  std::uint64_t completed_index_ = 0;
  /// Until this request, the host may be sending copies, so transmit timestamps are ignored.
  std::uint64_t duplication_end_index_ = 0;
  std::uint16_t signaling_sequence_id_ = 0;
  /// Of the latest Announce.
  std::uint64_t server_identity_ = 0;
  /// Of the recent ones without an interruption, the latest last.
  std::deque<std::uint16_t> announce_sequence_ids_;
  /// The larger announced error of the last two.
  Duration announced_error_{};
  /// A locked Announce before this time may be a late copy from before the loss of lock.
  CounterTime min_lock_time_ = CounterTime::min();
  /// Until this time, the server may be sending two series of Sync messages with the same IDs.
  CounterTime second_series_end_ = CounterTime::min();
  /// The arrival of the last Sync that joined an exchange.
  std::uint64_t last_sync_counter_ = 0;
  std::vector<PendingExchange> pending_exchanges_;
};

}  // namespace curlew
