"""Runs one form or role of the check."""

import argparse
import shutil
import signal
import sys
import tempfile
from functools import partial
from pathlib import Path

from check_promises.arguments import parse_arguments
from check_promises.checks.report import report_plants, report_promises
from check_promises.record import Record, Recorder
from check_promises.true_time import select_raw_clock
from check_promises.workload import (
    fleet,
    one_machine,
    plants,
    postgres_store,
    sqlite_store,
    system_clock,
)
from check_promises.workload.bench import BenchClient
from check_promises.workload.servers import ServerPorts, start_servers
from check_promises.workload.session import Session

_FORMS = ("full", "short", "planted")


def start_tasks(session: Session, arguments: argparse.Namespace) -> None:
    store = postgres_store.STORE_NAME
    match arguments.command:
        case "servers":
            start_servers(session, arguments.listen)
        case "hosts":
            fleet.start_hosts(session, arguments.servers, fleet.HOST_PLANS)
        case "clock-hosts":
            fleet.start_hosts(session, ServerPorts("127.0.0.1", 0), fleet.CLOCK_HOST_PLANS)
            if arguments.set_system_clock:
                task = partial(system_clock.run_clock_faults, session)
                session.start_task("system clock", task, is_service=True)
        case "benches":
            session.start_task("sqlite", lambda: sqlite_store.run_sqlite_faults(session))
            session.start_task(
                store, lambda: postgres_store.run_remote_benches(session, arguments.results)
            )
        case "read-store":
            session.start_task(store, BenchClient(session, store, *arguments.results).read_back)
        case form:
            one_machine.start_form(session, form)


def run_workload(arguments: argparse.Namespace, record_directory: Path) -> bool:
    """Returns whether every task ended without an error."""
    if arguments.command == "clock-hosts":
        select_raw_clock(record_directory)
    recorder = Recorder(record_directory, arguments.name)
    recorder.add_event("role_start", arguments.name, role=arguments.command, seed=arguments.seed)
    with tempfile.TemporaryDirectory(prefix="curlew-check-") as temporary_directory:
        # Under root, the PostgreSQL nodes run as another user.
        Path(temporary_directory).chmod(0o711)
        directory = arguments.work_dir or Path(temporary_directory)
        session = Session(recorder, directory, arguments.duration, arguments.seed)

        def handle_signal(signal_number: int, _: object) -> None:
            if arguments.command in _FORMS:
                session.add_error(arguments.command, f"interrupted by signal {signal_number}")
            session.request_stop()

        signal.signal(signal.SIGINT, handle_signal)
        signal.signal(signal.SIGTERM, handle_signal)
        start_tasks(session, arguments)
        session.wait_for_tasks()
    return not session.has_error


def run_form(arguments: argparse.Namespace) -> bool:
    directory = arguments.record_dir or Path(tempfile.mkdtemp(prefix="curlew-record-"))
    if any(directory.glob("*")):
        raise ValueError(f"--record-dir must be empty, got {directory}")
    print(f"Recording the {arguments.command} form, seed {arguments.seed}", file=sys.stderr)
    run_workload(arguments, directory)
    record = Record([directory])
    if arguments.command == "planted":
        has_passed = report_plants(record, plants.EXPECTED_RULES)
    else:
        has_passed = report_promises(record)
    if has_passed and not arguments.record_dir:
        shutil.rmtree(directory)
    else:
        print(f"The record and the logs are in {directory}", file=sys.stderr)
    return has_passed


def main() -> int:
    arguments = parse_arguments()
    try:
        if arguments.command == "check":
            has_passed = report_promises(Record(arguments.directories))
        elif arguments.command in _FORMS:
            has_passed = run_form(arguments)
        else:
            has_passed = run_workload(arguments, arguments.record_dir)
    except (OSError, ValueError) as error:
        print(f"check-promises.sh: {error}", file=sys.stderr)
        return 2
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
