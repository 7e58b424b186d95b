"""What a host with default settings reports behind a detour."""

from pathlib import Path

from curlew_daemon import Host
from programs import wait_until
from scripted_server import get_addresses, start_scripted_servers


def test_status_names_the_setting_that_keeps_answers(tmp_path: Path) -> None:
    with start_scripted_servers(3) as servers:
        for server in servers[1:]:
            server.forward_delay_ns = 5_000_000
        host = Host(tmp_path, get_addresses(servers))
        text = host.config_path.read_text().replace("[[server]]", '[[server]]\nmin_delay = "1ns"')
        host.config_path.write_text(text)
        with host.start_daemon():

            def get_detour_line() -> str:
                lines = host.run_control("status").stdout.splitlines()
                return next((line for line in lines if "longer_route:" in line), "")

            line = wait_until(get_detour_line, "a limit of longer_route")
            assert line.startswith("Limit")
            assert "route_floors can keep answers" in line
            assert host.query_json("now")["time_ns"] is None
