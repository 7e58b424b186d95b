"""A host stays in the live stream while its real daemon gives no answer."""

import time
from pathlib import Path

from curlew_daemon import Host
from programs import stop_process, wait_until
from scripted_server import get_addresses, start_scripted_servers
from stream_cluster import StreamCluster

SECOND_NS = 10**9


def test_host_stays_in_the_stream_at_its_estimates(tmp_path: Path) -> None:
    with start_scripted_servers(3) as servers:
        host = Host(tmp_path, get_addresses(servers))
        host.runtime_directory.mkdir(mode=0o755)
        cluster = StreamCluster(tmp_path, host.runtime_directory, host_count=1, merger_count=1)

        def check_stream_advances() -> None:
            """Also after a restart of the publisher, which then has no earlier estimate."""
            cluster.wait_for_slices(SECOND_NS)
            stop_process(cluster.publishers["host0"])
            cluster.start_publisher("host0", has_all_events=False)
            cluster.wait_for_slices(SECOND_NS)

        with cluster:
            cluster.start_all()
            manifests = cluster.read_manifests(time.time_ns() + SECOND_NS, "--sealed")
            assert {manifest["state"] for manifest in manifests} == {"sealed"}
            # The first estimate is already in the detour.
            for server in servers:
                server.forward_delay_ns = 6_000_000
            with host.start_daemon() as daemon:
                check_stream_advances()
                assert host.query_json("now")["time_ns"] is None
                for server in servers:
                    server.forward_delay_ns = 0
                host.wait_for_sync()
                check_stream_advances()
                for server in servers:
                    server.forward_delay_ns = 6_000_000
                wait_until(lambda: host.query_json("now")["time_ns"] is None, "no answer")
                check_stream_advances()
                daemon.kill()
                daemon.wait()
            check_stream_advances()
            end_ns = cluster.close_writers()
            expected = cluster.merge_files()
            assert ",backdated\n" in expected and ",proved\n" in expected
            cluster.wait_for_output(end_ns, expected)
