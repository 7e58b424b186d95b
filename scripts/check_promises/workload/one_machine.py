"""The forms of the check that run every role on loopback."""

import signal
import sys

import programs

from check_promises.workload import fleet, overload, pair_site, plants, sqlite_store
from check_promises.workload.postgres_store import STORE_NAME, LocalCluster
from check_promises.workload.servers import ServerPorts, draw_loopback_address
from check_promises.workload.session import Session

_BASE_PORT = 9200


def start_form(session: Session, form: str) -> None:
    """Starts the tasks of `form`: "short", "full" or "planted"."""
    address = draw_loopback_address()
    ports = ServerPorts(address, _BASE_PORT)
    session.start_task("servers", lambda: _run_servers_process(session, ports), is_service=True)
    if form == "planted":
        fleet.start_hosts(session, ports, plants.HOST_PLANS)
        session.start_task("sqlite", lambda: plants.plant_store_violations(session))
        return
    fleet.start_hosts(session, ports, fleet.HOST_PLANS)
    session.start_task("sqlite", lambda: sqlite_store.run_sqlite_faults(session))
    fleet.start_hosts(session, ports, pair_site.list_plans(session, is_full=form == "full"))
    if form == "full":
        fleet.start_hosts(session, ports, overload.HOST_PLANS)
        session.start_task("live bench", lambda: sqlite_store.run_live_benches(session))
        session.start_task(STORE_NAME, LocalCluster(session, address).run_faults)


def _run_servers_process(session: Session, ports: ServerPorts) -> None:
    """In their own interpreter, the liars reply fast enough to compete with honest servers."""
    command: list[object] = [sys.executable, "-B", "-P", "-m", "check_promises", "servers"]
    command += ["--listen", f"{ports.host}:{ports.base_port}", "--seed", session.seed]
    command += ["--record-dir", session.recorder.directory]
    process = programs.start_process(command)
    try:
        session.sleep(None)
    finally:
        programs.stop_process(process, signal.SIGTERM)
