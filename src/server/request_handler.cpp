#include "server/request_handler.h"

#include <algorithm>
#include <array>
#include <utility>

namespace curlew {
namespace {

constexpr std::array kReplySizes{kNtpHeaderSize, kNtpHeaderSize + kNtpMacSize,
                                 kNtpHeaderSize + kFineRootFieldSize,
                                 kNtpHeaderSize + kFineRootFieldSize + kNtpMacSize};

}  // namespace

NtpRequestHandler::NtpRequestHandler(const NtpServerSettings& settings,
                                     std::unique_ptr<ReferenceClock> reference,
                                     InterleavedTable* interleaved_table)
    : reference_(std::move(reference)),
      interleaved_table_(interleaved_table),
      is_single_link_(settings.is_single_link),
      responder_(settings.keys, interleaved_table) {}

ServerReply NtpRequestHandler::answer_request(ByteView request, const RequestTiming& timing,
                                              ServerStatistics& statistics) {
  const std::optional<ReferenceReading> reading = reference_->read_reference(timing);
  if (!reading) {
    return {};
  }
  const RequestStatus status = responder_.answer_request(request, *reading, reply_);
  if (!is_answered(status)) {
    ++(status == RequestStatus::kMalformed ? statistics.malformed_count
                                           : statistics.authentication_failure_count);
    return {};
  }
  ++statistics.answered_count;
  return {reply_.get_bytes(), is_single_link_ && status == RequestStatus::kAnsweredAndStored};
}

void NtpRequestHandler::record_departure(ByteView frame, UnixTime system_transmit) {
  const std::optional<ReferenceReading> departure = reference_->read_departure(system_transmit);
  if (!departure) {
    return;
  }
  // The lengths of the headers before the reply depend on the device. At the wrong size, the
  // receive field holds other bytes, which match no entry.
  for (const std::size_t reply_size : kReplySizes) {
    const auto header = decode_header(frame.last(std::min(reply_size, frame.size())));
    if (header && header->mode == NtpMode::kServer) {
      interleaved_table_->update_transmit_timestamp(header->receive, *departure);
    }
  }
}

}  // namespace curlew
