"""The fixtures of several test files: a headless browser and a replicated store."""

import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from postgres_nodes import Cluster, record_batches, start_cluster, wait_for_batches_on_every_node
from recorded_runs import BatchRow
from selenium import webdriver
from selenium.webdriver.chrome.service import Service


@pytest.fixture(scope="module")
def chromium() -> Iterator[webdriver.Chrome]:
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for argument in (
        *("--headless", "--disable-gpu", "--window-size=1300,1400", "--no-first-run"),
        *("--disable-background-networking", "--disable-component-update", "--disable-sync"),
        *("--disable-quic", "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND"),
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
    ):
        options.add_argument(argument)
    options.set_capability("goog:loggingPrefs", {"browser": "WARNING"})
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


@pytest.fixture
def browser(chromium: webdriver.Chrome) -> Iterator[webdriver.Chrome]:
    yield chromium
    # The page's security policy logs an error for any attempt to load a resource.
    assert chromium.get_log("browser") == []


@pytest.fixture
def cluster() -> Iterator[Cluster]:
    with start_cluster() as running_cluster:
        yield running_cluster


@pytest.fixture
def batches(cluster: Cluster, tmp_path: Path) -> set[BatchRow]:
    acknowledged_batches = record_batches(tmp_path, "first", cluster.wait_for_url())
    wait_for_batches_on_every_node(cluster, acknowledged_batches)
    return acknowledged_batches
