"""Kills the daemon between the reset of the page for a new counter and its first history write."""

import csv
import json
import os
import signal
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from curlew_daemon import Host, start_local_servers
from programs import build_command, run_program, start_program, wait_until


def wait_for_answer(host: Host) -> dict[str, int]:
    def read_answer() -> dict[str, int]:
        answer = host.query_json("now")
        return answer if answer["time_ns"] else {}

    return wait_until(read_answer, "an answer")


def predict_next_file(host: Host) -> Path:
    """Adds an empty file whose number exceeds the time, so that the next one gets its successor."""
    directory = host.state_directory / "history"
    series = next(directory.iterdir()).name.partition("-")[0]
    (directory / f"{series}-9000000000000000.history").touch()
    return directory / f"{series}-9000000000000001.history"


@pytest.mark.parametrize("system_call", ["write", "fsync"])
def test_kill_after_a_page_reset_keeps_the_last_answers(tmp_path: Path, system_call: str) -> None:
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses, 'counter = "monotonic_raw"')
        with host.start_daemon() as daemon:
            host.wait_for_rate()
            answer = wait_for_answer(host)
            daemon.kill()
            daemon.wait(60)
        host.config_path.write_text(host.config_path.read_text().replace("monotonic_raw", "auto"))
        with start_program(
            *("/usr/bin/strace", "-f", "-o", tmp_path / "strace.log"),
            *("-P", predict_next_file(host)),
            *("-e", f"inject={system_call}:signal=SIGKILL"),
            *build_command("curlewd", "--config", host.config_path),
        ) as tracer:
            assert tracer.wait(60) == -signal.SIGKILL
        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid)
            daemon.terminate()
            daemon.wait(60)
    assert not list(host.runtime_directory.glob("clock.ended*"))
    text = f"counter\n{answer['counter']}\n"
    result = run_program(
        "curlewctl", "restamp", "--state-dir", host.state_directory, "-", input=text
    )
    assert next(csv.DictReader(result.stdout.splitlines()))["time_ns"] == str(answer["time_ns"])


def test_second_page_reset_keeps_the_answers_of_both_pages(tmp_path: Path) -> None:
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses, 'counter = "monotonic_raw"')
        first_config = host.config_path.read_text()
        with host.start_daemon() as daemon:
            host.wait_for_rate()
            answers = [wait_for_answer(host)]
            daemon.kill()
            daemon.wait(60)
        host.config_path.write_text(first_config.replace("monotonic_raw", "auto"))
        with start_program(
            *("/usr/bin/strace", "-f", "-o", tmp_path / "strace.log"),
            *("-P", predict_next_file(host)),
            *("-e", "inject=fsync:delay_enter=600s"),
            *build_command("curlewd", "--config", host.config_path),
        ) as tracer:
            wait_until(
                lambda: host.query_json("status").get("process_id") not in (None, daemon.pid),
                "a restart",
            )
            process_id = host.query_json("status")["process_id"]
            try:
                answers.append(wait_for_answer(host))
            finally:
                os.kill(process_id, signal.SIGKILL)
                tracer.kill()
                tracer.wait(60)
        host.config_path.write_text(first_config)
        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid)
            daemon.terminate()
            daemon.wait(60)
    assert not list(host.runtime_directory.glob("clock.ended*"))
    for answer in answers:
        time = datetime.fromtimestamp(answer["time_ns"] / 1e9, UTC)
        result = run_program(
            *("curlewctl", "audit", "--json", "--state-dir", host.state_directory),
            *(
                "--from",
                f"{time:%FT%T.%fZ}",
                "--to",
                f"{time + timedelta(milliseconds=1):%FT%T.%fZ}",
            ),
        )
        assert json.loads(result.stdout)["gap_ns"] == 0
