"""Reads a result store with the database's own client. See bench/docs/results.md."""

import contextlib
import sqlite3
import zlib
from collections import Counter
from collections.abc import Sequence
from typing import Any

from programs import SOURCE_DIRECTORY, read_output

_PSQL = SOURCE_DIRECTORY / "build/tools/usr/lib/postgresql/15/bin/psql"
_QUERY = "SELECT run_id, start_id, shard, sequence, is_last, checksum, {} FROM curlew_batches"


def query_primary(url: str, query: str) -> list[list[str]]:
    options = "target_session_attrs=read-write&connect_timeout=5"
    url += ("&" if "?" in url else "?") + options
    output = read_output([_PSQL, "--no-psqlrc", "--no-align", "--tuples-only", "-c", query, url])
    return [line.split("|") for line in output.splitlines()]


def read_rows(locations: Sequence[str]) -> list[dict[str, Any]]:
    """Returns each batch's key, both checksums, and the number of stores that have it."""
    union: Counter[tuple[str, ...]] = Counter()
    store_counts: Counter[tuple[str, ...]] = Counter()
    for location in locations:
        rows = Counter(tuple(map(str, row)) for row in _query_rows(location))
        union |= rows  # Keeps a duplicate within one store.
        store_counts.update(rows.keys())
    return [
        _describe_row(*row) | {"store_count": store_counts[row]} for row in sorted(union.elements())
    ]


def _query_rows(location: str) -> list[Any]:
    if location.startswith("postgresql://"):
        return query_primary(location, _QUERY.format("encode(payload, 'hex')"))
    with contextlib.closing(sqlite3.connect(location)) as connection:
        return connection.execute(_QUERY.format("lower(hex(payload))")).fetchall()


def _describe_row(run_id: str, start_id: str, *columns: Any) -> dict[str, Any]:
    shard, sequence, is_last, checksum = map(int, columns[:-1])
    contents = _encode_leb128(len(run_id.encode())) + run_id.encode()
    contents += b"".join(map(_encode_leb128, (shard, sequence, is_last)))
    return {
        "key": [run_id, shard, sequence],
        "is_last": bool(is_last),
        "checksum": checksum,
        "computed_checksum": zlib.crc32(contents + bytes.fromhex(columns[-1]) + start_id.encode()),
    }


def _encode_leb128(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + _encode_leb128(value >> 7)
