"""Four overlapping faults on running hosts, as each of Curlew's views of a fleet shows them."""

import dataclasses
import json
import shutil
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from fleet_runs import (
    Fault,
    FleetRun,
    Sites,
    list_incident_keys,
    read_fleet_report,
    start_fleet_run,
)
from programs import SOURCE_DIRECTORY, run_program, wait_until
from selenium import webdriver
from selenium.webdriver.common.by import By

SITES = Sites(4, 5, 3)
FAULTS = SITES.make_overlapping_faults(downtime_s=3)


@dataclasses.dataclass
class FaultyFleet:
    run: FleetRun
    # The first report with exactly the expected incidents.
    report: Any
    delay_s: float


@pytest.fixture(scope="module")
def fleet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[FaultyFleet]:
    directory = tmp_path_factory.mktemp("fleet")
    with start_fleet_run(directory, SITES, FAULTS, duration_s=150, scrape_interval_s=1) as run:
        expected = {run.make_key(fault) for fault in FAULTS}
        wait_until(lambda: run.get_elapsed_s() > Fault.start_s, "the faults", timeout=120)
        while True:
            report = read_fleet_report("--prometheus", run.prometheus.url)
            delay_s = run.get_elapsed_s() - Fault.start_s
            if list_incident_keys(report) == expected or delay_s > 60:
                break
            time.sleep(1)
        yield FaultyFleet(run, report, delay_s)


def test_names_each_cause_and_its_hosts_within_a_minute(fleet: FaultyFleet) -> None:
    assert list_incident_keys(fleet.report) == {fleet.run.make_key(fault) for fault in FAULTS}
    assert fleet.delay_s <= 60
    assert [incident["summary"] for incident in fleet.report["incidents"]] == [
        "site c is cut off, with c1 and c2",
        "requests from site a to b1 and b2 take 3ms longer",
        "a2 gives a wrong time to sites a and b",
        "hosts of site b have rebooted together",
    ]


def test_reports_nothing_before_the_faults(fleet: FaultyFleet) -> None:
    quiet_time = time.time() - fleet.run.get_elapsed_s() + Fault.start_s - 1
    options = ["--prometheus", fleet.run.prometheus.url, "--fail-on-incident"]
    result = run_program(
        "curlewctl", "fleet", *options, "--at", time.strftime("%FT%TZ", time.gmtime(quiet_time))
    )
    assert (result.returncode, result.stdout.splitlines()[1:]) == (0, ["No incident"])
    assert result.stdout.startswith("12 hosts")
    assert run_program("curlewctl", "fleet", *options).returncode == 3


def test_exporters_give_the_same_incidents(fleet: FaultyFleet) -> None:
    report = read_fleet_report("--timeout=30s", *fleet.run.exporters)
    assert list_incident_keys(report) == list_incident_keys(fleet.report)


def test_one_alert_fires_for_each_cause(fleet: FaultyFleet) -> None:
    def list_causes() -> list[str]:
        return sorted(
            alert["labels"]["cause"]
            for alert in fleet.run.prometheus.query_api("alerts")["alerts"]
            if alert["labels"]["alertname"] == "CurlewIncident" and alert["state"] == "firing"
        )

    wait_until(lambda: list_causes() == sorted(fault.cause for fault in FAULTS), "four alerts")


def test_every_query_of_the_dashboard_has_a_result(fleet: FaultyFleet) -> None:
    dashboard = json.loads((SOURCE_DIRECTORY / "packaging/grafana/dashboard.json").read_text())
    query_api = fleet.run.prometheus.query_api
    variable = dashboard["templating"]["list"][1]
    assert variable["query"] == "label_values(curlew_daemon_up, site)"
    assert query_api("label/site/values", **{"match[]": "curlew_daemon_up"}) == ["a", "b", "c"]
    for panel in dashboard["panels"]:
        for target in panel["targets"]:
            for selection in (variable["allValue"], "(a|b)"):
                query = target["expr"].replace("$site", selection)
                now = time.time()
                data = query_api("query_range", query=query, start=now - 120, end=now, step=2)
                assert data and data["result"], query
                for label in target.get("legendFormat", "").split():
                    assert not label.startswith("{{") or any(
                        label.strip("{}") in series["metric"] for series in data["result"]
                    ), query


def test_audit_finds_the_same_incidents(
    fleet: FaultyFleet, tmp_path: Path, browser: webdriver.Chrome
) -> None:
    copies = [tmp_path / str(index) for index in SITES.hosts]
    expected = {(fault.cause, fault.direction, fault.servers) for fault in FAULTS}

    def read_complete_audit() -> Any:
        for state_directory, copy in zip(fleet.run.list_state_directories(), copies, strict=True):
            shutil.copytree(state_directory / "history", copy / "history", dirs_exist_ok=True)
        audit = json.loads(run_program("curlewctl", "audit", "--json", *copies).stdout)
        actual = {
            (entry["cause"], entry["direction"], tuple(entry["servers"]))
            for entry in audit["incidents"]
        }
        time.sleep(1)
        return audit if actual == expected else None

    audit = wait_until(read_complete_audit, "the incidents in the histories")
    for index, incident in enumerate(audit["incidents"]):
        fault = next(fault for fault in FAULTS if fault.cause == incident["cause"])
        assert set(fault.host_indexes) <= set(incident["hosts"])
        if fault.cause in ("detour", "mass_reboot"):
            assert incident["hosts"] == list(fault.host_indexes)
            for host_index in fault.host_indexes:
                periods = audit["hosts"][host_index]["failed_periods"]
                assert any(index in period["incidents"] for period in periods)
    page = tmp_path / "audit.html"
    page.write_text(run_program("curlewctl", "audit", "--html", *copies).stdout)
    browser.get(page.as_uri())
    timeline = browser.find_element(By.CLASS_NAME, "timeline")
    assert "requests from site a to b1 and b2 take 3ms longer; 4 hosts" in timeline.text
    bars = timeline.find_elements(By.CSS_SELECTOR, ".track:not(.chart) i")
    assert [bar.size["width"] > 0 for bar in bars] == [True] * len(audit["incidents"])
