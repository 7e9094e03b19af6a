"""Starts kumo nodes on loopback for the reproduction scripts.

Each device reaches its hub through a TCP proxy, which `Node.disconnect` closes.
Exit codes of `run_scenario`: 1 if the bug shows, 0 if not, 2 on a setup error.
"""

import contextlib
import csv
import http.client
import io
import json
import os
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path
from urllib.parse import urlencode

NODES = []
CHILD_PROCESSES = []
ALLOCATED_PORTS = set()


def allocate_port():
    """Returns a free port below the ephemeral range, so that no outgoing connection takes it during a restart."""
    while True:
        port = 20000 + int.from_bytes(os.urandom(2), "big") % 6000
        with socket.socket() as listener, contextlib.suppress(OSError):
            listener.bind(("127.0.0.1", port))
            if port not in ALLOCATED_PORTS:
                ALLOCATED_PORTS.add(port)
                return port


def wait_until(predicate, description, timeout=60):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, http.client.HTTPException):
            if result := predicate():
                return result
        time.sleep(0.05)
    raise TimeoutError(f"timeout of {timeout} s expired while waiting for: {description}")


class TcpProxy:
    """Forwards connections to `target_port` while it is enabled."""

    def __init__(self, target_port):
        self.target_port, self.is_enabled, self.sockets = target_port, True, set()
        self.bytes_per_second = None
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                if not self.is_enabled:
                    raise ConnectionRefusedError
                server = socket.socket()
                if self.bytes_per_second:
                    server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                    server.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
                server.connect(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            for source, destination in [(client, server), (server, client)]:
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.sockets.add(source)
            for pair in [(client, server), (server, client)]:
                threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()

    def forward_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while (chunk := source.recv(1024 if self.bytes_per_second else 1 << 16)) and self.is_enabled:
                if self.bytes_per_second:
                    time.sleep(len(chunk) / self.bytes_per_second)
                destination.sendall(chunk)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
        self.sockets.discard(source)

    def set_enabled(self, is_enabled):
        self.is_enabled = is_enabled
        for connection in [] if is_enabled else list(self.sockets):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class Node:
    def __init__(self, root, name, binary=None):
        self.root, self.name, self.directory = root, name, root / name
        self.binary = binary or os.environ["KUMO_BINARY"]
        self.log_path = root / f"{name}.log"
        self.port, self.api_port = allocate_port(), allocate_port()
        self.process, self.proxies = None, []
        NODES.append(self)

    def build_environment(self):
        return {
            "PATH": os.environ["PATH"],
            "XDG_RUNTIME_DIR": str(self.root / f"{self.name}-run"),
            "XDG_STATE_HOME": str(self.root / f"{self.name}-state"),
            "KUMO_DATA_DIR": str(self.directory),
        }

    def run_command(self, *arguments, check=True, **options):
        result = subprocess.run(
            [self.binary, *arguments], capture_output=True, text=True, env=self.build_environment(), **options
        )
        if check and result.returncode:
            raise RuntimeError(f"kumo {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def initialize(self, *hubs, init_arguments=(), planned_hub_count=1):
        """Creates a database if `hubs` is empty, and otherwise an identity that dials `hubs` through proxies."""
        self.proxies = [TcpProxy(hub.port) for hub in hubs]
        arguments = (
            ["--database", hubs[0].database_id]
            if hubs
            else ["--name", self.name, "--planned-hubs", str(planned_hub_count)]
        )
        arguments += [f"--peer={hub.name}=127.0.0.1:{proxy.port}" for hub, proxy in zip(hubs, self.proxies)]
        if self.binary != os.environ["KUMO_BINARY"] and not hubs:
            arguments = ["--name", self.name]
        self.run_command(
            "init",
            *arguments,
            *init_arguments,
            "--site",
            self.name,
            "--listen",
            f"127.0.0.1:{self.port}",
            "--api",
            f"127.0.0.1:{self.api_port}",
            "--no-discovery",
            *(["--no-quic"] if self.binary == os.environ["KUMO_BINARY"] else []),
        )
        settings_path = self.directory / "kumo.toml"
        settings_path.write_text("configured_peers_only = true\n" + settings_path.read_text())
        identity = json.loads((self.directory / "identity.json").read_text())
        self.database_id, self.public_key = identity["database_id"], identity["public_key"]
        self.token = (self.directory / "api-token").read_text().strip()
        return self

    def start_process(self, *arguments, **options):
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(
                [self.binary, "serve", "--no-discovery", *arguments],
                stdout=log,
                stderr=log,
                env=self.build_environment(),
                **options,
            )
        wait_until(lambda: self.process.poll() is not None or self.get_status(), f"the API of {self.name}")
        if self.process.poll() is not None:
            raise ChildProcessError(f"`kumo serve` of {self.name} exited with {self.process.returncode}")
        return self

    def stop_process(self, signal_number=signal.SIGTERM):
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal_number)
            self.process.wait()

    def disconnect(self):
        for proxy in self.proxies:
            proxy.set_enabled(False)

    def reconnect(self):
        for proxy in self.proxies:
            proxy.set_enabled(True)

    def send_request(self, method, path, body=None, headers=None, timeout=90):
        """Returns (status, body, headers)."""
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.api_port, timeout=timeout)) as connection:
            payload = body if body is None or isinstance(body, (str, bytes)) else json.dumps(body)
            connection.request(method, path, payload, {"Authorization": f"Bearer {self.token}", **(headers or {})})
            response = connection.getresponse()
            content = response.read()
            is_json = "json" in response.getheader("content-type", "") and content
            return response.status, json.loads(content) if is_json else content, response.headers

    def get_json(self, path, **parameters):
        status, body, _ = self.send_request("GET", f"{path}?{urlencode(parameters)}")
        if status != 200:
            raise RuntimeError(f"GET {path} {parameters} on {self.name} returned {status}: {body}")
        return body

    def list_items(self, path, **parameters):
        items = []
        while True:
            page = self.get_json(path, **parameters)
            items += page["items"]
            if page["next"] is None:
                return items
            parameters["after"] = page["next"]

    def get_status(self):
        return self.send_request("GET", "/v1/status")[1]

    def wait_until_ready(self):
        wait_until(
            lambda: (status := self.get_status())["state"] == "ready" and status["quorum"], f"quorum on {self.name}"
        )
        return self

    def write_operations(self, operations, **parameters):
        body = "\n".join(map(json.dumps, operations))
        status, result, _ = self.send_request(
            "POST", f"/v1/operations?{urlencode(parameters)}", body, {"Content-Type": "application/x-ndjson"}
        )
        if status != 200:
            raise RuntimeError(f"a write on {self.name} returned {status}: {result}")
        return result["items"]

    def write_operation(self, operation, **parameters):
        return self.write_operations([operation], **parameters)[0]


class EventStream:
    """Collects the events of `/v1/events` in `events`, as (id, data), on a background thread."""

    def __init__(self, node, last_event_id=None):
        self.events = []
        self.connection = http.client.HTTPConnection("127.0.0.1", node.api_port, timeout=120)
        headers = {"Authorization": f"Bearer {node.token}", "Last-Event-ID": last_event_id or ""}
        self.connection.request("GET", "/v1/events", headers=headers)
        self.socket = self.connection.sock
        self.response = self.connection.getresponse()
        if self.response.status != 200:
            raise ConnectionError(f"GET /v1/events on {node.name} returned {self.response.status}")
        self.thread = threading.Thread(target=self.read_events, daemon=True)
        self.thread.start()

    def read_events(self):
        fields = {}
        with contextlib.suppress(OSError, http.client.HTTPException, ValueError):
            for line in self.response:
                if line == b"\n":
                    if "data" in fields:
                        self.events.append((fields["id"], json.loads(fields["data"])))
                    fields = {}
                else:
                    name, _, value = line.decode().rstrip("\n").partition(": ")
                    fields[name] = value

    def close(self):
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        self.thread.join()
        self.connection.close()


def start_hub(root, name="hub", init_arguments=()):
    return Node(root, name).initialize(init_arguments=init_arguments).start_process().wait_until_ready()


def add_device(root, hub, name, role="writer"):
    device = Node(root, name).initialize(hub)
    hub.run_command("member", "add", device.public_key, "--name", name, "--role", role)
    return device.start_process().wait_until_ready()


def wait_for_convergence(nodes, timeout=90):
    def has_converged():
        digests = [node.send_request("GET", "/v1/digest")[1] for node in nodes]
        return all(
            "error" not in digest and digest == digests[0] and digest["length"] == digest["confirmed_length"]
            for digest in digests
        )

    wait_until(has_converged, "equal, fully confirmed digests", timeout)


def start_export_follower(node, database_path, *arguments):
    """Starts `kumo export sqlite --follow`. Its output goes to `database_path` with the suffix `.log`."""
    with open(database_path.with_suffix(".log"), "a") as log:
        process = subprocess.Popen(
            [node.binary, "export", "sqlite", database_path, "--follow", *arguments],
            stdout=log,
            stderr=log,
            env=node.build_environment(),
        )
    CHILD_PROCESSES.append(process)
    return process


def query_export(database_path, statement):
    with contextlib.closing(sqlite3.connect(f"file:{database_path}?mode=rw", uri=True, timeout=30)) as database:
        return database.execute(statement).fetchall()


def get_exported_length(database_path):
    try:
        return next(iter(query_export(database_path, "SELECT confirmed_length FROM export_state")), [None])[0]
    except sqlite3.OperationalError:
        return None


def wait_for_export(node, database_path, timeout=30):
    """Returns whether the export reaches the confirmed length of `node` within `timeout` seconds."""
    try:
        return wait_until(
            lambda: get_exported_length(database_path) == node.get_json("/v1/sites")["confirmed_length"],
            "the export",
            timeout,
        )
    except TimeoutError:
        return False


def run_scenario(scenario):
    """Runs `scenario(root, is_control)`, which returns a list of violations."""
    root = Path(tempfile.mkdtemp(prefix="kumo-connectors-"))
    try:
        violations = scenario(root, "--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        for process in CHILD_PROCESSES:
            process.kill()
            process.wait()
        for node in NODES:
            node.stop_process(signal.SIGKILL)
        shutil.rmtree(root, ignore_errors=True)
    for violation in violations:
        print(f"VIOLATION: {violation}")
    print(f"violation_count: {len(violations)}")
    sys.exit(1 if violations else 0)


def get_stock(node, site):
    """Returns {(item, lot): (quantity, needs_recount)} for the rows of `site`."""
    return {
        (row["item"], row["lot"]): (row["quantity"], row.get("needs_recount", False))
        for row in node.list_items("/v1/stock", site=site)
    }


def fill_sheet(sheet, counted_by_item):
    """Returns the CSV text `sheet` of `kumo stocktake sheet` with the figures of `counted_by_item` in `counted`."""
    rows = list(csv.DictReader(io.StringIO(sheet.lstrip("\ufeff"))))
    output = io.StringIO()
    writer = csv.DictWriter(output, rows[0].keys(), lineterminator="\n")
    writer.writeheader()
    writer.writerows({**row, "counted": counted_by_item.get(row["item"], "")} for row in rows)
    return output.getvalue()


def write_filler_entries(node, entry_count=250_000):
    """Confirms enough entries that a device prunes, or skips, the history before them."""
    for _ in range(0, entry_count, 10_000):
        node.write_operations(
            [{"type": "kv.put", "key": "filler", "value": index} for index in range(10_000)], wait="confirmed"
        )


def wait_until_pruned(hub, device):
    """Writes filler entries on `hub` until `device` lacks the start of the history."""
    for _ in range(20):
        wait_for_convergence([hub, device])
        time.sleep(2)
        if device.send_request("GET", "/v1/history?from=0&limit=1")[0] == 410:
            return device
        write_filler_entries(hub, 70_000)
    raise TimeoutError(f"{device.name} still stores all history")


class ResponseDroppingProxy(TcpProxy):
    """A gateway to the API that forwards each `POST /v1/operations`, and loses its response while `is_dropping`."""

    def __init__(self, target_port):
        self.is_dropping = False
        super().__init__(target_port)

    def forward_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while chunk := source.recv(1 << 16):
                is_lost = self.is_dropping and chunk.startswith(b"POST /v1/operations")
                if is_lost:
                    source.shutdown(socket.SHUT_WR)
                destination.sendall(chunk)
                if is_lost:
                    time.sleep(1)
                    break
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def put_member_through_library(admin, name, public_key, roles):
    """Stops `admin`, calls `Node::change_membership` in its data directory, and starts it again.

    KUMO_MEMBER_CHANGES_BINARY is the build of member_changes.rs: copy that file to crates/kumo-node/examples, and run
    `cargo build -p kumo-node --example member_changes`.
    """
    admin.stop_process()
    result = subprocess.run(
        [os.environ["KUMO_MEMBER_CHANGES_BINARY"], admin.directory, name, public_key, *roles],
        env=admin.build_environment(),
        capture_output=True,
        text=True,
        timeout=90,
    )
    admin.start_process().wait_until_ready()
    print(f"change_membership exits with {result.returncode}: {result.stderr.strip()}")
    return result
