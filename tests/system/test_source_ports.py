"""The daemon opens few source ports, so that it does not fill a firewall's table."""

from pathlib import Path

from curlew_daemon import Host
from programs import wait_until
from scripted_server import ScriptedServer


def test_uses_seven_ports_and_one_more_in_32_polls(tmp_path: Path) -> None:
    ports: list[int] = []

    def record_port(port: int) -> int:
        ports.append(port)
        return 0

    with ScriptedServer() as server:
        server.draw_extra_delay_ns = record_port
        with Host(tmp_path, [server.address], 'poll_interval = "100ms"').start_daemon():
            wait_until(lambda: len(ports) >= 60, "60 requests")
    assert len(set(ports[:30])) == 7, ports
    assert len(set(ports[:60])) == 8, ports
