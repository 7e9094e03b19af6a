"""Starts kumo nodes on loopback for the storage reproduction scripts. Exit code 2 means a setup error."""

import base64
import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

BINARY = os.environ.get("KUMO_BINARY", "kumo")
IS_CONTROL = "--control" in sys.argv
NODES = []
ALLOCATED_PORTS = set()


def allocate_port():
    """Returns a free port below the ephemeral range, so that no outgoing connection takes it during a restart."""
    for port in random.SystemRandom().sample(range(13000, 13900), 900):
        with socket.socket() as listener, contextlib.suppress(OSError):
            listener.bind(("127.0.0.1", port))
            if port not in ALLOCATED_PORTS:
                ALLOCATED_PORTS.add(port)
                return port
    raise RuntimeError("no free port in the range 13000 to 13899")


def poll_until(predicate, timeout):
    """Returns the first true result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, http.client.HTTPException):
            if result := predicate():
                return result
        time.sleep(0.05)
    return None


def wait_until(predicate, description, timeout=60):
    if result := poll_until(predicate, timeout):
        return result
    raise TimeoutError(f"timeout of {timeout} s expired while waiting for: {description}")


def generate_text(byte_count):
    return base64.b64encode(os.urandom(byte_count * 3 // 4)).decode()


class Proxy:
    """A TCP proxy to `target_port` that can be disconnected."""

    def __init__(self, target_port):
        self.target_port, self.is_connected, self.sockets, self.delay_seconds = (
            target_port,
            True,
            set(),
            0,
        )
        self.drops_upload = False
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                if not self.is_connected:
                    raise OSError
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            self.sockets |= {client, server}
            for pair in (client, server), (server, client):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(
                    target=self.forward_bytes, args=(*pair, pair[0] is client), daemon=True
                ).start()

    def forward_bytes(self, source, target, is_upload):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 18)) and self.is_connected:
                time.sleep(self.delay_seconds)
                if not (is_upload and self.drops_upload):
                    target.sendall(data)
        for connection in source, target:
            self.sockets.discard(connection)
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def set_connected(self, is_connected):
        self.is_connected = is_connected
        for connection in [] if is_connected else list(self.sockets):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class Node:
    def __init__(self, root, name, site=None):
        self.name, self.site, self.binary = name, site or name, BINARY
        self.directory = root / name
        self.data_directory = self.directory / "data"
        self.runtime_directory, self.state_directory = root / f"{name}-run", root / f"{name}-state"
        self.log_path = root / f"{name}.log"
        self.port, self.api_port = allocate_port(), allocate_port()
        self.address, self.process, self.proxies = f"127.0.0.1:{self.port}", None, []
        NODES.append(self)

    def build_environment(self):
        return {
            "PATH": os.environ["PATH"],
            "XDG_RUNTIME_DIR": str(self.runtime_directory),
            "XDG_STATE_HOME": str(self.state_directory),
            "KUMO_DATA_DIR": str(self.directory),
            "NO_COLOR": "1",
        }

    def run_command(self, *arguments, check=True):
        result = subprocess.run(
            [self.binary, *arguments],
            capture_output=True,
            text=True,
            env=self.build_environment(),
            check=False,
        )
        if check and result.returncode:
            raise RuntimeError(f"kumo {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def initialize_directory(self, founder=None, planned_hubs=1):
        arguments = (
            ["--database", founder.database_id]
            if founder
            else ["--name", self.name, "--planned-hubs", str(planned_hubs)]
        )
        self.run_command(
            "init",
            *arguments,
            "--site",
            self.site,
            "--listen",
            self.address,
            "--api",
            f"127.0.0.1:{self.api_port}",
            "--no-discovery",
            "--no-quic",
        )
        with open(self.directory / "kumo.toml", "a") as settings:
            settings.write("configured_peers_only = true\n")
            settings.flush()
            os.fsync(settings.fileno())
        identity = json.loads((self.directory / "identity.json").read_text())
        self.database_id, self.public_key = identity["database_id"], identity["public_key"]
        self.token = (self.directory / "api-token").read_text().strip()
        return self

    def add_peers(self, *peers):
        """Makes this node dial each of `peers` through its own proxy from the next start."""
        self.proxies += [(peer, Proxy(peer.port)) for peer in peers]
        return self

    def set_connected(self, is_connected):
        for _, proxy in self.proxies:
            proxy.set_connected(is_connected)

    def spawn_process(self, prefix=()):
        peers = [f"--peer={peer.site}={proxy.address}" for peer, proxy in self.proxies]
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(
                [*prefix, self.binary, "serve", "--no-discovery", *peers],
                stdout=log,
                stderr=log,
                env=self.build_environment(),
            )
        return self

    def start_process(self, prefix=()):
        self.spawn_process(prefix)
        wait_until(
            lambda: self.process.poll() is not None or self.get_status(), f"the API of {self.name}"
        )
        if self.process.poll() is not None:
            raise RuntimeError(
                f"{self.name} exited with {self.process.returncode}: {self.read_log_end()}"
            )
        return self

    def stop_process(self, signal_number=signal.SIGTERM):
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal_number)
            self.process.wait(60)
        return self

    def read_log_end(self, line_count=5):
        return "\n".join(self.log_path.read_text().splitlines()[-line_count:])

    def send_request(self, method, path, body=None, headers=None, timeout=60):
        with contextlib.closing(
            http.client.HTTPConnection("127.0.0.1", self.api_port, timeout=timeout)
        ) as connection:
            payload = body if body is None or isinstance(body, (str, bytes)) else json.dumps(body)
            connection.request(
                method, path, payload, {"Authorization": f"Bearer {self.token}", **(headers or {})}
            )
            response = connection.getresponse()
            content, content_type = response.read(), response.getheader("content-type", "")
            return response.status, json.loads(content) if "json" in content_type else content

    def write_operations(self, operations, query="", idempotency_key=None, timeout=60):
        headers = {"Content-Type": "application/x-ndjson"}
        if idempotency_key:
            headers["Idempotency-Key"] = idempotency_key
        return self.send_request(
            "POST",
            f"/v1/operations?{query}",
            "\n".join(map(json.dumps, operations)),
            headers,
            timeout,
        )

    def put_value(self, key, value=1, query=""):
        return self.send_request(
            "POST", f"/v1/operations?{query}", {"type": "kv.put", "key": key, "value": value}
        )

    def put_rows(self, prefix, row_count, value_bytes=8, query="wait=confirmed", batch_size=10000):
        """Writes `row_count` key-value rows, and returns the last receipt."""
        for start in range(0, row_count, batch_size):
            operations = [
                {
                    "type": "kv.put",
                    "key": f"{prefix}/{index:07}",
                    "value": generate_text(value_bytes),
                }
                for index in range(start, min(row_count, start + batch_size))
            ]
            code, body = self.write_operations(operations, query)
            if code != 200:
                raise RuntimeError(f"a write on {self.name} returned {code}: {body}")
        return body["items"][-1]

    def get_status(self):
        return self.send_request("GET", "/v1/status")[1]

    def wait_until_ready(self, needs_quorum=True):
        wait_until(
            lambda: (
                (status := self.get_status())["state"] == "ready"
                and (status["quorum"] or not needs_quorum)
            ),
            f"state ready on {self.name}",
        )
        return self

    def wait_for_confirmed_length(self, length):
        wait_until(
            lambda: (self.get_status()["confirmed_length"] or 0) >= length,
            f"confirmed_length {length} on {self.name}",
        )

    def add_member(self, node, *roles):
        self.run_command(
            "member",
            "add",
            node.public_key,
            "--name",
            node.name,
            *(f"--role={role}" for role in roles),
        )


def start_hubs(root):
    return [Node(root, "hub-0").initialize_directory().start_process().wait_until_ready()]


def start_device(root, name, hubs, site=None, other_peers=()):
    device = Node(root, name, site).initialize_directory(hubs[0]).add_peers(*hubs, *other_peers)
    hubs[0].add_member(device, "writer")
    return device.start_process().wait_until_ready()


def run_scenario(scenario):
    """Runs `scenario(root)`, which returns a list of violations. Exits with 1 if the list is not empty."""
    root = Path(tempfile.mkdtemp(prefix="kumo-storage-"))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        violations = scenario(root)
    except Exception:  # noqa: BLE001 - every failure is a setup error
        traceback.print_exc()
        sys.exit(2)
    finally:
        for node in NODES:
            node.stop_process(signal.SIGKILL)
        if log_directory := os.environ.get("KUMO_LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in root.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(root, ignore_errors=True)
    for violation in violations:
        print(f"VIOLATION: {violation}")
    print(f"violation_count: {len(violations)}")
    sys.exit(1 if violations else 0)
