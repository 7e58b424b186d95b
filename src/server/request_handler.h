#pragma once

#include <functional>
#include <memory>

#include "ntp/interleaved_table.h"
#include "server/reference_clock.h"
#include "server/server_settings.h"

namespace curlew {

struct ServerReply {
  /// Empty if the request is not answered. Valid until the handler's next call.
  ByteView bytes;
  bool needs_transmit_timestamp = false;
};

/// Turns one server thread's received datagrams into replies.
class RequestHandler {
 public:
  virtual ~RequestHandler() = default;

  /// As ReferenceClock::start_batch().
  virtual void start_batch() {}

  /// Counts the outcome in `statistics`.
  [[nodiscard]] virtual ServerReply answer_request(ByteView request, const RequestTiming& timing,
                                                   ServerStatistics& statistics) = 0;

  /// Reports the kernel's timestamp of a `frame` that ends with a reply which needed one.
  virtual void record_departure(ByteView /*frame*/, UnixTime /*system_transmit*/) {}
};

using RequestHandlerFactory = std::function<std::unique_ptr<RequestHandler>()>;

/// Answers plain NTP packets from a reference clock.
class NtpRequestHandler final : public RequestHandler {
 public:
  /// A null `interleaved_table` disables interleaved mode.
  NtpRequestHandler(const NtpServerSettings& settings, std::unique_ptr<ReferenceClock> reference,
                    InterleavedTable* interleaved_table);

  void start_batch() override { reference_->start_batch(); }
  ServerReply answer_request(ByteView request, const RequestTiming& timing,
                             ServerStatistics& statistics) override;
  void record_departure(ByteView frame, UnixTime system_transmit) override;

 private:
  std::unique_ptr<ReferenceClock> reference_;
  InterleavedTable* interleaved_table_;
  bool is_single_link_;
  ServerResponder responder_;
  NtpPacket reply_;
};

}  // namespace curlew
