"""The fixtures of several test files: a headless browser and three PostgreSQL stores."""

import os
import shutil
from collections.abc import Iterator

import pytest
from postgres_nodes import NODE_INDEXES, Cluster, create_cluster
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


@pytest.fixture(scope="module")
def shared_cluster() -> Iterator[Cluster]:
    with create_cluster() as new_cluster:
        new_cluster.resume_nodes()
        for index in NODE_INDEXES:
            new_cluster.copy_disk(index, new_cluster.directory / f"initial{index}")
        yield new_cluster


@pytest.fixture
def cluster(shared_cluster: Cluster) -> Cluster:
    """Three running servers without tables. Restoring a snapshot is faster than initdb."""
    for index in NODE_INDEXES:
        shared_cluster.replace_disk(index, shared_cluster.directory / f"initial{index}")
    shared_cluster.resume_nodes()
    return shared_cluster
