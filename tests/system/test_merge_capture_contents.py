"""Tests `curlewctl merge` and `restamp` on captures with secrets or with a second clock."""

import csv
import struct
from pathlib import Path

import pytest
from capture_files import PcapngEncoder, encode_pcap, make_frame, read_fields
from history_files import EPOCH_NS, SECOND_NS, Block, write_history
from programs import run_program

START_NS = EPOCH_NS + 5 * SECOND_NS
TAI_OFFSET_NS = 37 * SECOND_NS
OPTIONS = ["--max-slew-ppm=10", "--state-dir=."]


def write_secrets(path: Path, order: str, *key_logs: bytes) -> None:
    """A packet follows each key log but the last."""
    capture = PcapngEncoder(order)
    capture.add_interface()
    for index, key_log in enumerate(key_logs):
        if index > 0:
            capture.add_packet(0, START_NS + index * 1000, make_frame(path.name))
        capture.add_block(10, struct.pack(order + "II", 0x544C534B, len(key_log)) + key_log)
    path.write_bytes(capture.contents)


@pytest.mark.parametrize("command", [["merge", "b"], ["restamp"]])
def test_pcapng_output_keeps_decryption_secrets(tmp_path: Path, command: list[str]) -> None:
    write_history(tmp_path, Block(0, 10))
    key_logs = [b"CLIENT_RANDOM %064d %096d\n" % (index, index) for index in range(3)]
    write_secrets(tmp_path / "a", ">", *key_logs)
    write_secrets(tmp_path / "b", "<", key_logs[0])
    result = run_program("curlewctl", *command, *OPTIONS, "a", "--output=x.pcapng", cwd=tmp_path)
    assert result.returncode == 0, result.stderr
    contents = (tmp_path / "x.pcapng").read_bytes()
    for key_log in key_logs:
        assert contents.count(struct.pack("<II", 0x544C534B, len(key_log)) + key_log) == 1
    assert contents.index(key_logs[0]) < contents.index(make_frame("a"))
    assert len(read_fields(tmp_path / "x.pcapng", "frame.number")) == 2


def test_restamp_warns_that_pcap_has_no_secrets(tmp_path: Path) -> None:
    write_history(tmp_path, Block(0, 10))
    write_secrets(tmp_path / "a", "<", b"first", b"second")
    result = run_program("curlewctl", "restamp", *OPTIONS, "a", "--output=x.pcap", cwd=tmp_path)
    assert (result.returncode, "decryption secrets" in result.stderr) == (0, True)


@pytest.mark.parametrize(
    ("gap_ns", "clocks"),
    [
        (10**6, "ST" * 50),
        (10**6, "TTSSTSS"),
        (10**6, "SSSTTSTS"),
        (3 * SECOND_NS, "STSSTS"),
    ],
)
def test_no_interval_for_a_mix_of_system_times_and_tai(
    tmp_path: Path, gap_ns: int, clocks: str
) -> None:
    write_history(tmp_path, Block(0, 100))
    (tmp_path / "feed").write_bytes(
        encode_pcap(
            (START_NS + index * gap_ns + (clock == "T") * TAI_OFFSET_NS, make_frame(""))
            for index, clock in enumerate(clocks)
        )
    )
    for command, expected_count in {"restamp": 0, "merge": len(clocks)}.items():
        result = run_program("curlewctl", command, *OPTIONS, "feed", cwd=tmp_path)
        assert (result.returncode, "two clocks" in result.stderr) == (2, True)
        rows = csv.DictReader(result.stdout.splitlines())
        assert [row["time_ns"] + row["wide_earliest_ns"] for row in rows] == [""] * expected_count


def test_merge_reports_a_second_clock_that_starts_late(tmp_path: Path) -> None:
    write_history(tmp_path, Block(0, 100))
    times_ns = [
        START_NS + index * 1000 + (index in {900, 950}) * TAI_OFFSET_NS for index in range(1000)
    ]
    (tmp_path / "feed").write_bytes(encode_pcap((ns, make_frame("")) for ns in times_ns))
    result = run_program("curlewctl", "merge", *OPTIONS, "feed", cwd=tmp_path)
    assert (result.returncode, "two clocks" in result.stderr) == (2, True)
    assert len(result.stdout.splitlines()) == 1001


@pytest.mark.parametrize("command", ["merge", "restamp"])
def test_warns_of_one_jump_by_the_tai_offset(tmp_path: Path, command: str) -> None:
    write_history(tmp_path, Block(0, 100))
    times_ns = [START_NS, START_NS + TAI_OFFSET_NS + 1000, START_NS + 2000]
    (tmp_path / "feed").write_bytes(encode_pcap((ns, make_frame("")) for ns in times_ns))
    result = run_program("curlewctl", command, *OPTIONS, "feed", cwd=tmp_path)
    assert "warning: feed: the timestamps jump ahead by about 37 s" in result.stderr


@pytest.mark.parametrize(
    ("command", "name"),
    [
        ("merge", "x.pcap"),
        ("merge", "x.Parquet"),
        ("merge", "x.json"),
        ("restamp", "x.csv"),
        ("restamp", "x.pcap.gz"),
    ],
)
def test_refuses_the_extension_of_another_format(tmp_path: Path, command: str, name: str) -> None:
    write_history(tmp_path, Block(0, 10))
    (tmp_path / "feed").write_bytes(encode_pcap([(START_NS, make_frame(""))]))
    result = run_program("curlewctl", command, *OPTIONS, "feed", "--output", name, cwd=tmp_path)
    assert (result.returncode, "has the extension" in result.stderr) == (2, True)
    assert not (tmp_path / name).exists()
