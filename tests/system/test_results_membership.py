"""A read, a repair or a backup succeeds only with every member and every sequence number."""

import contextlib
import sqlite3
from pathlib import Path

import pytest
from postgres_nodes import Cluster
from programs import run_program
from recorded_runs import record_run, run_bench, show_run, start_recording
from test_results_majority import assert_read_may_lack_batches

STORES = ["a.db", "b.db", "c.db"]
OPTIONS = [f"--results={name}" for name in STORES]


def change_rows(path: Path, statement: str) -> None:
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.execute(statement)


@pytest.mark.parametrize("name", ["backup.db", "other.db"])
def test_store_that_has_not_joined_replaces_no_member(tmp_path: Path, name: str) -> None:
    record_run(tmp_path, "run", *OPTIONS)
    run_bench(tmp_path, "results", "deliver", *STORES, "--results=backup.db")
    record_run(tmp_path, "other", "--results=other.db", "--results=other2.db")
    contents = (tmp_path / name).read_bytes()
    options = (OPTIONS[0], f"--results={name}", OPTIONS[2])
    for command in ("list", "show", "repair"):
        errors = run_bench(tmp_path, "results", command, *options, exit_code=2)
        assert "none of the recorded stores" in errors
    with start_recording(tmp_path, "refused", *options) as recording:
        assert recording.process.wait(60) == 2
    assert (tmp_path / name).read_bytes() == contents


@pytest.mark.parametrize("own_options", [OPTIONS[:1], OPTIONS])
def test_read_of_unrelated_stores_changes_none(tmp_path: Path, own_options: list[str]) -> None:
    record_run(tmp_path, "own-run", *own_options)
    record_run(tmp_path, "other-run", "--results=other.db")
    contents = {path: path.read_bytes() for path in tmp_path.glob("*.db")}
    options = (*own_options, "--results=other.db")
    output = run_bench(tmp_path, "results", "list", *options)
    assert "own-run" in output and "other-run" in output
    assert {path: path.read_bytes() for path in tmp_path.glob("*.db")} == contents

    run_bench(tmp_path, "results", "repair", *options)
    assert show_run(tmp_path, "other-run", OPTIONS[0])["complete"]


def test_first_store_learns_of_the_added_ones(tmp_path: Path) -> None:
    record_run(tmp_path, "run", OPTIONS[0])
    run_bench(tmp_path, "results", "repair", *OPTIONS)
    run_bench(tmp_path, "results", "deliver", *STORES, "--results=backup.db")
    assert_read_may_lack_batches(tmp_path, "results", "list", OPTIONS[0])


@pytest.mark.parametrize("first_command", ["list", "repair", "run"])
def test_loss_of_a_majority_is_reported_until_it_is_accepted(
    tmp_path: Path, first_command: str
) -> None:
    score = record_run(tmp_path, "run", *OPTIONS, "--outbox-dir=.")
    for name in STORES[:2]:
        (tmp_path / name).unlink()
    if first_command == "run":
        record_run(tmp_path, "later", *OPTIONS)
    else:
        assert_read_may_lack_batches(tmp_path, "results", first_command, *OPTIONS)
    (tmp_path / STORES[2]).unlink()
    for command in ("list", "repair", "list"):
        assert_read_may_lack_batches(tmp_path, "results", command, *OPTIONS)
    backup = ("results", "deliver", *STORES, "--results=backup.db")
    assert "may lack batches" in run_bench(tmp_path, *backup, exit_code=2)
    run_bench(tmp_path, "results", "deliver", "curlew-outbox-run-0.db", *OPTIONS)
    assert_read_may_lack_batches(tmp_path, "results", "repair", *OPTIONS)
    run_bench(tmp_path, "results", "repair", "--accept-loss", *OPTIONS)
    run_bench(tmp_path, "results", "list", *OPTIONS)
    assert show_run(tmp_path, "run", *OPTIONS) == score


def test_majority_that_was_lost_while_the_survivor_was_down_is_reported(tmp_path: Path) -> None:
    options = ("--results=disk/a.db", *OPTIONS[1:])
    (tmp_path / "disk").mkdir()
    record_run(tmp_path, "run", *options)
    (tmp_path / "disk").rename(tmp_path / "unmounted")
    for name in STORES[1:]:
        (tmp_path / name).unlink()
    record_run(tmp_path, "later", *options)
    (tmp_path / "unmounted").rename(tmp_path / "disk")
    assert_read_may_lack_batches(tmp_path, "results", "list", *options)


def test_stores_that_were_filled_in_turn_are_no_lost_majority(tmp_path: Path) -> None:
    record_run(tmp_path, "run", *OPTIONS)
    old_contents = (tmp_path / STORES[0]).read_bytes()
    for name in STORES[1:]:
        (tmp_path / name).unlink()
        run_bench(tmp_path, "results", "list", *OPTIONS)
    (tmp_path / STORES[0]).write_bytes(old_contents)
    run_bench(tmp_path, "results", "repair", *OPTIONS)


def test_stores_that_are_added_while_down_are_no_lost_majority(tmp_path: Path) -> None:
    record_run(tmp_path, "run", *OPTIONS[:2])
    options = (*OPTIONS[:2], *(f"--results=disk/{name}.db" for name in "xyz"))
    assert_read_may_lack_batches(tmp_path, "results", "list", *options)
    (tmp_path / "disk").mkdir()
    run_bench(tmp_path, "results", "repair", *options)


def test_repair_needs_no_write_to_the_intact_stores(tmp_path: Path) -> None:
    record_run(tmp_path, "run", *OPTIONS)
    (tmp_path / STORES[0]).unlink()
    with contextlib.closing(sqlite3.connect(tmp_path / STORES[1], isolation_level=None)) as lock:
        lock.execute("BEGIN IMMEDIATE")
        run_bench(tmp_path, "results", "repair", *OPTIONS)


def test_replaced_store_is_no_member(tmp_path: Path) -> None:
    record_run(tmp_path, "run", *OPTIONS)
    new_options = (*OPTIONS[:2], "--results=x.db")
    run_bench(tmp_path, "results", "deliver", *STORES, "--results=x.db")
    run_bench(tmp_path, "results", "deliver", "x.db", *new_options)
    run_bench(tmp_path, "results", "list", *new_options)
    assert "c.db is none of" in run_bench(tmp_path, "results", "list", *OPTIONS, exit_code=2)
    record_run(tmp_path, "other")
    delivery = ("results", "deliver", "curlew-results.db", *OPTIONS)
    assert "c.db is none of" in run_bench(tmp_path, *delivery, exit_code=2)
    backup = ("results", "deliver", *STORES, "--results=backup.db")
    assert "may lack batches" in run_bench(tmp_path, *backup, exit_code=2)


def test_majority_that_is_replaced_under_new_names_is_reported(tmp_path: Path) -> None:
    record_run(tmp_path, "run", *OPTIONS)
    for name in ("x.db", "y.db"):
        run_bench(tmp_path, "results", "deliver", *STORES, f"--results={name}")
    options = (OPTIONS[0], "--results=x.db", "--results=y.db")
    run_bench(tmp_path, "results", "deliver", "x.db", "y.db", *options, exit_code=2)
    assert_read_may_lack_batches(tmp_path, "results", "list", *options)


def test_lost_majority_includes_a_store_that_the_survivor_never_saw(tmp_path: Path) -> None:
    options = (*OPTIONS[:2], "--results=disk/c.db")
    record_run(tmp_path, "run", *options)
    (tmp_path / STORES[1]).unlink()
    (tmp_path / "disk").mkdir()
    assert_read_may_lack_batches(tmp_path, "results", "list", *options)


def test_backup_counts_each_set_by_itself(tmp_path: Path) -> None:
    record_run(tmp_path, "run", *OPTIONS)
    record_run(tmp_path, "other", "--results=x.db", "--results=y.db")
    backup = ("results", "deliver", "--results=backup.db", "x.db", "y.db")
    assert "1 of the 3 stores" in run_bench(tmp_path, *backup, STORES[0], exit_code=2)
    run_bench(tmp_path, *backup, *STORES)


@pytest.mark.parametrize("sequence", [0, 30])
def test_gap_in_the_sequence_fails_the_repair_and_the_backup(tmp_path: Path, sequence: int) -> None:
    record_run(tmp_path, "run")
    change_rows(
        tmp_path / "curlew-results.db", f"DELETE FROM curlew_batches WHERE sequence = {sequence}"
    )
    for arguments in (["repair"], ["deliver", "curlew-results.db", "--results=backup.db"]):
        result = run_program("curlew-bench", "results", *arguments, cwd=tmp_path)
        assert result.returncode != 0 and "is lost" in result.stderr, result.stderr


def test_run_without_its_header_makes_the_latest_run_unknown(tmp_path: Path) -> None:
    score = record_run(tmp_path, "earlier")
    record_run(tmp_path, "later")
    change_rows(
        tmp_path / "curlew-results.db",
        "UPDATE curlew_batches SET payload = x'00' WHERE run_id = 'later' AND sequence = 0",
    )
    for command in ("show", "list"):
        assert_read_may_lack_batches(tmp_path, "results", command)
    assert show_run(tmp_path, "earlier") == score


def test_empty_database_under_two_names_is_one_store(cluster: Cluster, tmp_path: Path) -> None:
    record_run(tmp_path, "run", OPTIONS[0])
    aliases = (cluster.options[0], f"{cluster.options[0]}&application_name=alias")
    errors = run_bench(tmp_path, "results", "repair", OPTIONS[0], *aliases, exit_code=2)
    assert "same store" in errors
