"""Writes pcap and pcapng files without the product's encoder, and reads them with tshark."""

import struct
from collections.abc import Iterable
from pathlib import Path

from programs import run_program

ETHERNET_LINK_TYPE = 1
RAW_IP_LINK_TYPE = 101


def make_frame(text: str) -> bytes:
    """Returns an Ethernet frame of an experimental protocol, with `text` as its payload."""
    return bytes(12) + b"\x88\xb5" + text.encode()


def encode_pcap(packets: Iterable[tuple[int, bytes]], tick_ns: int = 1, order: str = "<") -> bytes:
    """Each packet is a time in nanoseconds and a frame. `order` is as for struct.pack()."""
    magic = 0xA1B23C4D if tick_ns == 1 else 0xA1B2C3D4
    return struct.pack(order + "IHHQII", magic, 2, 4, 0, 65535, ETHERNET_LINK_TYPE) + b"".join(
        struct.pack(order + "4I", ns // 10**9, ns % 10**9 // tick_ns, len(frame), 1500) + frame
        for ns, frame in packets
    )


class PcapngEncoder:
    def __init__(self, order: str = "<") -> None:
        self.order = order
        self.contents = b""
        self.add_block(0x0A0D0D0A, struct.pack(order + "IHHq", 0x1A2B3C4D, 1, 0, -1))

    def add_block(self, block_type: int, body: bytes) -> None:
        body += bytes(-len(body) % 4)
        size = struct.pack(self.order + "I", len(body) + 12)
        self.contents += struct.pack(self.order + "I", block_type) + size + body + size

    def add_interface(
        self,
        resolution: int = 9,
        offset_s: int = 0,
        link_type: int = ETHERNET_LINK_TYPE,
        identifier: int | None = None,
    ) -> None:
        """`resolution` is the option if_tsresol, and the default of `identifier`.

        `identifier` determines the name and the snapshot length.
        """
        identifier = resolution if identifier is None else identifier
        name = f"r{identifier:03}".encode()
        fields = (link_type, 0, 1000 + identifier, 2, 4, name, 9, 1, resolution, 14, 8, offset_s, 0)
        self.add_block(1, struct.pack(self.order + "HHI HH4s HHB3x HHq I", *fields))

    def add_packet(self, interface_index: int, ticks: int, frame: bytes) -> None:
        fields = (interface_index, *divmod(ticks, 2**32), len(frame), 1500)
        self.add_block(6, struct.pack(self.order + "5I", *fields) + frame)


def read_fields(path: Path, *names: str) -> list[list[str]]:
    """Returns tshark's fields `names` of each packet."""
    options = [option for name in names for option in ("-e", name)]
    result = run_program("/usr/bin/tshark", "-n", "-r", path, "-T", "fields", *options)
    assert result.returncode == 0, result.stderr
    return [line.split("\t") for line in result.stdout.splitlines()]


def parse_epoch_ns(text: str) -> int:
    """Parses tshark's field frame.time_epoch."""
    return int(text.replace(".", ""))
