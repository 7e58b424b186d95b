"""Small scenarios at the edges of the simulator's models."""

import json
from pathlib import Path
from typing import Any

from open_bug import expect_open_bug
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


def test_suspend_without_a_daemon_breaks_no_promise(tmp_path: Path) -> None:
    events = '{at = "6m20s", duration = "30s", kind = "restart", mode = "crash"},'
    events += '{at = "6m30s", duration = "3s", kind = "suspend"}'
    verdict = simulate_site(tmp_path, "", events, "--hosts=2")["verdict"]
    expect_open_bug(
        verdict,
        is_correct=verdict == "passed",
        has_symptom=verdict == "failed",
        journal_file="bug-suspend-event-fails-falsely.md",
    )
