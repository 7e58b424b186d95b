"""The packaged daemon while the file system of its state directory fails, stalls or returns."""

import contextlib
import re
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from debian_container import Container, requires_container
from open_bug import expect_open_bug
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
DROP_IN_PATH = "/etc/systemd/system/curlewd.service.d/case.conf"
WORKING_FSTAB = f"/srv/disk {STATE_DIRECTORY} none bind,nofail 0 0\n"
FAILING_FSTAB = f"/srv/missing {STATE_DIRECTORY} ext4 nofail 0 0\n"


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


def try_in_sandbox(host: Container, script: str) -> str:
    """Runs `script` in the daemon's mount namespace and cgroup, and returns its standard error."""
    return host.try_shell(
        "echo 0 >/sys/fs/cgroup/system.slice/curlewd.service/cgroup.procs; "
        f"nsenter -t {get_main_process_id(host)} -m sh -c '{script}'"
    ).stderr


def reboot_with_fstab(host: Container, fstab: str) -> None:
    # Without a daemon, this unit would delay the end of the boot by 60 s.
    host.run_shell("systemctl disable curlew-wait-sync")
    host.write_file("/etc/fstab", fstab)
    host.shut_down(is_crash=False)
    host.boot()


def move_state_to_disk(host: Container) -> None:
    """Leaves an empty mount point for WORKING_FSTAB, and no daemon."""
    wait_for_save(host)
    host.run_shell(
        f"systemctl stop curlewd; mv {STATE_DIRECTORY} /srv/disk; mkdir {STATE_DIRECTORY}"
    )


def expect_running_daemon(host: Container) -> None:
    state = host.run_shell("systemctl show --value -p ActiveState curlewd")
    expect_open_bug(
        state,
        is_correct=state == "active",
        has_symptom=state == "inactive",
        journal_file="journal/bug-failed-mount-stops-unit.md",
    )


def expect_save(host: Container, directory: str = STATE_DIRECTORY) -> None:
    path = host.get_path(f"{directory}/calibration")
    with contextlib.suppress(TimeoutError):
        wait_until(path.exists, "a saved calibration", timeout=25)
    status = host.try_shell("curlewctl status").stdout
    expect_open_bug(
        status,
        is_correct=path.exists(),
        has_symptom="Read-only file system" in status,
        journal_file="journal/bug-unit-stays-read-only.md",
    )


def test_daemon_starts_although_its_mount_fails(host: Container) -> None:
    reboot_with_fstab(host, FAILING_FSTAB)
    assert host.try_shell("systemctl is-failed var-lib-curlew.mount").returncode == 0
    expect_running_daemon(host)


def test_daemon_keeps_running_when_systemd_stops_its_mount(host: Container) -> None:
    move_state_to_disk(host)
    reboot_with_fstab(host, WORKING_FSTAB)
    wait_for_daemon(host, get_version())
    host.run_shell("systemctl stop var-lib-curlew.mount")
    expect_running_daemon(host)


def test_failed_mount_gives_no_answer_and_keeps_the_calibration(host: Container) -> None:
    """The ceiling is on the absent disk, so an answer could precede those of the last boot."""
    move_state_to_disk(host)
    reboot_with_fstab(host, FAILING_FSTAB)
    assert host.try_shell("curlewctl wait-sync --timeout 5s").returncode != 0
    assert host.run_shell(f"ls -A {STATE_DIRECTORY}") == ""
    host.write_file("/etc/fstab", WORKING_FSTAB)
    host.run_shell(
        "systemctl daemon-reload; systemctl start var-lib-curlew.mount; systemctl start curlewd"
    )
    assert wait_for_daemon(host, get_version())["loaded_calibration"]


def test_unit_starts_a_noauto_mount(host: Container) -> None:
    move_state_to_disk(host)
    reboot_with_fstab(host, WORKING_FSTAB.replace("nofail", "noauto"))
    assert wait_for_daemon(host, get_version())["loaded_calibration"]


@pytest.mark.parametrize(
    "setting", ["User=nobody", "DynamicUser=yes", "TemporaryFileSystem=/var:ro", "ExecStartPre="]
)
def test_daemon_saves_after_an_upgrade_with_a_drop_in(
    host: Container, package: Path, setting: str
) -> None:
    host.write_file(DROP_IN_PATH, f"[Service]\n{setting}\n")
    host.run_shell(
        f"systemctl stop curlewd; rm -r {STATE_DIRECTORY} /run/curlew; systemctl daemon-reload; "
        "systemctl start curlewd"
    )
    wait_for_save(host)
    shutil.copy(package, host.get_path("/srv/upgrade.deb"))
    host.run_shell("dpkg --install /srv/upgrade.deb")
    assert wait_for_daemon(host, get_version())["loaded_calibration"]


def test_daemon_does_not_write_through_a_read_only_bind_mount(host: Container) -> None:
    host.run_shell(
        f"systemctl stop curlewd; mount --bind -o ro {STATE_DIRECTORY} {STATE_DIRECTORY}; "
        "systemctl start curlewd"
    )
    assert "Read-only" in try_in_sandbox(host, f"touch {STATE_DIRECTORY}/file")


def test_daemon_cannot_write_to_other_directories(host: Container) -> None:
    host.run_shell("install -d -m 1777 /var/lib/spool; systemctl restart curlewd")
    assert "Read-only" in try_in_sandbox(host, "touch /var/lib/spool/file")


def test_udev_rule_admits_only_a_late_vmclock(host: Container) -> None:
    """The container has no udev, so this runs the rule's commands. The device is FUSE's."""
    # No driver has the second number, so that only the cgroup can cause EPERM.
    host.run_shell("mknod -m 444 /dev/vmclock0 c 10 229; mknod -m 444 /dev/other c 10 240")
    assert "not permitted" in try_in_sandbox(host, "true </dev/vmclock0")
    rules = host.run_shell("cat /usr/lib/udev/rules.d/60-curlew.rules")
    host.run_shell("; ".join(re.findall(r'RUN\+="(.*)"', rules)))
    assert "not permitted" not in try_in_sandbox(host, "true </dev/vmclock0")
    assert "not permitted" in try_in_sandbox(host, "true </dev/other")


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


def test_daemon_saves_after_the_remount_of_a_bind_mount(host: Container) -> None:
    host.run_shell(
        "systemctl stop curlewd; install -d -o curlew -g curlew -m 750 /srv/disk; "
        f"mount --bind -o ro /srv/disk {STATE_DIRECTORY}; systemctl start curlewd"
    )
    wait_until(lambda: "Read-only" in host.try_shell("curlewctl status").stdout, "a failed save")
    host.run_shell(f"mount -o remount,bind,rw {STATE_DIRECTORY}")
    expect_save(host)


def test_daemon_saves_after_the_remount_of_another_state_directory(host: Container) -> None:
    host.write_file(CONFIG_PATH, 'state_dir = "/srv/state"\n' + CONFIG)
    host.write_file(DROP_IN_PATH, "[Service]\nBindPaths=/srv/state\n")
    host.run_shell(
        "mkdir /srv/state; mount -t tmpfs -o ro,mode=750,uid=curlew tmpfs /srv/state; "
        "systemctl daemon-reload; systemctl restart curlewd"
    )
    wait_until(lambda: "Read-only" in host.try_shell("curlewctl status").stdout, "a failed save")
    host.run_shell("mount -o remount,rw /srv/state")
    expect_save(host, "/srv/state")


@pytest.mark.parametrize(
    ("mount_point", "command"),
    [
        (STATE_DIRECTORY, "restart --no-block"),
        (STATE_DIRECTORY, "kill --signal=KILL"),
        ("/var/lib", "restart --no-block"),
    ],
)
def test_daemon_restarts_while_its_disk_is_stalled(
    disk_device: str, host: Container, mount_point: str, command: str
) -> None:
    device_number = run_program("/usr/bin/stat", "--format=%Hr %Lr", disk_device).stdout.strip()
    host.write_file(CONFIG_PATH, "durable_ceiling = false\n" + CONFIG)
    host.run_shell(
        f"systemctl stop curlewd; mknod /dev/state-disk b {device_number}; "
        f"mount /dev/state-disk {mount_point}; systemctl start curlewd"
    )
    process_id = wait_for_daemon(host, get_version())["process_id"]

    def has_new_daemon() -> bool:
        return query_json(host, "status").get("process_id") not in (None, process_id)

    try:
        host.run_shell(f"fsfreeze --freeze {mount_point}")
        # A write to a frozen file system waits in percpu_rwsem_wait().
        probe = f"grep -q rwsem /proc/{process_id}/task/*/wchan"
        wait_until(lambda: host.try_shell(probe).returncode == 0, "a blocked thread")
        host.run_shell(f"systemctl {command} curlewd")
        # The holdover lasts about this long.
        with contextlib.suppress(TimeoutError):
            wait_until(has_new_daemon, "a new daemon", timeout=120)
        if mount_point != STATE_DIRECTORY:
            state = host.run_shell("systemctl show --value -p ActiveState curlewd")
            expect_open_bug(
                state,
                is_correct=has_new_daemon(),
                has_symptom=state in ("activating", "deactivating"),
                journal_file="journal/bug-stalled-disk-hangs-unit.md",
            )
        assert has_new_daemon()
        wait_for_daemon(host, get_version())
    finally:
        host.try_shell(f"fsfreeze --unfreeze {mount_point}")
