"""The shipped alert rules and the programs of Prometheus."""

from chrony import TOOLS_DIRECTORY
from programs import SOURCE_DIRECTORY, run_program

ALERT_RULES = SOURCE_DIRECTORY / "packaging/prometheus/alerts.yml"
PROMETHEUS = TOOLS_DIRECTORY / "bin/prometheus"


def run_promtool(*arguments: object, input_text: str = "") -> None:
    result = run_program(TOOLS_DIRECTORY / "bin/promtool", *arguments, input=input_text)
    assert result.returncode == 0, result.stdout + result.stderr
