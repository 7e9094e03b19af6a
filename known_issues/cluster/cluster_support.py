"""Runs unchanged `kumo serve` processes on loopback, linked through one TCP proxy per ordered pair of nodes."""

import asyncio
import base64
import contextlib
import http.client
import json
import os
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
OLD_BINARY, PREVIOUS_BINARY = (
    os.environ.get("KUMO_OLD_BINARY"),
    os.environ.get("KUMO_PREVIOUS_BINARY"),
)
IS_CONTROL = "--control" in sys.argv
RESERVED_SOCKETS = []


def allocate_port():
    """Returns a free port. The bound socket stays open without listening, so no other process is assigned the port."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    RESERVED_SOCKETS.append(reservation)
    return reservation.getsockname()[1]


def poll_until(predicate, timeout, interval=0.05):
    """Returns the first truthy result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, KeyError, http.client.HTTPException):
            if result := predicate():
                return result
        time.sleep(interval)
    return None


def wait_until(predicate, description="the predicate", timeout=60, interval=0.05):
    if result := poll_until(predicate, timeout, interval):
        return result
    raise TimeoutError(f"timeout of {timeout} s expired while waiting for: {description}")


class Network:
    """TCP proxies. Bytes in a direction that is in `blocked` stall. `delays` is in seconds, and `rates` in bytes per second."""

    def __init__(self):
        self.blocked, self.delays, self.rates, self.ports, self.tasks = set(), {}, {}, {}, set()
        self.loop = asyncio.new_event_loop()
        self.loop.set_exception_handler(lambda *_: None)
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def get_proxy_port(self, source, target):
        if (source, target) not in self.ports:
            start = asyncio.start_server(
                lambda *streams: self.serve_connection(source, target, *streams), "127.0.0.1", 0
            )
            server = asyncio.run_coroutine_threadsafe(start, self.loop).result()
            self.ports[source, target] = server.sockets[0].getsockname()[1]
        return self.ports[source, target]

    async def serve_connection(self, source, target, client_reader, client_writer):
        self.tasks.add(asyncio.current_task())
        writers = [client_writer]
        try:
            if (source, target) not in self.blocked and (target, source) not in self.blocked:
                server_reader, server_writer = await asyncio.open_connection(
                    "127.0.0.1", target.peer_port, limit=4096
                )
                writers.append(server_writer)
                if (target, source) in self.rates:
                    server_writer.get_extra_info("socket").setsockopt(
                        socket.SOL_SOCKET, socket.SO_RCVBUF, 65_536
                    )
                await asyncio.gather(
                    self.forward_bytes((source, target), client_reader, server_writer),
                    self.forward_bytes((target, source), server_reader, client_writer),
                )
        except OSError:
            pass
        finally:
            self.tasks.discard(asyncio.current_task())
            for writer in writers:
                writer.close()

    async def forward_bytes(self, direction, reader, writer):
        queue = asyncio.Queue(256)

        async def read_chunks():
            chunk = True
            while chunk:
                try:
                    chunk = await reader.read(4096 if direction in self.rates else 1 << 16)
                    if rate := self.rates.get(direction):
                        await asyncio.sleep(len(chunk) / rate)
                except OSError:
                    chunk = b""
                await queue.put((time.monotonic() + self.delays.get(direction, 0), chunk))

        read_task = asyncio.create_task(read_chunks())
        with contextlib.suppress(OSError):
            while True:
                due_time, chunk = await queue.get()
                if (delay := due_time - time.monotonic()) > 0:
                    await asyncio.sleep(delay)
                while direction in self.blocked:
                    if read_task.done():
                        chunk = b""  # The sender closed the connection during the partition, so its bytes are lost.
                    await asyncio.sleep(0.05)
                if not chunk:
                    break
                writer.write(chunk)
                await writer.drain()
        read_task.cancel()
        writer.close()

    def partition_nodes(self, first_side, second_side):
        self.blocked |= {
            pair for a in first_side for b in second_side if a is not b for pair in [(a, b), (b, a)]
        }

    def set_delay(self, first_side, second_side, seconds):
        self.delays.update(
            {pair: seconds for a in first_side for b in second_side for pair in [(a, b), (b, a)]}
        )

    def heal_partitions(self):
        self.blocked = set()


class Node:
    def __init__(self, cluster, label, site=None, name=None):
        self.cluster, self.label, self.name, self.site = (
            cluster,
            label,
            name or label,
            site or label,
        )
        self.directory, self.log_path = cluster.root / label, cluster.root / f"{label}.log"
        self.runtime_directory, self.state_directory = (
            cluster.root / f"{label}-run",
            cluster.root / f"{label}-state",
        )
        self.peer_port, self.api_port, self.process, self.binary = (
            allocate_port(),
            allocate_port(),
            None,
            BINARY,
        )

    def __repr__(self):
        return self.label

    def build_environment(self):
        return {
            "PATH": os.environ["PATH"],
            "XDG_RUNTIME_DIR": str(self.runtime_directory),
            "XDG_STATE_HOME": str(self.state_directory),
            "KUMO_DATA_DIR": str(self.directory),
            "KUMO_NO_QUIC": "true",
        }

    def run_command(self, *arguments, check=True):
        result = subprocess.run(
            [self.binary, *arguments],
            capture_output=True,
            text=True,
            env=self.build_environment(),
            timeout=120,
            check=False,
        )
        if check and result.returncode:
            raise RuntimeError(f"kumo {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def initialize_directory(self, founder=None, *arguments):
        identity_arguments = (
            ["--database", founder.database_id] if founder else ["--name", self.name]
        )
        self.run_command(
            "init",
            *identity_arguments,
            *arguments,
            "--site",
            self.site,
            "--no-discovery",
            "--listen",
            f"127.0.0.1:{self.peer_port}",
            "--api",
            f"127.0.0.1:{self.api_port}",
        )
        self.read_identity()

    def read_identity(self):
        identity = json.loads((self.directory / "identity.json").read_text())
        self.database_id, self.public_key = identity["database_id"], identity["public_key"]
        self.token = (self.directory / "api-token").read_text().strip()
        if self.cluster.uses_proxies:
            with open(self.directory / "kumo.toml", "a") as settings:
                settings.write("configured_peers_only = true\n")

    def start_process(self, *arguments, peers=None, wait=True):
        cluster = self.cluster
        get_port = lambda peer: (
            cluster.network.get_proxy_port(self, peer) if cluster.uses_proxies else peer.peer_port
        )
        peer_arguments = [
            f"--peer={peer.site}=127.0.0.1:{get_port(peer)}"
            for peer in (cluster.nodes if peers is None else peers)
            if peer is not self
        ]
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(
                [self.binary, "serve", "--no-discovery", *peer_arguments, *arguments],
                stdout=log,
                stderr=log,
                env=self.build_environment(),
            )
        if wait:
            wait_until(self.get_status, f"the API of {self}")

    def stop_process(self, signal_number=signal.SIGKILL):
        process, self.process = self.process, None
        if process and process.poll() is None:
            process.send_signal(signal_number)
            process.send_signal(signal.SIGCONT)
            process.wait()

    def send_request(self, method, path, body=None, headers=None, timeout=60):
        with contextlib.closing(
            http.client.HTTPConnection("127.0.0.1", self.api_port, timeout=timeout)
        ) as connection:
            payload = body if body is None or isinstance(body, (str, bytes)) else json.dumps(body)
            connection.request(
                method, path, payload, {"Authorization": f"Bearer {self.token}", **(headers or {})}
            )
            response = connection.getresponse()
            content = response.read()
            return response.status, json.loads(content) if "json" in response.getheader(
                "content-type", ""
            ) else content

    def get_json(self, path, timeout=20):
        return self.send_request("GET", path, timeout=timeout)[1]

    def get_status(self):
        return self.get_json("/v1/status", 5)

    def describe_status(self):
        status = self.get_status()
        fields = [
            "state",
            "confirmer_state",
            "quorum",
            "leader",
            "confirmed_length",
            "length",
            "confirmation_wait",
            "problems",
        ]
        return f"{self}: " + json.dumps({field: status.get(field) for field in fields})

    def wait_until_ready(self):
        wait_until(
            lambda: (status := self.get_status())["state"] == "ready" and status["quorum"],
            f"a quorum on {self}",
        )

    def put_value(self, key, timeout_ms=None, value=1):
        query = f"?wait=confirmed&timeout_ms={timeout_ms}" if timeout_ms else ""
        body = {"type": "kv.put", "key": key, "value": value}
        return self.send_request(
            "POST", f"/v1/operations{query}", body, timeout=60 + (timeout_ms or 0) / 1000
        )[1]

    def write_operations(self, operations, query=""):
        body = "\n".join(map(json.dumps, operations))
        return self.send_request(
            "POST", f"/v1/operations{query}", body, {"Content-Type": "application/x-ndjson"}
        )

    def build_member(self, *roles):
        return {"name": self.name, "public_key": self.public_key, "roles": list(roles)}

    def set_roles(self, node, *roles, query=""):
        """Repeats the membership change until it is confirmed."""
        wait_until(
            lambda: (
                self.send_request("POST", f"/v1/members{query}", node.build_member(*roles))[0]
                == 200
            ),
            f"the roles {roles} of {node}",
        )

    def get_members(self):
        return {
            item["name"]: item
            for item in self.get_json("/v1/members?view=confirmed&limit=10000")["items"]
        }


class Cluster:
    def __init__(self, root, uses_proxies=True):
        self.root, self.nodes, self.network, self.uses_proxies = root, [], Network(), uses_proxies

    def create_node(self, label, site=None, name=None):
        """Every node must be created before the first one starts, since peers are fixed at a start."""
        self.nodes.append(Node(self, label, site, name))
        return self.nodes[-1]

    def start_database(self, founder, roles_by_node, *init_arguments):
        founder.initialize_directory(None, *init_arguments)
        founder.start_process()
        founder.wait_until_ready()
        for node in roles_by_node:
            node.initialize_directory(founder)
            founder.set_roles(node, "writer")
        for node in roles_by_node:
            node.start_process()
        for node, roles in roles_by_node.items():
            node.wait_until_ready()
            founder.set_roles(node, *roles)
        self.wait_until_synchronized(founder, roles_by_node)

    def wait_until_synchronized(self, source, nodes):
        length = source.get_status()["confirmed_length"]
        for node in [source, *nodes]:
            wait_until(
                lambda node=node: (node.get_status()["confirmed_length"] or 0) >= length,
                f"confirmed_length {length} on {node}",
            )
            node.wait_until_ready()


def run_scenario(scenario, uses_proxies=True):
    """Runs `scenario(cluster)`, which returns a list of violations. Exits with 1 if there is one, and 2 on a setup error."""
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="kumo-clones-")), uses_proxies)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        violations = scenario(cluster)
        print("\n".join(f"VIOLATION: {violation}" for violation in violations) or "no violation")
        exit_code = 1 if violations else 0
    except BaseException:  # noqa: BLE001 - every failure is a setup error
        traceback.print_exc()
        exit_code = 2
    for node in cluster.nodes:
        node.stop_process()
    if not os.environ.get("KUMO_KEEP_DIRECTORY"):
        shutil.rmtree(cluster.root, ignore_errors=True)
    sys.stdout.flush()
    os._exit(exit_code)


def write_random_values(node, count, key_count=None):
    """Confirms `count` incompressible values of 30 KB, under `key_count` fixed keys or else under new ones."""
    build_key = lambda index: f"key-{index % key_count}" if key_count else os.urandom(8).hex()
    operations = [
        {
            "type": "kv.put",
            "key": build_key(index),
            "value": base64.b64encode(os.urandom(30_000)).decode(),
        }
        for index in range(count)
    ]
    status_code, body = node.write_operations(operations, "?wait=confirmed")
    if status_code != 200:
        raise RuntimeError(f"the write got {status_code}: {body}")


def create_backup(node):
    node.stop_process(signal.SIGTERM)
    shutil.copytree(node.directory, f"{node.directory}-backup")


def restore_backup(node, is_rebooted=True):
    node.stop_process(signal.SIGTERM)
    shutil.rmtree(node.directory)
    shutil.copytree(f"{node.directory}-backup", node.directory)
    if is_rebooted:
        shutil.rmtree(node.runtime_directory, ignore_errors=True)
