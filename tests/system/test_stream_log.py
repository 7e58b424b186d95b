"""The stream's services continue if their log cannot be written."""

from pathlib import Path

from programs import start_program, wait_until


def test_merger_seals_slices_while_its_log_is_on_a_full_disk(tmp_path: Path) -> None:
    (tmp_path / "sources").write_text(f'host0 "{tmp_path}/absent"\n')
    options = ("--sources", tmp_path / "sources", "--output-dir", tmp_path / "output")
    with (
        Path("/dev/full").open("w") as log,
        start_program("curlewctl", "stream", *options, stderr=log) as merger,
    ):
        wait_until(
            lambda: merger.poll() or len(list(tmp_path.glob("output/slices/*/*.manifest"))) > 2,
            "three slices without the unreadable source",
        )
        assert merger.poll() is None
