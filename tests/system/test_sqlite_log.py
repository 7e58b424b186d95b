"""After a failed fsync, SQLite's pages may be only in the page cache until they are rewritten."""

import contextlib
import os
import re
import signal
import sqlite3
import sys
from pathlib import Path

import pytest
from namespaces import requires_mount_namespace
from programs import run_program
from recorded_runs import SYNTHETIC_BENCH, record_run, start_recording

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
