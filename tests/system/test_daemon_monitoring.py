"""check-config, the Prometheus metrics, and the output to chronyd."""

import http.client
import json
import math
import re
import subprocess
import tempfile
from pathlib import Path

from chrony import start_chronyd, write_feed_settings
from curlew_daemon import Host, start_local_servers
from programs import SOURCE_DIRECTORY, run_program, start_program, wait_until
from prometheus import list_host_metric_names, run_promtool
from scripted_server import get_addresses, start_scripted_servers


def parse_metrics(text: str) -> dict[str, float]:
    run_promtool("check", "metrics", input_text=text)
    return {name: float(value) for name, value in re.findall(r"^([^#].*) (\S+)$", text, re.M)}


def test_check_config_counts_liars_and_locates_errors(tmp_path: Path) -> None:
    addresses = [f"127.0.0.{number}" for number in range(1, 7)]
    path = Host(tmp_path, addresses).config_path
    assert "6 servers, tolerates 2 liars" in run_program("curlewctl", "check-config", path).stdout
    summary = json.loads(run_program("curlewctl", "check-config", path, "--json").stdout)
    assert (summary["server_count"], summary["tolerated_liar_count"]) == (6, 2)
    assert "needs 3 of the servers" in summary["advice"] and summary["warnings"] == []

    Host(tmp_path, addresses, 'poll_intervall = "1s"')
    result = run_program("curlewctl", "check-config", path)
    assert result.returncode == 2 and f"{path}:3: poll_intervall" in result.stderr


def test_daemon_without_servers_exits_with_code_2(tmp_path: Path) -> None:
    for arguments in ([], ["--config", Host(tmp_path, []).config_path]):
        result = run_program("curlewd", *arguments)
        assert result.returncode == 2 and "server" in result.stderr


def test_unknown_bound_is_infinite_and_other_unknown_values_are_absent(tmp_path: Path) -> None:
    assert parse_metrics(Host(tmp_path, []).run_control("metrics").stdout) == {
        "curlew_daemon_up": 0,
        "curlew_synchronized": 0,
        "curlew_holdover": 0,
        "curlew_error_bound_seconds": math.inf,
        'curlew_bound_within_target{basis="proved"}': 0,
        'curlew_bound_within_target{basis="learned_floors"}': 0,
    }


def test_exporter_serves_every_metric_of_the_alert_rules(tmp_path: Path) -> None:
    arguments = ["metrics", "--serve", "--listen=127.0.0.1:0", f"--runtime-dir={tmp_path}/run"]
    with (
        start_local_servers(3) as addresses,
        start_program("curlewctl", *arguments, stdout=subprocess.PIPE) as exporter,
    ):
        assert exporter.stdout is not None
        connection = http.client.HTTPConnection(exporter.stdout.readline().split()[-1])

        def scrape_metrics() -> dict[str, float]:
            connection.request("GET", "/metrics")
            text = connection.getresponse().read().decode()
            connection.close()
            return parse_metrics(text)

        host = Host(tmp_path, addresses, 'tolerance = "75us"')
        host.config_path.write_text(host.config_path.read_text() + "name = 'a \"b\" \\ é'\n")
        with host.start_daemon():
            host.wait_for_quorum()
            metrics = scrape_metrics()
        assert 0 < metrics["curlew_error_bound_seconds"] <= 1e-3
        assert metrics[r'curlew_server_requests_total{server="a \"b\" \\ é"}'] > 0
        terms = [value for name, value in metrics.items() if name.startswith("curlew_bound_term")]
        assert math.isclose(sum(terms), metrics["curlew_error_bound_seconds"])
        version = run_program("curlewd", "--version").stdout.split()[-1]
        assert metrics[f'curlew_build_info{{version="{version}"}}'] == 1
        exported_names = {name.partition("{")[0] for name in metrics}
        # Only a fault gives these, so test_alerts.py checks them on hosts with faults.
        assert list_host_metric_names() - exported_names <= {
            "curlew_bound_cause_seconds",
            "curlew_server_fault_age_seconds",
            "curlew_server_delay_increase_seconds",
        }
        assert math.isclose(metrics["curlew_tolerance_seconds"], 75e-6)

        assert scrape_metrics()["curlew_daemon_up"] == 0
        exporter.terminate()
        assert exporter.wait(60) == 0


def test_chronyd_follows_the_sock_output(tmp_path: Path) -> None:
    # The path of a socket must be short.
    with tempfile.TemporaryDirectory() as directory, start_scripted_servers(3) as servers:
        for server in servers:
            server.offset_ns = 250_000_000
        host = Host(
            tmp_path,
            get_addresses(servers),
            write_feed_settings(tmp_path, f"{directory}/curlew.sock"),
        )
        with host.start_daemon():
            wait_until(lambda: host.query_json("status").get("output_errors"), "a socket error")
            with start_chronyd(
                f"refclock SOCK {directory}/curlew.sock refid CRLW poll 0 filter 1"
            ) as chronyd:
                wait_until(
                    lambda: "CRLW" in chronyd.query_fields("tracking")["Reference ID"],
                    "the selection",
                )
                offset_s, _, direction, *_ = chronyd.query_fields("tracking")["System time"].split()
                host.wait_for_status(output_errors=[])
    assert abs(float(offset_s) - 0.25) < 0.005 and direction == "slow"


def test_exporter_unit_restarts_after_any_signal() -> None:
    # Restart=on-failure takes a termination by SIGHUP for a clean exit.
    unit = (SOURCE_DIRECTORY / "packaging/systemd/curlew-metrics.service.in").read_text()
    assert re.findall("^Restart=(.*)", unit, re.M) == ["always"]
