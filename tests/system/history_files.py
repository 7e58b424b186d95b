"""Writes histories as docs/reference/history.md specifies, without the product's encoder."""

import dataclasses
import struct
import zlib
from datetime import UTC, datetime
from pathlib import Path

SECOND_NS = 10**9
# 2027-01-15T08:00:00Z, the true time at which the 1 GHz counter is 0.
EPOCH_NS = 1_800_000_000 * SECOND_NS


def format_period(begin_second: int, end_second: int) -> list[str]:
    """Returns the options of `curlewctl audit` for these seconds after EPOCH_NS."""
    return [
        f"--{name}={datetime.fromtimestamp(EPOCH_NS // SECOND_NS + second, UTC):%FT%TZ}"
        for name, second in (("from", begin_second), ("to", end_second))
    ]


def encode_string(text: str) -> bytes:
    return struct.pack("<I", len(text.encode())) + text.encode()


@dataclasses.dataclass
class Block:
    """One segment with a constant bound, one server, and a clock sample in each second."""

    begin_second: int
    end_second: int
    bound_ns: int = 40_000
    is_route_compensated: bool = False
    host_name: str = "capture-1"
    machine_id: str = "aa"
    liar_count: int = 2
    boot_id: str = "boot"
    reference: bytes = b"GPS\0"
    # Served time minus true time.
    served_error_ns: int = 0
    # System time minus true time.
    system_error_ns: int = 0
    # Whether the kernel reported a step before the first sample, and whether it reported several.
    is_step_reported: bool = False
    has_several_steps: bool = False
    counter_name: str = "tsc"
    # CLOCK_MONOTONIC minus the counter.
    monotonic_offset_ns: int = 0
    has_estimate: bool = True
    address: str = "192.0.2.1:123"
    forward_delay_ns: int = 90_000
    is_disproved: bool = False

    def encode_span(self) -> bytes:
        begin, end = self.begin_second * SECOND_NS, self.end_second * SECOND_NS
        lines = b"".join(
            struct.pack("<qQ", EPOCH_NS + begin + self.served_error_ns + offset_ns, 1 << 46)
            for offset_ns in (0, 0, -self.bound_ns, self.bound_ns)
        )
        return (
            struct.pack("<5Q", begin, end, begin, end - begin if self.has_estimate else 0, 0)
            + lines
            + struct.pack("<QQdffII", 0, end - begin, 0, 0, 0, self.is_route_compensated, 0)
        )

    def encode_block(self) -> bytes:
        counters = range(self.begin_second * SECOND_NS, self.end_second * SECOND_NS, SECOND_NS)
        sample_counters = [counters.start] * (
            self.is_step_reported + self.has_several_steps
        ) + list(counters)
        system_origin_ns = EPOCH_NS + self.system_error_ns
        fields = [
            struct.pack("<QQq", 1, counters.stop, system_origin_ns + counters.stop),
            *map(encode_string, (self.machine_id, self.boot_id, self.counter_name)),
            struct.pack("<QI", SECOND_NS, 1) + encode_string("a1"),
            struct.pack("<I", 1) + self.encode_span(),
            struct.pack("<II", 0, 0),
            encode_string(self.host_name),
            struct.pack("<BI3d", 1, self.liar_count, 500_000, 15_000, 100),
            encode_string(self.address),
            struct.pack(
                "<B4sqqBBq",
                1,
                self.reference[::-1],
                self.forward_delay_ns,
                80_000,
                self.is_disproved,
                1,
                5000,
            ),
            struct.pack("<I", len(sample_counters)),
            *(
                struct.pack(
                    "<QQqq",
                    counter,
                    counter,
                    system_origin_ns + counter,
                    counter + self.monotonic_offset_ns,
                )
                for counter in sample_counters
            ),
        ]
        payload = b"".join(fields)
        block = b"CURLEWHB" + struct.pack("<II", 2, len(payload)) + payload
        return block + struct.pack("<I", zlib.crc32(block))


def write_history(state_directory: Path, *blocks: Block | bytes) -> Path:
    """Returns `state_directory`."""
    (state_directory / "history").mkdir(parents=True)
    (state_directory / "history/0000000001.history").write_bytes(
        b"".join(block if isinstance(block, bytes) else block.encode_block() for block in blocks)
    )
    return state_directory
