"""Records which time `curlewctl audit` passes on one host, as served and refined."""

import datetime
import json
from pathlib import Path
from typing import Any

import programs

from check_promises.record import Recorder

# The hosts' bounds and errors lie on both sides of each.
_TOLERANCES_US = (50, 150, 400, 900)


def record_audits(recorder: Recorder, host: str, state_directory: Path) -> None:
    """The daemon must not be running. One that was killed at its start has no history."""
    for tolerance_us in _TOLERANCES_US:
        command = [programs.PROGRAM_DIRECTORY / "curlewctl", "audit", "--json"]
        command += ["--state-dir", state_directory, f"--tolerance={tolerance_us}us"]
        if not (output := programs.read_output(command, check=False)):
            return
        report = json.loads(output)
        failed_periods = {
            "served": report["violations"] + report["gaps"],
            "refined": report["refined_failed_periods"],
        }
        recorder.add_event(
            "audit",
            host,
            tolerance_ns=report["tolerance_ns"],
            period=_parse_period(report),
            **{key: sorted(map(_parse_period, value)) for key, value in failed_periods.items()},
        )


def _parse_period(period: dict[str, Any]) -> list[int]:
    seconds, _, fraction = period["from"].removesuffix("Z").partition(".")
    from_ns = int(datetime.datetime.fromisoformat(f"{seconds}Z").timestamp()) * 10**9
    from_ns += int(fraction.ljust(9, "0"))
    return [from_ns, from_ns + period["duration_ns"]]
