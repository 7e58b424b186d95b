"""The power-loss checker, on restored state and on a file system that loses unsynced writes."""

import os
import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import power_loss
import pytest
from curlew_daemon import start_local_servers
from namespaces import requires_mount_namespace
from programs import run_program, start_program, wait_until
from recorded_runs import parse_acknowledgements

CHECKER = (power_loss.__file__, "--state-dir=state", "--record-dir=records", "--daemons=1")


def run_boot(
    directory: Path, boot_index: int, server: str, end_boot: Callable[[], None] = lambda: None
) -> None:
    boot_directory = directory / "records" / f"boot-{boot_index:05}"
    log_path = boot_directory / "sqlite.log"
    with start_program(sys.executable, *CHECKER, "load", "--server", server, cwd=directory) as load:
        try:
            wait_until(
                lambda: power_loss.read_status(boot_directory / "host-0").get("saved_calibration"),
                "a saved calibration",
            )
            wait_until(lambda: parse_acknowledgements(log_path.read_text()), "an acknowledgement")
            end_boot()
        finally:
            load.terminate()
            load.wait()


def verify_records(directory: Path) -> subprocess.CompletedProcess[str]:
    return run_program(sys.executable, *CHECKER, "verify", cwd=directory)


def test_checker_passes_kept_state_and_fails_stale_state(tmp_path: Path) -> None:
    with start_local_servers(1) as (server,):
        run_boot(tmp_path, 0, server)
        assert verify_records(tmp_path).returncode == 1  # No restart has been checked yet.
        shutil.copytree(tmp_path / "state", tmp_path / "stale-state")
        run_boot(tmp_path, 1, server)
        result = verify_records(tmp_path)
        assert result.returncode == 0, result.stdout + result.stderr

        shutil.rmtree(tmp_path / "state")
        (tmp_path / "stale-state").rename(tmp_path / "state")
        run_boot(tmp_path, 2, server)
    result = verify_records(tmp_path)
    lost_batches = parse_acknowledgements((tmp_path / "records/boot-00001/sqlite.log").read_text())
    assert result.returncode == 1
    assert "calibrations: 2 checked, 1 lost" in result.stdout
    assert f"checked, {len(lost_batches)} lost" in result.stdout.partition("sqlite batches")[2]

    shutil.rmtree(tmp_path / "state")
    assert "results.db: unable to open database file" in verify_records(tmp_path).stdout


# EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH drops everything that is not on the disk yet.
CUT_POWER_UNDER_LOAD = """
import fcntl, os, struct, subprocess, sys, time
from pathlib import Path
from test_power_loss import run_boot

def cut_power():
    time.sleep(0.1 * boot_index)
    descriptor = os.open(f"state/unsynced{boot_index}", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"This must be lost.")
    fcntl.ioctl(descriptor, 0x8004587D, struct.pack("I", 2))
    os.close(descriptor)

def run_command(text):
    subprocess.run(text.split(), check=True)

Path("state").mkdir()
run_command("truncate -s 256m image")
run_command("mkfs.ext4 -q image")
for boot_index in range(4):
    run_command("mount -o loop,commit=600 image state")
    run_boot(Path.cwd(), boot_index, sys.argv[1], cut_power)
    while subprocess.run(["umount", "state"]).returncode != 0:
        time.sleep(0.1)
run_command("mount -o loop image state")
assert sum(bool(path.read_text()) for path in Path("state").glob("unsynced*")) < 4
sys.exit(subprocess.call([sys.executable, *sys.argv[2:], "verify"]))
"""


@requires_mount_namespace
@pytest.mark.skipif(not os.path.exists("/dev/loop-control"), reason="there is no loop device")
def test_loss_of_unsynced_writes_loses_no_calibration_and_no_batch(tmp_path: Path) -> None:
    environment = os.environ | {"PYTHONPATH": str(Path(__file__).parent)}
    with start_local_servers(1) as (server,):
        command = (sys.executable, "-Bc", CUT_POWER_UNDER_LOAD, server, *CHECKER)
        result = run_program("/usr/bin/unshare", "--mount", *command, cwd=tmp_path, env=environment)
    (tmp_path / "image").unlink()
    assert result.returncode == 0, result.stdout + result.stderr
    assert "calibrations: 3 checked, 0 lost" in result.stdout
