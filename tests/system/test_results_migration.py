"""The stores of earlier releases. Follows "Upgrade" of bench/docs/results.md.

results-v1.sqlite is of release 0.1.0, and results-v2.sqlite has the format of 0.2.0 to 0.5.0. Both
were delivered to a replicated store of 0.5.0, which gave the dump and the node's archive.
"""

import contextlib
import gzip
import json
import shutil
import sqlite3
import zlib
from pathlib import Path
from typing import Any

import pytest
from postgres_nodes import PSQL, Cluster, run_query
from programs import SOURCE_DIRECTORY, run_program
from recorded_runs import (
    SELECT_BATCHES,
    BatchRow,
    read_sqlite_batches,
    record_run,
    run_bench,
    show_run,
)

FIXTURE_DIRECTORY = SOURCE_DIRECTORY / "tests/store/fixtures"
ARCHIVE_NAME = "node-archive-0.5.0.sqlite"
SQLITE_NAMES = ("results-v1.sqlite", "results-v2.sqlite")


@pytest.fixture(autouse=True)
def copy_fixtures(tmp_path: Path) -> None:
    shutil.copytree(FIXTURE_DIRECTORY, tmp_path, dirs_exist_ok=True)


def list_runs(directory: Path, *options: str) -> Any:
    return json.loads(run_bench(directory, "results", "list", "--json", *options))


def list_fixture_runs(directory: Path) -> Any:
    return [run for name in SQLITE_NAMES for run in list_runs(directory, f"--results={name}")]


def read_fixture_batches(directory: Path) -> set[BatchRow]:
    return {batch for name in SQLITE_NAMES for batch in read_sqlite_batches(directory / name)}


def load_cluster_dump(url: str) -> None:
    dump = gzip.decompress((FIXTURE_DIRECTORY / "cluster-0.5.0.sql.gz").read_bytes()).decode()
    run_program(PSQL, url, "-Xq", "--set=ON_ERROR_STOP=1", input=dump).check_returncode()


@pytest.mark.parametrize(
    "name",
    [*SQLITE_NAMES, "results-v3.sqlite", "results-tally-v4.sqlite", "results-tally-v5.sqlite"],
)
def test_sqlite_store_is_read_unchanged_and_upgraded_by_a_run(tmp_path: Path, name: str) -> None:
    batches, option = read_sqlite_batches(tmp_path / name), f"--results={name}"
    (old_run,) = list_runs(tmp_path, option)
    assert (old_run["batch_count"], old_run["missing"]) == (len(batches), [])
    run_bench(tmp_path, "results", "deliver", name, "--results=new.db")
    assert list_runs(tmp_path, "--results=new.db") == [old_run]
    assert (tmp_path / name).read_bytes() == (FIXTURE_DIRECTORY / name).read_bytes()

    new_run = record_run(tmp_path, "new", option, "--results=b.db", "--results=c.db")
    for run in (old_run, new_run):
        for store in (name, "b.db", "c.db"):
            assert show_run(tmp_path, run["run_id"], "--results", store) == run


@pytest.mark.parametrize("version", [1, 2])
def test_postgresql_store_is_read_unchanged_and_upgraded_by_a_run(
    cluster: Cluster, tmp_path: Path, version: int
) -> None:
    load_cluster_dump(cluster.urls[0])
    run_query(cluster.urls[0], f"UPDATE curlew_schema SET version = {version}")
    expected_runs = list_fixture_runs(tmp_path)
    assert list_runs(tmp_path, cluster.options[0]) == expected_runs
    new_run = record_run(tmp_path, "new", cluster.options[0])
    runs = list_runs(tmp_path, cluster.options[0])
    assert (len(runs), all(run in runs for run in [*expected_runs, new_run])) == (3, True)


@pytest.mark.parametrize("sources", ["url", "archive", "both"])
def test_replicated_store_migrates_whole(cluster: Cluster, tmp_path: Path, sources: str) -> None:
    cluster.query_as_superuser(0, "CREATE DATABASE old")
    old_url = (
        f"postgresql://postgres@/old?host={cluster.get_data_directory(0)}&port={cluster.ports[0]}"
    )
    load_cluster_dump(old_url)
    run_query(old_url, "CREATE FUNCTION curlew_confirm_read(text) RETURNS int RETURN 0")
    if sources == "both":  # Each has lost batches that the other has.
        run_query(old_url, "DELETE FROM curlew_batches WHERE sequence = 1")
        with contextlib.closing(sqlite3.connect(tmp_path / ARCHIVE_NAME)) as archive, archive:
            archive.execute("DELETE FROM rows WHERE CAST(identity AS TEXT) LIKE '%, 0, 2], %'")
    names = {"url": [old_url], "archive": [ARCHIVE_NAME], "both": [old_url, ARCHIVE_NAME]}[sources]

    arguments = ("results", "deliver", *names, *cluster.options)
    output = run_bench(tmp_path, *arguments, exit_code=2 if sources == "archive" else 0)
    assert ("a node's archive lags" in output) == (sources == "archive")
    assert list_runs(tmp_path, *cluster.options) == list_fixture_runs(tmp_path)
    for url in cluster.urls:
        assert set(run_query(url, SELECT_BATCHES)) == read_fixture_batches(tmp_path)
    for name in names:
        arguments = ("results", "deliver", SQLITE_NAMES[0], "--results", name)
        assert "of release 0.5.0" in run_bench(tmp_path, *arguments, exit_code=2)


def test_damaged_row_of_an_archive_is_named_and_the_rest_is_delivered(tmp_path: Path) -> None:
    with contextlib.closing(sqlite3.connect(tmp_path / ARCHIVE_NAME)) as archive, archive:
        condition = "WHERE CAST(identity AS TEXT) LIKE '%\"run\", 0, {}], %'"
        archive.execute(f"UPDATE rows SET compressed_row = x'78' {condition.format(1)}")
        archive.execute(f"UPDATE rows SET identity = x'00' {condition.format(2)}")
    errors = run_bench(tmp_path, "results", "deliver", ARCHIVE_NAME, exit_code=2)
    assert "batch 1 of shard 0 of run run is damaged" in errors
    lost_batches = read_fixture_batches(tmp_path) - read_sqlite_batches(
        tmp_path / "curlew-results.db"
    )
    assert [batch[:3] for batch in lost_batches] == [("run", "0", "1")]


def test_different_runs_under_one_key_of_version_2_are_not_mixed(tmp_path: Path) -> None:
    """Without a start identifier, only the contents tell two runs apart."""
    first_path, second_path = (tmp_path / name for name in SQLITE_NAMES)
    with contextlib.closing(sqlite3.connect(second_path)) as database, database:
        for row_id, *numbers, payload in database.execute(
            "SELECT rowid, shard, sequence, is_last, payload FROM curlew_batches"
        ).fetchall():
            checksum = zlib.crc32(b"\x03run" + bytes(numbers) + payload)
            statement = "UPDATE curlew_batches SET run_id = 'run', checksum = ? WHERE rowid = ?"
            database.execute(statement, (checksum, row_id))
    expected_batches = read_sqlite_batches(first_path)
    errors = run_bench(
        tmp_path, "results", "deliver", second_path, "--results", first_path, exit_code=2
    )
    assert "run run already has a different batch 0" in errors
    options = ("--results", first_path, "--results", second_path)
    run_bench(tmp_path, "results", "show", "run", *options, exit_code=1)
    assert read_sqlite_batches(first_path) == expected_batches
