"""Readers and daemons in time namespaces, and with a private boot identifier."""

import csv
import json
import os
import shlex
import signal
import subprocess
import sys
import time
import uuid
from pathlib import Path

import pytest
from checked_readers import start_checked_readers
from curlew_daemon import Host, start_local_servers
from namespaces import requires_mount_namespace, wrap_in_mounts
from programs import SOURCE_DIRECTORY, build_command, run_program, start_program, wait_until

# The field `first_sequence` of docs/reference/clock-page.md.
FIRST_SEQUENCE_BYTES = slice(40, 48)

READ_IN_NEW_NAMESPACE = """
import ctypes, os, pathlib, sys, time, curlew
CLONE_NEWTIME = 0x80
libc = ctypes.CDLL(None)
runtime_directory, method, offset = sys.argv[1:]
clock = curlew.Clock(runtime_directory)
assert clock.now()
assert libc.unshare(CLONE_NEWTIME) == 0
pathlib.Path("/proc/self/timens_offsets").write_text(f"monotonic {offset}")
if method.startswith("setns"):
    assert libc.setns(os.open("/proc/self/ns/time_for_children", os.O_RDONLY), 0) == 0
elif getattr(libc, method)() != 0:
    sys.exit(os.wait()[1] != 0)
if method == "setns_without_proc":
    os.chroot(runtime_directory)
    assert clock.now() is None
else:
    before_ns, stamp, after_ns = time.time_ns(), clock.now(), time.time_ns()
    assert stamp.earliest_ns <= after_ns and before_ns <= stamp.latest_ns
"""

READ_AFTER_MAIN_THREAD_EXIT = """
import ctypes, os, sys, threading, time, curlew
def read_time():
    while os.path.exists("/proc/self/ns/time"):
        time.sleep(0.001)
    clock = curlew.Clock(sys.argv[1])
    print(time.time_ns(), *(clock.now() or ()), time.time_ns(), flush=True)
    os._exit(0)
threading.Thread(target=read_time).start()
ctypes.CDLL(None).pthread_exit(None)
"""

requires_time_namespace = pytest.mark.skipif(
    run_program("/usr/bin/unshare", "--time", "--monotonic=1", "true").returncode != 0,
    reason="this user may not create a time namespace with an offset",
)


def make_time_prefix(offset_s: int) -> list[str]:
    return ["/usr/bin/unshare", "--time", "--fork", f"--monotonic={offset_s}", "--boottime=77"]


def make_boot_prefix(directory: Path) -> list[str]:
    path = directory / str(uuid.uuid4())
    path.write_text(f"{path.name}\n")
    return wrap_in_mounts({path: Path("/proc/sys/kernel/random/boot_id")}, [])


def check_reader(host: Host, prefix: list[str]) -> None:
    with start_checked_readers(host.runtime_directory, 1, prefix=prefix) as readers:
        readers.wait_for_answers()


@requires_time_namespace
@pytest.mark.parametrize(
    ("counter", "daemon_offset_s"), [("auto", 7), ("monotonic_raw", 0), ("monotonic_raw", -8)]
)
def test_time_namespaces_share_the_time_and_the_status(
    tmp_path: Path, counter: str, daemon_offset_s: int
) -> None:
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses, f'counter = "{counter}"')
        command = build_command("curlewd", "--config", host.config_path)
        query = build_command(
            "curlewctl", "status", "--json", "--runtime-dir", host.runtime_directory
        )
        start_ns = time.monotonic_ns()
        with start_program(*make_time_prefix(daemon_offset_s), *command):
            for offset_s in (0, 10, -6):
                check_reader(host, make_time_prefix(offset_s))
                status = json.loads(run_program(*make_time_prefix(offset_s), *query).stdout)
                assert status["state"] == "serving"
                assert 0 < status["status_age_ns"] < time.monotonic_ns() - start_ns


@requires_time_namespace
@pytest.mark.parametrize("offsets_s", [(0, 777), (777, 0)])
def test_restart_in_another_time_namespace_continues_the_page(
    tmp_path: Path, offsets_s: tuple[int, int]
) -> None:
    def read_answer() -> dict[str, int]:
        answer = host.query_json("now")
        return answer if answer["time_ns"] else {}

    answers, first_sequences = [], []
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses, 'counter = "monotonic_raw"')
        command = build_command("curlewd", "--config", host.config_path)
        for offset_s in offsets_s:
            with start_program(*make_time_prefix(offset_s), *command) as parent:
                host.wait_for_quorum()
                host.wait_for_rate()
                answers.append(wait_until(read_answer, "an answer"))
                # unshare blocks the signal, and waits for the daemon.
                os.killpg(parent.pid, signal.SIGTERM)
                assert parent.wait(timeout=60) == 0
            page = (host.runtime_directory / "clock").read_bytes()
            first_sequences.append(page[FIRST_SEQUENCE_BYTES])
    assert first_sequences[0] == first_sequences[1]
    text = "counter\n" + "".join(f"{answer['counter']}\n" for answer in answers)
    result = run_program(
        "curlewctl", "restamp", "--state-dir", host.state_directory, "-", input=text
    )
    assert [row["time_ns"] for row in csv.DictReader(result.stdout.splitlines())] == [
        str(answer["time_ns"]) for answer in answers
    ]


@requires_time_namespace
def test_open_clock_stays_right_after_entering_a_time_namespace(tmp_path: Path) -> None:
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses, 'counter = "monotonic_raw"')
        with host.start_daemon():
            host.wait_for_rate()
            # _Fork() runs no pthread_atfork() handler.
            for method in ("fork", "_Fork", "setns", "setns_without_proc"):
                for offset in ("0 5000000", "-1 995000000"):
                    result = run_program(
                        *(sys.executable, "-c", READ_IN_NEW_NAMESPACE),
                        *(host.runtime_directory, method, offset),
                        cwd=SOURCE_DIRECTORY / "python",
                    )
                    assert result.returncode == 0, (method, offset, result.stderr)


@requires_time_namespace
def test_reader_in_a_time_namespace_is_right_after_its_main_thread_exits(tmp_path: Path) -> None:
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses, 'counter = "monotonic_raw"')
        with host.start_daemon():
            host.wait_for_rate()
            result = run_program(
                *make_time_prefix(1),
                *(sys.executable, "-c", READ_AFTER_MAIN_THREAD_EXIT, host.runtime_directory),
                cwd=SOURCE_DIRECTORY / "python",
            )
    before_ns, _, earliest_ns, latest_ns, after_ns = map(int, result.stdout.split())
    assert earliest_ns <= after_ns
    assert before_ns <= latest_ns


@requires_mount_namespace
def test_mounted_page_file_has_no_answer_after_its_deletion(tmp_path: Path) -> None:
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses)
        with host.start_daemon():
            host.wait_for_rate()
    page_path, mount_path = host.runtime_directory / "clock", tmp_path / "clock"
    mount_path.touch()
    query = shlex.join(build_command("curlewctl", "now", "--runtime-dir", tmp_path))
    script = f"{query} && rm {shlex.quote(str(page_path))} && {query}"
    result = run_program(*wrap_in_mounts({page_path: mount_path}, ["sh", "-c", script]))
    assert result.stdout.endswith("\nunsynchronized\n")


@requires_mount_namespace
def test_reader_with_a_private_boot_id_gets_time_but_refuses_an_earlier_boot(
    tmp_path: Path,
) -> None:
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses)
        command = build_command("curlewd", "--config", host.config_path)
        query = build_command("curlewctl", "now", "--runtime-dir", host.runtime_directory)
        daemon_prefix = make_boot_prefix(tmp_path)
        with start_program(*daemon_prefix, *command):
            host.wait_for_rate()
            check_reader(host, [])
            check_reader(host, make_boot_prefix(tmp_path))
        assert run_program(*query).stdout == "unsynchronized\n"
        assert run_program(*daemon_prefix, *query).returncode == 0


@requires_mount_namespace
def test_reader_without_proc_sys_gets_time(tmp_path: Path) -> None:
    def run_with_proc_subset(*command: str) -> subprocess.CompletedProcess[str]:
        script = 'mount -t proc -o subset=pid proc /proc && exec "$@"'
        unshare = ("/usr/bin/unshare", "--mount", "--pid", "--fork")
        return run_program(*unshare, "sh", "-c", script, "sh", *command)

    if (probe := run_with_proc_subset("test", "!", "-e", "/proc/sys")).returncode != 0:
        pytest.skip(f"/proc cannot be mounted with subset=pid: {probe.stderr}")
    with start_local_servers(1) as addresses:
        host = Host(tmp_path, addresses)
        with host.start_daemon():
            host.wait_for_sync()
            command = build_command("curlewctl", "--runtime-dir", host.runtime_directory, "now")
            wait_until(lambda: run_with_proc_subset(*command).returncode == 0, "the reader's time")
