"""Tests one merger on finished files: its memory, its timeouts and its errors."""

import http.server
import json
import shutil
import subprocess
import threading
import time
from pathlib import Path

import pytest
from programs import build_command, measure_command, run_program, start_program, wait_until

START_NS = 1_700_000_010 * 10**9
SOURCE_COUNT = 8


def generate_sources(directory: Path, rate: float, duration: str) -> list[object]:
    """Returns the workload's options."""
    workload = ["--source-count", SOURCE_COUNT, "--rate", rate, "--start-ns", START_NS]
    result = run_program(
        "stream_load",
        *(*workload, "generate", directory / "hosts", "--threads=2"),
        *("--local-count", SOURCE_COUNT, "--duration", duration),
    )
    assert result.returncode == 0, result.stderr
    lines = [f'host{index:04} "{directory}/hosts/{index}"\n' for index in range(SOURCE_COUNT)]
    (directory / "sources").write_text("".join(lines))
    return workload


def list_arguments(directory: Path, *arguments: object) -> list[object]:
    return [
        *("stream", "--sources", directory / "sources", "--output-dir", directory / "output"),
        *("--from", START_NS, "--threads=2", *arguments),
    ]


def test_slice_far_above_the_memory_limit_is_merged_within_it(tmp_path: Path) -> None:
    workload = generate_sources(tmp_path, 80e6, "1s")
    input_mib = sum(path.stat().st_size for path in tmp_path.glob("hosts/*/*.stamps")) / 2**20
    end_ns = START_NS + 10**9
    arguments = list_arguments(tmp_path, "--slice-length=1s", "--max-memory-mib=16", "--to", end_ns)
    # The program itself takes about 25 MiB.
    assert measure_command(build_command("curlewctl", *arguments)).memory_mib < 64 < input_mib
    with start_program(
        *("curlewctl", "follow", "--merger", tmp_path / "output", "--to", end_ns),
        *("--format=npy", "--no-header"),
        stdout=subprocess.PIPE,
    ) as reader:
        check = run_program(
            "stream_load",
            *(*workload, "check", "--from-ns", START_NS, "--to-ns", end_ns),
            stdin=reader.stdout,
        )
        assert (check.returncode, reader.wait()) == (0, 0), check.stderr
    # The workload's exact count for this second. The check has compared every event with it.
    assert json.loads(check.stdout)["event_count"] == 77_041_215
    shutil.rmtree(tmp_path)


def test_idle_jobs_keep_no_memory_beyond_the_limit(tmp_path: Path) -> None:
    generate_sources(tmp_path, 8e6, "20s")
    end_ns = START_NS + 20 * 10**9
    arguments = list_arguments(tmp_path, "--slice-length=1s", "--max-memory-mib=16", "--to", end_ns)
    # The program and its smallest merge take about 60 MiB.
    assert measure_command(build_command("curlewctl", *arguments)).memory_mib < 128
    shutil.rmtree(tmp_path)


def test_sigterm_cancels_a_running_merge(tmp_path: Path) -> None:
    generate_sources(tmp_path, 80e6, "6s")
    input_size = sum(path.stat().st_size for path in tmp_path.glob("hosts/*/*.stamps"))
    link = tmp_path / "merge-output"

    def link_output() -> bool:
        for path in tmp_path.glob("output/.temporary/*"):
            link.hardlink_to(path)
            return True
        return False

    arguments = list_arguments(tmp_path, "--slice-length=6s", "--to", START_NS + 6 * 10**9)
    with start_program("curlewctl", *arguments) as merger:
        wait_until(link_output, "the output of the merge")
        merger.terminate()
        assert merger.wait(timeout=60) == 0
    # The whole output is larger than the input.
    assert link.stat().st_size < input_size
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("slow_count", [1, SOURCE_COUNT])
def test_backlog_is_merged_once_although_sources_exceed_the_timeout(
    tmp_path: Path, slow_count: int
) -> None:
    generate_sources(tmp_path, 10_000, "10s")
    resume_times: dict[int, float] = {}

    class Handler(http.server.BaseHTTPRequestHandler):
        """A slow source pauses for two timeouts from its first range request."""

        def do_GET(self) -> None:
            body = (tmp_path / "hosts" / self.path[1:]).read_bytes()
            if byte_range := self.headers["Range"]:
                first, last = map(int, byte_range.removeprefix("bytes=").split("-"))
                body = body[first : last + 1]
                if (index := int(self.path.split("/")[1])) < slow_count:
                    now = time.monotonic()
                    time.sleep(max(0, resume_times.setdefault(index, now + 2) - now))
            self.send_response(206 if byte_range else 200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 256

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        sources = tmp_path / "sources"
        sources.write_text(sources.read_text().replace(f"{tmp_path}/hosts", url))
        end_ns = START_NS + 10 * 10**9
        result = run_program("curlewctl", *list_arguments(tmp_path, "--to", end_ns), timeout=120)
        server.shutdown()
    assert result.returncode == 0, result.stderr
    assert len(resume_times) == min(slow_count, SOURCE_COUNT - 1)  # One source is idle.
    options = ["--merger", tmp_path / "output", "--to", end_ns, "--format=manifests"]
    lines = run_program("curlewctl", "follow", *options).stdout.splitlines()
    assert [json.loads(line)["revision"] for line in lines] == [1] * 20


def test_restart_reads_no_old_manifest_unless_its_directory_is_a_copy(tmp_path: Path) -> None:
    generate_sources(tmp_path, 1000, "3s")
    arguments = list_arguments(tmp_path, "--slice-length=10ms", "--to", START_NS + 3 * 10**9)
    assert run_program("curlewctl", *arguments, timeout=120).returncode == 0
    output = tmp_path / "output"
    damaged, deleted, *_ = sorted(output.glob("slices/*/*.manifest"))
    damaged.write_bytes(b"damaged")
    deleted.unlink()
    assert run_program("curlewctl", *arguments, timeout=120).returncode == 0
    assert deleted.exists()
    assert damaged.read_bytes() == b"damaged"
    # A backup can have a checkpoint that is newer than its slices.
    shutil.copytree(output.rename(tmp_path / "original"), output)
    assert run_program("curlewctl", *arguments, timeout=120).returncode == 0
    assert damaged.read_bytes() != b"damaged"


@pytest.mark.parametrize("suffix", ["manifest", "slice"])
def test_running_merger_repairs_a_truncated_old_slice(tmp_path: Path, suffix: str) -> None:
    generate_sources(tmp_path, 1000, "3s")
    arguments = list_arguments(tmp_path, "--slice-length=10ms", "--to", START_NS + 3 * 10**9)
    assert run_program("curlewctl", *arguments, timeout=120).returncode == 0
    manifest_path = min(tmp_path.glob("output/slices/*/*.manifest"))
    (path,) = manifest_path.parent.glob(f"{manifest_path.stem}.*{suffix}")
    path.write_bytes(path.read_bytes()[:20])
    old_manifest = manifest_path.read_bytes()
    with start_program("curlewctl", *list_arguments(tmp_path)):
        wait_until(lambda: manifest_path.read_bytes() != old_manifest, "a new revision")
    result = run_program(
        *("curlewctl", "follow", "--merger", tmp_path / "output"),
        *("--from", START_NS, "--to", START_NS + 10_000_000),
    )
    assert result.returncode == 0, result.stderr
    assert len(result.stdout.splitlines()) > 1


def test_retention_deletes_slices_and_the_reader_says_so(tmp_path: Path) -> None:
    generate_sources(tmp_path, 1000, "1s")
    arguments = list_arguments(tmp_path, "--slice-length=10ms", "--to", START_NS + 20_000_000)
    assert run_program("curlewctl", *arguments).returncode == 0
    slices = tmp_path / "output/slices"
    assert len(list(slices.glob("*/*.manifest"))) == 2
    with start_program("curlewctl", *list_arguments(tmp_path, "--retention=1s")):
        group = slices / str(START_NS // 10_000_000 // 1000)
        wait_until(lambda: not group.exists(), "the deletion of expired slices")
    result = run_program(
        "curlewctl", "follow", "--merger", slices.parent, "--from", START_NS, timeout=60
    )
    assert result.returncode == 2
    assert "the stream starts at" in result.stderr


@pytest.mark.parametrize(
    ("argument", "added_line", "message"),
    [
        ("--slice-length=1s", "", "has slices of 500ms"),
        ("--copies=1", "new /new\n", "source new is new"),
        ("--index=1", "", "--index must be below"),
        ("--merger=https://user:secret@127.0.0.1:1/", "", "password"),
    ],
)
def test_incompatible_restart_is_refused(
    tmp_path: Path, argument: str, added_line: str, message: str
) -> None:
    generate_sources(tmp_path, 1000, "1s")
    arguments = list_arguments(tmp_path, "--to", START_NS + 10**9)
    assert run_program("curlewctl", *arguments).returncode == 0
    with (tmp_path / "sources").open("a") as file:
        file.write(added_line)
    result = run_program("curlewctl", *arguments, argument, timeout=60)
    assert result.returncode == 2
    assert message in result.stderr
    assert "secret" not in result.stderr


def test_password_is_not_sent_to_a_merger_without_tls(tmp_path: Path) -> None:
    (tmp_path / "password").write_text("user:secret\n")
    result = run_program(
        "curlewctl",
        *("follow", "--merger=http://127.0.0.1:1/"),
        *("--password-file", tmp_path / "password"),
    )
    assert result.returncode == 2
    assert "needs an https URL" in result.stderr


def test_merger_whose_disk_is_full_exits_and_shows_no_slice(tmp_path: Path) -> None:
    generate_sources(tmp_path, 1e6, "1s")
    command = build_command("curlewctl", *list_arguments(tmp_path, "--to", START_NS + 10**9))
    result = run_program("/usr/bin/prlimit", "--fsize=100000", *command, timeout=60)
    assert result.returncode == 1
    assert "cannot write" in result.stderr
    assert not list(tmp_path.glob("output/slices/*/*"))
