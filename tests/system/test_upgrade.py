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
from pathlib import Path

import curlew
import pytest
from checked_readers import CheckedReaders, start_checked_readers
from curlew_daemon import Host, start_local_servers
from programs import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_program, start_program, wait_until

RELEASE_DIRECTORY = SOURCE_DIRECTORY / "build/releases"
# The arguments with which the reader program of each release runs two readers.
RELEASES = {"0.1.0": [2], "0.5.0": [2, 0]}
requires_releases = pytest.mark.skipif(
    not RELEASE_DIRECTORY.exists(), reason="scripts/build-releases.sh has not run"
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
    assert (len(page), magic, version, key) == (8544, b"CURLEWPG", 1, expected_key | 1)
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
