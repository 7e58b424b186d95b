"""Makes the fsync calls of a process fail or do nothing."""

from pathlib import Path

# Values of strace's inject option. Neither executes the system call.
FAIL_SYNC = "error=EIO"
SKIP_SYNC = "retval=0"


def build_sync_fault_prefix(path: Path, injection: str, trace_path: Path) -> list[object]:
    """Returns a command prefix that applies `injection` to each fsync or fdatasync of `path`."""
    return [
        *("strace", "--daemonize", "--follow-forks", "--quiet=all", "--trace=fsync,fdatasync"),
        *(f"--inject=fsync,fdatasync:{injection}", "-P", path, "--output", trace_path),
    ]
