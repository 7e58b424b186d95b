"""The packaged nginx configuration, and a merger's retrieval through it."""

import contextlib
import http.client
import shutil
import socket
import ssl
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from namespaces import requires_mount_namespace, wrap_in_mounts
from programs import build_command, find_free_port, measure_command, run_program
from stream_servers import build_server_block, get_client_options, make_certificates, start_nginx

WORKLOAD = ("stream_load", "--source-count=1", "--rate=1000", f"--start-ns={17 * 10**17}")


@contextlib.contextmanager
def serve_source(
    directory: Path, password_path: Path | None = None, server_name: str = "127.0.0.1"
) -> Iterator[int]:
    """Yields the port of a server for the directory "0"."""
    make_certificates(directory, [server_name])
    assert run_program(*WORKLOAD, "generate", directory, "--local-count=1").returncode == 0
    port = find_free_port(socket.SOCK_STREAM)
    (directory / "sources").write_text(f"host https://127.0.0.1:{port}\n")
    address = f"127.0.0.1:{port}"
    block = build_server_block("stamps", directory / "0", [address], directory, password_path)
    with start_nginx(directory / "nginx", block, ("127.0.0.1", port)):
        yield port


def fetch_slices(directory: Path, *options: object) -> subprocess.CompletedProcess[str]:
    return run_program(*WORKLOAD, "fetch", "--sources", directory / "sources", *options)


def fetch_status(certificates: Path, port: int, path: str) -> int:
    context = ssl.create_default_context(cafile=certificates / "ca.pem")
    context.load_cert_chain(certificates / "client.pem")
    connection = http.client.HTTPSConnection("127.0.0.1", port, context=context)
    with contextlib.closing(connection):
        connection.request("GET", path)
        return connection.getresponse().status


def test_both_sides_must_have_a_trusted_certificate(tmp_path: Path) -> None:
    make_certificates(tmp_path / "other")
    trust = ("--ca-file", tmp_path / "ca.pem")
    with serve_source(tmp_path):
        assert fetch_slices(tmp_path, *get_client_options(tmp_path)).returncode == 0
        assert "status 400" in fetch_slices(tmp_path, *trust).stderr
        result = fetch_slices(tmp_path, *trust, "--cert-file", tmp_path / "other/client.pem")
        assert result.returncode == 1
        result = fetch_slices(tmp_path, "--cert-file", tmp_path / "client.pem")
        assert "SSL certificate problem" in result.stderr


def test_server_certificate_must_have_the_name_of_the_location(tmp_path: Path) -> None:
    with serve_source(tmp_path, server_name="other.invalid"):
        assert "subject name" in fetch_slices(tmp_path, *get_client_options(tmp_path)).stderr


@requires_mount_namespace
def test_connections_share_the_system_authorities(tmp_path: Path) -> None:
    bundle = Path("/etc/ssl/certs/ca-certificates.crt")
    with serve_source(tmp_path) as port:
        (tmp_path / "bundle").write_text(bundle.read_text() + (tmp_path / "ca.pem").read_text())
        lines = [f"host{index} https://127.0.0.1:{port}\n" for index in range(100)]
        (tmp_path / "sources").write_text("".join(lines))
        command = build_command(*WORKLOAD, "fetch", "--sources", tmp_path / "sources")
        default_command = [*command, f"--cert-file={tmp_path}/client.pem"]
        default = measure_command(wrap_in_mounts({tmp_path / "bundle": bundle}, default_command))
        explicit = measure_command([*command, *map(str, get_client_options(tmp_path))])
    # A copy of the bundle takes 0.8 MiB, and there are at least 64 connections.
    assert default.memory_mib < explicit.memory_mib + 16


@pytest.mark.parametrize("name", ["a b", "50%2f..%00", "a?b#c&d+e", "a..b", "größe 株"])
def test_file_name_stays_text_in_its_url(tmp_path: Path, name: str) -> None:
    with serve_source(tmp_path):
        shutil.rmtree(tmp_path / "0/curlew-index")
        (tmp_path / "0/feed.00000000.stamps").rename(tmp_path / f"0/{name}.stamps")
        # The generator indexes the directory again, and has no further event to write.
        assert run_program(*WORKLOAD, "generate", tmp_path, "--local-count=1").returncode == 0
        result = fetch_slices(tmp_path, *get_client_options(tmp_path))
        assert result.returncode == 0, result.stderr
        assert "ranges: 1 requests" in result.stdout
        (tmp_path / f"0/{name}.stamps").unlink()
        assert "the file is gone" in fetch_slices(tmp_path, *get_client_options(tmp_path)).stderr


def test_password_comes_from_a_file_and_is_in_no_message(tmp_path: Path) -> None:
    (tmp_path / "htpasswd").write_text("merger:{PLAIN}right-secret\n")
    options = ("--ca-file", tmp_path / "ca.pem", "--password-file", tmp_path / "password")
    with serve_source(tmp_path, tmp_path / "htpasswd"):
        for text, message in [
            ("merger:right-secret\n", ""),
            ("merger:wrong-secret\r\n", "status 401"),
            ("secret\n", "expected USER:PASSWORD"),
            ("merger:\nsecret\n", "exactly one line"),
        ]:
            (tmp_path / "password").write_text(text)
            result = fetch_slices(tmp_path, *options)
            assert (result.returncode == 0) == (message == "")
            assert message in result.stderr
            assert "secret" not in result.stdout + result.stderr


@pytest.mark.parametrize(
    ("path", "expected_status"),
    [
        ("/feed.00000000.stamps", 200),
        ("/curlew-index/listing", 200),
        ("/feed.00000001.stamps", 404),
        *((path, 403) for path in ["/", "/notes.txt", "/link.stamps", "/old/feed.stamps"]),
        ("/curlew-index/checkpoint", 403),
        ("/feed.stamps/%2e%2e/notes.txt", 403),
        ("/%2e%2e/client.pem", 400),
    ],
)
def test_only_stamp_files_and_their_index_are_served(
    tmp_path: Path, path: str, expected_status: int
) -> None:
    with serve_source(tmp_path) as port:
        (tmp_path / "0/old").mkdir()
        for name in ("notes.txt", "old/feed.stamps"):
            (tmp_path / "0" / name).write_text("private")
        (tmp_path / "0/link.stamps").symlink_to("notes.txt")
        assert fetch_status(tmp_path, port, path) == expected_status


def test_only_durable_files_of_a_merger_are_served(tmp_path: Path) -> None:
    served = ["status", "settings", "slices/1/1000.manifest", "slices/1/1000.00ff.slice"]
    private = ["settings.next", "slices/1/1000.manifest.next", ".lock", "notes.txt"]
    make_certificates(tmp_path)
    (tmp_path / "output/slices/1").mkdir(parents=True)
    for name in served + private:
        (tmp_path / "output" / name).touch()
    port = find_free_port(socket.SOCK_STREAM)
    block = build_server_block("stream", tmp_path / "output", [f"127.0.0.1:{port}"], tmp_path)
    with start_nginx(tmp_path / "nginx", block, ("127.0.0.1", port)):
        statuses = [fetch_status(tmp_path, port, f"/{name}") for name in served + private]
    assert statuses == [200] * len(served) + [403] * len(private)


def test_memory_limit_must_cover_the_connections(tmp_path: Path) -> None:
    with serve_source(tmp_path) as port:
        lines = [f"host{index} https://127.0.0.1:{port}/{index}\n" for index in range(4000)]
        (tmp_path / "sources").write_text("".join(lines))
        result = run_program(
            *("curlewctl", "stream", "--sources", tmp_path / "sources", "--max-memory-mib=256"),
            *("--output-dir", tmp_path / "output"),
            timeout=60,
        )
    assert "--max-memory-mib must be at least 563 for 4000 sources, got 256" in result.stderr
