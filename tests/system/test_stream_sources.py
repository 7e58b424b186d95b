"""The packaged nginx configuration, and a merger's retrieval through it."""

import contextlib
import http.client
import socket
import ssl
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from programs import find_free_port, run_program
from stream_servers import build_server_block, get_client_options, make_certificates, start_nginx

WORKLOAD = ("stream_load", "--source-count=1", "--rate=1000", f"--start-ns={17 * 10**17}")


@contextlib.contextmanager
def serve_source(directory: Path, password_path: Path | None = None) -> Iterator[int]:
    """Yields the port of a server for the directory "0"."""
    make_certificates(directory)
    assert run_program(*WORKLOAD, "generate", directory, "--local-count=1").returncode == 0
    port = find_free_port(socket.SOCK_STREAM)
    (directory / "sources").write_text(f"host https://127.0.0.1:{port}\n")
    address = f"127.0.0.1:{port}"
    block = build_server_block("stamps", directory / "0", [address], directory, password_path)
    with start_nginx(directory / "nginx", block, ("127.0.0.1", port)):
        yield port


def fetch_slices(directory: Path, *options: object) -> subprocess.CompletedProcess[str]:
    return run_program(*WORKLOAD, "fetch", "--sources", directory / "sources", *options)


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
        context = ssl.create_default_context(cafile=tmp_path / "ca.pem")
        context.load_cert_chain(tmp_path / "client.pem")
        connection = http.client.HTTPSConnection("127.0.0.1", port, context=context)
        with contextlib.closing(connection):
            connection.request("GET", path)
            assert connection.getresponse().status == expected_status
