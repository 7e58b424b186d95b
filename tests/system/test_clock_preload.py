"""The preloaded library with which the independent check reboots a host."""

import os
import struct
from pathlib import Path

from curlew_daemon import Host, start_local_servers
from programs import BUILD_DIRECTORY


def test_each_counter_table_is_another_boot(tmp_path: Path) -> None:
    environment = os.environ | {
        "LD_PRELOAD": str(BUILD_DIRECTORY.resolve() / "lib/libcurlew_clock_preload.so"),
        "CURLEW_COUNTER_TABLE_DIR": str(tmp_path),
    }
    counter_keys = set()
    with start_local_servers(1) as addresses:
        for boot_index in (1, 2):
            header = struct.pack("<8sII16s", b"CURLEWCT", 1, 2, bytes([boot_index]) * 16)
            (tmp_path / "counter-table").write_bytes(header + struct.pack("<4q", 0, 0, 1, 1))
            directory = tmp_path / str(boot_index)
            directory.mkdir()
            host = Host(directory, addresses, 'counter = "monotonic_raw"')
            with host.start_daemon(env=environment):
                host.wait_for_rate()
            counter_keys.add((host.runtime_directory / "clock").read_bytes()[24:32])
    assert len(counter_keys) == 2
