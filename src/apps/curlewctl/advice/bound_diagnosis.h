#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "apps/curlewctl/advice/path_description.h"

namespace curlew {

enum class BoundCause : std::uint8_t {
  kDistance,     ///< Delay that no packet beats and no declaration covers.
  kHostLatency,  ///< The round trip to the nearest server, which every path includes.
  kServerError,
  kLongerRoute,
  kForwardQueue,
  kReverseQueue,
  kDrift,
};
inline constexpr std::size_t kBoundCauseCount = 7;

/// Returns a snake_case identifier, such as "forward_queue".
[[nodiscard]] std::string_view get_name(BoundCause cause);

/// The parts of one server's half width, by cause.
struct CauseSizes {
  std::array<Duration, kBoundCauseCount> sizes{};

  Duration& operator[](BoundCause cause) { return sizes.at(static_cast<std::size_t>(cause)); }
};

/// Removes up to `limit` from `remainder`, and returns the removed amount.
Duration take_part(Duration& remainder, Duration limit);

/// Removes `terms` from `half_width`, that of a served answer, and returns the parts that it had.
/// The page can be one vote ahead of the status, and route compensation removes part of the path's
/// term, so that term comes last.
BoundTerms take_bound_terms(Duration& half_width, const BoundTerms& terms);

/// Divides the half width of `path`, a measured element of `paths`, among the causes.
[[nodiscard]] CauseSizes split_half_width(const PathDescription& path,
                                          std::span<const PathDescription> paths);

/// The largest part of a bound.
struct BoundDiagnosis {
  BoundCause cause{};
  /// The server that decides the bound: the best one beyond the tolerated liars.
  std::string server_name;
  /// How much the cause adds to the bound.
  Duration size{};
  std::string description;
  std::string remedy;
};

/// Returns std::nullopt unless more than `tolerated_liar_count` votes have a measured path.
[[nodiscard]] std::optional<BoundDiagnosis> diagnose_bound(
    const std::vector<PathDescription>& paths, std::size_t tolerated_liar_count);

/// Returns how much longer the round trip of `path`, an element of `paths`, is than before its
/// latest route changes or than its declaration explains. Zero if it was not measured.
[[nodiscard]] Duration compute_route_excess(const PathDescription& path,
                                            std::span<const PathDescription> paths);

}  // namespace curlew
