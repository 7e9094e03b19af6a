"""A TCP proxy on loopback that can be closed, delayed and throttled."""

import contextlib
import socket
import threading
import time


def shut_down_socket(connection):
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)


class Proxy:
    """Forwards connections to `target_port` while `is_open`. With `site`, it can be a node's peer.

    `bytes_per_second` limits each direction of each connection, and `has_small_buffers` keeps the kernel from hiding
    that limit from the sender. `delay_seconds` holds each chunk, and `drops_upload` discards what the client sends.
    """

    def __init__(self, target_port, bytes_per_second=None, *, site=None, is_open=True, has_small_buffers=False):
        self.target_port, self.site, self.is_open, self.connections = target_port, site, is_open, set()
        self.bytes_per_second, self.has_small_buffers = bytes_per_second, has_small_buffers
        self.delay_seconds, self.drops_upload, self.byte_count = 0, False, 0
        self.listener = self.create_socket()
        self.listener.bind(("127.0.0.1", 0))
        self.listener.listen()
        self.port = self.listener.getsockname()[1]
        self.address = f"127.0.0.1:{self.port}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def create_socket(self):
        connection = socket.socket()
        if self.has_small_buffers and self.bytes_per_second:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        return connection

    def accept_connections(self):
        while True:
            client, server = self.listener.accept()[0], self.create_socket()
            if not self.is_open or server.connect_ex(("127.0.0.1", self.target_port)):
                client.close()
                server.close()
                continue
            self.connections |= {client, server}
            for source, destination in (client, server), (server, client):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=self.forward_bytes, args=(source, destination, source is client), daemon=True
                ).start()

    def get_chunk_size(self):
        """A throttled chunk takes about 20 ms."""
        return min(16384, max(1024, int(self.bytes_per_second) // 50)) if self.bytes_per_second else 1 << 18

    def forward_bytes(self, source, destination, is_upload):
        with contextlib.suppress(OSError):
            while chunk := source.recv(self.get_chunk_size()):
                if delay := self.delay_seconds + (len(chunk) / rate if (rate := self.bytes_per_second) else 0):
                    time.sleep(delay)
                if not self.is_open:
                    break
                if not (is_upload and self.drops_upload):
                    self.send_chunk(chunk, source, destination)
        shut_down_socket(destination)
        self.connections.discard(source)

    def send_chunk(self, chunk, source, destination):
        """A subclass can intercept `chunk` here. An OSError ends the connection."""
        destination.sendall(chunk)
        self.byte_count += len(chunk)

    def set_open(self, is_open):
        """Closing the proxy also ends its connections."""
        self.is_open = is_open
        for connection in [] if is_open else list(self.connections):
            shut_down_socket(connection)
