"""Runs a live stream on this machine, and checks its reader against the batch merge."""

import argparse
import contextlib
import shlex
import signal
import sys
import tempfile
import time
from pathlib import Path

from curlew_daemon import Host, start_local_servers
from programs import build_command, start_program, wait_until
from stream_cluster import StreamCluster


def run_stream(cluster: StreamCluster, duration: float) -> None:
    cluster.start_all()
    arguments = ["follow", *cluster.list_merger_options()]
    print(f"To read the stream meanwhile:\n  {shlex.join(build_command('curlewctl', *arguments))}")
    output_path = cluster.directory / "stream.csv"
    with output_path.open("w") as output, start_program("curlewctl", *arguments, stdout=output):
        time.sleep(duration / 2)
        if len(cluster.mergers) > 1:
            print("Killing merger 0.", flush=True)
            cluster.kill_merger(0)
        time.sleep(duration / 2)
        cluster.close_writers()
        expected = cluster.merge_files()
        wait_until(lambda: output_path.stat().st_size >= len(expected), "the reader's last event")
    event_count = len(expected.splitlines()) - 1
    if event_count <= 0 or output_path.read_text() != expected:
        sys.exit("The reader's output differs from that of curlewctl merge.")
    print(f"The reader got the {event_count} events of curlewctl merge, in the same order.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=8)
    parser.add_argument("--mergers", type=int, default=3)
    parser.add_argument("--duration", type=float, default=20, help="seconds")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        host = Host(directory, stack.enter_context(start_local_servers(3)))
        stack.enter_context(host.start_daemon())
        host.wait_for_sync()
        cluster = StreamCluster(directory, host.runtime_directory, options.hosts, options.mergers)
        run_stream(stack.enter_context(cluster), options.duration)


if __name__ == "__main__":
    main()
