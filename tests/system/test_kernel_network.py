"""The benchmark on a real kernel network."""

import csv
import json
import statistics
from pathlib import Path

import pytest
from programs import SOURCE_DIRECTORY, run_program


def test_services_follow_their_oscillators_and_flows_fill_the_queue(tmp_path: Path) -> None:
    probe = (
        "ip link add type veth && /usr/sbin/tc qdisc add dev veth0 root tbf rate 8 burst 1 limit 1"
    )
    namespaces = ("--map-root-user", "--net", "--pid", "--fork", "--mount-proc")
    result = run_program("/usr/bin/unshare", *namespaces, "sh", "-c", probe)
    if result.returncode != 0:
        pytest.skip(f"no namespace with a shaped link: {result.stderr}")

    script = SOURCE_DIRECTORY / "benchmarks/kernel_network/run.sh"
    options = ("--hosts", 1, "--warmup", 10, "--duration", 5, "--record", tmp_path, "--json")
    result = run_program(script, *options, "upload")
    assert result.returncode == 0, result.stderr

    scores = json.loads(result.stdout)["upload"]
    assert list(scores) == ["curlew", "chrony", "chrony-tuned"]
    assert scores["curlew"]["coverage"] == 1
    # Without correction, the oscillator of the default seed would be 450 us wrong.
    assert scores["curlew"]["error_p50_us"] < 200
    assert scores["chrony"]["error_p50_us"] < 200
    with (tmp_path / "upload.csv").open() as file:
        rows = list(csv.DictReader(file))
    assert min(float(row[key]) for row in rows for key in ("forward_us", "reverse_us")) >= 0
    assert statistics.median(float(row["forward_us"]) for row in rows[-18:]) > 500
