"""A node's comparison of its data with a copy is blocked or interrupted."""

import os
import signal
from pathlib import Path

from postgres_nodes import (
    NODE_INDEXES,
    PSQL,
    Cluster,
    check_batches_survive,
    get_table_path,
    list_other_indexes,
    read_command_line,
    record_batches,
    remove_shared_memory,
    wait_for_batches_on_every_node,
)
from programs import send_signal, start_program, wait_until


def test_batches_are_rescued_from_a_log_that_ends_in_an_exclusive_lock(
    cluster: Cluster, tmp_path: Path
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    batches = record_batches(tmp_path, "first", url)
    wait_for_batches_on_every_node(cluster, batches)
    table_path = get_table_path(cluster, primary)
    statement = "BEGIN; LOCK TABLE curlew_batches; SELECT pg_sleep(3600)"
    select_lock = (
        "SELECT 1 FROM pg_locks"
        " WHERE mode = 'AccessExclusiveLock' AND relation = 'curlew_batches'::regclass"
    )
    with start_program(PSQL, f"{url}&target_session_attrs=primary", "--command", statement):
        wait_until(lambda: cluster.query_node(primary, select_lock), "the lock")
        assert cluster.query_node(primary, "SELECT pg_logical_emit_message(true, '', '')")
        wait_until(
            lambda: all(cluster.query_node(index, select_lock) for index in NODE_INDEXES),
            "the replay of the lock",
        )
        for index in list_other_indexes(primary):
            cluster.kill_node(index)
        # The primary then has the longest log, and its replay rewrites nothing.
        assert cluster.query_node(primary, "CHECKPOINT")
        cluster.kill_node(primary)
    os.truncate(table_path, 0)
    for index in NODE_INDEXES:
        cluster.start_node(index)
    cluster.wait_for_url()
    wait_for_batches_on_every_node(cluster, batches)
    check_batches_survive(cluster, batches | record_batches(tmp_path, "second", url))


def test_node_without_a_control_file_rejoins_and_keeps_its_data(
    cluster: Cluster, tmp_path: Path
) -> None:
    batches = record_batches(tmp_path, "first", cluster.wait_for_url())
    wait_for_batches_on_every_node(cluster, batches)
    index = cluster.find_standby("async")
    cluster.kill_node(index)
    directory = cluster.get_node_directory(index)
    (directory / "postgresql/global/pg_control").unlink()
    cluster.start_node(index)
    check_batches_survive(cluster, batches)
    assert any(directory.glob("postgresql.*/curlew-uncompared"))


def create_fifo(path: Path) -> None:
    os.mkfifo(path)
    path.chmod(0o666)


def test_batches_are_rescued_after_a_signal_ends_the_private_server(
    cluster: Cluster, tmp_path: Path
) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    standby, third = cluster.find_standby("sync"), cluster.find_standby("async")
    cluster.kill_node(third)
    batches = record_batches(tmp_path, "first", url)
    table_path = get_table_path(cluster, primary)
    cluster.kill_node(standby)
    assert cluster.query_node(primary, "CHECKPOINT")
    cluster.kill_node(primary)
    os.truncate(table_path, 0)
    # Patroni may start its ordinary server before the copy, and that one must not block.
    # It writes `hba_path` after the copy, and waits there until `fifo_path` is a FIFO.
    directory = cluster.get_node_directory(standby)
    hba_path, barrier_path = directory / "private_hba.conf", directory / "barrier"
    saved_hba_path = hba_path.rename(directory / "saved_hba.conf")
    create_fifo(barrier_path)
    hba_path.symlink_to(barrier_path)
    for index in NODE_INDEXES:
        cluster.start_node(index)
    wait_until(lambda: cluster.is_copying(standby), "the copy", timeout=300)
    # The private server blocks while it opens this FIFO, so the signal cannot come too late.
    fifo_path = directory / "postgresql/postmaster.opts"
    fifo_path.unlink()
    create_fifo(fifo_path)
    saved_hba_path.replace(hba_path)

    def find_server_ids() -> set[int]:
        return {
            process_id
            for process_id in cluster.find_process_ids(standby)
            if os.fsencode(f"\0{fifo_path.parent}\0--listen_addresses=\0")
            in read_command_line(process_id)
        }

    with barrier_path.open("r+b", buffering=0):
        server_ids = wait_until(find_server_ids, "the private server", timeout=300)
    send_signal(server_ids, signal.SIGSTOP)
    fifo_path.unlink()
    remove_shared_memory(server_ids)
    send_signal(server_ids, signal.SIGKILL)
    cluster.wait_for_url()
    wait_for_batches_on_every_node(cluster, batches)
