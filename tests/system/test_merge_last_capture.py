"""Tests that `curlewctl merge` reports the missing last file of a copied series of captures."""

import random
from pathlib import Path

import pytest
from capture_files import encode_pcap, make_frame
from history_files import EPOCH_NS, SECOND_NS, Block, write_history
from programs import run_program


def write_series(directory: Path, size_limit: int, seed: int) -> list[Path]:
    """Rotates as `tcpdump -C` does. The fourth file is the last, and is half full."""
    generator = random.Random(seed)
    time_ns = EPOCH_NS + SECOND_NS
    paths = [directory / f"feed.pcap{suffix}" for suffix in ("", "1", "2", "3")]
    for path in paths:
        packets, size = [], 24
        while size <= (size_limit // 2 if path == paths[-1] else size_limit):
            time_ns += 100_000
            packets.append((time_ns, make_frame("x" * generator.randrange(50, 1400))))
            size += 16 + len(packets[-1][1])
        path.write_bytes(encode_pcap(packets))
    return paths


@pytest.mark.parametrize(("size_limit", "min_file_count"), [(10**6, 1), (2**20, 2)])
@pytest.mark.parametrize("seed", range(3))
def test_full_last_capture_gives_a_warning(
    tmp_path: Path, size_limit: int, min_file_count: int, seed: int
) -> None:
    write_history(tmp_path, Block(0, 10))
    paths = write_series(tmp_path, size_limit, seed)
    for file_count in range(len(paths), 0, -1):
        options = ["--max-slew-ppm=10", "--output", tmp_path / "merged.csv"]
        result = run_program("curlewctl", "merge", *options, *paths[:file_count])
        assert result.returncode == 0, result.stderr
        has_warning = f"{paths[file_count - 1]}: the file ends at a size limit" in result.stderr
        assert has_warning == (min_file_count <= file_count < len(paths))
        paths[file_count - 1].unlink()


def test_missing_last_capture_of_a_rotation_by_time_gives_no_warning(tmp_path: Path) -> None:
    """The documented limit: the copy equals that of a capture that was stopped earlier."""
    write_history(tmp_path, Block(0, 10))
    paths = [tmp_path / f"feed_0000{number}_2027011508000{number}.pcap" for number in (1, 2, 3)]
    for number, path in enumerate(paths, start=1):
        path.write_bytes(encode_pcap([(EPOCH_NS + number * SECOND_NS, make_frame("x"))]))
    command = ["curlewctl", "merge", "--max-slew-ppm=10", *paths[:-1]]
    assert "arning" in run_program(*command).stderr
    paths[-1].unlink()
    result = run_program(*command)
    assert (result.returncode, len(result.stdout.splitlines())) == (0, 3)
    assert "arning" not in result.stderr
