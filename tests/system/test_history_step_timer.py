"""Tests that a step of the system clock during a restart reaches the history."""

import ctypes
import fcntl
import os
import re
import socket
import struct
import time
from pathlib import Path

import pytest
from curlew_daemon import Host, start_local_servers
from programs import build_command, run_program, start_program

TFD_IOC_SET_TICKS = 0x40085400
# The shell's process ID becomes that of the daemon. $0 is the stored descriptor.
PASS_TIMER = 'exec 3<&"$0"; LISTEN_PID=$$ LISTEN_FDS=1 LISTEN_FDNAMES=step-timer exec "$@"'


@pytest.mark.parametrize("step_count", [0, 1, 2])
def test_stored_timer_reports_an_undone_step_in_a_downtime(tmp_path: Path, step_count: int) -> None:
    is_stepped = step_count > 0
    with (
        start_local_servers(3) as addresses,
        socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager,
    ):
        manager.bind(f"\0curlew-test-manager-{os.getpid()}")
        manager.settimeout(60)
        environment = {**os.environ, "NOTIFY_SOCKET": f"@curlew-test-manager-{os.getpid()}"}
        host = Host(tmp_path, addresses, "max_slew_ppm = 10")
        with host.start_daemon(env=environment) as daemon:
            message, (timer,), _, _ = socket.recv_fds(manager, 100, 1)
            assert message == b"FDSTORE=1\nFDNAME=step-timer"
            host.wait_for_sync()
            time.sleep(1.5)
            event_time_ns = time.time_ns()
            time.sleep(1.5)
            daemon.terminate()
            daemon.wait(60)
        if step_count == 2:
            try:
                fcntl.ioctl(timer, TFD_IOC_SET_TICKS, struct.pack("Q", step_count))
            except OSError as error:
                pytest.skip(f"the kernel cannot set a timer's ticks: {error}")
        elif is_stepped:
            # An expiry makes the timer readable, as a step does.
            expiry = struct.pack("4q", 0, 0, 0, 1)
            assert ctypes.CDLL(None).timerfd_settime(timer, 0, expiry, None) == 0
        command = build_command("curlewd", "--config", host.config_path)
        with start_program(
            "/bin/bash", "-c", PASS_TIMER, timer, *command, pass_fds=[timer]
        ) as daemon:
            host.wait_for_status(process_id=daemon.pid)
            daemon.terminate()
            daemon.wait(60)
        os.close(timer)
    text = f"system_time_ns\n{event_time_ns}\n"
    result = run_program(
        "curlewctl", "restamp", "--state-dir", host.state_directory, "-", input=text
    )
    assert ("unknown" in result.stdout, "set and set back" in result.stderr) == (is_stepped,) * 2
    history = b"".join(path.read_bytes() for path in host.state_directory.glob("history/*"))
    # A sample has 32 bytes, and its third field is a system time near `event_time_ns`.
    sample = b"(.{23}" + re.escape(struct.pack("<q", event_time_ns)[7:]) + b".{8})"
    assert bool(re.search(sample + b"\\1\\1", history, re.DOTALL)) == (step_count == 2)
