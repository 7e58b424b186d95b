"""Serves a merger's output directory over HTTP, with scripted faults."""

import contextlib
import http.server
import threading
from collections.abc import Callable, Iterator
from pathlib import Path


class MergerServer(http.server.ThreadingHTTPServer):
    """Answers range requests. `split_body` gets each path and body, and yields what is sent."""

    request_queue_size = 256

    def __init__(self, directory: Path) -> None:
        super().__init__(("127.0.0.1", 0), MergerRequestHandler)
        self.directory = directory
        self.option = f"--merger=http://127.0.0.1:{self.server_port}/"
        self.is_closed = threading.Event()
        self.split_body: Callable[[str, bytes], Iterator[bytes]] = lambda _, body: iter([body])
        # The path, the offset and the size of each part that was sent.
        self.sent_parts: list[tuple[str, int, int]] = []

    def count_sent_bytes(self, path_part: str) -> int:
        return sum(size for path, _, size in self.sent_parts if path_part in path)


class MergerRequestHandler(http.server.BaseHTTPRequestHandler):
    server: MergerServer
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_: object) -> None:
        pass

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):
            super().handle()

    def do_GET(self) -> None:
        try:
            body = (self.server.directory / self.path[1:]).read_bytes()
        except FileNotFoundError:
            self.send_error(404)
            return
        offset = 0
        if byte_range := self.headers["Range"]:
            offset, last_offset = map(int, byte_range.removeprefix("bytes=").split("-"))
            self.send_response(206)
            self.send_header("Content-Range", f"bytes {offset}-{last_offset}/{len(body)}")
            body = body[offset : last_offset + 1]
        else:
            self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        end_offset = offset + len(body)
        for part in self.server.split_body(self.path, body):
            self.server.sent_parts.append((self.path, offset, len(part)))
            self.wfile.write(part)
            offset += len(part)
        self.close_connection = offset < end_offset


@contextlib.contextmanager
def serve_merger(directory: Path) -> Iterator[MergerServer]:
    with MergerServer(directory) as server:
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield server
        finally:
            server.is_closed.set()
            server.shutdown()
