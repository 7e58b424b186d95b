"""An expected failure of promise 2, on a trace that the independent check has recorded."""

import csv
import gzip
from pathlib import Path

from open_bug import expect_open_bug
from programs import run_program

TRACE_PATH = Path(__file__).with_name("fixtures") / "liars-widen-short-run.csv.gz"
LIARS = ("server0", "server1")
HOLDOVER_NS = 20 * 10**9


def replay_width_ns(path: Path, rows: list[dict[str, str]]) -> int:
    with path.open("w") as file:
        writer = csv.DictWriter(file, rows[0])
        writer.writeheader()
        writer.writerows(rows)
    (answer,) = csv.DictReader(run_program("curlewctl", "replay", path).stdout.splitlines())
    return int(answer["latest_ns"]) - int(answer["earliest_ns"])


def test_liars_do_not_widen_the_holdover_after_a_short_run(tmp_path: Path) -> None:
    with gzip.open(TRACE_PATH, "rt") as file:
        rows = [row for row in csv.DictReader(file) if row["kind"] == "exchange"]
    query_counter = max(int(row["counter_receive"]) for row in rows) + HOLDOVER_NS
    other_rows = [{"kind": "query", "counter_receive": str(query_counter)}]
    # The replay drops such an exchange, but counts its server.
    other_rows += [rows[0] | {"server": name, "server_receive_ns": "-1"} for name in LIARS]
    honest_rows = [row for row in rows if row["server"] not in LIARS]
    width_ns, honest_width_ns = (
        replay_width_ns(tmp_path / "trace.csv", selected_rows + other_rows)
        for selected_rows in (rows, honest_rows)
    )
    ratio = width_ns / honest_width_ns
    expect_open_bug(
        ratio,
        is_correct=ratio <= 1.1,
        has_symptom=1.1 < ratio < 2,
        journal_file="journal/bug-liars-widen-short-run.md",
    )
