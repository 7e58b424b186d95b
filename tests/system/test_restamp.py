"""Tests `curlewctl restamp` on system times, captures and carried columns."""

import csv
import io
import struct
import subprocess
from pathlib import Path

import pytest
from history_files import EPOCH_NS, SECOND_NS, Block, write_history
from programs import run_program

SYSTEM_ERROR_NS = 3_250_000_000
TRUE_TIMES_NS = [EPOCH_NS + 7_000_123_000, EPOCH_NS + 6_500_000_000]
FRAME = bytes(range(60))


def run_restamp(
    state_directory: Path, *arguments: object, text: str = ""
) -> subprocess.CompletedProcess[str]:
    options = ["--max-slew-ppm=10", "--state-dir", state_directory]
    return run_program("curlewctl", "restamp", *options, *arguments, input=text)


def read_column(text: str, name: str) -> list[str]:
    return [row[name] for row in csv.DictReader(io.StringIO(text))]


def encode_capture(file_format: str, true_times_ns: list[int]) -> bytes:
    times_us = [(time_ns + SYSTEM_ERROR_NS) // 1000 for time_ns in true_times_ns]
    if file_format == "pcap":
        return struct.pack(">IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 1) + b"".join(
            struct.pack(">4I", *divmod(us, 10**6), len(FRAME), 1500) + FRAME for us in times_us
        )

    def encode_block(block_type: int, body: bytes) -> bytes:
        size = struct.pack("<I", len(body) + 12)
        return struct.pack("<I", block_type) + size + body + size

    packets = (struct.pack("<5I", 0, *divmod(us, 2**32), len(FRAME), 1500) for us in times_us)
    return (
        encode_block(0x0A0D0D0A, struct.pack("<IHHq", 0x1A2B3C4D, 1, 0, -1))
        + encode_block(1, struct.pack("<HHI", 1, 0, 65535))
        + b"".join(encode_block(6, header + FRAME) for header in packets)
    )


def read_capture_times_ns(path: Path) -> list[int]:
    with path.open("rb") as capture:
        result = run_program("/usr/bin/tcpdump", "-r", "-", "-nqtt", "--nano", stdin=capture)
    assert result.returncode == 0, result.stderr
    return [int(line.split()[0].replace(".", "")) for line in result.stdout.splitlines()]


@pytest.fixture
def state_directory(tmp_path: Path) -> Path:
    return write_history(tmp_path, Block(0, 10, system_error_ns=SYSTEM_ERROR_NS))


def test_system_times_are_converted_and_other_columns_are_carried(state_directory: Path) -> None:
    true_ns = TRUE_TIMES_NS[0]
    text = (
        f'\ufeffnote,System_Time_NS,status\r\n\r\n"a,""b""\nc",{true_ns + SYSTEM_ERROR_NS},ok\r\n'
    )
    result = run_restamp(state_directory, "-", text=text)
    (row,) = csv.DictReader(io.StringIO(result.stdout))
    assert (result.returncode, row["status"]) == (0, "synchronized")
    assert (row["note"], row["input_status"]) == ('a,"b"\nc', "ok")
    assert abs(int(row["time_ns"]) - true_ns) <= 2
    assert 40_000 <= true_ns - int(row["earliest_ns"]) <= 51_000
    assert 40_000 <= int(row["latest_ns"]) - true_ns <= 51_000


def test_bound_of_a_system_time_covers_any_slew_or_the_declared_one(state_directory: Path) -> None:
    text = f"system_time_ns\n{TRUE_TIMES_NS[1] + SYSTEM_ERROR_NS}\n"
    text += f"{TRUE_TIMES_NS[0] + SYSTEM_ERROR_NS}\n"
    command = ["curlewctl", "restamp", "--state-dir", state_directory, "-"]
    result = run_program(*command, input=text)
    assert read_column(result.stdout, "status") == ["unsynchronized", "synchronized"]
    assert int(read_column(result.stdout, "latest_ns")[1]) - TRUE_TIMES_NS[0] >= 58_000
    assert "--max-slew-ppm" in result.stderr
    assert "max_slew_ppm" in result.stderr
    result = run_program(*command, "--max-slew-ppm=1000", input=text)
    assert int(read_column(result.stdout, "latest_ns")[0]) - TRUE_TIMES_NS[1] >= 540_000
    assert result.stderr == ""
    assert "max_slew_ppm" in run_program(*command, "--max-slew-ppm=83334", input=text).stderr


@pytest.mark.parametrize("later_boot_id", ["boot", "next"])
def test_system_time_that_occurred_twice_is_unknown(tmp_path: Path, later_boot_id: str) -> None:
    stepped_block = Block(20, 40, system_error_ns=-5 * SECOND_NS, boot_id=later_boot_id)
    write_history(tmp_path, Block(0, 20), stepped_block)
    times_ns = [EPOCH_NS + second * SECOND_NS for second in (10, 17, 30, 50)]
    text = "system_time_ns\n" + "".join(f"{time_ns}\n" for time_ns in [*times_ns, 2**63 - 1])
    result = run_restamp(tmp_path, "-", text=text)
    assert [
        value and round((int(value) - EPOCH_NS) / SECOND_NS)
        for value in read_column(result.stdout, "time_ns")
    ] == [10, "", 35, "", ""]
    assert (result.returncode, "3 of 5 system times" in result.stderr) == (1, True)


def test_system_time_near_a_measured_step_is_unknown(tmp_path: Path) -> None:
    write_history(
        tmp_path, Block(0, 10), Block(10, 20, is_step_reported=True, system_error_ns=10_000)
    )
    times_ns = [EPOCH_NS + second * SECOND_NS + SECOND_NS // 2 for second in (8, 9, 10)]
    text = "system_time_ns\n" + "".join(f"{time_ns}\n" for time_ns in times_ns)
    statuses = read_column(run_restamp(tmp_path, "-", text=text).stdout, "status")
    assert statuses == ["synchronized", "unknown", "synchronized"]


def test_system_clock_of_another_machine_is_not_used(tmp_path: Path) -> None:
    write_history(tmp_path, Block(0, 20), Block(20, 40, machine_id="bb", boot_id="next"))
    text = f"system_time_ns\n{TRUE_TIMES_NS[0]}\n"
    assert read_column(run_restamp(tmp_path, "-", text=text).stdout, "status") == ["unknown"]
    assert run_restamp(tmp_path, "-", "--boot-id", "boot", text=text).returncode == 0


@pytest.mark.parametrize("file_format", ["pcap", "pcapng"])
def test_restamped_capture_opens_in_tcpdump(state_directory: Path, file_format: str) -> None:
    input_path, output_path = state_directory / "input", state_directory / "output"
    input_path.write_bytes(encode_capture(file_format, TRUE_TIMES_NS))
    result = run_restamp(state_directory, input_path, "--output", output_path)
    assert (result.returncode, read_column(result.stdout, "packet")) == (0, ["1", "2"])
    times_ns = read_capture_times_ns(output_path)
    assert list(map(str, times_ns)) == read_column(result.stdout, "time_ns")
    assert all(
        0 <= ns - true_ns < 1000 for ns, true_ns in zip(times_ns, TRUE_TIMES_NS, strict=True)
    )
    assert output_path.read_bytes().count(struct.pack("<II", len(FRAME), 1500) + FRAME) == 2


def test_torn_capture_keeps_every_complete_packet(state_directory: Path) -> None:
    input_path, output_path = state_directory / "input", state_directory / "output"
    unrecorded_ns = EPOCH_NS - 100 * SECOND_NS
    input_path.write_bytes(encode_capture("pcap", [unrecorded_ns, *TRUE_TIMES_NS])[:-1])
    result = run_restamp(state_directory, input_path, "--output", output_path)
    assert result.returncode == 1
    assert "packet 3: truncated" in result.stderr
    assert "1 of 2 packets have no bounded time" in result.stderr
    assert read_column(result.stdout, "status") == ["unknown", "synchronized"]
    assert read_capture_times_ns(output_path)[:-1] == [unrecorded_ns + SYSTEM_ERROR_NS]


def test_existing_file_is_not_replaced(state_directory: Path) -> None:
    path = state_directory / "input"
    contents = encode_capture("pcap", TRUE_TIMES_NS)
    path.write_bytes(contents)
    result = run_restamp(state_directory, path, "--output", path)
    assert (result.returncode, result.stdout, path.read_bytes()) == (2, "", contents)


@pytest.mark.parametrize(("column", "origin"), [("counter", 0), ("system_time_ns", EPOCH_NS)])
def test_time_that_a_later_boot_contradicts_is_unknown(
    tmp_path: Path, column: str, origin: int
) -> None:
    write_history(
        tmp_path,
        Block(0, 10, served_error_ns=SECOND_NS),
        Block(100, 110, served_error_ns=SECOND_NS, boot_id="next"),
        Block(110, 120, boot_id="next"),
    )
    for boot_id, second, expected in (
        ("boot", 5, (1, "unknown")),
        ("next", 115, (0, "synchronized")),
    ):
        text = f"{column}\n{origin + second * SECOND_NS}\n"
        result = run_restamp(tmp_path, "--boot-id", boot_id, "-", text=text)
        assert (result.returncode, *read_column(result.stdout, "status")) == expected
        assert ("contradicted" in result.stderr) == (result.returncode == 1)


def remove_first_column(text: str) -> str:
    return "".join(line.partition(",")[2] for line in text.splitlines(keepends=True))


def test_estimated_counters_of_an_earlier_output_are_refused(state_directory: Path) -> None:
    text = f"system_time_ns\n{TRUE_TIMES_NS[1] + SYSTEM_ERROR_NS}\n"
    output = run_restamp(state_directory, "-", text=text).stdout
    result = run_restamp(state_directory, "-", text=output)
    assert (result.returncode, result.stdout) == (2, "")
    assert "remove the counter column" in result.stderr
    result = run_restamp(state_directory, "-", text=remove_first_column(output))
    assert read_column(result.stdout, "latest_ns") == read_column(output, "latest_ns")


def test_earlier_output_for_a_capture_is_refused(state_directory: Path) -> None:
    (state_directory / "input").write_bytes(encode_capture("pcap", TRUE_TIMES_NS))
    output = run_restamp(state_directory, state_directory / "input").stdout
    for text in (output, remove_first_column(output)):
        result = run_restamp(state_directory, "-", text=text)
        assert (result.returncode, result.stdout) == (2, "")
        assert "restamp the capture" in result.stderr


def test_recorded_counters_are_converted_again_or_beside_system_times(
    state_directory: Path,
) -> None:
    output = run_restamp(state_directory, "-", text=f"counter\n{SECOND_NS}\n").stdout
    for text in (output, f"counter,system_time_ns\n{SECOND_NS},1\n"):
        result = run_restamp(state_directory, "-", text=text)
        assert read_column(result.stdout, "time_ns") == [str(EPOCH_NS + SECOND_NS)]


def test_packet_column_of_an_application_is_no_capture(state_directory: Path) -> None:
    time_ns = TRUE_TIMES_NS[1] + SYSTEM_ERROR_NS
    text = f"packet,system_time_ns\n1,{time_ns}\n2,{time_ns + 500}\n"
    output = run_restamp(state_directory, "-", text=text).stdout
    assert read_column(output, "packet") == ["1", "2"]
    merged = run_program("curlewctl", "merge", "-", input=output).stdout
    assert read_column(merged, "uncertain") == ["1", "1"]
    result = run_restamp(state_directory, "-", text=remove_first_column(output))
    assert read_column(result.stdout, "latest_ns") == read_column(output, "latest_ns")


def test_rows_of_a_capture_are_refused_among_those_of_an_application(state_directory: Path) -> None:
    text = "packet,system_time_ns,restamped_from\n1,5,csv\n1,6,\n"
    result = run_restamp(state_directory, "-", text=text)
    assert (result.returncode, result.stdout) == (2, "")
    assert "restamp the capture" in result.stderr


def test_boot_that_is_only_evidence_requires_the_boot_id(tmp_path: Path) -> None:
    write_history(tmp_path, Block(0, 20, served_error_ns=100 * SECOND_NS, boot_id="next"))
    (tmp_path / "history/0000000001.history").rename(tmp_path / "history/0000000002.history")
    (tmp_path / "history/0000000001.evidence").write_bytes(Block(0, 20).encode_block())
    text = f"counter\n{5 * SECOND_NS}\n"
    result = run_restamp(tmp_path, "-", text=text)
    assert (result.returncode, result.stdout, "--boot-id" in result.stderr) == (2, "", True)
    assert run_restamp(tmp_path, "-", "--boot-id", "next", text=text).returncode == 0
