"""Real daemons against servers that cannot answer every request."""

import json
import time
from pathlib import Path

from curlew_daemon import Host
from live_bench import read_score, start_live_bench
from programs import run_program, wait_until
from scripted_server import ScriptedServer


def test_daemon_polls_a_slow_server_below_its_capacity(tmp_path: Path) -> None:
    service_time_s = 0.25
    request_times: list[float] = []

    def serve_slowly(_: int) -> int:
        request_times.append(time.monotonic())
        return int(service_time_s * 1e9)

    def has_found_the_server_idle() -> bool:
        # A server with a backlog starts a request as soon as it has answered the previous one.
        recent_times = request_times[-4:]
        return len(recent_times) == 4 and recent_times[-1] - recent_times[0] > 4 * service_time_s

    with ScriptedServer() as server:
        host = Host(tmp_path, [server.address], 'poll_interval = "100ms"')
        with host.start_daemon():
            host.wait_for_sync()
            server.draw_extra_delay_ns = serve_slowly
            wait_until(has_found_the_server_idle, "a drained queue", timeout=120)
            server.draw_extra_delay_ns = lambda _: 0
            host.wait_for_sync()


def test_live_bench_models_arrival_timestamps_and_a_finite_buffer(tmp_path: Path) -> None:
    servers = ", ".join(
        f'{{name = "s{index}", site = "a", service_time = "200us", '
        'receive_timestamp = "arrival", buffer_size = 2}'
        for index in range(6)
    )
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(
        f"""
        name = "arrival"
        warmup = "5m"
        duration = "5m15s"
        site = [{{name = "a", hosts = 8, background_hosts = 4000}}]
        server = [{servers}]
        link = [{{between = ["a", "a"], delay = "20us", loss = 0}}]
        """
    )
    simulation = run_program("curlew-bench", "simulate", scenario, "--json", cwd=tmp_path)
    simulated = json.loads(simulation.stdout)
    with start_live_bench(scenario) as bench:
        score = read_score(bench, expected_exit_code=0)
    assert score["coverage"] == 1
    assert score["bound_us"]["p50"] < 1.5 * simulated["bound_us"]["p50"]
    # Two requests wait, and one is being served.
    assert all(0 < queue["max_wait_us"] <= 600 for queue in score["server_queues"])
