"""Three PostgreSQL stores: a majority acknowledges, and a read is their union and repairs them."""

import contextlib
import json
import shutil
import sqlite3
import subprocess
from pathlib import Path
from typing import Any

import pytest
from postgres_nodes import NODE_INDEXES, PSQL, Cluster, run_query
from programs import run_program, wait_until
from recorded_runs import (
    SELECT_BATCHES,
    BatchRow,
    read_sqlite_batches,
    record_run,
    run_bench,
    show_run,
    start_recording,
)


def read_batches(cluster: Cluster, index: int) -> set[BatchRow]:
    return set(run_query(cluster.urls[index], SELECT_BATCHES))


def assert_read_may_lack_batches(directory: Path, *arguments: object) -> None:
    result = run_program("curlew-bench", *arguments, cwd=directory)
    assert (result.returncode, "may lack batches" in result.stderr) == (1, True), result.stderr


def test_score_equals_that_from_sqlite_and_every_store_has_the_run(
    cluster: Cluster, tmp_path: Path
) -> None:
    score = record_run(tmp_path, "run", "--text", "'; --\\")
    run_bench(tmp_path, "results", "deliver", "curlew-results.db", *cluster.options)
    assert show_run(tmp_path, *cluster.options) == score
    for index in NODE_INDEXES:
        assert read_batches(cluster, index) == read_sqlite_batches(tmp_path / "curlew-results.db")
    run_bench(tmp_path, "report", *cluster.options)


@pytest.mark.parametrize("fault", [Cluster.kill_node, Cluster.pause_node])
def test_commits_need_two_stores_and_the_others_catch_up_during_the_run(
    cluster: Cluster, tmp_path: Path, fault: Any
) -> None:
    with start_recording(tmp_path, "run", *cluster.options) as recording:
        recording.wait_for_acknowledgements()
        fault(cluster, 0)
        recording.submit_batches(10)
        recording.wait_for_acknowledgements()
        fault(cluster, 1)
        recording.submit_batches(10)
        wait_until(lambda: len(read_batches(cluster, 2)) == 21, "the commits of the last store")
        assert len(recording.get_acknowledgements()) == 11
        cluster.resume_node(0)
        recording.wait_for_acknowledgements()
        wait_until(lambda: read_batches(cluster, 0) == recording.get_acknowledgements(), "a repair")
        assert recording.finish_run()["verdict"] == "passed"
    assert not list(tmp_path.glob("curlew-outbox-*"))


@pytest.mark.parametrize("fault", ["emptied", "replaced"])
def test_commit_that_a_store_has_lost_acknowledges_nothing(tmp_path: Path, fault: str) -> None:
    options = [f"--results={name}.db" for name in "abc"]
    record_run(tmp_path, "earlier", *options)
    with contextlib.ExitStack() as stack:
        a, b, c = (
            stack.enter_context(contextlib.closing(sqlite3.connect(tmp_path / f"{name}.db")))
            for name in "abc"
        )
        recording = stack.enter_context(start_recording(tmp_path, "run", *options))
        recording.wait_for_acknowledgements()
        b.execute("BEGIN IMMEDIATE")
        c.execute("BEGIN IMMEDIATE")
        recording.submit_batches(5)
        wait_until(lambda: len(read_sqlite_batches(tmp_path / "a.db")) == 62 + 6, "the commits")
        if fault == "emptied":
            a.executescript("DELETE FROM curlew_batches WHERE run_id = 'run'; BEGIN IMMEDIATE")
        else:
            for path in tmp_path.glob("a.db*"):
                path.unlink()
            (tmp_path / "a.db").mkdir()
        b.rollback()
        wait_until(lambda: len(read_sqlite_batches(tmp_path / "b.db")) == 62 + 6, "the commits")
        assert len(recording.get_acknowledgements()) == 1
        c.rollback()
        recording.wait_for_acknowledgements()


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_store_that_lost_batches_hides_none_while_their_other_copy_is_down(
    cluster: Cluster, tmp_path: Path, disk: str
) -> None:
    first_score = record_run(tmp_path, "first", *cluster.options)
    old_disk = cluster.directory / f"before-{disk}"
    cluster.copy_disk(0, old_disk)
    cluster.kill_node(2)
    second_score = record_run(tmp_path, "second", *cluster.options)
    cluster.replace_disk(0, old_disk if disk == "old" else None)
    cluster.resume_nodes()
    cluster.kill_node(1)

    for arguments in (["list"], ["show"], ["show", "second"], ["export"], ["repair"]):
        assert_read_may_lack_batches(tmp_path, "results", *arguments, *cluster.options)
    assert_read_may_lack_batches(tmp_path, "report", *cluster.options)
    assert_read_may_lack_batches(tmp_path, "results", "list", *cluster.options[::2])
    assert show_run(tmp_path, "first", *cluster.options) == first_score
    # Two restarted stores acknowledge without the third.
    record_run(tmp_path, "third", *cluster.options)

    cluster.resume_nodes()
    run_bench(tmp_path, "results", "show", "first", *cluster.options)
    for option in cluster.options:
        assert show_run(tmp_path, "second", option) == second_score


def test_run_that_reuses_the_id_of_a_hidden_run_replaces_no_batch(
    cluster: Cluster, tmp_path: Path
) -> None:
    cluster.kill_node(2)
    record_run(tmp_path, "run", *cluster.options)
    batches = read_batches(cluster, 0)
    cluster.replace_disk(0)
    cluster.resume_nodes()
    cluster.kill_node(1)
    record_run(tmp_path, "run", *cluster.options)
    cluster.resume_nodes()
    assert "has 2 starts" in run_bench(tmp_path, "results", "show", *cluster.options, exit_code=1)
    assert all(batches < read_batches(cluster, index) for index in NODE_INDEXES)


@pytest.mark.parametrize(
    "statement", ["LOCK curlew_batches", "UPDATE curlew_batches SET commit_count = 5"]
)
def test_session_that_blocks_one_store_blocks_no_commit(
    cluster: Cluster, tmp_path: Path, statement: str
) -> None:
    record_run(tmp_path, "first", *cluster.options)
    command = f"BEGIN; {statement}; SELECT pg_sleep(600)"
    with subprocess.Popen([PSQL, cluster.urls[0], "-Xqc", command]) as session:
        is_sleeping = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
        wait_until(lambda: run_query(cluster.urls[0], is_sleeping), "the lock")
        with start_recording(tmp_path, "second", *cluster.options) as recording:
            recording.submit_batches(20)
            recording.wait_for_acknowledgements()
        session.kill()


def test_disk_of_an_earlier_set_of_stores_hides_no_batch(cluster: Cluster, tmp_path: Path) -> None:
    scores = [record_run(tmp_path, "earlier", *cluster.options)]
    old_disk = cluster.directory / "earlier-set"
    cluster.copy_disk(0, old_disk)
    for index in NODE_INDEXES:
        cluster.replace_disk(index, cluster.directory / f"initial{index}")
    cluster.resume_nodes()
    cluster.kill_node(2)
    scores.append(record_run(tmp_path, "later", *cluster.options))
    cluster.replace_disk(0, old_disk)
    cluster.resume_nodes()
    # The earlier set has lost its other two stores.
    result = run_program("curlew-bench", "results", "show", "--json", "--last=2", *cluster.options)
    assert (result.returncode, "may lack batches" in result.stderr) == (1, True), result.stderr
    assert json.loads(result.stdout) == scores
    run_bench(tmp_path, "results", "repair", "--accept-loss", *cluster.options)
    assert show_run(tmp_path, "--last=2", *cluster.options) == scores


def test_backup_names_a_store_that_never_answers_and_copies_the_others(
    cluster: Cluster, tmp_path: Path
) -> None:
    score = record_run(tmp_path, "run", *cluster.options)
    cluster.pause_node(0)
    errors = run_bench(tmp_path, "results", "deliver", *cluster.urls, exit_code=2)
    assert f"port={cluster.ports[0]} dbname=curlew: the server does not answer" in errors
    assert show_run(tmp_path) == score


def test_two_aliases_of_one_store_are_refused(cluster: Cluster, tmp_path: Path) -> None:
    record_run(tmp_path, "first", *cluster.options)
    record_run(tmp_path, "local")
    shutil.copy(tmp_path / "curlew-results.db", tmp_path / "copy.db")
    for aliases in (
        [cluster.options[0], f"{cluster.options[0]}&application_name=alias"],
        ["--results=curlew-results.db", "--results=copy.db"],
    ):
        options = (*aliases, cluster.options[1])
        for arguments in (["results", "list"], ["results", "deliver", "copy.db"]):
            assert "same store" in run_bench(tmp_path, *arguments, *options, exit_code=2)
        with start_recording(tmp_path, "refused", *options) as recording:
            assert recording.process.wait(60) == 2
            assert not recording.get_acknowledgements()


def test_sqlite_files_and_servers_form_one_set(cluster: Cluster, tmp_path: Path) -> None:
    options = ("--results=a.db", "--results=b.db", cluster.options[0])
    with start_recording(tmp_path, "run", *options) as recording:
        recording.wait_for_acknowledgements()
        wait_until(lambda: read_sqlite_batches(tmp_path / "a.db"), "the header")
        for path in tmp_path.glob("a.db*"):
            path.unlink()
        cluster.kill_node(0)
        recording.submit_batches(60)
        score = recording.finish_run()
    assert read_sqlite_batches(tmp_path / "a.db") == recording.get_acknowledgements()

    (tmp_path / "b.db").write_text("This is no database. " * 100)
    cluster.resume_nodes()
    record_run(tmp_path, "later", *options)
    assert_read_may_lack_batches(tmp_path, "results", "list", *options)
    (tmp_path / "b.db").unlink()
    run_bench(tmp_path, "results", "list", *options)
    assert show_run(tmp_path, "run", "--results=b.db") == score


def test_backup_needs_every_store_and_restores_lost_ones(cluster: Cluster, tmp_path: Path) -> None:
    """Follows "Backup and restore" of bench/docs/results.md."""
    score = record_run(tmp_path, "run", *cluster.options)
    backup = ("results", "deliver", "--results=backup.db")
    assert "may lack batches" in run_bench(tmp_path, *backup, cluster.urls[0], exit_code=2)
    run_bench(tmp_path, *backup, *cluster.urls)
    assert show_run(tmp_path, "--results=backup.db") == score

    for index in (0, 1):
        cluster.replace_disk(index)
    cluster.resume_nodes()
    assert_read_may_lack_batches(tmp_path, "results", "list", *cluster.options)
    for index in NODE_INDEXES:
        cluster.replace_disk(index)
    cluster.resume_nodes()
    run_bench(tmp_path, "results", "deliver", "backup.db", *cluster.options)
    assert show_run(tmp_path, *cluster.options) == score


def test_empty_store_under_a_new_name_replaces_no_recorded_store(tmp_path: Path) -> None:
    options = ("--results=a.db", "--results=b.db", "--results=disk/c.db")
    (tmp_path / "disk").mkdir()
    record_run(tmp_path, "first", *options)
    (tmp_path / "disk").rename(tmp_path / "unmounted")
    second_score = record_run(tmp_path, "second", *options)
    (tmp_path / "unmounted").rename(tmp_path / "disk")
    (tmp_path / "b.db").unlink()

    mistyped_options = ("--results=x.db", *options[1:])
    for arguments in (["show"], ["list"], ["repair"], ["deliver", "disk/c.db"]):
        output = run_bench(tmp_path, "results", *arguments, *mistyped_options, exit_code=2)
        assert "x.db is empty, and is none of the recorded stores" in output
    with start_recording(tmp_path, "refused", *mistyped_options) as recording:
        assert recording.process.wait(60) == 2
    assert not list(tmp_path.glob("x.db*"))
    # The same relative paths name other files in another working directory.
    moved_options = (*options[:2], "--results=c.db")
    assert "a.db is empty" in run_bench(
        tmp_path / "disk", "results", "show", *moved_options, exit_code=2
    )
    assert show_run(tmp_path, *options) == second_score

    # A replacement is filled explicitly, and further stores need nothing.
    run_bench(tmp_path, "results", "deliver", "a.db", "b.db", "--results=x.db", exit_code=2)
    assert "x.db is none of" in run_bench(
        tmp_path, "results", "list", *mistyped_options, exit_code=2
    )
    run_bench(tmp_path, "results", "deliver", "x.db", *mistyped_options)
    assert show_run(tmp_path, *mistyped_options, "--results=y.db") == second_score
    assert read_sqlite_batches(tmp_path / "y.db") == read_sqlite_batches(tmp_path / "a.db")


def test_run_starts_while_a_store_under_a_new_name_is_down(tmp_path: Path) -> None:
    options = ("--results=a.db", "--results=b.db", "--results=disk/c.db")
    (tmp_path / "old/disk").mkdir(parents=True)
    record_run(tmp_path / "old", "first", *options)
    directory = (tmp_path / "old").rename(tmp_path / "new")
    (directory / "disk").rename(directory / "unmounted")
    score = record_run(directory, "second", *options)
    assert show_run(directory, "second", *options) == score
    assert_read_may_lack_batches(directory, "results", "list", *options)


def test_lost_store_that_was_recorded_by_a_relative_path_is_filled(tmp_path: Path) -> None:
    options = ("--results=a.db", "--results=b.db", "--results=c.db")
    score = record_run(tmp_path, "first", *options)
    (tmp_path / "c.db").unlink()
    for name in ("a.db", "b.db"):
        with contextlib.closing(sqlite3.connect(tmp_path / name)) as database, database:
            database.execute("UPDATE curlew_run_stores SET store_names = 'a.db, b.db, c.db'")
    assert show_run(tmp_path, *options) == score
    assert read_sqlite_batches(tmp_path / "c.db") == read_sqlite_batches(tmp_path / "a.db")
