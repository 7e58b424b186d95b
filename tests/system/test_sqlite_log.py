"""A write-ahead log is used only if it is durable, whole, and that of its file."""

import contextlib
import os
import re
import signal
import sqlite3
import sys
from pathlib import Path

import pytest
from namespaces import requires_mount_namespace
from programs import build_command, run_program
from recorded_runs import SYNTHETIC_BENCH, record_run, run_bench, show_run, start_recording

BEGIN_READ = "BEGIN; SELECT count(*) FROM sqlite_master"
# Exceeds the 1000 frames that start a checkpoint.
FILL_LOG = "CREATE TABLE filler AS SELECT zeroblob(5000000)"
LEAVE_LOG = """
import os, sqlite3, sys
database = sqlite3.connect(sys.argv[1])
database.executescript("PRAGMA synchronous = OFF; PRAGMA journal_mode = WAL")
for version in range(300):
    database.execute(f"PRAGMA user_version = {version}")
os._exit(0)
"""
LEAVE_LARGE_TRANSACTION = """
import os, sqlite3, sys
database = sqlite3.connect(sys.argv[1])
database.execute("CREATE TABLE filler AS SELECT zeroblob(1000000)")
os._exit(0)
"""
FRAME_SIZE = 24 + 4096
WRITER_COMMANDS = {
    "curlew-results.db": (SYNTHETIC_BENCH, "--run-id", "run"),
    "curlew-outbox-run-0.db": (SYNTHETIC_BENCH, "--run-id", "run", "--outbox-dir", "."),
}


@pytest.mark.parametrize("has_reader", [False, True])
@pytest.mark.parametrize("name", WRITER_COMMANDS)
def test_recovered_log_is_rewritten_before_its_first_sync(
    tmp_path: Path, name: str, has_reader: bool
) -> None:
    log_path, trace_path = tmp_path / f"{name}-wal", tmp_path / "trace"
    run_program(sys.executable, "-c", LEAVE_LOG, tmp_path / name).check_returncode()
    log_size = log_path.stat().st_size
    with contextlib.closing(sqlite3.connect(tmp_path / name)) as reader:
        if has_reader:
            reader.executescript(BEGIN_READ)
        tracer = ("/usr/bin/strace", "-fz", "-o", trace_path, "-P", log_path)
        result = run_program(*tracer, *WRITER_COMMANDS[name], cwd=tmp_path, input="\n" * 60)
        assert result.returncode == 0, result.stderr
        assert reader.execute("PRAGMA user_version").fetchall() == [(299,)]
    earlier_calls, _ = trace_path.read_text().split("sync(", 1)
    sizes = re.findall(r"write(?:64)?\(.* = (\d+)$", earlier_calls, re.MULTILINE)
    assert sum(map(int, sizes)) >= log_size


STORE_COMMANDS = [
    ("curlew-bench", "results", "list"),
    ("curlew-bench", "results", "repair"),
    ("curlew-bench", "results", "deliver", "curlew-results.db", "--results=backup.db"),
    (SYNTHETIC_BENCH, "--run-id", "later"),
]


def check_commands_fail_and_change_nothing(directory: Path, expected_message: str) -> None:
    paths = [directory / "curlew-results.db", directory / "curlew-results.db-wal"]
    contents = [path.read_bytes() for path in paths]
    for command in STORE_COMMANDS:
        result = run_program(*command, cwd=directory, input="\n" * 60)
        assert [path.read_bytes() for path in paths] == contents, command
        assert result.returncode != 0 and expected_message in result.stderr, result.stderr


@pytest.mark.parametrize("is_store_new", [False, True])
@pytest.mark.parametrize("is_bench_running", [False, True])
def test_log_of_a_replaced_file_is_never_copied_into_the_new_one(
    tmp_path: Path, is_bench_running: bool, is_store_new: bool
) -> None:
    """The log of a new store has every page, so that the structure seems intact."""
    scores = [record_run(tmp_path, f"old{index}", "--results=restored.db") for index in range(3)]
    if not is_store_new:
        record_run(tmp_path, "earlier")
    path, contents = tmp_path / "curlew-results.db", (tmp_path / "restored.db").read_bytes()
    with start_recording(tmp_path, "run") as recording:
        recording.submit_batches(5)
        recording.wait_for_acknowledgements()
        if not is_bench_running:
            recording.kill_bench()
        (tmp_path / "restored.db").replace(path)
        if is_bench_running:
            recording.submit_batches(1)
            recording.wait_for_log_text("replaced while it was open")
        check_commands_fail_and_change_nothing(tmp_path, "the log of a replaced file")
        recording.kill_bench()
    assert path.read_bytes() == contents
    for suffix in ("-wal", "-shm"):
        Path(f"{path}{suffix}").unlink()
    assert [show_run(tmp_path, f"old{index}") for index in range(3)] == scores


def leave_log(directory: Path) -> Path:
    record_run(directory, "earlier")
    with start_recording(directory, "run") as recording:
        recording.submit_batches(10)
        recording.wait_for_acknowledgements()
        recording.kill_bench()
    return directory / "curlew-results.db-wal"


def flip_bit(path: Path, offset: int) -> None:
    contents = bytearray(path.read_bytes())
    contents[offset] ^= 1
    with path.open("r+b") as file:
        file.write(contents)


@pytest.mark.parametrize("offset", [0, 9, 17, 32 + 5, 32 + 9, 32 + 17, 200, 30_000])
@pytest.mark.parametrize("has_index", [False, True])
def test_damage_before_later_commits_of_the_log_is_reported(
    tmp_path: Path, offset: int, has_index: bool
) -> None:
    flip_bit(leave_log(tmp_path), offset)
    if not has_index:
        (tmp_path / "curlew-results.db-shm").unlink()
    message = "the file is damaged" if has_index else "commits follow the bad frame"
    check_commands_fail_and_change_nothing(tmp_path, message)


@pytest.mark.parametrize("frame_index", [-1, -2])
def test_torn_last_transaction_is_no_damage(tmp_path: Path, frame_index: int) -> None:
    log_path = leave_log(tmp_path)
    flip_bit(log_path, frame_index * FRAME_SIZE + 100)
    (tmp_path / "curlew-results.db-shm").unlink()  # It would not count a torn transaction.
    run_bench(tmp_path, "results", "repair")
    assert not log_path.exists()


def test_torn_frame_header_is_no_commit(tmp_path: Path) -> None:
    path = tmp_path / "curlew-results.db"
    record_run(tmp_path, "earlier")
    run_program(sys.executable, "-c", LEAVE_LARGE_TRANSACTION, path).check_returncode()
    offset = next(o for o in range(32, 10**6, FRAME_SIZE) if 8 <= -o % 512 <= 16)
    flip_bit(Path(f"{path}-wal"), offset + 7)
    Path(f"{path}-shm").unlink()
    record_run(tmp_path, "later")


def test_damage_in_the_last_commit_is_reported_after_a_kill(tmp_path: Path) -> None:
    flip_bit(leave_log(tmp_path), -100)
    check_commands_fail_and_change_nothing(tmp_path, "valid frames")


def test_closing_reader_holds_no_exclusive_lock_during_its_check(tmp_path: Path) -> None:
    with contextlib.closing(sqlite3.connect(tmp_path / "curlew-results.db")) as database:
        database.execute(FILL_LOG)
    leave_log(tmp_path)
    tracer = ("/usr/bin/strace", "-f", "-o", "trace", "-P", "curlew-results.db")
    command = build_command("curlew-bench", "results", "show", "earlier")
    assert run_program(*tracer, *command, cwd=tmp_path).returncode == 0
    is_locked, read_counts = False, [0, 0]
    for line in (tmp_path / "trace").read_text().splitlines():
        if "l_start=1073741826" in line or "l_start=0, l_len=0" in line:
            is_locked = "F_WRLCK" in line
        read_counts[is_locked] += "pread64(" in line
    assert read_counts[False] > 1000 > read_counts[True]


def test_nothing_is_committed_behind_a_frame_that_only_the_index_has(tmp_path: Path) -> None:
    """The last frame's pages have left the cache after a failed fsync."""
    log_path = leave_log(tmp_path)
    with contextlib.closing(sqlite3.connect(tmp_path / "curlew-results.db")) as reader:
        reader.executescript(BEGIN_READ)
        flip_bit(log_path, -4096 - 1)
        with start_recording(tmp_path, "later") as recording:
            recording.wait_for_log_text("valid frames")
            assert not recording.get_acknowledgements()


def test_store_checkpoints_the_whole_log_or_nothing(tmp_path: Path) -> None:
    path = tmp_path / "curlew-results.db"
    with start_recording(tmp_path, "run") as recording:
        recording.wait_for_acknowledgements()
        initial_size = path.stat().st_size
        with contextlib.closing(sqlite3.connect(path)) as reader:
            reader.executescript(f"PRAGMA wal_autocheckpoint = 0; {FILL_LOG}; {BEGIN_READ}")
            recording.submit_batches(2)
            recording.wait_for_acknowledgements()
            assert path.stat().st_size == initial_size
        recording.submit_batches(1)
        recording.wait_for_acknowledgements()
        assert path.stat().st_size > initial_size


def test_log_shrinks_after_a_long_read(tmp_path: Path) -> None:
    record_run(tmp_path, "earlier")
    log_path = tmp_path / "curlew-results.db-wal"
    with contextlib.closing(
        sqlite3.connect(tmp_path / "curlew-results.db", isolation_level=None)
    ) as connection:
        # One large transaction grows the log as many commits during a long read do.
        connection.executescript(
            "PRAGMA wal_autocheckpoint = 0; CREATE TABLE filler AS SELECT randomblob(30000000)"
        )
        assert log_path.stat().st_size > 30e6
        record_run(tmp_path, "later")
        assert log_path.stat().st_size <= 8 << 20


@requires_mount_namespace
@pytest.mark.skipif(not os.path.exists("/dev/loop-control"), reason="there is no loop device")
def test_nearly_full_disk_with_small_blocks_raises_no_sigbus(tmp_path: Path) -> None:
    record_run(tmp_path, "earlier")
    script = """
        mkdir disk; truncate -s 16m image; mkfs.ext4 -q -m 0 -b 1024 image; mount -o loop image disk
        cd disk
        for free_kib in $(seq 8 8 56); do
          rm -f curlew* filler; cp ../curlew-results.db .
          for attempt in 1 2; do cat /dev/zero >>filler || sync -f .; done
          truncate -s -${free_kib}K filler; sync -f .
          seq 60 | timeout 1 "$0" >/dev/null && echo 0 || echo $?
        done"""
    command = ("/usr/bin/unshare", "--mount", "bash", "-ec", script, SYNTHETIC_BENCH)
    result = run_program(*command, cwd=tmp_path)
    exit_codes = list(map(int, result.stdout.split()))
    assert len(exit_codes) == 7, result.stderr
    assert 128 + signal.SIGBUS not in exit_codes
