"""The merge of pipes, which it first copies to TMPDIR."""

import os
import shlex
import subprocess
import sys
from pathlib import Path

import pytest
from history_files import EPOCH_NS, SECOND_NS, Block, write_history
from namespaces import requires_mount_namespace
from programs import build_command, run_program
from record_stamp_files import encode_stamps
from test_stamp_writer import run_script


def merge_pipes(*paths: Path) -> "subprocess.CompletedProcess[str]":
    command = shlex.join(map(str, build_command("curlewctl", "merge")))
    pipes = "".join(f" <(cat {shlex.quote(str(path))})" for path in paths)
    return run_program("/bin/bash", "-c", command + pipes)


def merge_from_producer(
    script: str, pipe_count: int, *arguments: str, **options: float
) -> "subprocess.CompletedProcess[str]":
    """Runs `script` with `arguments`, followed by the descriptors of the merge's input pipes."""
    read_ends, write_ends = zip(*(os.pipe() for _ in range(pipe_count)), strict=True)
    command = [sys.executable, "-c", script, *arguments, *map(str, write_ends)]
    with subprocess.Popen(command, pass_fds=write_ends):
        for descriptor in write_ends:
            os.close(descriptor)
        try:
            paths = [f"/dev/fd/{descriptor}" for descriptor in read_ends]
            return run_program("curlewctl", "merge", *paths, pass_fds=read_ends, **options)
        finally:
            for descriptor in read_ends:
                os.close(descriptor)


def test_reports_a_copy_that_starts_with_unsynchronized_events(tmp_path: Path) -> None:
    script = """
writer = curlew.StampWriter("feed")
for event_id in range(50):
    writer.append_stamp(None, event_id)
append_event(50)
"""
    run_script(tmp_path, script)
    result = merge_pipes(tmp_path / "feed", tmp_path / "feed")
    assert result.returncode == 2
    assert "the file is a copy of the input" in result.stderr


@pytest.mark.parametrize(
    ("indices", "expected_error"),
    [
        ([0, 1, 2], None),
        ([0, 2], "1 rotated file(s) between"),
        ([1, 2], "1 rotated file(s) before"),
        ([0, 1], "the writer was still running"),
    ],
)
def test_reports_exactly_the_missing_files_of_a_series(
    tmp_path: Path, indices: list[int], expected_error: str | None
) -> None:
    script = """
writer = curlew.StampWriter("feed", max_file_size=168)
for event_id in range(3):
    append_event(event_id)
"""
    run_script(tmp_path, script)
    result = merge_pipes(*(tmp_path / f"feed.{index:08}" for index in indices))
    errors = [line for line in result.stderr.splitlines() if line.startswith("error")]
    assert (result.returncode, len(errors)) == ((2, 1) if expected_error else (0, 0))
    assert all(expected_error in error for error in errors)


def test_reports_an_unfinished_copy_that_starts_with_unsynchronized_events(tmp_path: Path) -> None:
    script = """
writer = curlew.StampWriter("feed")
for event_id in range(50):
    writer.append_stamp(None, event_id)
append_event(50)
"""
    run_script(tmp_path, script)
    (tmp_path / "copy").write_bytes((tmp_path / "feed").read_bytes()[:-24])
    result = merge_pipes(tmp_path / "feed", tmp_path / "copy")
    assert (result.returncode, result.stdout) == (2, "")
    assert "copy of the input" in result.stderr


def test_refuses_a_piped_copy_without_any_time_before_the_output(tmp_path: Path) -> None:
    script = """
writer = curlew.StampWriter("feed")
for event_id in range(50):
    writer.append_stamp(None, event_id)
"""
    run_script(tmp_path, script)
    result = merge_pipes(tmp_path / "feed", tmp_path / "feed")
    assert (result.returncode, result.stdout) == (2, "")


@pytest.mark.parametrize(
    ("unsynchronized_count", "copied_count"), [(0, 5), (0, 42), (50, 5), (50, 50), (50, 60_000)]
)
def test_refuses_a_piped_copy_of_a_continued_file_before_the_output(
    tmp_path: Path, unsynchronized_count: int, copied_count: int
) -> None:
    """A forked child of release 0.5.0 could continue a finished file."""
    times_ns = [*[None] * unsynchronized_count, *range(1, 70_000)]
    (tmp_path / "other").write_bytes(encode_stamps(times_ns, writer_id=5))
    (tmp_path / "feed").write_bytes(encode_stamps(times_ns, writer_id=9))
    (tmp_path / "copy").write_bytes(encode_stamps(times_ns[:copied_count], writer_id=9))
    result = merge_pipes(tmp_path / "feed", tmp_path / "other", tmp_path / "copy")
    assert (result.returncode, len(result.stdout)) == (2, 0)
    assert "copy of the input" in result.stderr


def test_merges_pipes_of_different_writers_with_equal_events(tmp_path: Path) -> None:
    script = """
for name, event_count in {"a": 60_000, "b": 60_000, "c": 200_000}.items():
    writer = curlew.StampWriter(name)
    for event_id in range(event_count):
        writer.append_stamp(None, event_id)
    writer.close()
"""
    run_script(tmp_path, script)
    result = merge_pipes(*(tmp_path / name for name in "abc"))
    assert (result.returncode, result.stdout.count("\n")) == (0, 1 + 320_000)
    assert "copy" not in result.stderr


@pytest.mark.parametrize("unsynchronized_count", [100, 200_000])
@pytest.mark.parametrize("is_piped", [False, True])
@pytest.mark.parametrize("is_copy", [False, True])
def test_compares_csv_files_past_their_unsynchronized_rows(
    tmp_path: Path, unsynchronized_count: int, is_piped: bool, is_copy: bool
) -> None:
    prefix = "time_ns,earliest_ns,latest_ns,order\n" + "".join(
        f",,,order-{index}\n" for index in range(unsynchronized_count)
    )
    paths = [tmp_path / "a", tmp_path / "b"]
    for path, time_ns in zip(paths, (5, 5 if is_copy else 6), strict=True):
        path.write_text(prefix + f"{time_ns},0,9,order-last\n" * 10_000)
    result = merge_pipes(*paths) if is_piped else run_program("curlewctl", "merge", *paths)
    assert ("copy of the input" in result.stderr) == is_copy
    expected = (2, 0) if is_copy else (0, 2 * (unsynchronized_count + 10_000))
    assert (result.returncode, result.stdout.count("order-")) == expected


@pytest.mark.parametrize("options", [[], ["-o", "all.csv"]])
def test_keeps_the_output_if_a_pipe_cannot_be_stored(tmp_path: Path, options: list[str]) -> None:
    prefix = "time_ns,earliest_ns,latest_ns\n" + ",,\n" * 500_000
    for name, row in {"a": "5,5,5\n", "b": "6,6,6\n"}.items():
        (tmp_path / name).write_text(prefix + row)
    run_program("curlewctl", "merge", "-o", "all.csv", "a", cwd=tmp_path).check_returncode()
    original = (tmp_path / "all.csv").read_bytes()
    environment = {**os.environ, "TMPDIR": str(tmp_path / "absent")}
    result = run_program(
        "curlewctl",
        "merge",
        *options,
        "b",
        "-",
        input=prefix + "5,5,5\n",
        env=environment,
        cwd=tmp_path,
    )
    assert (result.returncode, len(result.stdout)) == (1, 0)
    assert "cannot create the temporary file" in result.stderr
    assert (tmp_path / "all.csv").read_bytes() == original


@pytest.mark.parametrize("third_prefix", ["", "other-"])
def test_compares_pipes_that_one_process_feeds(third_prefix: str) -> None:
    script = """
import os, sys
descriptors = list(map(int, sys.argv[2:]))
for descriptor in descriptors:
    os.write(descriptor, b"time_ns,earliest_ns,latest_ns,order\\n")
for index in range(20_000):
    for descriptor, prefix in zip(descriptors, ("", "", sys.argv[1])):
        os.write(descriptor, f",,,{prefix}{index}\\n".encode())
for descriptor in descriptors:
    os.write(descriptor, f"{descriptor},0,1000000,last\\n".encode())
"""
    result = merge_from_producer(script, 3, third_prefix)
    assert (result.returncode, result.stdout.count("\n")) == (0, 1 + 3 * 20_001)


def test_reports_events_that_are_refused_after_the_header_was_piped(tmp_path: Path) -> None:
    script = """
import contextlib, pathlib
writer = curlew.StampWriter("feed", buffer_event_count=16, refuses_when_full=True)
append_event(0)
writer.flush()
prefix = pathlib.Path("feed").read_bytes()
with contextlib.suppress(OSError):
    while True:
        append_event(1)
with contextlib.suppress(OSError):
    writer.close()
pathlib.Path("piped").write_bytes(prefix + pathlib.Path("feed").read_bytes()[len(prefix):])
"""
    run_script(tmp_path, script)
    if "refused" not in merge_pipes(tmp_path / "feed").stderr:
        pytest.fail("the finished file records no refused event")
    assert "refused" in merge_pipes(tmp_path / "piped").stderr


def test_merges_pipes_that_one_process_feeds_at_different_rates() -> None:
    script = """
import os, sys
first, second = map(int, sys.argv[1:])
for descriptor in (first, second):
    os.write(descriptor, b"time_ns,earliest_ns,latest_ns\\n")
for time_ns in range(100):
    os.write(first, b"%d,0,100\\n" % time_ns)
    os.write(second, b"%d,0,101\\n" % time_ns * 1000)
"""
    result = merge_from_producer(script, 2, timeout=5)
    assert (result.returncode, result.stdout.count("\n")) == (0, 1 + 100 * 1001)


def run_with_large_inputs(
    directory: Path, script: str, tmpdir_size: str | None = None
) -> "subprocess.CompletedProcess[str]":
    """`script` can call `merge`. The files `a` and `b` have the even and odd times of 400,000."""
    for start_ns, name in enumerate("ab"):
        rows = (f"{time_ns},{time_ns},{time_ns}\n" for time_ns in range(start_ns, 400_000, 2))
        (directory / name).write_text("time_ns,earliest_ns,latest_ns\n" + "".join(rows))
    command = shlex.join(map(str, build_command("curlewctl", "merge")))
    script = f'merge() {{ timeout 240 {command} "$@"; }}; mkfifo first second; {script}'
    shell = ["/bin/bash", "-c"]
    if tmpdir_size:
        shell = ["/usr/bin/unshare", "--mount", *shell]
        mount = f"mkdir tmp && mount -t tmpfs -o size={tmpdir_size} none tmp"
        script = f"{mount} || exit; export TMPDIR=tmp; {script}"
    return run_program(*shell, script, cwd=directory, timeout=300)


@pytest.mark.parametrize(
    "script",
    [
        "{ cat a > first; cat b > second; } >&- 2>&- & merge first second",
        "{ gzip < b > second; cat a > first; } >&- 2>&- & merge first second",
        "{ head -c 2M a; cat b >&3; tail -c +2097153 a; } > first 3> second & merge first second",
        "merge <(cat a) <(sleep 3; cat b)",
        "{ head -c 99 a; cat b >&3; tail -c +100 a; } 3> second | cat > first & merge first second",
    ],
)
def test_merges_every_row_after_a_pipe_stalls(tmp_path: Path, script: str) -> None:
    result = run_with_large_inputs(tmp_path, script)
    result.check_returncode()
    times_ns = [int(row.partition(",")[0]) for row in result.stdout.splitlines()[1:]]
    assert times_ns == list(range(400_000))


def test_stops_if_a_pipe_that_blocks_the_producer_cannot_be_stored(tmp_path: Path) -> None:
    script = "{ head -c 100 a; cat b >&3; } > first 3> second & TMPDIR=absent merge first second"
    result = run_with_large_inputs(tmp_path, script)
    assert (result.returncode, len(result.stdout)) == (1, 0)
    assert "cannot create the temporary file" in result.stderr


def test_restamp_does_not_store_its_pipe(tmp_path: Path) -> None:
    write_history(tmp_path, Block(0, 10))
    text = "system_time_ns\n" + "\n" * 4_000_000 + f"{EPOCH_NS + SECOND_NS}\n"
    environment = {**os.environ, "TMPDIR": str(tmp_path / "absent")}
    arguments = ["restamp", "--state-dir", tmp_path, "--max-slew-ppm=1", "-"]
    result = run_program("curlewctl", *arguments, input=text, env=environment)
    assert (result.returncode, result.stdout.count("\n")) == (0, 2)


def test_stores_many_pipes_with_few_descriptors(tmp_path: Path) -> None:
    (tmp_path / "rows").write_text(f"99,99,99,{'x' * 2000}\n" * 700)
    script = """
        write_rows() { echo time_ns,earliest_ns,latest_ns,note; echo $1,$1,$1,x; cat rows; }
        mkfifo pipe{0..39}
        for index in {39..0}; do write_rows $index > pipe$index; done 2>&- >&- &
        trap "kill $! 2>&-" EXIT
        ulimit -n 64
        merge -o all.csv pipe{0..39} && wc -l < all.csv
    """
    result = run_with_large_inputs(tmp_path, script)
    assert (result.returncode, result.stdout) == (0, f"{1 + 40 * 701}\n"), result.stderr


def test_stops_if_a_producer_behind_a_filter_is_blocked(tmp_path: Path) -> None:
    producer = "{ head -c 100 a; cat b >&3; } 3> second | cat > first"
    result = run_with_large_inputs(tmp_path, f"{producer} & TMPDIR=absent merge first second")
    assert "cannot create the temporary file" in result.stderr


@pytest.mark.parametrize("prefix", ["", r"\x1f\x8b"])
def test_defective_pipe_does_not_end_a_shared_producer(tmp_path: Path, prefix: str) -> None:
    producer = f"printf '{prefix}'; head -c 100 b >&3; head -c 3M /dev/zero && tail -c +101 b >&3"
    script = f"{{ {producer}; }} > first 3> second & merge first second"
    result = run_with_large_inputs(tmp_path, script)
    assert (result.returncode, result.stdout.count("\n")) == (2, 200_001), result.stderr


def merge_with_file_size_limit(
    directory: Path, limit_kib: int
) -> "subprocess.CompletedProcess[str]":
    """Merges four pipes of 1.5 MB, which have a common prefix."""
    (directory / "prefix").write_text("time_ns,earliest_ns,latest_ns\n" + ",,\n" * 500_000)
    pipes = " ".join(f"<(cat prefix; echo {time_ns},0,9)" for time_ns in range(4))
    return run_with_large_inputs(directory, f"ulimit -c 0 -f {limit_kib}; merge {pipes} >/dev/null")


def test_reports_a_temporary_file_above_the_file_size_limit(tmp_path: Path) -> None:
    result = merge_with_file_size_limit(tmp_path, 512)
    assert result.returncode == 1
    assert "cannot write the temporary file" in result.stderr


def test_merges_pipes_that_are_each_below_the_file_size_limit(tmp_path: Path) -> None:
    merge_with_file_size_limit(tmp_path, 65536).check_returncode()
    result = merge_with_file_size_limit(tmp_path, 2048)
    assert result.returncode == 0, result.stderr


@requires_mount_namespace
@pytest.mark.parametrize(("tmpdir_size", "expected"), [("9m", (0, 400_001)), ("2m", (1, 0))])
def test_pipes_need_their_size_in_tmpdir(
    tmp_path: Path, tmpdir_size: str, expected: tuple[int, int]
) -> None:
    result = run_with_large_inputs(tmp_path, "merge <(cat a) <(sleep 1; cat b)", tmpdir_size)
    assert (result.returncode, result.stdout.count("\n")) == expected, result.stderr
    assert ("a pipe is first copied to TMPDIR" in result.stderr) == (result.returncode == 1)


@pytest.mark.parametrize("filter_command", ["cat", "gzip"])
def test_pipe_with_a_defective_record_stops_no_other_pipe(
    tmp_path: Path, filter_command: str
) -> None:
    run_script(tmp_path, "writer.close()")
    producer = "{ head -c -24 stamps; head -c 8M /dev/zero; }"
    producer += f" | {filter_command} > first && cat b > second"
    result = run_with_large_inputs(tmp_path, f"{{ {producer}; }} &>/dev/null & merge first second")
    assert (result.returncode, result.stdout.count(",second")) == (2, 200_000), result.stderr
    assert "error: first: " in result.stderr
