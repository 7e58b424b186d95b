"""Follows the live stream through `curlewctl follow`, which does all the decoding."""

from __future__ import annotations

import dataclasses
import io
import json
import os
import subprocess
from collections.abc import Generator, Iterable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    import numpy

PathArgument = str | os.PathLike[str]

MAX_BATCH_SIZE = 4 << 20


class StreamError(Exception):
    """`curlewctl follow` has failed. It has printed the cause to standard error."""


@dataclasses.dataclass(frozen=True)
class StreamSlice:
    """One revision of one slice. The counts are those of the whole slice."""

    from_ns: int
    to_ns: int
    revision: int
    replaces_earlier: bool
    state: str
    event_count: int
    uncertain_count: int
    unsynchronized_count: int
    estimated_count: int
    certain_separation_ns: int
    missing_sources: list[str]
    gap_sources: list[str]
    unfinished_files: list[str]


@dataclasses.dataclass(frozen=True)
class StreamBatch:
    """Consecutive events of `slice`. A revision's last batch has `is_last`, and may be empty.

    `records` has the fields of the npy output of `curlewctl merge`. Its field `source` is an index
    into `sources`, which only grows.
    """

    records: numpy.ndarray[Any, Any]
    slice: StreamSlice
    is_last: bool
    sources: list[str]


def find_curlewctl() -> str:
    """Returns the program of this checkout, or else the one in PATH."""
    path = Path(__file__).resolve().parents[2] / "build/bin/curlewctl"
    return str(path) if path.exists() else "curlewctl"


def read_frame_size(stream: io.BufferedReader) -> int:
    if len(data := stream.read(4)) < 4:
        raise EOFError
    return int.from_bytes(data, "little")


def read_batches(stream: io.BufferedReader) -> Iterator[StreamBatch]:
    """Parses the format `frames`. Raises EOFError if it ends anywhere but between two slices."""
    import numpy  # The rest of the package needs only the standard library.

    npy_format: Any = numpy.lib.format  # It has no annotations.
    try:
        npy_format.read_magic(stream)
        _, _, record_type = npy_format.read_array_header_1_0(stream)
    except ValueError as error:
        raise EOFError from error
    sources: list[str] = []
    for line in stream:
        if not line.endswith(b"\n"):
            raise EOFError
        fields = json.loads(line)
        sources += fields["new_sources"]
        stream_slice = StreamSlice(*(fields[key.name] for key in dataclasses.fields(StreamSlice)))
        frame_size = read_frame_size(stream)
        is_last = False
        while not is_last:
            buffer = numpy.empty(max(frame_size, MAX_BATCH_SIZE), numpy.uint8)
            size = 0
            while 0 < frame_size <= len(buffer) - size:
                if stream.readinto(buffer.data[size : size + frame_size]) != frame_size:
                    raise EOFError
                size += frame_size
                frame_size = read_frame_size(stream)
            is_last = frame_size == 0
            # A small batch must not keep the whole buffer alive.
            data = buffer[:size].copy() if size < len(buffer) // 2 else buffer[:size]
            yield StreamBatch(data.view(record_type), stream_slice, is_last, sources)


def follow_stream(
    mergers: PathArgument | Iterable[PathArgument],
    *,
    from_ns: int | None = None,
    to_ns: int | None = None,
    sealed: bool = False,
    accept_gaps: bool = False,
    wide: bool = False,
    ca_file: PathArgument | None = None,
    cert_file: PathArgument | None = None,
    key_file: PathArgument | None = None,
    password_file: PathArgument | None = None,
    token_file: PathArgument | None = None,
    curlewctl: PathArgument | None = None,
) -> Generator[StreamBatch, None, None]:
    """Yields the stream's events in order, from the URLs or paths of the mergers' directories.

    It waits until each slice is complete, unless `sealed` is true. A slice that gains events or
    becomes complete is yielded again as a whole, with `replaces_earlier`. The other arguments are
    the options of `curlewctl follow`. Needs NumPy. Raises StreamError if the command fails.
    """
    locations = [mergers] if isinstance(mergers, str | os.PathLike) else mergers
    paths = [
        *(("merger", location) for location in locations),
        ("ca-file", ca_file),
        ("cert-file", cert_file),
        ("key-file", key_file),
        ("password-file", password_file),
        ("token-file", token_file),
    ]
    times = [("from", from_ns), ("to", to_ns)]
    flags = [("sealed", sealed), ("accept-gaps", accept_gaps), ("wide", wide)]
    command = [
        os.fspath(curlewctl or find_curlewctl()),
        *("follow", "--format=frames"),
        *(f"--{name}={os.fspath(path)}" for name, path in paths if path is not None),
        *(f"--{name}={time_ns}" for name, time_ns in times if time_ns is not None),
        *(f"--{name}" for name, is_set in flags if is_set),
    ]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as process:
        assert isinstance(process.stdout, io.BufferedReader)
        try:
            try:
                yield from read_batches(process.stdout)
                is_truncated = False
            except EOFError:
                is_truncated = True
            if process.wait() != 0 or is_truncated:
                raise StreamError(f"curlewctl follow exited with code {process.returncode}")
        finally:
            process.kill()
