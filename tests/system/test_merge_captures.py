"""Tests `curlewctl merge` on the captures of hosts whose system clocks are wrong."""

import csv
import gzip
import json
import re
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
from programs import run_program

MILLISECOND_NS = 10**6
SYSTEM_ERRORS_NS = {"a": 3 * SECOND_NS, "b": -2 * SECOND_NS}
CAPTURE_NAMES = ["a/feed.pcap", "a/feed.pcap1.gz", "b/feed.pcapng"]


def make_packet(host: str, true_ms: int) -> tuple[int, bytes]:
    """Returns a system time, and a frame that names its host and true time."""
    time_ns = EPOCH_NS + true_ms * MILLISECOND_NS + SYSTEM_ERRORS_NS[host]
    return time_ns, make_frame(f"{host}{true_ms}")


def run_merge(directory: Path, *arguments: object) -> subprocess.CompletedProcess[str]:
    return run_program("curlewctl", "merge", "--max-slew-ppm=10", *arguments, cwd=directory)


def read_payloads(path: Path) -> list[str]:
    return [bytes.fromhex(data).decode() for (data,) in read_fields(path, "data.data")]


@pytest.fixture
def fleet_directory(tmp_path: Path) -> Path:
    """Each history covers the true seconds 10 to 19."""
    for host, error_ns in SYSTEM_ERRORS_NS.items():
        block = Block(10, 20, host_name=f"host-{host}", system_error_ns=error_ns)
        write_history(tmp_path / host, block)
    first, second = (
        [make_packet("a", ms) for ms in times] for times in ([11_000], [13_000, 15_000])
    )
    (tmp_path / CAPTURE_NAMES[0]).write_bytes(encode_pcap(first, tick_ns=1000, order=">"))
    (tmp_path / CAPTURE_NAMES[1]).write_bytes(gzip.compress(encode_pcap(second)))
    capture = PcapngEncoder()
    capture.add_interface()
    for true_ms in (12_000, 15_000):
        capture.add_packet(0, *make_packet("b", true_ms))
    (tmp_path / CAPTURE_NAMES[2]).write_bytes(capture.contents)
    return tmp_path


def test_tshark_shows_true_order_hosts_and_intervals(fleet_directory: Path) -> None:
    result = run_merge(fleet_directory, *CAPTURE_NAMES, "-o", "all.pcapng", "--json")
    assert result.returncode == 0, result.stderr
    fields = ["data.data", "frame.time_epoch", "frame.interface_name", "frame.len", "frame.comment"]
    packets = read_fields(fleet_directory / "all.pcapng", *fields)
    payloads = [bytes.fromhex(packet[0]).decode() for packet in packets]
    assert payloads == ["a11000", "b12000", "a13000", "a15000", "b15000"]
    for payload, (_, time, interface, size, comment) in zip(payloads, packets, strict=True):
        host, true_ns = payload[0], EPOCH_NS + int(payload[1:]) * MILLISECOND_NS
        values = dict(field.split("=") for field in comment.split())
        assert abs(parse_epoch_ns(time) - true_ns) < 1000
        assert 40_000 <= true_ns - int(values["earliest_ns"]) < 55_000
        assert 40_000 <= int(values["latest_ns"]) - true_ns < 55_000
        assert (values["host"], values["source"], size) == (f"host-{host}", host, "1500")
        assert values["uncertain"] == str(int(payload.endswith("15000")))
        assert interface == {"a": "host-a", "b": "host-b:r009"}[host]
    sources = json.loads(result.stderr)["sources"]
    assert [(source["host"], source["event_count"]) for source in sources] == [
        ("host-a", 3),
        ("host-b", 2),
    ]


def test_slice_selects_by_true_time_and_replaces_an_earlier_output(fleet_directory: Path) -> None:
    run_merge(fleet_directory, *CAPTURE_NAMES, "-o", "slice.pcapng")
    limits = ["--from=2027-01-15T08:00:11.5Z", "--to", EPOCH_NS + 14 * SECOND_NS]
    assert run_merge(fleet_directory, *CAPTURE_NAMES, *limits, "-o", "slice.pcapng").returncode == 0
    assert read_payloads(fleet_directory / "slice.pcapng") == ["b12000", "a13000"]


def test_csv_output_numbers_the_packets_of_each_file(fleet_directory: Path) -> None:
    (fleet_directory / "b/feed.pcapng").rename(fleet_directory / "moved")
    arguments = ["--state-dir", "b", "moved", "--state-dir", "a", "a/feed.pcap"]
    rows = csv.DictReader(run_merge(fleet_directory, *arguments).stdout.splitlines())
    assert [row["source"] + row["event_id"] for row in rows] == ["a1", "b1", "b2"]


def test_packets_outside_the_history_are_kept_in_order(fleet_directory: Path) -> None:
    packets = [make_packet("a", true_ms) for true_ms in (8_000, 9_999, 13_000, 25_000)]
    (fleet_directory / "a/feed.pcap").write_bytes(encode_pcap(packets))
    result = run_merge(fleet_directory, "a/feed.pcap", "b/feed.pcapng", "-o", "all.pcapng")
    assert (result.returncode, "3 of 4 packets have no unique record" in result.stderr) == (0, True)
    rows = read_fields(fleet_directory / "all.pcapng", "frame.time_epoch", "frame.comment")
    times_ms = [round((parse_epoch_ns(time) - EPOCH_NS) / MILLISECOND_NS) for time, _ in rows]
    assert times_ms == [8_000, 9_999, 12_000, 13_000, 15_000, 25_000]
    assert rows[0][1] == f"host=host-a system_time_ns={packets[0][0]} uncertain=1 source=a"


def test_late_interface_and_torn_end_lose_no_complete_packet(fleet_directory: Path) -> None:
    capture = PcapngEncoder()
    capture.add_interface()
    capture.add_packet(0, *make_packet("b", 12_500))
    capture.add_interface(link_type=RAW_IP_LINK_TYPE)
    for true_ms in (12_400, 12_600):
        capture.add_packet(1, *make_packet("b", true_ms))
    (fleet_directory / "b/torn").write_bytes(capture.contents[:-1])
    result = run_merge(fleet_directory, "a/feed.pcap", "b/torn", "-o", "all.pcapng")
    assert (result.returncode, "b/torn: packet 3: truncated" in result.stderr) == (2, True)
    protocols = read_fields(fleet_directory / "all.pcapng", "frame.protocols")
    assert [names[:3] for (names,) in protocols] == ["eth", "raw", "eth"]


def test_capture_longer_than_a_history_window_is_converted(tmp_path: Path) -> None:
    seconds = [0, 10 * 86_400, 30 * 86_400]
    write_history(tmp_path, *(Block(second, second + 10) for second in seconds))
    times_ns = [EPOCH_NS + (second + 5) * SECOND_NS for second in seconds]
    (tmp_path / "feed").write_bytes(encode_pcap((ns, make_frame("")) for ns in times_ns))
    rows = csv.DictReader(run_merge(tmp_path, "feed").stdout.splitlines())
    assert all(abs(int(row["time_ns"]) - ns) < 10 for row, ns in zip(rows, times_ns, strict=True))


def test_merged_file_is_not_converted_again(fleet_directory: Path) -> None:
    run_merge(fleet_directory, "a/feed.pcap", "-o", "a/all.pcapng")
    result = run_merge(fleet_directory, "a/all.pcapng")
    assert (result.returncode, "not system times" in result.stderr) == (2, True)


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["--state-dir=.", "a/feed.pcap"], "a/feed.pcap: cannot find the history"),
        (["--state-dir=a", "--state-dir=b", *CAPTURE_NAMES], "once for each of the 3 files"),
        (["a/history/0000000001.history", "--format=pcapng"], "needs pcap or pcapng inputs"),
        (["a/feed.pcap", "--format=pcapng", "--no-header"], "--no-header does not apply"),
        (["-o", *CAPTURE_NAMES], "a/feed.pcap is a capture"),
    ],
)
def test_refuses_bad_arguments(
    fleet_directory: Path, arguments: list[str], expected_message: str
) -> None:
    result = run_merge(fleet_directory, *arguments)
    assert (result.returncode, result.stdout) == (2, "")
    assert expected_message in result.stderr


def test_packet_with_a_contradicted_time_gets_no_interval(tmp_path: Path) -> None:
    write_history(tmp_path / "a", Block(0, 10, served_error_ns=-SECOND_NS), Block(10, 20))
    packets = [(EPOCH_NS + second * SECOND_NS, make_frame("data")) for second in (5, 15)]
    (tmp_path / "a/feed.pcap").write_bytes(encode_pcap(packets))
    result = run_merge(tmp_path, "a/feed.pcap", "-o", "all.pcapng")
    assert "1 of 2 packets have no unique record" in result.stderr
    comments = read_fields(tmp_path / "all.pcapng", "frame.comment")
    assert ["earliest_ns=" in comment for (comment,) in comments] == [False, True]


SERIES_NAMES = {
    "tcpdump": [f"feed.pcap{number or ''}" for number in range(12)],
    "tcpdump without an extension": [f"feed{number or ''}" for number in range(12)],
    "dumpcap": [f"feed_{number:05}_202701150800{number:02}.pcap" for number in range(1, 13)],
}


@pytest.mark.parametrize("names", SERIES_NAMES.values(), ids=list(SERIES_NAMES))
def test_rotated_captures_keep_their_order_and_report_gaps(
    tmp_path: Path, names: list[str]
) -> None:
    write_history(tmp_path, Block(0, 10))
    for index, name in enumerate(names):
        (tmp_path / name).write_bytes(
            encode_pcap([(EPOCH_NS + 5 * SECOND_NS, make_frame(str(index)))])
        )
    assert "warning" not in run_merge(tmp_path, *names, "-o", "all.pcapng").stderr
    assert read_payloads(tmp_path / "all.pcapng") == [str(index) for index in range(12)]
    errors = run_merge(tmp_path, *names[1:5], *names[7:9]).stderr
    assert re.findall(r"(\d) rotated file\(s\) (\w+)", errors) == [
        ("1", "before"),
        ("2", "between"),
        ("3", "after"),
    ]


def test_reports_a_compressed_copy_of_a_capture(fleet_directory: Path) -> None:
    contents = (fleet_directory / "b/feed.pcapng").read_bytes()
    (fleet_directory / "b/spare.gz").write_bytes(gzip.compress(contents))
    assert (
        "appears to be a copy" in run_merge(fleet_directory, "b/feed.pcapng", "b/spare.gz").stderr
    )


def list_uncertain_flags(directory: Path, *arguments: object) -> str:
    rows = csv.DictReader(run_merge(directory, *arguments).stdout.splitlines())
    return "".join(row["uncertain"] for row in rows)


def test_restamped_packets_are_ordered_only_by_their_intervals(tmp_path: Path) -> None:
    write_history(tmp_path, Block(0, 10))
    start_ns = EPOCH_NS + 5 * SECOND_NS
    capture = PcapngEncoder()
    capture.add_interface()
    capture.add_interface()
    for interface_index, time_us in [(0, 0), (1, 0), (1, 1000), (0, 2000), (1, 2020)]:
        capture.add_packet(interface_index, start_ns + time_us * 1000, make_frame(""))
    (tmp_path / "feed").write_bytes(capture.contents)
    command = ["curlewctl", "restamp", "--max-slew-ppm=10", "--state-dir=.", "feed"]
    (tmp_path / "feed.csv").write_text(run_program(*command, cwd=tmp_path).stdout)
    assert list_uncertain_flags(tmp_path, "feed.csv") == "11011"
    assert list_uncertain_flags(tmp_path, "feed.csv", "--to", start_ns + 2_010_000) == "1101"
    assert list_uncertain_flags(tmp_path, "feed.csv", "--from", start_ns + 2_010_000) == "1"


def test_order_of_a_file_holds_only_within_one_interface(tmp_path: Path) -> None:
    write_history(tmp_path, Block(0, 10))
    capture = PcapngEncoder()
    capture.add_interface()
    capture.add_interface()
    for interface_index, time_us in [(0, 0), (1, 0), (1, 1000), (1, 1001), (0, 2000), (1, 2020)]:
        capture.add_packet(
            interface_index, EPOCH_NS + 5 * SECOND_NS + time_us * 1000, make_frame("")
        )
    (tmp_path / "feed").write_bytes(capture.contents)
    assert list_uncertain_flags(tmp_path, "feed") == "110011"
    limit_ns = EPOCH_NS + 5 * SECOND_NS + 2_010_000
    assert list_uncertain_flags(tmp_path, "feed", "--to", limit_ns) == "11001"
    assert list_uncertain_flags(tmp_path, "feed", "--from", limit_ns) == "1"


@pytest.mark.parametrize("file_format", ["pcapng", "pcap"])
def test_ties_are_uncertain_after_mergecap_has_joined_interfaces(
    tmp_path: Path, file_format: str
) -> None:
    write_history(tmp_path, Block(0, 10))
    for name, times_us in {"a": (0, 1000), "b": (1000, 1001)}.items():
        packets = [(EPOCH_NS + 5 * SECOND_NS + us * 1000, make_frame(name)) for us in times_us]
        (tmp_path / name).write_bytes(encode_pcap(packets, tick_ns=1000))
    run_program(
        "/usr/bin/mergecap", "-F", file_format, "-w", "joined", "a", "b", cwd=tmp_path
    ).check_returncode()
    assert list_uncertain_flags(tmp_path, "joined") == "0110"


@pytest.mark.parametrize(
    "commands",
    [
        ["mergecap -a -w joined a b"],
        ["mergecap -a -F pcap -w joined a b"],
        ["mergecap -F pcap -w c a b", "editcap -F pcapng c joined"],
    ],
)
def test_ties_are_uncertain_after_concatenation_or_conversion(
    tmp_path: Path, commands: list[str]
) -> None:
    write_history(tmp_path, Block(0, 10))
    for name, times_us in {"a": (0, 2000, 4000), "b": (1000, 2000, 3000)}.items():
        packets = [(EPOCH_NS + 5 * SECOND_NS + us * 1000, make_frame(name)) for us in times_us]
        (tmp_path / name).write_bytes(encode_pcap(packets, tick_ns=1000))
    for command in commands:
        run_program(*f"/usr/bin/{command}".split(), cwd=tmp_path).check_returncode()
    assert list_uncertain_flags(tmp_path, "joined") == "001100"


def test_ties_are_uncertain_across_batches(tmp_path: Path) -> None:
    write_history(tmp_path, Block(0, 10))
    times_ns = [EPOCH_NS + 5 * SECOND_NS + index * 1000 for index in range(30_000)]
    frame = make_frame("order")
    (tmp_path / "feed").write_bytes(
        encode_pcap((ns, frame) for ns in sorted(times_ns + times_ns[::2]))
    )
    assert list_uncertain_flags(tmp_path, "feed") == "110" * 15_000


def write_dumpcap_files(directory: Path, files: list[tuple[int, str]]) -> list[str]:
    """Each of `files`, in the order of creation, has a number and a local time as HHMMSS."""
    write_history(directory, Block(0, 20))
    names = [f"feed_{number:05}_20270115{local_time}.pcap" for number, local_time in files]
    for index, name in enumerate(names):
        packet = (EPOCH_NS + (index + 2) * SECOND_NS, make_frame(name))
        (directory / name).write_bytes(encode_pcap([packet]))
    return names


@pytest.mark.parametrize(
    ("omitted_numbers", "expected"),
    [([], []), ([1], ["before"]), ([2], ["between"]), ([3], ["between"]), ([4], ["after"])],
)
def test_restarts_of_dumpcap_share_one_check_of_the_numbers(
    tmp_path: Path, omitted_numbers: list[int], expected: list[str]
) -> None:
    numbers = [1, 2, 3, 4, 1, 2, 3]
    names = write_dumpcap_files(
        tmp_path, [(number, f"08000{index}") for index, number in enumerate(numbers)]
    )
    names = [name for name, n in zip(names, numbers, strict=True) if n not in omitted_numbers]
    errors = run_merge(tmp_path, *names).stderr
    assert re.findall(r"1 rotated file\(s\) (\w+)", errors) == expected
    assert errors.count("warning") == len(expected)


@pytest.mark.parametrize("omitted_index", [1, 2, 4, 5])
def test_other_run_of_dumpcap_does_not_hide_a_missing_file(
    tmp_path: Path, omitted_index: int
) -> None:
    files = [(number, f"08000{index}") for index, number in enumerate([1, 2, 3, 4, 1, 2, 3])]
    names = write_dumpcap_files(tmp_path, files)
    del names[omitted_index]
    errors = run_merge(tmp_path, *names).stderr
    assert f"{names[omitted_index]}: the output lacks the events of this run's previous" in errors
    assert errors.count("warning") == 1


def test_end_of_daylight_saving_time_starts_no_run(tmp_path: Path) -> None:
    names = write_dumpcap_files(tmp_path, [(1, "015958"), (2, "015959"), (3, "010000")])
    assert "warning" not in run_merge(tmp_path, *names).stderr


@pytest.mark.parametrize("is_first_empty", [False, True])
def test_reports_omitted_last_captures_after_daylight_saving_time(
    tmp_path: Path, is_first_empty: bool
) -> None:
    names = write_dumpcap_files(
        tmp_path, [(1, "015958"), (2, "015959"), (3, "010000"), (4, "010001")]
    )
    if is_first_empty:
        (tmp_path / names[0]).write_bytes(encode_pcap([]))
    assert "2 rotated file(s) after" in run_merge(tmp_path, *names[:2]).stderr


def test_packet_that_a_power_loss_tore_is_omitted(tmp_path: Path) -> None:
    write_history(tmp_path, Block(0, 10))
    packet = (EPOCH_NS + 5 * SECOND_NS + 500, make_frame("order"))
    durable_size = len(encode_pcap([packet])) + 4
    (tmp_path / "feed").write_bytes(encode_pcap([packet, packet])[:durable_size] + bytes(512))
    assert list_uncertain_flags(tmp_path, "feed") == "0"


@pytest.mark.parametrize("true_ms", [20_000, 3_600_000, 400 * 86_400_000])
def test_rotated_file_after_the_history_has_the_last_correction(
    fleet_directory: Path, true_ms: int
) -> None:
    times_ms = {"b/series.pcap": 18_500, "b/series.pcap1": true_ms, "b/series.pcap2": true_ms + 1}
    for name, time_ms in times_ms.items():
        (fleet_directory / name).write_bytes(encode_pcap([make_packet("b", time_ms)]))
    run_merge(fleet_directory, *times_ms, "-o", "all.pcapng").check_returncode()
    packets = read_fields(fleet_directory / "all.pcapng", "frame.time_epoch")
    times_ns = [parse_epoch_ns(time) - EPOCH_NS for (time,) in packets]
    assert times_ns == pytest.approx([ms * MILLISECOND_NS for ms in times_ms.values()], abs=1000)
