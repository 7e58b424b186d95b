"""The daemon on an emulated counter that jumps backward."""

import csv
import os
import signal
import struct
import time
import uuid
from collections.abc import Callable
from pathlib import Path

import pytest
from curlew_daemon import Host
from programs import run_program, wait_until
from scripted_server import get_addresses, start_scripted_servers

SECOND_NS = 10**9
COUNTER_OFFSET_NS = 100 * SECOND_NS
BOOT_ID = uuid.UUID(Path("/proc/sys/kernel/random/boot_id").read_text().strip()).bytes


def encode_counter_table(offset_ns: int) -> bytes:
    """Returns the table of a counter that is `offset_ns` ahead of CLOCK_MONOTONIC_RAW."""
    knots = (0, offset_ns, SECOND_NS, SECOND_NS + offset_ns)
    return struct.pack("<8sII16sqQqQ", b"CURLEWCT", 1, 2, BOOT_ID, *knots)


def read_answering_segments(page_path: Path) -> dict[int, tuple[int, int]]:
    """Returns `span_ticks` and `start_time_ns` of the recent segments, by sequence number."""
    page = page_path.read_bytes() if page_path.exists() else b""
    newest_sequence = int.from_bytes(page[32:40], "little") // 2
    segments = {
        sequence: struct.unpack_from("<8xQ8xq", page, 64 + sequence % 64 * 128)
        for sequence in range(max(1, newest_sequence - 60), newest_sequence + 1)
    }
    return {sequence: (span, start) for sequence, (span, start) in segments.items() if span}


def create_host(directory: Path, addresses: list[str]) -> Host:
    host = Host(directory, addresses, 'poll_interval = "250ms"')
    host.program = ["curlew-bench-daemon", "--counter-table"]
    host.runtime_directory.mkdir(0o755)
    (host.runtime_directory / "counter-table").write_bytes(encode_counter_table(COUNTER_OFFSET_NS))
    return host


def lower_counter(host: Host, jump_ns: int) -> None:
    with (host.runtime_directory / "counter-table").open("r+b") as table:
        table.write(encode_counter_table(COUNTER_OFFSET_NS - jump_ns))


def pause_on_lasting_segment(process_id: int, page_path: Path) -> tuple[int, int]:
    """Returns the sequence number and `start_time_ns` of a newest segment that lasts 3 s."""

    def try_pause() -> tuple[int, int] | None:
        os.kill(process_id, signal.SIGSTOP)
        os.waitpid(process_id, os.WUNTRACED)
        if segments := read_answering_segments(page_path):
            sequence, (span_ticks, start_time_ns) = max(segments.items())
            head = int.from_bytes(page_path.read_bytes()[32:40], "little")
            if head == 2 * sequence and span_ticks > 3 * SECOND_NS:
                return sequence, start_time_ns
        os.kill(process_id, signal.SIGCONT)
        return None

    paused_segment = wait_until(try_pause, "a segment that lasts 3 s")
    assert paused_segment
    return paused_segment


def wait_for_time_after(sequence: int, page_path: Path) -> int:
    """Returns the earliest time that a segment after `sequence` serves."""

    def get_later_times() -> list[int]:
        segments = read_answering_segments(page_path).items()
        return [start for number, (_, start) in segments if number > sequence]

    return min(wait_until(get_later_times, "an answer"))


def test_backward_jump_within_a_pause_keeps_the_order(tmp_path: Path) -> None:
    with start_scripted_servers(6) as servers:
        host = create_host(tmp_path, get_addresses(servers))
        page_path = host.runtime_directory / "clock"
        with host.start_daemon() as daemon:
            sequence, paused_time_ns = pause_on_lasting_segment(daemon.pid, page_path)
            time.sleep(3)
            lower_counter(host, 2 * SECOND_NS)
            for server in servers:
                server.offset_ns = -3 * SECOND_NS
            daemon.send_signal(signal.SIGCONT)
            # An event that the pause interrupted can publish one segment before the check.
            assert wait_for_time_after(sequence + 1, page_path) - paused_time_ns > 2.9 * SECOND_NS


@pytest.mark.parametrize("has_counter_change", [False, True])
def test_backward_jump_within_a_downtime_keeps_the_order(
    tmp_path: Path, has_counter_change: bool
) -> None:
    with start_scripted_servers(6) as servers:
        host = create_host(tmp_path, get_addresses(servers))
        page_path = host.runtime_directory / "clock"
        with host.start_daemon() as daemon:
            sequence, last_time_ns = pause_on_lasting_segment(daemon.pid, page_path)
            daemon.kill()
            daemon.wait(60)
        time.sleep(3)
        lower_counter(host, 2 * SECOND_NS)
        for server in servers:
            server.offset_ns = -3 * SECOND_NS
        if has_counter_change:
            host.program = ["curlew-bench-daemon"]
        with host.start_daemon():
            assert wait_for_time_after(sequence, page_path) - last_time_ns > 2.9 * SECOND_NS


@pytest.mark.parametrize("has_jump", [True, False])
def test_small_jump_within_a_downtime_makes_the_repeated_values_unknown(
    tmp_path: Path, has_jump: bool
) -> None:
    def run_daemon(wait_for_stop: Callable[[int], object]) -> None:
        with host.start_daemon() as daemon:
            wait_for_stop(daemon.pid)
            daemon.terminate()
            daemon.wait(60)

    with start_scripted_servers(6) as servers:
        host = create_host(tmp_path, get_addresses(servers))
        run_daemon(lambda _: wait_for_time_after(0, host.runtime_directory / "clock"))
    time.sleep(2.5)
    counter = time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) + COUNTER_OFFSET_NS
    if has_jump:
        # A slew of CLOCK_MONOTONIC could explain a loss of 17% of the downtime.
        lower_counter(host, SECOND_NS // 2)
    time.sleep(0.5)
    run_daemon(lambda process_id: host.wait_for_status(process_id=process_id))
    text = f"counter\n{counter}\n"
    result = run_program(
        "curlewctl", "restamp", "--state-dir", host.state_directory, "-", input=text
    )
    (row,) = csv.DictReader(result.stdout.splitlines())
    assert (row["status"] == "unknown") == has_jump
