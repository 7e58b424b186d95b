#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <optional>
#include <vector>

#include "ntp/relay_identity.h"
#include "ntp/server_responder.h"
#include "ntp/timestamp.h"

namespace curlew {

/// The error of a relay's transmit timestamp, which the interleaved reply must advertise too. It is
/// zero for another server, whose error is not specific to a timestamp.
struct TransmitError {
  NtpFineShort root_dispersion = 0;
  std::uint32_t reference_id = 0;

  [[nodiscard]] static TransmitError from_reading(const ReferenceReading& reading) {
    return decode_relay_identity(reading.stratum, reading.reference_id)
               ? TransmitError{to_ntp_fine_short(reading.root_dispersion), reading.reference_id}
               : TransmitError{};
  }
};

/// A server's recent replies for interleaved mode (RFC 9769): transmit timestamps by receive
/// timestamp. Thread-safe, because a client that changes its source port reaches different threads.
/// Its size is fixed; a new entry evicts the oldest one of a full bucket.
class InterleavedTable {
 public:
  /// Set in every stored receive timestamp. A reply that is not stored must clear it, so that its
  /// receive timestamp never selects another client's entry.
  static constexpr NtpTimestamp kStoredBit = 1;

  /// A table that only one thread uses is faster without `is_shared`.
  explicit InterleavedTable(std::size_t entry_count, bool is_shared = true);

  /// Stores a reply and returns its receive timestamp: the first unused value from `receive` on.
  [[nodiscard]] NtpTimestamp insert_reply(NtpTimestamp receive, NtpTimestamp transmit,
                                          TransmitError error = {});

  /// Replaces a stored reply's transmit timestamp with the kernel's first. Each stacked device
  /// reports one, and a later one may follow the departure of a copy.
  /// It has no effect if `error` has another reference ID than the stored one.
  void update_transmit_timestamp(NtpTimestamp receive, NtpTimestamp transmit,
                                 TransmitError error = {});
  void update_transmit_timestamp(NtpTimestamp receive, const ReferenceReading& departure) {
    update_transmit_timestamp(receive, to_ntp_timestamp(departure.transmit),
                              TransmitError::from_reading(departure));
  }

  /// Returns a stored reply's transmit timestamp, at most once, and writes its error to `error`.
  [[nodiscard]] std::optional<NtpTimestamp> take_transmit_timestamp(NtpTimestamp receive,
                                                                    TransmitError* error = nullptr);

 private:
  /// In a table that is a quarter full, five replies in a million find no free entry.
  static constexpr std::size_t kMaxBucketSize = 16;

  struct Entry {
    /// Without kStoredBit once `transmit` is the kernel's.
    NtpTimestamp receive = 0;
    NtpTimestamp transmit = 0;
    TransmitError error;
  };

  struct Bucket {
    std::mutex mutex;
    /// The latest first. A taken entry is removed.
    std::array<Entry, kMaxBucketSize> entries;
    std::size_t size = 0;

    [[nodiscard]] Entry* find_entry(NtpTimestamp receive);
  };

  [[nodiscard]] Bucket& get_bucket(NtpTimestamp receive);
  [[nodiscard]] std::unique_lock<std::mutex> lock_bucket(Bucket& bucket) const {
    return is_shared_ ? std::unique_lock(bucket.mutex) : std::unique_lock<std::mutex>();
  }

  std::size_t bucket_size_;
  std::vector<Bucket> buckets_;
  bool is_shared_;
};

}  // namespace curlew
