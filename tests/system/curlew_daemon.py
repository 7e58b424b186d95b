"""Runs curlewd against loopback servers and queries it through curlewctl."""

import contextlib
import json
import os
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from curlew_server import start_curlew_server
from programs import build_command, run_program, start_program, wait_until

EXIT_CODES = {
    "serving": 0,
    "unsynchronized": 3,
    "never_synchronized": 4,
    "stopped": 5,
    "absent": 6,
    "unresponsive": 7,
}


@contextlib.contextmanager
def start_local_servers(server_count: int) -> Iterator[list[str]]:
    """Yields the addresses of servers that serve the system clock."""
    with contextlib.ExitStack() as stack:
        servers = [
            stack.enter_context(start_curlew_server("--local", "--threads", 1))
            for _ in range(server_count)
        ]
        yield [f"127.0.0.1:{server.port}" for server in servers]


def clear_fault(fault_path: Path) -> None:
    """The bench's daemon maps the file, so it must not be truncated."""
    with fault_path.open("r+") as fault_file:
        fault_file.write("0")


class Host:
    """The configuration and directories of one daemon, which persist across its restarts."""

    def __init__(
        self,
        directory: Path,
        addresses: Sequence[str],
        settings: str = "",
        fault_path: Path | None = None,
    ) -> None:
        """`settings` precedes the server tables. `fault_path` selects the bench's daemon."""
        self.program = (
            ["curlew-bench-daemon", f"--fault-file={fault_path}"] if fault_path else ["curlewd"]
        )
        self.config_path = directory / "curlewd.toml"
        self.state_directory = directory / "state"
        self.runtime_directory = directory / "run"
        servers = "".join(f'[[server]]\naddress = "{address}"\n' for address in addresses)
        self.config_path.write_text(
            f'state_dir = "state"\nruntime_dir = "run"\n{settings}\n{servers}'
        )

    def start_daemon(
        self, **options: Any
    ) -> contextlib.AbstractContextManager[subprocess.Popen[str]]:
        return start_program(
            self.program[0], *self.program[1:], "--config", self.config_path, **options
        )

    def run_control(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        return run_program("curlewctl", "--runtime-dir", self.runtime_directory, *arguments)

    def query_json(self, subcommand: str) -> Any:
        return json.loads(self.run_control(subcommand, "--json").stdout)

    def get_verdicts(self) -> list[str]:
        return [source["verdict"] for source in self.query_json("sources")["sources"]]

    def get_alarms(self) -> dict[str, str]:
        alarms = self.query_json("status").get("alarms", [])
        return {alarm["kind"]: alarm["message"] for alarm in alarms}

    def wait_for_status(self, **expected: object) -> Any:
        """Returns the first status that has all the `expected` field values."""

        def get_matching_status() -> Any:
            status = self.query_json("status")
            return all(status.get(key) == value for key, value in expected.items()) and status

        return wait_until(get_matching_status, f"a status with {expected}")

    def wait_for_sync(self) -> None:
        result = self.run_control("wait-sync")
        assert result.returncode == 0, result.stderr

    def wait_for_rate(self) -> None:
        """Waits for a rate bound of 100 ppm, with which holdover lasts for several seconds."""
        wait_until(lambda: (self.query_json("now")["rate_bound_ppb"] or 1e9) < 1e5, "a rate")

    def wait_for_quorum(self) -> None:
        """Waits until the current process has published time from its own exchanges."""

        def has_quorum() -> bool:
            status = self.query_json("status")
            return bool(
                status["state"] == "serving"
                and status["bound_composition"]
                and status["exchange_count"] >= status["server_count"]
            )

        wait_until(has_quorum, "a quorum")

    def read_checked_time(self, server_offset_ns: int = 0) -> int:
        """Returns the next answer, after checking that its interval holds the servers' time."""

        def read_time() -> Any:
            before_ns = time.time_ns() + server_offset_ns
            answer = self.query_json("now")
            if answer["time_ns"] is not None:
                assert answer["earliest_ns"] <= time.time_ns() + server_offset_ns
                assert answer["latest_ns"] >= before_ns
            return answer["time_ns"]

        return int(wait_until(read_time, "an answer"))


def start_with_injection(
    host: Host, path: Path, injection: str
) -> contextlib.AbstractContextManager[subprocess.Popen[str]]:
    """Starts the daemon, as the direct child, with a fault in its system calls on `path`."""
    return start_program(
        *("/usr/bin/strace", "-D", "-f", "-o", os.devnull, "-P", path, f"--inject={injection}"),
        *build_command("curlewd", "--config", host.config_path),
    )
