"""Violations that are planted in a copy of a valid record, each of which its rule must catch."""

import copy
import dataclasses
from collections.abc import Callable, Iterator

import numpy as np

from check_stream.record import Array, Manifest, Record, Revision
from check_stream.rules import check_record


def change_field(events: Array, name: str, mask: int) -> Array:
    changed = events.copy()
    changed[name][len(events) // 2] ^= changed[name].dtype.type(mask)
    return changed


def clear_flags(events: Array) -> Array:
    """Makes every synchronized event certain."""
    changed = events.copy()
    changed["uncertain"] = events["synchronized"] == 0
    return changed


def list_planted_records(record: Record) -> Iterator[tuple[str, Record]]:
    """Requires that the last reader has only the final revisions of the whole stream."""
    run = record.readers[-1]
    record = dataclasses.replace(record, readers=[run])
    index = max(range(len(run.revisions)), key=lambda index: len(run.revisions[index].events))
    description, events = run.revisions[index].description, run.revisions[index].events

    def replace_slice(*revisions: Revision) -> Record:
        planted = [*run.revisions[:index], *revisions, *run.revisions[index + 1 :]]
        return dataclasses.replace(record, readers=[dataclasses.replace(run, revisions=planted)])

    def build_revision(new_events: Array, **fields: object) -> Revision:
        return Revision(description | {"event_count": len(new_events)} | fields, new_events)

    def add_manifest(change: Callable[[Manifest], Manifest | None]) -> Record:
        manifests = copy.deepcopy(record.manifests)
        history = next(iter(manifests.values()))
        assert history[-1]
        history.append(change(history[-1]))
        return dataclasses.replace(record, manifests=manifests)

    whole = build_revision(events, replaces_earlier=True)
    sealed = {"state": "sealed", "missing_sources": ["host0"]}
    yield "final_events", replace_slice(build_revision(events[1:]))
    yield "final_events", replace_slice(build_revision(change_field(events, "uncertain", 1)))
    yield "final_state", replace_slice(build_revision(events, **sealed))
    yield "mode", replace_slice(build_revision(events, **sealed), whole)
    yield "completeness", replace_slice(build_revision(events[:0]), whole)
    yield "duplicate", replace_slice(build_revision(np.concatenate([events[:1], events])))
    yield "source_name", replace_slice(build_revision(change_field(events, "source", 2)))
    yield "content", replace_slice(build_revision(change_field(events, "latest_ns", 1)))
    yield "content", replace_slice(build_revision(events[::-1]))
    yield "sequence", replace_slice()
    smaller = build_revision(events[1:], replaces_earlier=True)
    yield "inclusion", replace_slice(build_revision(events), smaller, whole)
    yield "durable", add_manifest(lambda _: None)
    key = next(iter(record.manifests))
    stored = record.manifests[key][-1]
    assert stored
    copies = [stored, stored._replace(progress={})]
    yield "durable", dataclasses.replace(record, removals=[(key, stored, copies)])
    yield "immutable", add_manifest(lambda manifest: manifest._replace(data_size=0))
    yield "stored_inclusion", add_manifest(lambda manifest: manifest._replace(progress={}))
    yield "copies", dataclasses.replace(record, manifests={})
    yield "confirmed", dataclasses.replace(record, batch_events=record.batch_events[::2])
    yield "appended", dataclasses.replace(record, appends=record.appends[::2])
    yield "count", replace_slice(build_revision(events, event_count=0))
    yield "uncertain", replace_slice(build_revision(clear_flags(events), **sealed), whole)
    yield "order", dataclasses.replace(record, batch_events=record.batch_events[::-1])
    yield "certain", dataclasses.replace(record, batch_events=clear_flags(record.batch_events))
    late_appends = record.appends.copy()
    late_appends["start_time_ns"] += 2_000_000
    yield "true_time", dataclasses.replace(record, appends=late_appends)
    yield "listed_file", dataclasses.replace(record, absent_listed_files=["feed.stamps"])
    yield "exit", dataclasses.replace(record, unexpected_exits=["merger0.stream exited"])
    yield "memory", dataclasses.replace(record, max_memory_mib=1000)


def check_plants(record: Record) -> Iterator[tuple[str, bool]]:
    """Yields each planted violation's rule, and whether it was caught."""
    for rule, planted in list_planted_records(record):
        yield rule, any(found_rule == rule for found_rule, _ in check_record(planted))
