"""The Rust and Java bindings work outside the checkout, against an installed Curlew."""

import csv
import os
import shutil
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from curlew_daemon import Host, start_local_servers
from programs import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_program
from test_install import run_tool

APPLICATION_MANIFEST = """
[package]
name = "record_commit"
version = "0.1.0"
edition = "2021"

[dependencies]
curlew-clock = { path = "../rust" }
"""


@pytest.fixture(scope="module")
def prefix(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("prefix")
    run_tool("cmake", "--install", BUILD_DIRECTORY, "--prefix", directory)
    return directory


@pytest.fixture(scope="module")
def host(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Host]:
    with start_local_servers(3) as addresses:
        new_host = Host(tmp_path_factory.mktemp("host"), addresses)
        with new_host.start_daemon():
            new_host.wait_for_rate()
            yield new_host


def check_example(command: list[Any], host: Host, directory: Path, **options: Any) -> None:
    path = directory / "commit.stamps"
    before_ns = time.time_ns()
    output = run_tool(*command, path, host.runtime_directory, **options)
    timestamp_ns = int(output.removeprefix("committed at "))
    assert before_ns < timestamp_ns < time.time_ns()
    first, second = csv.DictReader(run_program("curlewctl", "merge", path).stdout.splitlines())
    assert (first["event_id"], second["event_id"]) == ("1", "2")
    assert int(first["time_ns"]) < timestamp_ns < int(second["time_ns"])


def test_rust_crate(prefix: Path, host: Host, tmp_path: Path) -> None:
    crate = shutil.copytree(SOURCE_DIRECTORY / "bindings/rust", tmp_path / "rust")
    environment = os.environ | {
        "PKG_CONFIG_PATH": str(prefix / "lib/pkgconfig"),
        "LD_LIBRARY_PATH": str(prefix / "lib"),
        "CURLEW_RUNTIME_DIR": str(host.runtime_directory),
        "RUSTFLAGS": "--deny warnings",
    }
    version = run_program("curlewd", "--version").stdout.split()[-1]
    assert tomllib.loads((crate / "Cargo.toml").read_text())["package"]["version"] == version
    run_tool("cargo", "test", "--offline", cwd=crate, env=environment)
    costs = run_tool("cargo", "bench", "--offline", "--bench=call_cost", cwd=crate, env=environment)
    assert costs.count(" ns\n") == 9
    print(costs)

    application = tmp_path / "application"
    (application / "src").mkdir(parents=True)
    (application / "Cargo.toml").write_text(APPLICATION_MANIFEST)
    shutil.copy(crate / "examples/record_commit.rs", application / "src/main.rs")
    command = ["cargo", "run", "--offline", "--quiet", "--"]
    check_example(command, host, tmp_path, cwd=application, env=environment)


def test_java_package(prefix: Path, host: Host, tmp_path: Path) -> None:
    source = shutil.copytree(SOURCE_DIRECTORY / "bindings/java", tmp_path / "java")
    build = tmp_path / "build"
    run_tool(
        *("cmake", "-S", source, "-B", build, "-GNinja", f"-DCMAKE_PREFIX_PATH={prefix}"),
        "-DCMAKE_COMPILE_WARNING_AS_ERROR=ON",
    )
    assert "warning" not in run_tool("cmake", "--build", build)
    run_tool("cmake", "--install", build, "--prefix", prefix)
    shutil.rmtree(build)

    java = ["java", "-cp", prefix / "share/java/curlew.jar", f"-Djava.library.path={prefix}/lib"]
    check_example([*java, source / "examples/RecordCommit.java"], host, tmp_path)
    test_command = [*java, "-ea", "-Xcheck:jni", source / "tests/CallsTest.java", tmp_path]
    environment = os.environ | {"LC_ALL": "C.UTF-8"}
    assert run_tool(*test_command, host.runtime_directory, env=environment) == ""
    costs = run_tool(
        *java, source / "benchmarks/CallCost.java", tmp_path / "cost.stamps", host.runtime_directory
    )
    assert costs.count(" ns\n") == 9
    print(costs)
