"""curlew-bench advise, and the goal and the bound's terms in the score."""

import contextlib
import json
import subprocess
from pathlib import Path
from typing import Any

import pytest
from curlew_daemon import Host
from curlew_server import start_curlew_server
from programs import SOURCE_DIRECTORY, run_program

SURVEY_PATH = SOURCE_DIRECTORY / "tests/fuzz/corpus/survey_model/three-servers.json"
SHORT_RUN = ("--hosts", 2, "--duration", "2m")
SCENARIO = """
name = "remote"
duration = "6m"
warmup = "2m"
site = [{name = "a", hosts = 3}, {name = "b", hosts = 0}]
server = [{name = "a1", site = "a"}, {name = "b1", site = "b"}, {name = "b2", site = "b"}]
link = [{between = ["a", "a"], delay = "15us"}, {between = ["a", "b"], delay = "150us"}]
"""


def run_advise(directory: Path, text: str, *arguments: object) -> subprocess.CompletedProcess[str]:
    (directory / "input").write_text(text)
    return run_program("curlew-bench", "advise", "input", *arguments, cwd=directory)


def simulate_scenario(directory: Path, *arguments: object) -> Any:
    result = run_program("curlew-bench", "simulate", *arguments, "--json", cwd=directory)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def test_simulate_reproduces_both_confirmations(tmp_path: Path) -> None:
    result = run_advise(tmp_path, SCENARIO, "--json", "-o", "advised.toml")
    assert result.returncode == 0, result.stderr
    advice = json.loads(result.stdout)
    assert advice["goal_met"] and advice["baseline"]["proved_within_target"] == 0
    first_step = advice["steps"][0]
    assert (first_step["change"], first_step["kind"]) == ("declarations", "configuration")
    assert "faster than declared" in first_step["assumption"]
    assert [run["seed"] for run in advice["confirmations"]] == [1, 2]
    for run in advice["confirmations"]:
        score = simulate_scenario(tmp_path, "advised.toml", "--seed", run["seed"])
        assert score["goal_met"]
        assert score["proved_within_target"] == run["proved_within_target"]
        assert score["bound_terms_us"] == run["bound_terms_us"]
    assert run_advise(tmp_path, SCENARIO, "--json", "--threads", 1).stdout == result.stdout

    text = run_advise(
        tmp_path, (tmp_path / "advised.toml").read_text(), "-o", "advised.toml"
    ).stdout
    assert "No change is needed" in text
    assert "- declarations: each of the hosts' paths is already declared" in text


def test_passed_score_says_that_the_goal_is_missed(tmp_path: Path) -> None:
    (tmp_path / "remote.toml").write_text(SCENARIO)
    score = simulate_scenario(tmp_path, "remote.toml", "--hosts", 16)
    assert (score["verdict"], score["goal_met"]) == ("passed", False)
    terms = score["bound_terms_us"]
    assert terms["path_delay"] == pytest.approx(150, rel=0.05)
    assert terms["server_error"] == pytest.approx(15.26, rel=0.05)
    assert min(terms.values()) > 0
    assert sum(terms.values()) == pytest.approx(score["bound_us"]["p50"], rel=0.05)
    assert not any(name.startswith("bound_term") for name in score["metrics"])
    text = run_program("curlew-bench", "results", "show", cwd=tmp_path).stdout
    assert "50 us goal missed: 0% of the requests" in text
    assert "Mean bound: path delay, us" in text


def test_says_that_no_set_reaches_the_goal(tmp_path: Path) -> None:
    text = SCENARIO.replace('1", site', '1", min_dispersion = "200us", site')
    result = run_advise(tmp_path, text)
    assert result.returncode == 1
    assert "The goal is missed: no tried set of changes" in result.stdout
    assert "largest term is then server error" in result.stdout


def test_does_not_recommend_a_declaration_that_breaks_the_bound(tmp_path: Path) -> None:
    errors = 'forward_declaration_error = "60us", reverse_declaration_error = "-200us"'
    text = SCENARIO.replace('site = "b"}', f'site = "b", {errors}}}')
    text = text.replace('{name = "a1", site = "a"}', f'{{name = "b3", site = "b", {errors}}}')
    advice = json.loads(run_advise(tmp_path, text, "--json").stdout)
    outcomes = {entry["change"]: entry["outcome"] for entry in advice["single_changes"]}
    assert "bound" in outcomes["declarations"]["broken_promises"]
    assert [run["broken_promises"] for run in advice["confirmations"]] == [[], []]


def test_survey_proposals_become_the_declarations(tmp_path: Path) -> None:
    result = run_advise(tmp_path, "\ufeff" + SURVEY_PATH.read_text(), *SHORT_RUN)
    assert result.returncode == 0, result.stderr
    assert "160us from local to site of b1" in result.stdout
    assert "The servers in the hosts' site are a1." in result.stdout


def test_models_a_real_survey(tmp_path: Path) -> None:
    with contextlib.ExitStack() as stack:
        servers = [stack.enter_context(start_curlew_server("--local")) for _ in range(3)]
        addresses = [f"127.0.0.1:{server.port}" for server in servers]
        host = Host(tmp_path, addresses, 'poll_interval = "100ms"')
        survey_text = host.run_control("survey", host.config_path, "--duration=2s", "--json").stdout
    for server in json.loads(survey_text)["servers"]:
        assert server["median_round_trip_ns"] >= server["min_round_trip_ns"] > 0
    result = run_advise(tmp_path, survey_text, *SHORT_RUN, "--json", "-o", "model.toml")
    advice = json.loads(result.stdout)
    assert any("median round trip" in text for text in advice["model_assumptions"])
    expected_bound = advice["confirmations"][0]["bound_us"]["p50"]
    assert simulate_scenario(tmp_path, "model.toml")["bound_us"]["p50"] == expected_bound


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("", "the file is empty"),
        (SCENARIO + "foward = 1", "foward: unknown key"),
        ("# Predicted bound: within 50 us\n", "curlewctl survey --json"),
        ('{"servers": [', "invalid JSON"),
        ('{"a": ' + "[" * 200_000 + "]" * 200_000 + ', "b": 1}', "whose key servers"),
        ('{"servers": [7]}', "servers[0]: expected a string name"),
        ('{"servers": [{"name": "a", "min_round_trip_ns": -1}]}', "min_round_trip_ns must be"),
        ('{"servers": [{"name": "a", "min_round_trip_ns": null}]}', "no server has"),
        (SURVEY_PATH.read_text().replace("40000", "null"), "2 measured votes are too few"),
        (SURVEY_PATH.read_text().replace("b2", "B1"), "duplicate name"),
        (
            SURVEY_PATH.read_text().replace('0, "vote_index": 1', '180001, "vote_index": 1'),
            "servers[1]: a round trip of 360us disproves the configured delay",
        ),
    ],
    ids=lambda value: value[:30],
)
def test_rejects_bad_input(tmp_path: Path, text: str, expected_message: str) -> None:
    result = run_advise(tmp_path, text, "-o", "advised.toml")
    assert (result.returncode, result.stdout) == (2, "")
    assert expected_message in result.stderr
    assert not (tmp_path / "advised.toml").exists()


def test_does_not_overwrite_the_input(tmp_path: Path) -> None:
    result = run_advise(tmp_path, SCENARIO, "-o", "input")
    assert result.returncode == 2
    assert (tmp_path / "input").read_text() == SCENARIO
