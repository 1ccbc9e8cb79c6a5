"""Tenant map access, a minimal wire protocol client, and a TCP proxy that intercepts requests."""

import contextlib
import ctypes
import os
import socket
import struct
import threading
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

IS_CONTROL = os.environ.get("CONTROL") == "1"
# docs/client.md: after any other commit error, the transaction did not apply.
UNKNOWN_OUTCOME_CODES = (1021, 1022, 1025, 1031, 2017, 10300, 10310)

FRAME_HEADER = struct.Struct("<IIIB")  # Checksum, payload size, call id, frame kind.
HELLO, REFUSAL, PING, PONG, REQUEST, REPLY, FAILURE, CREDIT, CANCEL = range(9)

XXHASH = ctypes.CDLL("libxxhash.so.0")
XXHASH.XXH3_64bits.restype = ctypes.c_uint64
XXHASH.XXH3_64bits.argtypes = (ctypes.c_char_p, ctypes.c_size_t)


class Frame(NamedTuple):
    kind: int
    call_id: int
    payload: bytes


def compute_message_type(message_name: str) -> int:
    """Returns the FNV-1a hash of `message_name`."""
    message_type = 2166136261
    for byte in message_name.encode():
        message_type = (message_type ^ byte) * 16777619 % 2**32
    return message_type


def encode_frame(kind: int, call_id: int, payload: bytes) -> bytes:
    body = FRAME_HEADER.pack(0, len(payload), call_id, kind)[4:] + payload
    return struct.pack("<I", XXHASH.XXH3_64bits(body, len(body)) % 2**32) + body


def read_frames(connection: socket.socket) -> Iterator[Frame]:
    """Yields frames until the peer closes `connection`."""
    with connection.makefile("rb") as stream:
        while len(header := stream.read(FRAME_HEADER.size)) == FRAME_HEADER.size:
            _, payload_size, call_id, kind = FRAME_HEADER.unpack(header)
            yield Frame(kind, call_id, stream.read(payload_size))


class Interception:
    """Applies to the next request named `message_name` that passes an InterceptingProxy.

    With `delays_request`, the proxy closes the client's socket at once, and delivers the request
    after `released` is set. Otherwise it delivers the request, discards the reply, and closes the
    client's socket after `released` is set.
    """

    def __init__(self, message_name: str, delays_request: bool) -> None:
        self.message_type = compute_message_type(message_name)
        self.delays_request = delays_request
        self.intercepted = threading.Event()
        self.released = threading.Event()


class InterceptingProxy:
    """Forwards plaintext frames from `listen_port` to `target_port`, both on loopback."""

    def __init__(self, listen_port: int, target_port: int) -> None:
        self.listener = socket.create_server(("127.0.0.1", listen_port))
        self.target_port = target_port
        self.interception: Interception | None = None
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def intercept_request(self, message_name: str, *, delays_request: bool) -> Interception:
        interception = self.interception = Interception(message_name, delays_request)
        return interception

    def take_interception(self, frame: Frame) -> Interception | None:
        interception = self.interception
        if interception is None or frame.kind != REQUEST:
            return None
        if struct.unpack_from("<I", frame.payload, 8)[0] != interception.message_type:
            return None
        self.interception = None
        return interception

    def accept_connections(self) -> None:
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            arguments: tuple[Any, ...] = (client, server, {})
            for function in (self.forward_requests, self.forward_replies):
                threading.Thread(target=function, args=arguments, daemon=True).start()

    def forward_requests(
        self, client: socket.socket, server: socket.socket, calls: dict[int, Interception]
    ) -> None:
        with contextlib.suppress(OSError):
            for frame in read_frames(client):
                if interception := self.take_interception(frame):
                    calls[frame.call_id] = interception
                if interception and interception.delays_request:
                    close_sockets([client])
                    interception.intercepted.set()
                    interception.released.wait()
                    server.sendall(encode_frame(*frame))
                    return
                server.sendall(encode_frame(*frame))
        close_sockets([client, server])

    def forward_replies(
        self, client: socket.socket, server: socket.socket, calls: dict[int, Interception]
    ) -> None:
        with contextlib.suppress(OSError):
            for frame in read_frames(server):
                if interception := calls.get(frame.call_id):
                    interception.intercepted.set()
                    interception.released.wait()
                    break
                client.sendall(encode_frame(*frame))
        close_sockets([client])


def close_sockets(connections: Iterable[socket.socket]) -> None:
    for connection in connections:
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)
