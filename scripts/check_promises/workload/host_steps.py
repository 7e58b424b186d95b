"""The steps of a host's plan. Each starts and ends with a running daemon."""

import shutil
import signal
import time
from pathlib import Path

import programs
from postgres_nodes import read_process_state

from check_promises.workload import runtime_files, sync_faults
from check_promises.workload.host import Host, Step

# Longer than the 30 s ceiling, so that the first answer comes before any relearning could.
LONG_DOWNTIME_S = 31
_CALIBRATION_FILES = "calibration*"


def serve_time(host: Host, duration_s: float = 1) -> None:
    """Waits for a fresh answer, then lets the probes read for `duration_s`."""
    host.wait_for_status(lambda status: status["status"] == "synchronized", "a fresh answer")
    deadline = time.monotonic() + duration_s
    host.wait_for_status(lambda _: time.monotonic() > deadline, "a status")


def wait_for_save(host: Host) -> None:
    host.wait_for_status(lambda status: status["saved_calibration"], "a save")


def wait_for_saved_rate(host: Host) -> None:
    host.wait_for_status(
        lambda status: (status["saved_calibration"] or {}).get("rate_ppb") is not None,
        "a saved rate",
    )


def keep_disk(host: Host) -> None:
    """The disk step that changes nothing."""


def delete_state(host: Host) -> None:
    host.record_audits()
    shutil.rmtree(host.state_directory)


def empty_disk(host: Host) -> None:
    host.add_fault("host disk empty")
    delete_state(host)


def corrupt_disk(host: Host) -> None:
    host.add_fault("host disk corrupt")
    for path in host.state_directory.glob(_CALIBRATION_FILES):
        if contents := bytearray(path.read_bytes()):
            contents[host.generator.randrange(len(contents))] ^= 1 << host.generator.randrange(8)
            path.write_bytes(contents)


def back_up_disk(host: Host) -> None:
    wait_for_save(host)
    host.stop_daemon()
    shutil.copytree(host.state_directory, host.directory / "backup", dirs_exist_ok=True)
    host.start_daemon()


def restore_disk(host: Host) -> None:
    """Needs an earlier back_up_disk()."""
    host.add_fault("host disk old")
    delete_state(host)
    shutil.copytree(host.directory / "backup", host.state_directory)


def kill_daemon(host: Host, change_disk: Step = keep_disk) -> None:
    host.add_fault("daemon kill")
    host.stop_daemon()
    change_disk(host)
    host.session.sleep(host.generator.choice([0, 0.1, 2]))
    host.start_daemon()


def terminate_daemon(host: Host) -> None:
    host.add_fault("daemon termination")
    host.stop_daemon(signal.SIGTERM)
    host.start_daemon()


def pause_daemon(host: Host) -> None:
    host.add_fault("daemon pause")
    with programs.pause_processes([host.get_daemon_id()]):
        host.session.sleep(host.generator.uniform(0.1, 10))


def exhaust_holdover(host: Host) -> None:
    host.add_fault("daemon kill until unsynchronized")
    host.stop_daemon()
    host.session.wait_until(
        lambda: host.run_curlewctl("now")["status"] == "unsynchronized", "the end of holdover"
    )
    host.session.sleep(2)
    host.start_daemon()


def reboot_host(host: Host, change_disk: Step = keep_disk, downtime_s: float = 0) -> None:
    """On the real counter, which cannot be reset, this loses only the page and the readers."""
    host.add_fault("page loss" if host.plan.rate_ppm is None else "host reboot")
    host.power_off()
    host.record_stamp_files()
    change_disk(host)
    host.session.sleep(downtime_s)
    host.power_on()


def suspend_host(host: Host, daemon_state: str) -> None:
    """`daemon_state` is "running", or "paused" or "dead" until some seconds after the resume."""
    host.add_fault(f"suspend, daemon {daemon_state}")
    if daemon_state == "dead":
        host.stop_daemon()
    process_ids = host.list_process_ids()
    programs.send_signal(process_ids, signal.SIGSTOP)
    try:
        host.session.wait_until(lambda: all(map(_is_stopped, process_ids)), "paused processes")
        piece_count = host.generator.randint(1, 2)
        end_ns = runtime_files.stop_counter(host.runtime_directory, piece_count)
        (earlier_s,) = host.get_suspend_path().read_bytes()
        with host.get_suspend_path().open("r+b") as file:
            file.write(bytes([earlier_s + piece_count * runtime_files.KNOT_SPACING_S]))
        host.add_fault("stopped counter")
        host.session.wait_until(
            lambda: time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW) > end_ns, "the resume"
        )
        if daemon_state == "paused":
            programs.send_signal(set(process_ids) - {host.get_daemon_id()}, signal.SIGCONT)
            host.session.sleep(2)
    finally:
        programs.send_signal(process_ids, signal.SIGCONT)
    if daemon_state == "dead":
        host.session.sleep(2)
        host.start_daemon()


def _is_stopped(process_id: int) -> bool:
    thread_ids = [int(path.name) for path in Path(f"/proc/{process_id}/task").iterdir()]
    return all(read_process_state(thread_id) in "TZ" for thread_id in thread_ids)


def delete_runtime_directory(host: Host) -> None:
    """Also serves as a disk step. The host must be on the real counter."""
    host.add_fault("deleted runtime directory")
    # A running daemon can restore its files before the directory is empty.
    shutil.rmtree(host.runtime_directory, ignore_errors=True)
    host.restart_probe()


def delete_page_and_kill_daemon(host: Host) -> None:
    host.add_fault("deleted page")
    (host.runtime_directory / "clock").unlink()
    host.restart_probe()
    host.session.sleep(host.generator.uniform(0, 2))
    kill_daemon(host)


def fail_syncs(host: Host, file_name: str, injection: str = sync_faults.FAIL_SYNC) -> None:
    """Runs the daemon through one save in which `file_name` of the state cannot be synced."""
    host.add_fault("daemon fsync failure")
    host.stop_daemon()
    path = host.state_directory / file_name
    trace_path = host.directory / "syncs.trace"
    host.start_daemon(sync_fault=sync_faults.build_sync_fault_prefix(path, injection, trace_path))
    host.wait_for_status(
        lambda status: status["failed_save_count"] or status["saved_calibration"],
        "the outcome of a save",
    )
    host.stop_daemon()
    host.start_daemon()


def cut_off_host(host: Host) -> None:
    host.add_fault("host cut-off")
    host.link.is_cut = True
    host.session.sleep(host.generator.uniform(5, 10))
    host.link.is_cut = False


def change_route(host: Host) -> None:
    host.add_fault("one-way detour")
    host.link.forward_delay_s = 0.003
    host.session.sleep(host.generator.uniform(10, 20))
    host.link.forward_delay_s = 0
