"""Records what `curlewctl merge` claims about the events of a claim probe."""

import csv
import json
from pathlib import Path

import programs

from check_promises.record import Claim, Recorder, write_claims

Row = dict[str, str]

_CLAIMS_PER_LINE = 20


def record_merged_events(
    recorder: Recorder, host: str, stamp_path: Path, state_directory: Path, is_killed: bool
) -> None:
    """The probe must have ended. One that was stopped during its start has no events."""
    ranges_path = stamp_path.with_suffix(".ranges")
    lines = ranges_path.read_text().split("\n")[:-1] if ranges_path.exists() else []
    if "null" not in lines:
        return
    true_ranges = [json.loads(line) for line in lines if line != "null"]
    unconfirmed_count = lines[::-1].index("null")
    command = [programs.PROGRAM_DIRECTORY / "curlewctl", "merge", "--state-dir", state_directory]
    served_rows = _read_rows([*command, "--as-served", stamp_path], is_killed)
    refined_rows = _read_rows([*command, "--accept-contradictions", stamp_path], is_killed)
    recorder.add_event(
        "merge",
        host,
        confirmed_count=len(true_ranges) - unconfirmed_count,
        # A kill can fall between an append and its line.
        max_event_count=len(true_ranges) + is_killed,
        event_ids=[[int(row["event_id"]) for row in rows] for rows in (served_rows, refined_rows)],
        changed_count=sum(
            served["time_ns"] != refined["time_ns"]
            for served, refined in zip(served_rows, refined_rows, strict=False)
        ),
    )
    claims = []
    for rows_of_event in zip(served_rows, refined_rows, strict=False):
        served, refined = map(_get_interval, rows_of_event)
        if (event_id := int(rows_of_event[0]["event_id"])) >= len(true_ranges):
            continue
        before_ns, after_ns = true_ranges[event_id]
        if served:
            rule = "recorded_interval" if rows_of_event[0]["time_ns"] else "wide_interval"
            claims.append(Claim(rule, before_ns, after_ns, *served))
        if refined and refined != served:
            claims.append(Claim("refined_interval", before_ns, after_ns, *refined))
    path = recorder.make_host_path(host, "claims")
    for index in range(0, len(claims), _CLAIMS_PER_LINE):
        write_claims(path, claims[index : index + _CLAIMS_PER_LINE])


def _read_rows(command: list[object], is_killed: bool) -> list[Row]:
    """A killed writer's file lacks its end record, which is an error."""
    return list(csv.DictReader(programs.read_output(command, check=not is_killed).splitlines()))


def _get_interval(row: Row) -> tuple[int, int] | None:
    prefix = "" if row["time_ns"] else "wide_"
    if not row[f"{prefix}earliest_ns"]:
        return None
    return int(row[f"{prefix}earliest_ns"]), int(row[f"{prefix}latest_ns"])
