"""Without /etc/machine-id, a new host name keeps the calibration and the history."""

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
        for index in range(2):
            socket.sethostname(f"container-{index}")
            with host.start_daemon() as daemon:
                status = host.wait_for_status(process_id=daemon.pid)
                assert bool(status["loaded_calibration"]) == (index > 0)
                wait_until(lambda: host.query_json("status")["saved_calibration"], "a calibration")
                daemon.terminate()
                daemon.wait()
    report = run_program("curlewctl", "audit", host.state_directory, "--json").stdout
    assert "container-1" in report
    assert "another machine" not in report


def test_host_name_change_keeps_the_calibration_and_the_history(tmp_path: Path) -> None:
    run_in_network_namespace(check_host_name_change, tmp_path, SETUP, "--mount", "--uts")
