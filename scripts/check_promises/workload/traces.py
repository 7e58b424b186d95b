"""Replays a daemon's own exchanges with and without its liars, and records both widths."""

import csv
import shutil
from pathlib import Path

import programs

from check_promises.record import Recorder

Row = dict[str, str]

_QUERY_INTERVAL_NS = 250_000_000
_MAX_HOLDOVER_NS = 150 * 10**9


def record_replays(recorder: Recorder, host: str, trace_path: Path, liars: list[str]) -> None:
    """A killed daemon can leave a partial last row."""
    rows = list(csv.DictReader(trace_path.read_text().split("\n")[:-1]))
    exchanges = [row for row in rows if row["kind"] == "exchange"]
    honest_rows = [row for row in exchanges if row["server"] not in liars]
    if not honest_rows:
        return
    counters = [int(row["counter_receive"]) for row in exchanges]
    other_rows = [
        {"kind": "query", "counter_receive": str(counter)}
        for counter in range(min(counters), max(counters) + _MAX_HOLDOVER_NS, _QUERY_INTERVAL_NS)
    ]
    # The replay drops such an exchange, but counts its server.
    other_rows += [exchanges[0] | {"server": name, "server_receive_ns": "-1"} for name in liars]
    answers, honest_answers = (
        _replay_rows(trace_path.with_name("replay.csv"), selected_rows + other_rows)
        for selected_rows in (exchanges, honest_rows)
    )
    copy_path = recorder.make_host_path(host, "csv")
    shutil.copy(trace_path, copy_path)
    recorder.add_event(
        "replay",
        host,
        trace=copy_path.name,
        widths_ns=[
            [int(honest["time_ns"]), _get_width_ns(answer), _get_width_ns(honest)]
            for answer, honest in zip(answers, honest_answers, strict=True)
            if honest["time_ns"]
        ],
    )


def _replay_rows(path: Path, rows: list[Row]) -> list[Row]:
    with path.open("w") as file:
        writer = csv.DictWriter(file, rows[0])
        writer.writeheader()
        writer.writerows(rows)
    output = programs.read_output([programs.PROGRAM_DIRECTORY / "curlewctl", "replay", path])
    return list(csv.DictReader(output.splitlines()))


def _get_width_ns(answer: Row) -> int | None:
    return int(answer["latest_ns"]) - int(answer["earliest_ns"]) if answer["time_ns"] else None
