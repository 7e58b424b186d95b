"""curlewd with names, IPv6, other users, read-only mounts and a changing clock source."""

import os
import resource
import shlex
import shutil
import socket
import stat
import subprocess
import tempfile
from pathlib import Path

import pytest
from curlew_daemon import Host, start_local_servers
from namespaces import requires_mount_namespace, wrap_in_mounts
from programs import BUILD_DIRECTORY, build_command, run_program, start_program, wait_until
from scripted_server import ScriptedServer, get_addresses, start_scripted_servers

CLOCK_SOURCE = Path("/sys/devices/system/clocksource/clocksource0/current_clocksource")
OTHER_USER = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def has_ipv6_loopback() -> bool:
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        return False
    return True


@pytest.mark.skipif(not has_ipv6_loopback(), reason="the machine has no IPv6 loopback address")
def test_ipv4_and_ipv6_servers_form_one_quorum(tmp_path: Path) -> None:
    with ScriptedServer("::1") as ipv6_server, ScriptedServer() as ipv4_server:
        host = Host(tmp_path, [ipv6_server.address, ipv4_server.address])
        text, address = host.config_path.read_text(), f'"{ipv6_server.address}"'
        host.config_path.write_text(text.replace(address, f'{address}\ngroup = "ipv6"'))
        with host.start_daemon():
            wait_until(lambda: host.get_verdicts() == ["accepted"] * 2, "both servers")
            host.read_checked_time()


def test_liar_with_two_names_has_one_vote(tmp_path: Path) -> None:
    with start_scripted_servers(3) as servers:
        servers[0].offset_ns = 10**9
        host = Host(tmp_path, [f"localhost:{servers[0].port}", *get_addresses(servers)])
        with host.start_daemon():
            wait_until(lambda: "duplicate" in host.get_verdicts()[:2], "a duplicate")
            wait_until(lambda: host.query_json("status")["exchange_count"] >= 12, "12 exchanges")
            sources = host.query_json("sources")["sources"]
    assert sorted(source["exchange_count"] > 0 for source in sources[:2]) == [False, True]


def test_included_paths_and_groups_count_once(tmp_path: Path) -> None:
    with start_scripted_servers(4) as servers:
        servers[0].offset_ns = servers[1].offset_ns = 10**9
        host = Host(tmp_path, get_addresses(servers), 'include = "*.conf"')
        (tmp_path / "rack.conf").write_text(
            "".join(
                f'[[server]]\naddress = "{server.address}"\n{setting}\n'
                for server, setting in [
                    (servers[0], 'group = "antenna"'),
                    (servers[1], 'group = "antenna"'),
                    (servers[0], 'source_address = "127.0.0.9"'),
                ]
            )
        )
        with host.start_daemon():
            expected = ["falseticker", "falseticker", "accepted", "accepted", "falseticker"]
            wait_until(lambda: host.get_verdicts() == expected, "three paths of one liar")
            assert host.wait_for_status(state="serving")["tolerated_liar_count"] == 1
            host.read_checked_time()


def test_server_listed_by_its_ipv4_and_ipv6_addresses_needs_a_group(tmp_path: Path) -> None:
    with ScriptedServer() as ipv4_server:
        try:
            ipv6_server = ScriptedServer("::1", ipv4_server.port)
        except OSError as error:
            pytest.skip(f"cannot bind to ::1: {error}")
        host = Host(tmp_path, get_addresses([ipv6_server, ipv4_server]))
        assert "Set group for [::1]" in host.run_control("check-config", host.config_path).stderr
        text = host.config_path.read_text()
        host.config_path.write_text(text.replace("[[server]]", '[[server]]\ngroup = "a1"'))
        with ipv6_server, host.start_daemon():
            wait_until(lambda: host.get_verdicts() == ["accepted"] * 2, "both paths")
            assert "1 for 2 servers" in host.run_control("status").stdout


@requires_mount_namespace
def test_name_is_resolved_again_after_a_failure_and_after_silence(tmp_path: Path) -> None:
    hosts_file, nsswitch_file = tmp_path / "hosts", tmp_path / "nsswitch.conf"
    hosts_file.write_text("")
    nsswitch_file.write_text("hosts: files\n")
    mounts = {path: Path("/etc") / path.name for path in (hosts_file, nsswitch_file)}
    with ScriptedServer() as first, ScriptedServer("127.0.0.2", first.port) as second:
        host = Host(tmp_path, [f"time.invalid:{first.port}"])
        command = build_command("curlewd", "--config", host.config_path)
        with start_program(*wrap_in_mounts(mounts, command)):
            wait_until(lambda: "cannot resolve" in host.run_control("sources").stdout, "an error")
            hosts_file.write_text("127.0.0.1 time.invalid\n")
            host.wait_for_sync()

            hosts_file.write_text("127.0.0.2 time.invalid\n")
            first.is_silent = True
            wait_until(
                lambda: second.address in host.run_control("sources").stdout, "a new address"
            )
            count = host.query_json("status")["exchange_count"]
            wait_until(lambda: host.query_json("status")["exchange_count"] > count, "an exchange")


@requires_mount_namespace
@pytest.mark.skipif(
    not CLOCK_SOURCE.exists() or CLOCK_SOURCE.read_text() != "tsc\n",
    reason="the kernel does not use the TSC",
)
def test_daemon_abandons_the_tsc_with_the_kernel(tmp_path: Path) -> None:
    source_file = tmp_path / "clocksource"
    source_file.write_text("tsc\n")
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses)
        command = build_command("curlewd", "--config", host.config_path)
        with start_program(*wrap_in_mounts({source_file: CLOCK_SOURCE}, command)):
            first_time_ns = host.wait_for_status(state="serving", counter_source="tsc")["time_ns"]
            source_file.write_text("hpet\n")
            host.wait_for_status(state="serving", counter_source="monotonic_raw")
            assert host.read_checked_time() > first_time_ns


@requires_mount_namespace
def test_other_user_reads_from_a_read_only_mount() -> None:
    with tempfile.TemporaryDirectory() as name, start_local_servers(3) as addresses:
        os.chmod(name, 0o755)
        control_program = shutil.copy(BUILD_DIRECTORY / "bin/curlewctl", name)
        host = Host(Path(name), addresses)
        mounts = {host.runtime_directory: host.runtime_directory}
        with host.start_daemon(umask=0o077):
            host.wait_for_quorum()
            for subcommand in ("wait-sync", "now", "status"):
                command = [*OTHER_USER, control_program, subcommand, f"--runtime-dir={name}/run"]
                result = run_program(*wrap_in_mounts(mounts, command))
                assert result.returncode == 0, result.stderr


def test_descriptor_exhaustion_changes_neither_the_counter_nor_the_time(tmp_path: Path) -> None:
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses)
        with host.start_daemon() as daemon:
            counter_source = host.wait_for_status(state="serving")["counter_source"]
            resource.prlimit(daemon.pid, resource.RLIMIT_NOFILE, (3, 3))
            # The daemon reads the kernel's clock source every 10 s.
            wait_until(lambda: host.query_json("status")["uptime_ns"] > 12e9, "12 s of uptime")
            host.wait_for_status(
                state="serving", status="synchronized", counter_source=counter_source
            )


def test_only_the_owner_can_write_page_or_state(tmp_path: Path) -> None:
    with start_local_servers(1) as addresses:
        host = Host(tmp_path, addresses)
        host.runtime_directory.mkdir(0o755)
        page = host.runtime_directory / "clock"
        page.write_bytes(b"corrupt page")
        page.chmod(0o666)
        with host.start_daemon(umask=0) as daemon:
            host.read_checked_time()
            daemon.terminate()
            assert daemon.wait(60) == 0
        for directory in (host.runtime_directory, host.state_directory):
            for path in (directory, *directory.rglob("*")):
                assert path.stat().st_mode & (stat.S_IWGRP | stat.S_IWOTH) == 0, path
            directory.chmod(0o777)
            result = run_program("curlewd", "--config", host.config_path)
            assert (
                result.returncode == 2 and f"{directory}: writable by other users" in result.stderr
            )
            directory.chmod(0o755)


def test_blocked_log_and_trace_stop_neither_time_nor_shutdown(tmp_path: Path) -> None:
    os.mkfifo(tmp_path / "trace")
    with start_local_servers(3) as addresses:
        host = Host(tmp_path, addresses, 'trace_file = "trace"')
        command = shlex.join(build_command("curlewd", "--config", host.config_path))
        script = f"head -c 65536 /dev/zero >&2; exec {command}"
        with start_program(
            "/bin/sh", "-c", script, stderr=subprocess.PIPE, pipesize=65536
        ) as daemon:
            host.wait_for_quorum()
            daemon.terminate()
            assert daemon.wait(60) == 0


@pytest.mark.parametrize("redirections", [">&- 2>&-", "<&- 2>&-", "<&- >&- 2>&-"])
def test_closed_standard_descriptors_name_no_file_of_the_daemon(
    tmp_path: Path, redirections: str
) -> None:
    with start_local_servers(1) as addresses:
        host = Host(tmp_path, addresses)
        script = f'exec "$@" {redirections}'
        host.program = ["/bin/sh", "-c", script, "sh", *build_command("curlewd")]
        with host.start_daemon() as daemon:
            wait_until((host.runtime_directory / "clock").exists, "the clock page")
            assert os.readlink(f"/proc/{daemon.pid}/fd/2") == "/"
            host.wait_for_sync()
            host.read_checked_time()


def test_closed_standard_descriptors_name_no_file_of_another_program(tmp_path: Path) -> None:
    """The program blocks on its configuration, which it has opened."""
    os.mkfifo(tmp_path / "config")
    command = build_command("curlewctl", "check-config", tmp_path / "config")
    with (
        start_program("/bin/sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh", *command) as process,
        (tmp_path / "config").open("w"),
    ):
        assert [os.readlink(f"/proc/{process.pid}/fd/{number}") for number in range(3)] == ["/"] * 3
