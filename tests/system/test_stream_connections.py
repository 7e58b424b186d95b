"""Tests how mergers and readers connect to servers, and that their waits for sources end."""

import contextlib
import functools
import http.server
import socket
import ssl
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import curlew
import pytest
from curlew_daemon import Host, start_local_servers
from namespaces import requires_mount_namespace, wrap_in_mounts
from nts_servers import CertificateAuthority
from process_exit import wait_for_exit
from programs import (
    Process,
    build_command,
    run_program,
    start_program,
    stop_process,
    wait_until,
)
from stream_cluster import StreamCluster

SECOND_NS = 10**9
END_NS = 1_700_000_000 * SECOND_NS


def start_merger(
    directory: Path, location: object, *options: object
) -> contextlib.AbstractContextManager[Process]:
    """The only source is at `location`. The merger writes "output" and "log" in `directory`."""
    (directory / "sources").write_text(f'host0 "{location}"\n')
    return start_program(
        *("/bin/sh", "-c", 'exec "$@" 2>log', "sh"),
        *build_command("curlewctl", "stream", "--sources=sources", "--output-dir=output", *options),
        cwd=directory,
    )


@pytest.fixture(scope="module")
def stream_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The output of a stopped merger: one sealed slice, which ends at END_NS."""
    directory = tmp_path_factory.mktemp("merger")
    options = ("--from", END_NS - SECOND_NS, "--to", END_NS, "--slice-length=1s")
    with start_merger(directory, directory / "absent", *options):
        command = build_follow_command(directory / "output")
        wait_until(lambda: run_program(*command).returncode == 0, "the sealed slice")
    return directory / "output"


def build_follow_command(*locations: object) -> list[str]:
    options = ["--format=manifests", *(f"--merger={location}" for location in locations)]
    return build_command("curlewctl", "follow", "--sealed", "--to", END_NS, *options)


@contextlib.contextmanager
def serve_directory(directory: Path, address: str) -> Iterator[int]:
    """Yields the port of an HTTP server."""
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=str(directory))
    with http.server.ThreadingHTTPServer((address, 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server.server_port
        finally:
            server.shutdown()


def follow_by_name(
    directory: Path, addresses: list[str], port: int, *prefix: str
) -> subprocess.CompletedProcess[str]:
    """Runs a reader, after the command `prefix`, for which the merger's name has `addresses`."""
    (directory / "hosts").write_text("".join(f"{text} merger.invalid\n" for text in addresses))
    (directory / "nsswitch.conf").write_text("hosts: files\n")
    mounts = {directory / name: Path("/etc") / name for name in ("hosts", "nsswitch.conf")}
    command = [*prefix, *build_follow_command(f"http://merger.invalid:{port}/")]
    return run_program(*wrap_in_mounts(mounts, ["env", "RESOLV_MULTI=on", *command]), timeout=60)


@requires_mount_namespace
def test_reader_tries_the_second_address_if_the_first_drops_packets(
    tmp_path: Path, stream_directory: Path
) -> None:
    addresses = ["127.0.0.1", "127.0.0.2"]
    with (
        socket.socket() as listener,
        socket.socket() as queued_client,
        serve_directory(stream_directory, addresses[1]) as port,
    ):
        wait_until(lambda: follow_by_name(tmp_path, addresses, port).returncode == 0, "the control")
        # A listener with a full accept queue drops each SYN.
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.bind((addresses[0], port))
        listener.listen(0)
        queued_client.connect((addresses[0], port))
        result = follow_by_name(tmp_path, addresses, port)
    assert result.returncode == 0, result.stderr


@requires_mount_namespace
def test_reader_connects_after_a_slow_name_lookup(tmp_path: Path, stream_directory: Path) -> None:
    addresses = ["127.0.0.1"]
    tracer = ["strace", "-f", "-o", str(tmp_path / "trace"), "-P", "/etc/hosts"]
    # This is the resolver's default timeout for a silent name server.
    tracer.append("--inject=openat:delay_enter=5s")
    with serve_directory(stream_directory, addresses[0]) as port:
        wait_until(lambda: follow_by_name(tmp_path, addresses, port).returncode == 0, "the control")
        result = follow_by_name(tmp_path, addresses, port, *tracer)
    assert result.returncode == 0, result.stderr


def issue_server_context(directory: Path, authority_name: str) -> ssl.SSLContext:
    """Writes a new authority to `directory`/`authority_name`, and returns a server's context."""
    CertificateAuthority(directory / authority_name).issue_certificate(
        directory / "server.pem", ("127.0.0.1",)
    )
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / "server.pem")
    return context


def check_client_trust(listener: socket.socket, context: ssl.SSLContext) -> bool:
    """Returns whether the next client that ends its handshake accepts the certificate."""
    while True:
        with listener.accept()[0] as connection:
            connection.settimeout(60)
            try:
                context.wrap_socket(connection, server_side=True).close()
            except OSError as error:
                if "UNKNOWN_CA" in str(error):
                    return False
            else:
                return True


@pytest.fixture
def listener() -> Iterator[socket.socket]:
    """A bound socket, which refuses connections until listen() is called."""
    with socket.socket() as new_listener:
        new_listener.bind(("127.0.0.1", 0))
        new_listener.settimeout(60)
        yield new_listener


def test_merger_trusts_an_authority_that_is_added_to_its_ca_file(
    tmp_path: Path, listener: socket.socket
) -> None:
    old_context, new_context = (issue_server_context(tmp_path, name) for name in ("ca", "new-ca"))
    url = f"https://127.0.0.1:{listener.getsockname()[1]}"
    listener.listen()
    with start_merger(tmp_path, url, "--ca-file=ca"):
        assert check_client_trust(listener, old_context)
        with (tmp_path / "ca").open("a") as file:
            file.write((tmp_path / "new-ca").read_text())
        outcomes = [check_client_trust(listener, new_context) for _ in range(5)]
    assert outcomes[-1]


def test_merger_logs_a_certificate_error_after_a_connection_error(
    tmp_path: Path, listener: socket.socket
) -> None:
    CertificateAuthority(tmp_path / "ca")
    context = issue_server_context(tmp_path, "other-ca")
    log_path = tmp_path / "log"
    log_path.touch()
    with start_merger(tmp_path, f"https://127.0.0.1:{listener.getsockname()[1]}", "--ca-file=ca"):
        wait_until(lambda: "source host0" in log_path.read_text(), "the connection error")
        listener.listen()
        assert not any(check_client_trust(listener, context) for _ in range(5))
    assert log_path.read_text().count("source host0: listing: SSL certificate problem") == 1


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[StreamCluster]:
    """One host and one merger, of which no process has started."""
    with start_local_servers(1) as addresses:
        host = Host(tmp_path, addresses)
        with host.start_daemon(), StreamCluster(tmp_path, host.runtime_directory, 1, 1) as cluster:
            host.wait_for_sync()
            yield cluster


def test_merger_that_waits_for_a_watermark_exits_on_sigterm(cluster: StreamCluster) -> None:
    cluster.merger_options = ["--seal-timeout=10m", "--source-timeout=1m"]
    cluster.start_all()
    cluster.wait_for_slices(0)
    stop_process(cluster.publishers["host0"])
    time.sleep(4)  # The merger reaches the slice of the last watermark.
    cluster.mergers[0].terminate()
    assert wait_for_exit(cluster.mergers[0], timeout=4) == 0


def test_slice_of_ten_minutes_has_the_events_of_a_busy_host(cluster: StreamCluster) -> None:
    length_ns = 600 * SECOND_NS
    start_ns = (cluster.start_ns // length_ns - 2) * length_ns
    times_ns = range(start_ns + SECOND_NS, start_ns + length_ns, 10 * SECOND_NS)
    source = cluster.directory / "hosts/host0"
    source.mkdir(parents=True)
    for time_ns in times_ns:
        with curlew.StampWriter(source / f"{time_ns}.stamps") as writer:
            writer.append_stamp(curlew.Stamp(time_ns, time_ns - 1000, time_ns + 1000), time_ns)
    cluster.start_publisher("host0")
    # Each page of the index covers 30 s.
    wait_until(lambda: len(list(source.glob("curlew-index/page.*"))) >= 20, "20 index pages")
    options = ("--from", start_ns, "--slice-length=10m", "--source-timeout=1m")
    command = build_command("curlewctl", "follow", "--merger=output", "--sealed", "--no-header")
    command.append(f"--to={start_ns + length_ns}")

    def count_events() -> int:
        return len(run_program(*command, cwd=cluster.directory, timeout=60).stdout.splitlines())

    with start_merger(cluster.directory, source, *options):
        wait_until(lambda: count_events() == len(times_ns), "all events")
