"""Only the process that created a stamp writer touches its files."""

import random
import sys
from pathlib import Path

import pytest
from programs import SOURCE_DIRECTORY, run_program
from test_stamp_writer import merge_event_ids, run_script

CHILD_ENDINGS = [
    "sys.exit()",
    "os._exit(0)",
    "ctypes.CDLL(None).exit(0)",
    "os.kill(os.getpid(), 9)",
]
CALLS = [
    "append_event(999)",
    "writer.append_event(clock, 999)",
    "writer.append_event(clock, 999, 1)",
    "writer.set_watermark_delay(1)",
    "writer.flush()",
]
EXPECT_REFUSAL = """
clock = curlew.Clock(".")
def expect_refusal(call):
    try:
        call()
        print("the call succeeded", file=sys.stderr)
    except OSError as error:
        assert error.errno == errno.EBUSY and "create a new one after fork()" in error.strerror
"""


@pytest.mark.parametrize("option", ["", "max_file_size=168", "max_file_age_ns=10**7"])
def test_random_children_get_errors_and_leave_the_files_alone(tmp_path: Path, option: str) -> None:
    generator = random.Random(option)
    lines = [f"writer = curlew.StampWriter('feed', {option})"]
    for event_id in range(30):
        calls = generator.sample(CALLS, generator.randrange(3))
        calls += ["writer.close()"] * generator.randrange(2)
        lines += [f"append_event({event_id})", "if os.fork() == 0:"]
        lines += ["    os.fork()"] * generator.randrange(2)
        lines += [f"    time.sleep({generator.random() / 10})"]
        lines += [f"    expect_refusal(lambda: {call})" for call in calls]
        lines += [f"    {generator.choice(CHILD_ENDINGS)}"]
    run_script(tmp_path, EXPECT_REFUSAL + "\n".join(lines))
    assert merge_event_ids(*tmp_path.glob("feed*")) == (list(range(30)), True)


@pytest.mark.parametrize("ending", ["sys.exit()", "os._exit(0)"])
def test_daemon_keeps_the_events_of_its_parent_and_continues_with_a_new_writer(
    tmp_path: Path, ending: str
) -> None:
    script = f"""
import pathlib, select
writer = curlew.StampWriter("feed", max_file_size=10**6)
append_event(1)
parent_descriptor = os.pidfd_open(os.getpid())
if os.fork():
    {ending}
select.select([parent_descriptor], [], [])
(path,) = pathlib.Path().glob("feed*")
contents = path.read_bytes()
expect_refusal(writer.close)
with curlew.StampWriter("feed", max_file_size=10**6) as writer:
    append_event(2)
assert path.read_bytes() == contents
"""
    run_script(tmp_path, EXPECT_REFUSAL + script)
    assert merge_event_ids(*tmp_path.glob("feed*")) == ([1, 2], ending == "sys.exit()")


def test_exit_of_a_child_writes_the_events_of_its_own_writer(tmp_path: Path) -> None:
    script = """
if os.fork() == 0:
    writer = curlew.StampWriter("child")
    append_event(2)
    ctypes.CDLL(None).exit(0)
os.wait()
"""
    run_script(tmp_path, script)
    assert merge_event_ids(tmp_path / "stamps", tmp_path / "child")[0] == [1, 2]


@pytest.mark.parametrize("start_method", ["fork", "spawn", "forkserver"])
def test_pool_workers_write_their_own_files(tmp_path: Path, start_method: str) -> None:
    script = f"""
import multiprocessing, sys
sys.path.insert(0, {str(SOURCE_DIRECTORY / "python")!r})
import curlew
def write_event(event_id):
    with curlew.StampWriter("feed", max_file_size=10**6) as writer:
        writer.append_stamp(curlew.Stamp(event_id, 0, 1000), event_id)
if __name__ == "__main__":
    with multiprocessing.get_context({start_method!r}).Pool(3) as pool:
        pool.map(write_event, range(12))
"""
    (tmp_path / "main.py").write_text(script)
    result = run_program(sys.executable, "-B", "main.py", cwd=tmp_path)
    assert (result.returncode, result.stderr) == (0, "")
    assert merge_event_ids(*tmp_path.glob("feed.*")) == (list(range(12)), True)
