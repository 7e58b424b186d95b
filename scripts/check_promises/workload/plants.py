"""Violations planted in the running system. The record does not say that they were planted."""

from functools import partial

from check_promises.workload import host_steps as steps
from check_promises.workload import overload, private_network, sqlite_store
from check_promises.workload.bench import BenchClient
from check_promises.workload.host import Host, HostPlan
from check_promises.workload.ptp_host import PtpHost, wait_for_source
from check_promises.workload.ptp_server import Mode
from check_promises.workload.relay_site import RelayHost
from check_promises.workload.runtime_files import shift_page
from check_promises.workload.session import Session
from check_promises.workload.sync_faults import SKIP_SYNC

# For each planted host or store, the rules that must report it.
EXPECTED_RULES = {
    "all-servers-wrong": ["coverage", "audit_refined"],
    "hidden-overload": ["shedding"],
    "servers-ahead": ["commit_wait", "has_passed", "wide_interval"],
    "servers-behind": [
        "commit_timestamp",
        "has_not_arrived",
        "recorded_interval",
        "refined_interval",
    ],
    "wrong-relay0": ["relay_reply"],
    "ptp-third-liar": ["coverage"],
    "four-liars": ["honest_bound"],
    "page-set-back": ["order"],
    "save-deleted": ["durable_save"],
    "rate-deleted": ["saved_rate"],
    "save-not-synced": ["synced_save"],
    "store-rolled-back": ["durable_batch"],
    "stores-rolled-back": ["majority_batch"],
    "commit-not-synced": ["synced_batch"],
}


def _add_ptp_lie(host: Host) -> None:
    assert isinstance(host, PtpHost)
    host.stop_daemon()
    steps.delete_state(host)
    host.set_mode(Mode(error_us=private_network.LIAR_ERROR_US))
    host.start_daemon()
    wait_for_source(host)
    steps.serve_time(host, 10)


def _set_page_back(host: Host) -> None:
    host.stop_daemon()
    # Longer than any delay in scheduling a probe, which would hide the step.
    shift_page(host.runtime_directory, -60 * 10**9)
    host.session.sleep(2)
    steps.reboot_host(host)


_hide_overload = partial(
    overload.measure_overload,
    queued_server_count=0,
    service_time_ms=10**6,
    settling_duration_s=2,
    measured_duration_s=5,
)
_lose_state = partial(steps.reboot_host, change_disk=steps.delete_state)

HOST_PLANS = (
    HostPlan("control", "silent"),
    HostPlan("all-servers-wrong", "offset", liar_count=6),
    HostPlan("hidden-overload", private_network.LIE, [_hide_overload]),
    HostPlan("servers-ahead", "offset", [steps.exhaust_holdover], liar_count=6),
    HostPlan(
        "servers-behind",
        "negative-offset",
        [steps.wait_for_saved_rate, steps.terminate_daemon],
        liar_count=6,
    ),
    HostPlan("wrong-relay0", "offset", liar_count=6, host_type=RelayHost),
    HostPlan("ptp-third-liar", private_network.LIE, [_add_ptp_lie], host_type=PtpHost),
    HostPlan("four-liars", "offset", liar_count=4),
    HostPlan("page-set-back", "silent", [partial(steps.serve_time, duration_s=5), _set_page_back]),
    HostPlan("save-deleted", "silent", [steps.wait_for_save, _lose_state]),
    HostPlan("rate-deleted", "silent", [steps.wait_for_saved_rate, _lose_state], rate_ppm=137),
    HostPlan(
        "save-not-synced", "silent", [partial(steps.fail_syncs, file_name=".", injection=SKIP_SYNC)]
    ),
)


def plant_store_violations(session: Session) -> None:
    client = sqlite_store.create_client(session, "store-rolled-back")
    old_copy = session.directory / "old.db"
    client.run_bench()
    sqlite_store.copy_store(client.locations[0], old_copy)
    client.run_bench(client.kill_bench)
    sqlite_store.copy_store(old_copy, client.locations[0])
    client.read_back()

    paths = [str(session.directory / f"majority{index}.db") for index in range(3)]
    client = BenchClient(session, f"{session.recorder.name}.stores-rolled-back", *paths)
    client.run_bench()
    for path in paths[1:]:
        sqlite_store.copy_store(path, f"{path}.old")
    client.run_bench()
    for path in paths[1:]:
        sqlite_store.copy_store(f"{path}.old", path)
    client.read_back(is_repaired=True)

    client = sqlite_store.create_client(session, "commit-not-synced")
    sqlite_store.fail_syncs(client, SKIP_SYNC)
    client.read_back()
