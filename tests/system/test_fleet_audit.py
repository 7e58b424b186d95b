"""Tests `curlewctl audit` on the histories of several machines."""

import json
from pathlib import Path
from typing import Any

import pytest
from history_files import SECOND_NS, Block, format_period, write_history
from programs import SOURCE_DIRECTORY, run_program
from selenium import webdriver
from selenium.webdriver.common.by import By

MIDNIGHT = 16 * 3600
FLEET_PERIOD = format_period(MIDNIGHT - 100, MIDNIGHT + 100)
MARKUP_NAME = "<img src=x>&amp;"


def query_audit(*arguments: object) -> Any:
    result = run_program("curlewctl", "audit", "--json", *arguments)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


@pytest.fixture
def fleet(tmp_path: Path) -> list[Path]:
    """Four hosts for 100 s on each side of midnight, of which only the first passes."""
    begin, end = MIDNIGHT - 100, MIDNIGHT + 100
    return [
        write_history(
            tmp_path / "passing",
            Block(begin, MIDNIGHT + 50),
            Block(MIDNIGHT + 50, end, is_route_compensated=True),
        ),
        write_history(
            tmp_path / "wide",
            Block(begin, MIDNIGHT - 20, machine_id="bb"),
            Block(MIDNIGHT - 20, end, bound_ns=300_000, machine_id="bb", host_name=MARKUP_NAME),
        ),
        write_history(tmp_path / "stopped", Block(begin, MIDNIGHT, machine_id="cc")),
        tmp_path / "missing",
    ]


def test_shares_by_host_and_by_day(fleet: list[Path]) -> None:
    report = query_audit(*FLEET_PERIOD, *fleet)
    assert (report["host_count"], report["failed_host_count"]) == (4, 3)
    assert (report["within_tolerance"], report["proved"]) == (380 / 800, 330 / 800)
    assert report["route_compensated_ns"] == 50 * SECOND_NS
    assert [day["within_tolerance"] for day in report["days"]] == [0.7, 0.25]
    assert [day["failed_host_count"] for day in report["days"]] == [2, 3]
    shares = [[day["within_tolerance"] for day in host["days"]] for host in report["hosts"]]
    assert shares == [[1, 1], [0.8, 0], [1, 0], [0, 0]]
    assert [
        [(period["kinds"], period["failed_ns"] // SECOND_NS) for period in host["failed_periods"]]
        for host in report["hosts"]
    ] == [[], [(["above_tolerance"], 120)], [(["gap"], 100)], [(["gap"], 200)]]
    assert "No such file" in report["hosts"][3]["defects"][0]


def test_names_servers_declarations_and_the_system_offset(tmp_path: Path) -> None:
    write_history(tmp_path, Block(0, 10, system_error_ns=7000), Block(10, 20))
    (host,) = query_audit(tmp_path)["hosts"]
    assert (host["min_system_offset_ns"], host["max_system_offset_ns"]) == (-7000, 0)
    assert host["declarations"][0]["tolerated_liars"] == 2
    expected_server = {
        "address": "192.0.2.1:123",
        "references": [{"stratum": 1, "id": "GPS"}],
        "min_forward_delay_ns": 90_000,
        "min_reverse_delay_ns": 80_000,
        "max_error_ns": 5000,
    }
    assert host["servers"][0].items() >= expected_server.items()
    for arguments in ([tmp_path], ["--state-dir", tmp_path]):
        words = run_program("curlewctl", "audit", *arguments).stdout.split()
        assert "a1 192.0.2.1:123 GPS (stratum 1) 90us 80us 5us" in " ".join(words)


def test_history_of_another_machine_does_not_count(tmp_path: Path) -> None:
    write_history(tmp_path, Block(0, 30), Block(30, 40, machine_id="bb", boot_id="next"))
    report = query_audit("--state-dir", tmp_path, "--from", "2027-01-15T08:00:00Z")
    assert (report["machine_id"], report["within_tolerance"]) == ("bb", 0.25)
    assert "another machine, ID aa" in report["defects"][0]
    assert query_audit(tmp_path, "--machine-id", "AA")["proved_ns"] == 30 * SECOND_NS
    assert run_program("curlewctl", "audit", tmp_path, "--machine-id", "cc").returncode == 2


def test_copied_history_fails_and_a_repeated_directory_is_refused(tmp_path: Path) -> None:
    directories = [write_history(tmp_path / name, Block(0, 10)) for name in "ab"]
    hosts = query_audit(*directories)["hosts"]
    assert [host["within_tolerance"] for host in hosts] == [1, 0]
    assert "also wrote the history in" in hosts[1]["defects"][0]
    result = run_program("curlewctl", "audit", directories[0], f"{directories[0]}/.")
    assert (result.returncode, "given twice" in result.stderr) == (2, True)


def test_hosts_share_only_a_stated_period(tmp_path: Path) -> None:
    periods = {"a": (0, 100), "b": (2, 91), "late": (30, 100), "stopped": (0, 70)}
    hosts = [
        write_history(tmp_path / name, Block(*period, machine_id=name))
        for name, period in periods.items()
    ]
    report = query_audit(*format_period(2, 91), *hosts)
    assert report["period_stated"]
    assert [
        [period["causes"] for period in host["failed_periods"]] for host in report["hosts"]
    ] == [[], [], [["before_first_record"]], [["after_last_record"]]]
    report = query_audit(*hosts)
    assert (report["period_stated"], report["failed_host_count"]) == (False, 0)
    assert [host["duration_ns"] // SECOND_NS for host in report["hosts"]] == [100, 89, 70, 70]
    assert "No common period" in run_program("curlewctl", "audit", *hosts).stdout
    for options in ([], *([option] for option in format_period(2, 91))):
        result = run_program("curlewctl", "audit", "--fail-on-violation", *options, *hosts)
        assert (result.returncode, result.stdout) == (2, "")
        assert "needs --from and --to" in result.stderr


def test_gaps_have_their_causes(tmp_path: Path) -> None:
    write_history(
        tmp_path,
        Block(0, 10),
        Block(20, 30),
        *(Block(second, second + 10, boot_id="next") for second in range(40, 100, 10)),
        Block(100, 110, boot_id="next", served_error_ns=5 * SECOND_NS),
    )
    (host,) = query_audit(tmp_path)["hosts"]
    assert [period["causes"] for period in host["failed_periods"]] == [
        ["server_step"],
        ["missing_records"],
        ["server_step"],
        ["reboot"],
        ["fault_model", "server_step"],
        ["time_jump"],
    ]


def test_local_clocks_are_not_traceable(tmp_path: Path) -> None:
    write_history(
        tmp_path, Block(0, 10, liar_count=0), Block(10, 20, liar_count=0, reference=b"LOCL")
    )
    report = query_audit(tmp_path)
    assert report["untraceable_host_count"] == 1
    assert report["hosts"][0]["untraceable"]["duration_ns"] == 10 * SECOND_NS
    for arguments in ([tmp_path], ["--html", tmp_path], ["--state-dir", tmp_path]):
        result = run_program(
            "curlewctl", "audit", "--fail-on-violation", *format_period(0, 20), *arguments
        )
        assert (result.returncode, "Passed" in result.stdout) == (3, False)
        assert "Not traceable to UTC" in result.stdout
    for options in (["--allow-untraceable", *format_period(0, 20)], format_period(0, 10)):
        assert (
            run_program("curlewctl", "audit", "--fail-on-violation", *options, tmp_path).returncode
            == 0
        )


def test_system_clock_is_graded_by_its_offset_plus_the_bound(tmp_path: Path) -> None:
    write_history(
        tmp_path, Block(0, 12, system_error_ns=60_000), Block(12, 22, system_error_ns=-61_000)
    )
    report = query_audit(tmp_path)
    assert (report["failed_host_count"], report["failed_system_clock_count"]) == (0, 1)
    assert report["hosts"][0]["system_clock"] == {"within_tolerance": 0.5, "max_error_ns": 101_000}


def test_version_1_history_is_audited_in_a_fleet(tmp_path: Path) -> None:
    write_history(tmp_path, Block(0, 40))
    report = query_audit(
        *format_period(0, 40), tmp_path, SOURCE_DIRECTORY / "tests/audit/fixtures/v1"
    )
    assert [host["within_tolerance"] for host in report["hosts"]] == [1, 0.5]


def test_exit_code_reports_a_violation_only_on_request(fleet: list[Path]) -> None:
    assert run_program("curlewctl", "audit", *fleet).returncode == 0
    for other_hosts, expected_code in (([], 0), *(([host], 3) for host in fleet[1:])):
        result = run_program(
            "curlewctl",
            "audit",
            "--fail-on-violation",
            "--allow-route-compensated",
            *FLEET_PERIOD,
            fleet[0],
            *other_hosts,
        )
        assert result.returncode == expected_code


def test_route_compensated_time_passes_only_on_request(fleet: list[Path]) -> None:
    for host in ([fleet[0]], ["--state-dir", fleet[0]]):
        arguments = ("audit", "--fail-on-violation", *FLEET_PERIOD, *host)
        assert run_program("curlewctl", *arguments).returncode == 3
        assert run_program("curlewctl", *arguments, "--allow-route-compensated").returncode == 0


def test_many_violations_are_all_listed_for_a_host_and_joined_for_a_fleet(tmp_path: Path) -> None:
    bounds_ns = [40_000, 300_000] * 30_000
    write_history(tmp_path, *(Block(index, index + 1, ns) for index, ns in enumerate(bounds_ns)))
    violations = query_audit("--state-dir", tmp_path)["violations"]
    assert len({violation["from"] for violation in violations}) == 30_000
    periods = query_audit(tmp_path)["hosts"][0]["failed_periods"]
    assert len(periods) == 20
    assert sum(period["failed_ns"] for period in periods) == 30_000 * SECOND_NS


def test_page_shows_names_as_text_and_fits_paper_and_a_phone(
    fleet: list[Path], tmp_path: Path, browser: webdriver.Chrome
) -> None:
    page_path = tmp_path / "audit.html"
    page_path.write_text(run_program("curlewctl", "audit", "--html", *FLEET_PERIOD, *fleet).stdout)
    browser.set_window_size(1400, 800)
    browser.get(page_path.as_uri())
    text = browser.find_element(By.TAG_NAME, "body").text
    assert "Failed: 3 of 4 hosts" in text
    assert f"{MARKUP_NAME} bb FAILED 40.000000%" in text
    assert f"capture-1 ({fleet[2]})" in text
    assert "There is no record. The host's history ends here" in text
    # A landscape Letter page has 965 px between its margins.
    for media, width in (("print", 965), ("screen", 390)):
        browser.execute_cdp_cmd("Emulation.setEmulatedMedia", {"media": media})
        metrics = {"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": False}
        browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
        assert browser.execute_script("return document.documentElement.scrollWidth") <= width
        assert browser.execute_script(
            "return [...document.querySelectorAll('td')].every(cell =>"
            " cell.getBoundingClientRect().right <= innerWidth"
            " && cell.scrollWidth <= cell.clientWidth)"
        )


def test_report_with_a_damaged_history_does_not_say_passed(tmp_path: Path) -> None:
    intact = write_history(tmp_path / "intact", Block(0, 100, machine_id="bb"))
    damaged = write_history(tmp_path / "damaged", Block(0, 100), bytes(100_000))
    options = ("--fail-on-violation", *format_period(10, 20))
    result = run_program("curlewctl", "audit", *options, intact, damaged)
    assert result.returncode == 3
    assert result.stdout.startswith("Not passed: 2 hosts stayed within")
    assert "Damaged history: on 1 of 2 hosts" in result.stdout
    report = json.loads(
        run_program("curlewctl", "audit", "--json", *options, intact, damaged).stdout
    )
    assert [host["damaged"] for host in report["hosts"]] == [False, True]
    assert report["damaged_host_count"] == 1
