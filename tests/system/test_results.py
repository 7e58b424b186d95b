"""The results command, and the SQLite store when the bench is killed."""

import csv
import io
import json
import random
import socket
import time
from pathlib import Path

import pytest
from programs import SOURCE_DIRECTORY, build_command, run_program, start_program, wait_until
from recorded_runs import (
    BatchRow,
    parse_acknowledgements,
    read_sqlite_batches,
    record_run,
    run_bench,
    start_recording,
)


def test_lists_and_shows_runs_in_order_of_start(tmp_path: Path) -> None:
    scores = [record_run(tmp_path, run_id) for run_id in ("older", "newer")]
    assert json.loads(run_bench(tmp_path, "results", "list", "--json")) == scores
    assert json.loads(run_bench(tmp_path, "results", "show", "--json")) == scores[1]
    assert json.loads(run_bench(tmp_path, "results", "show", "older", "--json")) == scores[0]

    rows = [line.split() for line in run_bench(tmp_path, "results").splitlines()[1:]]
    assert [(row[0], row[-1]) for row in rows] == [("older", "passed"), ("newer", "passed")]
    comparison = run_bench(tmp_path, "results", "show", "--last", 2)
    assert ["Run", "older", "newer"] in [line.split() for line in comparison.splitlines()]


def test_exports_agree_with_the_score_and_keep_names_as_text(tmp_path: Path) -> None:
    text = '=1,"2"\n\'; --'
    score = record_run(tmp_path, "run", "--text", text)

    def export_content(content: str) -> io.StringIO:
        return io.StringIO(run_bench(tmp_path, "results", "export", "--content", content))

    series = list(csv.DictReader(export_content("series")))
    assert sum(int(row["probe_count"]) for row in series) == score["probe_count"]
    site_errors = [float(row[f"site.{text}a.max_error_us"] or 0) for row in series]
    assert max(site_errors) == score["sites"][0]["error_us"]["max"]

    hosts = list(csv.DictReader(export_content("hosts")))
    assert [row["site"] for row in hosts] == [f"'{text}a"] * 3 + ["b"]
    assert min(float(row["within_target"]) for row in hosts) == score["worst_host_within_target"]
    assert export_content("scenario").read() == f'{text}name = "example"\n'


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["results", "show", "other"], 'no run has the id "other"'),
        (["results", "--results", "absent.db"], "absent.db: cannot read the result store: No such"),
        (["results", "deliver", "curlew-results.db", "--results", "a/b.db"], "cannot create"),
        (["results", "--results", "run.log"], "run.log: file is not a database"),
        (["results", "deliver", "curlew-results.db", "--results", "run.log"], "not a database"),
        (["report", "--output", "curlew-results.db"], "would overwrite"),
    ],
)
def test_bad_input_changes_no_file(
    tmp_path: Path, arguments: list[str], expected_message: str
) -> None:
    record_run(tmp_path, "run")
    expected_files = {path: path.read_bytes() for path in tmp_path.iterdir()}
    assert expected_message in run_bench(tmp_path, *arguments, exit_code=2)
    assert {path: path.read_bytes() for path in tmp_path.iterdir()} == expected_files


def test_outbox_of_an_unreachable_store_outlives_the_bench(tmp_path: Path) -> None:
    outbox_path = tmp_path / "curlew-outbox-run-0.db"
    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        url = f"postgresql://user:private-word@127.0.0.1:{silent_server.getsockname()[1]}/runs"
        with start_recording(tmp_path, "run", "--results", url) as recording:
            recording.submit_batches(5)
            recording.wait_for_log_text("retrying in the background")
            wait_until(lambda: len(read_sqlite_batches(outbox_path)) == 6, "the outbox")
            recording.kill_bench()

    assert not any(b"private-word" in path.read_bytes() for path in tmp_path.iterdir())
    run_bench(tmp_path, "results", "deliver", outbox_path)
    assert len(read_sqlite_batches(tmp_path / "curlew-results.db")) == 6


def check_killed_runs(directory: Path, acknowledgements: set[BatchRow]) -> None:
    assert acknowledgements <= read_sqlite_batches(directory / "curlew-results.db")
    scores = json.loads(run_bench(directory, "results", "list", "--last", 1000, "--json"))
    assert {score["run_id"] for score in scores} >= {row[0] for row in acknowledgements}
    for score in scores:
        assert score["verdict"] != "passed"
        assert score["lost_batches"] == []
        assert "did not finish" in score["missing"][0]


def test_kills_during_creation_and_commits_lose_no_acknowledged_batch(tmp_path: Path) -> None:
    generator = random.Random(1)
    acknowledgements = set()
    for index in range(80):
        with start_recording(tmp_path, f"run{index}") as recording:
            recording.submit_batches(1000)
            if index < 40:  # These delays sweep over the creation of the file and its tables.
                time.sleep(index * 0.0005)
            else:
                wait_until(recording.get_acknowledgements, "the first acknowledgement")
                time.sleep(generator.uniform(0, 0.03))
            recording.kill_bench()
            acknowledgements |= recording.get_acknowledgements()
    check_killed_runs(tmp_path, acknowledgements)


def test_killed_simulation_is_incomplete(tmp_path: Path) -> None:
    generator = random.Random(2)
    log_path = tmp_path / "bench.log"
    acknowledgements = set()
    arguments = ["simulate", SOURCE_DIRECTORY / "scenarios" / "storm.toml"]
    for _ in range(3):
        with (
            log_path.open("w") as log,
            start_program("curlew-bench", *arguments, cwd=tmp_path, stderr=log),
        ):
            wait_until(lambda: parse_acknowledgements(log_path.read_text()), "an acknowledgement")
            time.sleep(generator.uniform(0, 0.3))
        acknowledgements |= parse_acknowledgements(log_path.read_text())
    check_killed_runs(tmp_path, acknowledgements)


def test_failed_report_keeps_the_previous_file(tmp_path: Path) -> None:
    record_run(tmp_path, "run")
    output_directory = tmp_path / "reports"
    output_directory.mkdir()
    report_path, link_path = output_directory / "report.html", tmp_path / "link.html"
    previous_report = "<!doctype html><title>Curlew bench report</title>previous"
    report_path.write_text(previous_report)
    report_path.chmod(0o640)
    link_path.symlink_to(report_path)
    command = build_command("curlew-bench", "report", "--output", link_path)

    script = 'trap "" XFSZ; ulimit -f 100; exec "$@"'
    result = run_program("/bin/bash", "-c", script, "bash", *command, cwd=tmp_path)
    assert result.returncode == 1
    assert "report.html: File too large" in result.stderr
    assert report_path.read_text() == previous_report
    assert list(output_directory.iterdir()) == [report_path]

    run_program(*command, cwd=tmp_path).check_returncode()
    assert report_path.read_text().rstrip().endswith("</html>")
    assert report_path.stat().st_mode & 0o777 == 0o640


@pytest.mark.parametrize("name", ["notes.html", "curlew-results.db-wal"])
def test_report_replaces_only_an_earlier_report(tmp_path: Path, name: str) -> None:
    record_run(tmp_path, "run")
    (tmp_path / "notes.html").write_text("<!doctype html><title>Notes</title>")
    result = run_program("curlew-bench", "report", "--output", name, cwd=tmp_path)
    assert (result.returncode, "would overwrite" in result.stderr) == (2, True)
