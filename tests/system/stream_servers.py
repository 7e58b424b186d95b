"""Runs nginx with the packaged configurations of the live stream, and makes its certificates."""

import contextlib
import os
import socket
from collections.abc import Iterator, Sequence
from pathlib import Path

from programs import BUILD_DIRECTORY, SOURCE_DIRECTORY, Process, start_program, wait_until

NGINX = BUILD_DIRECTORY.resolve() / "tools/usr/sbin/nginx"
CONFIG_DIRECTORY = SOURCE_DIRECTORY / "packaging/nginx"
CLIENT_AUTHENTICATION = (
    "ssl_client_certificate /etc/curlew/tls/client-ca.pem;\n    ssl_verify_client on;"
)


def make_certificates(directory: Path, server_names: Sequence[str] = ("127.0.0.1",)) -> None:
    """Writes ca.pem, and server.pem and client.pem, which include their keys."""
    from nts_servers import CertificateAuthority  # noqa: PLC0415 (only this needs `cryptography`)

    directory.mkdir(parents=True, exist_ok=True)
    authority = CertificateAuthority(directory / "ca.pem")
    authority.issue_certificate(directory / "server.pem", tuple(server_names))
    authority.issue_certificate(directory / "client.pem", ("merger",))


def get_client_options(certificates: Path) -> list[object]:
    return ["--ca-file", certificates / "ca.pem", "--cert-file", certificates / "client.pem"]


def build_server_block(
    name: str,
    root: Path,
    addresses: Sequence[str],
    certificates: Path,
    password_path: Path | None = None,
) -> str:
    """Returns the packaged curlew-`name`.conf with other paths and addresses."""
    text = (CONFIG_DIRECTORY / f"curlew-{name}.conf").read_text()
    listen_line = next(line for line in text.splitlines() if line.startswith("    listen "))
    replacements = {
        listen_line: "".join(f"listen {address} ssl;\n" for address in addresses),
        f"/var/lib/curlew-{name}": f'"{root.resolve()}"',
        CLIENT_AUTHENTICATION: f"auth_basic curlew; auth_basic_user_file {password_path};"
        if password_path
        else f"ssl_client_certificate {certificates.resolve()}/ca.pem; ssl_verify_client on;",
        "/etc/curlew/tls/server.pem": f"{certificates.resolve()}/server.pem",
        "/etc/curlew/tls/server.key": f"{certificates.resolve()}/server.pem",
    }
    for old, new in replacements.items():
        assert old in text, old
        text = text.replace(old, new)
    return text


@contextlib.contextmanager
def start_nginx(
    directory: Path, server_block: str, address: tuple[str, int], worker_count: int = 1
) -> Iterator[Process]:
    """Yields once `address`, which is the last one of `server_block`, accepts connections."""
    directory = directory.resolve()
    directory.mkdir(parents=True, exist_ok=True)
    temporary_paths = "".join(
        f"{kind}_temp_path {directory};\n"
        for kind in ("client_body", "fastcgi", "proxy", "scgi", "uwsgi")
    )
    (directory / "nginx.conf").write_text(
        f"daemon off; pid {directory}/nginx.pid; error_log stderr;\n"
        f"{'user root;' if os.geteuid() == 0 else ''} worker_processes {worker_count};\n"
        "worker_rlimit_nofile 19000; events { worker_connections 18000; }\n"
        f"http {{ access_log off; {temporary_paths}{server_block}}}\n"
    )
    with start_program(NGINX, "-p", directory, "-c", directory / "nginx.conf") as process:

        def is_listening() -> bool:
            assert process.poll() is None, "nginx has exited"
            with socket.socket() as probe:
                return (directory / "nginx.pid").exists() and probe.connect_ex(address) == 0

        wait_until(is_listening, f"nginx on {address}")
        yield process
