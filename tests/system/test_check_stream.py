"""The independent check of the live stream passes, and catches planted violations."""

import os

from programs import BUILD_DIRECTORY, SOURCE_DIRECTORY, run_program


def test_stream_keeps_its_promises_and_planted_violations_are_caught() -> None:
    result = run_program(
        SOURCE_DIRECTORY / "scripts/check-stream.sh",
        *("--seed=1", "--duration=15", "--plant"),
        env=os.environ | {"CURLEW_BUILD_DIRECTORY": str(BUILD_DIRECTORY.resolve())},
    )
    assert result.returncode == 0, result.stdout + result.stderr
    assert result.stdout.count(": caught\n") == 26
    assert "unsynchronized: 0," not in result.stdout
