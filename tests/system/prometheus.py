"""The shipped alert rules and the programs of Prometheus."""

import contextlib
import dataclasses
import http.client
import json
import re
import socket
import urllib.parse
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from chrony import TOOLS_DIRECTORY
from programs import SOURCE_DIRECTORY, find_free_port, run_program, start_program, wait_until

ALERT_RULES = SOURCE_DIRECTORY / "packaging/prometheus/alerts.yml"
PROMETHEUS = TOOLS_DIRECTORY / "bin/prometheus"
# The longest that the rules support.
SCRAPE_INTERVAL_S = 15


def list_host_metric_names() -> set[str]:
    """Returns the hosts' metrics that the alert rules read."""
    # The other names are those of recording rules and of the stream's mergers.
    return set(re.findall(r"(?<!:)curlew_(?!stream_)\w+", ALERT_RULES.read_text()))


def run_promtool(*arguments: object, input_text: str = "") -> None:
    result = run_program(TOOLS_DIRECTORY / "bin/promtool", *arguments, input=input_text)
    assert result.returncode == 0, result.stdout + result.stderr


@dataclasses.dataclass
class Prometheus:
    address: str
    process_id: int

    @property
    def url(self) -> str:
        return f"http://{self.address}"

    def query_api(self, path: str, **parameters: object) -> Any:
        """Returns the data of a path of the HTTP API, or None after a failure."""
        query = f"?{urllib.parse.urlencode(parameters)}" if parameters else ""
        with contextlib.closing(http.client.HTTPConnection(self.address)) as connection:
            try:
                connection.request("GET", f"/api/v1/{path}{query}")
            except ConnectionRefusedError:
                return None
            response = connection.getresponse()
            return json.load(response)["data"] if response.status == 200 else None


@contextlib.contextmanager
def start_prometheus(
    directory: Path,
    site_targets: dict[str, list[str]],
    *options: str,
    scrape_interval_s: int = SCRAPE_INTERVAL_S,
    target_groups: Sequence[object] = (),
    has_rules: bool = True,
) -> Iterator[Prometheus]:
    """The targets of the site "" get no label. With `options`, the caller waits for the start."""
    groups = [{"targets": value, "labels": {"site": key}} for key, value in site_targets.items()]
    config = {
        "global": {"scrape_interval": f"{scrape_interval_s}s"},
        "rule_files": [str(ALERT_RULES)] if has_rules else [],
        "scrape_configs": [{"job_name": "curlew", "static_configs": [*groups, *target_groups]}],
    }
    (directory / "prometheus.yml").write_text(json.dumps(config))
    address = f"127.0.0.1:{find_free_port(socket.SOCK_STREAM)}"
    with start_program(
        PROMETHEUS,
        *(f"--config.file={directory}/prometheus.yml", f"--storage.tsdb.path={directory}/data"),
        *(f"--web.listen-address={address}", "--log.level=warn", *options),
    ) as process:
        prometheus = Prometheus(address, process.pid)
        if not options:
            wait_until(lambda: bool(prometheus.query_api("query", query="1")), "Prometheus")
        yield prometheus
