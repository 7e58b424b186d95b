"""Tests that `curlewctl merge` and `restamp` keep what a host knew of an unsynchronized event."""

import csv
import dataclasses
import struct
from pathlib import Path

import numpy as np
import pytest
from capture_files import encode_pcap, make_frame, parse_epoch_ns, read_fields
from history_files import EPOCH_NS, SECOND_NS, Block, write_history
from programs import run_program
from record_stamp_files import encode_stamps

NOT_A_TIME = -(2**63)
WIDE_BOUND_NS = 3_000_000
SYSTEM_ERROR_NS = 4 * SECOND_NS
ESTIMATE_COLUMNS = "estimate_ns,wide_earliest_ns,wide_latest_ns,estimate_kind"
OPTIONS = ["--max-slew-ppm=10", "--state-dir=."]


@dataclasses.dataclass
class WideBlock(Block):
    """A segment without answers, with an estimate and a proved interval for 2^40 ticks."""

    bound_ns: int = WIDE_BOUND_NS
    has_estimate: bool = False

    def encode_span(self) -> bytes:
        flags = 1 << 22 | 40 << 16 | 4
        # A segment without answers that starts with its block would be that of a new page file.
        span = Block.encode_span(dataclasses.replace(self, begin_second=self.begin_second - 1))
        return super().encode_span()[:8] + span[8:-8] + struct.pack("<II", flags, 0)


def read_rows(directory: Path, *arguments: object) -> list[dict[str, str]]:
    result = run_program("curlewctl", *arguments, cwd=directory)
    return list(csv.DictReader(result.stdout.splitlines()))


def write_capture(path: Path, system_error_ns: int, *true_seconds: float) -> None:
    times_ns = (EPOCH_NS + round(second * SECOND_NS) + system_error_ns for second in true_seconds)
    path.write_bytes(encode_pcap((time_ns, make_frame("data")) for time_ns in times_ns))


def convert_to_seconds(text: str) -> float:
    return round((int(text) - EPOCH_NS) / SECOND_NS, 5)


@pytest.fixture
def detour_directory(tmp_path: Path) -> Path:
    """The host has no estimate until second 10, and a wide interval from 20 to 30."""
    blocks = [Block(0, 10, has_estimate=False), Block(10, 20), WideBlock(20, 30), Block(30, 40)]
    write_history(
        tmp_path, *(dataclasses.replace(block, system_error_ns=SYSTEM_ERROR_NS) for block in blocks)
    )
    write_capture(tmp_path / "feed", SYSTEM_ERROR_NS, 5.5, 15.5, 25.5, 35.5)
    return tmp_path


@pytest.mark.parametrize("command", ["merge", "restamp"])
def test_unsynchronized_packets_have_their_estimates(detour_directory: Path, command: str) -> None:
    rows = read_rows(detour_directory, command, *OPTIONS, "feed")
    assert [row["estimate_kind"] for row in rows] == ["backdated", "", "proved", ""]
    assert [row["time_ns"] == "" for row in rows] == [True, False, True, False]
    seconds = [convert_to_seconds(row["time_ns"] + row["estimate_ns"]) for row in rows]
    assert seconds == [5.5, 15.5, 25.5, 35.5]
    ends = [convert_to_seconds(rows[2][name]) for name in ("wide_earliest_ns", "wide_latest_ns")]
    assert ends == pytest.approx([25.497, 25.503], abs=2e-5)
    assert rows[0]["wide_earliest_ns"] + rows[0]["wide_latest_ns"] == ""


@pytest.mark.parametrize("command", ["merge", "restamp"])
def test_output_capture_has_the_estimates(detour_directory: Path, command: str) -> None:
    read_rows(detour_directory, command, *OPTIONS, "feed", "--output=all.pcapng")
    packets = read_fields(detour_directory / "all.pcapng", "frame.time_epoch", "frame.comment")
    seconds = [convert_to_seconds(str(parse_epoch_ns(time))) for time, _ in packets]
    assert seconds == [5.5, 15.5, 25.5, 35.5]
    assert ("estimate_kind=proved wide_earliest_ns=" in packets[2][1]) == (command == "merge")


def test_restamped_counters_merge_by_their_estimates(detour_directory: Path) -> None:
    (detour_directory / "counters").write_text(f"counter\n{15 * SECOND_NS}\n{25 * SECOND_NS}\n")
    result = run_program("curlewctl", "restamp", "--state-dir=.", "counters", cwd=detour_directory)
    assert (result.returncode, result.stdout.split()[0].endswith(ESTIMATE_COLUMNS)) == (0, True)
    (detour_directory / "a").write_text(result.stdout)
    times_ns = [EPOCH_NS + 20 * SECOND_NS, EPOCH_NS + 25 * SECOND_NS + 1000]
    (detour_directory / "b").write_bytes(encode_stamps(times_ns))
    rows = read_rows(detour_directory, "merge", "a", "b")
    # The last event is inside the wide interval, and stays certain.
    assert [row["source"] + row["uncertain"] for row in rows] == ["a0", "b0", "a1", "b0"]
    (row,) = read_rows(detour_directory, "merge", "a", "--from", times_ns[0])
    assert convert_to_seconds(row["estimate_ns"]) == 25


def test_wide_npy_record_has_the_estimates(tmp_path: Path) -> None:
    rows = "10,9,11,,,,\n,,,20,5,90,proved\n,,,30,,,append_time\n,,,,,,\n"
    (tmp_path / "a").write_text(f"time_ns,earliest_ns,latest_ns,{ESTIMATE_COLUMNS}\n{rows}")
    for _ in range(2):  # The second run replaces each output.
        for options in ("-oa.npy", "-ob.npy --wide", "-oc.npy --wide --no-header", "-od.csv"):
            run_program(
                "curlewctl", "merge", "a", *options.split(), cwd=tmp_path
            ).check_returncode()
    default, wide = np.load(tmp_path / "a.npy"), np.load(tmp_path / "b.npy")
    assert (default.itemsize, wide.itemsize) == (40, 64)
    unknown = (NOT_A_TIME,) * 3
    assert default.tolist()[1] == (*unknown, 1, 0, True, False, 0)
    assert [record[:7] for record in wide.tolist()] == [record[:7] for record in default.tolist()]
    assert wide[ESTIMATE_COLUMNS.split(",")].tolist() == [
        (*unknown, 0),
        (20, 5, 90, 1),
        (30, NOT_A_TIME, NOT_A_TIME, 3),
        (*unknown, 0),
    ]
    assert np.fromfile(tmp_path / "c.npy", wide.dtype).tolist() == wide.tolist()


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ("20,,,guess", "estimate_kind: expected one of proved, "),
        ("20,,,", "estimate_kind: expected one of proved, "),
        ("20,30,40,proved", "estimate_ns: 20 is not between"),
        ("20,,40,proved", "wide_earliest_ns: expected a 64-bit integer"),
    ],
)
def test_names_a_bad_estimate(fields: str, expected_message: str) -> None:
    text = f"time_ns,earliest_ns,latest_ns,{ESTIMATE_COLUMNS}\n,,,{fields}\n"
    result = run_program("curlewctl", "merge", "-", input=text)
    assert (result.returncode, f"-:2: {expected_message}" in result.stderr) == (2, True)


@pytest.mark.parametrize(
    ("first_ns", "expects_warning"), [(100, False), (101, True), (900, True), (901, False)]
)
def test_slice_of_an_older_file_warns_of_events_that_may_belong_in_it(
    tmp_path: Path, first_ns: int, expects_warning: bool
) -> None:
    (tmp_path / "a").write_bytes(encode_stamps([100, *[None] * 5000, 900, 1000]))
    result = run_program("curlewctl", "merge", "a", "--from", first_ns, cwd=tmp_path)
    assert (result.returncode, "may belong in it" in result.stderr) == (0, expects_warning)


@pytest.mark.parametrize("option", ["--from", "--to"])
@pytest.mark.parametrize("limit", [2027, 20270115, 1_800_000_000, 1_800_000_000_000_000])
def test_refuses_a_slice_limit_in_another_unit(tmp_path: Path, option: str, limit: int) -> None:
    (tmp_path / "a").write_bytes(encode_stamps(range(EPOCH_NS, EPOCH_NS + 1000)))
    result = run_program("curlewctl", "merge", "a", option, limit, cwd=tmp_path)
    assert (result.returncode, result.stdout) == (2, "")
    assert f"{option}: a number is in Unix nanoseconds" in result.stderr


@pytest.mark.parametrize(("has_estimate", "expected_second"), [(True, 164), (False, 165)])
def test_packet_never_has_the_correction_of_another_boot(
    tmp_path: Path, has_estimate: bool, expected_second: int
) -> None:
    """The second boot starts at second 150, and its daemon runs for only 3 s."""
    second_boot = Block(200, 203, boot_id="second", monotonic_offset_ns=-150 * SECOND_NS)
    write_history(
        tmp_path,
        Block(0, 100, system_error_ns=-5 * SECOND_NS),
        dataclasses.replace(second_boot, system_error_ns=SECOND_NS, has_estimate=has_estimate),
    )
    write_capture(tmp_path / "before", -5 * SECOND_NS, 120)
    write_capture(tmp_path / "after", SECOND_NS, 164)
    rows = read_rows(tmp_path, "merge", *OPTIONS, "before", "after")
    assert [convert_to_seconds(row["estimate_ns"]) for row in rows] == [120, expected_second]


def test_restamp_reads_an_archive_of_the_history(tmp_path: Path) -> None:
    write_history(tmp_path / "archive", Block(0, 10))
    write_history(tmp_path / "live", Block(10, 20))
    (tmp_path / "counters").write_text(f"counter\n{5 * SECOND_NS}\n{15 * SECOND_NS}\n")
    rows = read_rows(
        tmp_path, "restamp", "--state-dir", "live", "--state-dir", "archive", "counters"
    )
    assert [convert_to_seconds(row["time_ns"]) for row in rows] == [5, 15]
