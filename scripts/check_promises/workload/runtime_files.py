"""Writes files of a runtime directory, in the layouts of docs/reference."""

import mmap
import os
import random
import struct
import time
from pathlib import Path

_TABLE_SPAN_NS = 86_400 * 10**9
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


def write_knots(directory: Path, knots: list[tuple[int, int]]) -> None:
    """Writes a counter table with a new boot ID. A knot is (CLOCK_MONOTONIC_RAW, counter)."""
    header = struct.pack("<8sII16s", b"CURLEWCT", 1, len(knots), os.urandom(16))
    body = b"".join(struct.pack("<qQ", *knot) for knot in knots)
    (directory / "counter-table").write_bytes(header + body)


def shift_page(runtime_directory: Path, shift_ns: int) -> None:
    """Adds `shift_ns` to every time on the clock page. The daemon must not be running."""
    with (runtime_directory / "clock").open("r+b") as file, mmap.mmap(file.fileno(), 0) as page:
        for index in range(_SEGMENT_COUNT):
            segment_offset = _FIRST_SEGMENT_OFFSET + index * _SEGMENT_SIZE
            for field_offset in _TIME_FIELD_OFFSETS:
                (time_ns,) = struct.unpack_from("<q", page, segment_offset + field_offset)
                struct.pack_into("<q", page, segment_offset + field_offset, time_ns + shift_ns)
