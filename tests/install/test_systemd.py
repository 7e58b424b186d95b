"""apt installs and upgrades the packages on a minimal Debian, whose systemd runs the units."""

import contextlib
import csv
import json
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from checked_readers import CheckedReaders
from debian_container import (
    Container,
    find_own_cgroup,
    remove_stale_cgroups,
    requires_container,
)
from programs import (
    BUILD_DIRECTORY,
    SOURCE_DIRECTORY,
    Process,
    run_program,
    start_program,
    wait_until,
)
from test_install import run_tool
from test_upgrade import RELEASE_DIRECTORY, build_previous_reader, requires_releases

pytestmark = requires_container

CONFIG_PATH = "/etc/curlew/curlewd.toml"
CONFIG = "".join(f'[[server]]\naddress = "127.0.1.{index}"\n' for index in (1, 2, 3))
# An upgrade does not restart this unit.
TEST_SERVER_UNIT = """
[Service]
ExecStart=curlew-server --local --threads 1 --max-error 1us --listen 127.0.1.%i
[Install]
WantedBy=multi-user.target
"""
# Appends an event each millisecond until its input ends. Prints the counts of all events, and of
# those without a time.
WRITER_SCRIPT = """
import curlew, select, sys
clock = curlew.Clock()
event_count = unanswered_count = 0
with curlew.StampWriter(sys.argv[1], max_file_age_ns=2_000_000_000) as writer:
    print("started", flush=True)
    while not select.select([sys.stdin], [], [], 0.001)[0]:
        stamp = clock.now()
        writer.append_stamp(stamp, event_count)
        event_count += 1
        unanswered_count += stamp is None
print(event_count, unanswered_count)
"""


def build_package(build_directory: Path, component: str, output_directory: Path) -> Path:
    run_tool(
        *("cpack", "--config", build_directory / "CPackConfig.cmake", "-B", output_directory),
        *("-D", f"CPACK_COMPONENTS_ALL={component}"),
    )
    (package,) = output_directory.glob("*.deb")
    return package


@pytest.fixture
def previous_package(previous_version: str, tmp_path: Path) -> Path:
    build_directory = RELEASE_DIRECTORY / previous_version / "build"
    # Only the package needs this program, which 0.5.0 did not have.
    if (build_directory / "packaging/check_config").exists():
        run_tool("cmake", "--build", build_directory, "--target", "check-config")
    return build_package(build_directory, "product", tmp_path / "previous")


def install_package(container: Container, package: Path) -> None:
    result = container.install_packages(package)
    assert result.returncode == 0, result.stdout


def start_daemon(container: Container) -> None:
    container.write_file("/etc/systemd/system/test-server@.service", TEST_SERVER_UNIT)
    container.write_file(CONFIG_PATH, CONFIG)
    container.run_shell(
        "systemctl enable --now test-server@1 test-server@2 test-server@3 "
        "curlewd curlew-metrics curlew-wait-sync"
    )


def query_json(container: Container, subcommand: str) -> Any:
    return json.loads(container.try_shell(f"curlewctl --json {subcommand}").stdout)


def wait_for_daemon(container: Container, version: str) -> Any:
    """Returns the status once the unit's process has `version`, and answers."""
    process_id = int(container.run_shell("systemctl show --value -p MainPID curlewd"))
    wait_until(lambda: query_json(container, "status").get("process_id") == process_id, "a status")
    container.run_shell("curlewctl wait-sync")
    status = query_json(container, "status")
    assert status["version"] == version
    return status


def read_metrics(container: Container) -> str:
    script = "import urllib.request as r; print(r.urlopen('http://127.0.0.1:9823/metrics').read())"
    return wait_until(lambda: container.try_shell(f'python3 -c "{script}"').stdout, "the metrics")


def start_script(container: Container, script: str) -> contextlib.AbstractContextManager[Process]:
    return start_program(
        *container.wrap_script(script), stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )


@contextlib.contextmanager
def start_writer(container: Container, path: str, prefix: str = "") -> Iterator[Process]:
    container.write_file("/srv/writer.py", WRITER_SCRIPT)
    with start_script(container, f"exec {prefix} python3 /srv/writer.py {path}") as writer:
        assert writer.stdout and writer.stdout.readline() == "started\n"
        yield writer


def check_events(writer_output: str, merged_text: str) -> None:
    """Requires every event of the writer, in order and with a time."""
    event_count, unanswered_count = map(int, writer_output.split())
    assert event_count > 0 and unanswered_count == 0
    event_ids = [int(row["event_id"]) for row in csv.DictReader(merged_text.splitlines())]
    assert event_ids == list(range(event_count))


def check_audit(container: Container, start_time: str, end_time: str) -> None:
    command = (
        f"curlewctl audit --from {start_time} --to {end_time} --tolerance 1ms "
        "--fail-on-violation --allow-untraceable"
    )
    # The daemon writes its history every few seconds.
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: container.try_shell(command).returncode == 0, "the history")
    container.run_shell(command)


def read_date(container: Container) -> str:
    return container.run_shell("date -u +%FT%T.%NZ")


def get_version() -> str:
    return run_program("curlewd", "--version").stdout.split()[-1]


def check_stream(container: Container) -> None:
    """An unprivileged application's events pass through the publisher and a merger."""
    container.write_file("/etc/curlew/stream-sources", "host1 /var/lib/curlew-stamps\n")
    container.run_shell("systemctl enable --now curlew-publish")
    # It must outlive the applications at a shutdown.
    assert "basic.target" in container.run_shell("systemctl show -p Before curlew-publish")
    wait_until(container.get_path("/var/lib/curlew-stamps/curlew-index/listing").exists, "an index")
    # As docs/stream.md requires: the first slice must begin after the index.
    container.run_shell("sleep 1")
    container.run_shell("systemctl enable --now curlew-stream")
    wait_until(container.get_path("/var/lib/curlew-stream/status").exists, "the merger")
    prefix = "setpriv --reuid nobody --regid nogroup --groups curlew-stamps"
    with start_writer(container, "/var/lib/curlew-stamps/feed.stamps", prefix) as writer:
        stamps_directory = container.get_path("/var/lib/curlew-stamps")
        wait_until(lambda: list(stamps_directory.glob("*[0-9].stamps")), "a finished file")
        writer_output = writer.communicate()[0]
    check_events(writer_output, container.run_shell("curlewctl merge /var/lib/curlew-stamps/*s"))
    command = "timeout 120 curlewctl follow --merger /var/lib/curlew-stream --to now"
    check_events(writer_output, container.run_shell(command))
    assert "warning" not in container.run_shell("journalctl -u curlew-publish")


def check_server_units(container: Container) -> None:
    container.write_file(CONFIG_PATH, "relay = true\n" + CONFIG)
    container.write_file(
        "/etc/default/curlew",
        'RELAY_OPTIONS="--listen 127.0.2.1"\nSERVER_OPTIONS="--local --listen 127.0.2.2"\n',
    )
    container.run_shell(
        "systemctl restart curlewd; systemctl enable --now curlew-relay curlew-server"
    )
    for address in ("127.0.2.1", "127.0.2.2"):
        container.run_shell(
            f"systemd-run curlewd --server {address} --state-dir /srv/{address} "
            f"--runtime-dir /run/{address}; curlewctl --runtime-dir /run/{address} wait-sync"
        )
    container.run_shell("systemctl reload curlewd curlew-relay curlew-server")


def test_every_unit_runs_after_a_first_installation(
    container: Container, package: Path, tmp_path: Path
) -> None:
    install_package(container, package)
    start_daemon(container)
    wait_until(lambda: (query_json(container, "now")["rate_bound_ppb"] or 1e9) < 1e5, "a rate")
    start_time = read_date(container)
    assert f'version="{get_version()}"' in read_metrics(container)
    check_stream(container)
    check_audit(container, start_time, read_date(container))
    check_server_units(container)
    assert container.run_shell("systemctl show --value -p NFileDescriptorStore curlewd") == "1"
    assert set(container.run_shell("systemctl show --value -p NRestarts 'curlew*'").split()) == {
        "0"
    }

    install_package(container, build_package(BUILD_DIRECTORY, "bench", tmp_path / "bench"))
    container.run_shell("curlew-bench simulate /usr/share/curlew/scenarios/demo.toml --hosts 8")

    container.shut_down(is_crash=False)
    container.boot()
    assert wait_for_daemon(container, get_version())["loaded_calibration"]
    states = container.run_shell("systemctl show --value -p ActiveState 'curlew*.service'")
    assert states.split() == ["active"] * 7

    container.run_shell("dpkg --purge curlew curlew-bench; test -d /var/lib/curlew/history")
    assert container.run_shell("systemctl list-units --no-legend 'curlew*'") == ""
    assert container.run_shell("find /etc/systemd /usr -name '*curlew*'") == ""


@requires_releases
@pytest.mark.parametrize("previous_version", ["0.5.0", "0.6.0"])
def test_applications_keep_their_answers_through_an_upgrade(
    container: Container, package: Path, previous_package: Path, previous_version: str
) -> None:
    install_package(container, previous_package)
    library_directory = RELEASE_DIRECTORY / previous_version / "build/lib"
    build_previous_reader(previous_version, library_directory, container.get_path("/srv/reader"))
    start_daemon(container)
    # With this rate bound, a holdover outlasts any restart.
    wait_until(lambda: (query_json(container, "now")["rate_bound_ppb"] or 1e9) < 3e4, "a rate")
    start_time = read_date(container)
    with (
        start_script(container, "exec /srv/reader /run/curlew 2 0") as reader_process,
        start_writer(container, "/srv/feed.stamps") as writer,
    ):
        readers = CheckedReaders(reader_process)
        unanswered_count = readers.wait_for_answers()["unanswered"]
        install_package(container, package)
        assert wait_for_daemon(container, get_version())["loaded_calibration"]
        assert query_json(container, "now")["rate_bound_ppb"] < 3e4
        assert f'version="{get_version()}"' in read_metrics(container)
        check_audit(container, start_time, read_date(container))
        assert readers.wait_for_answers()["unanswered"] == unanswered_count
        writer_output = writer.communicate()[0]
        check_events(writer_output, container.run_shell("curlewctl merge /srv/*.stamps"))

        with start_script(container, "exec /srv/reader /run/curlew 2 0") as restarted_process:
            restarted_readers = CheckedReaders(restarted_process)
            restarted_readers.wait_for_answers()
            install_package(container, previous_package)
            wait_for_daemon(container, previous_version)
            restarted_readers.wait_for_answers()
        readers.wait_for_answers()


@requires_releases
@pytest.mark.parametrize("previous_version", ["0.5.0"])
def test_refused_configuration_leaves_the_previous_release_intact(
    container: Container, package: Path, previous_package: Path, previous_version: str
) -> None:
    install_package(container, previous_package)
    start_daemon(container)
    process_id = wait_for_daemon(container, previous_version)["process_id"]

    def check_refusal(expected_text: str) -> None:
        result = container.install_packages(package)
        assert result.returncode != 0 and expected_text in result.stdout, result.stdout
        assert container.run_shell("dpkg --audit curlew; dpkg --verify curlew") == ""
        container.run_shell("apt-get check")
        assert wait_for_daemon(container, previous_version)["process_id"] == process_id

    # dpkg alone installs no dependency, as in the recovery from an interrupted upgrade.
    shutil.copy(package, container.get_path("/srv/new.deb"))
    assert container.try_shell("dpkg --install /srv/new.deb").returncode != 0
    assert wait_for_daemon(container, previous_version)["process_id"] == process_id

    # The check has the daemon's user.
    container.run_shell(f"chmod 600 {CONFIG_PATH}")
    check_refusal("Permission denied")
    container.run_shell(f"chmod 644 {CONFIG_PATH}")

    container.write_file("/etc/hosts", "127.0.1.3 pool.test\n")
    container.write_file(CONFIG_PATH, CONFIG.replace("127.0.1.3", "pool.test") + "pool = true\n")
    check_refusal("pool")
    container.run_shell(f"kill -KILL {process_id}")
    wait_until(lambda: query_json(container, "status")["process_id"] != process_id, "a restart")
    wait_for_daemon(container, previous_version)
    for is_crash in (False, True):
        container.shut_down(is_crash)
        container.boot()
        wait_for_daemon(container, previous_version)

    container.write_file(CONFIG_PATH, CONFIG)
    install_package(container, package)
    wait_for_daemon(container, get_version())


# Each case is a script that changes a healthy host, and a part of the refusal or None.
# "override LINE..." writes a drop-in of curlewd, and "move_state MODE" selects /srv/state.
UPGRADE_CASES = [
    ("override ExecStart= 'ExecStart=curlewd --config=/etc/old.toml'", "curlewctl survey"),
    (
        "echo 'OPTIONS=--config /etc/old.toml' >/etc/default/curlew; "
        "override EnvironmentFile=/etc/default/curlew ExecStart= 'ExecStart=curlewd $OPTIONS'",
        "curlewctl survey",
    ),
    (
        "override WorkingDirectory=/etc ExecStart= "
        "'ExecStart=nice /usr/bin/curlewd \\' '# Comment' '--config old.toml'",
        "curlewctl survey",
    ),
    ("override ExecStart= 'ExecStart=-curlewd --server 127.1'", "four decimal numbers"),
    (f"override ExecStart= 'ExecStart=curlewd --config {CONFIG_PATH} --trace t.gz'", "--trace"),
    (f"sed -i '1i vmclock = \"/dev/vmclock0\"' {CONFIG_PATH}", "cannot map /dev/vmclock0"),
    ("move_state 775; override BindPaths=/srv/state", "writable by other users"),
    ("move_state 750; override BindPaths=/srv/state", None),
    (f"move_state 750; sed -i '1i durable_ceiling = true' {CONFIG_PATH}", "cannot write to"),
    (f"sed -i '1i runtime_dir = \"/run/other\"' {CONFIG_PATH}", "cannot create directory"),
    # The unit repairs the default directories.
    ("systemctl stop curlewd; rm -r /run/curlew /var/lib/curlew", None),
    ("chmod 770 /var/lib/curlew; chown -R root: /var/lib/curlew", None),
    ("mv /etc/curlew /etc/curlew-moved", "No such file"),
    # The daemon's sandbox hides /tmp.
    (f"mv {CONFIG_PATH} /tmp; ln -s /tmp/curlewd.toml /etc/curlew", "No such file"),
    (f"systemctl stop curlewd; cp /etc/old.toml {CONFIG_PATH}", "curlewctl survey"),
    (f"systemctl mask --now curlewd; cp /etc/old.toml {CONFIG_PATH}", "rename it"),
    ("echo 'METRICS_OPTIONS=--listen 0' >/etc/default/curlew", "curlew-metrics.service: --listen"),
    (
        "echo 'SERVER_OPTIONS=--listen=127.000.0.9' >/etc/default/curlew; "
        "systemctl start curlew-server",
        "curlew-server.service: --listen",
    ),
    ("echo 'SERVER_OPTIONS=--listen 0' >/etc/default/curlew", None),
    (
        "echo 'SERVER_OPTIONS=--listen 127.0.0.9 --threads 1' >/etc/default/curlew; "
        "systemctl start curlew-server",
        None,
    ),
    ("chmod 700 /var/lib/dpkg", None),
    ("systemctl disable --now curlewd; rm -r /etc/curlew", None),
    # Another unit may run the daemon as root.
    (f"systemctl disable --now curlewd; chmod 600 {CONFIG_PATH}", None),
    (
        f"cp /etc/old.toml {CONFIG_PATH}; override ExecStart= "
        "'ExecStart=curlewd --server 127.0.1.1 --server 127.0.1.2 --server unresolvable.invalid'",
        None,
    ),
    (
        f"mv {CONFIG_PATH} '/etc/curlew/a b.toml'; "
        "override ExecStart= 'ExecStart=curlewd --config \"/etc/curlew/a b.toml\"'",
        None,
    ),
    (
        f"cp {CONFIG_PATH} /etc/new.toml; cp /etc/old.toml {CONFIG_PATH}; "
        f"override BindReadOnlyPaths=/etc/new.toml:{CONFIG_PATH}",
        None,
    ),
    (
        f"(umask 77; echo 1 AES128 HEX:{'ab' * 16} >/etc/keys); "
        f"sed -i '1i key_file = \"/run/credentials/curlewd.service/keys\"' {CONFIG_PATH}; "
        f"echo 'key = 1' >>{CONFIG_PATH}; override LoadCredential=keys:/etc/keys",
        None,
    ),
]
CASE_PROLOGUE = """
drop_in_directory=/etc/systemd/system/curlewd.service.d
override() { printf '%s\\n' [Service] "$@" >$drop_in_directory/case.conf; }
move_state() {
  install -d -o curlew -m $1 /srv/state
  sed -i '1i state_dir = "/srv/state"' /etc/curlew/curlewd.toml
}
rm -rf $drop_in_directory /etc/default/curlew /etc/curlew /etc/curlew-moved
mkdir $drop_in_directory; cp -a /etc/curlew-valid /etc/curlew; chmod 755 /var/lib/dpkg
systemctl unmask curlewd; systemctl stop curlew-server; systemctl enable --now curlewd
"""


def test_upgrade_is_refused_exactly_if_a_service_would_not_start(
    container: Container, package: Path
) -> None:
    install_package(container, package)
    start_daemon(container)
    container.write_file("/etc/old.toml", CONFIG + 'max_error = "5us"\n')
    container.run_shell(
        f"cp -a /etc/curlew /etc/curlew-valid; dpkg-deb --control /srv/{package.name} "
        "/var/lib/dpkg/control"
    )
    for script, expected_text in UPGRADE_CASES:
        container.run_shell(CASE_PROLOGUE + script)
        result = container.try_shell("/var/lib/dpkg/control/preinst upgrade 1 2")
        assert (result.returncode != 0) == bool(expected_text), (script, result.stderr)
        assert (expected_text or "") in result.stderr, script
        if not expected_text and container.try_shell("systemctl is-active curlewd").returncode == 0:
            container.run_shell("systemctl restart curlewd")
            wait_for_daemon(container, get_version())
        assert container.run_shell("find /run /usr/lib -name 'curlew-upgrade*'") == ""


def test_killed_test_leaves_no_process_mount_or_cgroup(base_root: Path, tmp_path: Path) -> None:
    script = """
import sys, pathlib, debian_container
with debian_container.start_container(*map(pathlib.Path, sys.argv[1:])) as container:
    print(container.get_path("/"), flush=True)
    sys.stdin.read()
"""
    search_path = f"{Path(__file__).parent}:{SOURCE_DIRECTORY}/tests/system"
    with start_program(
        *(sys.executable, "-Bc", script, base_root, tmp_path),
        env=os.environ | {"PYTHONPATH": search_path},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as process:
        assert process.stdout
        container_root = Path(process.stdout.readline().strip())
        assert (container_root / "run/systemd/system").exists()
        assert str(tmp_path) not in Path("/proc/self/mounts").read_text()
        process.kill()
        process.wait()
    parent = find_own_cgroup()
    assert parent
    wait_until(lambda: not container_root.exists(), "the end of the container")

    def is_cgroup_removed() -> bool:
        remove_stale_cgroups(parent)
        return not list(parent.glob(f"curlew-test-{process.pid}-*"))

    wait_until(is_cgroup_removed, "the removal of the cgroup")
    shutil.rmtree(tmp_path / "changes")
