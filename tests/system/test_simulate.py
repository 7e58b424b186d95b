"""Runs the simulate, trace and swarm commands as a user does."""

import csv
import json
import re
import subprocess
from pathlib import Path

import pytest
from open_bug import expect_open_bug
from programs import SOURCE_DIRECTORY, run_program

STORM_PATH = SOURCE_DIRECTORY / "scenarios" / "storm.toml"


@pytest.fixture(name="example_path")
def write_documented_example(tmp_path: Path) -> Path:
    manual = (SOURCE_DIRECTORY / "bench/docs/scenarios.md").read_text(encoding="utf-8")
    path = tmp_path / "detour.toml"
    path.write_text(re.findall(r"```toml\n(.*?)```", manual, re.DOTALL)[0])
    return path


def run_bench(directory: Path, *arguments: object) -> subprocess.CompletedProcess[str]:
    return run_program("curlew-bench", *arguments, cwd=directory)


@pytest.mark.parametrize(
    ("settings", "max_request_rate"), [("", 1.13), ('min_poll_interval = "1s"\n', 1.02)]
)
def test_scaled_storm_keeps_every_promise(
    tmp_path: Path, settings: str, max_request_rate: float
) -> None:
    (tmp_path / "storm.toml").write_text(settings + STORM_PATH.read_text())
    result = run_bench(tmp_path, "simulate", "storm.toml", "--hosts", 8, "--route-floors", "--json")
    assert result.returncode == 0, result.stderr
    score = json.loads(result.stdout)
    assert list(score["promises"].values()) == ["held"] * 5
    assert score["probe_count"] == 8 * 7200 - 2 * 60
    assert score["within_target"] >= 0.999
    assert score["requests_per_path_second"] <= max_request_rate
    assert score["server_queue_swell"] >= 20


def test_scaled_storm_adds_at_most_a_tenth_to_the_request_rate(tmp_path: Path) -> None:
    result = run_bench(tmp_path, "simulate", STORM_PATH, "--hosts", 8, "--route-floors", "--json")
    result.check_returncode()
    rate = json.loads(result.stdout)["requests_per_path_second"]
    expect_open_bug(
        rate,
        is_correct=rate <= 1.1,
        has_symptom=rate <= 1.13,
        journal_file="journal/bug-request-rates-miss-first-limits.md",
    )


def test_scaled_storm_keeps_every_promise_with_default_settings(tmp_path: Path) -> None:
    result = run_bench(tmp_path, "simulate", STORM_PATH, "--hosts", 8, "--json")
    assert result.returncode == 0, result.stderr
    score = json.loads(result.stdout)
    assert list(score["promises"].values()) == ["held"] * 5
    assert score["worst_host_coverage"] == 1
    assert 0.75 < score["within_target"] < 0.9
    assert score["recorded_within_target"] >= 0.9999
    assert score["wide_interval_count"] > 0.1 * score["probe_count"]
    assert score["worst_host_wide_coverage"] == 1


def test_trace_has_the_estimate_of_each_unanswered_probe(tmp_path: Path) -> None:
    scenario = SOURCE_DIRECTORY / "scenarios/reroute.toml"
    result = run_bench(tmp_path, "trace", scenario, "--host", 2100)
    rows = list(csv.DictReader(result.stdout.splitlines()))
    assert {row["status"] for row in rows} >= {"synchronized", "unsynchronized"}
    for row in rows:
        if row["status"] == "unsynchronized":
            assert float(row["wide_earliest_error_us"]) <= 0 <= float(row["wide_latest_error_us"])
            assert abs(float(row["estimate_error_us"])) <= 50
        else:
            assert row["estimate_error_us"] == row["wide_latest_error_us"] == ""
            assert float(row["earliest_error_us"]) <= float(row["refined_earliest_error_us"]) <= 0
            assert 0 <= float(row["refined_latest_error_us"]) <= float(row["latest_error_us"])


def test_trace_follows_relay_of_shortened_scenario(tmp_path: Path) -> None:
    text = (SOURCE_DIRECTORY / "scenarios/relays-realistic.toml").read_text(encoding="utf-8")
    scenario = tmp_path / "relays.toml"
    scenario.write_text(text.replace('warmup = "6h"', 'warmup = "2m"'), encoding="utf-8")
    arguments = ("trace", scenario, "--duration", "1m", "--relay")
    rows = list(csv.DictReader(run_bench(tmp_path, *arguments, "B-relay2").stdout.splitlines()))
    assert len(rows) == 60
    assert all(abs(float(row["error_us"])) <= float(row["bound_us"]) <= 50 for row in rows)
    result = run_bench(tmp_path, *arguments, "b1")
    assert (result.returncode, 'no relay "b1"' in result.stderr) == (2, True)


@pytest.mark.parametrize("name", ["report.pdf", "report.CSV", "report.html.gz"])
def test_report_refuses_the_extension_of_another_format(tmp_path: Path, name: str) -> None:
    result = run_bench(tmp_path, "report", "--output", name)
    assert (result.returncode, "the report is uncompressed HTML" in result.stderr) == (2, True)
    assert not (tmp_path / name).exists()


def test_windows_text_in_upper_case_gives_same_probes(example_path: Path, tmp_path: Path) -> None:
    expected = run_bench(tmp_path, "trace", example_path, "--host", 0).stdout
    assert len(expected.splitlines()) == 1 + 1200
    example_path.write_text(example_path.read_text().upper(), encoding="utf-8-sig", newline="\r\n")
    assert run_bench(tmp_path, "trace", example_path, "--host", 0).stdout == expected


def test_broken_promise_exits_with_1(example_path: Path, tmp_path: Path) -> None:
    all_servers_lie = '[[event]]\nat = "0s"\nkind = "server_error"\nstep = "5ms"\n'
    example_path.write_text(example_path.read_text() + all_servers_lie)
    result = run_bench(tmp_path, "simulate", example_path, "--json")
    assert result.returncode == 1
    assert json.loads(result.stdout)["promises"]["bound"] == "broken"


def test_zero_durations_are_accepted(example_path: Path, tmp_path: Path) -> None:
    restart = '[[event]]\nat = "12m"\nkind = "restart"\nmode = "crash"\nduration = "0s"\n'
    example_path.write_text(example_path.read_text() + "reverse = 0\n" + restart)
    result = run_bench(tmp_path, "simulate", example_path, "--json")
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)["restarts"]["crash_count"] == 20


def test_subcommand_help_lists_inherited_options(tmp_path: Path) -> None:
    assert "--results PATH_OR_URL" in run_bench(tmp_path, "results", "show", "--help").stdout


def test_bad_scenario_exits_with_2_and_records_nothing(example_path: Path, tmp_path: Path) -> None:
    example_path.write_text(example_path.read_text().replace("forward", "foward"))
    result = run_bench(tmp_path, "simulate", example_path)
    assert result.returncode == 2
    assert "detour.toml:27: event.foward: unknown key" in result.stderr
    assert list(tmp_path.iterdir()) == [example_path]


@pytest.mark.parametrize(
    "arguments",
    [
        ("simulate", STORM_PATH, "--hosts", 0),
        ("simulate", STORM_PATH, "--hosts", 6),
        ("simulate", STORM_PATH, "--hosts", 1_000_001),
        ("simulate", STORM_PATH, "--seed", -1),
        ("simulate", STORM_PATH, "--threads", 0),
        ("simulate", STORM_PATH, "--estimator", "unknown"),
        ("trace", STORM_PATH, "--host", 4000),
        ("swarm", "--count", 0),
    ],
)
def test_bad_option_exits_with_2(arguments: tuple[object, ...], tmp_path: Path) -> None:
    result = run_bench(tmp_path, *arguments)
    assert result.returncode == 2
    assert str(arguments[-2]) in result.stderr


def test_route_floors_option_overrides_the_scenario(example_path: Path, tmp_path: Path) -> None:
    expected = run_bench(
        tmp_path, "trace", example_path, "--host", 0, "--route-floors=false"
    ).stdout
    example_path.write_text("route_floors = true\n" + example_path.read_text())
    arguments = ("trace", example_path, "--host", 0)
    assert run_bench(tmp_path, *arguments).stdout != expected
    rows = run_bench(tmp_path, *arguments, "--route-floors=false").stdout.splitlines()
    assert rows == expected.splitlines()


def test_replay_of_trace_matches_ground_truth(example_path: Path, tmp_path: Path) -> None:
    arguments = ("trace", example_path, "--host", 3)
    probes = csv.DictReader(run_bench(tmp_path, *arguments).stdout.splitlines())
    trace = run_bench(tmp_path, *arguments, "--format", "replay").stdout
    answers = csv.DictReader(
        run_program("curlewctl", "replay", "--route-floors", "-", input=trace).stdout.splitlines()
    )
    errors_ns = [
        abs(int(answer["time_ns"]) - int(probe["true_time_ns"]))
        for probe, answer in zip(probes, answers, strict=True)
    ]
    assert max(errors_ns) <= 50_000


def test_swarm_summary_is_equal_at_any_thread_count(tmp_path: Path) -> None:
    arguments = ("swarm", "--count", 6, "--hosts", 4, "--seed", 2, "--json", "--threads")
    first, second = (run_bench(tmp_path, *arguments, count) for count in (1, 3))
    assert first.returncode == 0, first.stdout
    assert json.loads(first.stdout)["scenario_count"] == 6
    assert first.stdout == second.stdout


def test_replay_format_ends_before_reboot(example_path: Path, tmp_path: Path) -> None:
    reboot = '[[event]]\nat = "12m"\nduration = "1m"\nkind = "restart"\nmode = "reboot"\n'
    example_path.write_text(example_path.read_text() + reboot)
    result = run_bench(tmp_path, "trace", example_path, "--host", 0, "--format", "replay")
    assert result.stdout.count("\nquery,") == 120
    assert "the trace ends at 12m" in result.stderr


def test_ablation_shows_that_a_detour_needs_older_exchanges(
    example_path: Path, tmp_path: Path
) -> None:
    example_path.write_text("route_floors = true\n" + example_path.read_text())
    output = run_bench(tmp_path, "ablate", example_path, "--hosts", 1).stdout
    rows = [re.split(r"  +", line) for line in output.splitlines()[1:]]
    shares = {row[0]: float(row[1]) for row in rows}
    assert shares["nothing"] > 99
    assert shares["older exchanges"] < 80


def test_tuner_moves_the_constants_reproducibly(example_path: Path, tmp_path: Path) -> None:
    defaults, first, second = (
        run_bench(tmp_path, "tune", example_path, "--trials", 4, "--steps", step_count).stdout
        for step_count in (0, 1, 1)
    )
    assert re.search(r"^block_duration_s = [\d.]+$", defaults, re.MULTILINE)
    assert defaults != first == second


def test_estimate_is_within_the_target_behind_busy_queues(tmp_path: Path) -> None:
    scenario = SOURCE_DIRECTORY / "scenarios/realistic/busy-queues.toml"
    shares = []
    for seed in range(2861, 2867):
        result = run_bench(tmp_path, "simulate", scenario, "--hosts", 24, "--seed", seed, "--json")
        result.check_returncode()
        score = json.loads(result.stdout)
        assert score["within_target"] >= 0.97, seed
        shares.append(score["worst_host_within_target"])
    # One seed's worst host varies from 0.81 to 0.98. Release 0.5.0 has a mean of 0.90.
    share = sum(shares) / len(shares)
    expect_open_bug(
        share,
        is_correct=share >= 0.999,
        has_symptom=share >= 0.9,
        journal_file="journal/bug-estimate-misses-target.md",
    )
