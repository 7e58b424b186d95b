"""Usage: claim_probe RUNTIME_DIR CLAIMS_FILE STAMP_FILE [RELAY_HOST RELAY_PORT]

Makes the ordering calls, records events and polls a relay, between readings of true time, until
SIGTERM. It judges nothing. A file beside STAMP_FILE gets the true range of each event, and a
line `null` after each flush, which confirms the earlier events.
"""

import contextlib
import datetime
import itertools
import json
import signal
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import curlew

from check_promises.record import Claim, write_claims
from check_promises.true_time import read_true_ns
from check_promises.workload.relay_client import poll_relay

_ROUND_INTERVAL_S = 0.05
_ROUNDS_PER_LINE = 10
_WAIT_TIMEOUT = datetime.timedelta(milliseconds=20)
# From true time, in the order of decreasing strength of the claim.
_OFFSETS_NS = (1_000_000, 200_000, 50_000, 10_000, -100_000, -1_000_000, -100_000_000)


def make_ordering_calls(clock: curlew.Clock) -> Iterator[Claim]:
    for offset_ns in _OFFSETS_NS:
        before_ns = read_true_ns()
        if clock.has_passed(before_ns + offset_ns):
            yield Claim("has_passed", before_ns, read_true_ns(), before_ns + offset_ns, None)
            break
    for offset_ns in _OFFSETS_NS:
        before_ns = read_true_ns()
        if clock.has_not_arrived(before_ns - offset_ns):
            yield Claim("has_not_arrived", before_ns, read_true_ns(), None, before_ns - offset_ns)
            break
    before_ns = read_true_ns()
    if (timestamp_ns := clock.get_commit_timestamp()) is not None:
        yield Claim("commit_timestamp", before_ns, read_true_ns(), None, timestamp_ns)
        if clock.wait_until_passed(timestamp_ns, _WAIT_TIMEOUT):
            yield Claim("commit_wait", before_ns, read_true_ns(), timestamp_ns, None)


def main() -> None:
    runtime_directory, claims_path, stamp_path = map(Path, sys.argv[1:4])
    stop_signals: list[int] = []
    signal.signal(signal.SIGTERM, lambda number, _: stop_signals.append(number))
    clock = curlew.Clock(runtime_directory)
    event_ids = itertools.count()
    with (
        contextlib.closing(curlew.StampWriter(stamp_path)) as writer,
        stamp_path.with_suffix(".ranges").open("x", buffering=1) as ranges_file,
    ):
        while not stop_signals:
            claims: list[Claim] = []
            for _ in range(_ROUNDS_PER_LINE):
                claims += make_ordering_calls(clock)
                if sys.argv[4:]:
                    claims += poll_relay((sys.argv[4], int(sys.argv[5])))
                before_ns = read_true_ns()
                writer.append_event(clock, next(event_ids))
                print(json.dumps([before_ns, read_true_ns()]), file=ranges_file)
                if stop_signals:
                    break
                time.sleep(_ROUND_INTERVAL_S)
            write_claims(claims_path, claims)
            writer.flush()
            print("null", file=ranges_file)


if __name__ == "__main__":
    main()
