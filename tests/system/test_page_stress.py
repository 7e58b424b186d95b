"""Readers pass stamps to each other while curlewd is killed, paused and restarted.

The test is the short form. For the full form, run this file as a script.
"""

import random
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from checked_readers import start_checked_readers
from curlew_daemon import Host, start_local_servers


def run_stress(
    directory: Path, reader_count: int, restart_count: int, min_read_count: int
) -> dict[str, float]:
    generator = random.Random(1)
    with start_local_servers(6) as addresses:
        host = Host(directory, addresses)
        start_time = time.monotonic()
        with start_checked_readers(host.runtime_directory, reader_count) as readers:
            with host.start_daemon():
                host.wait_for_sync()
                totals = initial_totals = readers.check_totals()
            completed_count = 0
            while completed_count < restart_count or totals["reads"] < min_read_count:
                with host.start_daemon(stderr=subprocess.DEVNULL) as daemon:
                    time.sleep(generator.expovariate(1 / 0.06))
                    daemon.send_signal(signal.SIGSTOP)
                    time.sleep(generator.expovariate(1 / 0.02))
                    readers.check_totals()
                    daemon.send_signal(signal.SIGCONT)
                    time.sleep(generator.expovariate(1 / 0.06))
                    assert daemon.poll() is None
                totals = readers.check_totals()
                completed_count += 1
    totals["unanswered"] -= initial_totals["unanswered"]
    head = (host.runtime_directory / "clock").read_bytes()[32:40]
    totals["segments"] = int.from_bytes(head, "little") // 2
    elapsed_seconds = time.monotonic() - start_time
    totals["slowest_reads_per_second"] = round(totals.pop("slowest_reader_reads") / elapsed_seconds)
    return totals


def test_reads_are_ordered_whole_and_unblocked(tmp_path: Path) -> None:
    totals = run_stress(tmp_path, reader_count=2, restart_count=30, min_read_count=10**7)
    assert totals["unanswered"] < totals["reads"] / 2


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="curlew-stress-") as stress_directory:
        print(run_stress(Path(stress_directory), 8, restart_count=1000, min_read_count=10**9))
