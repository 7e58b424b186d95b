"""The Prometheus alert rules, on recorded series and on running hosts."""

import contextlib
import json
import re
import subprocess
import time
from pathlib import Path

import pytest
from curlew_daemon import Host, start_local_servers
from programs import start_program, wait_until
from prometheus import ALERT_RULES, list_host_metric_names, run_promtool, start_prometheus
from scripted_server import get_addresses, start_scripted_servers

HOSTS_PER_SITE = 2

# The summary of each firing alert, by its name, site and server.
Alerts = dict[tuple[str, str, str], str]


def test_alert_rules() -> None:
    run_promtool("check", "rules", "--lint-fatal", ALERT_RULES)
    run_promtool("test", "rules", Path(__file__).parent / "fixtures/alerts_test.yml")


def test_each_recorded_series_that_is_read_has_a_rule() -> None:
    rules = ALERT_RULES.read_text()
    dashboard = (ALERT_RULES.parent.parent / "grafana/dashboard.json").read_text()
    recorded_names = set(re.findall(r"record: (\S+)", rules))
    assert set(re.findall(r"\w+:curlew_\w+:\w+", rules + dashboard)) == recorded_names


def test_one_lying_server_gives_one_alert_for_the_site(tmp_path: Path) -> None:
    series = []
    # promtool limits a query to 10,000 samples; the default of Prometheus is 50 million.
    for host_index in range(1000):
        verdicts = [("liar", "accepted", "1 1 stale"), ("liar", "falseticker", "_ _ 1x8")]
        if host_index < 10:
            # At any time, some host briefly rejects the honest server.
            verdicts += [
                ("honest", "accepted", "1 " * host_index + "stale 1x10"),
                ("honest", "outlier", "_ " * host_index + "1 stale"),
            ]
        for server, verdict, values in verdicts:
            labels = f'instance="{host_index}",site="a",server="{server}",verdict="{verdict}"'
            series.append({"series": f"curlew_server_verdict{{{labels}}}", "values": values})
    expected_alert = {
        "exp_labels": {"server": "liar", "site": "a", "severity": "warning"},
        "exp_annotations": {"summary": "liar gives 1000 hosts a wrong time. They outvote it."},
    }
    check = {"eval_time": "1m", "alertname": "CurlewServerWrong", "exp_alerts": [expected_alert]}
    test = {"interval": "15s", "input_series": series, "alert_rule_test": [check]}
    path = tmp_path / "fleet.yml"
    document = {"rule_files": [str(ALERT_RULES)], "evaluation_interval": "5s", "tests": [test]}
    path.write_text(json.dumps(document))
    run_promtool("test", "rules", path)


@pytest.mark.parametrize(
    ("name", "metric", "quiet_values", "firing_values"),
    [
        ("Lagging", "lag_seconds", "9x20", "11x20"),
        ("SourceMissing", 'source_missing_seconds{source="a"}', "50x20", "0+60x20"),
        ("MergerDown", "unavailable_mergers", "0x18 1 1", "1x20"),
        ("Gap", 'slices_total{state="gap"}', "3x20", "0x15 1x5"),
        ("Damage", "read_errors_total", "0x15 50x5", "0+5x20"),
    ],
)
def test_alerts_on_the_stream(
    tmp_path: Path, name: str, metric: str, quiet_values: str, firing_values: str
) -> None:
    query = f'count(ALERTS{{alertname="CurlewStream{name}",alertstate="firing"}}) or vector(0)'
    tests = [
        {
            "interval": "1m",
            "input_series": [{"series": f"curlew_stream_{metric}", "values": values}],
            "promql_expr_test": [
                {
                    "eval_time": "20m",
                    "expr": query,
                    "exp_samples": [{"labels": "{}", "value": count}],
                }
            ],
        }
        for count, values in enumerate([quiet_values, firing_values])
    ]
    path = tmp_path / "stream.yml"
    path.write_text(json.dumps({"rule_files": [str(ALERT_RULES)], "tests": tests}))
    run_promtool("test", "rules", path)


def start_site(
    stack: contextlib.ExitStack, directory: Path, server_addresses: list[str]
) -> list[str]:
    """Returns the exporters' addresses of hosts that name their servers s0, s1 and so on."""
    settings = 'log_level = "warn"\n' + "".join(
        f'[[server]]\naddress = "{address}"\nname = "s{index}"\n'
        for index, address in enumerate(server_addresses)
    )
    addresses = []
    for host_index in range(HOSTS_PER_SITE):
        (directory / str(host_index)).mkdir(parents=True)
        host = Host(directory / str(host_index), [], settings)
        stack.enter_context(host.start_daemon())
        host.wait_for_sync()
        options = ["--serve", "--listen=127.0.0.1:0", f"--runtime-dir={host.runtime_directory}"]
        exporter = stack.enter_context(
            start_program("curlewctl", "metrics", *options, stdout=subprocess.PIPE)
        )
        assert exporter.stdout is not None
        addresses.append(exporter.stdout.readline().split()[-1])
    return addresses


def test_live_faults_alert_within_a_minute_and_a_quiet_site_does_not(tmp_path: Path) -> None:
    with contextlib.ExitStack() as stack:
        servers = stack.enter_context(start_scripted_servers(6))
        faulty_targets = start_site(stack, tmp_path / "faulty", get_addresses(servers))
        # Unlike scripted servers, these keep the default thresholds on a loaded machine.
        quiet_servers = stack.enter_context(start_local_servers(6))
        quiet_targets = start_site(stack, tmp_path / "quiet", quiet_servers)
        query_api = stack.enter_context(
            start_prometheus(tmp_path, {"faulty": faulty_targets, "quiet": quiet_targets})
        ).query_api

        def get_alerts() -> Alerts:
            return {
                (labels["alertname"], labels.get("site", ""), labels.get("server", "")): summary
                for labels, summary in (
                    (alert["labels"], alert["annotations"]["summary"])
                    for alert in query_api("alerts")["alerts"]
                )
            }

        # The hosts learn their routes meanwhile.
        wait_until(
            lambda: len(query_api("query?query=up+offset+15s")["result"]) == 2 * HOSTS_PER_SITE,
            "two scrapes of each host",
        )
        assert not [key for key in get_alerts() if key[0].startswith("CurlewServer")]

        servers[0].is_silent = True
        servers[1].offset_ns = servers[2].offset_ns = 200_000_000
        for server in servers[3:]:
            server.forward_delay_ns = 3_000_000
        fault_time = time.monotonic()
        expected = {
            ("CurlewServerUnreachable", "faulty", "s0"),
            *(("CurlewServerWrong", "faulty", name) for name in ("s1", "s2")),
            *(("CurlewRouteLonger", "faulty", name) for name in ("s3", "s4", "s5")),
            ("CurlewBoundWide", "faulty", ""),
        }

        def get_expected_alerts() -> Alerts:
            alerts = get_alerts()
            has_cause = "longer_route" in alerts.get(("CurlewBoundWide", "faulty", ""), "")
            return alerts if has_cause and expected <= alerts.keys() else {}

        alerts = wait_until(get_expected_alerts, "an alert for each fault", timeout=60)
        print(f"all alerts fired within {time.monotonic() - fault_time:.0f} s")
        assert {key for key in alerts if key[0].startswith("CurlewServer")} <= expected
        wait_until(
            lambda: list_host_metric_names() <= set(query_api("label/__name__/values")),
            "every metric of the alert rules",
        )
        assert query_api('query?query=count_over_time(ALERTS{site="quiet"}[1h])')["result"] == []


@pytest.mark.parametrize(
    ("counts", "uptimes", "expected_count"),
    [
        pytest.param("1x99 _ 1x5", "9000+60x99 _ 10+60x5", 1, id="equal-count-after-reboot"),
        pytest.param("0x79 stale _x20 1x5", "9000+60x106", 1, id="rise-in-gap"),
        pytest.param("0x9 stale _x90 1x5", "9000+60x106", 1, id="rise-in-long-gap"),
        pytest.param("1x79 stale _x20 1x5", "9000+60x106", 0, id="no-rise-in-gap"),
    ],
)
def test_alerts_on_a_contradiction_between_scrapes(
    tmp_path: Path, counts: str, uptimes: str, expected_count: int
) -> None:
    series = [
        {"series": "up", "values": "1x106"},
        {"series": "curlew_contradictions_total", "values": counts},
        {"series": "curlew_uptime_seconds", "values": uptimes},
        {"series": "curlew_host_uptime_seconds", "values": uptimes},
    ]
    query = 'count(ALERTS{alertname="CurlewFaultModelViolated"}) or vector(0)'
    samples = [{"labels": "{}", "value": expected_count}]
    check = {"eval_time": "103m", "expr": query, "exp_samples": samples}
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
    path = tmp_path / "reboot.yml"
    path.write_text(json.dumps({"rule_files": [str(ALERT_RULES)], "tests": [test]}))
    run_promtool("test", "rules", path)
