"""Tests how `curlewctl restamp` reads the variants of pcap and pcapng."""

import csv
import gzip
import os
import signal
import struct
import subprocess
from pathlib import Path

import pytest
from capture_files import (
    RAW_IP_LINK_TYPE,
    PcapngEncoder,
    encode_pcap,
    make_frame,
    parse_epoch_ns,
    read_fields,
)
from history_files import EPOCH_NS, SECOND_NS, Block, write_history
from programs import build_command, run_program, start_program, wait_until

BOUND_NS = 100
# Just after a clock sample, where the declared slew adds almost nothing to the bound.
TIME_NS = EPOCH_NS + 5 * SECOND_NS + 1_900_123
FRAME = make_frame("order")


def restamp_bytes(
    directory: Path, contents: bytes, *options: str, name: str = "input"
) -> tuple[list[dict[str, str]], str]:
    """Returns the rows and the standard error. `contents` is also standard input."""
    write_history(directory, Block(0, 10, bound_ns=BOUND_NS))
    (directory / "input").write_bytes(contents)
    command = build_command("curlewctl", "restamp", "--state-dir=.", "--max-slew-ppm=0", name)
    result = subprocess.run(
        [*command, *options], input=contents, cwd=directory, capture_output=True, check=False
    )
    assert (result.returncode == 0) == (result.stderr == b"")
    return list(csv.DictReader(result.stdout.decode().splitlines())), result.stderr.decode()


@pytest.mark.parametrize("byte_order", "<>")
def test_interval_covers_one_tick_of_each_interface(tmp_path: Path, byte_order: str) -> None:
    capture = PcapngEncoder(byte_order)
    offset_s = EPOCH_NS // SECOND_NS
    rates = {3: 10**3, 6: 10**6, 9: 10**9, 12: 10**12, 128 + 12: 2**12, 128 + 32: 2**32}
    for index, (resolution, rate) in enumerate(rates.items()):
        capture.add_interface(resolution, offset_s)
        capture.add_packet(index, (TIME_NS - EPOCH_NS) * rate // SECOND_NS, FRAME)
    rows, _ = restamp_bytes(tmp_path, capture.contents)
    for row, rate in zip(rows, rates.values(), strict=True):
        earliest_ns, latest_ns = int(row["earliest_ns"]), int(row["latest_ns"])
        assert earliest_ns + BOUND_NS <= TIME_NS <= latest_ns - BOUND_NS
        assert 1 <= (latest_ns - earliest_ns - 2 * BOUND_NS) / max(SECOND_NS / rate, 1) < 1.2 or (
            rate >= SECOND_NS and latest_ns - earliest_ns < 3 * BOUND_NS
        )


def test_round_nanosecond_timestamps_keep_their_order(tmp_path: Path) -> None:
    times_ns = range(TIME_NS - 123, TIME_NS + 30_000, 100)
    rows, _ = restamp_bytes(tmp_path, encode_pcap((time_ns, FRAME) for time_ns in times_ns))
    assert all(abs(int(row["time_ns"]) - ns) < 10 for row, ns in zip(rows, times_ns, strict=True))


@pytest.mark.parametrize("name", ["input", "-", "/dev/stdin"])
@pytest.mark.parametrize("is_compressed", [False, True])
def test_pipe_and_gzip_give_rows_and_output(tmp_path: Path, name: str, is_compressed: bool) -> None:
    packets = [(TIME_NS + 1000 * index, make_frame(f"{index:1000}")) for index in range(1500)]
    contents = gzip.compress(encode_pcap(packets)) if is_compressed else encode_pcap(packets)
    rows, _ = restamp_bytes(tmp_path, contents, "--output=output", name=name)
    expected = encode_pcap(
        (int(row["time_ns"]), frame) for row, (_, frame) in zip(rows, packets, strict=True)
    )
    assert (tmp_path / "output").read_bytes() == expected[:12] + b"CRLW" + expected[16:]


def test_pcap_output_is_not_converted_again(tmp_path: Path) -> None:
    restamp_bytes(tmp_path, encode_pcap([(TIME_NS, FRAME)]), "--output=output.pcap")
    assert len(read_fields(tmp_path / "output.pcap", "frame.number")) == 1
    for command in ("restamp", "merge"):
        result = run_program("curlewctl", command, "--state-dir=.", "output.pcap", cwd=tmp_path)
        assert (result.returncode, "not system times" in result.stderr) == (2, True)


@pytest.mark.parametrize("separator", ";\t")
def test_names_a_separator_other_than_the_comma(tmp_path: Path, separator: str) -> None:
    _, errors = restamp_bytes(tmp_path, f"counter{separator}note\n5{separator}x\n".encode())
    assert "semicolons or tabs" in errors


def test_sections_with_different_link_types_give_pcapng(tmp_path: Path) -> None:
    first, second = PcapngEncoder("<"), PcapngEncoder(">")
    first.add_interface()
    first.add_block(5, bytes(12))  # Interface statistics.
    first.add_packet(0, TIME_NS, FRAME)
    second.add_interface(6, link_type=RAW_IP_LINK_TYPE)
    second.add_packet(0, TIME_NS // 1000 + 5, bytes(20))
    rows, _ = restamp_bytes(tmp_path, first.contents + second.contents, "--output=output")
    fields = ["frame.time_epoch", "frame.interface_name", "frame.protocols", "frame.cap_len"]
    assert [
        (parse_epoch_ns(time), interface, protocols[:3], size)
        for time, interface, protocols, size in read_fields(tmp_path / "output", *fields)
    ] == [
        (int(rows[0]["time_ns"]), "r009", "eth", str(len(FRAME))),
        (int(rows[1]["time_ns"]), "r006", "raw", "20"),
    ]


@pytest.mark.parametrize(
    ("block", "expected_message"),
    [
        (struct.pack("<8I", 6, 32, 7, 0, 0, 0, 0, 32), "interface 7 has no description"),
        (struct.pack("<8I", 6, 32, 0, 0, 0, 9, 9, 32), "9 captured bytes exceed their block"),
        (struct.pack("<8I", 6, 32, 0, 2**31, 0, 0, 0, 32), "invalid timestamp"),
        (struct.pack("<8I", 6, 32, 0, 0, 0, 0, 0, 36), "a block has the sizes 32 and 36"),
        (struct.pack("<3I", 6, 2**31, 0), "a record of 2147483648 bytes exceeds the limit"),
        (bytes(4096), "invalid block size 0"),
    ],
    ids=["interface", "captured size", "time", "final size", "huge block", "zeros"],
)
def test_defect_is_named_after_the_earlier_packets(
    tmp_path: Path, block: bytes, expected_message: str
) -> None:
    capture = PcapngEncoder()
    capture.add_interface()
    capture.add_packet(0, TIME_NS, FRAME)
    rows, errors = restamp_bytes(tmp_path, capture.contents + block)
    assert [row["status"] for row in rows] == ["synchronized"]
    assert f"input: packet 2: {expected_message}" in errors


def test_output_rejects_a_capture_that_changes_between_the_passes(tmp_path: Path) -> None:
    write_history(tmp_path, Block(0, 10, bound_ns=BOUND_NS))
    path, trace_path = tmp_path / "input", tmp_path / "trace"
    path.write_bytes(encode_pcap([(TIME_NS, FRAME)]))
    trace_path.touch()
    tracer = ["/usr/bin/strace", "-f", "-o", trace_path]
    # The loader calls access(2) first. The next call creates the output.
    tracer += ["--trace=access", "--inject=access:signal=STOP:when=2"]
    command = build_command("curlewctl", "restamp", "--state-dir=.", path, "--output=output")
    with start_program(*tracer, *command, cwd=tmp_path, stderr=subprocess.PIPE) as process:
        wait_until(lambda: "stopped by" in trace_path.read_text(), "the second pass")
        path.write_bytes(encode_pcap([(TIME_NS + SECOND_NS, FRAME)]))
        os.kill(int(trace_path.read_text().split()[0]), signal.SIGCONT)
        assert "packet 1 has changed" in process.communicate()[1]
    assert process.returncode == 1
    assert not (tmp_path / "output").exists()
