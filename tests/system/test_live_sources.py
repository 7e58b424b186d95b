"""curlew-bench live with relays, PTP servers and hardware clocks."""

import csv
import json
from pathlib import Path

import pytest
from live_bench import read_process_status, read_score, start_live_bench, wait_for_children
from programs import run_program, wait_until
from recorded_runs import run_bench

HOST_COUNT = 12


def write_site_scenario(
    directory: Path, sources: list[str], seconds: int, *events: tuple[int, str]
) -> Path:
    """Each event is (seconds after the warmup, its other TOML keys)."""
    servers = ", ".join(f"{{{keys}}}" for keys in sources)
    tables = ", ".join(f'{{at = "20m{start}s", {keys}}}' for start, keys in events)
    path = directory / "scenario.toml"
    path.write_text(
        f"""
        name = "near-sources"
        warmup = "20m"
        duration = "20m{seconds}s"
        probe_interval = "100ms"
        relays.poll_interval = "1s"
        site = [{{name = "a", hosts = {HOST_COUNT}}}, {{name = "b", hosts = 0}}]
        link = [{{between = ["a", "a"], delay = "20us"}}, {{between = ["a", "b"], delay = "200us"}}]
        server = [{servers}]
        event = [{tables}]
        """
    )
    return path


RELAY_SOURCES = [
    *(f'name = "s{index}", site = "b", polled_by = "relays"' for index in range(6)),
    *(
        f'name = "r{index}", site = "a", kind = "relay", transmit_latency = "30us"'
        for index in range(6)
    ),
]


def test_two_lying_relays_two_lying_servers_and_a_lost_relay_cost_no_answer(tmp_path: Path) -> None:
    scenario = write_site_scenario(
        tmp_path,
        RELAY_SOURCES,
        40,
        (0, 'kind = "congestion", direction = "both", utilization = 0.3, queue_mean = "50us"'),
        (1, 'kind = "server_error", step = "2ms", servers = ["s0", "s1"]'),
        (1, 'kind = "server_error", step = "400us", duration = "20s", servers = ["r0", "r1"]'),
        (21, 'kind = "adaptive_error", edge = "latest", servers = ["r0", "r1"]'),
        (2, 'kind = "server_outage", duration = "7s", servers = ["r2"]'),
        (10, 'kind = "restart", mode = "reboot", duration = "4s", relays = ["r3"]'),
        (16, 'kind = "restart", mode = "crash", duration = "5s", relays = ["r4"]'),
        (18, 'kind = "pause", duration = "10s", relays = ["r5"]'),
        (24, 'kind = "loss", probability = 1, relays = ["r2"]'),
        (30, 'kind = "loss", probability = 1, servers = ["r3"]'),
    )
    with start_live_bench(scenario) as bench:
        daemons = wait_for_children(bench, "curlew-bench-daemon", HOST_COUNT + 6)
        wait_for_children(bench, "curlew-bench-server", len(RELAY_SOURCES) - 1)
        wait_until(
            lambda: any("stopped" in read_process_status(pid).get("State", "") for pid in daemons),
            "a paused relay",
        )
        score = read_score(bench, expected_exit_code=0)
    assert set(score["promises"].values()) == {"held", "not_exercised"}
    assert score["coverage"] == 1
    assert score["availability"] == 1


def test_hosts_have_no_time_but_the_relays(tmp_path: Path) -> None:
    """The bench must serve the relays' pages, so an error of their servers reaches the hosts."""
    names = ", ".join(f'"s{index}"' for index in range(6))
    scenario = write_site_scenario(
        tmp_path,
        RELAY_SOURCES,
        12,
        (0, f'kind = "server_error", step = "50ms", servers = [{names}]'),
    )
    with start_live_bench(scenario) as bench:
        score = json.loads(bench.communicate(timeout=600)[0])
    assert score["error_us"]["max"] == pytest.approx(50_000, rel=0.05)


PTP_SOURCES = [
    *(f'name = "far{index}", site = "b"' for index in range(3)),
    'name = "near", site = "a", fine_root_distance = true',
    'name = "grandmaster", site = "a", kind = "ptp", max_error = "2us"',
    'name = "nic", site = "a", kind = "phc", max_error = "2us"',
]


def test_ptp_server_and_hardware_clock_complete_a_quorum_behind_a_cut(tmp_path: Path) -> None:
    scenario = write_site_scenario(
        tmp_path, PTP_SOURCES, 20, (0, 'kind = "loss", probability = 1, links = "remote"')
    )
    with start_live_bench(scenario) as bench:
        score = read_score(bench, expected_exit_code=0)
    assert score["coverage"] == score["availability"] == 1
    # The remote servers prove 200 us at best.
    assert score["bound_us"]["max"] < 200
    assert score["bound_us"]["p99"] < 100


def test_wrong_unlocked_and_silent_ptp_sources_give_no_wrong_answer(tmp_path: Path) -> None:
    both = 'servers = ["grandmaster", "nic"]'
    scenario = write_site_scenario(
        tmp_path,
        PTP_SOURCES,
        30,
        (0, f'kind = "server_error", step = "37s", duration = "6s", {both}'),
        (6, f'kind = "source_unlock", step = "300us", duration = "16s", {both}'),
        (23, f'kind = "server_outage", duration = "3s", {both}'),
        (10, 'kind = "restart", mode = "reboot", duration = "1s", hosts = [0, 0]'),
        (10, 'kind = "pause", duration = "5s", hosts = [1, 1]'),
    )
    with start_live_bench(scenario) as bench:
        score = read_score(bench, expected_exit_code=0)
    assert score["promises"]["liars"] == "held"
    assert score["coverage"] == 1
    # Only the rebooted host misses answers, as it does in the simulator.
    simulation = run_program("curlew-bench", "simulate", scenario, "--json", cwd=tmp_path)
    expected_availability = json.loads(simulation.stdout)["availability"]
    assert score["availability"] >= expected_availability - 0.002 > 1 - 1 / HOST_COUNT
    table = run_bench(tmp_path, "results", "export", score["run_id"], "--content=hosts")
    availabilities = [float(row["availability"]) for row in csv.DictReader(table.splitlines())]
    assert availabilities[1:] == [1] * (HOST_COUNT - 1)
    # It answers for the 10 s before its reboot, and then waits 25 s for its saved ceiling.
    assert availabilities[0] > 0.34
