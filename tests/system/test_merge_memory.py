"""The memory of `curlewctl merge` does not grow with the length of a rotated series."""

import re
import subprocess
from pathlib import Path

from programs import run_program, start_program


def measure_merge_memory_mib(directory: Path, file_count: int) -> float:
    """Returns the peak memory of a merge of 24 million events up to its first output."""
    directory.mkdir()
    options = (f"--files={file_count}", "--stamps=24000000", "--consecutive", "--no-csv")
    run_program("stamp_file_generator", *options, directory).check_returncode()
    with start_program(
        *("curlewctl", "merge", *sorted(directory.glob("*.bin"))),
        stdout=subprocess.PIPE,
    ) as process:
        assert process.stdout is not None and len(process.stdout.read(100_000)) == 100_000
        status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+) kB", status)[0]) / 1024


def test_memory_of_merge_does_not_grow_with_consecutive_files(tmp_path: Path) -> None:
    few_files_mib = measure_merge_memory_mib(tmp_path / "few", 2)
    growth_mib = measure_merge_memory_mib(tmp_path / "many", 6000) - few_files_mib
    assert growth_mib < 30
