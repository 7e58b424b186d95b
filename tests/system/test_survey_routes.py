"""The route to one address of a name appears during a survey."""

import json
import socket
import subprocess
from pathlib import Path

from curlew_daemon import Host
from network_namespace import run_in_network_namespace
from programs import start_program
from scripted_server import ScriptedServer
from test_dual_stack_votes import NETWORK, set_up_network


def check_address_with_a_late_route_needs_replies(directory: Path) -> None:
    set_up_network(directory, "127.0.0.1 time.invalid\nfd00::9 time.invalid\n")
    with (
        ScriptedServer() as remote,
        ScriptedServer("127.0.0.3") as near,
        socket.socket(type=socket.SOCK_DGRAM) as silent,
    ):
        remote.forward_delay_ns = remote.reverse_delay_ns = 20_000_000
        silent.bind(("127.0.0.4", 22000))
        silent.settimeout(60)
        addresses = [f"time.invalid:{remote.port}", f"127.0.0.3:{near.port}", "127.0.0.4:22000"]
        host = Host(directory, addresses, 'poll_interval = "100ms"')
        arguments = ("survey", host.config_path, "--duration=20s", "--json")
        with start_program("curlewctl", *arguments, stdout=subprocess.PIPE) as survey:
            silent.recv(1)  # The survey has resolved every name before its first request.
            subprocess.run(["ip", "address", "add", "fd00::9", "dev", "lo", "nodad"], check=True)
            proposal = json.loads(survey.communicate()[0])["servers"][0]
    assert proposal["min_forward_delay_ns"] is None
    assert "its address [fd00::9]" in proposal["error"]


def test_address_with_a_late_route_needs_replies(tmp_path: Path) -> None:
    run_in_network_namespace(
        check_address_with_a_late_route_needs_replies, tmp_path, NETWORK, "--mount"
    )
