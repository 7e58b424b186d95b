"""The chrony feed cannot keep a host synchronized to itself."""

import contextlib
import re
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
    # chronyd rejects a server whose reference ID is its own address.
    for address in ["127.0.0.2", "127.0.0.3", "127.0.0.4"]:
        port = find_free_port()
        serving = (f"port {port}", f"bindaddress {address}", "bindaddress ::1", "allow 127/8")
        chain.append(stack.enter_context(start_chronyd(source, *serving)))
        source = f"server {address} port {port} minpoll -2 maxpoll -2"
    reference = stack.enter_context(ScriptedServer())
    (tmp_path / "chrony.conf").write_text(directive)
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
