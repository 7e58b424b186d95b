"""Programs built against earlier releases keep working while curlewd is upgraded.

scripts/build-releases.sh builds the real programs of those releases.
"""

import contextlib
import shutil
import struct
import subprocess
import sys
import time
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import curlew
import pytest
from checked_readers import CheckedReaders, start_checked_readers
from curlew_daemon import Host, start_local_servers
from programs import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_program, start_program, wait_until
from scripted_server import get_addresses, start_scripted_servers

RELEASE_DIRECTORY = SOURCE_DIRECTORY / "build/releases"
# The arguments with which the reader program of each release runs two readers.
RELEASES = {"0.1.0": [2], "0.5.0": [2, 0], "0.6.0": [2, 0]}
# A root dispersion of 26 is 396.7 us.
HEALTHY_SETTINGS = (
    'healthy_root_distance = "397us"\nhealthy_stratum = 1\nmax_reference_age = "5s"\n'
)
requires_releases = pytest.mark.skipif(
    not (RELEASE_DIRECTORY / "0.1.0").exists(), reason="scripts/build-releases.sh has not run"
)


def test_page_has_the_header_that_version_1_readers_require(tmp_path: Path) -> None:
    with start_local_servers(1) as addresses:
        host = Host(tmp_path, addresses)
        with host.start_daemon():
            host.wait_for_sync()
    page = (host.runtime_directory / "clock").read_bytes()
    magic, version, kind, _, key = struct.unpack_from("<8sIIQQ", page)
    boot_id = uuid.UUID(Path("/proc/sys/kernel/random/boot_id").read_text().strip())
    expected_key = 0xCBF29CE484222325
    for byte in bytes([version, kind]) + boot_id.bytes:
        expected_key = (expected_key ^ byte) * 0x100000001B3 % 2**64
    # Those readers require 8,256 bytes, and ignore the records after them.
    assert (len(page), magic, version, key) == (8576, b"CURLEWPG", 1, expected_key | 1)
    assert kind in (1, 2)


def build_previous_reader(release: str, library_directory: Path, program: Path) -> Path:
    """Links the inline reader of `release` to the libcurlew in `library_directory`."""
    command = ["c++", "-std=c++20", "-O2", "-Iinclude", "-Isrc", "-o", str(program)]
    command += ["tests/system/stress_readers/stress_readers.cpp", "-lcurlew", "-lfmt"]
    command += [f"-L{library_directory}", f"-Wl,-rpath,{library_directory}"]
    subprocess.run(command, cwd=RELEASE_DIRECTORY / release, check=True)
    return program


@requires_releases
@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("counter", ["auto", "monotonic_raw"])
def test_running_readers_stay_right_through_an_upgrade(
    tmp_path: Path, counter: str, release: str
) -> None:
    previous_build = RELEASE_DIRECTORY / release / "build"
    programs = [
        build_previous_reader(release, previous_build / "lib", tmp_path / "previous_library"),
        build_previous_reader(release, BUILD_DIRECTORY / "lib", tmp_path / "current_library"),
    ]
    with start_local_servers(3) as addresses, contextlib.ExitStack() as stack:
        host = Host(tmp_path, addresses, f'counter = "{counter}"')
        groups = [stack.enter_context(start_checked_readers(host.runtime_directory, 1))]
        for program in programs:
            process = start_program(
                program,
                host.runtime_directory,
                *RELEASES[release],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
            groups.append(CheckedReaders(stack.enter_context(process)))

        def count_unanswered() -> list[float]:
            return [readers.wait_for_answers()["unanswered"] for readers in groups]

        with start_program(previous_build / "bin/curlewd", "--config", host.config_path) as daemon:
            # curlewctl does not read the status file of release 0.1.0.
            clock = curlew.Clock(host.runtime_directory)
            wait_until(lambda: (clock.read().rate_bound_ppb or 1e9) < 1e5, "a rate")
            unanswered_counts = count_unanswered()
            daemon.terminate()
            daemon.wait(60)
        with host.start_daemon() as daemon:
            wait_until(lambda: host.run_control("status", "--json").stdout, "a new status file")
            assert host.wait_for_status(process_id=daemon.pid)["loaded_calibration"]
            host.wait_for_quorum()
            assert count_unanswered() == unanswered_counts
            (host.runtime_directory / "clock").unlink()
            host.wait_for_sync()
            count_unanswered()
            print([readers.check_totals() for readers in groups])


@requires_releases
@pytest.mark.parametrize(
    ("release", "library_build"),
    [
        *((release, BUILD_DIRECTORY) for release in RELEASES),
        ("0.1.0", RELEASE_DIRECTORY / "0.1.0/build"),
    ],
)
def test_previous_inline_reader_leaves_a_deleted_page_unless_it_has_the_first_library(
    tmp_path: Path, release: str, library_build: Path
) -> None:
    """The library of 0.1.0 is a documented limit, which a restart with the current one ends."""
    program = build_previous_reader(release, library_build / "lib", tmp_path / "reader")
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses)
        with start_program(
            program,
            host.runtime_directory,
            *RELEASES[release],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        ) as process:
            readers = CheckedReaders(process)
            with host.start_daemon():
                host.wait_for_rate()
                readers.wait_for_answers()
            shutil.rmtree(host.runtime_directory)
            time.sleep(0.02)
            before = readers.check_totals()
            time.sleep(1)
            after = readers.check_totals()
            # The totals are not read atomically.
            unanswered_share = (after["unanswered"] - before["unanswered"]) / (
                after["reads"] - before["reads"]
            )
            if library_build == BUILD_DIRECTORY:
                assert unanswered_share > 0.9
            else:
                assert unanswered_share == 0
            with host.start_daemon():
                readers.wait_for_answers()


def get_error_ns(host: Host) -> int:
    sources = host.query_json("sources").get("sources") or [{}]
    return sources[0].get("root_distance_ns") or 0


@contextlib.contextmanager
def start_previous_daemon(host: Host) -> Iterator[None]:
    """Yields once release 0.5.0 has saved a calibration, and stops it in order."""
    program = RELEASE_DIRECTORY / "0.5.0/build/bin/curlewd"
    with start_program(program, "--config", host.config_path) as daemon:
        wait_until((host.state_directory / "calibration").exists, "a save")
        # That release takes a constant root distance for healthy after 2.1 s.
        time.sleep(3)
        yield
        daemon.terminate()
        assert daemon.wait(60) == 0


@requires_releases
@pytest.mark.parametrize(
    ("root_dispersion", "changed_fields", "expected_errors_ns"),
    [
        (26, {}, range(5_000, 5_001)),
        (26, {"root_dispersion": 30}, range(65_000, 67_000)),
        (26, {"stratum": 10, "reference_id": bytes([127, 127, 1, 1]), "root_dispersion": 0}, None),
        (1, {"stratum": 11, "reference_id": bytes([192, 0, 2, 1]), "root_dispersion": 0}, None),
    ],
    ids=["healthy", "grown_distance", "orphan", "child_of_orphan"],
)
@pytest.mark.parametrize("follows_rollback", [False, True])
def test_upgrade_applies_max_error_only_to_a_healthy_server(
    tmp_path: Path,
    root_dispersion: int,
    changed_fields: dict[str, Any],
    expected_errors_ns: range | None,
    follows_rollback: bool,
) -> None:
    with start_scripted_servers(1) as (server,):
        server.header = server.header._replace(stratum=1, root_dispersion=root_dispersion)
        host = Host(tmp_path, get_addresses([server]))
        previous_config = host.config_path.read_text() + 'max_error = "5us"\n'
        config = previous_config + HEALTHY_SETTINGS
        if follows_rollback:
            host.config_path.write_text(config)
            with host.start_daemon():
                wait_until(lambda: get_error_ns(host) == 5_000, "the use of max_error")
        host.config_path.write_text(previous_config)
        with start_previous_daemon(host):
            server.header = server.header._replace(**changed_fields)
            time.sleep(1)
        refusal = run_program("curlewd", "--config", host.config_path)
        assert (refusal.returncode, "survey" in refusal.stderr) == (2, True)
        host.config_path.write_text(config)
        with host.start_daemon() as daemon:
            assert host.wait_for_status(process_id=daemon.pid)["loaded_calibration"]
            if expected_errors_ns is not None:
                wait_until(lambda: get_error_ns(host) in expected_errors_ns, "the declared error")
                host.read_checked_time()
            else:
                wait_until(lambda: "healthy_stratum" in host.run_control("sources").stdout, "a key")
                time.sleep(3)
                assert host.query_json("status")["exchange_count"] == 0


@requires_releases
@pytest.mark.parametrize("previous_setting", ["", 'max_error = "10us"\n'])
def test_upgrade_with_a_lower_max_error_trusts_healthy_servers(
    tmp_path: Path, previous_setting: str
) -> None:
    with start_scripted_servers(1) as (server,):
        server.header = server.header._replace(stratum=1, root_dispersion=26)
        host = Host(tmp_path, get_addresses([server]))
        config = host.config_path.read_text()
        host.config_path.write_text(config + previous_setting)
        with start_previous_daemon(host):
            pass
        host.config_path.write_text(config + 'max_error = "5us"\n' + HEALTHY_SETTINGS)
        with host.start_daemon() as daemon:
            assert host.wait_for_status(process_id=daemon.pid)["loaded_calibration"]
            wait_until(lambda: get_error_ns(host) == 5_000, "the use of max_error")
            host.read_checked_time()


@requires_releases
def test_stamp_writers_of_the_latest_release_run_on_the_current_library(tmp_path: Path) -> None:
    """The C++ example and the Python package of 0.5.0 each write a file with both libraries."""
    release_directory = RELEASE_DIRECTORY / "0.5.0"
    command = ["c++", "-std=c++20", "-Iinclude", "examples/capture_events.cpp", "-Lbuild/lib"]
    subprocess.run([*command, "-lcurlew", "-o", tmp_path / "a"], cwd=release_directory, check=True)
    shutil.copytree(release_directory / "python/curlew", tmp_path / "curlew")
    script = """
import curlew, sys
clock = curlew.Clock(sys.argv[2])
with curlew.StampWriter(sys.argv[1]) as writer:
    writer.append_stamp(clock.now(), 1)
    writer.append_stamp(None, 2)
"""
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses)
        with host.start_daemon():
            host.wait_for_sync()
            for version, build in ((2, release_directory / "build"), (3, BUILD_DIRECTORY)):
                for index, program in enumerate((["./a"], [sys.executable, "-Bc", script])):
                    path = tmp_path / f"{version}-{index}.stamps"
                    subprocess.run(
                        [*program, path, host.runtime_directory],
                        cwd=tmp_path,
                        env={"LD_LIBRARY_PATH": str(build.resolve() / "lib")},
                        check=True,
                    )
                    assert path.read_bytes()[8] == version
    result = run_program("curlewctl", "merge", *tmp_path.glob("*.stamps"))
    assert (result.returncode, result.stdout.count("\n")) == (0, 1 + 2 * 1002)
    assert result.stdout.count(",append_time\n") == 1
