"""The daemon refuses no forward jump unless its servers have made one."""

import signal
import time
from datetime import UTC, datetime
from pathlib import Path

import pytest
from curlew_daemon import Host
from ntp_packet import SERVER_FLAGS
from programs import wait_until
from scripted_server import ScriptedServer

SECOND_NS = 10**9
LEAP_INSERTION_FLAG = 0x40
SETTINGS = 'poll_interval = "125ms"\nmax_forward_jump = "10ms"\n'


class FastServer(ScriptedServer):
    """Runs 1,900 ppm fast, which the daemon cannot tell from a slow counter."""

    def __init__(self) -> None:
        super().__init__()
        start_ns = time.time_ns()

        def update_offset(_: int) -> int:
            self.offset_ns = (time.time_ns() - start_ns) * 1900 // 10**6
            return 0

        self.draw_extra_delay_ns = update_offset


class LeapServer(ScriptedServer):
    """Announces a leap second, and inserts it at the system time `leap_system_ns`."""

    def __init__(self, leap_system_ns: int) -> None:
        super().__init__()
        midnight = datetime(datetime.now(UTC).year + 1, 7, 1, tzinfo=UTC)
        initial_offset_ns = int(midnight.timestamp()) * SECOND_NS - leap_system_ns

        def update_leap_state(_: int) -> int:
            is_pending = time.time_ns() < leap_system_ns
            self.header = self.header._replace(
                flags=SERVER_FLAGS | LEAP_INSERTION_FLAG * is_pending
            )
            self.offset_ns = initial_offset_ns - (0 if is_pending else SECOND_NS)
            return 0

        self.draw_extra_delay_ns = update_leap_state


def expect_no_refused_jump(host: Host, exchange_count: int) -> None:
    """The daemon has no alarm 40 exchanges after `exchange_count`."""

    def has_decided() -> bool:
        status = host.query_json("status")
        return "forward_jump" in host.get_alarms() or (
            status["state"] == "serving" and status["exchange_count"] > exchange_count + 40
        )

    wait_until(has_decided, "an alarm, or 40 further exchanges")
    assert "forward_jump" not in host.get_alarms()


def test_announced_leap_second_is_no_forward_jump(tmp_path: Path) -> None:
    leap_system_ns = time.time_ns() + 8 * SECOND_NS
    with LeapServer(leap_system_ns) as server:
        host = Host(tmp_path, [server.address], SETTINGS)
        with host.start_daemon():
            host.wait_for_sync()
            if (remaining_ns := leap_system_ns - time.time_ns()) < 4 * SECOND_NS:
                pytest.skip("the daemon did not synchronize 4 s before the leap second")
            time.sleep(remaining_ns / SECOND_NS + 1)
            exchange_count = host.query_json("status").get("exchange_count", 0)
            expect_no_refused_jump(host, exchange_count)


def test_slow_counter_is_no_forward_jump_after_a_pause(tmp_path: Path) -> None:
    with FastServer() as server:
        oscillator = "[oscillator]\nmax_nominal_error_ppm = 2000"
        host = Host(tmp_path, [server.address], SETTINGS + oscillator)
        with host.start_daemon() as daemon:
            host.wait_for_sync()
            daemon.send_signal(signal.SIGSTOP)
            # The counter falls 14 ms further behind than at the default limit of 500 ppm.
            time.sleep(10)
            exchange_count = host.query_json("status").get("exchange_count", 0)
            daemon.send_signal(signal.SIGCONT)
            expect_no_refused_jump(host, exchange_count)
