"""Tests the live stream with real writers, publishers, HTTPS servers and mergers under faults."""

import concurrent.futures
import contextlib
import functools
import random
import re
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path

import curlew
import numpy as np
import pytest
from curlew_daemon import Host, start_local_servers
from programs import Value, pause_processes, stop_process, wait_until
from prometheus import ALERT_RULES
from stream_cluster import SLICE_NS, StreamCluster, get_slice_start

SECOND_NS = 10**9


@pytest.fixture(scope="module")
def runtime_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    with start_local_servers(1) as addresses:
        host = Host(tmp_path_factory.mktemp("daemon"), addresses)
        with host.start_daemon():
            host.wait_for_sync()
            yield host.runtime_directory


@pytest.fixture
def cluster(tmp_path: Path, runtime_directory: Path) -> Iterator[StreamCluster]:
    with StreamCluster(tmp_path, runtime_directory, host_count=3, merger_count=3) as new_cluster:
        new_cluster.start_all()
        yield new_cluster


def follow_cluster(cluster: StreamCluster, **options: object) -> Iterator[curlew.StreamBatch]:
    return curlew.follow_stream(
        cluster.urls,
        ca_file=cluster.certificates / "ca.pem",
        cert_file=cluster.certificates / "client.pem",
        curlewctl=cluster.reader_path,
        **options,  # type: ignore[arg-type]
    )


def run_in_background(function: Callable[[], Value]) -> concurrent.futures.Future[Value]:
    """Unlike an executor's thread, this one does not keep a failed test from exiting."""
    future: concurrent.futures.Future[Value] = concurrent.futures.Future()

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future


def inject_fault(cluster: StreamCluster, kind: int, generator: random.Random) -> None:
    index = generator.randrange(len(cluster.urls))
    host = generator.choice(cluster.hosts)

    def continue_under_fault() -> None:
        cluster.append_event(host, generator.randrange(cluster.start_ns, time.time_ns()))
        time.sleep(generator.uniform(0.3, 1.8))

    if kind < 2:
        cluster.kill_merger(index, empties_disk=kind == 1)
        continue_under_fault()
        cluster.start_merger(index)
    elif kind < 5:
        process = [cluster.mergers[index], cluster.publishers[host], cluster.writers[host]][
            kind - 2
        ]
        with pause_processes([process.pid]):
            continue_under_fault()
    elif kind < 7:
        name = host if kind == 5 else f"merger{index}"
        cluster.stop_server(name)
        continue_under_fault()
        cluster.start_server(name)
    elif kind < 9:
        with cluster.pause_server(host if kind == 7 else f"merger{index}"):
            continue_under_fault()
    else:
        stop_process(cluster.writers[host])
        stop_process(cluster.publishers[host])
        cluster.start_writer(host)
        continue_under_fault()
        cluster.start_publisher(host)


def test_final_revisions_equal_the_batch_merge_after_every_kind_of_fault(
    cluster: StreamCluster,
) -> None:
    event_ids: dict[int, set[int]] = {}

    def record_revisions() -> None:
        for batch in follow_cluster(cluster, sealed=True):
            start_ns, new_ids = batch.slice.from_ns, set(batch.records["event_id"].tolist())
            assert batch.is_last and len(new_ids) == batch.slice.event_count
            assert batch.slice.replaces_earlier == (start_ns in event_ids)
            assert start_ns in event_ids or start_ns == cluster.start_ns + len(event_ids) * SLICE_NS
            assert new_ids >= event_ids.get(start_ns, set())
            event_ids[start_ns] = new_ids
            if sum(map(len, event_ids.values())) == expected_count:
                return

    expected_count = -1
    generator = random.Random(1)
    reading = run_in_background(record_revisions)
    cluster.wait_for_slices(SECOND_NS)
    for kind in generator.sample(range(10), 10):
        inject_fault(cluster, kind, generator)
    end_ns = cluster.close_writers()
    expected = cluster.merge_files()
    expected_count = expected.count("\n") - 1
    cluster.wait_for_output(end_ns, expected)
    reading.result(timeout=60)
    unfinished = [
        name for item in cluster.read_manifests(end_ns) for name in item["unfinished_files"]
    ]
    assert len(set(unfinished)) == 2


def test_slice_without_a_source_is_sealed_and_names_it_until_its_revision(
    cluster: StreamCluster,
) -> None:
    cluster.kill_merger(0)
    cluster.start_merger(0, "--metrics-listen=127.0.0.1:0", stdout=subprocess.PIPE)
    assert cluster.mergers[0].stdout
    metrics_url = f"http://{cluster.mergers[0].stdout.readline().split()[-1]}/metrics"

    def has_metric(text: str) -> bool:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            metrics_url
        ) as reply:
            return text in reply.read().decode()

    cluster.wait_for_slices(SLICE_NS)
    with pause_processes([cluster.publishers["host1"].pid]):
        start_ns = get_slice_start(time.time_ns()) + 2 * SLICE_NS
        batches = follow_cluster(cluster, sealed=True, from_ns=start_ns)
        sealed = next(batch for batch in batches if batch.slice.missing_sources == ["host1"])
        assert sealed.slice.state == "sealed"
        assert sealed.records["uncertain"].all()
        assert "host1/feed.stamps" not in sealed.sources
        start_ns, end_ns = sealed.slice.from_ns, sealed.slice.to_ns
        assert "lacks host1" in cluster.run_follow(end_ns, "--sealed", "--from", start_ns).stderr
        wait_until(
            lambda: has_metric('curlew_stream_source_missing_seconds{source="host1"}'), "the metric"
        )
        for name in re.findall(r"curlew_stream_\w+", ALERT_RULES.read_text()):
            assert has_metric(f"# TYPE {name} "), name
        complete_batches = follow_cluster(cluster, from_ns=start_ns, to_ns=end_ns)
        reading = run_in_background(lambda: next(complete_batches))
        with pytest.raises(TimeoutError):
            reading.result(timeout=0.5)
    revised = next(
        batch
        for batch in batches
        if batch.slice.from_ns == start_ns and batch.slice.state == "complete"
    )
    assert revised.slice.replaces_earlier
    assert revised.slice.revision > sealed.slice.revision
    assert reading.result(timeout=60).slice.state == "complete"
    wait_until(lambda: has_metric("curlew_stream_missing_sources 0"), "the metric's reset")


def test_stream_continues_while_the_servers_of_a_host_and_a_merger_hang(
    cluster: StreamCluster,
) -> None:
    start_ns = cluster.wait_for_slices(SLICE_NS)
    with cluster.pause_server("host0"), cluster.pause_server("merger1"):
        cluster.kill_merger(1)
        end_ns = get_slice_start(time.time_ns()) + 2 * SECOND_NS
        manifest = cluster.read_manifests(end_ns, "--sealed", "--from", start_ns)[-1]
        assert "host0" in manifest["missing_sources"]
    end_ns = cluster.close_writers()
    cluster.wait_for_output(end_ns, cluster.merge_files())


def test_late_event_revises_a_slice_whose_owner_is_dead_and_whose_files_are_deleted(
    cluster: StreamCluster,
) -> None:
    archive = cluster.directory / "archive"
    for host in cluster.hosts:
        (archive / host).mkdir(parents=True)
        paths = wait_until(functools.partial(cluster.list_merged_files, host), "a merged file")
        for path in paths:
            assert ".open." not in path.name
            path.rename(archive / host / path.name)
    first_time_ns = int(
        cluster.merge_files(directory_name="archive").splitlines()[-1].split(",")[0]
    )
    owner = first_time_ns // SLICE_NS % 3
    cluster.kill_merger(owner, empties_disk=True)
    cluster.stop_server(f"merger{owner}")
    cluster.append_event("host0", first_time_ns)
    end_ns = cluster.close_writers()
    ignore_index = shutil.ignore_patterns("curlew-index")
    shutil.copytree(cluster.directory / "hosts", archive, dirs_exist_ok=True, ignore=ignore_index)
    cluster.wait_for_output(end_ns, cluster.merge_files(directory_name="archive"))

    # Without any copy, the recomputed slices must not look complete.
    for index in list(cluster.mergers):
        cluster.kill_merger(index, empties_disk=True)
    cluster.start_server(f"merger{owner}")
    for index in range(3):
        cluster.start_merger(index)
    start_ns = get_slice_start(first_time_ns)
    (manifest,) = cluster.read_manifests(start_ns + SLICE_NS, "--sealed", "--from", start_ns)
    assert manifest["state"] != "complete"


def test_host_with_an_empty_disk_leaves_a_gap_that_the_reader_reports(
    cluster: StreamCluster,
) -> None:
    cluster.wait_for_slices(SECOND_NS)
    stop_process(cluster.publishers["host2"])
    stop_process(cluster.writers.pop("host2"))
    shutil.rmtree(cluster.directory / "hosts/host2")
    (cluster.directory / "hosts/host2").mkdir()
    cluster.start_publisher("host2", has_all_events=False)
    end_ns = get_slice_start(time.time_ns()) + SECOND_NS
    result = cluster.run_follow(end_ns)
    assert result.returncode == 1
    assert "host2; --accept-gaps" in result.stderr
    with pytest.raises(curlew.StreamError):
        list(follow_cluster(cluster, to_ns=end_ns))
    manifests = cluster.read_manifests(end_ns, "--accept-gaps")
    assert manifests[0]["state"] == "complete"
    assert {tuple(manifest["gap_sources"]) for manifest in manifests} == {(), ("host2",)}


def test_rollback_of_a_host_that_was_unreachable_is_logged_with_its_remedy(
    cluster: StreamCluster,
) -> None:
    directory, snapshot = cluster.directory / "hosts/host2", cluster.directory / "snapshot"
    log_path = cluster.directory / "merger0.log"
    cluster.kill_merger(0)
    with log_path.open("w") as log:
        cluster.start_merger(0, stderr=log)
    cluster.wait_for_slices(SLICE_NS)
    with pause_processes([cluster.publishers["host2"].pid]):
        snapshot.hardlink_to(directory / "curlew-index/listing")  # This preserves the inode.
    cluster.wait_for_slices(2 * SECOND_NS)
    cluster.stop_server("host2")
    stop_process(cluster.publishers["host2"])
    wait_until(lambda: "source host2: " in log_path.read_text(), "the outage's message")
    snapshot.replace(directory / "curlew-index/listing")
    cluster.start_publisher("host2")
    cluster.start_server("host2")
    wait_until(lambda: "delete curlew-index" in log_path.read_text(), "the rollback's message")
    stop_process(cluster.publishers["host2"])
    shutil.rmtree(directory / "curlew-index")
    cluster.start_publisher("host2")  # With --since, because no stamp file was rolled back.
    end_ns = cluster.close_writers()
    cluster.wait_for_output(end_ns, cluster.merge_files())
    assert log_path.read_text().count("delete curlew-index") == 1


def test_stale_listing_delays_a_host_only_while_it_is_served(cluster: StreamCluster) -> None:
    listing = cluster.directory / "hosts/host2/curlew-index/listing"
    cached = cluster.directory / "cached"
    cluster.wait_for_slices(SLICE_NS)
    cached.write_bytes(listing.read_bytes())
    cluster.wait_for_slices(2 * SECOND_NS)
    with pause_processes([cluster.publishers["host2"].pid]):
        cached.replace(listing)
        manifests = cluster.read_manifests(get_slice_start(time.time_ns()) + SECOND_NS, "--sealed")
        assert "host2" in manifests[-1]["missing_sources"]
    end_ns = cluster.close_writers()
    cluster.wait_for_output(end_ns, cluster.merge_files())


def test_damage_at_a_source_or_a_merger_loses_no_event(cluster: StreamCluster) -> None:
    cluster.wait_for_slices(SECOND_NS)
    end_ns = cluster.close_writers()
    expected = cluster.merge_files()
    cluster.wait_for_output(end_ns, expected)
    for index in range(3):
        cluster.kill_merger(index, empties_disk=True)
    path = min((cluster.directory / "hosts/host1").glob("feed.*.stamps"))
    contents = path.read_bytes()
    middle = len(contents) // 2
    path.write_bytes(contents[: middle - 200] + bytes(400) + contents[middle + 200 :])
    for index in range(3):
        cluster.start_merger(index)
    manifests = cluster.read_manifests(end_ns, "--sealed")
    assert any("host1" in manifest["missing_sources"] for manifest in manifests)
    assert path not in cluster.list_merged_files("host1", "--copies=1")
    path.write_bytes(contents)
    cluster.wait_for_output(end_ns, expected)

    wait_until(lambda: path in cluster.list_merged_files("host1"), "two copies")
    for data_path in (cluster.directory / "merger0").glob("slices/*/*.slice"):
        with contextlib.suppress(FileNotFoundError), data_path.open("r+b") as file:
            file.write(b"damage")
    cluster.wait_for_output(end_ns, expected)


def test_npy_records_have_the_fields_and_values_of_the_batch_merge(cluster: StreamCluster) -> None:
    cluster.wait_for_slices(SECOND_NS)
    end_ns = cluster.close_writers()
    cluster.wait_for_output(end_ns, cluster.merge_files())
    batch_path, stream_path = cluster.directory / "batch.npy", cluster.directory / "stream.npy"
    cluster.merge_files("--wide", "-o", batch_path)
    times_ns = np.load(batch_path)["time_ns"]
    from_ns, to_ns = (int(time_ns) for time_ns in np.sort(times_ns)[[-300, -30]])
    cluster.merge_files("--wide", "-o", batch_path, "--from", from_ns, "--to", to_ns)
    expected = np.load(batch_path)
    batches = list(follow_cluster(cluster, from_ns=from_ns, to_ns=to_ns, wide=True))
    records = np.concatenate([batch.records for batch in batches])
    assert cluster.run_follow(to_ns, "--from", from_ns, "--wide", "-o", stream_path).returncode == 0
    assert np.array_equal(np.load(stream_path), records)
    names = sorted(batches[-1].sources)
    records["source"] = [names.index(batches[-1].sources[index]) for index in records["source"]]
    assert records.dtype == expected.dtype
    assert np.array_equal(records, expected)


def test_events_from_before_a_first_estimate_are_placed_as_in_the_batch_merge(
    cluster: StreamCluster, tmp_path_factory: pytest.TempPathFactory
) -> None:
    directory = cluster.directory / "hosts/host0"
    with start_local_servers(1) as addresses:
        host = Host(tmp_path_factory.mktemp("daemon"), addresses)
        host.runtime_directory.mkdir(mode=0o755)
        clock = curlew.Clock(host.runtime_directory)
        with curlew.StampWriter(directory / "early.stamps") as writer:
            for event_id in range(5):
                writer.append_event(clock, event_id)
                writer.flush()
                cluster.read_manifests(time.time_ns(), "--sealed")
            with host.start_daemon():
                host.wait_for_sync()
                wait_until(clock.now, "an answer")
                writer.append_event(clock, 5)
                writer.append_stamp(None, 6)
                writer.close()
    end_ns = cluster.close_writers()
    expected = cluster.merge_files()
    assert (expected.count(",backdated\n"), expected.count(",append_time\n")) == (5, 1)
    cluster.wait_for_output(end_ns, expected)
    wait_until(lambda: directory / "early.stamps" in cluster.list_merged_files("host0"), "the file")


def test_merger_count_can_change_at_a_restart(cluster: StreamCluster) -> None:
    cluster.wait_for_slices(SECOND_NS)
    for index in range(3):
        stop_process(cluster.mergers.pop(index), signal.SIGTERM)
    cluster.urls.pop()
    for index in range(2):
        cluster.start_merger(index)
    end_ns = cluster.close_writers()
    cluster.wait_for_output(end_ns, cluster.merge_files())
