"""`curlewctl fleet` with credentials, unusual labels, hosts that are down, and bad input."""

import base64
import contextlib
import http.server
import json
import socket
import ssl
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from cryptography.hazmat.primitives import serialization
from curlew_daemon import Host, start_local_servers
from fleet_runs import read_fleet_report
from nts_servers import CertificateAuthority
from programs import (
    SOURCE_DIRECTORY,
    find_free_port,
    run_program,
    start_program,
    stop_process,
    wait_until,
)
from prometheus import run_promtool, start_prometheus

PASSWORD = "s3cret-word"
PASSWORD_HASH = "$2b$04$uAHAttvX2DOKbLH3LItbZO/pgviz2k6uvd1gAjWiM9t8HZnpfRM7e"
PREVIOUS_DAEMON = SOURCE_DIRECTORY / "build/releases/0.5.0/build/bin/curlewd"
SITE = 'Zürich "1" \\ {x}.*'
HEALTHY_METRICS = (
    "curlew_daemon_up 1\ncurlew_synchronized 1\ncurlew_min_delay_increase_seconds 5e-4\n"
)


def run_fleet(*arguments: object) -> subprocess.CompletedProcess[str]:
    result = run_program("curlewctl", "fleet", *arguments)
    assert PASSWORD not in result.stdout + result.stderr
    return result


@contextlib.contextmanager
def start_web_server(
    status: int, body: str, certificate: Path | None = None
) -> Iterator[tuple[str, list[str | None]]]:
    """Yields the address, and the Authorization header of each request. "{0}" in `body` is that."""
    authorizations: list[str | None] = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"] or 0))
            authorizations.append(self.headers["Authorization"])
            self.send_response(status)
            self.send_header("Location", "/elsewhere")
            self.end_headers()
            self.wfile.write(body.replace("{0}", str(authorizations[-1])).encode())

        def do_POST(self) -> None:
            self.do_GET()

        def log_message(self, *_: Any) -> None:
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        if certificate:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(certificate)
            server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"127.0.0.1:{server.server_port}", authorizations
        finally:
            server.shutdown()


@pytest.fixture
def certificate(tmp_path: Path) -> Path:
    """Has its key, and was issued by "authority.pem" in `tmp_path`."""
    path = tmp_path / "certificate.pem"
    CertificateAuthority(tmp_path / "authority.pem").issue_certificate(path)
    return path


def test_hosts_without_time_daemon_or_exporter_keep_their_site(tmp_path: Path) -> None:
    with contextlib.ExitStack() as stack:
        silent_server = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        silent_server.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{silent_server.getsockname()[1]}"
        host = Host(tmp_path, [address], f"site = {json.dumps(SITE)}")
        daemon = stack.enter_context(host.start_daemon())
        options = ["--serve", "--listen=127.0.0.1:0", f"--runtime-dir={host.runtime_directory}"]
        exporter = stack.enter_context(
            start_program("curlewctl", "metrics", *options, stdout=subprocess.PIPE)
        )
        assert exporter.stdout is not None
        target = exporter.stdout.readline().split()[-1]
        url = stack.enter_context(
            start_prometheus(tmp_path, {"": [target]}, scrape_interval_s=1)
        ).url

        def wait_for_cause(cause: str, *arguments: str) -> Any:
            def find_incident() -> Any:
                result = run_fleet("--json", *arguments)
                incidents = json.loads(result.stdout)["incidents"] if result.stdout else []
                return incidents[0] if [entry["cause"] for entry in incidents] == [cause] else None

            incident = wait_until(find_incident, cause)
            assert (incident["sites"], incident["hosts"]) == ([SITE], [target])
            return incident

        wait_for_cause("dead_server", "--prometheus", url, "--label", f"site={SITE}")
        assert wait_for_cause("dead_server", target)["unsynchronized_host_count"] == 1
        stop_process(daemon)
        assert wait_for_cause("daemon_down", "--prometheus", url)["since"]
        wait_for_cause("daemon_down", target)
        for address in (f"http://{target}/", f"{target}/metrics"):
            assert "daemon_down" in run_fleet(address).stdout
        stop_process(exporter)
        assert wait_for_cause("hosts_down", "--prometheus", url)["since"]
        assert wait_for_cause("hosts_down", f"{SITE}={target}")["since"] is None
        result = run_fleet("--prometheus", url, "--label", "job=other")
        assert (result.returncode, result.stdout) == (1, "")
        assert 'no Curlew host with the labels {job="other"}' in result.stderr


def test_prometheus_with_tls_a_client_certificate_and_a_password(tmp_path: Path) -> None:
    authority = CertificateAuthority(tmp_path / "authority.pem")
    certificate = tmp_path / "certificate.pem"
    authority.issue_certificate(certificate)
    tls = {"cert_file": str(certificate), "key_file": str(certificate)}
    tls |= {"client_ca_file": str(authority.path), "client_auth_type": "RequireAndVerifyClientCert"}
    web_config = {"tls_server_config": tls, "basic_auth_users": {"ops": PASSWORD_HASH}}
    (tmp_path / "web.yml").write_text(json.dumps(web_config))
    (tmp_path / "password").write_text(f"ops:{PASSWORD}\n")
    options = [f"--ca-file={authority.path}", f"--cert-file={certificate}"]
    options.append(f"--password-file={tmp_path}/password")
    with (
        start_web_server(200, HEALTHY_METRICS) as (target, _),
        start_prometheus(
            tmp_path,
            {"a": [target]},
            *(f"--web.config.file={tmp_path}/web.yml", "--web.route-prefix=/prefix"),
            "--web.external-url=https://localhost/prefix",
            scrape_interval_s=1,
        ) as prometheus,
    ):
        url = f"--prometheus=https://{prometheus.address}/prefix/"
        wait_until(lambda: "No incident" in run_fleet(url, *options).stdout, "a report")
        for omitted in options:
            result = run_fleet(url, *(option for option in options if option != omitted))
            assert (result.returncode, result.stdout) == (1, "")
        assert "HTTP status 401; check --password-file" in result.stderr


@pytest.mark.parametrize(
    ("status", "body", "message"),
    [
        (403, '{"status": "error", "error": "{0}"}', "HTTP status 403"),
        (400, '{"status": "error", "errorType": "timeout", "error": "{0}"}', "reports: timeout"),
        (302, "", "HTTP status 302"),
        (200, "<html>{0}", "not a query result"),
        (200, '{"status": "success", "warnings": ["partial {0}"]}', "reports: warnings"),
        (200, '{"status": "success", "isPartial": true}', "reports: warnings"),
        (200, "[" * 100_000, "not a query result"),
    ],
    ids=["refusal", "error", "redirect", "page", "warning", "partial", "nesting"],
)
def test_failed_query_gives_no_report_and_no_token(
    tmp_path: Path, certificate: Path, status: int, body: str, message: str
) -> None:
    (tmp_path / "token").write_text(PASSWORD + "\r\n")
    options = [f"--ca-file={tmp_path}/authority.pem", f"--token-file={tmp_path}/token"]
    with start_web_server(status, body, certificate) as (address, authorizations):
        result = run_fleet(f"--prometheus=https://{address}", *options)
    assert (result.returncode, result.stdout, authorizations) == (1, "", [f"Bearer {PASSWORD}"])
    assert message in result.stderr


@pytest.mark.parametrize("target", ["{}", "http://{}", "--prometheus=http://{}"])
@pytest.mark.parametrize("option", ["--password-file", "--token-file"])
def test_sends_no_secret_without_tls(tmp_path: Path, target: str, option: str) -> None:
    (tmp_path / "secret").write_text(f"ops:{PASSWORD}\n")
    with start_web_server(200, HEALTHY_METRICS) as (address, authorizations):
        result = run_fleet(target.format(address), option, tmp_path / "secret")
    assert (result.returncode, authorizations) == (2, [])
    assert "needs an https URL" in result.stderr


@pytest.mark.parametrize("layout", ["{}", "\ufeff{}\r\n", "{} \t\n", "\n {}\n\n"])
def test_ignores_whitespace_around_a_password(
    tmp_path: Path, certificate: Path, layout: str
) -> None:
    secret = f"ops:{PASSWORD} 2"
    (tmp_path / "password").write_bytes(layout.format(secret).encode())
    options = [f"--ca-file={tmp_path}/authority.pem", f"--password-file={tmp_path}/password"]
    with start_web_server(200, HEALTHY_METRICS, certificate) as (address, authorizations):
        assert "No incident" in run_fleet(f"https://{address}", *options).stdout
    assert authorizations == [f"Basic {base64.b64encode(secret.encode()).decode()}"]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--ca-file={0}/text", "certificate authorities"),
        ("--ca-file={0}", "certificate authorities"),
        ("--cert-file={0}/text", "a client certificate"),
        ("--cert-file={0}/authority.pem", "key"),
        ("--cert-file={0}/authority.pem --key-file={0}/certificate.pem", "key"),
        ("--cert-file={0}/certificate.pem --key-file={0}/encrypted.pem", "without a passphrase"),
    ],
)
def test_invalid_tls_file_is_an_input_error_and_no_incident(
    tmp_path: Path, certificate: Path, options: str, message: str
) -> None:
    (tmp_path / "text").write_text("text\n")
    (tmp_path / "encrypted.pem").write_bytes(
        serialization.load_pem_private_key(certificate.read_bytes(), None).private_bytes(
            serialization.Encoding.PEM,
            serialization.PrivateFormat.PKCS8,
            serialization.BestAvailableEncryption(PASSWORD.encode()),
        )
    )
    arguments = options.format(tmp_path).split()
    with start_web_server(200, HEALTHY_METRICS, certificate) as (address, _):
        result = run_fleet(f"https://{address}", *arguments)
    assert (result.returncode, result.stdout) == (2, "")
    assert result.stderr.startswith(f"curlewctl: {arguments[-1].partition('=')[2]}: expected")
    assert message in result.stderr


def test_reads_targets_from_a_file_with_a_byte_order_mark_and_carriage_returns() -> None:
    with (
        start_web_server(200, "curlew_daemon_up 0\n") as (first, _),
        start_web_server(200, "curlew_daemon_up 0\n") as (second, _),
    ):
        report = read_fleet_report(*f"\ufeffa={first}\r\n\r\na={second}\r".split("\n"))
    assert [(entry["cause"], entry["sites"], entry["hosts"]) for entry in report["incidents"]] == [
        ("daemon_down", ["a"], sorted([first, second]))
    ]


def test_merger_reads_its_password_from_a_pipe(tmp_path: Path, certificate: Path) -> None:
    with start_web_server(404, "", certificate) as (address, authorizations):
        (tmp_path / "sources").write_text(f"host https://{address}\n")
        options = [f"--sources={tmp_path}/sources", f"--output-dir={tmp_path}/output", "--copies=1"]
        options += [f"--ca-file={tmp_path}/authority.pem", "--password-file=/dev/stdin"]
        with start_program("curlewctl", "stream", *options, stdin=subprocess.PIPE) as merger:
            assert merger.stdin is not None
            merger.stdin.write("ops:secret\n")
            merger.stdin.close()
            wait_until(lambda: authorizations, "a request")
    assert set(authorizations) == {f"Basic {base64.b64encode(b'ops:secret').decode()}"}


def test_quotes_the_error_of_a_query_without_credentials() -> None:
    with start_web_server(422, '{"error": "too many samples\\u001b"}') as (address, _):
        assert "too many samples?\n" in run_fleet(f"--prometheus=http://{address}").stderr


def test_label_cannot_drive_the_terminal() -> None:
    with start_web_server(200, 'curlew_daemon_up{site="é\x1b[2J\x9b2J\\n"} 0\n') as (address, _):
        assert "hosts of site é?[2J?2J?;" in run_fleet(address).stdout


def test_names_a_prometheus_that_does_not_answer() -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        result = run_fleet(f"--prometheus={url}", "--timeout=200ms")
    assert (result.returncode, result.stdout) == (1, "")
    assert f"{url}: Timeout" in result.stderr


def test_exporters_of_an_older_release_and_of_another_program() -> None:
    with (
        start_web_server(200, "curlew_daemon_up 1\r\ncurlew_synchronized 0 17\r\n") as (old, _),
        start_web_server(200, "node_load1 0.5\n") as (foreign, _),
    ):
        report = read_fleet_report("--timeout=60s", old, f"http://{foreign}")
    assert [entry["cause"] for entry in report["incidents"]] == ["hosts_down", "unsynchronized"]
    assert (report["host_count"], report["outdated_host_count"]) == (2, 1)


@pytest.mark.skipif(not PREVIOUS_DAEMON.exists(), reason="scripts/build-releases.sh has not run")
def test_daemon_of_an_older_release_does_not_vouch_for_its_servers(tmp_path: Path) -> None:
    with start_local_servers(1) as addresses:
        host = Host(tmp_path, addresses)
        with start_program(PREVIOUS_DAEMON, "--config", host.config_path):
            host.wait_for_quorum()
            metrics = host.run_control("metrics").stdout
    assert "curlew_server_verdict{" in metrics
    assert "curlew_server_kind{" not in metrics
    assert "curlew_min_delay_increase_seconds" not in metrics


def test_exporter_does_not_time_out_behind_many_that_do_not_answer() -> None:
    with contextlib.ExitStack() as stack:
        listeners = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(128)
        ]
        targets = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
        healthy_target = stack.enter_context(start_web_server(200, HEALTHY_METRICS))[0]
        report = read_fleet_report(*targets, healthy_target)
    assert report["incidents"][0]["hosts"] == sorted(targets)


def make_host_series(site: str, index: int, job: str = "curlew") -> list[str]:
    """Returns the series of a host whose label `site` is from its configuration."""
    labels = f'job="{job}",instance="{site}{index}",env="test"'
    names = ("daemon_up", "synchronized", "uptime_seconds", "min_delay_increase_seconds")
    return [f"up{{{labels}}} 1", f'curlew_server_kind{{{labels},site="{site}",server="s"}} 1'] + [
        f'curlew_{name}{{{labels},site="{site}"}} 1' for name in names
    ]


def test_hosts_without_fresh_metrics_are_unreachable(tmp_path: Path) -> None:
    # Site a stays, and the series of site b end without a staleness marker after 60 s.
    start_time = int(time.time()) // 7200 * 7200 - 6 * 3600
    end_times_s = {
        series: 4200 if site == "a" else 60
        for site in "ab"
        for index in range(3)
        for series in make_host_series(site, index)
    }
    end_times_s['up{job="node",instance="other",env="test"} 0'] = 4200
    end_times_s['up{job="curlew",instance="foreign",env="other"} 1'] = 4200
    end_times_s |= dict.fromkeys(make_host_series("a", 0, "replica"), 15)
    lines = [
        f"{series} {start_time + time_s}\n"
        for series, end_time_s in sorted(end_times_s.items())
        for time_s in range(0, end_time_s + 1, 15)
    ]
    (tmp_path / "series.txt").write_text("".join(lines) + "# EOF\n")
    run_promtool(
        "tsdb", "create-blocks-from", "openmetrics", tmp_path / "series.txt", tmp_path / "data"
    )
    with start_prometheus(tmp_path, {}, has_rules=False) as prometheus:

        def make_options(time_s: int, *labels: str) -> list[str]:
            instant = time.strftime("%FT%TZ", time.gmtime(start_time + time_s))
            options = [f"--prometheus={prometheus.url}", f"--at={instant}"]
            return options + [f"--label={label}" for label in labels]

        def summarize_report(time_s: int, *labels: str) -> tuple[int, list[list[str]]]:
            report = read_fleet_report(*make_options(time_s, *labels))
            return report["host_count"], [incident["hosts"] for incident in report["incidents"]]

        lost_hosts = [["b0", "b1", "b2"]]
        assert summarize_report(75, "job=curlew", "env=test") == (6, [])
        # Prometheus still gives the last samples at first, and then no series.
        for time_s in (240, 1800):
            assert summarize_report(time_s, "job=curlew", "env=test") == (6, lost_hosts)
            assert summarize_report(time_s, "site=b") == (3, lost_hosts)
        assert summarize_report(4000, "env=test") == (3, [])
        assert summarize_report(4000) == (4, [["foreign"]])
        result = run_fleet(*make_options(15, "env=test"))
        assert (result.returncode, result.stdout) == (1, "")
        assert 'several series of curlew_daemon_up have the label instance="a0"' in result.stderr


def test_label_server_of_a_target_does_not_name_a_time_server(tmp_path: Path) -> None:
    start_time = int(time.time()) // 7200 * 7200 - 6 * 3600
    all_series = []
    for index in range(3):
        labels = f'job="curlew",instance="a{index}",site="a",server="machine{index}"'
        all_series += [
            f"up{{{labels}}} 1",
            f"curlew_daemon_up{{{labels}}} 1",
            f'curlew_server_kind{{{labels},exported_server="alive"}} 1',
            f'curlew_server_kind{{{labels},exported_server="dead"}} 1',
            f'curlew_server_fault_age_seconds{{{labels},exported_server="dead",fault="silence"}}'
            " 90",
        ]
    lines = [f"{series} {start_time}\n" for series in sorted(all_series)]
    (tmp_path / "series.txt").write_text("".join(lines) + "# EOF\n")
    run_promtool(
        "tsdb", "create-blocks-from", "openmetrics", tmp_path / "series.txt", tmp_path / "data"
    )
    with start_prometheus(tmp_path, {}, has_rules=False) as prometheus:
        instant = time.strftime("%FT%TZ", time.gmtime(start_time + 1))
        report = read_fleet_report(f"--prometheus={prometheus.url}", f"--at={instant}")
    incidents = [(incident["cause"], incident["servers"]) for incident in report["incidents"]]
    assert incidents == [("dead_server", ["dead"])]


@pytest.mark.parametrize(
    "arguments",
    [
        "",
        "--prometheus=http://{0} {0}",
        f"--prometheus=http://ops:{PASSWORD}@{{0}}",
        f"--prometheus=http://{{0}}/?token={PASSWORD}",
        f"ops:{PASSWORD}@{{0}}",
        f"http://{{0}}/metrics?token={PASSWORD}",
        "--prometheus=ftp://{0}",
        "--prometheus={0}",
        "london=",
        "--prometheus=http://{0} --label=a-b=c",
        "--prometheus=http://{0} --label=job",
        "--prometheus=http://{0} --token-file=/nonexistent",
        "--prometheus=http://{0} --timeout=0",
        "{0} http://{0}",
    ],
)
def test_refuses_bad_arguments(arguments: str) -> None:
    address = f"127.0.0.1:{find_free_port(socket.SOCK_STREAM)}"
    result = run_fleet(*arguments.format(address).split())
    assert (result.returncode, result.stdout) == (2, "")
