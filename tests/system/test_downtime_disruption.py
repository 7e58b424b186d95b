"""Recorded times after a suspend or a VMClock disruption while no daemon runs."""

import csv
import io
import time
from pathlib import Path

import curlew
import pytest
from curlew_daemon import Host, start_local_servers
from programs import wait_until
from test_vmclock import disrupt_counter, start_calibrated_daemon, write_vmclock


@pytest.mark.parametrize("fault", ["none", "suspend", "vmclock"])
def test_next_daemon_removes_the_intervals_of_a_disrupted_downtime(
    tmp_path: Path, fault: str
) -> None:
    write_vmclock(tmp_path / "vmclock")
    fault_path = tmp_path / "faults"
    # An earlier daemon's suspend must not count again.
    fault_path.write_text("0 5000000000")
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses, 'vmclock = "vmclock"', fault_path=fault_path)
        with start_calibrated_daemon(host) as daemon:
            wait_until((host.state_directory / "calibration").exists, "a save")
            daemon.kill()
    time.sleep(0.01)
    counter_path = tmp_path / "counters.csv"
    counter_path.write_text(f"counter\n{host.query_json('now')['counter']}\n")
    if fault == "suspend":
        fault_path.write_text("0 9000000000")
    elif fault == "vmclock":
        disrupt_counter(host)
    # The servers are gone, so only a saved bound could give an answer.
    with host.start_daemon() as daemon:
        host.wait_for_status(process_id=daemon.pid)
        time.sleep(0.1)
        assert (curlew.Clock(host.runtime_directory).now() is not None) == (fault == "none")
        daemon.terminate()
        assert daemon.wait(60) == 0
    result = host.run_control("restamp", "--state-dir", host.state_directory, counter_path)
    (row,) = csv.DictReader(io.StringIO(result.stdout))
    assert bool(row["earliest_ns"] or row["wide_earliest_ns"]) == (fault == "none")
