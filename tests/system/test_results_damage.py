"""A store that has a batch is damaged."""

import contextlib
import re
import sqlite3
from pathlib import Path

import pytest
from postgres_nodes import Cluster, damage_page, run_query
from programs import run_program, wait_until
from recorded_runs import (
    SELECT_BATCHES,
    record_run,
    run_bench,
    show_run,
    start_recording,
)

BATCH_TABLE = "'curlew_batches'"
BATCH_INDEX = "'curlew_batches_pkey'"
TOAST_TABLE = "(SELECT reltoastrelid FROM pg_class WHERE relname = 'curlew_batches')"
# Incompressible, so that the header's payload goes to the TOAST table.
LONG_TEXT = "".join(f"{index**7 % 1000003:x}" for index in range(1000))


def damage_file(path: Path, kind: str, page_index: int, stale_contents: bytes) -> None:
    if kind == "stale":
        path.write_bytes(stale_contents)
    elif kind == "unreadable":
        path.chmod(0)
    else:
        damage_page(path, kind, page_index)


@pytest.mark.parametrize(
    ("relation", "kind", "page_index", "is_running"),
    [
        (BATCH_TABLE, "zeroed", 0, False),
        (BATCH_TABLE, "zeroed", 0, True),
        (BATCH_TABLE, "flipped", 0, False),
        (BATCH_TABLE, "truncated", 1, False),
        (BATCH_TABLE, "truncated", 0, True),
        (BATCH_TABLE, "stale", 0, False),
        (BATCH_TABLE, "stale", 0, True),
        (BATCH_TABLE, "unreadable", 0, False),
        (TOAST_TABLE, "zeroed", 0, False),
        (TOAST_TABLE, "truncated", 0, True),
        (BATCH_INDEX, "zeroed", 1, False),
        (BATCH_INDEX, "stale", 0, False),
        ("'curlew_schema'", "zeroed", 0, False),
        ("'curlew_identity'", "zeroed", 0, False),
        ("'pg_class'", "stale", 0, False),
        ("'pg_class'", "zeroed", 0, False),
        ("'pg_proc'", "zeroed", -1, False),
        ("'pg_class_oid_index'", "zeroed", 1, False),
        ("pg_xact/0000", "zeroed", 0, False),
        ("global/pg_control", "zeroed", 0, False),
        ("pg_wal/000000010000000000000001", "truncated", 1, False),
    ],
)
def test_damage_to_one_of_two_copies_loses_no_batch(
    cluster: Cluster, tmp_path: Path, relation: str, kind: str, page_index: int, is_running: bool
) -> None:
    """`relation` is a SQL expression, or a path in the data directory."""
    cluster.kill_node(2)
    scores = [record_run(tmp_path, "first", "--text", LONG_TEXT, *cluster.options)]
    path = cluster.find_relation_file(0, BATCH_TABLE if "/" in relation else relation)
    path = cluster.get_data_directory(0) / relation if "/" in relation else path
    stale_contents = path.read_bytes()
    scores.append(record_run(tmp_path, "second", *cluster.options))
    cluster.query_as_superuser(0, "REINDEX TABLE curlew_schema")  # Changes pg_class.
    cluster.query_as_superuser(0, "CHECKPOINT")
    if is_running:
        damage_file(path, kind, page_index, stale_contents)
        with start_recording(tmp_path, "overwriting", *cluster.options[:1]) as recording:
            recording.submit_batches(20)
            wait_until(recording.log_path.read_text, "a commit to the damaged store")
    cluster.kill_node(0)
    if not is_running:
        damage_file(path, kind, page_index, stale_contents)
    log_path = cluster.directory / "store0/postgresql.log"
    log_path.write_text("")
    cluster.resume_node(0)
    cluster.resume_node(2)
    wait_until(
        lambda: re.search("ready to accept|FATAL|PANIC|could not", log_path.read_text()),
        "the start of the damaged store",
    )

    scores.append(record_run(tmp_path, "third", *cluster.options))
    assert [show_run(tmp_path, score["run_id"], *cluster.options) for score in scores] == scores
    result = run_program("curlew-bench", "results", "repair", *cluster.options)
    # Rows that vanish without an error must come back without the operator.
    if (relation, kind, is_running) in (
        (BATCH_TABLE, "zeroed", False),
        (BATCH_INDEX, "stale", False),
    ):
        assert result.returncode == 0, result.stderr
    elif result.returncode != 0:
        cluster.replace_disk(0)
        cluster.resume_nodes()
        run_bench(tmp_path, "results", "repair", *cluster.options)
    for option in cluster.options:
        assert [show_run(tmp_path, score["run_id"], option) for score in scores] == scores


def assert_loss_is_reported(directory: Path, url: str) -> None:
    for arguments in (["repair", f"--results={url}"], ["deliver", url, "--results=partial.db"]):
        result = run_program("curlew-bench", "results", *arguments, cwd=directory)
        assert result.returncode != 0 and re.search("is lost|is damaged", result.stderr), result
    result = run_program("curlew-bench", "results", "show", f"--results={url}", cwd=directory)
    assert result.returncode != 0, result.stdout


@pytest.mark.parametrize("kind", ["zeroed", "truncated", "stale"])
@pytest.mark.parametrize("kept_count", [0, 30])
def test_single_store_reports_the_loss_of_a_whole_run_or_of_its_end(
    cluster: Cluster, tmp_path: Path, kind: str, kept_count: int
) -> None:
    url, option = cluster.urls[0], cluster.options[0]
    record_run(tmp_path, "first", option)
    path = cluster.find_relation_file(0, BATCH_TABLE)
    kept_contents = path.read_bytes()
    with start_recording(tmp_path, "second", option) as recording:
        if kept_count:
            recording.submit_batches(kept_count)
            recording.wait_for_acknowledgements()
            kept_contents = cluster.find_relation_file(0, BATCH_TABLE).read_bytes()
        recording.submit_batches(60 - kept_count)
        score = recording.finish_run()
    run_bench(tmp_path, "results", "deliver", url, "--results=backup.db")
    cluster.query_as_superuser(0, "CHECKPOINT")
    cluster.kill_node(0)
    lost_contents = {"zeroed": bytes(path.stat().st_size), "truncated": b"", "stale": kept_contents}
    path.write_bytes(lost_contents[kind])
    cluster.resume_nodes()

    assert_loss_is_reported(tmp_path, url)
    run_bench(tmp_path, "results", "deliver", "backup.db", cluster.options[1])
    assert show_run(tmp_path, cluster.options[1]) == score


@pytest.mark.parametrize("first_command", ["run", "repair"])
def test_runs_without_a_recorded_end_get_one(
    cluster: Cluster, tmp_path: Path, first_command: str
) -> None:
    url, option = cluster.urls[0], cluster.options[0]
    record_run(tmp_path, "earlier", option)
    run_query(url, "DROP TABLE curlew_starts")  # Release 0.6.0 has no such table.
    run_bench(tmp_path, "results", "list", option)
    if first_command == "run":
        record_run(tmp_path, "later", option)
    else:
        run_bench(tmp_path, "results", "repair", option)
    run_query(url, "DELETE FROM curlew_batches WHERE run_id = 'earlier'")
    assert_loss_is_reported(tmp_path, url)


def test_roles_keep_their_rights_on_a_store_of_0_6_0(cluster: Cluster, tmp_path: Path) -> None:
    record_run(tmp_path, "earlier", cluster.options[0])
    cluster.query_as_superuser(
        0,
        "DROP TABLE curlew_starts; CREATE ROLE writer; CREATE ROLE reader;"
        " GRANT ALL ON ALL TABLES IN SCHEMA public TO writer;"
        " GRANT SELECT ON ALL TABLES IN SCHEMA public TO reader",
    )
    writer_url, reader_url = (
        f"postgresql://postgres@/curlew?host={cluster.get_data_directory(0)}"
        f"&port={cluster.ports[0]}&options=-c%20role%3D{role}"
        for role in ("writer", "reader")
    )
    for name, url in (("before", writer_url), ("owner", cluster.urls[0]), ("after", writer_url)):
        record_run(tmp_path, name, f"--results={url}")
        run_bench(tmp_path, "results", "repair", f"--results={reader_url}")
    run_query(cluster.urls[0], "DELETE FROM curlew_batches WHERE run_id = 'after'")
    assert_loss_is_reported(tmp_path, reader_url)


@pytest.mark.parametrize(("catalog", "column"), [("pg_class", "oid"), ("pg_attribute", "attrelid")])
def test_single_store_that_lost_a_catalog_page_is_not_empty(
    cluster: Cluster, tmp_path: Path, catalog: str, column: str
) -> None:
    record_run(tmp_path, "run", cluster.options[0])
    cluster.query_as_superuser(0, f"DELETE FROM {catalog} WHERE {column} = {BATCH_TABLE}::regclass")
    assert_loss_is_reported(tmp_path, cluster.urls[0])


@pytest.mark.parametrize("index", [BATCH_INDEX, "'curlew_run_stores_pkey'", "'curlew_starts_pkey'"])
def test_next_run_rebuilds_a_damaged_index(cluster: Cluster, tmp_path: Path, index: str) -> None:
    option = cluster.options[0]
    scores = [record_run(tmp_path, "first", option)]
    path = cluster.find_relation_file(0, index)
    cluster.kill_node(0)
    damage_page(path, "zeroed", 1)
    cluster.resume_nodes()

    scores.append(record_run(tmp_path, "second", option))
    assert [show_run(tmp_path, score["run_id"], option) for score in scores] == scores


def test_commits_after_a_damaged_log_record_are_restored(cluster: Cluster, tmp_path: Path) -> None:
    """PostgreSQL takes the damaged record for the end of its log, and reports no error."""
    cluster.kill_node(2)
    record_run(tmp_path, "first", *cluster.options)
    cluster.query_as_superuser(0, "CHECKPOINT")
    ((name, offset),) = cluster.query_as_superuser(
        0, "SELECT * FROM pg_walfile_name_offset(pg_current_wal_insert_lsn() + 1000)"
    )
    score = record_run(tmp_path, "second", *cluster.options)
    batches = set(run_query(cluster.urls[0], SELECT_BATCHES))
    cluster.kill_node(0)
    path = cluster.get_data_directory(0) / "pg_wal" / name
    contents = bytearray(path.read_bytes())
    # One byte alone can be the padding between two records.
    for index in range(int(offset), int(offset) + 8):
        contents[index] ^= 1
    path.write_bytes(contents)
    cluster.resume_nodes()
    assert set(run_query(cluster.urls[0], SELECT_BATCHES)) < batches

    assert show_run(tmp_path, *cluster.options) == score
    for url in cluster.urls:
        assert set(run_query(url, SELECT_BATCHES)) == batches


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE curlew_run_stores SET store_count = 67",
        "UPDATE curlew_batches SET sequence = 125 WHERE sequence = 61",
        "UPDATE curlew_batches SET run_id = 'sun' WHERE sequence = 61",
    ],
)
def test_repair_names_the_damaged_store_and_succeeds_once_it_is_replaced(
    tmp_path: Path, statement: str
) -> None:
    options = ("--results=a.db", "--results=b.db", "--results=later/c.db")
    score = record_run(tmp_path, "run", *options)
    (tmp_path / "later").mkdir()
    with contextlib.closing(sqlite3.connect(tmp_path / "a.db")) as database, database:
        database.execute(statement)
    assert show_run(tmp_path, "run", *options) == score

    result = run_program("curlew-bench", "results", "repair", *options, cwd=tmp_path)
    assert result.returncode == 1
    assert re.search(r"a\.db: curlew_run_stores is damaged|has it: a\.db\n", result.stderr)
    (tmp_path / "a.db").unlink()
    run_bench(tmp_path, "results", "repair", *options)
    assert show_run(tmp_path, *options) == score
