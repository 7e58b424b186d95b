"""Relays one host's datagrams to one server, over a link that can be cut off or delayed."""

import contextlib
import ctypes
import json
import select
import socket
import sys
import time

from ntp_packet import MAX_DATAGRAM_SIZE

from check_promises.workload.servers import Address
from check_promises.workload.session import Session
from check_promises.workload.shared_memory import map_structure, start_child_service


class Link(ctypes.Structure):
    """The current faults of the relays that share it. While it is cut, replies are lost."""

    _fields_ = (("is_cut", ctypes.c_bool), ("forward_delay_s", ctypes.c_double))


def start_udp_relay(session: Session, server: Address, link_descriptor: int) -> Address:
    listener = socket.socket(type=socket.SOCK_DGRAM)
    listener.bind(("127.0.0.1", 0))
    address: Address = listener.getsockname()
    arguments = [listener.fileno(), server]
    start_child_service(session, "udp_relay", link_descriptor, [listener], arguments)
    return address


def main() -> None:
    link_descriptor, listener_descriptor, server = json.loads(sys.argv[1])
    link = map_structure(Link, link_descriptor)
    listener = socket.socket(fileno=listener_descriptor)
    upstream = socket.socket(type=socket.SOCK_DGRAM)
    upstream.connect(tuple(server))
    client = None
    while True:
        for source in select.select([listener, upstream], [], [])[0]:
            with contextlib.suppress(OSError):  # The server is down.
                datagram, sender = source.recvfrom(MAX_DATAGRAM_SIZE, socket.MSG_DONTWAIT)
                if source is listener:
                    client = sender
                    if link.forward_delay_s:
                        time.sleep(link.forward_delay_s)
                    upstream.send(datagram)
                elif client and not link.is_cut:
                    listener.sendto(datagram, client)


if __name__ == "__main__":
    main()
