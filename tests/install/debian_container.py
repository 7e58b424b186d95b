"""Boots a minimal Debian with its own systemd, which cannot set the clock or use the network."""

import contextlib
import os
import platform
import re
import secrets
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from programs import SOURCE_DIRECTORY, Process, run_program, start_process, wait_until

DROPPED_CAPABILITIES = "-sys_time,-sys_module,-sys_boot,-sys_rawio,-syslog,-wake_alarm"
NAMESPACES = ["--pid", "--mount", "--uts", "--ipc", "--cgroup"]


def find_own_cgroup() -> Path | None:
    mounts = run_program("/usr/bin/findmnt", "-n", "-t", "cgroup2", "-o", "TARGET").stdout.split()
    path = Path("/proc/self/cgroup").read_text().partition("0::/")[2].strip()
    return Path(mounts[0], path) if mounts else None


def can_execute_from_overlay() -> bool:
    """Fails without privilege, or if the temporary directory is noexec or itself an overlay."""
    script = (
        "mkdir lower changes work root; cp /bin/true .; ./true; "
        "mount -t overlay -o volatile,lowerdir=lower,upperdir=changes,workdir=work overlay root"
    )
    with tempfile.TemporaryDirectory() as directory:
        arguments = [*NAMESPACES, "--net", "--fork", "sh", "-ec", script]
        return run_program("/usr/bin/unshare", *arguments, cwd=directory).returncode == 0


def can_boot_container() -> bool:
    cgroup = find_own_cgroup()
    return (
        platform.freedesktop_os_release()["ID"] == "debian"
        and bool(cgroup and os.access(cgroup, os.W_OK))
        and can_execute_from_overlay()
    )


requires_container = pytest.mark.skipif(
    not can_boot_container(),
    reason="needs root on Debian, namespaces, overlayfs in TMPDIR and a writable cgroup v2",
)


def list_debian_sources() -> list[str]:
    """Returns the machine's sources of its own Debian release, as lines of sources.list."""
    result = run_program(
        *("/usr/bin/apt-get", "indextargets", "--format=deb $(REPO_URI) $(RELEASE) main"),
        *("Origin: Debian", "Identifier: Packages", "Component: main"),
    )
    # The container cannot read the machine's local repositories or mirror lists.
    pattern = rf"^deb https?://\S+ (?:{get_codename()}|(?:old)*stable)\S* main$"
    return sorted(set(re.findall(pattern, result.stdout, re.MULTILINE)))


def get_codename() -> str:
    return platform.freedesktop_os_release()["VERSION_CODENAME"]


def create_base_root(directory: Path) -> None:
    """Installs only apt and systemd, so that a package's missing dependency shows."""
    apt_settings = run_program("/usr/bin/apt-config", "dump", "Acquire").stdout.splitlines()
    # mmdebstrap mounts /proc, /sys and /dev in `directory`. Without the namespaces, a kill would
    # leave those mounts on the machine.
    result = run_program(
        *("/usr/bin/setpriv", "--pdeathsig=KILL", "unshare", "--pid", "--mount-proc"),
        "--kill-child",
        SOURCE_DIRECTORY / "build/tools/usr/bin/mmdebstrap",
        *("--mode=root", "--variant=apt", "--include=systemd", "--dpkgopt=force-unsafe-io"),
        *("--skip=cleanup/apt/lists", "--aptopt=Acquire::Retries 5"),
        *(f"--aptopt={line}" for line in apt_settings if "::proxy" in line.lower()),
        *(get_codename(), directory, *list_debian_sources()),
        timeout=1500,
    )
    assert result.returncode == 0, result.stderr
    # apt resolves its mirror as this machine does.
    shutil.copy("/etc/hosts", directory / "etc")
    # These timers take dpkg's lock at random times.
    for timer in ("apt-daily.timer", "apt-daily-upgrade.timer"):
        (directory / "etc/systemd/system" / timer).symlink_to("/dev/null")


def remove_cgroup(cgroup: Path) -> None:
    for directory, _, _ in os.walk(cgroup, topdown=False):
        os.rmdir(directory)


def remove_stale_cgroups(parent: Path) -> None:
    """A killed test's container ends with it, but leaves its empty cgroups."""
    for cgroup in parent.glob("curlew-test-*-*"):
        if not Path("/proc", cgroup.name.split("-")[2]).exists():
            with contextlib.suppress(OSError):
                remove_cgroup(cgroup)


class Container:
    """The root file system persists across boots. /run does not."""

    def __init__(self, base_root: Path, directory: Path, cgroup: Path) -> None:
        self._arguments = [Path(__file__).with_name("boot_container.sh"), base_root, directory]
        self._cgroup = cgroup
        self._process: Process | None = None
        self._init_id = 0
        self._init_descriptor: int | None = None

    def boot(self) -> None:
        self._cgroup.mkdir()
        self._process = start_process(
            ["sh", "-ec", 'echo 0 >"$0/cgroup.procs"; exec "$@"', self._cgroup]
            + ["unshare", *NAMESPACES, "--net", "--kill-child", *self._arguments],
            env=os.environ | {"DROPPED_CAPABILITIES": DROPPED_CAPABILITIES},
            stdin=subprocess.DEVNULL,
        )
        children = Path(f"/proc/{self._process.pid}/task/{self._process.pid}/children")
        self._init_id = int(wait_until(children.read_text, "the container's first process"))
        self._init_descriptor = os.pidfd_open(self._init_id)
        # Until then, the process may still have this machine's root.
        wait_until(lambda: Path(f"/proc/{self._init_id}/comm").read_text() == "systemd\n", "init")
        # Debian's own units, such as dev-hugepages.mount, fail on some kernels.
        states = ("running\n", "degraded\n")
        wait_until(
            lambda: self.try_shell("systemctl is-system-running").stdout in states, "the boot"
        )

    def shut_down(self, is_crash: bool) -> None:
        if self._init_descriptor is not None:
            # systemd takes SIGRTMIN + 4 for a request to power off.
            signal_number = signal.SIGKILL if is_crash else signal.SIGRTMIN + 4
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self._init_descriptor, signal_number)
        elif self._process:
            self._process.kill()
        if self._process:
            self._process.wait(120)
        if self._init_descriptor is not None:
            os.close(self._init_descriptor)
        self._process = self._init_descriptor = None
        remove_cgroup(self._cgroup)

    def get_path(self, path: str) -> Path:
        """Returns the path at which this process sees the container's `path`."""
        return Path(f"/proc/{self._init_id}/root{path}")

    def write_file(self, path: str, text: str) -> None:
        self.get_path(path).parent.mkdir(parents=True, exist_ok=True)
        self.get_path(path).write_text(text)

    def wrap_script(self, script: str, has_own_network: bool = True) -> list[str]:
        return [
            *("/usr/bin/nsenter", f"--target={self._init_id}", *NAMESPACES),
            *(["--net"] if has_own_network else []),
            *("env", "-i", "PATH=/usr/sbin:/usr/bin", "DEBIAN_FRONTEND=noninteractive"),
            *("setpriv", f"--bounding-set={DROPPED_CAPABILITIES}", "sh", "-ec", script),
        ]

    def try_shell(self, script: str, **options: Any) -> subprocess.CompletedProcess[str]:
        return run_program(*self.wrap_script(script, **options), stdin=subprocess.DEVNULL)

    def run_shell(self, script: str) -> str:
        """Requires success, and returns the standard output."""
        result = self.try_shell(script)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout.strip()

    def install_packages(self, *packages: Path) -> subprocess.CompletedProcess[str]:
        """Runs apt, which gets the dependencies through this machine's network."""
        paths = [f"/srv/{package.name}" for package in packages]
        for package, path in zip(packages, paths, strict=True):
            shutil.copy(package, self.get_path(path))
        command = "apt-get install -qy --no-install-recommends --allow-downgrades"
        return self.try_shell(f"{command} {' '.join(paths)} 2>&1", has_own_network=False)


@contextlib.contextmanager
def start_container(base_root: Path, directory: Path) -> Iterator[Container]:
    parent = find_own_cgroup()
    assert parent
    remove_stale_cgroups(parent)
    cgroup = parent / f"curlew-test-{os.getpid()}-{secrets.token_hex(4)}"
    container = Container(base_root, directory, cgroup)
    try:
        container.boot()
        yield container
    finally:
        container.shut_down(is_crash=True)
