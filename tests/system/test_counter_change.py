"""Restarts after which the daemon's counter differs from that of the page."""

import csv
import os
import signal
import tempfile
import time
from pathlib import Path

import curlew
import pytest
from curlew_daemon import Host, start_local_servers
from programs import build_command, run_program, start_program, wait_until
from scripted_server import get_addresses, start_scripted_servers
from test_containers import FIRST_SEQUENCE_BYTES, make_time_prefix, requires_time_namespace
from test_upgrade import RELEASE_DIRECTORY, requires_releases


@requires_releases
@requires_time_namespace
@pytest.mark.parametrize("new_offset_s", [-2, 0])
def test_upgrade_from_a_shifted_page_of_the_first_release_needs_its_deletion(
    tmp_path: Path, new_offset_s: int
) -> None:
    """A documented limit: release 0.1.0 leaves its time namespace's offset in the page."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name, start_local_servers(3) as addresses:
        host = Host(Path(name), addresses, 'counter = "monotonic_raw"')
        command = build_command("curlewd", "--config", host.config_path)
        previous_command = [RELEASE_DIRECTORY / "0.1.0/build/bin/curlewd", *command[1:]]
        log_path = tmp_path / "previous.log"
        with (
            log_path.open("w") as log,
            start_program(*make_time_prefix(-2), *previous_command, stderr=log) as parent,
        ):
            wait_until(lambda: "serving time" in log_path.read_text(), "an answer of release 0.1.0")
            # With this much learning, its holdover outlasts the offset.
            time.sleep(5)
            os.killpg(parent.pid, signal.SIGTERM)
            parent.wait(timeout=60)
        stamp = curlew.Clock(host.runtime_directory).now()
        assert stamp is not None
        assert abs(stamp.time_ns - time.time_ns() - 2 * 10**9) < 10**8
        (host.runtime_directory / "clock").unlink()
        with start_program(*make_time_prefix(new_offset_s), *command):
            wait_until(lambda: host.run_control("status", "--json").stdout, "a new status file")
            host.read_checked_time()


def test_restart_without_a_status_file_keeps_the_page_despite_a_wrong_system_clock(
    tmp_path: Path,
) -> None:
    with start_scripted_servers(3) as servers:
        for server in servers:
            server.offset_ns = 2_000_000_000
        host = Host(tmp_path, get_addresses(servers), 'counter = "monotonic_raw"')
        first_sequences = []
        for _ in range(2):
            with host.start_daemon() as daemon:
                host.wait_for_status(process_id=daemon.pid)
                host.wait_for_sync()
            (host.runtime_directory / "status").unlink()
            page = (host.runtime_directory / "clock").read_bytes()
            first_sequences.append(page[FIRST_SEQUENCE_BYTES])
    assert first_sequences[0] == first_sequences[1]


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL])
@pytest.mark.parametrize("counters", [("auto", "monotonic_raw"), ("monotonic_raw", "auto")])
def test_change_of_counter_records_the_last_answers(
    tmp_path: Path, counters: tuple[str, str], stop_signal: int
) -> None:
    def read_answer() -> dict[str, int]:
        answer = host.query_json("now")
        return answer if answer["time_ns"] else {}

    with start_local_servers(3) as addresses:
        old_setting, new_setting = (f'counter = "{counter}"' for counter in counters)
        host = Host(tmp_path, addresses, old_setting)
        with host.start_daemon() as daemon:
            host.wait_for_rate()
            answers = [wait_until(read_answer, "an answer")]
            daemon.send_signal(stop_signal)
            daemon.wait(60)
        # The holdover may already have ended on a saturated machine.
        answers += filter(None, [read_answer()])
        host.config_path.write_text(host.config_path.read_text().replace(old_setting, new_setting))
        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid)
            daemon.terminate()
            daemon.wait(60)
    text = "counter\n" + "".join(f"{answer['counter']}\n" for answer in answers)
    result = run_program(
        "curlewctl", "restamp", "--state-dir", host.state_directory, "-", input=text
    )
    assert [row["time_ns"] for row in csv.DictReader(result.stdout.splitlines())] == [
        str(answer["time_ns"]) for answer in answers
    ]
