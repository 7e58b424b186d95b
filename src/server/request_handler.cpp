#include "server/request_handler.h"

#include <utility>

namespace curlew {

NtpRequestHandler::NtpRequestHandler(const NtpServerSettings& settings,
                                     std::unique_ptr<ReferenceClock> reference,
                                     InterleavedTable* interleaved_table)
    : reference_(std::move(reference)), responder_(settings.keys, interleaved_table) {}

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
  return {reply_.get_bytes(), status == RequestStatus::kAnsweredAndStored};
}

}  // namespace curlew
