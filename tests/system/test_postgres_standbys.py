"""A standby of the replicated store has a damaged page or a reader of its archive, or is lost."""

import contextlib
import importlib
import json
import signal
import sqlite3
import time
from pathlib import Path
from types import ModuleType
from unittest.mock import Mock

import pytest
from postgres_cluster.node import TOOLS_DIRECTORY
from postgres_nodes import (
    PATRONI_CYCLE_SECONDS,
    SCRIPT,
    Cluster,
    check_batches_survive,
    checkpoint_standby,
    find_archive,
    flip_bit,
    get_table_path,
    record_batches,
    wait_for_batches_on_every_node,
)
from programs import run_program, send_signal, wait_until
from recorded_runs import BatchRow
from test_postgres_pages import PAGE_SIZE


def restart_with_damaged_page(cluster: Cluster, index: int, table: str, condition: str) -> None:
    """Flips a bit in the page of a row of `table` that satisfies `condition`."""
    primary = cluster.find_primary()
    assert cluster.query_node(primary, f"VACUUM FREEZE {table}")  # No hint bit logs the page later.
    checkpoint_standby(cluster, index)
    statement = f"SELECT (ctid::text::point)[0] FROM {table} WHERE {condition} LIMIT 1"
    ((page_index,),) = cluster.query_node(primary, statement)
    path = get_table_path(cluster, index, table)
    cluster.kill_node(index)
    flip_bit(path, (int(page_index) + 1) * PAGE_SIZE - 1)
    cluster.start_node(index)


def test_repaired_standby_stays_the_primary_after_a_failover(
    cluster: Cluster, batches: set[BatchRow], tmp_path: Path
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    standby, third = cluster.find_standby("sync"), cluster.find_standby("async")
    restart_with_damaged_page(cluster, third, "curlew_batches", "true")
    wait_for_batches_on_every_node(cluster, batches)
    assert cluster.query_node(third, "SELECT 1 FROM pg_stat_database WHERE checksum_failures > 0")
    cluster.kill_node(standby)
    batches |= record_batches(tmp_path, "second", url)
    cluster.start_node(standby)
    wait_for_batches_on_every_node(cluster, batches)
    assert cluster.find_standby("sync") == third
    cluster.kill_node(primary)
    cluster.expire_leader_lease(primary, third)
    record_batches(tmp_path, "third", url)
    assert cluster.find_primary() == third


@pytest.mark.usefixtures("batches")
def test_reader_of_an_archive_does_not_block_a_failover(cluster: Cluster, tmp_path: Path) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    third = cluster.find_standby("async")
    with contextlib.closing(sqlite3.connect(find_archive(cluster, third), timeout=60)) as reader:
        wait_until(lambda: reader.execute("SELECT 1 FROM sqlite_master").fetchall(), "the table")
        reader.executescript("BEGIN; SELECT count(*) FROM rows")
        record_batches(tmp_path, "second", url)
        cluster.kill_node(primary)
        cluster.expire_leader_lease(primary, third)
        record_batches(tmp_path, "third", url)
        assert reader.in_transaction


@pytest.mark.usefixtures("batches")
def test_change_of_standby_survives_a_failed_write_of_the_configuration(
    cluster: Cluster, tmp_path: Path
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    standby = cluster.find_standby("sync")
    (patroni_id,) = cluster.find_patroni_ids([primary])
    owner = Path(f"/proc/{patroni_id}").stat()

    def limit_file_size(limit: str) -> None:
        command = ("/usr/bin/prlimit", f"--pid={patroni_id}", f"--fsize={limit}:")
        run_program(*command, user=owner.st_uid, group=owner.st_gid).check_returncode()

    limit_file_size("0")
    cluster.kill_node(standby)
    time.sleep(2 * PATRONI_CYCLE_SECONDS)  # Patroni cannot log the failure either.
    limit_file_size("unlimited")
    assert cluster.query_node(primary, "SELECT pg_reload_conf()")
    assert cluster.query_node(primary, "SHOW synchronous_standby_names") not in ([], [("",)])
    record_batches(tmp_path, "second", url)


# The pages fail the read of a table, an earlier query of the check, and the connection.
@pytest.mark.parametrize(
    ("table", "condition"),
    [
        ("pg_proc", "oid = 'md5(bytea)'::regprocedure"),
        ("pg_proc", "proname = 'to_regclass'"),
        ("pg_class", "relname = 'pg_class_oid_index'"),
    ],
)
def test_standby_with_a_damaged_catalog_copies_the_primary(
    cluster: Cluster, batches: set[BatchRow], table: str, condition: str
) -> None:
    index = cluster.find_standby("async")
    restart_with_damaged_page(cluster, index, table, condition)

    def is_repaired() -> bool:
        assert cluster.read_patroni_log(index).count("standby's is damaged") <= 1
        return bool(cluster.query_node(index, f"SELECT count(ctid) FROM {table}"))

    wait_until(is_repaired, "the copy", 180)
    assert "because this node's data is damaged" in cluster.read_patroni_log(index)
    check_batches_survive(cluster, batches)


def import_patroni_module(name: str, monkeypatch: pytest.MonkeyPatch) -> ModuleType:
    run_program(SCRIPT, "--help").check_returncode()  # Unpacks Patroni.
    monkeypatch.syspath_prepend(TOOLS_DIRECTORY / "usr/lib/python3/dist-packages")
    return importlib.import_module(f"postgres_cluster.{name}")


def test_streaming_standby_withdraws_its_report_of_a_damaged_copy(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    module = import_patroni_module("standby_repair", monkeypatch)
    postgresql, leader = Mock(data_dir=tmp_path), Mock(member=Mock(tags={"term": "1.2"}))
    repair = module.StandbyRepair(postgresql, Mock())
    repair.batch_rescue.save_missing_batches = Mock(side_effect=module.DamagedCopyError)
    repair.update_stall_timer(leader)
    assert not repair.check_copy(leader, tmp_path)
    repair.update_stall_timer(leader)
    assert repair.damaged_term == "1.2"
    postgresql.configure_mock(state="running", query=lambda _: [(1,)])
    repair.update_stall_timer(leader)
    assert repair.damaged_term is None


@pytest.mark.usefixtures("batches")
def test_wait_for_replay_ends_if_the_primary_has_flushed_part_of_a_record(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    module = import_patroni_module("standby_check", monkeypatch)
    monkeypatch.setattr(module, "REPLAY_TIMEOUT_SECONDS", 20)
    index = cluster.find_primary()
    configuration = json.loads((cluster.get_node_directory(index) / "patroni.yml").read_text())
    password = configuration["postgresql"]["authentication"]["superuser"]["password"]
    login = {"host": "127.0.0.1", "user": "postgres", "password": password}
    standby_port = cluster.ports[cluster.find_standby("sync")]
    with (
        module.connect_database(login | {"port": cluster.ports[index]}) as primary,
        module.connect_database(login | {"port": cluster.ports[index]}) as writer,
        module.connect_database(login | {"port": standby_port}) as standby,
    ):
        # The periodic records of these processes would flush the rest of the message.
        statement = (
            "SELECT pid FROM pg_stat_activity"
            " WHERE backend_type IN ('background writer', 'autovacuum launcher')"
        )
        send_signal({row[0] for row in module.run_query(primary, statement)}, signal.SIGSTOP)
        statement = (
            "BEGIN; SELECT pg_logical_emit_message(false, '', repeat('x', 20000)), pg_sleep(1);"
            f" SELECT 1 WHERE mod(pg_current_wal_flush_lsn() - '0/0', {PAGE_SIZE}) = 0"
        )
        wait_until(lambda: module.run_query(writer, statement), "a partial flush")
        assert module.wait_for_replay(standby, primary)
