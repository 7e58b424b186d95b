"""Writes files of a runtime directory, in the layouts of docs/reference."""

import bisect
import math
import mmap
import os
import random
import struct
import time
from pathlib import Path

_TABLE_SPAN_NS = 86_400 * 10**9
_TABLE_HEADER_SIZE = 32
_KNOT_FORMAT = "<qQ"
KNOT_SPACING_S = 2
# The rate then changes by up to 0.07 ppm/s, of the 0.1 ppm/s that the fault model permits.
_DRIFT_AMPLITUDE_PPM = 2
_DRIFT_PERIOD_S = 180
# Longer than any processor takes to stop, and than a reader trusts its last check for a suspend.
_STOP_MARGIN_NS = 10**8
_FIRST_SEGMENT_OFFSET = 64
_SEGMENT_SIZE = 128
_SEGMENT_COUNT = 64
_TIME_FIELD_OFFSETS = (24, 40, 56, 72)


def write_counter_table(runtime_directory: Path, rate_ppm: int, generator: random.Random) -> None:
    """Defines a new boot, whose counter has a random value and is fast by `rate_ppm`."""
    raw_ns = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
    counter = generator.getrandbits(48)
    span_ticks = _TABLE_SPAN_NS + _TABLE_SPAN_NS * rate_ppm // 10**6
    write_knots(
        runtime_directory, [(raw_ns, counter), (raw_ns + _TABLE_SPAN_NS, counter + span_ticks)]
    )


def write_drifting_table(runtime_directory: Path, rate_ppm: int, generator: random.Random) -> None:
    """As write_counter_table(), with a rate that is a sine of time around `rate_ppm`."""
    start_ns = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
    counter = 10**9 + generator.getrandbits(48)
    angular_frequency = 2 * math.pi / _DRIFT_PERIOD_S
    knots = []
    for elapsed_ns in range(0, _TABLE_SPAN_NS, KNOT_SPACING_S * 10**9):
        phase = angular_frequency * (start_ns + elapsed_ns) / 1e9
        drift_ns = round(1000 * _DRIFT_AMPLITUDE_PPM * math.sin(phase) / angular_frequency)
        ticks = elapsed_ns + elapsed_ns * rate_ppm // 10**6 + drift_ns
        knots.append((start_ns + elapsed_ns, counter + ticks))
    write_knots(runtime_directory, knots)


def stop_counter(runtime_directory: Path, piece_count: int) -> int:
    """Stops a drifting table's counter for `piece_count` knots. Returns the raw time of the end.

    Every reader must be paused until then. A read in progress uses only knots that do not change.
    """
    with (runtime_directory / "counter-table").open("r+b") as file:
        knots = list(struct.iter_unpack(_KNOT_FORMAT, file.read()[_TABLE_HEADER_SIZE:]))
        times_ns: list[int] = [raw_ns for raw_ns, _ in knots]
        now_ns = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)
        index = bisect.bisect(times_ns, now_ns + _STOP_MARGIN_NS)
        counters = [counter for _, counter in [knots[index]] * piece_count + knots[index:]]
        file.seek(_TABLE_HEADER_SIZE + index * struct.calcsize(_KNOT_FORMAT))
        for knot in zip(times_ns[index:], counters, strict=False):
            file.write(struct.pack(_KNOT_FORMAT, *knot))
    return times_ns[index + piece_count]


def write_knots(directory: Path, knots: list[tuple[int, int]]) -> None:
    """Writes a counter table with a new boot ID. A knot is (CLOCK_MONOTONIC_RAW, counter)."""
    header = struct.pack("<8sII16s", b"CURLEWCT", 1, len(knots), os.urandom(16))
    body = b"".join(struct.pack(_KNOT_FORMAT, *knot) for knot in knots)
    (directory / "counter-table").write_bytes(header + body)


def shift_page(runtime_directory: Path, shift_ns: int) -> None:
    """Adds `shift_ns` to every time on the clock page. The daemon must not be running."""
    with (runtime_directory / "clock").open("r+b") as file, mmap.mmap(file.fileno(), 0) as page:
        for index in range(_SEGMENT_COUNT):
            segment_offset = _FIRST_SEGMENT_OFFSET + index * _SEGMENT_SIZE
            for field_offset in _TIME_FIELD_OFFSETS:
                (time_ns,) = struct.unpack_from("<q", page, segment_offset + field_offset)
                struct.pack_into("<q", page, segment_offset + field_offset, time_ns + shift_ns)
