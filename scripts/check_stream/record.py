"""What the writers appended, and what the readers and the mergers' directories showed."""

import ctypes
import dataclasses
import functools
import io
import json
import struct
import zlib
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

Array = np.ndarray[Any, Any]

SLICE_NS = 500_000_000
NO_TIME = -(2**63)
# True time was `start_time_ns` before the append and `append_time_ns` after it. Both are 0 unless
# flush() has confirmed the event.
APPEND_TYPE = np.dtype(
    [
        ("event_id", "<u8"),
        ("time_ns", "<i8"),
        ("start_time_ns", "<i8"),
        ("append_time_ns", "<i8"),
        ("route_compensated", "?"),  # As the clock was after the event's batch.
    ]
)
# An event identifier is the source's index, the writer's serial number and a sequence number.
SOURCE_SHIFT, WRITER_SHIFT = 48, 32

ZSTD = ctypes.CDLL("libzstd.so.1")
ZSTD.ZSTD_decompress.argtypes = [ctypes.c_char_p, ctypes.c_size_t] * 2


class Manifest(NamedTuple):
    data_id: int
    data_size: int
    data_checksum: int
    event_count: int
    # Each source's coverage, and each file's byte count and end offset. None may ever decrease.
    progress: dict[tuple[object, ...], tuple[int, ...]]
    lower_layers: list[tuple[int, ...]]  # The identifier, size and checksum of each.

    def includes_progress(self, other: "Manifest") -> bool:
        return all(self.progress.get(name, ()) >= old for name, old in other.progress.items())


@dataclasses.dataclass
class Revision:
    description: dict[str, Any]
    events: Array  # The field `source` is an index into Record.sources.


@dataclasses.dataclass
class ReaderRun:
    name: str
    from_ns: int
    accepted_states: tuple[str, ...]
    is_running: bool = True
    loaded_size: int = 0  # Of its file of records.
    revisions: list[Revision] = dataclasses.field(default_factory=list)


@dataclasses.dataclass
class Record:
    sources: list[str]
    start_ns: int
    end_ns: int = 0
    appends: Array = dataclasses.field(default_factory=lambda: np.zeros(0, APPEND_TYPE))
    # The batch merge of all files that were ever written, and the events that it has of lost disks.
    batch_events: Array = dataclasses.field(default_factory=lambda: np.zeros(0))
    lost_ids: Array = dataclasses.field(default_factory=lambda: np.zeros(0, "<u8"))
    # The events that were appended too shortly before a power loss to be durable.
    unsynced_ids: list[int] = dataclasses.field(default_factory=list)
    lost_host: str = ""
    disk_loss_ns: int = 0  # When that host's new index existed.
    readers: list[ReaderRun] = dataclasses.field(default_factory=list)
    # For each disk and slice, its manifests in order. None means that its data was missing.
    manifests: dict[tuple[str, int], list[Manifest | None]] = dataclasses.field(
        default_factory=dict
    )
    # Those of `manifests` that a removal has ended.
    ended_histories: list[tuple[tuple[str, int], list[Manifest | None]]] = dataclasses.field(
        default_factory=list
    )
    # Each manifest that has disappeared, with those that the other disks then had of its slice.
    removals: list[tuple[tuple[str, int], Manifest, list[Manifest]]] = dataclasses.field(
        default_factory=list
    )
    absent_listed_files: list[str] = dataclasses.field(default_factory=list)
    max_memory_mib: float = 0
    unexpected_exits: list[str] = dataclasses.field(default_factory=list)

    @functools.cached_property
    def passed_checks(self) -> set[object]:
        """Keys of the checks that need no repetition. A copy of the record starts without any."""
        return set()

    @functools.cached_property
    def appended_ids(self) -> Array:
        """A search in the field itself would copy it each time."""
        return self.appends["event_id"].copy()


def decode_manifest(data: bytes) -> Manifest:
    """Follows docs/reference/stream-directory.md."""
    buffer = ctypes.create_string_buffer(1 << 17)
    size = ZSTD.ZSTD_decompress(buffer, len(buffer), data[16:], len(data) - 16)
    fields = buffer.raw[:size]
    if size < 0 or data[:16] != b"\x89CURLEWM" + struct.pack("<II", 2, zlib.crc32(fields)):
        raise ValueError("invalid manifest")
    stream = io.BytesIO(fields)

    def read_fields(layout: str) -> tuple[Any, ...]:
        return struct.unpack("<" + layout, stream.read(struct.calcsize("<" + layout)))

    def read_string() -> bytes:
        return stream.read(*read_fields("I"))

    manifest = Manifest(*read_fields("24xQQIQ40x"), {}, [])  # type: ignore[call-arg]
    for _ in range(*read_fields("I")):
        name = read_string()
        manifest.progress[name,] = read_fields("B16x")
        for _ in range(*read_fields("I")):
            file_id = read_fields("QQ")
            read_string()
            manifest.progress[name, file_id] = read_fields("8xQQ8x")[::-1]
            stream.read(16 * read_fields("I")[0] + 32)  # The skipped ranges, offsets and listing.
        for _ in range(*read_fields("I")):
            read_string()
        read_fields("QBqQqBq")
    manifest.lower_layers.extend(read_fields("QQI48x") for _ in range(*read_fields("I")))
    return manifest


def renumber_sources(events: Array, names: list[str], sources: list[str]) -> Array:
    indexes = np.array([sources.index(name) for name in names], "<u4")
    events["source"] = indexes[events["source"]]
    return events


def load_new_revisions(run: ReaderRun, log_path: Path, sources: list[str]) -> None:
    lines = log_path.read_text().split("\n")[:-1] if log_path.exists() else []
    if new_lines := lines[len(run.revisions) :]:
        with log_path.with_suffix(".npy").open("rb") as data:
            data.seek(run.loaded_size)
            run.revisions += [
                Revision(description, renumber_sources(np.load(data), names, sources))
                for description, names in map(json.loads, new_lines)
            ]
            run.loaded_size = data.tell()
