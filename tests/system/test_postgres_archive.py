"""Each node of the replicated store keeps the batches outside PostgreSQL's pages."""

import contextlib
import functools
import shutil
import sqlite3
import tempfile
import time
from pathlib import Path

import postgres_nodes
import pytest
from postgres_cluster.row_archive import TABLE, RowArchive, list_database_files
from postgres_nodes import (
    NODE_INDEXES,
    PSQL,
    Cluster,
    block_archives,
    check_batches_survive,
    evict_pages,
    find_archive,
    get_table_path,
    list_other_indexes,
    record_batches,
    start_cluster,
    wait_for_batches_on_every_node,
)
from programs import SOURCE_DIRECTORY, run_program, wait_until
from recorded_runs import SELECT_BATCHES, BatchRow, start_recording
from test_postgres_recovery import read_backup_script
from test_upgrade import RELEASE_DIRECTORY, requires_releases


def wait_for_archived_batches(cluster: Cluster, index: int, batches: set[BatchRow]) -> None:
    def read_keys() -> set[tuple[str, ...]]:
        path = find_archive(cluster, index)
        archive = RowArchive(path, 0)
        # Unlike open_archive, this neither creates nor renames a file of the node's user.
        archive.database = sqlite3.connect(f"file:{path}?mode=rw", timeout=60, uri=True)
        with contextlib.closing(archive.database):
            has_table = archive.database.execute("SELECT 1 FROM sqlite_master").fetchall()
            rows = archive.list_rows() if has_table else []
        return {tuple(map(str, row.key)) for row in rows if row.table == TABLE}

    wait_until(lambda: read_keys() == {batch[:3] for batch in batches}, "the archived rows", 300)


def move_archive(source: Path, target: Path) -> None:
    for path in list_database_files(target).values():
        path.unlink()
    for suffix, path in list_database_files(source).items():
        path.rename(f"{target}{suffix}")


def zero_table(cluster: Cluster, primary: int) -> None:
    path = get_table_path(cluster, primary)
    evict_pages(cluster, primary, path)
    with path.open("r+b") as file:
        file.write(bytes(path.stat().st_size))


def remove_unneeded_segments(cluster: Cluster, primary: int) -> None:
    """Ends more segments than `wal_keep_size` retains, and makes a checkpoint on each node."""
    for index in NODE_INDEXES:
        assert cluster.query_node(index, "ALTER SYSTEM SET wal_keep_size = 0")
        assert cluster.query_node(index, "SELECT pg_reload_conf()")
    for _ in range(3):
        assert cluster.query_node(primary, "SELECT pg_switch_wal(); CHECKPOINT")
        ((lsn,),) = cluster.query_node(primary, "SELECT pg_logical_emit_message(true, '', '')")
        statement = f"SELECT 1 WHERE pg_last_wal_replay_lsn() >= '{lsn}'"
        for index in list_other_indexes(primary):
            wait_until(functools.partial(cluster.query_node, index, statement), "the replay")
            assert cluster.query_node(index, "CHECKPOINT")
    assert cluster.query_node(primary, "SHOW wal_keep_size") == [("0",)]


def test_batches_that_are_overwritten_before_any_check_return_from_a_standby_log(
    cluster: Cluster, tmp_path: Path
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    batches = record_batches(tmp_path, "first", url)
    wait_for_batches_on_every_node(cluster, batches)
    with block_archives(cluster):
        lost_batches = record_batches(tmp_path, "lost", url)
        zero_table(cluster, primary)
        assert cluster.query_node(primary, "VACUUM curlew_batches")  # It truncates every copy.
        remove_unneeded_segments(cluster, primary)
        for index in NODE_INDEXES:
            assert not lost_batches & set(cluster.query_node(index, SELECT_BATCHES))
        for index in NODE_INDEXES:
            cluster.kill_node(index)
    cluster.replace_disk(primary)
    for index in NODE_INDEXES:
        cluster.start_node(index)
    wait_for_batches_on_every_node(cluster, batches | lost_batches)


def test_archive_has_only_committed_rows_and_releases_the_log(
    cluster: Cluster, tmp_path: Path
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    batches = record_batches(tmp_path, "first", url)
    wait_for_batches_on_every_node(cluster, batches)
    insert = "INSERT INTO curlew_schema VALUES (3)"
    assert cluster.query_node(primary, f"BEGIN; {insert}; ROLLBACK")
    assert cluster.query_node(primary, f"BEGIN; SAVEPOINT s; {insert}; ROLLBACK TO s; COMMIT")
    ((name,),) = cluster.query_node(primary, "SELECT pg_walfile_name(pg_current_wal_lsn())")

    def try_remove_segment() -> bool:
        remove_unneeded_segments(cluster, primary)
        return not any(cluster.directory.glob(f"store?/postgresql/pg_wal/{name}"))

    wait_until(try_remove_segment, "the removal of the segment", 300)
    assert cluster.query_node(primary, "DELETE FROM curlew_schema")
    select_versions = functools.partial(cluster.query_node, primary, "TABLE curlew_schema")
    wait_until(select_versions, "the repair", 300)
    batches |= record_batches(tmp_path, "second", url)
    for index in NODE_INDEXES:
        wait_for_archived_batches(cluster, index, batches)
    assert select_versions() == [("2",)]
    dump = run_program(PSQL.with_name("pg_dump"), "--schema-only", url).stdout
    assert "CREATE TABLE" in dump
    assert "TRIGGER" not in dump and "FUNCTION" not in dump


def test_damaged_archive_is_rebuilt(cluster: Cluster, tmp_path: Path) -> None:
    batches = record_batches(tmp_path, "first", cluster.wait_for_url())
    index = cluster.find_standby("sync")
    wait_for_archived_batches(cluster, index, batches)
    path = find_archive(cluster, index)
    with contextlib.closing(sqlite3.connect(path, timeout=60)) as database, database:
        database.execute("UPDATE rows SET identity = randomblob(20)")
    wait_until(lambda: any(path.parent.glob("archive-*.kept-*")), "the detection", 300)
    wait_for_archived_batches(cluster, index, batches)


def test_locked_archive_discards_no_copy(cluster: Cluster, tmp_path: Path) -> None:
    url = cluster.wait_for_url()
    batches = record_batches(tmp_path, "first", url)
    wait_for_batches_on_every_node(cluster, batches)
    primary, index = cluster.find_primary(), cluster.find_standby("async")
    pid_path = cluster.get_node_directory(index) / "postgresql.copy/postmaster.pid"
    with block_archives(cluster):
        cluster.kill_node(primary)
        wait_until(pid_path.exists, "the private server", 300)
        time.sleep(20)  # Twice the lock timeout of the periodic comparison.
    batches |= record_batches(tmp_path, "second", url)
    assert batches == set(cluster.query_node(cluster.find_primary(), SELECT_BATCHES))
    assert "Keeping this node's data" not in cluster.read_patroni_log(index)


def test_segment_without_a_status_file_is_marked_as_archived(
    cluster: Cluster, tmp_path: Path
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    wait_for_batches_on_every_node(cluster, record_batches(tmp_path, "first", url))
    directory = cluster.get_node_directory(cluster.find_standby("sync"))
    with block_archives(cluster):
        record_batches(tmp_path, "second", url)
        ((name,),) = cluster.query_node(primary, "SELECT pg_walfile_name(pg_switch_wal())")
        record_batches(tmp_path, "third", url)
        path = directory / f"postgresql/pg_wal/archive_status/{name}.ready"
        wait_until(path.exists, "the status file")
        path.unlink()
    wait_until(path.with_suffix(".done").exists, "the new status file", 120)


def test_archive_restores_its_batches_into_a_new_cluster(cluster: Cluster, tmp_path: Path) -> None:
    batches = record_batches(tmp_path, "first", cluster.wait_for_url())
    wait_for_archived_batches(cluster, 0, batches)
    for index in NODE_INDEXES:
        cluster.kill_node(index)
    saved_path = cluster.directory / "saved.db"
    move_archive(find_archive(cluster, 0), saved_path)
    for index in NODE_INDEXES:
        cluster.replace_disk(index)
        cluster.start_node(index, "--bootstrap")
    batches |= record_batches(tmp_path, "second", cluster.wait_for_url())
    index = cluster.find_standby("async")
    cluster.kill_node(index)
    move_archive(saved_path, find_archive(cluster, index))
    cluster.start_node(index)
    wait_for_batches_on_every_node(cluster, batches)


def test_backup_before_the_repair_fails_or_has_every_batch(
    cluster: Cluster, tmp_path: Path
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    batches = record_batches(tmp_path, "hidden", url)
    wait_for_batches_on_every_node(cluster, batches)
    with block_archives(cluster):
        zero_table(cluster, primary)
        script = read_backup_script(url, tmp_path)
        exit_code = run_program("/bin/bash", "-c", script, cwd=SOURCE_DIRECTORY).returncode
    dump = run_program(PSQL.with_name("pg_restore"), "--file=-", tmp_path / "results.dump").stdout
    assert exit_code != 0 or dump.count("hidden") == len(batches)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-store-archive-backlog.md"
)
def test_log_of_a_compressible_batch_is_smaller_than_its_payload(
    cluster: Cluster, tmp_path: Path
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    wait_for_batches_on_every_node(cluster, record_batches(tmp_path, "first", url))
    payload_size = 1_000_000
    (start_lsn,), _, (end_lsn,) = cluster.query_node(
        primary,
        "SELECT pg_current_wal_insert_lsn() - '0/0'; INSERT INTO curlew_batches"
        f" VALUES ('large', 0, 0, 0, 0, 1, repeat('x', {payload_size})::bytea);"
        " SELECT pg_current_wal_insert_lsn() - '0/0'",
    )
    assert int(end_lsn) - int(start_lsn) < payload_size


@requires_releases
def test_cluster_of_release_0_4_0_archives_old_and_new_batches(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with tempfile.TemporaryDirectory(prefix="curlew-") as name:
        # The earlier script uses this tree's unpacked packages.
        source_directory = Path(name)
        source_directory.chmod(0o755)
        shutil.copytree(RELEASE_DIRECTORY / "0.4.0/deploy", source_directory / "deploy")
        for link_name in ("build", "scripts"):
            (source_directory / link_name).symlink_to(SOURCE_DIRECTORY / link_name)
        script = source_directory / "deploy/postgres-cluster.sh"
        monkeypatch.setattr(postgres_nodes, "SCRIPT", script)
        with start_cluster() as cluster:
            url = cluster.wait_for_url()
            batches = record_batches(tmp_path, "old", url)
            wait_for_batches_on_every_node(cluster, batches)
            monkeypatch.undo()
            for index in NODE_INDEXES:
                cluster.kill_node(index)
            # This writer holds a lock while it waits for the first standby.
            with start_recording(tmp_path, "new", "--results", url) as recording:
                for index in NODE_INDEXES:
                    cluster.start_node(index)
                recording.wait_for_acknowledgements()
                batches |= recording.get_acknowledgements()
            check_batches_survive(cluster, batches)
            primary = cluster.find_primary()
            with block_archives(cluster):
                batches |= record_batches(tmp_path, "logged", url)
                assert cluster.query_node(primary, "TRUNCATE curlew_batches")
            wait_for_batches_on_every_node(cluster, batches)
