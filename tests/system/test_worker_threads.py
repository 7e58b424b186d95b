"""The end of a program that has used TBB's worker threads."""

import os
import subprocess
from pathlib import Path

from programs import run_program


def test_exit_detaches_no_thread(tmp_path: Path) -> None:
    source = "#include <stdlib.h>\nint pthread_detach(unsigned long thread) { abort(); }"
    library = tmp_path / "detach.so"
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-o", str(library), "-"]
    subprocess.run(compiler, input=source, text=True, check=True)
    for index, name in enumerate(("a.csv", "b.csv")):
        rows = "".join(f"{time},{time},{time}\n" for time in range(index, 200_000, 2))
        (tmp_path / name).write_text("time_ns,earliest_ns,latest_ns\n" + rows)
    environment = os.environ | {"LD_PRELOAD": str(library)}
    result = run_program("curlewctl", "merge", "a.csv", "b.csv", cwd=tmp_path, env=environment)
    assert result.returncode == 0, result.stderr
