"""curlew-server as an operator and an unmodified chronyd see it."""

import os
import signal
import socket
import subprocess
import urllib.request
from pathlib import Path

import pytest
from chrony import AES_KEY_IDS, KEY_FILE_TEXT, Chronyd, start_chronyd
from curlew_daemon import Host
from curlew_server import start_curlew_server
from ntp_packet import CLIENT_FLAGS, Packet
from programs import run_program, start_program, wait_until

CLIENT_REQUEST = Packet(CLIENT_FLAGS, transmit=12345678).encode()


def query_server(port: int) -> bytes:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as client_socket:
        client_socket.settimeout(60)
        client_socket.sendto(CLIENT_REQUEST, ("127.0.0.1", port))
        return client_socket.recv(1024)


def is_tracking_system_clock(chronyd: Chronyd) -> bool:
    """Returns whether chronyd follows the stratum 2 server, to within 1 ms of its clock."""
    fields = chronyd.query_fields("tracking")
    return fields.get("Stratum") == "3" and float(fields["System time"].split()[0]) < 1e-3


@pytest.mark.parametrize("mode_option", ["", "xleave", "extfield F323", "xleave extfield F323"])
@pytest.mark.parametrize("key_id", [None, *AES_KEY_IDS])
def test_chronyd_synchronizes_to_curlew_server(
    tmp_path: Path, mode_option: str, key_id: int | None
) -> None:
    key_file = tmp_path / "keys"
    key_file.write_text(KEY_FILE_TEXT)
    options = f"minpoll -4 maxpoll -4 {mode_option} {f'key {key_id}' if key_id else ''}"
    arguments = ("--local", "--single-link", "--max-error=2us", "--key-file", key_file)
    with (
        start_curlew_server(*arguments) as server,
        start_chronyd(
            f"keyfile {key_file}", f"server 127.0.0.1 port {server.port} {options}"
        ) as chronyd,
    ):
        expected_fields = {
            "Leap status": "Normal",
            "Interleaved": "Yes" if "xleave" in mode_option else "No",
            "Root dispersion": "0.000002 seconds" if "F323" in mode_option else "0.000015 seconds",
            "Authenticated": "Yes" if key_id else "No",
            "NTP tests": "111 111 1111",
        }
        wait_until(
            lambda: expected_fields.items() <= chronyd.query_fields("ntpdata").items(),
            f"a measurement with {expected_fields}",
        )
        wait_until(lambda: is_tracking_system_clock(chronyd), "synchronization")


def test_replies_and_log_agree_on_the_kernel_clock_state() -> None:
    with start_curlew_server() as server:
        reply = query_server(server.port)
        server.process.send_signal(signal.SIGTERM)
        _, log = server.process.communicate(timeout=60)
    assert server.process.returncode == 0
    assert reply[24:32] == CLIENT_REQUEST[40:]
    leap_and_stratum = (reply[0] >> 6, reply[1])
    assert (leap_and_stratum == (3, 0)) == ("unsynchronized" in log)
    assert "malformed=0" in log


def test_sighup_replaces_the_keys_unless_the_file_is_invalid(tmp_path: Path) -> None:
    key_file = tmp_path / "server.keys"
    key_file.write_text(f"7 AES128 {'x' * 16}\n")
    (tmp_path / "client.keys").write_text(KEY_FILE_TEXT)
    with start_curlew_server("--local", "--key-file", key_file) as server:
        table = f'server = [{{address = "127.0.0.1:{server.port}", key = 7}}]'
        host = Host(tmp_path, [], f'key_file = "client.keys"\npoll_interval = "100ms"\n{table}')
        for text, expected_log, is_key_accepted in [
            (KEY_FILE_TEXT, "reloaded 2 keys", True),
            ("7 AES128 HEX:00\n", "keeping the previous keys", True),
            (f"8 AES128 {'x' * 16}\n", "reloaded 1 key", False),
        ]:
            key_file.write_text(text)
            server.process.send_signal(signal.SIGHUP)
            assert expected_log in server.process.stderr.readline()
            result = host.run_control("survey", host.config_path, "--duration=1s")
            assert (result.returncode == 0) == is_key_accepted, result.stderr


def test_sighup_with_a_closed_log_does_not_stop_the_server() -> None:
    with start_curlew_server("--local") as server:
        server.process.stderr.close()
        server.process.send_signal(signal.SIGHUP)
        assert query_server(server.port)
        server.process.terminate()
        assert server.process.wait(60) == 0


@pytest.mark.parametrize("host", ["127.0.0.1", "[::1]"])
def test_metrics_have_the_version_the_error_and_the_counts(host: str) -> None:
    version = run_program("curlew-server", "--version").stdout.split()[1]
    expected_lines = {
        f'curlew_ntp_server_build_info{{version="{version}"}} 1',
        "curlew_ntp_server_synchronized 1",
        "curlew_ntp_server_root_dispersion_seconds 0.5",
        'curlew_ntp_server_packets_total{result="answered"} 1',
        'curlew_ntp_server_packets_total{result="overflow"} 0',
    }
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with start_curlew_server(
        "--local", "--max-error=500ms", f"--metrics-listen={host}:0"
    ) as server:
        url = f"http://{server.process.stdout.readline().split()[-1]}/metrics"
        query_server(server.port)
        wait_until(
            lambda: expected_lines <= set(opener.open(url).read().decode().splitlines()),
            "the metrics",
        )
        server.process.terminate()
        assert server.process.wait(60) == 0


def test_metrics_port_in_use_is_reported() -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        result = run_program("curlew-server", "--listen=127.0.0.1:0", f"--metrics-listen={address}")
    assert result.returncode == 1
    assert f"cannot listen on {address}: Address already in use" in result.stderr


def test_declared_error_and_stratum_are_advertised() -> None:
    with start_curlew_server("--local", "--max-error", "500ms", "--stratum", 7) as server:
        reply = query_server(server.port)
    assert (reply[0], reply[1], int.from_bytes(reply[8:12])) == (0x24, 7, 0x8000)


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["--listen", "time.invalid"], '--listen: "time.invalid" is not a numeric'),
        (["--listen", "127.0.0.1:70000"], "at most 65535"),
        (["--threads", "0"], "--threads"),
        (["--dscp", "64"], "--dscp"),
        (["--metrics-listen", "localhost"], "--metrics-listen"),
        (["--stratum", "16"], "--stratum"),
        (["--max-error=-1us"], "--max-error"),
        (["--key-file", "absent.keys"], "absent.keys"),
        (["--key-file", "short.keys"], "short.keys:2: key: expected 32 hexadecimal digits, got 2"),
        (["--key-file", "md5.keys"], "md5.keys: no key has type AES128 or AES256"),
    ],
)
def test_bad_input_exits_with_code_2(
    tmp_path: Path, arguments: list[str], expected_message: str
) -> None:
    (tmp_path / "short.keys").write_text("# site a\n7 AES128 HEX:00\n")
    (tmp_path / "md5.keys").write_text("7 MD5 password\n")
    result = run_program("curlew-server", "--listen", "127.0.0.1:0", *arguments, cwd=tmp_path)
    assert result.returncode == 2
    assert expected_message in result.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGHUP, signal.SIGUSR1, signal.SIGTERM])
def test_signal_during_the_first_key_load(tmp_path: Path, signal_number: int) -> None:
    key_path = tmp_path / "keys"
    os.mkfifo(key_path)
    arguments = ("--local", "--listen", "127.0.0.1:0", "--key-file", key_path)
    with start_program("curlew-server", *arguments, stdout=subprocess.PIPE) as process:
        # The open returns once the server has opened the other end.
        with key_path.open("wb", buffering=0) as key_file:
            process.send_signal(signal_number)
            if signal_number == signal.SIGTERM:
                assert process.wait(60) == 0
                return
            key_file.write(KEY_FILE_TEXT.encode())
        assert process.stdout is not None
        assert process.stdout.readline().startswith("listening on")
