"""Decides from ground truth whether answers are inside the quiet-direction bound's assumption.

It follows "The exact condition" in docs/reference/detours.md, and shares no estimator code.
Times are seconds of true time from a multiple of BLOCK_S in UTC.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from .scenario import Floats, Mask

DEFAULT_MARGIN_S = 300e-6
BLOCK_S = 8
WINDOW_BLOCK_COUNT = 4
MAX_GAP_S = 64
PROVED_DURATION_S = 600
# The factor of a change of delay, indexed by sign and direction.
CHANGE_FACTORS = np.array([[1, -1], [-1, 1]])


@dataclass(frozen=True)
class PathDelays:
    """The ground truth of one server's replies."""

    # Paths with equal values count as one.
    vote: str | int
    arrival_s: Floats
    # Between the server's timestamp and true time, indexed by direction and reply.
    delays_s: Floats
    root_distance_s: Floats


@dataclass(frozen=True)
class Blocks:
    """The blocks in which a path has a reply."""

    start_s: Floats
    last_arrival_s: Floats
    # Indexed by block and direction.
    min_delays_s: Floats
    max_root_distance_s: Floats


def collect_blocks(path: PathDelays, start_s: float, end_s: float) -> Blocks:
    """Returns the blocks of the replies from the block of `start_s` to that of `end_s`."""
    indexes = path.arrival_s // BLOCK_S
    selected = np.flatnonzero((indexes >= start_s // BLOCK_S) & (indexes <= end_s // BLOCK_S))
    selected = selected[np.argsort(indexes[selected])]
    block_indexes, offsets = np.unique(indexes[selected], return_index=True)
    return Blocks(
        start_s=BLOCK_S * block_indexes,
        last_arrival_s=np.maximum.reduceat(path.arrival_s[selected], offsets),
        min_delays_s=np.minimum.reduceat(path.delays_s.T[selected], offsets),
        max_root_distance_s=np.maximum.reduceat(path.root_distance_s[selected], offsets),
    )


def find_quiet_windows(blocks: Blocks, margin_s: float) -> Mask:
    """Returns whether four blocks are quiet, indexed by the first of them and the direction."""
    windows_s = sliding_window_view(blocks.min_delays_s, WINDOW_BLOCK_COUNT, axis=0)
    basis = np.vander(np.arange(WINDOW_BLOCK_COUNT), 2)
    residuals_s = windows_s - windows_s @ (basis @ np.linalg.pinv(basis))
    gaps_s = sliding_window_view(np.diff(blocks.start_s), WINDOW_BLOCK_COUNT - 1)
    max_gaps_s = gaps_s.max(axis=1, keepdims=True)
    max_residuals_s = np.where(max_gaps_s == BLOCK_S, margin_s / 6, margin_s / 3)
    is_straight = np.abs(residuals_s).max(axis=2) <= max_residuals_s
    return np.asarray(is_straight & (max_gaps_s <= MAX_GAP_S))


def extend_periods(
    sums_s: Floats, changes_s: Floats, is_quiet: Mask, was_quiet: Mask, margin_s: float
) -> Floats:
    """Adds one step to each period, and a new period that starts with this step.

    `sums_s` holds the lowest sums, indexed by period, sign and the last picked direction.
    """
    sums_s = np.concatenate([sums_s, np.zeros((1, 2, 2))])
    if not is_quiet.any():
        return np.broadcast_to(sums_s.min(axis=2, keepdims=True), sums_s.shape)
    switched_s = sums_s[:, :, ::-1] + was_quiet * margin_s / 2
    picked_s = np.where(is_quiet, CHANGE_FACTORS * changes_s, np.inf)
    return np.asarray(np.minimum(sums_s, switched_s) + picked_s)


def find_failure_time(blocks: Blocks, margin_s: float = DEFAULT_MARGIN_S) -> float:
    """Returns the end of the first period whose sum exceeds its limit, or infinity."""
    block_count = len(blocks.start_s)
    if block_count < WINDOW_BLOCK_COUNT:
        return math.inf
    is_quiet_window = find_quiet_windows(blocks, margin_s)
    # Step k ends at block k. Step 0 is never quiet.
    changes_s = np.diff(blocks.min_delays_s, axis=0, prepend=0)
    is_quiet = np.zeros((block_count, 2), dtype=np.bool_)
    # The sums through the last step that no later window contains.
    final_sums_s: Floats = np.zeros((0, 2, 2))
    for first_block, window_directions in enumerate(is_quiet_window):
        steps = range(first_block + 1, first_block + WINDOW_BLOCK_COUNT)
        is_quiet[steps] |= window_directions
        sums_s = final_sums_s
        for step in steps:
            sums_s = extend_periods(
                sums_s, changes_s[step], is_quiet[step], is_quiet[step - 1], margin_s
            )
            if step == steps[0]:
                final_sums_s = sums_s
        if sums_s.min(axis=2).max() > margin_s + blocks.max_root_distance_s[steps[-1]]:
            return float(blocks.last_arrival_s[steps[-1]])
    return math.inf


def find_assumption_starts(query_s: Floats, is_proved: Mask) -> Floats:
    """Returns the start of the latest 10 minutes of proved answers at each query, or -infinity."""
    run_start_s = np.maximum.accumulate(np.where(is_proved, query_s[0], query_s))
    has_full_run = query_s - run_start_s > PROVED_DURATION_S
    return np.maximum.accumulate(np.where(has_full_run, query_s - PROVED_DURATION_S, -np.inf))


def classify_answers(
    paths: Sequence[PathDelays],
    tolerated_liars: int,
    times_s: Floats,
    starts_s: Floats,
    margin_s: float = DEFAULT_MARGIN_S,
) -> Mask:
    """Returns whether the assumption has held from each of `starts_s` to each of `times_s`."""
    is_inside = np.ones(len(times_s), dtype=np.bool_)
    for start_s in np.unique(starts_s):
        has_start = starts_s == start_s
        failures_s: dict[str | int, float] = {}
        for path in paths:
            blocks = collect_blocks(path, max(start_s, 0), times_s[has_start].max())
            failure_s = find_failure_time(blocks, margin_s)
            failures_s[path.vote] = min(failure_s, failures_s.get(path.vote, math.inf))
        failure_counts = np.searchsorted(sorted(failures_s.values()), times_s[has_start], "right")
        is_inside[has_start] = failure_counts <= tolerated_liars
    return is_inside
