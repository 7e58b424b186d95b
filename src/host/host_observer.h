#pragma once

#include <optional>

#include "curlew/segment.h"
#include "estimator/exchange.h"
#include "host/counter_identity.h"
#include "host/host_status.h"

namespace curlew {

/// The proved limits on UTC and on the counter's rate at `counter` that rest on no `min_delay` and
/// no `max_error`. The rates are relative to the page's nominal frequency, and move apart by
/// `rate_change_limit_ppb_per_s` on each side. The interval can have any width.
struct UndeclaredBound {
  CounterTicks counter = 0;
  UnixTime earliest;
  UnixTime latest;
  Rate min_rate;
  Rate max_rate;
  double rate_change_limit_ppb_per_s = 0;

  bool operator==(const UndeclaredBound&) const = default;
};

/// Notifications for logs, traces and history. No function may block or call back into the host.
class HostObserver {
 public:
  virtual ~HostObserver() = default;

  /// Reports each exchange that the estimator receives, with server times in UTC.
  virtual void handle_exchange(const Exchange& /*exchange*/) {}

  /// Reports each segment that the host adds to the clock page.
  virtual void handle_publication(const Segment& /*segment*/) {}

  /// Whether the host calls handle_undeclared_bound(), which takes a second vote at each update.
  [[nodiscard]] virtual bool needs_undeclared_bound() const { return false; }

  /// Precedes the publication of each estimate, and applies to its segments. `bound` is unset if
  /// the exchanges prove nothing without the declarations. If no declaration is in use, it equals
  /// the proved bound.
  virtual void handle_undeclared_bound(const std::optional<UndeclaredBound>& /*bound*/) {}

  /// Reports that the segments so far rest on an exchange or a setting that no longer counts.
  virtual void handle_withdrawal() {}

  /// Reports each alarm once when it is raised and once when it ends.
  virtual void handle_alarm(const Alarm& /*alarm*/) {}
};

}  // namespace curlew
