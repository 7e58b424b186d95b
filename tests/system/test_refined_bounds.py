"""Tests the refined bounds of audit, restamp and merge on the history of a real daemon."""

import csv
import dataclasses
import json
import random
import shutil
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import curlew
import pytest
from capture_files import encode_pcap, make_frame
from curlew_daemon import Host
from programs import run_program
from scripted_server import get_addresses, start_scripted_servers

Interval = tuple[int, int]


@dataclasses.dataclass
class Recording:
    """`directory` has the history, and the events as counters.csv, a.stamps and a.pcap."""

    directory: Path
    # The servers' time before and after each event.
    true_ranges: list[Interval]

    def read_intervals(self, *arguments: object) -> list[Interval]:
        result = run_program("curlewctl", *arguments, cwd=self.directory)
        assert (result.returncode, "warning" in result.stderr) == (0, False), result.stderr
        rows = csv.DictReader(result.stdout.splitlines())
        return [(int(row["earliest_ns"]), int(row["latest_ns"])) for row in rows]

    def run_audit(self, *arguments: object) -> Any:
        begin, end = (
            datetime.fromtimestamp(self.true_ranges[index][0] / 1e9, UTC).isoformat()
            for index in (0, -1)
        )
        period = ["--from", begin, "--to", end]
        return run_program("curlewctl", "audit", *period, *arguments, cwd=self.directory)


@pytest.fixture(scope="module", name="recording")
def record_events(tmp_path_factory: pytest.TempPathFactory) -> Recording:
    """The requests' route gets 300 us shorter at the end, which later proofs show."""
    directory = tmp_path_factory.mktemp("refined")
    counters, true_ranges = [], []
    with start_scripted_servers(3) as servers:
        for server in servers:
            server.draw_extra_delay_ns = lambda _: random.randrange(300_000, 320_000)
        host = Host(directory, get_addresses(servers), 'max_slew_ppm = 1\npoll_interval = "250ms"')
        with host.start_daemon() as daemon:
            host.wait_for_rate()
            time.sleep(3)
            clock = curlew.Clock(host.runtime_directory)
            with curlew.StampWriter(directory / "a.stamps") as writer:
                for event_id in range(200):
                    before_ns = time.time_ns()
                    counters.append(clock.read_counter())
                    true_ranges.append((before_ns, time.time_ns()))
                    writer.append_event(clock, event_id, counters[-1])
                    time.sleep(0.01)
            for server in servers:
                server.draw_extra_delay_ns = lambda _: 0
            time.sleep(4)
            daemon.terminate()
            daemon.wait()
    (directory / "counters.csv").write_text("".join(f"{row}\n" for row in ["counter", *counters]))
    packets = [(before_ns, make_frame("a")) for before_ns, _ in true_ranges]
    (directory / "a.pcap").write_bytes(encode_pcap(packets))
    return Recording(directory, true_ranges)


@pytest.mark.parametrize(
    ("command", "name"),
    [
        ("restamp", "counters.csv"),
        ("restamp", "a.pcap"),
        ("merge", "a.pcap"),
        ("merge", "a.stamps"),
    ],
)
def test_intervals_narrow_and_hold_true_time(recording: Recording, command: str, name: str) -> None:
    served = recording.read_intervals(command, "--state-dir=state", "--as-served", name)
    refined = recording.read_intervals(command, "--state-dir=state", name)
    for outer, inner, (before_ns, after_ns) in zip(
        served, refined, recording.true_ranges, strict=True
    ):
        assert outer[0] <= inner[0] <= after_ns
        assert before_ns <= inner[1] <= outer[1]
    assert served[-1][1] - refined[-1][1] > 50_000


def test_stamps_get_the_intervals_of_their_counters(recording: Recording, tmp_path: Path) -> None:
    """A history beside the file needs no option."""
    shutil.copytree(recording.directory / "state/history", tmp_path / "history")
    stamps = recording.read_intervals(
        "merge", shutil.copy(recording.directory / "a.stamps", tmp_path)
    )
    counters = recording.read_intervals("restamp", "--state-dir=state", "counters.csv")
    for stamp, counter in zip(stamps, counters, strict=True):
        assert 0 <= counter[0] - stamp[0] <= 10
        assert 0 <= stamp[1] - counter[1] <= 10


def test_stamps_that_the_history_lacks_keep_their_intervals(recording: Recording) -> None:
    time_ns = recording.true_ranges[-1][0]
    row = f"{time_ns},{time_ns - 900_000},{time_ns + 900_000}"
    text = f"time_ns,earliest_ns,latest_ns\n{row}\n"
    state_option = f"--state-dir={recording.directory / 'state'}"
    result = run_program("curlewctl", "merge", state_option, "-", input=text)
    assert (result.returncode, row in result.stdout) == (0, True)
    assert "1 of 1 stamps keep their served intervals" in result.stderr
    result = run_program("curlewctl", "merge", f"{state_option}-missing", "-", input=text)
    assert (result.returncode, row in result.stdout) == (0, True)
    assert "cannot find the history" in result.stderr


def test_audit_judges_the_bounds_that_the_user_selects(recording: Recording) -> None:
    # Finds the tolerance at which the refined bounds just pass.
    failing_us, passing_us = 1, 1000
    while passing_us - failing_us > 1:
        tolerance_us = (failing_us + passing_us) // 2
        options = ["--state-dir=state", "--fail-on-violation", f"--tolerance={tolerance_us}us"]
        if recording.run_audit(*options, "--judge=refined").returncode == 0:
            passing_us = tolerance_us
        else:
            failing_us = tolerance_us
    tolerance = f"--tolerance={passing_us}us"
    for judge in ([], ["--judge=served"]):
        result = recording.run_audit("state", tolerance, "--json", "--fail-on-violation", *judge)
        report = json.loads(result.stdout)
        assert (result.returncode, report["failed_host_count"]) == (3, 1)
        assert report["within_tolerance"] < report["refined_within_tolerance"] == 1
        assert report["refined_failed_host_count"] == 0
    assert (
        "With refined bounds, 1 host stayed within"
        in recording.run_audit("state", tolerance, "--html").stdout
    )
    report = json.loads(
        recording.run_audit("--state-dir=state", f"--tolerance={failing_us}us", "--json").stdout
    )
    failed_ns = sum(period["failed_ns"] for period in report["refined_failed_periods"])
    assert 0 < failed_ns == report["duration_ns"] - report["refined_within_tolerance_ns"]
