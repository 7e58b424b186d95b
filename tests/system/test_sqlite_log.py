"""After a failed fsync, SQLite's pages may be only in the page cache until they are rewritten."""

import contextlib
import re
import sqlite3
import sys
from pathlib import Path

import pytest
from postgres_cluster.row_archive import open_archive
from programs import SOURCE_DIRECTORY, run_program
from recorded_runs import SYNTHETIC_BENCH, start_recording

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
WRITE_ARCHIVE = f"""
import pathlib, sys
sys.path.append("{SOURCE_DIRECTORY}/deploy")
from postgres_cluster.row_archive import open_archive
with open_archive(pathlib.Path(), 1) as archive:
    archive.add_row(b'{{"version": 2}}')
    archive.save_changes()
"""
WRITER_COMMANDS = {
    "curlew-results.db": (SYNTHETIC_BENCH, "--run-id", "run"),
    "curlew-outbox-run-0.db": (SYNTHETIC_BENCH, "--run-id", "run", "--outbox-dir", "."),
    "archive-1.db": (sys.executable, "-Bc", WRITE_ARCHIVE),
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


def test_archive_has_no_partial_checkpoint(tmp_path: Path) -> None:
    with open_archive(tmp_path, 1) as archive, open_archive(tmp_path, 1) as reader:
        initial_size = archive.path.stat().st_size
        reader.database.executescript(BEGIN_READ)
        archive.database.executescript(FILL_LOG)
        assert archive.path.stat().st_size == initial_size
