"""The chrony feed cannot keep a host synchronized to itself."""

import contextlib
import itertools
import re
import select
import socket
import statistics
import struct
import tempfile
import time
from pathlib import Path

from chrony import Chronyd, start_chronyd, write_feed_settings
from curlew_daemon import Host
from programs import SOURCE_DIRECTORY, find_free_port, run_program, wait_until
from scripted_server import ScriptedServer


def read_documented_directive(socket_path: str) -> str:
    """Returns the manual's `refclock` line, with a shorter poll interval."""
    manual = "".join(path.read_text() for path in (SOURCE_DIRECTORY / "docs").rglob("*.md"))
    (options,) = set(re.findall(r"^refclock SOCK \S+ (.*)$", manual, re.MULTILINE))
    return f"refclock SOCK {socket_path} {options} poll 0 filter 1"


def start_loop(
    stack: contextlib.ExitStack, tmp_path: Path, socket_path: str, directive: str
) -> tuple[Host, ScriptedServer, list[Chronyd]]:
    """Starts a host that polls a reference and the last of three chronyds, and feeds the first."""
    chain: list[Chronyd] = []
    source = directive
    (tmp_path / "chrony.conf").write_text(directive)
    # chronyd rejects a server whose reference ID is its own address.
    for address in ["127.0.0.2", "127.0.0.3", "127.0.0.4"]:
        port = find_free_port()
        serving = (f"port {port}", f"bindaddress {address}", "bindaddress ::1", "allow 127/8")
        chain.append(stack.enter_context(start_chronyd(source, *serving)))
        source = f"server {address} port {port} minpoll -2 maxpoll -2"
    reference = stack.enter_context(ScriptedServer())
    settings = f'chrony_socket = "{socket_path}"\nchrony_config = "{tmp_path}/chrony.conf"'
    host = Host(
        tmp_path, [reference.address, f"{address}:{port}"], f'{settings}\npoll_interval = "250ms"'
    )
    stack.enter_context(host.start_daemon())
    host.wait_for_sync()
    return host, reference, chain


def test_the_daemon_refuses_a_feed_that_its_refclock_line_does_not_mark(tmp_path: Path) -> None:
    settings = write_feed_settings(tmp_path, "/nonexistent/sock", "refid CRLW")
    host = Host(tmp_path, ["127.0.0.1:1"], settings)
    result = run_program("curlewd", "--config", host.config_path)
    assert result.returncode == 2 and '"delay 0.002 stratum 11"' in result.stderr


def test_a_loop_through_three_chronyds_ends_in_holdover(tmp_path: Path) -> None:
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        directive = read_documented_directive(f"{directory}/sock")
        host, reference, chain = start_loop(stack, tmp_path, f"{directory}/sock", directive)
        wait_until(
            lambda: "chrony feed" in host.query_json("sources")["sources"][1]["reason"], "the loop"
        )
        for chronyd in chain:
            assert float(chronyd.query_fields("tracking")["Root delay"].split()[0]) > 1.999e-3

        assert host.query_json("status")["output_errors"] == []
        reference.is_silent = True
        wait_until(lambda: host.query_json("now")["status"] != "synchronized", "holdover")
        for _ in range(10):
            time.sleep(0.2)
            assert host.query_json("now")["status"] != "synchronized"


def bind_feed_socket(path: Path) -> socket.socket:
    """Creates the socket as chronyd does at its start."""
    path.unlink(missing_ok=True)
    receiver = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    receiver.bind(str(path))
    receiver.settimeout(60)
    return receiver


def test_a_chronyd_that_is_older_than_its_refclock_line_is_not_fed(tmp_path: Path) -> None:
    with tempfile.TemporaryDirectory() as directory, ScriptedServer() as server:
        socket_path = Path(directory) / "sock"
        with bind_feed_socket(socket_path) as old_receiver:
            # File times have the resolution of a timer tick.
            time.sleep(0.1)
            host = Host(tmp_path, [server.address], write_feed_settings(tmp_path, str(socket_path)))
            with host.start_daemon():
                host.wait_for_sync()
                wait_until(lambda: "restart chronyd" in host.run_control("status").stdout, "error")
                assert not select.select([old_receiver], [], [], 0)[0]
                with bind_feed_socket(socket_path) as receiver:
                    assert receiver.recv(64)
                    host.wait_for_status(output_errors=[])


def test_the_feed_outlasts_new_timestamps_of_an_unchanged_file(tmp_path: Path) -> None:
    with tempfile.TemporaryDirectory() as directory, ScriptedServer() as server:
        socket_path = Path(directory) / "sock"
        host = Host(tmp_path, [server.address], write_feed_settings(tmp_path, str(socket_path)))
        with bind_feed_socket(socket_path) as receiver:
            for _ in range(2):
                with host.start_daemon() as daemon:
                    assert receiver.recv(64)
                    # File times have the resolution of a timer tick.
                    time.sleep(0.1)
                    (tmp_path / "chrony.conf").chmod(0o640)
                    (tmp_path / "chrony.conf").touch()
                    daemon.terminate()
                    daemon.wait()
                while select.select([receiver], [], [], 0)[0]:
                    receiver.recv(64)


def test_the_feed_sends_a_sample_each_second_between_slow_polls(tmp_path: Path) -> None:
    with tempfile.TemporaryDirectory() as directory, ScriptedServer() as server:
        socket_path = Path(directory) / "sock"
        settings = 'poll_interval = "4s"\nmin_poll_interval = "4s"\n'
        settings += write_feed_settings(tmp_path, str(socket_path))
        host = Host(tmp_path, [server.address], settings)
        with bind_feed_socket(socket_path) as receiver, host.start_daemon():
            # A sample starts with its system time. A paused daemon only lengthens some intervals.
            samples = [struct.unpack_from("ll", receiver.recv(64)) for _ in range(25)]
    times_s = [seconds + microseconds / 1e6 for seconds, microseconds in samples[10:]]
    assert statistics.median(b - a for a, b in itertools.pairwise(times_s)) < 1.05
