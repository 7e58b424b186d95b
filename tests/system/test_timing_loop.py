"""The documented chrony feed cannot keep a host synchronized to itself."""

import contextlib
import re
import tempfile
import time
from pathlib import Path

from chrony import Chronyd, start_chronyd
from curlew_daemon import Host
from programs import SOURCE_DIRECTORY, find_free_port, wait_until
from scripted_server import ScriptedServer


def read_documented_directive(socket_path: str) -> str:
    """Returns the manual's `refclock` line, with a shorter poll interval."""
    manual = "".join(path.read_text() for path in (SOURCE_DIRECTORY / "docs").rglob("*.md"))
    (options,) = set(re.findall(r"^refclock SOCK \S+ (.*)$", manual, re.MULTILINE))
    return f"refclock SOCK {socket_path} {options} poll 0 filter 1"


def test_a_loop_through_three_chronyds_ends_in_holdover(tmp_path: Path) -> None:
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        source = read_documented_directive(f"{directory}/sock")
        chain: list[Chronyd] = []
        # chronyd rejects a server whose reference ID is its own address.
        for address in ["127.0.0.2", "127.0.0.3", "127.0.0.4"]:
            port = find_free_port()
            serving = (f"port {port}", f"bindaddress {address}", "bindaddress ::1", "allow 127/8")
            chain.append(stack.enter_context(start_chronyd(source, *serving)))
            source = f"server {address} port {port} minpoll -2 maxpoll -2"
        reference = stack.enter_context(ScriptedServer())
        settings = f'chrony_socket = "{directory}/sock"\npoll_interval = "250ms"'
        host = Host(tmp_path, [reference.address, f"{address}:{port}"], settings)
        stack.enter_context(host.start_daemon())
        host.wait_for_sync()
        wait_until(
            lambda: "chrony feed" in host.query_json("sources")["sources"][1]["reason"], "the loop"
        )
        for chronyd in chain:
            assert float(chronyd.query_fields("tracking")["Root delay"].split()[0]) > 1.999e-3

        reference.is_silent = True
        wait_until(lambda: host.query_json("now")["status"] != "synchronized", "holdover")
        for _ in range(10):
            time.sleep(0.2)
            assert host.query_json("now")["status"] != "synchronized"
