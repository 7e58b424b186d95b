"""Prints how soon `curlewctl fleet` names each fault of a live run, and what else it reports."""

import argparse
import concurrent.futures
import dataclasses
import shutil
import tempfile
import time
from pathlib import Path

from fleet_runs import (
    SERVERS,
    Fault,
    Sites,
    list_incident_keys,
    read_fleet_report,
    start_fleet_run,
)
from programs import run_program
from prometheus import SCRAPE_INTERVAL_S

FAULT_START_S = 40


def make_runs(sites: Sites) -> dict[str, list[Fault]]:
    queue = 'kind = "congestion", sites = ["a"], direction = "forward", utilization = 0.9'
    everything = 'kind = "route_change", sites = ["b"], reverse = "3ms"'
    outage = 'kind = "server_outage", servers = ["b1"]'
    return {
        "quiet": [],
        "detour": [sites.make_detour()],
        "all-paths": [Fault("detour", (everything,), sites.b, SERVERS, "reverse")],
        "congestion": [
            Fault("congestion", (queue + ', queue_mean = "500us"',), sites.a, SERVERS, "forward")
        ],
        "liar": [sites.make_liar(sites.hosts)],
        "dead": [Fault("dead_server", (outage,), sites.hosts, ("b1",))],
        "cut": [sites.make_cut()],
        "reboot": [sites.make_reboot(20)],
        "overlap": sites.make_overlapping_faults(20),
    }


def measure_run(name: str, options: argparse.Namespace, directory: Path) -> str:
    sites = Sites(*options.hosts)
    faults = [dataclasses.replace(entry, start_s=FAULT_START_S) for entry in make_runs(sites)[name]]
    delays_s: dict[str, float] = {}
    other_times_s: dict[str, list[float]] = {}
    report_count = 0
    with start_fleet_run(
        directory, sites, faults, options.seconds, SCRAPE_INTERVAL_S, options.noisy, options.seed
    ) as run:
        expected = {run.make_key(fault): fault for fault in faults}
        # Prometheus has scraped every running host by then.
        time.sleep(max(0, 25 - run.get_elapsed_s()))
        while (elapsed_s := run.get_elapsed_s() - FAULT_START_S) < (
            options.seconds - FAULT_START_S - 8
        ):
            keys = list_incident_keys(read_fleet_report("--prometheus", run.prometheus.url))
            report_count += 1
            for key, fault in expected.items():
                if key in keys:
                    delays_s.setdefault(fault.cause, elapsed_s)
                else:
                    delays_s.pop(fault.cause, None)
            for key in keys - expected.keys():
                label = f"{key.cause} {key.direction or ''}"
                other_times_s.setdefault(label, []).append(elapsed_s)
            time.sleep(1)
        text = run_program("curlewctl", "fleet", "--prometheus", run.prometheus.url).stdout
        alerts = run.prometheus.query_api("alerts")["alerts"]
        if options.keep_histories:
            for index, state in enumerate(run.list_state_directories()):
                shutil.copytree(
                    state / "history", options.keep_histories / f"{name}/{index}/history"
                )
    lines = [f"== {name}: {report_count} reports"]
    lines += [
        f"{fault.cause}: exact from {delays_s.get(fault.cause, float('inf')):.0f} s on"
        for fault in faults
    ]
    lines += [
        f"partial or other: {label} from {min(times_s):.0f} s to {max(times_s):.0f} s"
        for label, times_s in other_times_s.items()
    ]
    firing = [alert for alert in alerts if alert["state"] == "firing"]
    lines += [f"{len(firing)} alerts, among them:"] + [
        f"  {alert['labels']['cause']} {alert['labels'].get('site', '')}: "
        + alert["annotations"]["summary"]
        for alert in firing
        if alert["labels"]["alertname"] == "CurlewIncident"
    ]
    return "\n".join([*lines, text])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="*", default=list(make_runs(Sites(3, 3, 3))))
    parser.add_argument("--hosts", type=int, nargs=3, default=[20, 13, 7])
    parser.add_argument("--seconds", type=int, default=150)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--noisy", action="store_true")
    parser.add_argument("--keep-histories", type=Path)
    options = parser.parse_args()

    def run_in_directory(name: str) -> str:
        with tempfile.TemporaryDirectory() as directory:
            return measure_run(name, options, Path(directory))

    with concurrent.futures.ThreadPoolExecutor(len(options.runs)) as executor:
        for text in executor.map(run_in_directory, options.runs):
            print(text, flush=True)


if __name__ == "__main__":
    main()
