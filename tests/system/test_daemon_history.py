"""Tests the history that a real curlewd writes."""

import csv
import json
import shutil
import struct
import time
from pathlib import Path

from curlew_daemon import Host, start_local_servers
from programs import run_program


def test_restamp_repeats_the_answers_served_before_during_and_after_a_crash(tmp_path: Path) -> None:
    answers = []
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses)
        for is_last_run in (False, True):
            with host.start_daemon() as daemon:
                host.wait_for_status(process_id=daemon.pid)
                host.wait_for_sync()
                answers += [host.query_json("now") for _ in range(10)]
                if is_last_run:
                    daemon.terminate()
                    daemon.wait(timeout=60)
                else:
                    daemon.kill()
                    answers += [host.query_json("now") for _ in range(10)]

    text = "counter\n" + "".join(f"{answer['counter']}\n" for answer in answers)
    result = run_program(
        "curlewctl", "restamp", "--as-served", "--state-dir", host.state_directory, "-", input=text
    )
    assert result.returncode == 0, result.stderr
    assert any(answer["time_ns"] for answer in answers)
    for row, answer in zip(csv.DictReader(result.stdout.splitlines()), answers, strict=True):
        assert row.pop("status") == answer["status"]
        estimate_columns = ("estimate_ns", "wide_earliest_ns", "wide_latest_ns", "estimate_kind")
        estimate_fields = [row.pop(column) for column in estimate_columns]
        assert answer["time_ns"] is None or not any(estimate_fields)
        assert {
            key: json.loads(value or "null") for key, value in row.items()
        }.items() <= answer.items()

    result = host.run_control(
        "audit", "--state-dir", host.state_directory, "--tolerance", "1ms", "--json"
    )
    report = json.loads(result.stdout)
    assert report["within_tolerance"] > 0
    assert report["gaps"] == []


def test_restamp_converts_a_system_time_from_the_recorded_samples(tmp_path: Path) -> None:
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses, "max_slew_ppm = 10")
        with host.start_daemon() as daemon:
            host.wait_for_sync()
            times_ns = []
            for _ in range(20):
                times_ns.append(time.time_ns())
                time.sleep(0.1)
            daemon.terminate()
            daemon.wait(timeout=60)

    text = "system_time_ns\n" + "".join(f"{time_ns}\n" for time_ns in times_ns)
    arguments = ["restamp", "--state-dir", host.state_directory, "-"]
    overridden = run_program("curlewctl", *arguments, "--max-slew-ppm=150000", input=text)
    assert "unsynchronized" in overridden.stdout
    result = run_program("curlewctl", *arguments, input=text)
    assert (result.returncode, result.stderr) == (0, "")
    rows = [row for row in csv.DictReader(result.stdout.splitlines()) if row["time_ns"]]
    assert rows
    # The servers serve the system clock, so it is the true time.
    for row in rows:
        assert int(row["earliest_ns"]) <= int(row["system_time_ns"]) <= int(row["latest_ns"])
    (report,) = json.loads(host.run_control("audit", "--json", host.state_directory).stdout)[
        "hosts"
    ]
    assert [server["address"] for server in report["servers"] if server["references"]] == addresses


def test_restamp_does_not_guess_after_the_runtime_directory_was_deleted(tmp_path: Path) -> None:
    counters = []
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses)
        for _ in range(2):
            with host.start_daemon() as daemon:
                host.wait_for_sync()
                # A segment with a measured rate outlasts the restart.
                time.sleep(0 if counters else 3)
                counters.append(host.query_json("now")["counter"])
                daemon.terminate()
                daemon.wait(timeout=60)
            shutil.rmtree(host.runtime_directory)

    text = "counter\n{}\n{}\n".format(*counters)
    result = run_program(
        "curlewctl", "restamp", "--state-dir", host.state_directory, "-", input=text
    )
    rows = csv.DictReader(result.stdout.splitlines())
    assert [row["status"] == "unknown" for row in rows] == [False, True]


def test_audit_reports_the_downtime_after_a_death_inside_a_commit(tmp_path: Path) -> None:
    head_offset, ring_offset, segment_size, ring_length = 32, 64, 128, 64
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses)
        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid)
            host.wait_for_sync()
            daemon.kill()
            daemon.wait(timeout=60)
        counter = host.query_json("now")["counter"]
        # Steps 1 and 2 of a commit, as in docs/reference/clock-page.md.
        with (host.runtime_directory / "clock").open("r+b", buffering=0) as page:
            sequence = struct.unpack_from("<Q", page.read(), head_offset)[0] // 2
            page.seek(ring_offset + (sequence + 1) % ring_length * segment_size)
            page.write(struct.pack("<Q", counter))
            page.seek(head_offset)
            page.write(struct.pack("<Q", 2 * sequence + 1))
        assert host.query_json("now")["status"] == "unsynchronized"
        time.sleep(1)
        with host.start_daemon() as daemon:
            host.wait_for_status(process_id=daemon.pid)
            daemon.terminate()
            daemon.wait(timeout=60)

    result = host.run_control(
        "audit", "--state-dir", host.state_directory, "--tolerance", "1ms", "--json"
    )
    assert any(
        violation["kind"] == "unsynchronized" and violation["duration_ns"] >= 10**9
        for violation in json.loads(result.stdout)["violations"]
    )
