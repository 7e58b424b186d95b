"""curlew-bench live on one machine."""

import contextlib
import json
import shutil
import signal
import time
from pathlib import Path

import pytest
from live_bench import (
    FINE_SERVER_SETTINGS,
    HOST_COUNT,
    SERVER_COUNT,
    identify_processes,
    read_process_status,
    read_score,
    start_live_bench,
    wait_for_children,
    write_deployment_scenario,
    write_scenario,
)
from programs import BUILD_DIRECTORY, Process, run_program, wait_until

FAULTS = [
    (0, 'kind = "restart", mode = "reboot", duration = "30s", hosts = [0, 0]'),
    (1, 'kind = "temperature_step", celsius = 5'),
    (1, 'kind = "server_outage", duration = "8s", servers = ["a3"]'),
    (2, 'kind = "poll_lockstep", duration = "8s", window = "1us"'),
    (2, 'kind = "disk_fault", mode = "stall", duration = "20s", hosts = [1, 1]'),
    (2, 'kind = "disk_fault", mode = "full", duration = "20s", hosts = [2, 2]'),
    (4, 'kind = "restart", mode = "crash", duration = "2s", disk = "stale", hosts = [3, 3]'),
    (4, 'kind = "restart", mode = "crash", duration = "2s", disk = "corrupt", hosts = [4, 4]'),
    (4, 'kind = "restart", mode = "reboot", duration = "2s", disk = "empty", hosts = [5, 5]'),
    (10, 'kind = "pause", duration = "10s", hosts = [6, 6]'),
    (10, 'kind = "duplicate", probability = 0.3, duration = "5s"'),
    (10, 'kind = "loss", probability = 0.2, duration = "5s"'),
    (10, 'kind = "congestion", direction = "both", utilization = 0.3, queue_mean = "50us"'),
    (15, 'kind = "restart", mode = "crash", duration = "2s", hosts = [1, 2]'),
    (15, 'kind = "server_error", step = "200ms", duration = "10s", servers = ["b1", "b2"]'),
    (20, 'kind = "route_change", forward = "3ms", duration = "10s", hosts = [7, 8]'),
    (26, 'kind = "adaptive_error", edge = "latest", duration = "5s", servers = ["b1"]'),
    (26, 'kind = "replay", duration = "5s", servers = ["b2"]'),
]


def install_programs(directory: Path, *names: str) -> Path:
    """Copies built programs out of the checkout, and returns the path of curlew-bench."""
    for name in ("curlew-bench", *names):
        shutil.copy(BUILD_DIRECTORY / "bin" / name, directory)
    return directory / "curlew-bench"


def find_scratch_directories(bench: Process) -> list[Path]:
    """Finds them by the bench's lock descriptors, because a fault may kill any daemon."""
    targets = set()
    for descriptor in Path(f"/proc/{bench.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.add(descriptor.readlink())
    directories = [target for target in targets if target.match("curlew-bench-??????")]
    assert len(directories) == 2, targets
    return directories


def test_large_fleet_reads_replies_at_its_timers_and_still_gains_from_pairs(tmp_path: Path) -> None:
    """Only the second request of a pair finds a host awake, and only it gives a narrow bound."""
    scenario = tmp_path / "pairs.toml"
    scenario.write_text(
        """
        name = "pairs"
        warmup = "10m"
        duration = "10m10s"
        site = [{name = "a", hosts = 500}]
        server = [{name = "x", site = "a"}, {name = "y", site = "a"}, {name = "z", site = "a"}]
        link = [{between = ["a", "a"], delay = "20us"}]
        condition = [{kind = "latency", delay = "300us", awake_delay = "1us"}]
        """
    )
    with start_live_bench(scenario) as bench:
        score = read_score(bench, expected_exit_code=0)
    assert score["metrics"]["max_read_lag_ns"] > 100e6
    assert score["exchange_count"] > 0.98 * score["request_count"]
    assert score["bound_us"]["p50"] < 80


def test_installed_bench_keeps_all_promises_through_real_faults(tmp_path: Path) -> None:
    program = install_programs(tmp_path, "curlew-bench-daemon", "curlew-bench-server")
    with start_live_bench(write_scenario(tmp_path, 38, *FAULTS), program=program) as bench:
        daemons = wait_for_children(bench, "curlew-bench-daemon", HOST_COUNT)
        identities = identify_processes(daemons)
        directories = find_scratch_directories(bench)
        wait_for_children(bench, "curlew-bench-server", SERVER_COUNT - 1)
        wait_until(
            lambda: any("stopped" in read_process_status(pid).get("State", "") for pid in daemons),
            "a paused daemon",
        )
        score = read_score(bench, expected_exit_code=0)

    assert set(score["promises"].values()) == {"held"}
    assert score["coverage"] == 1
    assert score["error_us"]["p50"] < 10
    assert score["restarts"]["crash_count"] == 4
    assert score["restarts"]["reboot_count"] == 2
    assert score["restarts"]["calibration_check_count"] == 3
    assert score["checked_stamp_count"] > 0
    assert score["metrics"]["merged_stamp_count"] > 0
    assert score["recorded_within_target"] >= score["within_target"]
    assert score["metrics"]["misordered_certain_count"] == 0
    assert identities
    assert not identities & identify_processes(daemons)
    assert not any(directory.exists() for directory in directories)


def test_unsynchronized_hosts_record_events_in_their_true_order(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, 5)
    detour = '{at = "65m", kind = "route_change", forward = "3ms", hosts = [6, 8]}'
    scenario.write_text(scenario.read_text().replace("event = []", f"event = [{detour}]"))
    with start_live_bench(scenario) as bench:
        score = read_score(bench, expected_exit_code=0)

    assert [site["availability"] for site in score["sites"]] == [1, 0]
    assert score["recorded_within_target"] == 1
    assert score["wide_interval_count"] == score["sites"][1]["probe_count"]
    assert score["wide_coverage"] == 1
    assert score["metrics"]["merged_estimate_count"] > 0
    assert score["metrics"]["merged_untimed_count"] == 0
    assert score["metrics"]["max_merge_inversion_ns"] <= 100_000


def test_host_settings_and_conditions_give_the_score_of_simulate(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, 10)
    scenario.write_text(
        'poll_interval = "500ms"\nmin_poll_interval = "500ms"\ntolerated_liars = 1\n'
        'condition = [{kind = "latency", delay = "10us", spread = 0.3}]\n' + scenario.read_text()
    )
    options = ("--declare", 0.9)
    with start_live_bench(scenario, *options) as bench:
        score = read_score(bench, expected_exit_code=0)
    result = run_program("curlew-bench", "simulate", scenario, "--json", *options, cwd=tmp_path)
    expected = json.loads(result.stdout)

    assert score["bound_us"]["p50"] == pytest.approx(expected["bound_us"]["p50"], rel=0.2)
    assert score["requests_per_path_second"] == pytest.approx(2, rel=0.2)


@pytest.mark.parametrize(
    ("server_settings", "warmup_s", "max_bound_us"),
    [
        # Each feature removes at least 300 us.
        ('transmit_latency = "300us"', 300, 100),
        # Without any one of the features, the bound would be at least 50 us plus the queues.
        (FINE_SERVER_SETTINGS, 4200, 60),
    ],
)
def test_priority_nic_clocks_and_a_second_network_each_narrow_the_bound(
    tmp_path: Path, server_settings: str, warmup_s: int, max_bound_us: int
) -> None:
    scenario = write_deployment_scenario(tmp_path, server_settings, warmup_s)
    with start_live_bench(scenario) as bench:
        score = read_score(bench, expected_exit_code=0)
    assert score["bound_us"]["p50"] < max_bound_us


def test_interrupt_removes_processes_and_directories_of_a_killed_run_too(tmp_path: Path) -> None:
    directories = []
    for signal_number in (signal.SIGKILL, signal.SIGINT):
        with start_live_bench(write_scenario(tmp_path, 600)) as bench:
            children = wait_for_children(bench, "curlew-bench-daemon", HOST_COUNT)
            children += wait_for_children(bench, "curlew-bench-server", SERVER_COUNT)
            directories += find_scratch_directories(bench)
            bench.send_signal(signal_number)
            assert bench.wait(timeout=60) == -signal_number
            wait_until(
                lambda ids=children: not any(map(read_process_status, ids)), "all children to exit"
            )
    wait_until(lambda: not any(map(Path.exists, directories)), "the directories to be removed")


def test_stalled_bench_is_invalid_and_its_lag_is_no_clock_error(tmp_path: Path) -> None:
    with start_live_bench(write_scenario(tmp_path, 14)) as bench:
        wait_for_children(bench, "curlew-bench-daemon", HOST_COUNT)
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            time.sleep(6)
            bench.send_signal(signal_number)
        score = read_score(bench, expected_exit_code=1)

    assert score["verdict"] == "invalid"
    assert any("could not keep up" in reason for reason in score["invalid_reasons"])
    assert score["probe_count"] == 14 * HOST_COUNT
    assert score["coverage"] == 1
    assert score["error_us"]["max"] < 50


def test_missing_sibling_program_is_named(tmp_path: Path) -> None:
    program = install_programs(tmp_path, "curlew-bench-server")
    result = run_program(program, "live", write_scenario(tmp_path, 600), cwd=tmp_path)
    assert result.returncode == 1
    assert str(tmp_path / "curlew-bench-daemon") in result.stderr


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["--hosts", 100_000], "reduce --hosts"),
        (["--shard", 1], "--peers"),
        (["--shard", 2, "--peers", "127.0.0.1,127.0.0.2"], "--shard must be less"),
        (["--start-timeout", "soon"], "--start-timeout"),
        (["--finish-timeout=-1m"], "--finish-timeout must not be negative"),
    ],
)
def test_bad_options_exit_with_code_2(
    tmp_path: Path, arguments: list[object], expected_message: str
) -> None:
    scenario = write_scenario(tmp_path, 600)
    result = run_program("curlew-bench", "live", scenario, *arguments, cwd=tmp_path)
    assert result.returncode == 2
    assert expected_message in result.stderr


def test_daemons_resume_the_bound_of_the_warmup(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, 5, (0, 'kind = "loss", probability = 1'))
    # The loss starts before the daemons do, so only the saved bound can give answers.
    scenario.write_text(scenario.read_text().replace('at = "70m0s"', 'at = "69m50s"'))
    with start_live_bench(scenario) as bench:
        assert read_score(bench, 0)["availability"] == 1
