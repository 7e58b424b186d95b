"""The writer and reader processes, which log what they append and receive."""

import itertools
import json
import os
import random
import select
import sys
import time
from pathlib import Path

import curlew
import numpy as np

from check_stream.record import APPEND_TYPE, NO_TIME, SLICE_NS

BATCH_INTERVAL = 0.01


def draw_packet_time(generator: random.Random, now_ns: int, start_ns: int, rate: int) -> int:
    """Returns a recent time or, about once in 2 s, a late one that is often next to a boundary."""
    if generator.random() * rate > 0.5:
        return now_ns - generator.randrange(2_000_000)
    time_ns = generator.randrange(start_ns, now_ns)
    boundary_ns = time_ns // SLICE_NS * SLICE_NS + generator.randrange(-30_000, 30_000)
    return max(start_ns, generator.choice([time_ns, boundary_ns]))


def run_writer(
    runtime_directory: str, path: str, log_path: str, first_id: int, rate: int, start_ns: int
) -> None:
    """Appends until its input ends. Each batch is logged before its append and after its flush."""
    generator = random.Random(first_id)
    clock = curlew.Clock(runtime_directory)
    log = os.open(log_path, os.O_WRONLY | os.O_CREAT)
    event_ids = itertools.count(first_id)
    log_offset = 0
    max_file_age_ns = generator.choice([300, 1000, 4000]) * 10**6
    with curlew.StampWriter(path, max_file_age_ns=max_file_age_ns) as writer:
        while not select.select([sys.stdin], [], [], BATCH_INTERVAL)[0]:
            batch = np.zeros(int(rate * BATCH_INTERVAL + generator.random()), APPEND_TYPE)
            batch["event_id"] = list(itertools.islice(event_ids, len(batch)))
            batch["time_ns"] = NO_TIME
            if "packets" in Path(path).name:
                now_ns = time.time_ns()
                batch["time_ns"] = [
                    draw_packet_time(generator, now_ns, start_ns, rate) for _ in batch
                ]
            os.pwrite(log, batch.tobytes(), log_offset)
            true_times_ns = [time.time_ns()]
            for event_id, time_ns, *_ in batch.tolist():
                if time_ns == NO_TIME:
                    writer.append_event(clock, event_id)
                else:
                    stamp = curlew.Stamp(time_ns, time_ns - 20_000, time_ns + 25_000)
                    writer.append_stamp(stamp, event_id)
                true_times_ns.append(time.time_ns())
            batch["start_time_ns"], batch["append_time_ns"] = true_times_ns[:-1], true_times_ns[1:]
            batch["route_compensated"] = clock.read().route_compensated
            writer.flush()
            log_offset += os.pwrite(log, batch.tobytes(), log_offset)


def run_reader(log_path: str, **options: object) -> None:
    """Logs each revision as a line of JSON, after appending its records to a second file."""
    with Path(log_path).open("w") as log, Path(log_path).with_suffix(".npy").open("wb") as data:
        batches = []
        for batch in curlew.follow_stream(wide=True, **options):  # type: ignore[arg-type]
            batches.append(batch.records)
            if batch.is_last:
                np.save(data, np.concatenate(batches))
                data.flush()
                batches.clear()
                print(json.dumps([vars(batch.slice), batch.sources]), file=log, flush=True)


if __name__ == "__main__":
    if sys.argv[1] == "writer":
        run_writer(**json.loads(sys.argv[2]))
    else:
        run_reader(**json.loads(sys.argv[2]))
