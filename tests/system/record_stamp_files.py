"""Writes stamp files of version 2, as releases 0.2.0 to 0.5.0 did."""

import random
import struct
from collections.abc import Iterable
from pathlib import Path

HEADER_SIZE = 120
BOOT_ID_OFFSET = 40
NO_TIME_NS = -(2**63)


def encode_stamps(
    times_ns: Iterable[int | None],
    writer_id: int = 0,
    file_number: int | None = None,
    is_continued: bool = False,
    first_id: int | None = None,
) -> bytes:
    """An event has no time for None. The identifiers count from `first_id`, or else are the times.

    A `writer_id` of 0 gives a file of release 0.2.0.
    """
    records = []
    previous_ns = max_ns = NO_TIME_NS
    disorder_ns = synchronized_count = 0
    for index, time_ns in enumerate(times_ns):
        event_id = (time_ns or 0) if first_id is None else first_id + index
        if time_ns is None:
            fields = (previous_ns, 0xFFFF_FFFF, synchronized_count, event_id)
        else:
            fields = (time_ns, 0, 0, event_id)
            previous_ns, synchronized_count = time_ns, synchronized_count + 1
            max_ns = max(max_ns, time_ns)
            disorder_ns = max(disorder_ns, max_ns - time_ns)
        records.append(struct.pack("<qIIQ", *fields))
    ordinal = 0 if file_number is None or writer_id == 0 else file_number + 1
    header = struct.pack(
        "<8sII IIQQ 16s 54s9s?",
        *(b"\x89CURLEWS", 2, 24, 0, 0, disorder_ns, 0, b"boot", b"host"),
        *(b"%09x" % writer_id if ordinal else b"", is_continued),
    )
    end = struct.pack("<QIIQ", writer_id << 28 | ordinal, 0xFFFF_FFFE, 0, len(records))
    return header + b"".join(records) + end


def write_record_series(path: Path, *times_ns: int, writer_id: int | None = None) -> list[Path]:
    """Writes one rotated file for each time, and returns them."""
    writer_id = random.Random(str(path)).randrange(1, 2**36) if writer_id is None else writer_id
    path.parent.mkdir(exist_ok=True)
    paths = [path.with_suffix(f".{number:08}{path.suffix}") for number in range(len(times_ns))]
    for number, time_ns in enumerate(times_ns):
        is_continued = writer_id != 0 and number + 1 < len(times_ns)
        paths[number].write_bytes(encode_stamps([time_ns], writer_id, number, is_continued))
    return paths
