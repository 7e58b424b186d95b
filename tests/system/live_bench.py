"""Scenarios and process inspection for tests of the live bench."""

import contextlib
import json
import subprocess
from pathlib import Path
from typing import Any

from programs import start_program, wait_until

HOST_COUNT = 9
SERVER_COUNT = 6
FINE_SERVER_SETTINGS = 'transmit_latency = "60us", fine_root_distance = true'

TOPOLOGY = """
name = "live-test"
site = [{name = "a", hosts = 6}, {name = "b", hosts = 3}]
server = [{name = "a1", site = "a"}, {name = "a2", site = "a"}, {name = "a3", site = "a"},
          {name = "b1", site = "b"}, {name = "b2", site = "b"}, {name = 'b "3"', site = "b"}]
link = [{between = ["a", "a"], delay = "20us"}, {between = ["b", "b"], delay = "20us"},
        {between = ["a", "b"], delay = "200us"}]
"""


def write_scenario(directory: Path, scored_seconds: int, *events: tuple[int, str]) -> Path:
    """The warmup is 70 minutes. Each event is (seconds after the warmup, its other TOML keys)."""
    tables = ",\n".join(f'{{at = "70m{seconds}s", {keys}}}' for seconds, keys in events)
    path = directory / "scenario.toml"
    path.write_text(
        f'warmup = "70m"\nduration = "70m{scored_seconds}s"\nevent = [{tables}]{TOPOLOGY}'
    )
    return path


def write_deployment_scenario(directory: Path, server_settings: str, warmup_s: int) -> Path:
    """Its bound is narrow only with a priority class, NIC timestamps and a second network."""
    servers = ", ".join(
        f'{{name = "{group}-{network}", site = "a", group = "{group}", network = "{network}", '
        f"{server_settings}}}"
        for group in "xyz"
        for network in ("red", "blue")
    )
    scenario = directory / "deployment.toml"
    scenario.write_text(
        f"""
        name = "deployment"
        duration = "{warmup_s + 10}s"
        warmup = "{warmup_s}s"
        dscp = 46
        priority_dscp = 46
        hardware_timestamps = true
        site = [{{name = "a", hosts = 8}}]
        server = [{servers}]
        link = [{{between = ["a", "a"], delay = "20us"}}]
        condition = [
          {{kind = "latency", delay = "300us", awake_delay = "300us"}},
          {{kind = "congestion", standing = "300us"}},
          {{kind = "route_change", forward = "3ms", servers = ["x-red", "y-red", "z-blue"]}},
        ]
        """
    )
    return scenario


def start_live_bench(
    scenario: Path, *arguments: object, program: str | Path = "curlew-bench"
) -> contextlib.AbstractContextManager[subprocess.Popen[str]]:
    """Records the results in the scenario's directory."""
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    return start_program(
        program, "live", scenario, "--json", *arguments, cwd=scenario.parent, **pipes
    )


def read_score(bench: subprocess.Popen[str], expected_exit_code: int) -> Any:
    output, errors = bench.communicate(timeout=600)
    assert bench.returncode == expected_exit_code, errors + output
    return json.loads(output)


def read_process_status(process_id: int) -> dict[str, str]:
    """Returns the fields of /proc/PID/status, or none if the process has exited."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
        status = {key: value.strip() for key, _, value in (line.partition(":") for line in lines)}
        if not status["State"].startswith("Z"):
            return status
    return {}


def identify_processes(process_ids: list[int]) -> set[tuple[int, str]]:
    """Returns the ID and start time of each that has not exited. The kernel reuses IDs."""
    identities = set()
    for process_id in process_ids:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
            state, start_time = fields[0], fields[19]
            if state != "Z":
                identities.add((process_id, start_time))
    return identities


def list_children(bench: subprocess.Popen[str], name: str) -> list[int]:
    expected_fields = {"PPid": str(bench.pid), "Name": name[:15]}.items()  # The kernel truncates.
    process_ids: list[int] = []
    for path in Path(f"/proc/{bench.pid}/task").glob("*/children"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            process_ids += map(int, path.read_text().split())
    return [pid for pid in process_ids if expected_fields <= read_process_status(pid).items()]


def wait_for_children(bench: subprocess.Popen[str], name: str, count: int) -> list[int]:
    def list_expected_children() -> list[int]:
        assert bench.poll() is None, bench.communicate()
        children = list_children(bench, name)
        return children if len(children) == count else []

    return wait_until(list_expected_children, f"{count} {name} processes", timeout=300)
