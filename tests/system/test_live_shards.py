"""curlew-bench live as three shards, each on its own loopback address."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from live_bench import HOST_COUNT, read_score, start_live_bench, wait_for_children, write_scenario
from programs import wait_until

SHARD_COUNT = 3
SCORED_SECONDS = 8
# The process ID keeps concurrent test runs on different addresses.
PEERS = ",".join(
    f"127.{os.getpid() >> 8 & 255}.{os.getpid() & 255}.{101 + index}"
    for index in range(SHARD_COUNT)
)


@contextlib.contextmanager
def start_shards(
    scenario: Path, shard_indexes: list[int], *arguments: object
) -> Iterator[list[subprocess.Popen[str]]]:
    with contextlib.ExitStack() as stack:
        yield [
            stack.enter_context(
                start_live_bench(scenario, "--shard", index, "--peers", PEERS, *arguments)
            )
            for index in shard_indexes
        ]


def test_shards_share_servers_and_one_score(tmp_path: Path) -> None:
    liars = (1, 'kind = "server_error", step = "200ms", servers = ["a1", "b1"]')
    with start_shards(write_scenario(tmp_path, SCORED_SECONDS, liars), [0, 1, 2]) as shards:
        for shard in shards:
            wait_for_children(shard, "curlew-bench-server", 2)
        scores = [read_score(shard, expected_exit_code=0) for shard in shards]

    assert scores[0] == scores[1] == scores[2]
    assert scores[0]["probe_count"] == SCORED_SECONDS * HOST_COUNT
    # Two local servers give a shard's hosts at most a third of their exchanges.
    assert scores[0]["exchange_count"] > scores[0]["request_count"] / 2
    assert scores[0]["promises"]["liars"] == "held"
    assert scores[0]["error_us"]["max"] < 50


def test_killed_shard_is_named_and_cannot_rejoin(tmp_path: Path) -> None:
    scenario = write_scenario(
        tmp_path, 2 * SCORED_SECONDS, (0, 'kind = "server_outage", servers = ["a3"]')
    )
    with start_shards(scenario, [0, 1, 2], "--finish-timeout", "10s") as shards:
        wait_for_children(shards[1], "curlew-bench-daemon", HOST_COUNT // SHARD_COUNT)
        # The outage marks the end of the warmup.
        wait_for_children(shards[1], "curlew-bench-server", 1)
        shards[1].kill()
        shards[1].wait()
        with start_shards(scenario, [1]) as (restarted_shard,):
            assert "cannot join" in restarted_shard.communicate(timeout=300)[1]
        score = read_score(shards[0], expected_exit_code=1)
        read_score(shards[2], expected_exit_code=1)

    assert score["verdict"] == "incomplete"
    assert ["shard 1" in entry for entry in score["missing"]] == [True]
    assert score["probe_count"] >= 2 * SCORED_SECONDS * (HOST_COUNT - 3)
    assert score["coverage"] == 1


def test_run_starts_without_an_absent_first_shard(tmp_path: Path) -> None:
    timeouts = ["--start-timeout", "1s", "--finish-timeout", "5s"]
    with start_shards(write_scenario(tmp_path, 1), [2], *timeouts) as (shard,):
        score = read_score(shard, expected_exit_code=1)
    assert score["verdict"] == "incomplete"
    assert len(score["missing"]) == 2


def test_shards_with_different_seeds_refuse_to_start(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, 600)
    with (
        start_shards(scenario, [0], "--seed", 1) as first,
        start_shards(scenario, [1], "--seed", 2) as second,
    ):
        for shard in first + second:
            assert "has another scenario" in shard.communicate(timeout=100)[1]
            assert shard.returncode == 2


def has_socket(process_id: int) -> bool:
    with contextlib.suppress(FileNotFoundError):
        paths = Path(f"/proc/{process_id}/fd").iterdir()
        return any(int(path.name) > 2 and path.is_socket() for path in paths)
    return False


def test_shards_with_different_recordings_refuse_to_start(tmp_path: Path) -> None:
    scenario = write_scenario(tmp_path, 600)
    link = 'between = ["a", "b"], delay = "200us"'
    scenario.write_text(scenario.read_text().replace(link, f'{link}, recorded_delays = "d.csv"'))

    def write_recording(delay_us: int) -> None:
        rows = "".join(f"{second},0,{delay_us},{delay_us}\n" for second in range(10))
        (tmp_path / "d.csv").write_text(f"send_time_s,server_index,forward_us,reverse_us\n{rows}")

    write_recording(200)
    with start_shards(scenario, [0]) as first:
        wait_until(lambda: has_socket(first[0].pid), "the first shard's beacon", timeout=300)
        write_recording(300)
        with start_shards(scenario, [1]) as second:
            for shard in first + second:
                assert "has another scenario" in shard.communicate(timeout=100)[1]
