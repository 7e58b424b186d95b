#pragma once

#include "estimator/estimator.h"

namespace curlew {

/// Checks one path's declared minimum delays against its round trips.
class DeclarationCheck {
 public:
  /// Returns true if `exchange` withdraws the declaration that earlier exchanges were used with,
  /// because it disproves or lowers it. A disproof lasts until the declaration changes.
  [[nodiscard]] bool add_exchange(const Exchange& exchange, const OscillatorEnvelope& envelope) {
    const MinDelays previous = get_usable_delays();
    if (exchange.min_delays != declared_) {
      declared_ = exchange.min_delays;
      is_disproved_ = false;
    }
    if (declared_ != MinDelays{}) {
      const double max_elapsed_ns =
          to_nanoseconds(exchange.counter_receive - exchange.counter_send) /
          (1 - envelope.max_nominal_error.ppb * 1e-9);
      const double residence_ns =
          to_nanoseconds(exchange.server_transmit - exchange.server_receive);
      // A residence time that exceeds the whole exchange is a fault of the server, not of the path.
      is_disproved_ |= max_elapsed_ns - (residence_ns <= max_elapsed_ns ? residence_ns : 0) <
                       to_nanoseconds(declared_.forward + declared_.reverse);
    }
    is_disproved_ |= exchange.is_declaration_disproved;
    const MinDelays usable = get_usable_delays();
    return usable.forward < previous.forward || usable.reverse < previous.reverse;
  }

  [[nodiscard]] MinDelays get_usable_delays() const {
    return is_disproved_ ? MinDelays{} : declared_;
  }

  [[nodiscard]] bool is_disproved() const { return is_disproved_; }

 private:
  MinDelays declared_;
  bool is_disproved_ = false;
};

}  // namespace curlew
