"""One disk of the replicated store is old or empty while another node lacks commits."""

import re
import signal
import socket
import time
from pathlib import Path

from postgres_nodes import (
    NODE_INDEXES,
    PSQL,
    Cluster,
    check_batches_survive,
    list_other_indexes,
    record_batches,
)
from programs import PROGRAM_DIRECTORY, SOURCE_DIRECTORY, run_program, send_signal, wait_until

# The leader's lease, and several rounds of Patroni's election.
ELECTION_SECONDS = 40


def test_old_disk_and_paused_standby_elect_no_primary(cluster: Cluster, tmp_path: Path) -> None:
    url = cluster.wait_for_url()
    primary, standby, third = cluster.find_primary(), *map(cluster.find_standby, ("sync", "async"))
    cluster.copy_node_directory(primary, cluster.directory / "old")
    # The standby never restarts, so it has no sign that it was replaced.
    paused_ids = cluster.pause_node(standby)
    batches = record_batches(tmp_path, "missed", url)
    cluster.kill_node(primary)
    cluster.kill_node(third)
    cluster.replace_disk(primary, cluster.directory / "old")
    cluster.start_node(primary)
    send_signal(paused_ids, signal.SIGCONT)
    time.sleep(ELECTION_SECONDS)
    assert not any(map(cluster.is_primary, NODE_INDEXES))
    assert (
        f"waiting for store{third}"
        in (cluster.get_node_directory(primary) / "patroni.log").read_text()
    )
    cluster.start_node(third)
    check_batches_survive(cluster, batches)


def test_former_primary_keeps_its_data_while_it_rejoins(cluster: Cluster, tmp_path: Path) -> None:
    url = cluster.wait_for_url()
    primary, standby, third = cluster.find_primary(), *map(cluster.find_standby, ("sync", "async"))
    data_directory = cluster.get_node_directory(primary) / "postgresql"
    # The third node votes in etcd, and receives no commit.
    send_signal(
        cluster.find_patroni_ids([third]) | cluster.find_receiver_ids([third]), signal.SIGSTOP
    )
    batches = record_batches(tmp_path, "missed", url)
    cluster.kill_node(primary)
    cluster.expire_leader_lease(primary, standby)
    cluster.start_node(primary)
    wait_until(
        lambda: cluster.is_copying(primary) or (data_directory / "backup_label").exists(),
        "the former primary to take data from the new one",
        timeout=300,
    )
    for index in (primary, standby, third):
        cluster.kill_node(index)
    cluster.replace_disk(standby)
    for index in NODE_INDEXES:
        cluster.start_node(index)
    check_batches_survive(cluster, batches)


def test_interrupted_first_start_is_resumed(cluster: Cluster, tmp_path: Path) -> None:
    wait_until(
        lambda: any(cluster.directory.glob("store*/postgresql*/PG_VERSION")), "initdb", timeout=300
    )
    for index in NODE_INDEXES:
        cluster.pause_node(index)
    for index in NODE_INDEXES:
        cluster.kill_node(index)
    for index in NODE_INDEXES:
        cluster.start_node(index)
    check_batches_survive(cluster, record_batches(tmp_path, "first", cluster.wait_for_url()))


def test_node_returns_after_its_patroni_exits(cluster: Cluster, tmp_path: Path) -> None:
    url = cluster.wait_for_url()
    standby = cluster.find_standby("async")
    log_path = cluster.get_node_directory(standby) / "patroni.log"
    send_signal(cluster.find_patroni_ids([standby]), signal.SIGKILL)
    log_size = log_path.stat().st_size
    wait_until(
        lambda: b"following a leader" in log_path.read_bytes()[log_size:], "a new Patroni", 300
    )
    check_batches_survive(cluster, record_batches(tmp_path, "later", url))


def read_backup_script(url: str, output_directory: Path) -> str:
    manual = (SOURCE_DIRECTORY / "bench/docs/results.md").read_text()
    commands = manual.partition("# PostgreSQL\n")[2].partition("# Restore")[0]
    return f"url='{url}'\n" + commands.replace("/backup", str(output_directory))


def test_backup_skips_a_node_that_never_answers(cluster: Cluster, tmp_path: Path) -> None:
    url = cluster.wait_for_url()
    record_batches(tmp_path, "first", url)
    with socket.create_server(("127.0.0.1", 0)) as silent_node:
        url = url.replace("curlew@", f"curlew@127.0.0.1:{silent_node.getsockname()[1]},")
        script = read_backup_script(url, tmp_path)
        assert run_program("/bin/bash", "-c", script, cwd=SOURCE_DIRECTORY).returncode == 0
        manual = (SOURCE_DIRECTORY / "bench/docs/results.md").read_text()
        script += re.findall(r"\$tools/pg_restore .*", manual)[0].replace("/backup", str(tmp_path))
        result = run_program("/bin/bash", "-c", script, cwd=SOURCE_DIRECTORY, timeout=120)
        assert "already exists" in result.stderr  # The restore has reached the primary.
    assert (tmp_path / "results.dump").exists()


def test_backup_fails_on_a_deposed_primary(cluster: Cluster, tmp_path: Path) -> None:
    url, primary = cluster.wait_for_url(), cluster.find_primary()
    other_indexes = list_other_indexes(primary)
    record_batches(tmp_path, "first", url)
    # Neither the node's supervisor nor its Patroni can stop PostgreSQL.
    send_signal(
        cluster.find_patroni_ids([primary]) | {cluster.processes[primary].pid}, signal.SIGSTOP
    )
    cluster.expire_leader_lease(primary, other_indexes[0])
    wait_until(lambda: any(map(cluster.is_primary, other_indexes)), "a failover")
    (new_primary,) = filter(cluster.is_primary, other_indexes)

    def prepend_node(index: int) -> str:
        return url.replace("curlew@", f"curlew@127.0.0.1:{cluster.ports[index]},")

    def run_backup(first_index: int) -> int:
        script = read_backup_script(prepend_node(first_index), tmp_path)
        return run_program("/bin/bash", "-c", script, cwd=SOURCE_DIRECTORY).returncode

    record_batches(tmp_path, "later", prepend_node(new_primary))
    assert cluster.is_primary(primary)
    assert run_backup(primary) != 0
    assert not (tmp_path / "results.dump").exists()
    assert run_backup(new_primary) == 0


def test_backup_restores_a_cluster_that_lost_its_disks(cluster: Cluster, tmp_path: Path) -> None:
    """Follows "Backup and restore" of bench/docs/results.md."""
    url = cluster.wait_for_url()
    primary_url, dump_path = f"{url}&target_session_attrs=primary", tmp_path / "results.dump"
    script = read_backup_script(url, tmp_path)

    def run_backup() -> int:
        return run_program("/bin/bash", "-c", script, cwd=SOURCE_DIRECTORY).returncode

    batches = record_batches(tmp_path, "dumped", url)
    assert run_backup() == 0
    batches |= record_batches(tmp_path, "later", url, "--outbox-dir", tmp_path)
    for index in NODE_INDEXES:
        cluster.kill_node(index)
        cluster.replace_disk(index)
    assert run_backup() != 0  # A scheduled backup meets no cluster, and later an empty one.
    for index in NODE_INDEXES:
        cluster.start_node(index)
    log_path = cluster.get_node_directory(0) / "patroni.log"
    wait_until(lambda: log_path.exists() and "--bootstrap" in log_path.read_text(), "the refusal")
    for index in NODE_INDEXES:
        cluster.kill_node(index)
        cluster.start_node(index, "--bootstrap")

    assert cluster.wait_for_url() == url
    assert run_backup() != 0
    restore_options = ("--no-owner", "--single-transaction", "-d", primary_url, dump_path)
    run_program(PSQL.with_name("pg_restore"), *restore_options).check_returncode()
    manual = (SOURCE_DIRECTORY / "bench/docs/results.md").read_text()
    (delivery,) = re.findall(r"\$tools/pg_restore .*\n(.*)", manual)
    (tmp_path / "no-outboxes").mkdir()
    for directory in (tmp_path / "no-outboxes", tmp_path):
        command = f"url='{url}'\n" + delivery.replace("/backup", str(directory))
        command = command.replace("build/bin", str(PROGRAM_DIRECTORY))
        run_program("/bin/bash", "-c", command, cwd=tmp_path).check_returncode()
    check_batches_survive(cluster, batches)
