"""Kills the daemon between the reset of the page for a new counter and its first history write."""

import csv
import signal
from pathlib import Path

import pytest
from curlew_daemon import Host, start_local_servers
from programs import build_command, run_program, start_program, wait_until


@pytest.mark.parametrize("system_call", ["write", "fsync"])
def test_kill_after_a_page_reset_keeps_the_last_answers(tmp_path: Path, system_call: str) -> None:
    def read_answer() -> dict[str, int]:
        answer = host.query_json("now")
        return answer if answer["time_ns"] else {}

    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses, 'counter = "monotonic_raw"')
        with host.start_daemon() as daemon:
            host.wait_for_rate()
            answer = wait_until(read_answer, "an answer")
            daemon.kill()
            daemon.wait(60)
        host.config_path.write_text(host.config_path.read_text().replace("monotonic_raw", "auto"))
        with start_program(
            *("/usr/bin/strace", "-f", "-o", tmp_path / "strace.log"),
            *("-P", host.state_directory / "history/0000000001.history"),
            *("-e", f"inject={system_call}:signal=SIGKILL"),
            *build_command("curlewd", "--config", host.config_path),
        ) as tracer:
            assert tracer.wait(60) == -signal.SIGKILL
        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid)
            daemon.terminate()
            daemon.wait(60)
    assert not (host.runtime_directory / "clock.ended").exists()
    text = f"counter\n{answer['counter']}\n"
    result = run_program(
        "curlewctl", "restamp", "--state-dir", host.state_directory, "-", input=text
    )
    assert next(csv.DictReader(result.stdout.splitlines()))["time_ns"] == str(answer["time_ns"])
