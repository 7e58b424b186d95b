"""Reads how far a stopped PostgreSQL would replay its log.

A damaged record ends the replay, so a damaged log has the position of an old one.
"""

import collections
import contextlib
import re
import shutil
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

from .data_directory import (
    SEGMENT_PATTERN,
    TIMELINE_DIGIT_COUNT,
    encode_number,
    has_data,
    parse_lsn,
    read_number,
    read_term,
)
from .node import POSTGRESQL_PROGRAMS, ClusterError, Node, assign_owner, synchronize_directory

# The LSN with which the generation's first primary won. A shorter log is not of that generation.
FOUNDING_LSN_FILE_NAME = "curlew-founding-lsn"
LSN_PATTERN = "[0-9A-F]+/[0-9A-F]+"
# The segment size in the header of a segment's first page.
SEGMENT_HEADER = struct.Struct("=32xI")
# pg_waldump's messages for the end of the valid records. Any other one says nothing about the log.
END_OF_LOG_PATTERN = "error in WAL record at|could not find (a valid record|any WAL file|file)"


def read_control_data(node: Node) -> dict[str, str]:
    """Returns the fields of pg_controldata, or {} if pg_control is missing or damaged."""
    if not has_data(node.data_directory):
        return {}
    result = node.run_tool(f"{POSTGRESQL_PROGRAMS}/pg_controldata", node.data_directory)
    if result.returncode != 0 and not re.search(r"read \d+ of \d+", result.stderr):
        raise ClusterError(f"pg_controldata ended with status {result.returncode}: {result.stderr}")
    if result.returncode != 0 or "WARNING" in result.stdout:
        return {}
    return dict(re.findall(r"^(.+?): +(.*)$", result.stdout, re.MULTILINE))


def read_optional_text(path: Path) -> str:
    return path.read_text(errors="replace") if path.exists() else ""


def write_founding_lsn(node: Node, lsn: int) -> None:
    node.write_private_file(node.data_directory / FOUNDING_LSN_FILE_NAME, encode_number(lsn))


def read_timeline_starts(log_directory: Path, timeline: int) -> dict[int, int]:
    """Returns the first LSN of `timeline` and of each of its ancestors, oldest first."""
    history = read_optional_text(log_directory / f"{timeline:08X}.history")
    switches = re.findall(rf"^(\d+)\t({LSN_PATTERN})", history, re.MULTILINE)
    timelines = [*(int(parent) for parent, _ in switches), timeline]
    return dict(zip(timelines, [0, *(parse_lsn(lsn) for _, lsn in switches)], strict=True))


def has_header(path: Path, segment_size: int) -> bool:
    if path.stat().st_size != segment_size:
        return False
    with path.open("rb") as file:
        return SEGMENT_HEADER.unpack(file.read(SEGMENT_HEADER.size)) == (segment_size,)


def parse_segment_start(path: Path, segment_size: int) -> int:
    _, high_digits, index_digits, *_ = re.findall(".{8}", path.name)
    return (int(high_digits, 16) << 32) + int(index_digits, 16) * segment_size


def select_segments(
    log_directory: Path, timeline_starts: dict[int, int], segment_size: int
) -> dict[str, Path]:
    """Returns the file that recovery reads for each segment, by its name without the timeline."""
    segments = {}
    for path in sorted(log_directory.glob(SEGMENT_PATTERN)):
        timeline = int(path.name[:TIMELINE_DIGIT_COUNT], 16)
        end_lsn = parse_segment_start(path, segment_size) + segment_size
        if timeline_starts.get(timeline, end_lsn) < end_lsn:
            segments[path.name[TIMELINE_DIGIT_COUNT:]] = path
    # pg_waldump takes the segment size from any one file, and a preallocated one has only zeros.
    return {name: path for name, path in segments.items() if has_header(path, segment_size)}


@contextlib.contextmanager
def link_segments(parent_directory: Path, segments: dict[str, Path]) -> Iterator[Path]:
    """pg_waldump follows no change of timeline, so it gets all segments under the names of one."""
    directory = parent_directory / "segment-links"
    shutil.rmtree(directory, ignore_errors=True)  # A killed process may have left it.
    directory.mkdir()
    try:
        assign_owner(directory)
        for suffix, path in segments.items():
            (directory / f"00000001{suffix}").symlink_to(path)
        yield directory
    finally:
        shutil.rmtree(directory)


def find_last_record(node: Node, segments: dict[str, Path], start_lsn_text: str) -> int:
    """Returns the LSN of the last record in the valid sequence from `start_lsn_text`, or 0."""
    for path in segments.values():
        synchronize_directory(path)  # A power loss must not shorten the log that was offered.
    with link_segments(node.directory, segments) as directory:
        command = node.build_command(
            f"{POSTGRESQL_PROGRAMS}/pg_waldump", f"--path={directory}", f"--start={start_lsn_text}"
        )
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, errors="replace"
        ) as process:
            pattern = re.compile(f", lsn: ({LSN_PATTERN}), prev ")
            matches = collections.deque(filter(None, map(pattern.search, process.stdout or ())), 1)
            message = "".join(process.stderr or ())
    if process.returncode != 0 and not re.search(END_OF_LOG_PATTERN, message):
        raise ClusterError(f"pg_waldump ended with status {process.returncode}: {message}")
    return parse_lsn(matches[0][1]) if matches else 0


def read_log_position(node: Node, control_data: dict[str, str]) -> list[int]:
    """Returns the term and the LSN of the last record, or [] if the data cannot be recovered."""
    if not control_data:
        return []
    generation, timeline = read_term(node.data_directory)
    log_directory = node.data_directory / "pg_wal"
    timeline_starts = read_timeline_starts(log_directory, timeline)
    if list(timeline_starts) != sorted(timeline_starts):
        return []  # The history file has no checksum, and PostgreSQL refuses this one.
    segment_size = int(control_data["Bytes per WAL segment"])
    # A copy that has never started is recovered from the checkpoint in its label.
    label = read_optional_text(node.data_directory / "backup_label")
    label_match = re.match(f"START WAL LOCATION: ({LSN_PATTERN})", label)
    lsn = find_last_record(
        node,
        select_segments(log_directory, timeline_starts, segment_size),
        label_match[1] if label_match else control_data["Latest checkpoint's REDO location"],
    )
    founding_lsn = read_number(node.data_directory / FOUNDING_LSN_FILE_NAME)
    if lsn < max(founding_lsn, parse_lsn(control_data["Latest checkpoint location"])):
        return []
    # A log that ends before its promotion may lack commits of the previous timeline.
    return [generation, max(key for key, start in timeline_starts.items() if start <= lsn), lsn]
