"""Tests the audited period and the file order with damaged files and wrong system clocks."""

import json
from pathlib import Path

import pytest
from history_files import SECOND_NS, Block, format_period, write_history
from programs import run_program

DAY_S = 86_400


def write_files(state_directory: Path, *files: list[Block]) -> Path:
    """Numbers `files` from 1, and returns `state_directory`."""
    (state_directory / "history").mkdir(parents=True)
    for number, blocks in enumerate(files, 1):
        for block in blocks:
            block.machine_id = state_directory.name
        path = state_directory / f"history/{number:010}.history"
        path.write_bytes(b"".join(block.encode_block() for block in blocks))
    return state_directory


def make_blocks(begin_second: int, end_second: int, **fields: object) -> list[Block]:
    """Returns about 80 bytes of blocks for each second."""
    return [Block(second, second + 10, **fields) for second in range(begin_second, end_second, 10)]


def make_outage(begin_second: int, end_second: int, system_error_s: int) -> list[Block]:
    return make_blocks(
        begin_second,
        end_second,
        boot_id="outage",
        has_estimate=False,
        system_error_ns=system_error_s * SECOND_NS,
    )


def run_audit(*arguments: str | Path) -> dict:
    return json.loads(run_program("curlewctl", "audit", "--json", *arguments).stdout)


def assert_fails_alone(directory: Path, blocks: list[Block]) -> None:
    """Audits `blocks` beside a host that is healthy from second 0 to second 300."""
    healthy = write_files(directory / "healthy", make_blocks(0, 300))
    report = run_audit(*format_period(0, 300), healthy, write_files(directory / "failed", blocks))
    assert [host["within_tolerance"] == 1 for host in report["hosts"]] == [True, False]
    assert {entry["duration_ns"] for entry in (report, *report["hosts"])} == {300 * SECOND_NS}


def count_interruptions(report: dict) -> dict[str, int]:
    return {entry["kind"]: entry["count"] for entry in report["interruptions"]}


@pytest.mark.parametrize("damaged_size", [0, 1000])
@pytest.mark.parametrize("damaged_numbers", [[1], [5, 6]])
def test_damaged_end_hides_no_violation(
    tmp_path: Path, damaged_numbers: list[int], damaged_size: int
) -> None:
    blocks = make_blocks(0, 60)
    blocks[2].bound_ns = 500_000
    host = write_files(tmp_path / "host", *([block] for block in blocks))
    for number in damaged_numbers:
        (host / f"history/{number:010}.history").write_bytes(bytes(damaged_size))
    (report,) = run_audit(host)["hosts"]
    assert report["above_tolerance_ns"] == 10 * SECOND_NS
    assert f"{damaged_numbers[0]}.history" in report["defects"][0]


@pytest.mark.parametrize(("zeroed_size", "expected_count"), [(0, 0), (100, 1), (100_000, 1)])
def test_size_limit_does_not_excuse_a_damaged_oldest_file(
    tmp_path: Path, zeroed_size: int, expected_count: int
) -> None:
    complete = write_files(tmp_path / "complete", make_blocks(0, 300))
    short = write_files(tmp_path / "short", make_blocks(100, 200), make_blocks(200, 300))
    (short / "history/0000000001.oldest").touch()
    with (short / "history/0000000001.history").open("r+b") as file:
        file.write(bytes(zeroed_size))
    assert (
        run_audit(*format_period(100, 300), complete, short)["failed_host_count"] == expected_count
    )


@pytest.mark.parametrize("system_error_s", [-DAY_S, 0, 60, DAY_S])
def test_host_that_never_synchronized_fails_alone(tmp_path: Path, system_error_s: int) -> None:
    healthy = write_files(tmp_path / "healthy", make_blocks(0, 200))
    isolated = write_files(tmp_path / "isolated", make_outage(0, 200, system_error_s))
    report = run_audit(*format_period(0, 200), healthy, isolated)
    assert report["duration_ns"] == 200 * SECOND_NS
    assert [host["within_tolerance"] for host in report["hosts"]] == [1, 0]


@pytest.mark.parametrize("is_outage_first", [False, True])
def test_outage_beyond_all_answers_also_fails_a_host_without_records(
    tmp_path: Path, is_outage_first: bool
) -> None:
    stopped = write_files(tmp_path / "stopped", make_blocks(0, 200))
    if is_outage_first:
        blocks = make_outage(0, 100, -DAY_S) + make_blocks(0, 200)
    else:
        blocks = make_blocks(0, 200) + make_outage(200, 300, DAY_S)
    failed = write_files(tmp_path / "failed", blocks)
    assert run_audit(failed, stopped)["hosts"][0]["unsynchronized_ns"] == 100 * SECOND_NS
    period = format_period(-100, 200) if is_outage_first else format_period(0, 300)
    for hosts in ([failed], [failed, stopped]):
        report = run_audit(*period, *hosts)
        assert report["failed_host_count"] == len(hosts)
        assert max(day["failed_host_count"] for day in report["days"]) == len(hosts)
        assert {host["duration_ns"] for host in report["hosts"]} == {report["duration_ns"]}


@pytest.mark.parametrize("system_error_s", [-DAY_S, -150, -50, 0])
def test_last_outage_follows_the_earlier_records(tmp_path: Path, system_error_s: int) -> None:
    host = write_files(
        tmp_path / "host", make_blocks(0, 200), make_outage(200, 300, system_error_s)
    )
    stopped = write_files(tmp_path / "stopped", make_blocks(0, 200))
    fleet_report = run_audit(*format_period(0, 300), host, stopped)
    assert fleet_report["failed_host_count"] == 2
    for report in (
        run_audit("--state-dir", host),
        *run_audit(host)["hosts"],
        fleet_report["hosts"][0],
    ):
        assert report["unsynchronized_ns"] == 100 * SECOND_NS
        assert report["within_tolerance"] == pytest.approx(2 / 3)


@pytest.mark.parametrize("system_error_s", [-DAY_S, -150, 0, 150, DAY_S])
@pytest.mark.parametrize("outage_second", [0, 100, 200])
def test_outage_fails_only_its_host(
    tmp_path: Path, outage_second: int, system_error_s: int
) -> None:
    blocks = (
        make_blocks(0, outage_second, boot_id="first")
        + make_outage(outage_second, outage_second + 100, system_error_s)
        + make_blocks(outage_second + 100, 300)
    )
    assert_fails_alone(tmp_path, blocks)


@pytest.mark.parametrize("error_s", [-900, -150, 150, 900])
def test_contradicted_answers_fail_only_their_host(tmp_path: Path, error_s: int) -> None:
    wrong_blocks = make_blocks(100, 200, served_error_ns=error_s * SECOND_NS)
    assert_fails_alone(tmp_path, make_blocks(0, 100) + wrong_blocks + make_blocks(200, 300))


@pytest.mark.parametrize("errors_s", [(900, 0), (0, -900)])
def test_step_back_fails_only_its_host(tmp_path: Path, errors_s: tuple[int, int]) -> None:
    blocks = make_blocks(0, 100, served_error_ns=errors_s[0] * SECOND_NS)
    blocks += make_blocks(100, 300, served_error_ns=errors_s[1] * SECOND_NS)
    assert_fails_alone(tmp_path, blocks)


def test_host_that_stopped_last_fails_beside_a_later_outage(tmp_path: Path) -> None:
    stopped = write_files(tmp_path / "stopped", make_blocks(0, 200))
    rebooted = write_files(tmp_path / "rebooted", make_blocks(0, 100) + make_outage(300, 400, 0))
    assert run_audit(*format_period(0, 400), stopped, rebooted)["failed_host_count"] == 2


def test_stopped_host_fails_beside_one_that_never_synchronized(tmp_path: Path) -> None:
    stopped = write_files(tmp_path / "stopped", make_blocks(0, 200))
    isolated = write_files(tmp_path / "isolated", make_outage(0, 400, 0))
    assert (
        run_audit(*format_period(0, 400), stopped, isolated)["hosts"][0]["gap_ns"]
        == 200 * SECOND_NS
    )


def test_stopped_host_fails_beside_a_shorter_unsynchronized_history(tmp_path: Path) -> None:
    stopped = write_files(tmp_path / "stopped", make_blocks(0, 200))
    isolated = write_files(tmp_path / "isolated", make_outage(300, 400, 0))
    assert run_audit(*format_period(0, 400), stopped, isolated)["failed_host_count"] == 2


def test_first_outage_with_a_correct_system_clock_keeps_its_date(tmp_path: Path) -> None:
    host = write_files(tmp_path / "host", make_outage(0, 100, 0), make_blocks(200, 300))
    (report,) = run_audit(host)["hosts"]
    assert report["gap_ns"] == pytest.approx(100 * SECOND_NS, abs=SECOND_NS)


def test_period_can_end_with_the_first_outage(tmp_path: Path) -> None:
    host = write_files(tmp_path / "host", make_outage(0, 100, 0), make_blocks(200, 300))
    (report,) = run_audit("--to=2027-01-15T08:01:30Z", host)["hosts"]
    assert report["unsynchronized_ns"] == report["duration_ns"] == 90 * SECOND_NS


def test_first_outage_of_every_host_keeps_its_date(tmp_path: Path) -> None:
    hosts = [
        write_files(tmp_path / name, make_outage(0, 100, 0), make_blocks(200, 300))
        for name in ("first", "second")
    ]
    assert run_audit(*hosts)["duration_ns"] == 300 * SECOND_NS


def test_downtime_after_an_outage_before_the_fleet_period_is_a_gap(tmp_path: Path) -> None:
    healthy = write_files(tmp_path / "healthy", make_blocks(100, 300))
    host = write_files(tmp_path / "host", make_outage(0, 100, 0), make_blocks(200, 300))
    healthy_report, report = run_audit(*format_period(100, 300), healthy, host)["hosts"]
    assert healthy_report["within_tolerance"] == 1
    assert report["gap_ns"] == 100 * SECOND_NS


def test_earlier_unsynchronized_history_does_not_extend_the_end(tmp_path: Path) -> None:
    healthy = write_files(tmp_path / "healthy", make_blocks(100, 300))
    isolated = write_files(tmp_path / "isolated", make_outage(0, 300, 0))
    assert run_audit("--from=2027-01-15T08:02:00Z", healthy, isolated)["failed_host_count"] == 1


@pytest.mark.parametrize("error_s", [-600, 600])
@pytest.mark.parametrize(
    ("period", "expected_count"), [((240, 300), 0), ((180, 300), 1), ((0, 20), 0), ((0, 120), 1)]
)
def test_misdated_answers_count_only_if_written_in_the_period(
    tmp_path: Path, error_s: int, period: tuple[int, int], expected_count: int
) -> None:
    wrong_blocks = make_blocks(100, 200, served_error_ns=error_s * SECOND_NS)
    host = write_files(
        tmp_path / "host", make_blocks(0, 100) + wrong_blocks + make_blocks(200, 300)
    )
    healthy = write_files(tmp_path / "healthy", make_blocks(0, 300))
    assert run_audit(*format_period(*period), healthy, host)["failed_host_count"] == expected_count


@pytest.mark.parametrize("error_s", [-260, -900])
def test_stopped_host_fails_beside_a_later_step_back(tmp_path: Path, error_s: int) -> None:
    stopped = write_files(tmp_path / "stopped", make_blocks(0, 50))
    blocks = make_blocks(0, 100) + make_blocks(100, 300, served_error_ns=error_s * SECOND_NS)
    report = run_audit(*format_period(0, 300), stopped, write_files(tmp_path / "running", blocks))
    assert report["hosts"][0]["gap_ns"] == 250 * SECOND_NS


@pytest.mark.parametrize("gap_second", [3, 303])
def test_gap_outside_the_shared_period_fails_only_its_host(tmp_path: Path, gap_second: int) -> None:
    healthy = write_files(tmp_path / "healthy", make_blocks(10, 300))
    failed = write_files(tmp_path / "failed", [Block(0, gap_second), Block(gap_second + 2, 310)])
    report = run_audit(healthy, failed)
    assert [host["gap_ns"] for host in report["hosts"]] == [0, 2 * SECOND_NS]
    assert report["gap_ns"] == report["days"][0]["gap_ns"] == 2 * SECOND_NS
    assert run_audit(*format_period(10, 300), healthy, failed)["failed_host_count"] == 0


@pytest.mark.parametrize("has_answers", [False, True])
def test_uncontradicted_wrong_end_fails_only_its_host(tmp_path: Path, has_answers: bool) -> None:
    answers = make_blocks(290, 300, served_error_ns=900 * SECOND_NS)
    last_blocks = answers if has_answers else make_outage(290, 300, 900)
    assert_fails_alone(tmp_path, make_blocks(0, 290) + last_blocks)


@pytest.mark.parametrize("outage_duration_s", [10, 100])
@pytest.mark.parametrize(("begin_second", "tolerance"), [(0, "100us"), (0, "1us"), (300, "100us")])
def test_stopped_host_fails_beside_an_unsynchronized_one(
    tmp_path: Path, begin_second: int, tolerance: str, outage_duration_s: int
) -> None:
    stopped = write_files(tmp_path / "stopped", make_blocks(0, 200))
    outage = make_outage(300, 300 + outage_duration_s, 0)
    rebooted = write_files(tmp_path / "rebooted", make_blocks(0, 200) + outage)
    period = format_period(begin_second, 300 + outage_duration_s)
    report = run_audit(*period, "--tolerance", tolerance, stopped, rebooted)
    assert report["failed_host_count"] == 2
    assert report["hosts"][1]["unsynchronized_ns"] == outage_duration_s * SECOND_NS


def test_first_outage_that_is_dated_inside_later_records_fails(tmp_path: Path) -> None:
    host = write_files(tmp_path / "host", make_outage(0, 100, 150), make_blocks(100, 300))
    for report in (run_audit("--state-dir", host), *run_audit(host)["hosts"]):
        assert report["within_tolerance"] == pytest.approx(2 / 3)


def test_long_misdated_outage_at_the_start_hides_no_violation(tmp_path: Path) -> None:
    blocks = make_outage(0, 2000, DAY_S) + make_blocks(2000, 3000, boot_id="outage")
    host = write_files(tmp_path / "host", blocks + make_blocks(3000, 6000))
    (report,) = run_audit(host, "--to=2027-01-15T09:40:00Z")["hosts"]
    assert report["unsynchronized_ns"] == 2000 * SECOND_NS


@pytest.mark.parametrize("outage_end_second", [200, 2000])
@pytest.mark.parametrize("has_answers", [False, True])
def test_file_that_starts_without_an_estimate_is_no_backup(
    tmp_path: Path, outage_end_second: int, has_answers: bool
) -> None:
    answers = make_blocks(outage_end_second, 2100, boot_id="outage")
    host = write_files(
        tmp_path / "host",
        make_blocks(0, 100),
        make_outage(100, outage_end_second, -DAY_S) + answers[:has_answers],
        answers[has_answers:],
    )
    report = run_audit("--state-dir", host)
    assert report["duration_ns"] == 2100 * SECOND_NS
    assert count_interruptions(report) == {"reboot": 1}


def test_answers_between_two_outages_are_no_backup(tmp_path: Path) -> None:
    later_outage = make_outage(2100, 2200, -DAY_S)
    for block in later_outage:
        block.boot_id = "last"
    host = write_files(
        tmp_path / "host",
        make_blocks(0, 100),
        make_outage(100, 2000, -DAY_S) + make_blocks(2000, 2100, boot_id="outage") + later_outage,
        make_blocks(2200, 2300, boot_id="last"),
    )
    assert count_interruptions(run_audit("--state-dir", host)) == {"reboot": 2}


def test_backup_of_an_earlier_release_counts_among_files_without_an_estimate(
    tmp_path: Path,
) -> None:
    host = write_files(
        tmp_path / "host",
        make_blocks(1000, 1010, has_estimate=False, system_error_ns=-DAY_S * SECOND_NS),
        make_blocks(0, 100, boot_id="backup"),
        make_outage(100, 200, 0),
        make_blocks(1010, 1100),
    )
    report = run_audit(*format_period(0, 1100), "--state-dir", host)
    assert (report["proved_ns"], report["contradicted_ns"]) == (190 * SECOND_NS, 0)
    # A backup of another boot in the live directory is read in the order of the file numbers.
    assert (report["unsynchronized_ns"], report["gap_ns"]) == (100 * SECOND_NS, 810 * SECOND_NS)
    assert count_interruptions(report) == {"reboot": 3}


@pytest.mark.parametrize("names", [("live", "backup"), ("backup", "live")])
def test_backup_directory_is_ordered_among_files_without_an_estimate(
    tmp_path: Path, names: tuple[str, str]
) -> None:
    write_files(
        tmp_path / "live/host",
        make_blocks(1000, 1010, has_estimate=False, system_error_ns=-DAY_S * SECOND_NS),
        make_blocks(1010, 1100),
    )
    write_files(
        tmp_path / "backup/host", make_blocks(0, 100, boot_id="backup"), make_outage(100, 200, 0)
    )
    report = run_audit(*(f"--state-dir={tmp_path / name}/host" for name in names))
    assert report["duration_ns"] == 1100 * SECOND_NS
    assert count_interruptions(report) == {"reboot": 2}


@pytest.mark.parametrize("corrupt_end_index", [19, 20])
def test_corrupt_blocks_do_not_hide_a_step(tmp_path: Path, corrupt_end_index: int) -> None:
    blocks = make_blocks(0, 100, served_error_ns=SECOND_NS) + make_blocks(100, 200)
    encoded_blocks = [bytearray(block.encode_block()) for block in blocks]
    for encoded_block in encoded_blocks[10:corrupt_end_index]:
        encoded_block[-1] ^= 1
    host = write_history(tmp_path, *map(bytes, encoded_blocks))
    options = ("--json", "--fail-on-violation", *format_period(10, 20))
    result = run_program("curlewctl", "audit", "--state-dir", host, *options)
    assert result.returncode == 3
    assert len(json.loads(result.stdout)["defects"]) == corrupt_end_index - 10


@pytest.mark.parametrize("host_option", [["--state-dir"], []])
@pytest.mark.parametrize(
    ("damage", "expected_exit_code"), [("zeroed", 3), ("restored", 0), ("truncated", 0)]
)
def test_unreadable_end_fails_until_a_later_block_is_intact(
    tmp_path: Path, host_option: list[str], damage: str, expected_exit_code: int
) -> None:
    """A truncation is the documented limit: a copy that was made earlier has the same bytes."""
    *blocks, last_block = (block.encode_block() for block in make_blocks(0, 100))
    ends = {
        "zeroed": bytes(len(last_block)),
        "restored": bytes(len(last_block)) + last_block,
        "truncated": last_block[:-9],
    }
    host = write_history(tmp_path, *blocks, ends[damage])
    options = ("--fail-on-violation", *format_period(10, 20))
    result = run_program("curlewctl", "audit", *host_option, host, *options)
    assert result.returncode == expected_exit_code
    assert ("newest records are unreadable" in result.stderr) == (expected_exit_code == 3)


@pytest.mark.parametrize(
    ("damaged_count", "second", "expected_exit_code"), [(0, 15, 0), (4, 15, 1), (4, 215, 0)]
)
def test_restamp_refuses_times_before_a_damaged_end_of_a_boot(
    tmp_path: Path, damaged_count: int, second: int, expected_exit_code: int
) -> None:
    blocks = [block.encode_block() for block in make_blocks(0, 100)]
    blocks[10 - damaged_count :] = [bytes(len(block)) for block in blocks[10 - damaged_count :]]
    host = write_history(tmp_path, *blocks, *make_blocks(200, 300, boot_id="next"))
    (tmp_path / "events.csv").write_text(f"counter\n{second * SECOND_NS}\n")
    options = ("--state-dir", host, "--boot-id", "boot" if second < 100 else "next")
    result = run_program("curlewctl", "restamp", *options, tmp_path / "events.csv")
    assert result.returncode == expected_exit_code
    assert (",unknown," in result.stdout) == (expected_exit_code == 1)


def test_earlier_series_does_not_hide_an_unreadable_newest_file(tmp_path: Path) -> None:
    host = write_history(tmp_path, *make_blocks(0, 100))
    (host / "history/0123456789abcdef-1800000000000000.history").write_bytes(bytes(4096))
    options = ("--fail-on-violation", *format_period(10, 20))
    result = run_program("curlewctl", "audit", "--state-dir", host, *options)
    assert (result.returncode, "newest records are unreadable" in result.stderr) == (3, True)


@pytest.mark.parametrize(
    ("damaged_count", "backup_count", "begin_second", "expected_exit_code"),
    [(4, 0, 10, 3), (4, 8, 10, 3), (4, 10, 10, 0), (4, 0, 210, 0), (1, 0, 10, 0)],
)
def test_damaged_end_of_a_boot_fails_earlier_answers_unless_a_backup_has_it(
    tmp_path: Path,
    damaged_count: int,
    backup_count: int,
    begin_second: int,
    expected_exit_code: int,
) -> None:
    """One damaged block is an append that a power loss tore."""
    blocks = make_blocks(0, 100)
    host = write_files(tmp_path / "host", blocks, make_blocks(200, 300, boot_id="next"))
    path = host / "history/0000000001.history"
    damaged_size = damaged_count * len(blocks[0].encode_block())
    path.write_bytes(path.read_bytes()[:-damaged_size] + bytes(damaged_size))
    options = ["--fail-on-violation", *format_period(begin_second, begin_second + 10)]
    if backup_count:
        options += ["--state-dir", str(write_history(tmp_path / "backup", *blocks[:backup_count]))]
    result = run_program("curlewctl", "audit", "--state-dir", host, *options)
    assert result.returncode == expected_exit_code
