"""The daemon on an emulated counter that jumps backward."""

import os
import signal
import struct
import time
from pathlib import Path

from curlew_daemon import Host
from programs import wait_until
from scripted_server import get_addresses, start_scripted_servers

SECOND_NS = 10**9


def encode_counter_table(offset_ns: int) -> bytes:
    """Returns the table of a counter that is `offset_ns` ahead of CLOCK_MONOTONIC_RAW."""
    knots = (0, offset_ns, SECOND_NS, SECOND_NS + offset_ns)
    return struct.pack("<8sII16sqQqQ", b"CURLEWCT", 1, 2, b"1" * 16, *knots)


def read_answering_segments(page_path: Path) -> dict[int, tuple[int, int]]:
    """Returns `span_ticks` and `start_time_ns` of the recent segments, by sequence number."""
    page = page_path.read_bytes() if page_path.exists() else b""
    newest_sequence = int.from_bytes(page[32:40], "little") // 2
    segments = {
        sequence: struct.unpack_from("<8xQ8xq", page, 64 + sequence % 64 * 128)
        for sequence in range(max(1, newest_sequence - 60), newest_sequence + 1)
    }
    return {sequence: (span, start) for sequence, (span, start) in segments.items() if span}


def test_backward_jump_within_a_pause_keeps_the_order(tmp_path: Path) -> None:
    with start_scripted_servers(6) as servers:
        host = Host(tmp_path, get_addresses(servers), 'poll_interval = "250ms"')
        host.program = ["curlew-bench-daemon", "--counter-table"]
        host.runtime_directory.mkdir(0o755)
        table_path = host.runtime_directory / "counter-table"
        table_path.write_bytes(encode_counter_table(100 * SECOND_NS))
        page_path = host.runtime_directory / "clock"
        with host.start_daemon() as daemon:

            def pause_on_lasting_segment() -> tuple[int, int] | None:
                daemon.send_signal(signal.SIGSTOP)
                os.waitpid(daemon.pid, os.WUNTRACED)
                if segments := read_answering_segments(page_path):
                    sequence, (span_ticks, start_time_ns) = max(segments.items())
                    head = int.from_bytes(page_path.read_bytes()[32:40], "little")
                    if head == 2 * sequence and span_ticks > 3 * SECOND_NS:
                        return sequence, start_time_ns
                daemon.send_signal(signal.SIGCONT)
                return None

            paused_segment = wait_until(pause_on_lasting_segment, "a segment that lasts 3 s")
            assert paused_segment
            paused_sequence, paused_time_ns = paused_segment
            time.sleep(3)
            with table_path.open("r+b") as table:
                table.write(encode_counter_table(98 * SECOND_NS))
            for server in servers:
                server.offset_ns = -3 * SECOND_NS
            daemon.send_signal(signal.SIGCONT)

            def get_later_times() -> list[int]:
                segments = read_answering_segments(page_path).items()
                # An event that the pause interrupted can publish one segment before the check.
                return [start for number, (_, start) in segments if number > paused_sequence + 1]

            assert min(wait_until(get_later_times, "an answer")) - paused_time_ns > 2.9 * SECOND_NS
