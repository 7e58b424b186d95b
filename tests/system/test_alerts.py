"""The Prometheus alert rules."""

import json
from pathlib import Path

from prometheus import ALERT_RULES, run_promtool


def test_alert_rules() -> None:
    run_promtool("check", "rules", "--lint-fatal", ALERT_RULES)
    run_promtool("test", "rules", Path(__file__).parent / "fixtures/alerts_test.yml")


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
