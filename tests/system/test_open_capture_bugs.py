"""Expected failures of `curlewctl merge` and `restamp` on packet captures."""

import csv
from pathlib import Path

import pytest
from capture_files import encode_pcap, make_frame
from history_files import EPOCH_NS, SECOND_NS, Block, write_history
from open_bug import expect_open_bug
from programs import run_program
from test_merge_capture_contents import OPTIONS, START_NS, TAI_OFFSET_NS


@pytest.mark.parametrize("command", ["merge", "restamp"])
def test_capture_that_leaves_tai_after_an_idle_time_gets_no_wrong_interval(
    tmp_path: Path, command: str
) -> None:
    write_history(tmp_path, Block(0, 100))
    times_ns = [START_NS + TAI_OFFSET_NS, START_NS + 2 * SECOND_NS]
    (tmp_path / "feed").write_bytes(encode_pcap((ns, make_frame("")) for ns in times_ns))
    result = run_program("curlewctl", command, *OPTIONS, "feed", cwd=tmp_path)
    rows = csv.DictReader(result.stdout.splitlines())
    # Both packets arrived in the 2 s after START_NS.
    late_count = sum(int(row["earliest_ns"] or 0) > START_NS + 36 * SECOND_NS for row in rows)
    expect_open_bug(
        result,
        is_correct=late_count == 0 and "two clocks" in result.stderr,
        has_symptom=(result.returncode, late_count) == (0, 1),
        journal_file="journal/bug-capture-leaves-tai.md",
    )


@pytest.mark.parametrize(
    "names", [("eth0", "eth01", "eth03"), ("feed00", "feed01", "feed03")], ids="-".join
)
def test_missing_file_of_a_tcpdump_series_is_reported(
    tmp_path: Path, names: tuple[str, ...]
) -> None:
    write_history(tmp_path, Block(0, 10))
    for index, name in enumerate(names):
        packet = (EPOCH_NS + (3 + index) * SECOND_NS, make_frame(name))
        (tmp_path / name).write_bytes(encode_pcap([packet]))
    result = run_program("curlewctl", "merge", *OPTIONS, *names, cwd=tmp_path)
    assert len(result.stdout.splitlines()) == 1 + len(names), result.stderr
    expect_open_bug(
        result,
        is_correct="1 rotated file(s) between" in result.stderr,
        has_symptom=result.returncode == 0 and "warning" not in result.stderr,
        journal_file="journal/bug-merge-misses-tcpdump-gap.md",
    )
