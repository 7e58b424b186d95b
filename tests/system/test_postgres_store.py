"""The durability of one PostgreSQL URL, and deploy/postgres-cluster.sh."""

import contextlib
import os
import signal
import socket
import subprocess
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import pytest
from postgres_nodes import NODE_INDEXES, PSQL, SCRIPT, Cluster, create_cluster, run_query
from programs import (
    SOURCE_DIRECTORY,
    build_command,
    find_free_port,
    run_program,
    start_program,
    wait_until,
)
from recorded_runs import (
    SELECT_BATCHES,
    read_sqlite_batches,
    record_run,
    run_bench,
    start_recording,
)

SELECT_STANDBY_WAITS = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


def change_setting(cluster: Cluster, name: str, value: str) -> None:
    cluster.query_as_superuser(0, f"ALTER SYSTEM SET {name} = '{value}'")
    cluster.query_as_superuser(0, "SELECT pg_reload_conf()")
    wait_until(lambda: cluster.query_as_superuser(0, f"SHOW {name}") == [(value,)], "the reload")


def build_unprivileged_command(*command: object) -> list[str]:
    user_options = ["--reuid=nobody", "--regid=nogroup", "--clear-groups"]
    return ["/usr/bin/setpriv", *(user_options if os.geteuid() == 0 else []), *map(str, command)]


@contextlib.contextmanager
def start_pooler(cluster: Cluster, index: int = 0, settings: str = "") -> Iterator[str]:
    """Yields the URL of a PgBouncer in front of a node, which resets each session after use."""
    installer = SOURCE_DIRECTORY / "scripts/install-packages.sh"
    run_program(installer, "postgres-pooler", "unpacked-postgres-pooler").check_returncode()
    port, path = find_free_port(socket.SOCK_STREAM), cluster.directory / f"pooler{index}.ini"
    path.write_text(
        f"[databases]\ncurlew = host={cluster.get_data_directory(index)} user=postgres"
        f" port={cluster.ports[index]}\n[pgbouncer]\n"
        f"listen_addr = 127.0.0.1\nlisten_port = {port}\n"
        "unix_socket_dir =\nauth_type = any\npool_mode = transaction\n"
        f"server_reset_query_always = 1\n{settings}"
    )
    url = f"postgresql://postgres@127.0.0.1:{port}/curlew"
    user_options = ["--user=nobody"] if os.geteuid() == 0 else []
    with start_program(SOURCE_DIRECTORY / "build/tools/usr/sbin/pgbouncer", *user_options, path):
        wait_until(lambda: run_program(PSQL, url, "-c", "").returncode == 0, "the pooler")
        yield url


def test_crash_behind_a_pooler_loses_no_batch(cluster: Cluster, tmp_path: Path) -> None:
    record_run(tmp_path, "run")
    change_setting(cluster, "synchronous_commit", "off")
    change_setting(cluster, "wal_writer_delay", "10s")
    with start_pooler(cluster) as url:
        run_bench(tmp_path, "results", "deliver", "curlew-results.db", "--results", url)
        cluster.kill_node(0)
    cluster.resume_nodes()
    expected_batches = read_sqlite_batches(tmp_path / "curlew-results.db")
    assert set(cluster.query_as_superuser(0, SELECT_BATCHES)) == expected_batches


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_store_that_loses_data_behind_a_pooler_is_filled_again(
    cluster: Cluster, tmp_path: Path, disk: str
) -> None:
    """All sessions share one server connection, and a bench keeps its own across the restart."""
    settings = "default_pool_size = 1\nserver_login_retry = 1\n"
    with contextlib.ExitStack() as stack:
        urls = [stack.enter_context(start_pooler(cluster, item, settings)) for item in NODE_INDEXES]
        options = [f"--results={url}" for url in urls]
        record_run(tmp_path, "earlier", *options)
        old_disk = cluster.directory / f"pooled-{disk}"
        cluster.copy_disk(0, old_disk)
        recording = stack.enter_context(start_recording(tmp_path, "run", *options))
        recording.submit_batches(20)
        recording.wait_for_acknowledgements()
        cluster.replace_disk(0, old_disk if disk == "old" else None)
        cluster.resume_nodes()
        wait_until(lambda: run_program(PSQL, urls[0], "-c", "").returncode == 0, "the pooler")
        recording.submit_batches(20)
        recording.wait_for_acknowledgements()
        expected_batches = recording.get_acknowledgements()

        def has_all_batches() -> bool:
            recording.submit_batches(1)  # A store's first commit starts its repair.
            with contextlib.suppress(subprocess.CalledProcessError):
                return expected_batches <= set(cluster.query_as_superuser(0, SELECT_BATCHES))
            return False

        wait_until(has_all_batches, "the repair during the run")
        recording.submit_batches(20)
        assert recording.finish_run()["verdict"] == "passed"
        run_bench(tmp_path, "results", "repair", *options)


def test_nothing_is_acknowledged_without_the_synchronous_standby(
    cluster: Cluster, tmp_path: Path
) -> None:
    with start_recording(tmp_path, "run", cluster.options[0]) as recording:
        recording.wait_for_acknowledgements()
        change_setting(cluster, "synchronous_standby_names", "absent")
        # The checkpointer publishes the setting to the sessions.
        cluster.query_as_superuser(0, "CHECKPOINT")
        recording.submit_batches(1)
        # After the first interruption, each retry finds its row.
        for function in ("pg_cancel_backend", "pg_terminate_backend", "pg_cancel_backend"):
            statement = SELECT_STANDBY_WAITS.replace("pid", f"{function}(pid)")
            wait_until(partial(cluster.query_as_superuser, 0, statement), "a commit")
        wait_until(lambda: cluster.query_as_superuser(0, SELECT_STANDBY_WAITS), "the next retry")
        assert len(recording.get_acknowledgements()) == 1
        # The server may be a deposed primary, so a reader waits too.
        with pytest.raises(subprocess.TimeoutExpired):
            run_program("curlew-bench", "results", cluster.options[0], timeout=2)
        change_setting(cluster, "synchronous_standby_names", "")
        recording.submit_batches(59)
        assert recording.finish_run()["verdict"] == "passed"


@pytest.fixture
def plain_server_url(cluster: Cluster) -> Iterator[str]:
    """Runs node 0 without the script, which overrides `fsync = off`."""
    cluster.kill_node(0)
    options = ("-p", cluster.ports[0], "-k", ".", "--ssl=on", "--jit=off")
    command = build_unprivileged_command(
        PSQL.with_name("postgres"), "-D", cluster.get_data_directory(0), *options
    )
    with start_program(*command, cwd="/") as server:
        wait_until(lambda: run_program(PSQL, cluster.urls[0], "-c", "").returncode == 0, "a login")
        yield cluster.urls[0]
        server.send_signal(signal.SIGQUIT)
        server.wait()


def test_commits_require_fsync_and_reads_do_not(
    cluster: Cluster, plain_server_url: str, tmp_path: Path
) -> None:
    with start_recording(tmp_path, "unsynced", "--results", plain_server_url) as recording:
        recording.wait_for_acknowledgements()
        change_setting(cluster, "fsync", "off")
        recording.submit_batches(1)
        statement = "SELECT 1 FROM curlew_batches WHERE sequence = 1"
        wait_until(lambda: run_query(plain_server_url, statement), "the row")
        delivery = ("results", "deliver", "curlew-outbox-unsynced-0.db", cluster.options[0])
        assert "fsync = off" in run_bench(tmp_path, *delivery, exit_code=2)
        assert "unsynced" in run_bench(tmp_path, "results", cluster.options[0])
        assert len(recording.get_acknowledgements()) == 1
        change_setting(cluster, "fsync", "on")
        assert recording.finish_run()["verdict"] == "passed"


def test_url_with_several_hosts_skips_one_that_never_answers(
    cluster: Cluster, tmp_path: Path
) -> None:
    record_run(tmp_path, "run", cluster.options[0])
    cluster.pause_node(1)
    option = cluster.options[0].replace("@", f"@127.0.0.1:{cluster.ports[1]},")
    assert "passed" in run_bench(tmp_path, "results", f"{option}&connect_timeout=2")


def test_url_with_several_hosts_must_name_replicas(cluster: Cluster, tmp_path: Path) -> None:
    record_run(tmp_path, "run", cluster.options[0])
    option = cluster.options[1].replace("@", f"@127.0.0.1:{cluster.ports[0]},")
    assert "independent servers" in run_bench(tmp_path, "results", option, exit_code=2)
    delivery = ("results", "deliver", option.removeprefix("--results="))
    assert "independent servers" in run_bench(tmp_path, *delivery, exit_code=2)

    cluster.copy_disk(0, cluster.directory / "replica")
    cluster.replace_disk(1, cluster.directory / "replica")
    cluster.resume_nodes()
    assert "passed" in run_bench(tmp_path, "results", option)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create a network namespace")
def test_url_with_several_hosts_on_the_default_port_is_refused(tmp_path: Path) -> None:
    script = """
        ip link set lo up
        "$0" start "$@" & trap 'kill $!; wait' EXIT
        url=$("$0" urls --timeout=300 "$@" | head -n 1)
        until "$0" status "$@"; do sleep 0.1; done
        "$BENCH" results "${url/127.0.0.1:5432/127.0.0.1,127.0.0.2}"
        """
    with create_cluster() as cluster:
        nodes = ",".join(f"127.0.0.{index + 1}:5432" for index in NODE_INDEXES)
        result = run_program(
            *("/usr/bin/unshare", "--net", "bash", "-ec", script, SCRIPT),
            *("--directory", cluster.directory, "--nodes", nodes),
            cwd=tmp_path,
            env=os.environ | {"BENCH": build_command("curlew-bench")[0]},
        )
    assert "independent servers" in result.stderr, result.stderr


def test_servers_require_tls_and_the_password_and_keep_their_settings(cluster: Cluster) -> None:
    for index in NODE_INDEXES:
        url = cluster.urls[index].replace("channel_binding=require", "channel_binding=prefer")
        assert run_query(url, "SHOW max_connections") == [("1000",)]
        for suffix in ("sslmode=disable", "password=wrong", "user=postgres"):
            assert run_program(PSQL, f"{url}&{suffix}", "-wc", "").returncode != 0
    for name in ("fsync", "full_page_writes"):
        cluster.query_as_superuser(0, f"ALTER SYSTEM SET {name} = off")
    cluster.kill_node(0)
    cluster.resume_nodes()
    statement = "SELECT current_setting('fsync'), current_setting('full_page_writes')"
    assert run_query(cluster.urls[0], statement) == [("on", "on")]


def test_more_than_100_benches_hold_connections(cluster: Cluster, tmp_path: Path) -> None:
    with contextlib.ExitStack() as stack:
        recordings = [
            stack.enter_context(start_recording(tmp_path, f"run{index}", cluster.options[0]))
            for index in range(110)
        ]
        for recording in recordings:
            recording.wait_for_acknowledgements()


def test_one_command_starts_restarts_and_stops_three_servers(tmp_path: Path) -> None:
    with create_cluster() as cluster:
        cluster.directory /= "a b&c"
        options = (*cluster.script_options, "--directory", cluster.directory)
        # An interrupted first start leaves this directory.
        (cluster.directory / "store1/data.new/base").mkdir(parents=True)
        with start_program(SCRIPT, "start", *options) as script:
            results_options = run_program(SCRIPT, "urls", *options).stdout.split()
            record_run(tmp_path, "run", *results_options)
            pid_path = cluster.get_data_directory(0) / "postmaster.pid"
            os.kill(int(pid_path.read_text().split()[0]), signal.SIGQUIT)
            wait_until(lambda: not pid_path.exists(), "the exit of a server")
            wait_until(lambda: run_program(SCRIPT, "status", *options).returncode == 0, "a restart")
            run_bench(tmp_path, "results", "repair", *results_options)
            script.terminate()
            assert script.wait(60) == 0
        assert not list(cluster.directory.glob("store?/data/postmaster.pid"))


def test_store_without_its_disk_stays_down_and_changes_no_other_file() -> None:
    with create_cluster() as cluster:
        working_directory = cluster.directory / "home"
        (working_directory / "data.new").mkdir(parents=True)
        (cluster.directory / "store2").symlink_to(cluster.directory / "unmounted/store")
        log_path = cluster.directory / "script.log"
        with (
            log_path.open("w") as log,
            start_program(
                *(SCRIPT, "start", *cluster.script_options, "--node-index=2"),
                cwd=working_directory,
                stderr=log,
            ),
        ):
            wait_until(lambda: "mkdir" in log_path.read_text(), "the error")
            wait_until(
                lambda: (
                    "store2 exited" in log_path.read_text()
                    or working_directory.stat().st_uid != os.geteuid()
                ),
                "the end of the attempt",
            )
        assert working_directory.stat().st_uid == os.geteuid()
        assert list(working_directory.rglob("*")) == [working_directory / "data.new"]


def test_server_starts_with_the_private_log_of_an_earlier_release() -> None:
    with create_cluster() as cluster:
        (cluster.directory / "store0").mkdir()
        (cluster.directory / "store0/postgresql.log").touch(0o600)
        cluster.resume_nodes()
        assert run_query(cluster.urls[0], "SELECT 1") == [("1",)]


def test_server_starts_although_a_sibling_has_its_previous_process_id() -> None:
    with create_cluster() as cluster:
        cluster.resume_nodes()
        cluster.kill_node(0)
        lock_text = (cluster.get_data_directory(1) / "postmaster.pid").read_text()
        data_directory = cluster.get_data_directory(0)
        for name in ("postmaster.pid", f".s.PGSQL.{cluster.ports[0]}.lock"):
            (data_directory / name).write_text(lock_text)
            os.chown(data_directory / name, data_directory.stat().st_uid, -1)
        cluster.resume_nodes()
        assert run_query(cluster.urls[0], "SELECT 1") == [("1",)]


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["url"], "use urls"),
        (["start", "--bootstrap"], "omit --bootstrap"),
        (["start"], "results deliver"),
        (["start", "--nodes", "127.0.0.1:1,127.0.0.1:1,127.0.0.1:2"], "three different addresses"),
        (["start", "--node-index", "3"], "must be 0, 1 or 2"),
        (["status"], "cannot read the secret"),
    ],
)
def test_script_refuses_bad_input(
    tmp_path: Path, arguments: list[str], expected_message: str
) -> None:
    (tmp_path / "store0").mkdir()
    (tmp_path / "store0/patroni.yml").touch()
    result = run_program(SCRIPT, *arguments, "--directory", tmp_path)
    assert (result.returncode, expected_message in result.stderr) == (2, True), result.stderr
