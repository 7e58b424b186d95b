"""Promise 5: a result is recorded only once acknowledged, and is then never lost."""

import signal
from collections import defaultdict

from check_promises.checks.verdict import Verdict
from check_promises.record import Event, Record

# Success, a run that failed or could not be recorded, and the workload's kill.
_EXPECTED_EXIT_CODES = (0, 1, -signal.SIGKILL)


def check_results(record: Record) -> Verdict:
    verdict = Verdict("results")
    for store in sorted({event["subject"] for event in record.find_events("store")}):
        _check_store(record, store, verdict)
    read_backs = record.find_events("read_back")
    partial_runs = {run for event in read_backs for run in _check_verdicts(event, verdict)}
    verdict.require_count(len(partial_runs), "interrupted runs, which must not show as passed")
    sync_counts = record.find_events("sync_count")
    for event in sync_counts:
        if event["acknowledged_count"] > event["completed_count"]:
            detail = "{acknowledged_count} acknowledgements after {completed_count} syncs"
            verdict.add_violation("synced_batch", event["subject"], detail.format(**event))
    verdict.require_count(
        sum(event["injected_count"] > 0 for event in sync_counts),
        "benches that tried to commit while fsync failed",
    )
    verdict.require_faults(record, "bench kill", "bench pause")
    return verdict


def _check_store(record: Record, store: str, verdict: Verdict) -> None:
    checksums: dict[tuple[object, ...], int] = {}
    successful_runs: set[str] = set()
    checked_count = 0
    for event in record.find_events("acknowledgement", "bench_exit", "read_back", subject=store):
        if event["kind"] == "acknowledgement":
            checksums[tuple(event["key"])] = event["checksum"]
        elif event["kind"] == "read_back":
            _check_rows(event, checksums, successful_runs, verdict)
            checked_count = len(checksums)
        elif event["exit_code"] == 0:
            successful_runs.add(event["run_id"])
        elif event["exit_code"] not in _EXPECTED_EXIT_CODES:
            verdict.add_violation("exit_code", store, "{exit_code}: {last_line}".format(**event))
    verdict.require_count(checked_count, f"acknowledged batches looked up in {store}")
    verdict.require(checked_count == len(checksums), f"a read of {store} after its last batch")


def _check_rows(
    read_back: Event,
    checksums: dict[tuple[object, ...], int],
    successful_runs: set[str],
    verdict: Verdict,
) -> None:
    store = read_back["subject"]
    stored = defaultdict(list)
    for row in read_back["rows"]:
        key = tuple(row["key"])
        stored[key].append((row["checksum"], row["computed_checksum"]))
        if key in checksums and row["store_count"] < read_back["min_store_count"]:
            detail = f"the acknowledged batch {key} is on {row['store_count']} of the stores"
            verdict.add_violation("majority_batch", store, detail)
        if key[0] in successful_runs and key not in checksums:
            verdict.add_violation("complete_run", store, f"exit code 0 without acknowledging {key}")
    for key, checksum in checksums.items():
        if stored[key] != [(checksum, checksum)]:
            detail = f"batch {key} was acknowledged with checksum {checksum}; found {stored[key]}"
            verdict.add_violation("durable_batch", store, detail)
    for run_id in successful_runs - _find_complete_runs(read_back):
        verdict.add_violation("complete_run", store, f"exit code 0 for the partial run {run_id}")


def _find_complete_runs(read_back: Event) -> set[str]:
    """Every run of the workload has one shard."""
    sequences = defaultdict(set)
    last_sequences = {}
    for row in read_back["rows"]:
        run_id, _, sequence = row["key"]
        sequences[run_id].add(sequence)
        if row["is_last"]:
            last_sequences[run_id] = sequence
    return {run for run, last in last_sequences.items() if sequences[run] == set(range(last + 1))}


def _check_verdicts(read_back: Event, verdict: Verdict) -> set[str]:
    """Compares the listed verdicts with the rows, and returns the partial runs."""
    complete_runs = _find_complete_runs(read_back)
    stored_runs = {row["key"][0] for row in read_back["rows"]}
    for run_id in sorted(stored_runs):
        listed = read_back["verdicts"].get(run_id)
        is_complete = run_id in complete_runs
        if listed in (None, "incomplete" if is_complete else "passed"):
            detail = f"run {run_id} has is_complete={is_complete}, but is listed as {listed}"
            verdict.add_violation("complete_run", read_back["subject"], detail)
    return stored_runs - complete_runs
