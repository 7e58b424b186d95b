"""Tests `merge` and `restamp` on captures that were joined with `cat`."""

import csv
from pathlib import Path

import pytest
from capture_files import PcapngEncoder, encode_pcap
from history_files import EPOCH_NS, SECOND_NS
from programs import run_program
from test_restamp_captures import FRAME, TIME_NS, restamp_bytes

START_NS = TIME_NS - TIME_NS % 1000


def encode_section(resolution: int, delays_ns: list[int], byte_order: str = "<") -> bytes:
    """Every section has the same interface. `delays_ns` are the packets' times after START_NS."""
    section = PcapngEncoder(byte_order)
    section.add_interface(resolution, EPOCH_NS // SECOND_NS, identifier=0)
    for delay_ns in delays_ns:
        section.add_packet(0, (START_NS + delay_ns - EPOCH_NS) // 10 ** (9 - resolution), FRAME)
    return section.contents


@pytest.mark.parametrize("byte_order", "<>")
@pytest.mark.parametrize(
    ("first_resolution", "first_delay_ns", "expected_flags"), [(6, 900, "110"), (9, 400, "000")]
)
def test_order_of_sections_holds_only_within_one_resolution(
    tmp_path: Path, byte_order: str, first_resolution: int, first_delay_ns: int, expected_flags: str
) -> None:
    contents = encode_section(first_resolution, [first_delay_ns])
    rows, error = restamp_bytes(tmp_path, contents + encode_section(9, [700, 9000], byte_order))
    assert error == ""
    for row, delay_ns in zip(rows, [first_delay_ns, 700, 9000], strict=True):
        assert int(row["earliest_ns"]) <= START_NS + delay_ns <= int(row["latest_ns"])
    result = run_program("curlewctl", "merge", "--max-slew-ppm=0", tmp_path / "input")
    flags = "".join(row["uncertain"] for row in csv.DictReader(result.stdout.splitlines()))
    assert (result.returncode, flags) == (0, expected_flags)


@pytest.mark.parametrize("byte_order", "<>")
@pytest.mark.parametrize("tick_ns", [1, 1000])
def test_second_pcap_header_is_not_a_packet(tmp_path: Path, tick_ns: int, byte_order: str) -> None:
    packets = [(START_NS, FRAME)]
    contents = encode_pcap(packets) + encode_pcap(packets, tick_ns, byte_order)
    rows, error = restamp_bytes(tmp_path, contents)
    assert [int(row["system_time_ns"]) for row in rows] == [START_NS]
    assert "packet 2: expected a packet, got the header of another pcap file" in error
