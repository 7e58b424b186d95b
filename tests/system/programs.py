"""Locates, runs and waits for the built programs."""

import contextlib
import ctypes
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("CURLEW_BUILD_DIRECTORY", SOURCE_DIRECTORY / "build"))
PROGRAM_DIRECTORY = BUILD_DIRECTORY.resolve() / "bin"

# No test or benchmark fills or reads the user's cache. --snapshot-dir still applies.
os.environ["CURLEW_NO_SNAPSHOTS"] = "1"

Process = subprocess.Popen[str]
Value = TypeVar("Value")


def build_command(program: str | Path, *arguments: object) -> list[str]:
    """Returns the argument vector. A relative `program` is one of the built programs."""
    return [str(PROGRAM_DIRECTORY / program), *map(str, arguments)]


def run_program(
    program: str | Path, *arguments: object, timeout: float = 600, **options: Any
) -> subprocess.CompletedProcess[str]:
    """Runs `program` to its end and captures its output. The caller checks the exit code."""
    command = build_command(program, *arguments)
    return subprocess.run(
        command, capture_output=True, text=True, timeout=timeout, check=False, **options
    )


class Measurement(NamedTuple):
    wall_seconds: float
    cpu_seconds: float
    memory_mib: float


def measure_command(command: list[str], **options: Any) -> Measurement:
    """Runs `command`, which must succeed, and discards its standard error."""
    start_time = time.monotonic()
    with subprocess.Popen(command, stderr=subprocess.DEVNULL, **options) as process:
        _, wait_status, usage = os.wait4(process.pid, 0)
    if wait_status != 0:
        raise subprocess.CalledProcessError(os.waitstatus_to_exitcode(wait_status), command[:5])
    return Measurement(
        time.monotonic() - start_time, usage.ru_utime + usage.ru_stime, usage.ru_maxrss / 1024
    )


def start_process(
    command: Sequence[object], death_signal: str | None = "KILL", **options: Any
) -> Process:
    """Starts `command` in a new session. It gets `death_signal` when the calling thread ends."""
    prefix = ["setpriv", "--pdeathsig", death_signal] if death_signal else []
    arguments = [*prefix, *map(str, command)]
    return subprocess.Popen(arguments, text=True, start_new_session=True, **options)


def stop_process(process: Process, signal_number: int = signal.SIGKILL) -> None:
    process.send_signal(signal_number)
    process.wait()


def read_output(command: Sequence[object], check: bool = True) -> str:
    """Returns the standard output of `command`. With `check`, its exit code must be 0."""
    process = start_process(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    output, errors = process.communicate(timeout=300)
    if check and process.returncode != 0:
        raise RuntimeError(f"{command[0]} exited with code {process.returncode}: {errors}")
    return output


def send_signal(process_ids: Iterable[int], signal_number: int) -> None:
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal_number)


@contextlib.contextmanager
def pause_processes(process_ids: Collection[int]) -> Iterator[None]:
    send_signal(process_ids, signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(process_ids, signal.SIGCONT)


@contextlib.contextmanager
def start_program(program: str | Path, *arguments: object, **options: Any) -> Iterator[Process]:
    """Runs `program` in its own process group, and kills the group when the context exits."""
    command = build_command(program, *arguments)
    with start_process(command, death_signal=None, **options) as process:
        try:
            yield process
        finally:
            # After the program was reaped, a process with its ID is an unrelated one.
            if process.returncode is None or not Path(f"/proc/{process.pid}").exists():
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)


def wait_until(get_value: Callable[[], Value], description: str, timeout: float = 60) -> Value:
    """Polls `get_value` and returns its first truthy result."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout of {timeout} s expired waiting for {description}")
        time.sleep(0.05)
    return value


def find_free_port(socket_type: int = socket.SOCK_DGRAM) -> int:
    """Returns an unbound loopback port, below those that the kernel assigns to other sockets."""
    for port in random.SystemRandom().sample(range(10_000, 32_768), 100):
        with socket.socket(socket.AF_INET, socket_type) as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port))
            return port
    raise OSError("100 random loopback ports are all in use")


def read_cpu_seconds(process_id: int) -> float:
    """Returns the CPU time of a process, its exited threads included."""
    clock_id = ctypes.c_int()
    if ctypes.CDLL(None).clock_getcpuclockid(process_id, ctypes.byref(clock_id)) != 0:
        raise ProcessLookupError(process_id)
    return time.clock_gettime(clock_id.value)
