"""Without /etc/machine-id, a new host name keeps the calibration, but not the history."""

import json
import socket
import subprocess
from pathlib import Path

from curlew_daemon import Host, start_local_servers
from network_namespace import run_in_network_namespace
from programs import run_program, wait_until

SETUP = "ip link set lo up; [ ! -e /etc/machine-id ] || mount --bind /dev/null /etc/machine-id"


def check_host_name_change(directory: Path) -> None:
    subprocess.run(["sh", "-ec", SETUP], check=True)
    with start_local_servers(3) as addresses:
        host = Host(directory, addresses, 'poll_interval = "100ms"')
        for index, host_name in enumerate(("container-0", "container-1", "a" * 32, "b" * 32)):
            socket.sethostname(host_name)
            with host.start_daemon() as daemon:
                status = host.wait_for_status(process_id=daemon.pid)
                assert bool(status["loaded_calibration"]) == (index > 0)
                wait_until(lambda: host.query_json("status")["saved_calibration"], "a calibration")
                daemon.terminate()
                daemon.wait()
            # A renamed host is indistinguishable from a clone, which has no earlier history.
            report = run_program("curlewctl", "audit", host.state_directory, "--json").stdout
            assert json.loads(report)["hosts"][0]["machine_id"] == host_name
            assert ("another machine" in report) == (index > 0)


def test_host_name_change_keeps_only_the_calibration(tmp_path: Path) -> None:
    run_in_network_namespace(check_host_name_change, tmp_path, SETUP, "--mount", "--uts")
