"""A node replaces a damaged archive file, and no other."""

import contextlib
import os
import pwd
import sqlite3
import tempfile
from pathlib import Path

import pytest
from postgres_cluster import row_archive
from postgres_cluster.node import UNPRIVILEGED_USER, ClusterError, assign_owner
from postgres_cluster.row_archive import DamagedArchiveError, open_archive

HEADER_SIZE = 100
PAGE_SIZE = 4096
ROW = '{"version": 2}'


def write_and_read_row(directory: Path) -> None:
    with open_archive(directory, 1) as archive:
        archive.database.execute("PRAGMA synchronous = OFF")
        archive.add_row(ROW.encode())
        archive.save_changes()
        assert [archive.read_row(identity) for identity in archive.list_rows()] == [ROW]


@pytest.mark.parametrize("mask", [1 << shift for shift in range(8)])
def test_flipped_bit_in_the_header_or_schema_fails_at_most_once(tmp_path: Path, mask: int) -> None:
    write_and_read_row(tmp_path)
    path = tmp_path / "archive-1.db"
    contents = path.read_bytes()
    schema_offset = int.from_bytes(contents[HEADER_SIZE + 5 : HEADER_SIZE + 7])
    for offset in (*range(HEADER_SIZE + 12), *range(schema_offset, PAGE_SIZE)):
        damaged_contents = bytearray(contents)
        damaged_contents[offset] ^= mask
        path.write_bytes(damaged_contents)
        with contextlib.suppress(ClusterError):
            write_and_read_row(tmp_path)
        write_and_read_row(tmp_path)


def test_locked_archive_is_not_replaced(tmp_path: Path) -> None:
    with open_archive(tmp_path, 1) as archive:
        archive.database.execute("BEGIN EXCLUSIVE")
        with pytest.raises(ClusterError, match="locked"), open_archive(tmp_path, 1, 0):
            pass
    assert not any(tmp_path.glob("*.kept-*"))


def test_full_archive_is_not_replaced(tmp_path: Path) -> None:
    with pytest.raises(ClusterError, match="is full"), open_archive(tmp_path, 1) as archive:
        archive.database.execute("PRAGMA max_page_count = 1")
        for transaction_id in range(1000):
            archive.add_row(ROW.encode(), transaction_id)
    assert not any(tmp_path.glob("*.kept-*"))


def read_versions(directory: Path) -> list[int]:
    with open_archive(directory, 1, 0) as archive:
        return [identity.key[0] for identity in archive.list_rows()]


def report_damage(directory: Path) -> None:
    with pytest.raises(ClusterError), open_archive(directory, 1):
        raise DamagedArchiveError


def test_archive_with_a_rollback_journal_is_converted_and_no_reader_blocks_it(
    tmp_path: Path,
) -> None:
    write_and_read_row(tmp_path)
    with contextlib.closing(sqlite3.connect(tmp_path / "archive-1.db")) as reader:
        assert reader.execute("PRAGMA journal_mode = DELETE").fetchall() == [("delete",)]
        assert read_versions(tmp_path) == [2]
        reader.executescript("BEGIN; SELECT count(*) FROM rows")
        with open_archive(tmp_path, 1, 0) as archive:
            assert archive.database.execute("PRAGMA synchronous").fetchall() == [(3,)]
            archive.add_row(b'{"version": 3}')
            archive.save_changes()
        assert read_versions(tmp_path) == [2, 3]


def test_wait_for_a_writer_names_the_archive(
    tmp_path: Path, caplog: pytest.LogCaptureFixture, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(row_archive, "LOCK_WARNING_INTERVAL_SECONDS", 0)
    with open_archive(tmp_path, 1) as writer, open_archive(tmp_path, 1) as archive:
        writer.add_row(ROW.encode())
        monkeypatch.setattr("time.sleep", lambda _: writer.save_changes())
        archive.add_row(ROW.encode())
    assert f"unlock {tmp_path / 'archive-1.db'}" in caplog.text


def test_damage_that_two_connections_find_replaces_one_file(tmp_path: Path) -> None:
    with pytest.raises(ClusterError), open_archive(tmp_path, 1):
        report_damage(tmp_path)
        write_and_read_row(tmp_path)
        raise DamagedArchiveError
    assert read_versions(tmp_path) == [2]


def test_commit_to_a_replaced_archive_fails_and_leaves_the_new_one(tmp_path: Path) -> None:
    with pytest.raises(ClusterError), open_archive(tmp_path, 1) as archive:
        report_damage(tmp_path)
        write_and_read_row(tmp_path)
        archive.add_row(b'{"version": 3}')
        archive.save_changes()
    assert read_versions(tmp_path) == [2]


@pytest.mark.parametrize("is_changed_after_check", [False, True])
@pytest.mark.parametrize("mode", [0o000, 0o400])
def test_archive_without_permission_is_not_replaced(
    mode: int, is_changed_after_check: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    if is_changed_after_check:
        monkeypatch.setattr(row_archive, "check_permissions", lambda _: None)
    with tempfile.TemporaryDirectory(prefix="curlew-") as name, contextlib.ExitStack() as stack:
        directory = Path(name)
        assign_owner(directory)
        if os.geteuid() == 0:
            os.seteuid(pwd.getpwnam(UNPRIVILEGED_USER).pw_uid)
            stack.callback(os.seteuid, 0)
        write_and_read_row(directory)
        (directory / "archive-1.db").chmod(mode)
        with pytest.raises(ClusterError, match="archive-1.db"):
            write_and_read_row(directory)
        assert not any(directory.glob("*.kept-*"))
        (directory / "archive-1.db").chmod(0o600)
        if is_changed_after_check and mode == 0o400:
            # SQLite has opened the database, and has given its mode to the files that it created.
            for suffix in ("-wal", "-shm"):
                (directory / f"archive-1.db{suffix}").chmod(0o600)
        assert read_versions(directory) == [2]
