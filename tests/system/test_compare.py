"""curlew-bench compare with Debian's chronyd."""

import json
from pathlib import Path

from chrony import TOOLS_DIRECTORY
from live_bench import write_scenario
from programs import run_program


def test_all_services_follow_the_modelled_oscillators_through_a_restart(tmp_path: Path) -> None:
    restart = (2, 'kind = "restart", mode = "crash", duration = "3s"')
    scenario = write_scenario(tmp_path, 10, restart)
    with scenario.open("a") as file:
        file.write("[oscillator]\nfrequency_error_ppm = [200, 200]\n")
    options = ["--hosts", 2, "--warmup", "20s", "--chrony-prefix", TOOLS_DIRECTORY, "--json"]
    options += ["--declare", 0.9]
    result = run_program("curlew-bench", "compare", scenario, *options, cwd=tmp_path)
    assert result.returncode == 0, result.stderr + result.stdout

    scores = json.loads(result.stdout)
    assert list(scores) == ["curlew", "chrony", "chrony-tuned"]
    for score in scores.values():
        assert score["probe_count"] == 20
        assert score["availability"] > 0
        # Without correction, the errors would be 4,000 us and 200,000 ppb.
        assert score["error_us"]["p50"] < 1000
        assert score["rate_error_ppb"]["p50"] < 100_000


def test_event_that_chronyd_cannot_experience_is_refused(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, 10, (1, 'kind = "freeze", duration = "1s"'))
    result = run_program("curlew-bench", "compare", scenario, cwd=tmp_path)
    assert result.returncode == 2
    assert "freeze" in result.stderr


def test_missing_chronyd_is_named(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, 10)
    result = run_program(
        "curlew-bench", "compare", scenario, "--chrony-prefix", tmp_path, cwd=tmp_path
    )
    assert result.returncode == 2
    assert "sbin/chronyd" in result.stderr
