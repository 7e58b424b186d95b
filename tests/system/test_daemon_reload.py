"""SIGHUP reloads the configuration of curlewd."""

import os
import signal
import subprocess
from pathlib import Path
from typing import Any

from checked_readers import start_checked_readers
from curlew_daemon import Host, start_local_servers
from curlew_server import start_curlew_server
from programs import wait_until


def reload_daemon(host: Host, daemon: subprocess.Popen[str]) -> Any:
    """Returns the status after the reload."""
    reload_count = host.query_json("status")["reload_count"]
    daemon.send_signal(signal.SIGHUP)
    return host.wait_for_status(reload_count=reload_count + 1)


def get_sources(host: Host) -> Any:
    return host.query_json("sources")["sources"]


def list_peer_ports(process_id: int) -> dict[str, int]:
    """Returns the port to which each UDP socket of the process is connected, by inode."""
    targets = " ".join(map(os.path.realpath, Path(f"/proc/{process_id}/fd").iterdir()))
    rows = map(str.split, Path(f"/proc/{process_id}/net/udp").read_text().splitlines()[1:])
    return {row[9]: int(row[2][-4:], 16) for row in rows if f"socket:[{row[9]}]" in targets}


def test_servers_are_replaced_reordered_and_removed_without_a_gap(tmp_path: Path) -> None:
    settings = 'trace_file = "trace.csv"'
    with start_local_servers(6) as addresses:
        host = Host(tmp_path, addresses[:3], settings)
        with (
            host.start_daemon() as daemon,
            start_checked_readers(host.runtime_directory, 1) as readers,
        ):
            host.wait_for_rate()
            unanswered_count = readers.wait_for_answers()["unanswered"]
            for indexes in ([3, 1, 2], [2, 1, 3, 0, 4, 5], [0, 4, 5], [1, 2, 3]):
                old_sockets = list_peer_ports(daemon.pid)
                expected = [addresses[index] for index in indexes]
                Host(tmp_path, expected, settings)
                assert reload_daemon(host, daemon)["reload_error"] is None
                wait_until(lambda: set(host.get_verdicts()) == {"accepted"}, "all servers")
                assert [source["address"] for source in get_sources(host)] == expected
                ports = {int(address.rpartition(":")[2]) for address in expected}
                sockets = list_peer_ports(daemon.pid)
                assert set(sockets.values()) == ports
                kept_ports = {sockets[inode] for inode in sockets.keys() & old_sockets.keys()}
                assert kept_ports == ports & set(old_sockets.values())
            assert readers.check_totals()["unanswered"] == unanswered_count
            daemon.terminate()
            assert daemon.wait(60) == 0
    assert host.run_control("audit", host.state_directory).returncode == 0


def test_bad_or_blocked_file_leaves_the_old_configuration_running(tmp_path: Path) -> None:
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses)
        with host.start_daemon() as daemon:
            host.wait_for_quorum()
            for settings, cause in [
                ("poll_intervall = 1", "curlewd.toml:3: poll_intervall"),
                ('key_file = "missing"', "No such file"),
                ('counter = "monotonic_raw"', "counter: changing this setting requires a restart"),
            ]:
                Host(tmp_path, addresses[:1], settings)
                status = reload_daemon(host, daemon)
                assert cause in status["reload_error"] and status["server_count"] == 3
            assert "curlew_reload_failed 1" in host.run_control("metrics").stdout
            Host(tmp_path, addresses)
            assert reload_daemon(host, daemon)["reload_error"] is None

            host.config_path.unlink()
            os.mkfifo(host.config_path)
            daemon.send_signal(signal.SIGHUP)
            count = host.query_json("status")["exchange_count"]
            wait_until(lambda: host.query_json("status")["exchange_count"] > count, "an exchange")
            daemon.terminate()
            assert daemon.wait(60) == 0


def test_keys_and_declarations_are_reloaded(tmp_path: Path) -> None:
    server_keys, client_keys = tmp_path / "server.keys", tmp_path / "client.keys"
    server_keys.write_text(f"1 AES128 HEX:{'11' * 16}\n")
    client_keys.write_text(f"1 AES128 HEX:{'22' * 16}\n")
    with start_curlew_server("--local", "--threads", 1, "--key-file", server_keys) as server:
        host = Host(tmp_path, [f"127.0.0.1:{server.port}"], 'key_file = "client.keys"')
        config_text = host.config_path.read_text() + "key = 1\n"
        host.config_path.write_text(config_text)
        with host.start_daemon() as daemon:
            wait_until(lambda: host.query_json("status").get("request_count"), "a request")
            assert host.query_json("status")["exchange_count"] == 0
            client_keys.write_text(server_keys.read_text())
            reload_daemon(host, daemon)
            host.wait_for_quorum()

            host.config_path.write_text(config_text + 'min_delay = "50ms"\n')
            reload_daemon(host, daemon)
            wait_until(
                lambda: "100ms (disproved)" in host.run_control("sources").stdout, "a disproof"
            )
            assert "declaration_disproved" in wait_until(host.get_alarms, "an alarm")
            host.read_checked_time()

            host.config_path.write_text(config_text)
            reload_daemon(host, daemon)
            wait_until(lambda: not get_sources(host)[0]["declaration_disproved"], "its end")
            host.wait_for_status(alarms=[])
