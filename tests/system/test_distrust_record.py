"""What curlewd has found to be false outlasts a kill, whatever the state directory holds."""

import shutil
from pathlib import Path

import pytest
from curlew_daemon import Host, start_local_servers
from programs import wait_until


@pytest.mark.parametrize("is_record_intact", [True, False])
def test_disproof_outlasts_a_kill_without_a_calibration(
    tmp_path: Path, is_record_intact: bool
) -> None:
    with start_local_servers(1) as addresses:
        host = Host(tmp_path, addresses)
        host.config_path.write_text(host.config_path.read_text() + 'min_delay = "1s"\n')
        with host.start_daemon() as daemon:
            wait_until(lambda: "declaration_disproved" in host.get_alarms(), "the disproof")
            daemon.kill()
            daemon.wait(60)
    shutil.rmtree(host.state_directory)
    if not is_record_intact:
        record_path = host.runtime_directory / "distrust"
        record_path.write_bytes(record_path.read_bytes()[:-1])

    with host.start_daemon() as daemon:
        host.wait_for_status(process_id=daemon.pid)
        (source,) = host.query_json("sources")["sources"]
        assert source["declaration_disproved"] == is_record_intact


@pytest.mark.parametrize("name", ["distrust", "settings"])
def test_deleted_record_is_restored(tmp_path: Path, name: str) -> None:
    with start_local_servers(1) as addresses:
        host = Host(tmp_path, addresses)
        with host.start_daemon():
            host.wait_for_quorum()
            path = host.runtime_directory / name
            contents = path.read_bytes()
            path.unlink()
            wait_until(lambda: path.exists() and path.read_bytes() == contents, "the restored file")


def test_files_with_the_digests_of_keys_are_private(tmp_path: Path) -> None:
    with start_local_servers(1) as addresses:
        host = Host(tmp_path, addresses)
        paths = [host.runtime_directory / name for name in ("distrust", "settings")]
        paths.append(host.state_directory / "calibration")
        with host.start_daemon() as daemon:
            host.wait_for_quorum()
            daemon.terminate()
            daemon.wait(60)
    assert [path.stat().st_mode & 0o777 for path in paths] == [0o600] * 3
