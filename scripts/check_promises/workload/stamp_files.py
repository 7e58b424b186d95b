"""Records what `curlewctl merge` claims about the events of a claim probe."""

import csv
import json
from pathlib import Path

import programs

from check_promises.record import Claim, Recorder, write_claims

Row = dict[str, str]

_CLAIMS_PER_LINE = 20
_BLOCK_HEADER_SIZE = 112


def record_merged_events(
    recorder: Recorder, host: str, stamp_path: Path, state_directory: Path, is_killed: bool
) -> None:
    """The probe must have ended. One that was stopped before it had a writer has no events."""
    ranges_path = stamp_path.with_suffix(".ranges")
    if not ranges_path.exists():
        return
    lines = ["null", *ranges_path.read_text().split("\n")[:-1]]
    true_ranges = [json.loads(line) for line in lines if line != "null"]
    unconfirmed_count = lines[::-1].index("null")
    command: list[str | Path] = ["curlewctl", "merge", "--state-dir", state_directory]
    # A false configuration puts stamps in doubt. The rules compare each with true time.
    command += ["--accept-contradictions"]
    # A kill can follow the close.
    is_truncated = is_killed and not _has_last_block(stamp_path)
    served_rows = _read_rows([*command, "--as-served", stamp_path], is_truncated)
    refined_rows = _read_rows([*command, stamp_path], is_truncated)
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


def _has_last_block(stamp_path: Path) -> bool:
    header = stamp_path.read_bytes()[-_BLOCK_HEADER_SIZE:]
    return header.startswith(b"\xb1CWB") and header[8:10] == b"\x02\x00"


def _read_rows(command: list[str | Path], is_truncated: bool) -> list[Row]:
    """A file without its last block must give the exit code 2, and name that as the cause."""
    result = programs.run_program(*command)
    expected_code = 2 if is_truncated else 0
    if result.returncode != expected_code or (is_truncated and "truncated" not in result.stderr):
        raise RuntimeError(
            f"merge exited with code {result.returncode}, expected {expected_code}: {result.stderr}"
        )
    return list(csv.DictReader(result.stdout.splitlines()))


def _get_interval(row: Row) -> tuple[int, int] | None:
    prefix = "" if row["time_ns"] else "wide_"
    if not row[f"{prefix}earliest_ns"]:
        return None
    return int(row[f"{prefix}earliest_ns"]), int(row[f"{prefix}latest_ns"])
