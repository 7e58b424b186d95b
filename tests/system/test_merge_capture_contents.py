"""Tests `curlewctl merge` and `restamp` on captures with secrets or with a second clock."""

import csv
import os
import random
import re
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
        (1000, "STS"),
        (1000, "TTSS"),
        (1000, "TSST"),
        (3 * SECOND_NS, "STS"),
        (2 * SECOND_NS, "TS"),
        (30 * SECOND_NS, "TS"),
        pytest.param(1000, "S" * 900 + "TSST" + "S" * 100, id="late"),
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


@pytest.mark.parametrize("command", ["merge", "restamp"])
@pytest.mark.parametrize(
    ("offset_ns", "write_delay_ns", "has_warning"),
    [
        pytest.param(TAI_OFFSET_NS, 30 * SECOND_NS, True, id="closed_later"),
        pytest.param(0, -2 * SECOND_NS, False, id="rounded"),
        pytest.param(0, -5 * SECOND_NS, True, id="copied_while_growing"),
        pytest.param(32 * SECOND_NS, -5 * SECOND_NS, True, id="rounded_to_the_minute"),
        pytest.param(TAI_OFFSET_NS, 60 * SECOND_NS, False, id="documented_limit"),
    ],
)
def test_modification_time_warns_of_tai_and_costs_no_interval(
    tmp_path: Path, command: str, offset_ns: int, write_delay_ns: int, has_warning: bool
) -> None:
    write_history(tmp_path, Block(0, 100))
    packets = [(START_NS + offset_ns + index, make_frame("")) for index in range(3)]
    (tmp_path / "feed").write_bytes(encode_pcap(packets))
    os.utime(tmp_path / "feed", ns=(0, START_NS + write_delay_ns))
    result = run_program("curlewctl", command, *OPTIONS, "feed", cwd=tmp_path)
    assert (result.returncode, "TAI" in result.stderr) == (0, has_warning)
    rows = csv.DictReader(result.stdout.splitlines())
    assert [bool(row["time_ns"] + row["wide_earliest_ns"]) for row in rows] == [True] * 3


@pytest.mark.parametrize("command", [["merge", "--max-disorder=9s"], ["restamp"]])
@pytest.mark.parametrize(
    ("packets", "expected_count"),
    [
        pytest.param([(0, 1), (0, 4), (1, 1), (1, 4), (0, 5)], 5, id="stalled_dumpcap"),
        pytest.param([(0, 4), (0, 1)], 0, id="one_interface"),
        pytest.param([(0, 4), (1, 1), (0, 2)], 0, id="around_another_interface"),
    ],
)
def test_short_reversal_counts_only_on_one_interface(
    tmp_path: Path, command: list[str], packets: list[tuple[int, int]], expected_count: int
) -> None:
    write_history(tmp_path, Block(0, 100))
    capture = PcapngEncoder()
    for index in range(2):
        capture.add_interface(identifier=index)
    for interface_index, second in packets:
        capture.add_packet(interface_index, START_NS + second * SECOND_NS, make_frame(""))
    (tmp_path / "feed").write_bytes(capture.contents)
    result = run_program("curlewctl", *command, *OPTIONS, "feed", cwd=tmp_path)
    rows = csv.DictReader(result.stdout.splitlines())
    assert sum(row["earliest_ns"] != "" for row in rows) == expected_count
    assert result.returncode == (0 if expected_count else 2)


@pytest.mark.parametrize("command", ["merge", "restamp"])
def test_capture_that_is_37_s_ahead_of_its_modification_time_is_refused_until_it_is_touched(
    tmp_path: Path, command: str
) -> None:
    write_history(tmp_path, Block(0, 100))
    (tmp_path / "feed").write_bytes(encode_pcap([(START_NS + TAI_OFFSET_NS, make_frame(""))]))
    for delay_ns, expected in ((0, (2, 0)), (5 * SECOND_NS, (2, 0)), (60 * SECOND_NS, (0, 1))):
        os.utime(tmp_path / "feed", ns=(0, START_NS + delay_ns))
        result = run_program("curlewctl", command, *OPTIONS, "feed", cwd=tmp_path)
        rows = csv.DictReader(result.stdout.splitlines())
        assert (result.returncode, sum(row["earliest_ns"] != "" for row in rows)) == expected


@pytest.mark.parametrize(
    ("names", "missing_count"),
    [
        ("eth0 eth01 eth03", 1),
        ("eth0 eth01 eth02", 0),
        ("eth0.zst eth01 eth011", 9),
        ("feed00 feed01 feed03", 1),
        ("feed00 feed01 feed10", 8),
        ("feed000 feed001 feed002", 0),
        ("eth0 eth2 eth4", 0),
        ("host01 host03", 0),
    ],
)
def test_missing_file_of_a_tcpdump_series_is_reported(
    tmp_path: Path, names: str, missing_count: int
) -> None:
    write_history(tmp_path, Block(0, 10))
    for index, name in enumerate(names.split()):
        packet = (EPOCH_NS + (3 + index) * SECOND_NS, make_frame(name))
        (tmp_path / name).write_bytes(encode_pcap([packet]))
    result = run_program("curlewctl", "merge", *OPTIONS, *names.split(), cwd=tmp_path)
    assert len(result.stdout.splitlines()) == 1 + len(names.split()), result.stderr
    expected = [f"{missing_count} rotated file(s) between"] if missing_count else []
    assert re.findall(r"\d+ rotated file\(s\) \w+", result.stderr) == expected


@pytest.mark.parametrize("command", ["merge", "restamp"])
def test_sampled_step_back_by_the_tai_offset_is_no_second_clock(
    tmp_path: Path, command: str
) -> None:
    write_history(
        tmp_path,
        Block(0, 50),
        Block(50, 55, system_error_ns=TAI_OFFSET_NS),
        Block(55, 200),
    )
    times_ns = [EPOCH_NS + second * SECOND_NS for second in (10, 91, 56, 150)]
    (tmp_path / "feed").write_bytes(encode_pcap((ns, make_frame("")) for ns in times_ns))
    result = run_program("curlewctl", command, *OPTIONS, "feed", cwd=tmp_path)
    assert "two clocks" not in result.stderr
    rows = list(csv.DictReader(result.stdout.splitlines()))
    for index in (0, -1):
        assert int(rows[index]["earliest_ns"]) <= times_ns[index] <= int(rows[index]["latest_ns"])


@pytest.mark.parametrize("command", ["merge", "restamp"])
@pytest.mark.parametrize("restart_second", [2, 90])
def test_random_mix_with_tai_gives_no_wrong_interval(
    tmp_path: Path, command: str, restart_second: int
) -> None:
    write_history(tmp_path, Block(0, restart_second), Block(restart_second + 1, 200))
    generator = random.Random(38)
    for _ in range(25):
        gap_ns = generator.choice([1000, SECOND_NS, 4 * SECOND_NS])
        clocks = "".join(generator.choices("ST", k=generator.randrange(4))) + "STS"
        clocks += "".join(generator.choices("ST", k=generator.randrange(4)))
        capture = PcapngEncoder()
        interface_count = generator.choice([1, 2])
        for index in range(interface_count):
            capture.add_interface(identifier=index)
        for index, clock in enumerate(clocks):
            time_ns = START_NS + index * gap_ns + (clock == "T") * TAI_OFFSET_NS
            capture.add_packet((clock == "T") % interface_count, time_ns, make_frame(""))
        (tmp_path / "feed").write_bytes(capture.contents)
        result = run_program("curlewctl", command, *OPTIONS, "feed", cwd=tmp_path)
        assert result.stderr != "", clocks
        for row in csv.DictReader(result.stdout.splitlines()):
            true_ns = START_NS + (int(row.get("packet") or row["event_id"]) - 1) * gap_ns
            earliest_ns = row["earliest_ns"] or row["wide_earliest_ns"]
            assert earliest_ns == "" or int(earliest_ns) <= true_ns, (clocks, gap_ns)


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
