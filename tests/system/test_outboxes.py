"""Outboxes, `results deliver`, and the backup and restore of a SQLite store."""

import contextlib
import json
import os
import shlex
import shutil
import signal
import socket
import sqlite3
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from namespaces import requires_mount_namespace, wrap_in_mounts
from programs import SOURCE_DIRECTORY, build_command, run_program, start_program, wait_until
from recorded_runs import (
    BatchRow,
    parse_acknowledgements,
    read_sqlite_batches,
    record_run,
    run_bench,
    start_recording,
)

SIMULATE = ("simulate", SOURCE_DIRECTORY / "scenarios" / "cold-start.toml", "--hosts", 3)


@contextlib.contextmanager
def execute_sql(path: Path, statement: str) -> Iterator[None]:
    """A transaction that `statement` begins stays open until the context exits."""
    with contextlib.closing(sqlite3.connect(path, isolation_level=None, timeout=60)) as database:
        database.execute(statement)
        yield


def query_rows(path: Path, statement: str) -> list[Any]:
    with contextlib.closing(sqlite3.connect(path)) as database:
        return database.execute(statement).fetchall()


def read_contents(path: Path) -> set[Any]:
    columns = "run_id, shard, sequence, is_last, checksum, payload"
    return set(query_rows(path, f"SELECT {columns} FROM curlew_batches NOT INDEXED"))


def has_last_batch(path: Path) -> bool:
    with (
        contextlib.closing(sqlite3.connect(path, timeout=60)) as database,
        contextlib.suppress(sqlite3.OperationalError),  # The table may not exist yet.
    ):
        return any(database.execute("SELECT 1 FROM curlew_batches WHERE is_last = 1"))
    return False


def record_store(directory: Path, run_id: str, name: str) -> set[BatchRow]:
    record_run(directory, run_id, "--results", name)
    return read_sqlite_batches(directory / name)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_run_that_ends_in_its_wait_for_a_locked_store_is_delivered(
    tmp_path: Path, signal_number: int
) -> None:
    record_run(tmp_path, "earlier")
    with (
        execute_sql(tmp_path / "curlew-results.db", "BEGIN IMMEDIATE"),
        start_program("curlew-bench", *SIMULATE, cwd=tmp_path) as bench,
    ):
        wait_until(
            lambda: any(map(has_last_batch, tmp_path.glob("curlew-outbox-*.db"))), "the outbox"
        )
        bench.send_signal(signal_number)
        assert bench.wait(timeout=60) == -signal_number
    run_bench(tmp_path, "results", "deliver", *tmp_path.glob("curlew-outbox-*.db"))
    assert "cold-start" in run_bench(tmp_path, "results", "show")


def test_empty_outbox_is_no_error(tmp_path: Path) -> None:
    batches = record_store(tmp_path, "run", "later.db")
    (tmp_path / "empty.db").touch()
    run_bench(tmp_path, "results", "deliver", "empty.db", "later.db")
    assert read_sqlite_batches(tmp_path / "curlew-results.db") == batches


def test_bad_files_and_batches_are_named_and_the_rest_is_delivered(tmp_path: Path) -> None:
    expected_batches = record_store(tmp_path, "reused", "curlew-results.db")
    source_batches = record_store(tmp_path, "reused", "source.db")
    with execute_sql(
        tmp_path / "curlew-results.db", "DELETE FROM curlew_batches WHERE sequence > 9"
    ):
        expected_batches = {row for row in expected_batches if int(row[2]) <= 9}
    source_batches |= record_store(tmp_path, "second", "source.db")
    with execute_sql(
        tmp_path / "source.db", "UPDATE curlew_batches SET payload = x'00' WHERE sequence = 3"
    ):
        expected_batches |= {row for row in source_batches if row[2] != "3"}
    expected_batches |= record_store(tmp_path, "third", "last.db")

    names = ("absent.db", "second.log", "source.db", "last.db")
    errors = run_bench(tmp_path, "results", "deliver", *names, exit_code=2)
    assert read_sqlite_batches(tmp_path / "curlew-results.db") == expected_batches
    for text in (
        "absent.db: cannot read",
        "second.log: file is not a database",
        "batch 3 of shard 0 of run reused is damaged",
        "batch 3 of shard 0 of run second is damaged",
    ):
        assert text in errors
    assert "has 2 starts" in run_bench(tmp_path, "results", "show", "reused", exit_code=1)


@pytest.mark.parametrize(
    "damage",
    [
        "payload = x'00'",
        "checksum = checksum + 1",
        "is_last = 1 - is_last",
        "payload = x'00', checksum = 0 WHERE sequence = 1",
        "payload = x'00', checksum = 0 WHERE sequence = 0",
    ],
)
def test_damaged_batches_of_a_backup_are_kept_and_get_intact_copies(
    tmp_path: Path, damage: str
) -> None:
    score = record_run(tmp_path, "run", "--results", "source.db")
    backup_path = tmp_path / "backup.db"
    arguments = ("results", "deliver", "source.db", "--results", backup_path)
    run_bench(tmp_path, *arguments)
    with (
        execute_sql(backup_path, "DELETE FROM curlew_batches WHERE sequence > 2"),
        execute_sql(backup_path, f"UPDATE curlew_batches SET {damage}"),
    ):
        damaged_rows = read_contents(backup_path)
    copy_arguments = ("results", "deliver", backup_path, "--results", "copy.db")
    assert "of run run is damaged" in run_bench(tmp_path, *copy_arguments, exit_code=2)

    run_bench(tmp_path, *arguments)
    source_rows = read_contents(tmp_path / "source.db")
    assert read_contents(backup_path) == damaged_rows | source_rows
    output = run_bench(tmp_path, "results", "show", "--json", "--results", backup_path)
    assert json.loads(output) == score
    run_bench(tmp_path, *copy_arguments)
    assert read_contents(tmp_path / "copy.db") == source_rows


def redirect_index_entry(path: Path) -> None:
    """Points the index entry of batch 2 of the newer run to the row of the older run."""
    statement = "SELECT rowid, start_id FROM curlew_batches WHERE sequence = 2 ORDER BY rowid"
    (old_row_id, _), (new_row_id, start_id) = query_rows(path, statement)
    entry = start_id.encode() + bytes([2, new_row_id])
    damaged_entry = start_id.encode() + bytes([2, old_row_id])
    assert entry in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(entry, damaged_entry))


def share_overflow_page(path: Path) -> None:
    """Links an overflow page to an earlier page with the same contents as its successor."""
    data = bytearray(path.read_bytes())
    statement = (
        "SELECT pageno, (pageno - 1) * pgsize, pgsize FROM dbstat WHERE pagetype = 'overflow'"
    )
    rows = query_rows(path, statement)
    pages = {number: data[offset : offset + size] for number, offset, size in rows}
    offset, earlier_number = next(
        (offset, earlier_number)
        for number, offset, _ in rows
        for earlier_number in pages
        if earlier_number < (next_number := int.from_bytes(pages[number][:4], "big"))
        and pages[earlier_number] == pages[next_number]
    )
    data[offset : offset + 4] = earlier_number.to_bytes(4, "big")
    path.write_bytes(data)


@pytest.mark.parametrize("damage_pointer", [redirect_index_entry, share_overflow_page])
def test_delivery_overwrites_no_batch_through_a_damaged_pointer(
    tmp_path: Path, damage_pointer: Callable[[Path], None]
) -> None:
    backup_path = tmp_path / "backup.db"
    for name in ("old.db", "new.db"):
        scenario_path = SOURCE_DIRECTORY / "scenarios/quiet.toml"
        run_bench(
            tmp_path, "simulate", scenario_path, "--hosts=3", "--threads=1", "--results", name
        )
        run_bench(tmp_path, "results", "deliver", name, "--results", backup_path)
    old_rows = read_contents(tmp_path / "old.db")
    damage_pointer(backup_path)
    assert old_rows <= read_contents(backup_path)
    arguments = ("results", "deliver", "new.db", "--results", backup_path)
    result = run_program("curlew-bench", *arguments, cwd=tmp_path)
    assert old_rows <= read_contents(backup_path)
    assert result.returncode == 2
    assert "deliver to a new store" in result.stderr
    run_bench(tmp_path, "results", "deliver", "new.db", backup_path, exit_code=2)
    expected_rows = old_rows | read_contents(tmp_path / "new.db")
    assert read_contents(tmp_path / "curlew-results.db") == expected_rows


@requires_mount_namespace
@pytest.mark.parametrize("suffixes", [[], ["-wal"], ["-wal", "-shm"]])
def test_read_only_backup_is_delivered(tmp_path: Path, suffixes: list[str]) -> None:
    backup_directory = tmp_path / "back?up #1 %20"
    backup_directory.mkdir()
    with start_recording(tmp_path, "run") as recording:
        recording.submit_batches(5)
        recording.wait_for_acknowledgements()
        if suffixes:
            recording.kill_bench()
        else:
            recording.finish_run()
    for suffix in ("", *suffixes):
        shutil.copy(tmp_path / f"curlew-results.db{suffix}", backup_directory)
    arguments = ("deliver", backup_directory / "curlew-results.db", "--results", "restored.db")
    command = build_command("curlew-bench", "results", *arguments)
    result = run_program(
        *wrap_in_mounts({backup_directory: backup_directory}, command), cwd=tmp_path
    )
    assert result.returncode == 0, result.stderr
    assert read_sqlite_batches(tmp_path / "restored.db") == recording.get_acknowledgements()


@requires_mount_namespace
def test_read_only_delivery_goes_on_after_a_bench_writes(tmp_path: Path) -> None:
    directory, target_path = tmp_path / "source", tmp_path / "backup.db"
    directory.mkdir()
    source_path = directory / "curlew-results.db"
    record_run(directory, "first")
    expected_batches = read_sqlite_batches(source_path)
    record_run(tmp_path, "other", "--results", target_path)
    command = build_command("curlew-bench", "results", "deliver", source_path)
    command = wrap_in_mounts({directory: directory}, [*command, "--results", str(target_path)])
    log_path = tmp_path / "deliver.log"
    with log_path.open("w") as log, contextlib.ExitStack() as lock:
        # The locked target holds the delivery between its first and its second read of a batch.
        lock.enter_context(execute_sql(target_path, "BEGIN IMMEDIATE"))
        with start_program(*command, stderr=log) as process:
            wait_until(lambda: "locked" in log_path.read_text(), "the first attempt to write")
            record_run(directory, "second")
            lock.close()
            assert process.wait(120) == 0, log_path.read_text()
    assert expected_batches <= read_sqlite_batches(target_path)


@requires_mount_namespace
def test_read_only_working_directory_needs_no_outbox_option(tmp_path: Path) -> None:
    directory = tmp_path / "read-only"
    directory.mkdir()
    command = build_command("curlew-bench", *SIMULATE, "--results", tmp_path / "results.db")
    command = ["env", f"--chdir={directory}", *command]
    result = run_program(*wrap_in_mounts({directory: directory}, command))
    assert result.returncode == 0, result.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_reader_without_write_permission_leaves_no_file(tmp_path: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        store_path = Path(name) / "results.db"
        store_path.parent.chmod(0o1777)
        record_run(tmp_path, "run", "--results", store_path)
        store_path.chmod(0o644)
        # The capability gives access to the build directory, and permits no write.
        capability = ("--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search")
        command = build_command("curlew-bench", "results", "show", "--results", store_path)
        result = run_program("/usr/bin/setpriv", "--reuid=nobody", *capability, *command)
        assert result.returncode == 0, result.stderr
        assert list(store_path.parent.iterdir()) == [store_path]


@pytest.mark.parametrize(
    "url",
    [
        "postgresql://user:private-word@host/runs",
        "postgres://host?password=private-word",
        "host=name password=private-word",
    ],
)
def test_misplaced_url_does_not_reveal_its_password(tmp_path: Path, url: str) -> None:
    record_run(tmp_path, "run")
    for arguments in (
        ["results", "deliver", f"mysql://{url}"],
        ["--results", url, "results"],
        ["results", f"--result={url}"],
        ["results", "show", url],
        ["report", url],
    ):
        assert "private-word" not in run_bench(tmp_path, *arguments, exit_code=2)


def test_unreadable_source_url_does_not_reveal_its_password(tmp_path: Path) -> None:
    with socket.socket() as closed_server:
        closed_server.bind(("127.0.0.1", 0))
        url = f"postgresql://user:private-word@127.0.0.1:{closed_server.getsockname()[1]}/runs"
        errors = run_bench(tmp_path, "results", "deliver", url, exit_code=2)
    assert ("Connection refused" in errors, "private-word" in errors) == (True, False)


@pytest.mark.parametrize("page_offset", [4, 4000, 4060])
def test_damaged_index_fails_the_delivery(tmp_path: Path, page_offset: int) -> None:
    run_bench(tmp_path, *SIMULATE)
    path = tmp_path / "curlew-results.db"
    with contextlib.closing(sqlite3.connect(path)) as database:
        (page_number,) = database.execute(
            "SELECT rootpage FROM sqlite_schema WHERE name = 'sqlite_autoindex_curlew_batches_1'"
        ).fetchone()
    contents = bytearray(path.read_bytes())
    contents[(page_number - 1) * 4096 + page_offset] ^= 2
    path.write_bytes(contents)
    arguments = ("results", "deliver", path, "--results", "backup.db")
    assert "not delivered" in run_bench(tmp_path, *arguments, exit_code=2)


def test_intact_batches_are_delivered_despite_a_damaged_index(tmp_path: Path) -> None:
    batches = record_store(tmp_path, "old", "backup.db") | record_store(tmp_path, "new", "new.db")
    path = tmp_path / "backup.db"
    rows, contents = read_contents(path), bytearray(path.read_bytes())
    ((page_number,),) = query_rows(
        path, "SELECT rootpage FROM sqlite_schema WHERE name = 'sqlite_autoindex_curlew_batches_1'"
    )
    contents[(page_number - 1) * 4096] ^= 1
    path.write_bytes(contents)
    if read_contents(path) != rows:
        pytest.fail("the bit flip changed a row of curlew_batches")
    arguments = ("results", "deliver", path, "--results", "new.db")
    result = run_program("curlew-bench", *arguments, cwd=tmp_path)
    assert read_sqlite_batches(tmp_path / "new.db") == batches, result.stderr
    assert "another process" not in result.stderr


def test_intact_batches_of_a_truncated_file_are_delivered(tmp_path: Path) -> None:
    path = tmp_path / "source.db"
    first_batches = record_store(tmp_path, "first", path.name)
    run_bench(tmp_path, *SIMULATE, "--results", path)
    os.truncate(path, path.stat().st_size - 4096)
    arguments = ("results", "deliver", path, "--results", "new.db")
    assert "not delivered" in run_bench(tmp_path, *arguments, exit_code=2)
    assert first_batches < read_sqlite_batches(tmp_path / "new.db")


def test_bench_overwrites_no_batch_through_a_damaged_free_list(tmp_path: Path) -> None:
    run_bench(tmp_path, *SIMULATE)
    path = tmp_path / "curlew-results.db"
    rows = read_contents(path)
    ((used_page,),) = query_rows(path, "SELECT min(pageno) FROM dbstat WHERE pagetype = 'overflow'")
    query_rows(path, "CREATE TABLE removed AS SELECT zeroblob(20000)")
    query_rows(path, "DROP TABLE removed")
    contents = bytearray(path.read_bytes())
    # The header has the first trunk page of the free list at 32, and that page has its leaves at 8.
    offset = (int.from_bytes(contents[32:36], "big") - 1) * 4096 + 8
    contents[offset : offset + 4] = used_page.to_bytes(4, "big")
    path.write_bytes(contents)
    result = run_program("curlew-bench", *SIMULATE, cwd=tmp_path)
    assert read_contents(path) == rows
    assert result.returncode == 2
    assert "the file is damaged" in result.stderr


@pytest.mark.parametrize("name", [b"Curlew_schema", b"burlew_schema"])
def test_changed_case_of_a_table_name_hides_no_batch(tmp_path: Path, name: bytes) -> None:
    batches = record_store(tmp_path, "run", "source.db")
    path = tmp_path / "source.db"
    path.write_bytes(path.read_bytes().replace(b"tablecurlew_schema", b"table" + name))
    run_bench(tmp_path, "results", "deliver", path, "--results", "backup.db")
    assert read_sqlite_batches(tmp_path / "backup.db") == batches


def read_documented_commands(start_comment: str, end_comment: str) -> str:
    """Returns commands of bench/docs/results.md, with the working directory in place of /backup."""
    manual = (SOURCE_DIRECTORY / "bench/docs/results.md").read_text()
    commands = manual[manual.index(start_comment) : manual.index(end_comment)]
    program = shlex.join(build_command("curlew-bench"))
    return commands.replace("/backup/", "").replace("build/bin/curlew-bench", program)


@pytest.mark.parametrize("outbox_count", [0, 2])
def test_documented_restore_requires_a_backup_but_no_outbox(
    tmp_path: Path, outbox_count: int
) -> None:
    script = read_documented_commands("# Restore:", "# Several stores are")
    assert run_program("/bin/bash", "-ec", script, cwd=tmp_path).returncode == 2
    batches = record_store(tmp_path, "backed-up", "results.db")
    for index in range(outbox_count):
        batches |= record_store(tmp_path, f"later{index}", f"curlew-outbox-{index}.db")
    run_program("/bin/bash", "-ec", script, cwd=tmp_path).check_returncode()
    assert read_sqlite_batches(tmp_path / "curlew-results.db") == batches


def test_backup_and_retained_outboxes_restore_a_lost_store(tmp_path: Path) -> None:
    """Follows "Backup and restore" of bench/docs/results.md."""
    batches = record_store(tmp_path, "backed-up", "curlew-results.db")
    run_bench(tmp_path, "results", "deliver", "curlew-results.db", "--results", "backup.db")
    result = run_program("curlew-bench", *SIMULATE, "--outbox-dir", tmp_path, cwd=tmp_path)
    result.check_returncode()
    batches |= parse_acknowledgements(result.stderr)

    (tmp_path / "curlew-results.db").unlink()
    run_bench(tmp_path, "results", "deliver", "backup.db", *tmp_path.glob("curlew-outbox-*.db"))
    assert read_sqlite_batches(tmp_path / "curlew-results.db") == batches


def test_documented_deletion_of_an_outbox_keeps_batches_that_the_store_lost(tmp_path: Path) -> None:
    result = run_program("curlew-bench", *SIMULATE, "--outbox-dir", tmp_path, cwd=tmp_path)
    (outbox,) = tmp_path.glob("curlew-outbox-*.db")
    (tmp_path / "curlew-results.db").unlink()
    batches = parse_acknowledgements(result.stderr)
    batches |= record_store(tmp_path, "later", "curlew-results.db")

    script = f"outbox={outbox.name}\n" + read_documented_commands("# SQLite. ", "# Restore:")
    run_program("/bin/bash", "-ec", script, cwd=tmp_path).check_returncode()
    assert not outbox.exists()
    assert read_sqlite_batches(tmp_path / "results.db") == batches


def test_store_gets_no_batch_before_a_retained_outbox(tmp_path: Path) -> None:
    with start_recording(tmp_path, "run", "--outbox-dir", tmp_path) as recording:
        recording.wait_for_acknowledgements()
        with execute_sql(tmp_path / "curlew-outbox-run-0.db", "BEGIN IMMEDIATE"):
            recording.submit_batches(3)
            recording.wait_for_log_text("retrying in the background")
            assert len(recording.get_acknowledgements()) == 1
        assert recording.finish_run()["verdict"] == "passed"


def test_batches_that_a_retained_outbox_refuses_reach_the_store(tmp_path: Path) -> None:
    with start_recording(tmp_path, "run", "--outbox-dir", tmp_path) as recording:
        recording.wait_for_acknowledgements()
        with execute_sql(tmp_path / "curlew-outbox-run-0.db", "DROP TABLE curlew_batches"):
            recording.submit_batches(60)
            output, _ = recording.process.communicate(timeout=300)
    assert json.loads(output)["verdict"] == "incomplete"
    assert len(recording.get_acknowledgements()) == 1
    assert "Verdict: passed" in run_bench(tmp_path, "results", "show", "run")
