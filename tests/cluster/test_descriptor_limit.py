"""Connections must not take the file descriptors that a node needs for its disk."""

import contextlib
import os
import resource
import socket

DESCRIPTOR_LIMIT = 256


def is_accepted(connection):
    """A server begins with its hello frame, or closes the connection."""
    with contextlib.suppress(ConnectionResetError):
        return connection.recv(1) != b""
    return False


def test_connections_leave_descriptors_for_files(small_cluster):
    process_id = small_cluster.get_process_id("combined-0")
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    address = ("127.0.0.1", small_cluster.base_port)
    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(socket.create_connection(address, timeout=30))
            for _ in range(DESCRIPTOR_LIMIT)
        ]
        assert sum(map(is_accepted, connections)) < DESCRIPTOR_LIMIT * 3 // 4
        assert len(os.listdir(f"/proc/{process_id}/fd")) < DESCRIPTOR_LIMIT * 7 // 8
    small_cluster.run("shell", "--execute", "set key value")
    small_cluster.wait_until_healthy()
