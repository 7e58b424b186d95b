"""Events that a multiprocessing worker appends after its target has returned."""

import sys
from pathlib import Path

import pytest
from programs import SOURCE_DIRECTORY, run_program
from test_stamp_writer import merge_event_ids, run_script


def test_worker_flushes_after_an_import_during_its_shutdown(tmp_path: Path) -> None:
    script = f"""
import multiprocessing, sys, threading
sys.path.insert(0, {str(SOURCE_DIRECTORY / "python")!r})
def append_events():
    global writer
    threading.main_thread().join()
    import curlew
    writer = curlew.StampWriter("stamps")
    for event_id in range(100):
        writer.append_stamp(None, event_id)
def start_thread():
    threading.Thread(target=append_events).start()
worker = multiprocessing.get_context("fork").Process(target=start_thread)
worker.start()
worker.join()
"""
    result = run_program(sys.executable, "-Bc", script, cwd=tmp_path, timeout=60)
    assert (result.returncode, result.stderr) == (0, "")
    assert merge_event_ids(tmp_path / "stamps")[0] == list(range(100))


@pytest.mark.parametrize("is_inherited", [True, False])
def test_worker_flushes_after_its_exit_handlers(tmp_path: Path, is_inherited: bool) -> None:
    # The child makes the atexit calls of a Python 3.14 worker, so that any version tests them.
    script = f"""
import atexit
writer = curlew.StampWriter("feed") if {is_inherited} else None
def append_events():
    global writer
    writer = writer or curlew.StampWriter("feed")
    for event_id in range(100):
        append_event(event_id)
if os.fork() == 0:
    atexit._clear()
    atexit.register(append_events)
    atexit._run_exitfuncs()
    os._exit(0)
os.wait()
"""
    run_script(tmp_path, script)
    assert merge_event_ids(tmp_path / "feed")[0] == list(range(100))
