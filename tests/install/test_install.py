"""Curlew works outside the checkout, installed from the packages, from a clone and with pip."""

import csv
import gzip
import os
import re
import shlex
import shutil
import time
from pathlib import Path
from typing import Any

import pytest
from curlew_daemon import Host, start_local_servers
from live_bench import read_score, start_live_bench, write_scenario
from programs import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_program, start_program

CONSUMER_PROJECT = """
cmake_minimum_required(VERSION 3.25)
project(Consumer LANGUAGES {language})
find_package(Curlew 0.1 REQUIRED)
add_executable({name} "{source}")
set_target_properties({name} PROPERTIES OUTPUT_NAME read_time)
target_link_libraries({name} Curlew::curlew)
{subdirectory}
"""
WRITER_SCRIPT = """
import curlew, sys
clock = curlew.Clock(sys.argv[2])
with curlew.StampWriter(sys.argv[1]) as writer:
    for event_id in range(100):
        writer.append_event(clock, event_id)
"""


def run_tool(name: str | Path, *arguments: object, **options: Any) -> str:
    """Runs a program from PATH, requires success, and returns all its output."""
    result = run_program(shutil.which(name) or name, *arguments, timeout=2700, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout + result.stderr


def build_examples(prefix: Path, directory: Path, environment: dict[str, str]) -> list[list[Any]]:
    """Returns the command of each example, built with CMake and with pkg-config."""
    examples = prefix / "share/doc/curlew/examples"
    commands: list[list[Any]] = []
    flags = shlex.split(run_tool("pkg-config", "--cflags", "--libs", "curlew", env=environment))
    for name, compiler, source, subdirectory in [
        ("C", ["cc"], examples / "read_time.c", ""),
        ("CXX", ["c++", "-std=c++20"], examples / "read_time.cpp", ""),
        ("C_with_CXX", ["cc"], examples / "read_time.c", "add_subdirectory(../CXX cxx)"),
    ]:
        project = directory / name
        language = name.split("_")[0]
        project.mkdir()
        (project / "CMakeLists.txt").write_text(
            CONSUMER_PROJECT.format(
                name=name, language=language, source=source, subdirectory=subdirectory
            )
        )
        run_tool("cmake", "-S", project, "-B", project, "-GNinja", f"-DCMAKE_PREFIX_PATH={prefix}")
        run_tool("cmake", "--build", project)
        run_tool(
            *compiler,
            source,
            *flags,
            f"-Wl,-rpath,{prefix}/lib",
            "-o",
            project / "read_time_pkg_config",
        )
        commands += [[project / "read_time"], [project / "read_time_pkg_config"]]
    return commands


def create_virtual_environment(directory: Path) -> Path:
    run_tool("/usr/bin/python3", "-m", "venv", "--without-pip", "--system-site-packages", directory)
    return directory / "bin/python3"


def check_examples(
    commands: list[list[Any]], prefix: Path, directory: Path, environment: dict[str, str]
) -> None:
    with start_local_servers(3) as addresses:
        host = Host(directory, addresses)
        with start_program(prefix / "bin/curlewd", "--config", host.config_path):
            for command in commands:
                run_tool(
                    prefix / "bin/curlewctl",
                    "--runtime-dir",
                    host.runtime_directory,
                    "wait-sync",
                    "--max-bound",
                    "500us",
                )
                before_ns = time.time_ns()
                output = run_tool(*command, host.runtime_directory, env=environment, cwd=directory)
                time_ns, earliest_ns, latest_ns = map(int, re.findall(r"\d+", output))
                assert earliest_ns <= time_ns <= latest_ns
                assert before_ns <= latest_ns and earliest_ns <= time.time_ns()


def check_recording(prefix: Path, directory: Path, python_command: list[Any]) -> None:
    """An application's events reach the merge and the live stream, and the audit has their time."""
    control, stamps_directory = prefix / "bin/curlewctl", directory / "stamps"
    stamps_directory.mkdir(parents=True)
    (directory / "sources").write_text(f"host {stamps_directory}\n")
    with start_local_servers(3) as addresses:
        host = Host(directory, addresses)
        with start_program(prefix / "bin/curlewd", "--config", host.config_path) as daemon:
            host.wait_for_rate()
            publish = ["--runtime-dir", host.runtime_directory, "publish", stamps_directory]
            start_ns = time.time_ns()
            since = time.strftime("%FT%TZ", time.gmtime(start_ns // 10**9))
            with start_program(control, *publish, "--since", since):
                path = stamps_directory / "feed.stamps"
                run_tool(*python_command, "-Bc", WRITER_SCRIPT, path, host.runtime_directory)
                period = ["--from", start_ns, "--to", time.time_ns() + 10**7]
                stream = ["stream", "--sources=sources", "--output-dir=stream", *period]
                assert run_program(control, *stream, cwd=directory).returncode == 0
            daemon.terminate()
            assert daemon.wait(60) == 0
    for command in (["merge", path], ["follow", "--merger", directory / "stream", *period]):
        rows = csv.DictReader(run_program(control, *command).stdout.splitlines())
        assert [int(row["event_id"]) for row in rows if row["time_ns"]] == list(range(100))
    assert "Gaps: 0" in run_tool(control, "audit", "--state-dir", host.state_directory)


def check_installation(prefix: Path, directory: Path, python_command: list[Any]) -> None:
    environment = os.environ | {"PKG_CONFIG_PATH": str(prefix / "lib/pkgconfig")}
    commands = build_examples(prefix, directory, environment)
    commands.append([*python_command, "-B", prefix / "share/doc/curlew/examples/read_time.py"])
    check_examples(commands, prefix, directory, environment)
    check_recording(prefix, directory / "recording", python_command)

    scenario = write_scenario(
        directory, 8, (2, 'kind = "server_error", step = "200ms", servers = ["a1", "b1"]')
    )
    with start_live_bench(scenario, program=prefix / "bin/curlew-bench") as bench:
        assert read_score(bench, expected_exit_code=0)["promises"]["liars"] == "held"


requires_checkout = pytest.mark.skipif(
    not (SOURCE_DIRECTORY / ".git").exists(), reason="not a git checkout"
)


@pytest.fixture(scope="module")
def package_root(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The files of both packages. The packages are in its parent directory."""
    directory = tmp_path_factory.mktemp("package")
    run_tool("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory)
    for package in directory.glob("*.deb"):
        run_tool("dpkg-deb", "--extract", package, directory / "root")
    return directory / "root"


def test_installation_from_package(package_root: Path, tmp_path: Path) -> None:
    python_path = f"PYTHONPATH={package_root}/usr/lib/python3/dist-packages"
    check_installation(package_root / "usr", tmp_path, ["env", python_path, "/usr/bin/python3"])


def test_gateway_gets_no_bench_from_package(package_root: Path) -> None:
    (package,) = package_root.parent.glob("curlew_*.deb")
    dependencies = run_tool("dpkg-deb", "--field", package, "Depends")
    assert "libssl" in dependencies and not re.search("libpq|sqlite|bench", dependencies)
    programs = re.findall(r"/usr/bin/(\S+)", run_tool("dpkg-deb", "--contents", package))
    assert sorted(programs) == ["curlew-server", "curlewctl", "curlewd"]


@requires_checkout
def test_installation_and_hardened_packages_from_clone(tmp_path: Path) -> None:
    clone, prefix = tmp_path / "clone", tmp_path / "prefix"
    run_tool("git", "clone", "--depth=1", SOURCE_DIRECTORY.as_uri(), clone)
    # These options cut the compile time and leave the set of installed files unchanged.
    run_tool(
        clone / "scripts/package.sh", "-DCMAKE_UNITY_BUILD=ON", "-DCMAKE_CXX_FLAGS_RELEASE=-Og"
    )
    report = run_program(
        "/usr/bin/lintian", "--display-info", *clone.glob("build/package/*.deb")
    ).stdout
    # The project has no licence yet.
    assert re.findall(r"^E: \S+ (\S+)", report, re.M) == ["no-copyright-file"] * 2, report
    assert not re.search("hardening-no-(bindnow|pie|relro)", report), report

    python = create_virtual_environment(prefix)
    run_tool("cmake", "--install", clone / "build/debian", "--prefix", prefix)
    shutil.rmtree(clone)
    assert "__stack_chk_fail" in run_tool("nm", "--dynamic", prefix / "bin/curlewd")
    check_installation(prefix, tmp_path, [python])


@requires_checkout
def test_python_package_from_git_url(tmp_path: Path) -> None:
    python = create_virtual_environment(tmp_path / "environment")
    url = f"git+{SOURCE_DIRECTORY.as_uri()}#subdirectory=python"
    run_tool(
        python, "-m", "pip", "install", "--no-index", "--no-build-isolation", "--no-cache-dir", url
    )
    version = run_program("curlewd", "--version").stdout.split()[-1]
    assert f"Version: {version}" in run_tool(python, "-m", "pip", "show", "curlew-clock")
    check_examples(
        [[python, SOURCE_DIRECTORY / "examples/read_time.py"]], BUILD_DIRECTORY, tmp_path, {}
    )


def test_python_package_is_recompiled_after_a_header_changes(tmp_path: Path) -> None:
    python = create_virtual_environment(tmp_path / "environment")
    client_directory = tmp_path / "src/client"
    client_directory.mkdir(parents=True)
    (client_directory / "library.cpp").write_text('#include "library.h"\n')
    (tmp_path / "src/stamp_writer").mkdir()
    (tmp_path / "src/stamp_writer/exported_symbols.map").write_text("{ local: *; };")
    (tmp_path / "python").mkdir()
    shutil.copy(SOURCE_DIRECTORY / "python/setup.py", tmp_path / "python")
    shutil.copy(SOURCE_DIRECTORY / "CMakeLists.txt", tmp_path)
    for text in ("first header", "second header"):
        (client_directory / "library.h").write_text(f'char text[] = "{text}";\n')
        run_tool(python, "setup.py", "build_ext", cwd=tmp_path / "python")
        (library,) = tmp_path.glob("python/build/**/libcurlew.so.1")
        assert text.encode() in library.read_bytes()


@pytest.mark.parametrize("program", ["curlewd", "curlewctl", "curlew-server", "curlew-bench"])
def test_manual_from_package_covers_the_help_text(package_root: Path, program: str) -> None:
    (page,) = package_root.glob(f"usr/share/man/man?/{program}.[18].gz")
    page_text = gzip.decompress(page.read_bytes()).decode()
    assert run_tool("groff", "-man", "-ww", "-z", input=page_text) == ""
    help_text = run_tool(package_root / "usr/bin" / program, "--help")
    names = set(re.findall(r"^  ([a-z-]+) ", help_text, re.M)) - {"--version"}
    assert names
    assert names <= set(re.findall(r"[a-z-]+", re.sub(r"\\f.|\\", "", page_text)))


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
@pytest.mark.parametrize(
    "name",
    [
        *("curlewd", "curlew-metrics", "curlew-publish", "curlew-relay", "curlew-server"),
        *("curlew-stream", "curlew-wait-sync"),
    ],
)
def test_unit_from_package_is_valid_and_hardened(
    package_root: Path, tmp_path: Path, name: str
) -> None:
    unit = tmp_path / f"{name}.service"
    text = (package_root / "usr/lib/systemd/system" / unit.name).read_text()
    # Any other program, such as kill, would need a package dependency.
    assert not re.findall(r"^Exec\w+=(?![+-]*(?:curlew|sh )).*", text, flags=re.M)
    # These settings create directories on the disk at each start, so a failed disk prevents it.
    assert not re.findall(r"^(?:PrivateTmp|DynamicUser)=.*", text, flags=re.M)
    # A stop deletes the files of a writable tmpfs, although the daemon has reported their save.
    assert re.findall(r"^TemporaryFileSystem=(.*)", text, flags=re.M) == ["/tmp:ro /var/tmp:ro"]
    # A configuration that is briefly unreadable has the exit code of an invalid one.
    assert "RestartPreventExitStatus" not in text
    assert "\nRestart=" not in text or "\nStartLimitIntervalSec=0\n" in text
    unit.write_text(
        re.sub(r"^(Exec\w+=[+-]*)(?=curlew)", rf"\1{package_root}/usr/bin/", text, flags=re.M)
    )
    assert unit.name not in run_tool("systemd-analyze", "verify", "--man=no", unit)
    # Fails above an exposure of 2.0 on systemd's scale of 0 to 10.
    run_tool("systemd-analyze", "security", "--offline=yes", "--threshold=20", unit)
