"""The benchmark on a real kernel network."""

import csv
import json
import os
import statistics
from pathlib import Path

import pytest
from programs import SOURCE_DIRECTORY, run_program

SCRIPT = SOURCE_DIRECTORY / "benchmarks/kernel_network/run.sh"


@pytest.fixture(autouse=True)
def require_shaped_links() -> None:
    probe = (
        "ip link add type veth && /usr/sbin/tc qdisc add dev veth0 root tbf rate 8 burst 1 limit 1"
    )
    namespaces = ("--map-root-user", "--net", "--pid", "--fork", "--mount-proc")
    result = run_program("/usr/bin/unshare", *namespaces, "sh", "-c", probe)
    if result.returncode != 0:
        pytest.skip(f"no namespace with a shaped link: {result.stderr}")


def test_services_follow_their_oscillators_and_flows_fill_the_queue(tmp_path: Path) -> None:
    options = ("--hosts", 1, "--warmup", 10, "--duration", 5, "--record", tmp_path, "--json")
    result = run_program(SCRIPT, *options, "upload")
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


@pytest.mark.skipif(not os.access("/dev/net/tun", os.W_OK), reason="no TUN device")
def test_surveyed_host_avoids_the_longer_and_the_queued_member() -> None:
    result = run_program(SCRIPT, "--hosts=1", "--warmup=20", "--duration=3", "--json", "multipath")
    assert result.returncode == 0, result.stderr
    score = json.loads(result.stdout)["multipath"]["curlew"]
    assert score["coverage"] == 1
    # The longer member alone adds 200 us.
    assert score["bound_p50_us"] < 200
