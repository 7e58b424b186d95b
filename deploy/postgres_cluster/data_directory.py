"""Reads the term of a PostgreSQL data directory, and replaces one atomically.

A term is a generation and a timeline. It has one primary, which starts with every acknowledged
commit, and each data directory of the term is a prefix of that primary's log. Of two directories,
the one with the greater position therefore has every acknowledged commit that the other has.
"""

import os
import re
import shutil
import subprocess
import zlib
from pathlib import Path

from .node import Node, build_privilege_command, synchronize_directory

GENERATION_FILE_NAME = "curlew-generation"
# The node was started with --bootstrap and has had no data since, so its disk is not a lost one.
BOOTSTRAP_FILE_NAME = "bootstrap"
# A page or the generation of the data directory that contains this file has failed its checksum.
DAMAGE_FILE_NAME = "curlew-damaged"
# This file names one that stopped a copy. The disk is faulty for as long as that one is unreadable.
UNREADABLE_FILE_NAME = "curlew-unreadable"
# No copy was shown to have the batches of the data directory that contains this file.
UNCOMPARED_FILE_NAME = "curlew-uncompared"
# A temporary duplicate of a data directory has this suffix.
SCRATCH_SUFFIX = ".scratch"
SEGMENT_PATTERN = "[0-9A-F]" * 24
TIMELINE_DIGIT_COUNT = 8
READ_ERROR_PATTERN = "Permission denied|Input/output error"


def encode_number(number: int) -> bytes:
    return b"%d %08x\n" % (number, zlib.crc32(b"%d" % number))


def read_number(path: Path) -> int:
    """Returns 0 if the file is missing or fails its checksum."""
    try:
        contents = path.read_bytes()
        number = int(contents.partition(b" ")[0])
    except (FileNotFoundError, ValueError):
        return 0
    return number if contents == encode_number(number) else 0


def read_generation(directory: Path) -> int:
    """Generations start at 1, so data with a damaged file is older than that of any primary."""
    return read_number(directory / GENERATION_FILE_NAME)


def write_generation(node: Node, directory: Path, generation: int) -> None:
    node.write_private_file(directory / GENERATION_FILE_NAME, encode_number(generation))


def has_data(data_directory: Path) -> bool:
    return (data_directory / "global" / "pg_control").exists()


def is_unreadable(path: Path) -> bool:
    """Reads the file or the directory as the node's user. No other error counts."""
    command = [*build_privilege_command(), "env", "LC_ALL=C", "cat", str(path)]
    result = subprocess.run(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, check=False)
    return bool(re.search(READ_ERROR_PATTERN, result.stderr.decode(errors="replace")))


def read_term(data_directory: Path) -> list[int]:
    """Returns the generation and the timeline, or [] without data."""
    if not has_data(data_directory):
        return []
    log_directory = data_directory / "pg_wal"
    prefixes = {path.name[:TIMELINE_DIGIT_COUNT] for path in log_directory.glob(SEGMENT_PATTERN)}
    # A promotion creates a segment and then the history file. A standby can have a history file
    # of a timeline that it does not follow.
    timelines = [int(text, 16) for text in prefixes if (log_directory / f"{text}.history").exists()]
    return [read_generation(data_directory), max(timelines, default=1)]


def format_term(data_directory: Path) -> str:
    return ".".join(map(str, read_term(data_directory)))


def parse_lsn(text: str) -> int:
    high_digits, low_digits = text.split("/")
    return int(high_digits, 16) << 32 | int(low_digits, 16)


def prepare_replacement(data_directory: Path) -> Path:
    """Returns the path at which to create the next data directory."""
    resume_replacement(data_directory)
    for suffix in (".copy", SCRATCH_SUFFIX):
        shutil.rmtree(data_directory.with_suffix(suffix), ignore_errors=True)
    previous_directory = data_directory.with_suffix(".failed")
    if not (previous_directory / UNCOMPARED_FILE_NAME).exists():
        shutil.rmtree(previous_directory, ignore_errors=True)
    if previous_directory.exists():  # It may also hold files of another user.
        kept_directory = data_directory.with_suffix(f".kept-{os.urandom(8).hex()}")
        rename_durably(previous_directory, kept_directory)
    return data_directory.with_suffix(".copy")


def commit_replacement(data_directory: Path) -> None:
    """The directory of `prepare_replacement` must be complete and durable."""
    rename_durably(data_directory.with_suffix(".copy"), data_directory.with_suffix(".new"))
    resume_replacement(data_directory)


def resume_replacement(data_directory: Path) -> None:
    """Completes a `commit_replacement` that was interrupted, if any."""
    if data_directory.with_suffix(".new").exists():
        (data_directory.parent / BOOTSTRAP_FILE_NAME).unlink(missing_ok=True)
        if data_directory.exists():
            rename_durably(data_directory, data_directory.with_suffix(".failed"))
        rename_durably(data_directory.with_suffix(".new"), data_directory)


def rename_durably(source: Path, target: Path) -> None:
    os.rename(source, target)
    synchronize_directory(target.parent)
