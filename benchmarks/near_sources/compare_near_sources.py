"""Prints what each kind of near source gains on the network of storm-realistic.

Every deployment runs for an hour after an hour of warmup: without faults, with all links between
the sites cut, and with all sources in site a drifting together.
"""

import argparse
import json
import subprocess
import tempfile
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from programs import BUILD_DIRECTORY, SOURCE_DIRECTORY

Table = dict[str, Any]

BASE_PATH = SOURCE_DIRECTORY / "scenarios/relays-realistic.toml"
DECLARED_SHARE = 0.94
DRIFT_PPM = 0.5
THIRD_SERVER: Table = {"fine_root_distance": True}
PTP_SERVER: Table = {"kind": "ptp", "max_error": "2us"}
HARDWARE_CLOCK: Table = {"kind": "phc", "max_error": "2us"}


@dataclass(frozen=True)
class Deployment:
    name: str
    # The keys of a third source in each site, which only that site polls.
    third_source: Table = field(default_factory=dict)
    has_relays: bool = False
    is_declared: bool = False
    # Whether the sources of each site are one group, which leaves three votes.
    is_grouped: bool = False


DEPLOYMENTS = [
    Deployment("Nothing added"),
    Deployment("Declarations", is_declared=True),
    Deployment("Third server", THIRD_SERVER),
    Deployment("Third server, one group a site", THIRD_SERVER, is_grouped=True),
    Deployment("Third server, declarations", THIRD_SERVER, is_declared=True),
    Deployment("PTP server", PTP_SERVER),
    Deployment("Hardware clock", HARDWARE_CLOCK),
    Deployment("Relays", has_relays=True),
    Deployment("Relays, local path declared", has_relays=True, is_declared=True),
    Deployment("Relays, third server", THIRD_SERVER, has_relays=True),
]


def make_scenario(deployment: Deployment) -> Table:
    scenario = tomllib.loads(BASE_PATH.read_text(encoding="utf-8"))
    sources = [server for server in scenario["server"] if server.get("kind") != "relay"]
    relays = [server for server in scenario["server"] if server.get("kind") == "relay"]
    for site in scenario["site"] if deployment.third_source else []:
        name = site["name"]
        sources.append({"name": f"{name}3", "site": name, "clients": [name]})
        sources[-1].update(deployment.third_source)
    for source in sources:
        source["polled_by"] = "relays" if deployment.has_relays else "hosts"
        if deployment.is_grouped:
            source["group"] = source["site"]
    scenario["server"] = sources + (relays if deployment.has_relays else [])
    scenario["tolerated_liars"] = 1 if deployment.is_grouped else 2
    scenario["relays"]["tolerated_liars"] = scenario["tolerated_liars"]
    return scenario | {"warmup": "1h", "duration": "2h"}


def format_toml_value(value: object) -> str:
    if isinstance(value, dict):
        pairs = (f"{key} = {format_toml_value(item)}" for key, item in value.items())
        return "{" + ", ".join(pairs) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml_value, value)) + "]"
    return json.dumps(value)


def simulate_scenario(scenario: Table, options: list[str]) -> Table:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "scenario.toml"
        path.write_text(
            "".join(f"{key} = {format_toml_value(value)}\n" for key, value in scenario.items()),
            encoding="utf-8",
        )
        command = [str(BUILD_DIRECTORY / "bin/curlew-bench"), "simulate", str(path), "--json"]
        result = subprocess.run(
            [*command, *options, "--results", f"{directory}/results.db"],
            capture_output=True,
            text=True,
            check=False,
        )
    # Exit code 1 is a broken promise, which is a result here.
    if result.returncode not in (0, 1) or not result.stdout:
        raise RuntimeError(f"simulate exited with {result.returncode}: {result.stderr}")
    score: Table = json.loads(result.stdout)
    return score


def measure_deployment(deployment: Deployment, options: list[str]) -> list[str]:
    scenario = make_scenario(deployment)
    if deployment.is_declared:
        options = [*options, "--declare", str(DECLARED_SHARE)]
    local_names = [
        server["name"]
        for server in scenario["server"]
        if server["site"] == "a" and server.get("kind") != "relay"
    ]
    cut = {"at": "1h", "kind": "loss", "probability": 1, "links": "remote"}
    drift = {"at": "1h", "kind": "server_error", "rate_ppm": DRIFT_PPM, "servers": local_names}
    calm_score, cut_score, drift_score = (
        simulate_scenario(scenario | {"event": events}, options) for events in ([], [cut], [drift])
    )
    drift_site = drift_score["sites"][0]
    return [
        deployment.name,
        f"{calm_score['bound_us']['p50']:.0f} us",
        f"{calm_score['bound_within_100us']:.1%}",
        f"{calm_score['bound_within_target']:.1%}",
        f"{calm_score['error_us']['p99']:.1f} us",
        f"{cut_score['availability']:.1%}",
        f"{1 - min(calm_score['coverage'], cut_score['coverage']):.1%}",
        f"{drift_site['availability']:.1%}",
        f"{1 - drift_site['coverage']:.1%}",
    ]


def print_row(cells: list[str]) -> None:
    print("| " + " | ".join(cells) + " |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("host_count", type=int, nargs="?", default=30)
    parser.add_argument("seed", type=int, nargs="?", default=1)
    parser.add_argument("thread_count", type=int, nargs="?")
    arguments = parser.parse_args()
    options = ["--hosts", str(arguments.host_count), "--seed", str(arguments.seed)]
    if arguments.thread_count:
        options += ["--threads", str(arguments.thread_count)]
    header = [
        "Deployment",
        "Median bound",
        "Bound within 100 us",
        "Bound within 50 us",
        "Error p99",
        "Answered, WAN cut",
        "Wrong, without the drift",
        "Answered in site a, drift",
        "Wrong in site a, drift",
    ]
    print_row(header)
    print_row(["---"] * len(header))
    for deployment in DEPLOYMENTS:
        print_row(measure_deployment(deployment, options))


if __name__ == "__main__":
    main()
