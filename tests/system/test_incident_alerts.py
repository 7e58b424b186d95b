"""The alert CurlewIncident, on the series of three sites."""

import json
import socket
from collections.abc import Iterable
from pathlib import Path

import pytest
from chrony import TOOLS_DIRECTORY
from fleet_runs import SERVERS
from namespaces import requires_mount_namespace, wrap_in_mounts
from programs import build_command, find_free_port, run_program, start_program, wait_until
from prometheus import ALERT_RULES, run_promtool

HOSTS = [f"{site}{index}" for site in "abc" for index in range(4)]

# The value of each series, by its name and labels.
Series = dict[str, float]


def make_series(name: str, hosts: Iterable[str], value: float, **labels: str) -> Series:
    text = "".join(f',{key}="{label}"' for key, label in labels.items())
    return {
        f'{name}{{job="curlew",instance="{host}",site="{host[0]}"{text}}}': value for host in hosts
    }


def make_faults(sites: str, servers: Iterable[str], fault: str, **labels: str) -> Series:
    hosts = [host for host in HOSTS if host[0] in sites]
    series: Series = {}
    for server in servers:
        labels |= {"server": server, "fault": fault}
        series |= make_series("curlew_server_fault_age_seconds", hosts, 30, **labels)
        if "direction" in labels:
            series |= make_series("curlew_server_delay_increase_seconds", hosts, 3.01e-3, **labels)
    return series


def make_alert(summary: str, **labels: str) -> dict[str, object]:
    return {
        "exp_labels": {"severity": "warning", **labels},
        "exp_annotations": {"summary": summary},
    }


CUT_SUMMARY = "4 hosts are cut off from the other sites, or have lost power."
CASES: dict[str, tuple[Series, list[dict[str, object]]]] = {
    "detour": (
        make_faults("a", ["b2", "b1"], "detour", direction="forward"),
        [
            make_alert(
                "Requests from 4 hosts to b1, b2 take 3ms longer.",
                **{"cause": "detour", "fault": "detour", "site": "a", "direction": "forward"},
            )
        ],
    ),
    "congestion": (
        make_faults("b", ["a1"], "congestion", direction="reverse"),
        [
            make_alert(
                "Replies to 4 hosts from a1 queue for 3ms longer.",
                **{"cause": "congestion", "fault": "congestion", "site": "b"},
                direction="reverse",
            )
        ],
    ),
    "liar": (
        make_faults("ab", ["a2"], "wrong_time"),
        [make_alert("a2 gives 8 hosts a wrong time.", cause="wrong_server", server="a2")],
    ),
    "dead": (
        make_faults("abc", ["b2"], "silence"),
        [
            make_alert(
                "b2 gives no site a usable reply. 12 hosts poll it.",
                cause="dead_server",
                server="b2",
            )
        ],
    ),
    "route": (
        make_faults("a", ["b1"], "silence"),
        [
            make_alert(
                "4 hosts get no usable reply from b1, although others do.",
                cause="unreachable_server",
                site="a",
            )
        ],
    ),
    "cut": (
        make_faults("c", SERVERS[:4], "silence") | make_faults("ab", SERVERS[4:], "silence"),
        [make_alert(CUT_SUMMARY, cause="cut_site", site="c")],
    ),
    "reboot": (
        make_series("curlew_host_uptime_seconds", HOSTS[4:7], 20),
        [make_alert("3 hosts have booted in the last 10 minutes.", cause="mass_reboot", site="b")],
    ),
}
CASES["overlap"] = (
    {key: value for series, _ in CASES.values() for key, value in series.items()},
    [alert for _, alerts in CASES.values() for alert in alerts],
)
CASES["unscraped"] = (
    make_series("up", HOSTS[8:], 0),
    [make_alert(CUT_SUMMARY, cause="cut_site", site="c")],
)
CASES["contradiction"] = (
    make_faults("a", SERVERS, "contradiction"),
    [
        make_alert(
            "The servers' time has contradicted that of 4 hosts.", cause="contradiction", site="a"
        )
    ],
)
CASES["outlier-of-only-client"] = (
    make_series("curlew_server_kind", ["a0"], 1, server="own")
    | make_series("curlew_server_fault_age_seconds", ["a0"], 30, fault="outlier", server="own"),
    [],
)
CASES["noise"] = (
    make_faults("a", ["b1"], "outlier")
    | make_series(
        "curlew_server_fault_age_seconds", ["a0"], 30, fault="detour", direction="forward"
    )
    | make_series("curlew_host_uptime_seconds", ["a0", "a1", "b0"], 20),
    [],
)


@pytest.mark.parametrize("name", CASES)
def test_fires_once_for_each_cause(tmp_path: Path, name: str) -> None:
    faults, expected_alerts = CASES[name]
    hosts = [host for host in HOSTS if not make_series("up", [host], 0).items() <= faults.items()]
    series = make_series("up", hosts, 1) | make_series("curlew_daemon_up", hosts, 1)
    for server in SERVERS:
        series |= make_series("curlew_server_kind", hosts, 1, server=server)
    inputs = [{"series": key, "values": f"{value}x4"} for key, value in (series | faults).items()]
    check = {"eval_time": "30s", "alertname": "CurlewIncident", "exp_alerts": expected_alerts}
    test = {"interval": "15s", "input_series": inputs, "alert_rule_test": [check]}
    path = tmp_path / "incidents.yml"
    document = {"rule_files": [str(ALERT_RULES)], "evaluation_interval": "5s", "tests": [test]}
    path.write_text(json.dumps(document))
    run_promtool("test", "rules", path)


@requires_mount_namespace
def test_alertmanager_mutes_the_effects_of_an_incident(tmp_path: Path) -> None:
    causes = [
        "CurlewIncident cause=detour site=a",
        "CurlewIncident cause=wrong_server server=c1",
        "CurlewIncident cause=cut_site site=d",
        "CurlewIncident cause=unreachable_server site=e",
        "CurlewIncident cause=contradiction site=f",
    ]
    effects = [
        "CurlewExporterDown site=d",
        "CurlewServerWrong server=c2 site=f",
        "CurlewRouteLonger server=b1 site=a",
        "CurlewBoundWide site=a",
        "CurlewServerWrong server=c1 site=b",
        "CurlewServerUnreachable server=a1 site=d",
    ]
    others = [
        "CurlewExporterDown site=e",
        "CurlewUnsynchronized site=a",
        "CurlewBoundWide site=b",
        "CurlewServerWrong server=c2 site=b",
    ]
    config = tmp_path / "alertmanager.yml"
    rules = (ALERT_RULES.parent / "inhibit.yml").read_text()
    config.write_text(f"route: {{receiver: none}}\nreceivers: [{{name: none}}]\n{rules}")
    address = f"127.0.0.1:{find_free_port(socket.SOCK_STREAM)}"
    amtool = (TOOLS_DIRECTORY / "bin/amtool", f"--alertmanager.url=http://{address}", "alert")

    def list_unmuted_alerts() -> set[str]:
        alerts = json.loads(run_program(*amtool, "query", "--output=json").stdout)
        return {
            " ".join(f"{key}={value}" for key, value in sorted(alert["labels"].items()))
            for alert in alerts
        }

    command = build_command(
        TOOLS_DIRECTORY / "bin/prometheus-alertmanager",
        *(f"--config.file={config}", f"--storage.path={tmp_path}", "--cluster.listen-address="),
        f"--web.listen-address={address}",
    )
    # Debian's build reads its templates from /usr/share.
    with start_program(*wrap_in_mounts({TOOLS_DIRECTORY / "share": Path("/usr/share")}, command)):
        wait_until(lambda: run_program(*amtool, "query").returncode == 0, "Alertmanager")
        for alert in causes + effects + others:
            assert run_program(*amtool, "add", *alert.split()).returncode == 0
        expected = {f"alertname={alert}" for alert in causes + others}
        wait_until(lambda: list_unmuted_alerts() == expected, "the inhibitions")
