"""Small scenarios at the edges of the simulator's models."""

import json
from pathlib import Path
from typing import Any

import pytest
from programs import run_program


def simulate_site(directory: Path, server_keys: str, events: str, *arguments: object) -> Any:
    servers = ", ".join(f'{{name = "s{index}", site = "a"{server_keys}}}' for index in range(3))
    (directory / "site.toml").write_text(
        f"""
        name = "site"
        duration = "8m"
        warmup = "6m"
        site = [{{name = "a", hosts = 30}}]
        server = [{servers}]
        link = [{{between = ["a", "a"], delay = "20us"}}]
        event = [{events}]
        """
    )
    result = run_program(
        *("curlew-bench", "simulate", "site.toml", "--json", "--threads=1", "--no-snapshots"),
        *arguments,
        cwd=directory,
    )
    assert result.returncode in (0, 1), result.stderr
    return json.loads(result.stdout)


def test_few_background_hosts_load_a_slow_server(tmp_path: Path) -> None:
    score = simulate_site(tmp_path, ', service_time = "200us"', "", "--hosts=24")
    assert score["verdict"] == "passed"


@pytest.mark.parametrize("downtime", ['kind = "restart", mode = "crash"', 'kind = "pause"'])
def test_suspend_without_a_running_daemon_breaks_no_promise(tmp_path: Path, downtime: str) -> None:
    events = f'{{at = "6m20s", duration = "30s", {downtime}}},'
    control = simulate_site(tmp_path, "", events, "--hosts=2")
    assert control["verdict"] == "passed" and control["availability"] > 0.95
    events += '{at = "6m30s", duration = "3s", kind = "suspend"}'
    score = simulate_site(tmp_path, "", events, "--hosts=2")
    assert (score["verdict"], score["refined_coverage"]) == ("passed", 1)
    # Of the 117 probed seconds, the 17 from the resume to the daemon's return have no answer.
    assert 90 / 117 < score["availability"] <= 100 / 117
