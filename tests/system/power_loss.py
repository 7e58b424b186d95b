"""Checks that power losses lose no saved calibration and no acknowledged batch.

Start `load` after each boot, and run `verify` at the end. See docs/reference/checking-machines.md.
"""

import argparse
import contextlib
import json
import signal
import sqlite3
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn

from postgres_nodes import run_query
from programs import SOURCE_DIRECTORY, run_program, start_program
from recorded_runs import SELECT_BATCHES, BatchRow, parse_acknowledgements, read_sqlite_batches

# Short runs commit many batches a second, and open the store often.
BENCH_ARGUMENTS = ("simulate", SOURCE_DIRECTORY / "scenarios" / "demo.toml", "--hosts", 5)
SQLITE_NAME = "results.db"


@dataclass
class Verification:
    checked_count: int
    losses: list[str]


def create_boot_directory(record_directory: Path) -> Path:
    boot_directory = record_directory / f"boot-{len(list(record_directory.glob('boot-*'))):05}"
    boot_directory.mkdir(parents=True)
    return boot_directory


@contextlib.contextmanager
def start_daemons(
    state_directory: Path, boot_directory: Path, servers: Sequence[str], daemon_count: int
) -> Iterator[None]:
    """The status file in each runtime directory is the record of that daemon's last report."""
    with contextlib.ExitStack() as stack:
        log = stack.enter_context((boot_directory / "daemons.log").open("a"))
        for name in (f"host-{index}" for index in range(daemon_count)):
            options = [f"--server={server}" for server in servers]
            options += [f"--state-dir={state_directory / name}"]
            options += [f"--runtime-dir={boot_directory / name}"]
            stack.enter_context(start_program("curlewd", *options, stdout=log, stderr=log))
        yield


def run_benches(state_directory: Path, boot_directory: Path, url: str | None) -> NoReturn:
    stores = {"sqlite": str(state_directory / SQLITE_NAME)} | ({"postgresql": url} if url else {})
    processes: dict[str, subprocess.Popen[str]] = {}
    with contextlib.ExitStack() as stack:
        run_stacks = {name: stack.enter_context(contextlib.ExitStack()) for name in stores}
        while True:
            for name, run_stack in run_stacks.items():
                if name in processes and processes[name].poll() is None:
                    continue
                run_stack.close()
                log = run_stack.enter_context((boot_directory / f"{name}.log").open("a"))
                options = (*BENCH_ARGUMENTS, "--results", stores[name])
                processes[name] = run_stack.enter_context(
                    start_program(
                        "curlew-bench",
                        *options,
                        cwd=state_directory,
                        stdout=subprocess.DEVNULL,
                        stderr=log,
                    )
                )
            time.sleep(0.01)


def read_status(runtime_directory: Path) -> Any:
    arguments = ("--runtime-dir", runtime_directory, "status", "--json")
    return json.loads(run_program("curlewctl", *arguments).stdout)


def verify_calibrations(record_directory: Path) -> Verification:
    """Each start must load the calibration last reported as saved, or a newer one."""
    verification = Verification(0, [])
    last_saved: dict[str, Any] = {}
    for directory in sorted(record_directory.glob("boot-*/host-*")):
        status = read_status(directory)
        # A daemon that lost power before its first report has no such key.
        if "loaded_calibration" not in status:
            continue
        if saved := last_saved.get(directory.name):
            verification.checked_count += 1
            loaded = status["loaded_calibration"]
            if loaded != saved and (not loaded or loaded["sequence"] <= saved["sequence"]):
                verification.losses.append(f"{directory}: saved {saved}, loaded {loaded}")
        last_saved[directory.name] = status["saved_calibration"] or saved
    return verification


def verify_batches(record_directory: Path, store_name: str, rows: set[BatchRow]) -> Verification:
    logs = "\n".join(path.read_text() for path in record_directory.glob(f"boot-*/{store_name}.log"))
    batches = parse_acknowledgements(logs)
    return Verification(len(batches), [" ".join(batch) for batch in sorted(batches - rows)])


def verify_records(state_directory: Path, record_directory: Path, url: str | None) -> bool:
    """Prints the losses. Returns whether there are none, and something of each kind was checked."""
    rows: dict[str, set[BatchRow]] = {"sqlite": set()}
    try:
        rows["sqlite"] = read_sqlite_batches(state_directory / SQLITE_NAME)
    except sqlite3.DatabaseError as error:
        print(f"{state_directory / SQLITE_NAME}: {error}")
    if url:
        rows["postgresql"] = set(run_query(url, SELECT_BATCHES, PGTARGETSESSIONATTRS="primary"))
    verifications = {"calibrations": verify_calibrations(record_directory)} | {
        f"{name} batches": verify_batches(record_directory, name, rows[name]) for name in rows
    }
    for kind, verification in verifications.items():
        print(f"{kind}: {verification.checked_count} checked, {len(verification.losses)} lost")
        for loss in verification.losses:
            print(f"  {loss}")
    return all(item.checked_count > 0 and not item.losses for item in verifications.values())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["load", "verify"])
    parser.add_argument("--state-dir", type=Path, required=True, help="on the disk under test")
    parser.add_argument("--record-dir", type=Path, required=True, help="must keep its power")
    parser.add_argument("--results", metavar="URL", help="a PostgreSQL store to test beside SQLite")
    parser.add_argument("--server", action="append", help="an NTP server for load; repeatable")
    parser.add_argument("--daemons", type=int, default=100, help="default: %(default)s")
    arguments = parser.parse_args()
    state_directory = arguments.state_dir.resolve()
    if arguments.command == "verify":
        return 0 if verify_records(state_directory, arguments.record_dir, arguments.results) else 1
    if not arguments.server:
        parser.error("load needs --server")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    state_directory.mkdir(parents=True, exist_ok=True)
    boot_directory = create_boot_directory(arguments.record_dir)
    with (
        contextlib.suppress(KeyboardInterrupt),
        start_daemons(state_directory, boot_directory, arguments.server, arguments.daemons),
    ):
        run_benches(state_directory, boot_directory, arguments.results)
    return 0


if __name__ == "__main__":
    sys.exit(main())
