"""A real daemon with the quiet-direction bound, behind a detour with further faults."""

import signal
import time
from dataclasses import dataclass
from pathlib import Path

from curlew_daemon import Host
from scripted_server import get_addresses, start_scripted_servers

SAMPLE_INTERVAL_S = 0.1


@dataclass
class AnswerChecker:
    """Checks each answer against the system clock, which the honest servers serve."""

    host: Host
    unanswered_s: float = 0
    is_route_compensated: bool = False
    last_time_ns: int = 0

    def check_answer(self) -> None:
        before_ns = time.time_ns()
        answer = self.host.query_json("now")
        after_ns = time.time_ns()
        time.sleep(SAMPLE_INTERVAL_S)
        self.is_route_compensated = bool(answer["route_compensated"])
        if answer["time_ns"] is None:
            self.unanswered_s += (time.time_ns() - before_ns) / 1e9
            return
        assert answer["earliest_ns"] <= after_ns and before_ns <= answer["latest_ns"]
        assert answer["time_ns"] >= self.last_time_ns
        self.last_time_ns = answer["time_ns"]

    def check_answers(self, duration_s: float) -> None:
        deadline_s = time.monotonic() + duration_s
        while time.monotonic() < deadline_s:
            self.check_answer()


def test_detour_with_two_liars_a_crash_and_a_reload_costs_at_most_5_s(tmp_path: Path) -> None:
    with start_scripted_servers(7) as all_servers:
        *servers, added_server = all_servers
        for server in all_servers:
            server.forward_delay_ns = server.reverse_delay_ns = 250_000
        settings = 'route_floors = "quiet_direction"\ntolerated_liars = 2'
        host = Host(tmp_path, get_addresses(servers), settings)
        checker = AnswerChecker(host)
        with host.start_daemon() as daemon:
            host.wait_for_sync()
            host.wait_for_rate()
            checker.check_answers(40)
            assert not checker.is_route_compensated
            for server in all_servers:
                server.forward_delay_ns += 3_000_000
            checker.check_answers(10)
            servers[0].offset_ns = servers[1].offset_ns = 200_000_000
            deadline_s = time.monotonic() + 120
            while not checker.is_route_compensated:
                assert time.monotonic() < deadline_s, "expected a route_compensated answer"
                checker.check_answer()
            daemon.kill()
            daemon.wait()
        checker.check_answers(2)
        with host.start_daemon() as daemon:
            checker.check_answers(15)
            with host.config_path.open("a") as config:
                config.write(f'[[server]]\naddress = "{added_server.address}"\n')
            daemon.send_signal(signal.SIGHUP)
            checker.check_answers(25)
            assert host.query_json("status")["server_count"] == 7
            assert host.get_verdicts()[:2] == ["falseticker"] * 2
        assert checker.is_route_compensated
        print(f"unanswered_s = {checker.unanswered_s:.2f}")
        assert checker.unanswered_s <= 5
