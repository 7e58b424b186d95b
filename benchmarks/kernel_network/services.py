"""Starts and probes the time services of one host."""

import csv
import json
import subprocess
from pathlib import Path
from typing import Any, NamedTuple

from chrony import TOOLS_DIRECTORY
from oscillator import Oscillator, read_raw_ns
from programs import build_command, read_output, wait_until
from topology import SERVER_ADDRESSES, Namespace, read_line


class Answer(NamedTuple):
    """Nanoseconds from true time."""

    error_ns: int
    earliest_ns: int
    latest_ns: int

    def get_bound_ns(self) -> int:
        return max(self.error_ns - self.earliest_ns, self.latest_ns - self.error_ns)


class ChronySettings(NamedTuple):
    server_options: str
    directives: tuple[str, ...] = ()


CHRONY_SETTINGS = {
    "chrony": ChronySettings("minpoll 0 maxpoll 0"),
    # Eight polls a second with kernel transmit timestamps, of which it uses only unqueued ones.
    "chrony-tuned": ChronySettings("minpoll -3 maxpoll -3 xleave maxdelay 0.0001 minsamples 16"),
}


def _start_client(namespace: Namespace, *command: object) -> subprocess.Popen[str]:
    return namespace.start_process(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def _query_fields(client: subprocess.Popen[str], request: str) -> list[str]:
    print(request, file=client.stdin, flush=True)
    if not (line := read_line(client)):
        raise RuntimeError(f"{client.args!r} exited")
    return line.strip().split(",")


def write_curlew_config(directory: Path, settings: list[str]) -> None:
    """`settings` are top-level lines of curlewd.toml."""
    lines = ['state_dir = "state"', 'runtime_dir = "run"', 'trace_file = "trace.csv"']
    lines += ['counter = "monotonic_raw"', 'log_level = "warn"', 'include = "delays*.toml"']
    lines += settings
    lines += [f'[[server]]\naddress = "{address}"' for address in SERVER_ADDRESSES]
    directory.mkdir()
    (directory / "curlewd.toml").write_text("\n".join(lines))


def declare_surveyed_delays(
    namespace: Namespace, oscillator: Oscillator, directory: Path, duration_s: int
) -> Any:
    """Surveys for the configuration in `directory`, adds the proposal, and returns the report."""
    command = build_command("curlewctl", "survey", directory / "curlewd.toml", "--json")
    with (directory / "survey.json").open("w") as output:
        survey = namespace.start_process(
            *oscillator.command_prefix,
            *(*command, f"--duration={duration_s}s"),
            stdout=output,
            stderr=subprocess.PIPE,
        )
    errors = survey.communicate()[1]
    if survey.returncode != 0:
        raise RuntimeError(f"the survey failed: {errors}")
    (directory / "delays.toml").write_text(
        read_output(build_command("curlewctl", "combine-surveys", directory / "survey.json"))
    )
    return json.loads((directory / "survey.json").read_text())


class CurlewService:
    def __init__(self, namespace: Namespace, oscillator: Oscillator, directory: Path) -> None:
        """`directory` has the result of write_curlew_config()."""
        self._oscillator = oscillator
        self._trace_path = directory / "trace.csv"
        prefix = oscillator.command_prefix
        self.daemon = namespace.start_process(
            *prefix, *build_command("curlewd", "--config", directory / "curlewd.toml")
        )
        script = Path(__file__).with_name("read_clock.py")
        self._reader = _start_client(
            namespace, *prefix, "/usr/bin/python3", "-B", script, directory / "run"
        )

    def take_probe(self) -> Answer | None:
        counter, *stamp = map(int, _query_fields(self._reader, ""))
        true_time_ns = self._oscillator.get_true_time_ns(counter)
        return Answer(*(time_ns - true_time_ns for time_ns in stamp)) if stamp else None

    def write_delays(self, path: Path) -> None:
        """Stops the daemon and writes the true one-way delays of its exchanges."""
        self.daemon.terminate()
        self.daemon.wait()
        delays = []
        with self._trace_path.open() as trace:
            for row in csv.DictReader(trace):
                if row["kind"] == "exchange":
                    send_ns = self._oscillator.get_true_time_ns(int(row["counter_send"]))
                    receive_ns = self._oscillator.get_true_time_ns(int(row["counter_receive"]))
                    forward_ns = int(row["server_receive_ns"]) - send_ns
                    reverse_ns = receive_ns - int(row["server_transmit_ns"])
                    server_index = SERVER_ADDRESSES.index(row["server"])
                    delays.append((send_ns, server_index, forward_ns / 1e3, reverse_ns / 1e3))
        delays.sort()
        with path.open("w") as output:
            print("send_time_s,server_index,forward_us,reverse_us", file=output)
            for send_ns, server_index, forward_us, reverse_us in delays:
                time_s = (send_ns - delays[0][0]) / 1e9
                print(f"{time_s:.4f},{server_index},{forward_us:.1f},{reverse_us:.1f}", file=output)


class ChronyService:
    def __init__(
        self,
        namespace: Namespace,
        oscillator: Oscillator,
        directory: Path,
        settings: ChronySettings,
    ) -> None:
        self._oscillator = oscillator
        directory.mkdir(mode=0o700)
        socket_path = directory / "command.sock"
        options = f"iburst extfield F323 {settings.server_options}"
        self.daemon = namespace.start_process(
            *oscillator.command_prefix,
            *(TOOLS_DIRECTORY / "sbin/chronyd", "-x", "-d", "-L", "2", "-u", "root"),
            *("port 0", "cmdport 0", f"bindcmdaddress {socket_path}", f"pidfile {directory}/pid"),
            *(f"server {address} {options}" for address in SERVER_ADDRESSES),
            *settings.directives,
        )
        wait_until(socket_path.exists, "chronyd")
        self._chronyc = _start_client(
            namespace, TOOLS_DIRECTORY / "bin/chronyc", "-n", "-c", "-h", socket_path
        )

    def take_probe(self) -> Answer | None:
        """As for Curlew, an answer with a bound over 1 ms is unsynchronized."""
        before_ns = read_raw_ns()
        fields = _query_fields(self._chronyc, "tracking")
        clock_error_ns = self._oscillator.get_error_ns((before_ns + read_raw_ns()) // 2)
        correction_s, root_delay_s, root_dispersion_s = (float(fields[i]) for i in (4, 10, 11))
        bound_ns = round((root_delay_s / 2 + root_dispersion_s) * 1e9)
        if fields[-1] == "Not synchronised" or bound_ns > 1_000_000:
            return None
        error_ns = clock_error_ns + round(correction_s * 1e9)
        return Answer(error_ns, error_ns - bound_ns, error_ns + bound_ns)
