"""A node replaces a damaged archive file, and no other."""

import contextlib
from pathlib import Path

import pytest
from postgres_cluster.node import ClusterError
from postgres_cluster.row_archive import open_archive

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
