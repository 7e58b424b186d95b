"""The packaged daemon while the file system of its state directory fails, stalls or returns."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from debian_container import Container, requires_container
from programs import run_program, wait_until
from test_systemd import (
    CONFIG,
    CONFIG_PATH,
    get_version,
    install_package,
    query_json,
    start_daemon,
    wait_for_daemon,
)

pytestmark = requires_container

STATE_DIRECTORY = "/var/lib/curlew"


@pytest.fixture
def host(container: Container, package: Path) -> Container:
    install_package(container, package)
    start_daemon(container)
    wait_for_daemon(container, get_version())
    return container


@pytest.fixture
def disk_device(tmp_path: Path) -> Iterator[str]:
    image = tmp_path / "disk"
    run_program("/usr/sbin/mkfs.ext4", "-q", image, "64M").check_returncode()
    result = run_program("/usr/sbin/losetup", "--find", "--show", image)
    if result.returncode != 0:
        pytest.skip(f"no loop device: {result.stderr}")
    yield result.stdout.strip()
    run_program("/usr/sbin/losetup", "--detach", result.stdout.strip())


def get_main_process_id(host: Container) -> int:
    return int(host.run_shell("systemctl show --value -p MainPID curlewd"))


def wait_for_save(host: Container) -> None:
    wait_until(host.get_path(f"{STATE_DIRECTORY}/calibration").exists, "a saved calibration")


def test_daemon_starts_although_its_mount_fails(host: Container) -> None:
    host.write_file("/etc/fstab", f"/srv/missing {STATE_DIRECTORY} ext4 nofail 0 0\n")
    host.shut_down(is_crash=False)
    host.boot()
    assert host.try_shell("systemctl is-failed var-lib-curlew.mount").returncode == 0
    assert get_main_process_id(host) != 0
    wait_for_daemon(host, get_version())


def test_daemon_keeps_running_when_systemd_stops_its_mount(host: Container) -> None:
    host.write_file("/etc/fstab", f"tmpfs {STATE_DIRECTORY} tmpfs nofail 0 0\n")
    host.run_shell(
        f"systemctl stop curlewd; rm -r {STATE_DIRECTORY}/*; systemctl daemon-reload; "
        "systemctl start var-lib-curlew.mount; systemctl start curlewd"
    )
    process_id = wait_for_daemon(host, get_version())["process_id"]
    host.run_shell("systemctl stop var-lib-curlew.mount")
    assert get_main_process_id(host) == process_id
    wait_for_save(host)
    wait_for_daemon(host, get_version())


@pytest.mark.parametrize("mount_point", [STATE_DIRECTORY, "/var/lib"])
def test_daemon_saves_after_a_read_only_start(host: Container, mount_point: str) -> None:
    host.run_shell(
        f"systemctl stop curlewd; mount -t tmpfs -o mode=755 tmpfs {mount_point}; "
        f"install -d -o curlew -g curlew -m 750 {STATE_DIRECTORY}; "
        f"mount -o remount,ro {mount_point}; "
        "systemctl start curlewd"
    )
    process_id = get_main_process_id(host)
    wait_until(lambda: "Read-only" in host.try_shell("curlewctl status").stdout, "a failed save")
    assert host.try_shell(f"touch {STATE_DIRECTORY}/file").returncode != 0
    host.run_shell(f"mount -o remount,rw {mount_point}")
    wait_for_save(host)
    assert wait_for_daemon(host, get_version())["process_id"] == process_id


def test_daemon_saves_into_a_replaced_directory(host: Container) -> None:
    host.run_shell(
        "install -d -o curlew -m 750 /var/lib/restored; "
        f"mv {STATE_DIRECTORY} /var/lib/moved; mv /var/lib/restored {STATE_DIRECTORY}"
    )
    wait_for_save(host)


@pytest.mark.parametrize("command", ["restart --no-block", "kill --signal=KILL"])
def test_daemon_restarts_while_its_disk_is_stalled(
    disk_device: str, host: Container, command: str
) -> None:
    device_number = run_program("/usr/bin/stat", "--format=%Hr %Lr", disk_device).stdout.strip()
    host.write_file(CONFIG_PATH, "durable_ceiling = false\n" + CONFIG)
    host.run_shell(
        f"systemctl stop curlewd; mknod /dev/state-disk b {device_number}; "
        "mount /dev/state-disk /var/lib; systemctl start curlewd"
    )
    process_id = wait_for_daemon(host, get_version())["process_id"]
    try:
        host.run_shell("fsfreeze --freeze /var/lib")
        # A write to a frozen file system waits in percpu_rwsem_wait().
        probe = f"grep -q rwsem /proc/{process_id}/task/*/wchan"
        wait_until(lambda: host.try_shell(probe).returncode == 0, "a blocked thread")
        host.run_shell(f"systemctl {command} curlewd")
        # The holdover lasts about this long.
        wait_until(
            lambda: query_json(host, "status").get("process_id") not in (None, process_id),
            "a new daemon",
            timeout=120,
        )
        wait_for_daemon(host, get_version())
    finally:
        host.try_shell("fsfreeze --unfreeze /var/lib")
