#pragma once

#include <cstddef>

#include "common/units.h"

/// The constants of the compensated layer. journal/delay-floors.md has the effect of each.
namespace curlew::bound {

// When the layer is served.

/// An end of the causal bound is served up to this distance from the time. The rest of the 1 ms
/// limit covers growth at 30 ppm until the next update.
inline constexpr Duration kMaxCausalError = std::chrono::microseconds{950};
/// The same during a detour if the operator has declared delays, and so asks for a 50 us bound.
inline constexpr Duration kMaxDeclaredCausalError = std::chrono::microseconds{42};
/// The layer's votes tolerate this many wrong paths, if there are enough servers, even where the
/// operator tolerates fewer liars. Otherwise the worst floor of many would decide.
inline constexpr std::size_t kToleratedPathCount = 2;

// Floors.

/// A smaller step up gives no floor: queues take such steps too, and a causal answer remains.
inline constexpr double kMinDetourNs = 400e3;
/// A smaller floor is discarded. What outlasts the end of a detour is mostly its measurement error.
inline constexpr double kMinFloorNs = 300e3;
/// If a new route becomes shorter by kMinDetourNs within this time, it was a queue, and all of its
/// floor is discarded. The time spans the samples in which a queue's minimum usually falls.
inline constexpr Duration kConfirmationTime = std::chrono::seconds{30};
/// The host's bound must prove each floor once in every such interval. Two of them and the age of
/// an edge fit in kLiarWindow, so a floor that a lie created ends within that window.
inline constexpr Duration kProofInterval = std::chrono::seconds{30};
/// Paths differ by about this much without a fault. With less, they wear down each other's floors.
inline constexpr double kProofToleranceNs = 5e3;
/// No reply for this many poll intervals, each counted as at least 1 s, is a gap.
inline constexpr double kGapPollCount = 3;
/// A server with a larger root distance has no floor. With the margin, it would give no answer.
inline constexpr double kMaxFloorRootDistanceNs = 300e3;
/// A round trip that has grown by this much beyond the floors is a standing queue. It can hide a
/// drain of the other direction, so after kStandingQueueSeconds, every fall of an edge leaves its
/// floor.
inline constexpr double kStandingQueueNs = 900e3;
inline constexpr double kStandingQueueSeconds = 60;
/// On a path with a smaller swing, exposure before an opposite detour is too small to be a drain.
inline constexpr double kSharpSwingNs = 60e3;
/// A step up of this size clears no exposure of the opposite direction at any noise.
inline constexpr double kLargeStepNs = 8e6;
/// Until a floor is confirmed, its peak follows a rise of the round trip beyond this share of a
/// step.
inline constexpr double kUnconfirmedPeakPerStep = 0.3;
/// At a constant delay, an edge drops by half of the widening if the drift is in the middle of its
/// limits. This share covers the central 40% of them, and a larger drop is probably a drain.
inline constexpr double kDriftDropPerWidening = 0.7;
/// Fast packets in a noisy queue rarely give this many such drops in a row.
inline constexpr double kMinDrainHitCount = 6;
/// A fall is counted this share larger, by up to kMaxFallMarginNs. It takes the place of the
/// margin, which must still cover the error of the floor's measurement.
inline constexpr double kMarginPerFall = 0.5;
inline constexpr double kMaxFallMarginNs = 30e3;

// The noise of a path's edges. *Jitter* is the mean change of an edge from one hit to the next, and
// *outlier depth* is how far the fastest packet of a block undercuts both adjacent blocks.

/// Weight of one sample in the jitter and in the poll interval.
inline constexpr double kAveragingGain = 1.0 / 32;
/// Share of the outlier depth that is kept for each block. Its 40 minutes span a host's idle
/// period.
inline constexpr double kOutlierDecay = 0.997;
/// The outlier depth of a path whose edge is hit by every second packet.
inline constexpr double kSharpOutlierDepthNs = 8e3;
/// A step of an edge exceeds this, plus the larger of the two multiples below.
inline constexpr double kMinStepNs = 8e3;
inline constexpr double kStepPerOutlierDepth = 1.5;
/// An exponential tail passes this multiple of its mean once in 1,000 hits.
inline constexpr double kStepPerJitter = 7;
/// Share of a step up that is remembered for each block, until the peak round trip includes it.
inline constexpr double kStepDecay = 0.8;
/// A swing of the round trip exceeds a step, plus the growth of both edges in this time without a
/// hit, plus a multiple of the outlier depth beyond that of a sharp edge. Over minutes, correlated
/// queues swing by about that multiple of their changes within seconds.
inline constexpr double kSwingHoldoverSeconds = 3;
inline constexpr double kSwingPerOutlierDepth = 8;
/// One larger swing ends the service anyway, so treating it as noise gains nothing.
inline constexpr double kMaxSwingNs = 800e3;
/// A detour exceeds this many swings. A smaller step is probably a queue, and noise could hide its
/// end.
inline constexpr double kDetourPerSwing = 2.5;
/// The least margin covers the queueing in the samples that measured the floor.
inline constexpr double kMarginPerOutlierDepth = 2;
/// Deeper outliers are rare packets that pass a full queue. Each lowers the floor when it arrives.
inline constexpr double kMaxNoiseMarginNs = 300e3;
/// The margin also covers small steps down, up to kMaxJitterMarginNs.
inline constexpr double kMarginPerJitter = 4;
inline constexpr double kMaxJitterMarginNs = 50e3;
/// *Two-way noise* is the noise of the quieter direction's block minima.
inline constexpr double kMarginPerTwoWayNoise = 4;
/// A path with more two-way noise has no quiet direction. It has only causal drift limits, no
/// unconfirmed floor, and no floors in both directions.
inline constexpr double kMaxQuietNoiseNs = 25e3;
/// On such a path, a new floor is not confirmed while it is below this multiple of the noise.
inline constexpr double kFloorPerTwoWayNoise = 25;
/// On such a path, a smaller floor is discarded as the rest of a draining queue.
inline constexpr double kMinNoisyFloorNs = 1.3e6;
/// A path's noise is unknown before this many blocks, and a step up gives no floor.
inline constexpr std::size_t kMinFloorBlockCount = 3;

// Blocks and path drift limits.

/// A block ends when it has the minimum size and duration, or the maximum of either. If half of the
/// packets are queued, all but 1 block in 256 show the edge.
inline constexpr std::size_t kMinBlockSize = 8;
inline constexpr std::size_t kMaxBlockSize = 32;
inline constexpr double kMinBlockSeconds = 6;
inline constexpr double kMaxBlockSeconds = 14;
/// Slopes span this many blocks. In a shorter span, a step can pass for a slope. The longest is the
/// best one for an error of 150 us.
inline constexpr std::size_t kMinSlopeBlockCount = 3;
inline constexpr std::size_t kMaxSlopeBlockCount = 7;
/// Fast polls give short blocks, but a queue changes no faster for that.
inline constexpr double kMinSlopeSeconds = 12;
/// The noise of a series of blocks is a mean over this many. A path has no drift limits before.
inline constexpr std::size_t kNoiseBlockCount = 8;
/// One block counts for at most this multiple of the noise, so that a route change adds little.
inline constexpr double kMaxNoiseRatio = 4;
/// If both directions have noisy minima, their changes can cancel. The best of many slopes picks
/// the rare span in which they do so by this multiple of the noise.
inline constexpr double kSlopeErrorPerTwoWayNoise = 5;
/// A rise of the opposite direction by this multiple of its noise can hide a fall from the round
/// trip.
inline constexpr double kHiddenFallPerOppositeNoise = 2;
/// Correlated queues move about this much delay between directions within one span, unseen.
inline constexpr double kMinSlopeErrorNs = 12e3;
/// The voted limits stay this far from the estimated rate, which is nearly always that accurate. An
/// idle path's limits are 1.5 ppm from the true rate, so this rarely widens a right one.
inline constexpr double kLikelyRateMarginPpb = 1000;
/// Between two votes, the drift limits widen by a tenth or less at the default envelope.
inline constexpr Duration kDriftVoteInterval = std::chrono::seconds{2};

}  // namespace curlew::bound
