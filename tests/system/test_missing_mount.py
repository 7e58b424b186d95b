"""Which entries of /etc/fstab a state directory waits for."""

from pathlib import Path

import pytest
from namespaces import requires_mount_namespace, wrap_in_mounts
from programs import BUILD_DIRECTORY, run_program


@requires_mount_namespace
@pytest.mark.parametrize(
    ("listed_name", "mounted_name", "is_missing"),
    [
        ("disks", None, True),
        ("link", None, True),
        ("disks", "disks", False),
        ("disks", "disks/data", False),
    ],
)
def test_package_refuses_only_a_state_directory_that_lacks_its_mount(
    tmp_path: Path, listed_name: str, mounted_name: str | None, is_missing: bool
) -> None:
    (tmp_path / "disks/data").mkdir(parents=True)
    (tmp_path / "link").symlink_to("disks")
    table_path = tmp_path / "fstab"
    table_path.write_text(f"none {tmp_path / listed_name} tmpfs nofail 0 0\n")
    state_directory = tmp_path / listed_name / "data/state"
    script = '[ -z "$0" ] || mount -t tmpfs none "$0"; exec "$@"'
    command = [
        *("sh", "-ec", script, str(tmp_path / mounted_name) if mounted_name else ""),
        *(str(BUILD_DIRECTORY / "packaging/check-config"), "curlewd", "--server=127.0.0.1:9"),
        *(f"--state-dir={state_directory}", f"--runtime-dir={tmp_path / 'run'}"),
    ]
    result = run_program(*wrap_in_mounts({table_path: Path("/etc/fstab")}, command))
    assert (result.returncode != 0, "is not mounted" in result.stderr) == (is_missing, is_missing)
