"""The result store on three real PostgreSQL nodes. Each test leaves all nodes running."""

import contextlib
import functools
import json
import os
import shutil
import signal
import ssl
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest
from postgres_nodes import (
    Cluster,
    find_child_ids,
    list_other_indexes,
    read_command_line,
    start_cluster,
    wait_for_batches_on_every_node,
)
from programs import pause_processes, run_program, wait_until
from recorded_runs import (
    PROBES_PER_BATCH,
    read_sqlite_batches,
    record_run,
    run_bench,
    start_recording,
)


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with start_cluster() as running_cluster:
        yield running_cluster


def test_score_equals_that_from_sqlite(cluster: Cluster, tmp_path: Path) -> None:
    url = cluster.wait_for_url()
    expected_score = record_run(tmp_path, "copied")
    run_bench(tmp_path, "results", "deliver", "curlew-results.db", "--results", url)
    output = run_bench(tmp_path, "results", "show", "copied", "--json", "--results", url)
    assert json.loads(output) == expected_score


def test_more_than_100_shards_hold_connections(cluster: Cluster, tmp_path: Path) -> None:
    url = cluster.wait_for_url()
    with contextlib.ExitStack() as stack:
        for index in range(110):
            recording = start_recording(tmp_path, f"shard{index}", "--results", url)
            stack.enter_context(recording).wait_for_acknowledgements()


def test_no_node_can_turn_off_fsync(cluster: Cluster) -> None:
    cluster.wait_for_url()
    statement = (
        "SELECT current_setting('fsync'), current_setting('full_page_writes')"
        " WHERE current_setting('log_temp_files') = '1TB'"
    )
    for index in (cluster.find_primary(), cluster.find_standby("sync")):
        # The last setting shows that the reload has taken effect.
        for setting in ("fsync = off", "full_page_writes = off", "log_temp_files = '1TB'"):
            assert cluster.query_node(index, f"ALTER SYSTEM SET {setting}")
        cluster.query_node(index, "SELECT pg_reload_conf()")
        rows = wait_until(functools.partial(cluster.query_node, index, statement), "the reload")
        assert rows == [("on", "on")]


def test_etcd_compacts_its_history(cluster: Cluster) -> None:
    cluster.wait_for_url()
    child_ids = find_child_ids({process.pid for process in cluster.processes.values()})
    commands = [text for text in map(read_command_line, child_ids) if b"--data-dir" in text]
    assert [b"--auto-compaction-retention=1h" in text for text in commands] == [True] * 3


def test_every_port_requires_credentials(cluster: Cluster, tmp_path: Path) -> None:
    url = cluster.wait_for_url().replace("curlew@", "curlew:mistyped@")
    message = run_bench(tmp_path, "results", "--results", url, exit_code=2)
    assert "authentication failed" in message
    assert "mistyped" not in message

    context = ssl.create_default_context(cafile=cluster.get_node_directory(0) / "authority.pem")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    urls = [
        f"https://127.0.0.1:{cluster.ports[0] + offset}/{path}"
        for offset, path in enumerate(["patroni", "version", "version"], start=1)
    ]
    for service_url in urls:
        with pytest.raises(OSError):
            opener.open(service_url, timeout=60)
    context.load_cert_chain(cluster.directory / "client" / "node.pem")
    assert [opener.open(service_url, timeout=60).status for service_url in urls] == [200] * 3


def test_nothing_is_acknowledged_without_a_standby(cluster: Cluster, tmp_path: Path) -> None:
    url = cluster.wait_for_url()
    primary = cluster.find_primary()
    standbys = list_other_indexes(primary)
    cancel_wait = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    count_commits = "SELECT 1 FROM curlew_batches WHERE run_id = 'stalled' AND commit_count >= 2"
    with start_recording(tmp_path, "stalled", "--results", url) as recording:
        recording.wait_for_acknowledgements()
        wait_for_batches_on_every_node(cluster, recording.get_acknowledgements())
        with pause_processes(cluster.find_receiver_ids(standbys)):
            recording.submit_batches(3)
            wait_until(lambda: cluster.query_node(primary, cancel_wait), "a waiting commit")
            recording.wait_for_log_text("the commit is not confirmed")
            # The row is now visible on the primary alone. The retry finds it, and waits too.
            wait_until(lambda: cluster.query_node(primary, cancel_wait), "a waiting retry")
            wait_until(lambda: cluster.query_node(primary, count_commits), "the retry's update")
            recording.wait_for_log_text("no reply for 10 s")
            assert len(recording.get_acknowledgements()) == 1
            outbox_path = tmp_path / "curlew-outbox-stalled-0.db"
            wait_until(lambda: len(read_sqlite_batches(outbox_path)) == 4, "the outbox")
            recording.kill_bench()

    run_bench(tmp_path, "results", "deliver", outbox_path, "--results", url)
    wait_for_batches_on_every_node(cluster, read_sqlite_batches(outbox_path))
    score = json.loads(
        run_bench(tmp_path, "results", "show", "stalled", "--json", "--results", url, exit_code=1)
    )
    assert (score["verdict"], score["probe_count"]) == ("incomplete", 3 * PROBES_PER_BATCH)


@pytest.mark.parametrize("disk", ["empty", "stale"])
def test_failover_loses_nothing(cluster: Cluster, tmp_path: Path, disk: str) -> None:
    url = cluster.wait_for_url()
    primary = cluster.find_primary()
    replacement_disk = cluster.directory / "replacement"
    if disk == "stale":
        cluster.copy_node_directory(primary, replacement_disk)
    else:
        replacement_disk.mkdir()
    with start_recording(tmp_path, disk, "--results", url) as recording:
        recording.submit_batches(20)
        recording.wait_for_acknowledgements()
        cluster.wait_for_url()
        recording.submit_batches(300)
        cluster.kill_node(primary)
        recording.submit_batches(20)
        shutil.rmtree(cluster.get_node_directory(primary))
        replacement_disk.rename(cluster.get_node_directory(primary))
        cluster.start_node(primary)
        score = recording.finish_run()

    assert score["promises"]["results"] == "held"
    assert len(recording.get_acknowledgements()) == score["batch_count"]
    assert list(tmp_path.glob("curlew-outbox-*")) == []
    wait_for_batches_on_every_node(cluster, recording.get_acknowledgements())
    assert cluster.find_primary() != primary


@pytest.mark.parametrize("leader_key", ["held", "expired"])
def test_resumed_primary_loses_nothing(cluster: Cluster, tmp_path: Path, leader_key: str) -> None:
    url = cluster.wait_for_url()
    old_primary = cluster.find_primary()
    standbys = list_other_indexes(old_primary)
    if leader_key == "held":
        cluster.pause_patroni_before_renewal(old_primary)
    else:
        cluster.pause_patroni_between_cycles(old_primary)
    with contextlib.ExitStack() as patroni_pause:
        with pause_processes(cluster.pause_node(old_primary)):
            cluster.expire_leader_lease(old_primary, standbys[0])
            with start_recording(tmp_path, leader_key, "--results", url) as recording:
                recording.submit_batches(20)
                recording.wait_for_acknowledgements()
            if leader_key == "expired":
                (new_primary,) = filter(cluster.is_primary, standbys)
                patroni_pause.enter_context(pause_processes(cluster.find_patroni_ids(standbys)))
                cluster.expire_leader_lease(new_primary, standbys[0])
        wait_until(lambda: not cluster.is_primary(old_primary), "the old primary's demotion")
    wait_for_batches_on_every_node(cluster, recording.get_acknowledgements())


def test_commits_resume_while_the_patroni_of_a_deposed_primary_hangs(
    cluster: Cluster, tmp_path: Path
) -> None:
    url = cluster.wait_for_url()
    primary = cluster.find_primary()
    url = url.replace("curlew@", f"curlew@127.0.0.1:{cluster.ports[primary]},")
    with pause_processes(cluster.find_patroni_ids([primary])):
        cluster.expire_leader_lease(primary, primary)
        wait_until(lambda: any(map(cluster.is_primary, list_other_indexes(primary))), "a failover")
        with start_recording(tmp_path, "hung", "--results", url) as recording:
            recording.submit_batches(20)
            recording.wait_for_acknowledgements()
    wait_for_batches_on_every_node(cluster, recording.get_acknowledgements())


def test_only_a_promotable_standby_confirms_commits(cluster: Cluster, tmp_path: Path) -> None:
    url = cluster.wait_for_url()
    primary = cluster.find_primary()
    standbys = list_other_indexes(primary)

    def has_named_standby() -> bool:
        return "store" in cluster.query_node(primary, "SHOW synchronous_standby_names")[0][0]

    with start_recording(tmp_path, "unlisted", "--results", url) as recording:
        recording.wait_for_acknowledgements()
        wait_for_batches_on_every_node(cluster, recording.get_acknowledgements())
        # Like pg_basebackup, these standbys flush the log but are not members of the cluster.
        with pause_processes(cluster.find_patroni_ids(standbys)):
            for index in standbys:
                cluster.run_etcdctl(primary, "del", f"/service/curlew/members/store{index}")
            wait_until(lambda: not has_named_standby(), "the removal of the synchronous standby")
            recording.submit_batches(1)
            # Without a standby the primary may be a deposed one, so reads time out too.
            read_result = run_program("curlew-bench", "results", "list", "--results", url)
            assert "no reply for 10 s" in read_result.stderr
            recording.wait_for_log_text("no reply for 10 s")
            assert len(recording.get_acknowledgements()) == 1
            # The only node that Patroni would promote loses its disk.
            cluster.kill_node(primary)
            shutil.rmtree(cluster.get_node_directory(primary))
            cluster.expire_leader_lease(primary, standbys[0])
        cluster.start_node(primary)
        assert recording.finish_run()["promises"]["results"] == "held"
    wait_for_batches_on_every_node(cluster, recording.get_acknowledgements())


def test_standby_that_cannot_start_is_copied_again(cluster: Cluster) -> None:
    cluster.wait_for_url()
    standby = cluster.find_standby("async")
    data_directory = cluster.get_node_directory(standby) / "postgresql"
    shutil.rmtree(data_directory.with_suffix(".failed"), ignore_errors=True)
    (data_directory / "backup_label").write_text("invalid\n")
    os.kill(int((data_directory / "postmaster.pid").read_text().split()[0]), signal.SIGQUIT)
    wait_until(data_directory.with_suffix(".failed").exists, "the renamed data directory")
    assert (data_directory.with_suffix(".failed") / "curlew-uncompared").exists()
    assert cluster.find_standby("async") == standby


def test_standby_whose_log_the_primary_lacks_is_copied_again(
    cluster: Cluster, tmp_path: Path
) -> None:
    url = cluster.wait_for_url()
    primary, standby = cluster.find_primary(), cluster.find_standby("async")
    cluster.kill_node(standby)
    for _ in range(2):
        cluster.query_node(primary, "CHECKPOINT; SELECT pg_switch_wal()")
    with start_recording(tmp_path, "missed", "--results", url) as recording:
        recording.wait_for_acknowledgements()
    # A primary that started as a copy has no earlier segments either.
    ((segment_name,),) = cluster.query_node(primary, "SELECT pg_walfile_name(pg_current_wal_lsn())")
    for path in (cluster.get_node_directory(primary) / "postgresql/pg_wal").glob("[0-9A-F]" * 24):
        if path.name < segment_name:
            path.unlink()
    cluster.start_node(standby)
    wait_for_batches_on_every_node(cluster, recording.get_acknowledgements())
    assert cluster.find_standby("async") == standby
    assert "copying the data" in (cluster.get_node_directory(standby) / "patroni.log").read_text()
