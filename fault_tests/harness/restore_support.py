"""Runs kumo nodes on loopback for the reproduction scripts.

Exit codes of `run_scenario`: 1 if the scenario returns violations, 0 if it returns none, 2 on a setup error.
"""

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

BINARY = os.environ.get("KUMO_BINARY")
OLD_BINARIES = {
    release: os.environ.get(f"KUMO_BINARY_{commit}")
    for release, commit in [("0.1.0", "25C4FD6"), ("preview", "0DCAAE3"), ("0.2.0", "76CF9550")]
}
IS_CONTROL = "--control" in sys.argv
NODES, CHILD_PROCESSES, PORT_RESERVATIONS = [], [], []
START_TIME = time.monotonic()


def log_step(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def allocate_port():
    """Returns a free port below the ephemeral range. A UDP socket on 127.0.0.2 reserves it among concurrent scripts."""
    for port in random.SystemRandom().sample(range(21000, 23000), 2000):
        reservation = socket.socket(type=socket.SOCK_DGRAM)
        try:
            reservation.bind(("127.0.0.2", port))
            with socket.socket() as listener:
                listener.bind(("127.0.0.1", port))
        except OSError:
            reservation.close()
            continue
        PORT_RESERVATIONS.append(reservation)
        return port
    raise RuntimeError("no port in 21000..22999 is free")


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
    raise RuntimeError(f"timeout of {timeout} s expired while waiting for {description}")


class Node:
    """A node that dials only the peers passed to `start_process`."""

    def __init__(self, root, name, site=None, binary=None, directory_name=None):
        directory_name = directory_name or name
        self.root, self.name, self.site, self.binary = root, name, site or name, binary or BINARY
        self.directory, self.log_path = root / directory_name, root / f"{directory_name}.log"
        self.runtime_directory, self.state_directory = root / f"{directory_name}-run", root / f"{directory_name}-state"
        self.address, self.api_port = f"127.0.0.1:{allocate_port()}", allocate_port()
        self.process, self.peers = None, []
        NODES.append(self)

    def build_environment(self):
        return {
            "PATH": os.environ["PATH"],
            "XDG_RUNTIME_DIR": str(self.runtime_directory),
            "XDG_STATE_HOME": str(self.state_directory),
            "KUMO_DATA_DIR": str(self.directory),
        }

    def spawn_command(self, *arguments):
        process = subprocess.Popen(
            [self.binary, *map(str, arguments)],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            env=self.build_environment(),
        )
        CHILD_PROCESSES.append(process)
        return process

    def run_command(self, *arguments, check=True, timeout=150):
        """Returns (exit code, standard output and standard error)."""
        process = self.spawn_command(*arguments)
        output = process.communicate(timeout=timeout)[0].strip()
        if check and process.returncode:
            raise RuntimeError(f"{self.name}: kumo {arguments} exited with {process.returncode}: {output}")
        return process.returncode, output

    def build_network_arguments(self):
        return ["--site", self.site, "--listen", self.address, "--api", f"127.0.0.1:{self.api_port}", "--no-discovery"]

    def read_identity(self):
        identity = json.loads((self.directory / "identity.json").read_text())
        self.database_id, self.public_key = identity["database_id"], identity["public_key"]
        self.token = (self.directory / "api-token").read_text().strip()

    def add_setting(self, line):
        with open(self.directory / "kumo.toml", "a") as settings:
            settings.write(f"\n{line}\n")

    def initialize(self, founder=None, *arguments, configured_peers_only=True):
        identity_arguments = ["--database", founder.database_id] if founder else ["--name", self.name]
        self.run_command("init", *identity_arguments, *self.build_network_arguments(), *arguments)
        self.read_identity()
        if configured_peers_only:
            self.add_setting("configured_peers_only = true")
        return self

    def start_process(self, peers=None, *arguments):
        """`peers` defaults to those of the previous start."""
        self.peers = self.peers if peers is None else [peer for peer in peers if peer is not self]
        peer_arguments = [f"--peer={peer.site}={peer.address}" for peer in self.peers]
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(
                [self.binary, "serve", "--no-discovery", *peer_arguments, *arguments],
                stdout=log,
                stderr=log,
                env=self.build_environment(),
            )
        wait_until(lambda: self.process.poll() is not None or self.get_status(), f"the API of {self.name}")
        if self.process.poll() is not None:
            raise RuntimeError(f"{self.name} exited with {self.process.returncode}: {self.log_path.read_text()[-600:]}")
        return self

    def start_offline(self):
        """Starts the node with no peer, on a port that no other node knows."""
        return self.start_process([], "--listen", "127.0.0.1:0")

    def is_running(self):
        return bool(self.process) and self.process.poll() is None

    def stop_process(self, signal_number=signal.SIGTERM):
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.wait(60)
        return self

    def reboot_machine(self):
        self.stop_process()
        shutil.rmtree(self.runtime_directory, ignore_errors=True)
        return self

    def upgrade_binary(self, binary=None):
        """Stops the node, and selects `binary` for its next start and for its commands."""
        self.stop_process()
        self.binary = binary or BINARY
        return self

    def wipe_data(self):
        self.stop_process()
        shutil.rmtree(self.directory / "data")
        return self

    def create_backup(self):
        shutil.copytree(self.directory, f"{self.directory}-backup")

    def restore_backup(self):
        shutil.rmtree(self.directory)
        shutil.copytree(f"{self.directory}-backup", self.directory)

    def send_request(self, method, path, body=None, headers=None):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.api_port, timeout=90)) as connection:
            payload = body if body is None or isinstance(body, (str, bytes)) else json.dumps(body)
            connection.request(method, path, payload, {"Authorization": f"Bearer {self.token}", **(headers or {})})
            response = connection.getresponse()
            content = response.read()
            return response.status, json.loads(content) if "json" in response.getheader("content-type", "") else content

    def get_json(self, path):
        return self.send_request("GET", path)[1]

    def get_status(self):
        return self.get_json("/v1/status")

    def describe_status(self):
        status = self.get_status()
        fields = [
            "state",
            "confirmer_state",
            "quorum",
            "checkpoint_count",
            "confirmed_length",
            "length",
            "confirmation_wait",
            "problems",
        ]
        return f"{self.name}: " + json.dumps({field: status.get(field) for field in fields})

    def wait_until_readable(self):
        wait_until(lambda: self.get_status()["state"] == "ready", f"a view on {self.name}")
        return self

    def wait_until_ready(self):
        wait_until(
            lambda: (status := self.get_status())["state"] == "ready" and status["quorum"], f"a quorum on {self.name}"
        )
        return self

    def write_operation(self, operation, wait=False, headers=None):
        query = "?wait=confirmed&timeout_ms=40000" if wait else ""
        status_code, receipt = self.send_request("POST", f"/v1/operations{query}", operation, headers)
        if status_code != 200 or (wait and receipt["status"] != "confirmed"):
            raise RuntimeError(f"{self.name}: write of {operation} returned {status_code} {receipt}")
        return receipt

    def put_value(self, key, wait=False, value=1):
        return self.write_operation({"type": "kv.put", "key": key, "value": value}, wait)

    def write_many(self, count, wait=True, key_count=1000, value_bytes=12):
        """Writes `count` incompressible values to `key_count` keys. Returns the last receipt."""
        for start in range(0, count, 10000):
            lines = (
                json.dumps(
                    {"type": "kv.put", "key": f"bulk/{index % key_count}", "value": os.urandom(value_bytes).hex()}
                )
                for index in range(start, min(count, start + 10000))
            )
            query = "?wait=confirmed&timeout_ms=60000" if wait else ""
            status_code, body = self.send_request(
                "POST", f"/v1/operations{query}", "\n".join(lines), {"Content-Type": "application/x-ndjson"}
            )
            if status_code != 200:
                raise RuntimeError(f"{self.name}: NDJSON write returned {status_code} {body}")
        return body["items"][-1]

    def change_stock(self, operation_type, quantity, wait=True):
        return self.write_operation(
            {"type": operation_type, "site": "depot", "item": "insulin", "quantity": quantity}, wait
        )

    def get_confirmed_stock(self):
        return sum(row["quantity"] for row in self.list_items("/v1/stock?view=confirmed"))

    def get_receipt(self, entry_id):
        return self.get_json(f"/v1/operations/{entry_id}")

    def add_member(self, node, *roles, arguments=()):
        self.run_command(
            "member", "add", node.public_key, "--name", node.name, *(f"--role={role}" for role in roles), *arguments
        )

    def list_members(self):
        return {member["name"]: member["roles"] for member in self.get_json("/v1/members")["items"]}

    def list_items(self, path):
        items, cursor = [], ""
        while True:
            status_code, page = self.send_request("GET", f"{path}{'&' if '?' in path else '?'}limit=10000{cursor}")
            if status_code != 200:
                raise RuntimeError(f"{self.name}: GET {path} returned {status_code} {page}")
            items += page["items"]
            if page["next"] is None:
                return items
            cursor = f"&after={page['next']}"


class ThrottledProxy:
    """A TCP proxy to `node`, usable as a peer. `bytes_per_second` limits each direction of each connection."""

    def __init__(self, node, bytes_per_second=None):
        self.node, self.site, self.bytes_per_second = node, node.site, bytes_per_second
        self.listener = socket.create_server(("127.0.0.1", allocate_port()))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", int(self.node.address.split(":")[1])))
            except OSError:
                client.close()
                continue
            for source, target in (client, server), (server, client):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=(source, target), daemon=True).start()

    def forward_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                target.sendall(data)
                if self.bytes_per_second:
                    time.sleep(len(data) / self.bytes_per_second)
        for endpoint in source, target:
            with contextlib.suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)


def create_hubs(root, hub_count, binary=None, init_arguments=()):
    """Follows "Deploy 15 hubs" of docs/operations.md. Every hub is also an admin."""
    hubs = [Node(root, f"hub-{index:02}", binary=binary) for index in range(hub_count)]
    hubs[0].initialize(None, *init_arguments).start_process(hubs).wait_until_ready()
    for hub in hubs[1:]:
        hubs[0].add_member(hub.initialize(hubs[0]), "writer")
        hub.start_process(hubs).wait_until_ready()
        hubs[0].add_member(hub, "writer", "confirmer", "admin")
        wait_until(lambda: hub.get_status()["confirmer_state"] == "current", f"{hub.name} to be current")
        hubs[0].wait_until_ready()
    return hubs


def create_device(root, name, hubs, site=None, binary=None, roles=("writer",), directory_name=None):
    device = Node(root, name, site, binary, directory_name).initialize(hubs[0])
    hubs[0].add_member(device, *roles)
    return device.start_process(hubs).wait_until_ready()


def wait_until_synchronized(nodes, timeout=60):
    def is_synchronized():
        sizes = {
            (status["checkpoint_count"], status["confirmed_length"], status["length"])
            for status in map(Node.get_status, nodes)
        }
        return len(sizes) == 1 and (size := sizes.pop())[1] == size[2]

    wait_until(is_synchronized, f"equal confirmed lengths on {[node.name for node in nodes]}", timeout)


def stop_nodes(nodes):
    for node in nodes:
        if node.is_running():
            node.process.send_signal(signal.SIGTERM)
    for node in nodes:
        if node.process:
            node.process.wait(60)


def trust_disks(hubs):
    """Runs `kumo confirmer trust-disk` on each hub, and waits for a quorum."""
    for hub in hubs:
        wait_until(
            lambda: hub.run_command("confirmer", "trust-disk", "--accept-data-loss", check=False)[0] == 0,
            f"trust-disk on {hub.name}",
        )
    for hub in hubs:
        hub.wait_until_ready()


def back_up_hubs(hubs):
    """Copies the directory of each stopped hub, and starts the hubs again."""
    wait_until_synchronized(hubs)
    stop_nodes(hubs)
    for hub in hubs:
        hub.create_backup()
        hub.start_process()
    for hub in hubs:
        hub.wait_until_ready()


def restore_hubs(hubs):
    """Restores every hub from `back_up_hubs` and trusts its disk, which starts a second chain."""
    stop_nodes(hubs)
    for hub in hubs:
        hub.restore_backup()
        hub.start_process()
    trust_disks(hubs)


def upgrade_hubs(hubs, binary=None):
    """Follows "Upgrade" of docs/operations.md for the hubs, and waits for a quorum."""
    for hub in hubs:
        hub.upgrade_binary(binary).start_process()
    for hub in hubs:
        hub.wait_until_ready()


def raise_rules(hubs):
    wait_until(lambda: hubs[0].run_command("rules", "upgrade", check=False)[0] == 0, "`kumo rules upgrade` to succeed")
    wait_until_synchronized(hubs)


def wait_for_snapshot(hubs, min_length):
    wait_until(
        lambda: all(hub.get_status()["snapshot_length"] >= min_length for hub in hubs),
        f"a snapshot of {min_length} entries",
    )


def run_scenario(scenario):
    """Runs `scenario(root)`, which returns a list of violations, and exits."""
    root = Path(tempfile.mkdtemp(prefix="kumo-restore-"))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        violations = scenario(root) or []
    except Exception:
        traceback.print_exc()
        for node in NODES:
            with contextlib.suppress(Exception):
                print(
                    node.describe_status() if node.is_running() else f"{node.name}: exit code {node.process.returncode}"
                )
                print("\n".join(line[:300] for line in node.log_path.read_text().splitlines()[-4:]))
        sys.exit(2)
    finally:
        for process in CHILD_PROCESSES + [node.process for node in NODES if node.process]:
            if process.poll() is None:
                process.kill()
                process.wait()
        shutil.rmtree(root, ignore_errors=True)
    for violation in violations:
        print("VIOLATION:", violation)
    print("result:", "the bug shows" if violations else "no violation")
    sys.exit(1 if violations else 0)
