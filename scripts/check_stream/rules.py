"""The promises of docs/stream.md, as rules on a record. Each yields (rule, details)."""

import itertools
from collections.abc import Iterator

import numpy as np

from check_stream.record import NO_TIME, SLICE_NS, SOURCE_SHIFT, Array, ReaderRun, Record, Revision

Violations = Iterator[tuple[str, str]]

# An event that is appended within this time precedes the watermark. That is its delay of 100 ms,
# less the most by which the detour of 3 ms can advance an estimate.
MAX_APPEND_DELAY_NS = 97_000_000
MEMORY_LIMIT_MIB = 128  # --max-memory-mib, and as much for the program and its connections.
# A running reader only has to satisfy these in the end.
FINAL_RULES = ("final_events", "final_state", "copies")


def check_once(record: Record, key: object, violations: Violations) -> list[tuple[str, str]]:
    """Skips the generator `violations` if the check with `key` has passed before."""
    if not (found := [] if key in record.passed_checks else list(violations)):
        record.passed_checks.add(key)
    return found


def is_lost(record: Record, events: Array) -> Array:
    first_indexes = np.searchsorted(record.lost_ids, events["event_id"], "left")
    end_indexes = np.searchsorted(record.lost_ids, events["event_id"], "right")
    return np.asarray(first_indexes < end_indexes)


def get_sort_times(events: Array) -> Array:
    return np.where(events["synchronized"], events["time_ns"], events["estimate_ns"])


def find_appends(record: Record, events: Array) -> Array:
    indexes = np.searchsorted(record.appended_ids, events["event_id"])
    appends: Array = record.appends[np.minimum(indexes, len(record.appends) - 1)]
    return appends


def select_batch_events(record: Record) -> dict[int, Array]:
    """Returns the batch merge's events for the start of each slice."""
    starts = range(record.start_ns, record.end_ns + 1, SLICE_NS)
    indexes = np.searchsorted(get_sort_times(record.batch_events), starts)
    return dict(zip(starts[:-1], np.split(record.batch_events, indexes)[1:-1], strict=True))


def check_batch_merge(record: Record) -> Violations:
    """The stream is compared with the batch merge, and that with the writers' logs."""
    events = record.batch_events
    appends = find_appends(record, events)
    confirmed_ids = record.appends["event_id"][record.appends["append_time_ns"] != 0]
    confirmed_ids = np.setdiff1d(confirmed_ids, np.array(record.unsynced_ids, "<u8"))
    if len(absent_ids := np.setdiff1d(confirmed_ids, events["event_id"])):
        yield "confirmed", f"the files lack the confirmed events {absent_ids}"
    is_wrong = appends["event_id"] != events["event_id"]
    is_wrong |= (appends["time_ns"] != NO_TIME) & (appends["time_ns"] != events["time_ns"])
    times_ns = get_sort_times(events)
    is_wrong |= (times_ns < record.start_ns) | (times_ns >= record.end_ns)
    if is_wrong.any():
        yield "appended", f"no writer appended {events[is_wrong][:3]}"
    if (np.diff(times_ns) < 0).any():
        yield "order", "the batch merge is not ordered by time"
    if len(np.unique(events["event_id"])) != len(events):
        yield "duplicate", "an event appears twice in the batch merge"
    yield from check_true_times(events, appends)
    is_synchronized = events["synchronized"].astype(bool)
    if not events["uncertain"][~is_synchronized].all():
        yield "certain", "an unsynchronized event is certain"
    yield from check_certain_events(events[is_synchronized], appends[is_synchronized])


def is_confirmed_read(appends: Array) -> Array:
    is_read: Array = (appends["time_ns"] == NO_TIME) & (appends["append_time_ns"] != 0)
    return is_read


def check_true_times(events: Array, appends: Array) -> Violations:
    """The interval of each read, as served or wide, holds true time."""
    earliest_ns, latest_ns = (
        np.where(events["synchronized"], events[name], events[f"wide_{name}"])
        for name in ("earliest_ns", "latest_ns")
    )
    is_wrong = (earliest_ns > appends["append_time_ns"]) | (latest_ns < appends["start_time_ns"])
    is_wrong &= is_confirmed_read(appends) & (earliest_ns != NO_TIME)
    if is_wrong.any():
        yield "true_time", f"{events[is_wrong][0]} was appended at {appends[is_wrong][0]}"


def check_certain_events(events: Array, appends: Array) -> Violations:
    """A certain event is in true order with all others. A packet is anywhere in its interval."""
    is_packet, is_read = appends["time_ns"] != NO_TIME, is_confirmed_read(appends)
    is_any = np.ones_like(is_packet)
    is_wrong = ~is_any
    for is_subject, is_other, late_ns, early_ns in (
        (is_read, is_read, appends["start_time_ns"], appends["append_time_ns"]),
        (is_packet, is_any, events["latest_ns"], events["earliest_ns"]),
        (is_any, is_packet, events["latest_ns"], events["earliest_ns"]),
    ):
        max_earlier_ns = np.maximum.accumulate(np.where(is_other, late_ns, NO_TIME))
        min_later_ns = np.minimum.accumulate(np.where(is_other, early_ns, ~NO_TIME)[::-1])[::-1]
        is_wrong[1:] |= (is_subject[1:]) & (max_earlier_ns[:-1] > early_ns[1:])
        is_wrong[:-1] |= (is_subject[:-1]) & (min_later_ns[1:] < late_ns[:-1])
    if len(wrong_events := events[is_wrong & (events["uncertain"] == 0)]):
        yield "certain", f"{len(wrong_events)} events may be out of order: {wrong_events[0]}"


def check_revision(record: Record, revision: Revision, expected: Array) -> Violations:
    events, description = revision.events, revision.description
    event_ids = events["event_id"]
    if len(np.unique(event_ids)) != len(event_ids):
        yield "duplicate", "an event appears twice"
    if (events["source"] != event_ids >> np.uint64(SOURCE_SHIFT)).any():
        yield "source_name", "an event has another source's name"
    is_present = np.isin(expected["event_id"], event_ids)
    fields = [name for name in events.dtype.names or () if name != "uncertain"]
    if not np.array_equal(events[fields], expected[is_present][fields]):
        yield "content", "the events are not a subsequence of the batch merge"
    if description["event_count"] != len(events):
        yield "count", f"event_count is {description['event_count']} for {len(events)} events"
    lacking_hosts = description["missing_sources"] + description["gap_sources"]
    if (description["state"] == "complete") == bool(lacking_hosts):
        yield "completeness", f"the state is {description['state']} without {lacking_hosts}"
    if lacking_hosts and not events["uncertain"].all():
        yield "uncertain", "an incomplete slice has certain events"
    absent = expected[~is_present]
    delays_ns = find_appends(record, absent)["append_time_ns"] - get_sort_times(absent)
    for source_index in np.unique(absent["source"][abs(delays_ns) < MAX_APPEND_DELAY_NS]):
        if (source := record.sources[source_index]).split("/")[0] not in lacking_hosts:
            yield "completeness", f"it lacks timely events of {source}, and does not say so"


def reports_lost_disk(record: Record, revision: Revision) -> bool:
    description = revision.description
    return bool(
        description["state"] == "gap"
        and description["missing_sources"] + description["gap_sources"] == [record.lost_host]
        and description["from_ns"] <= record.disk_loss_ns
    )


def check_final_revision(record: Record, revision: Revision, expected: Array) -> Violations:
    description = revision.description
    lacking_hosts = description["missing_sources"] + description["gap_sources"]
    if description["state"] != "complete" and not reports_lost_disk(record, revision):
        yield "final_state", f"it still lacks {lacking_hosts}"
    if len(
        ids := np.setdiff1d(
            expected["event_id"][~is_lost(record, expected)], revision.events["event_id"]
        )
    ):
        yield "final_events", f"it lacks {len(ids)} events, such as {int(ids[0]):#x}"
    # A lost event that the stream never saw changes the flags of its neighbours in the batch merge.
    elif description["from_ns"] > record.disk_loss_ns and not np.array_equal(
        revision.events, expected
    ):
        yield "final_events", "it differs from the batch merge"


def check_reader(record: Record, run: ReaderRun, batch: dict[int, Array]) -> Violations:
    latest: dict[int, Revision] = {}
    violations: list[tuple[int, tuple[str, str]]] = []
    for revision in run.revisions:
        start_ns = revision.description["from_ns"]
        expected = batch.get(start_ns, revision.events[:0])
        found = check_once(record, id(revision), check_revision(record, revision, expected))
        earlier = latest.get(start_ns)
        if revision.description["replaces_earlier"] != bool(earlier) or (
            not earlier and start_ns != run.from_ns + len(latest) * SLICE_NS
        ):
            found.append(("sequence", "a slice was skipped or repeated"))
        # The host's disk and a slice's only copy can both be lost after the slice was read.
        is_later_gap = bool(earlier) and reports_lost_disk(record, revision)
        is_later_gap &= any(disk_name.endswith("'") for disk_name, _ in record.manifests)
        if revision.description["state"] not in run.accepted_states and not is_later_gap:
            found.append(("mode", f"the reader took the state {revision.description['state']}"))
        if earlier:
            is_kept = np.isin(earlier.events["event_id"], revision.events["event_id"])
            if not (is_kept | (is_lost(record, earlier.events) & is_later_gap)).all():
                found.append(("inclusion", "a revision lacks events of its predecessor"))
        violations += [(start_ns, violation) for violation in found]
        latest[start_ns] = revision
    for start_ns in range(run.from_ns, record.end_ns, SLICE_NS) if run.is_running else ():
        if start_ns not in latest:
            violations.append((start_ns, ("final_events", "the reader has not got it")))
            break
        revision = latest[start_ns]
        found = check_once(
            record, (id(revision), "final"), check_final_revision(record, revision, batch[start_ns])
        )
        violations += [(start_ns, violation) for violation in found]
    for start_ns, (rule, details) in violations:
        yield rule, f"reader {run.name}, slice from {start_ns}: {details}"


def check_manifests(record: Record) -> Violations:
    for key, manifests in [*record.ended_histories, *record.manifests.items()]:
        if None in manifests:
            yield "durable", f"{key}: a manifest's data is not intact"
        for earlier, later in itertools.pairwise(filter(None, manifests)):
            if not later.includes_progress(earlier):
                yield "stored_inclusion", f"{key}: {later} replaced {earlier}"
            if earlier.data_id == later.data_id and earlier[:4] != later[:4]:
                yield "immutable", f"{key}: the data {later.data_id:016x} has changed"
    for key, removed, others in record.removals:
        if sum(copy.includes_progress(removed) for copy in others) < 2:
            yield "durable", f"{key}: a manifest has disappeared without two other copies"
    # A replaced disk has the name of its predecessor and an apostrophe.
    disk_names = {name for name, _ in record.manifests}
    disk_names -= {name[:length] for name in disk_names for length in range(len(name))}
    for index in range(record.start_ns // SLICE_NS, record.end_ns // SLICE_NS):
        copies = [record.manifests.get((name, index), [None])[-1] for name in disk_names]
        counts = sorted(manifest.event_count for manifest in copies if manifest)
        if len(counts) < 2 or counts[-2] != counts[-1]:
            yield "copies", f"the copies of slice {index} have {counts} events"


def check_record(record: Record) -> Violations:
    yield from check_once(record, "batch", check_batch_merge(record))
    batch = select_batch_events(record)
    for run in record.readers:
        yield from check_reader(record, run, batch)
    yield from check_manifests(record)
    if record.max_memory_mib > MEMORY_LIMIT_MIB:
        yield "memory", f"a merger used {record.max_memory_mib:.0f} MiB"
    for path in record.absent_listed_files:
        yield "listed_file", f"list-merged printed {path}, which does not exist"
    for description in record.unexpected_exits:
        yield "exit", description
