"""Starts one hub and several devices on loopback for the reproduction scripts about rights.

A device reaches the hub only through its own TCP proxy, which `connect` opens and `disconnect` closes.
Exit codes: 0 if the promise holds, 1 if the bug shows, 2 for a setup error.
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
from urllib.parse import urlencode

BINARY = os.environ.get("KUMO_BINARY")
IS_CONTROL = "--control" in sys.argv
ALLOCATED_PORTS = set()


def allocate_port():
    """Returns a free port below the ephemeral range, so that no outgoing connection takes it."""
    while True:
        port = random.SystemRandom().randrange(10000, 27000)
        with contextlib.suppress(OSError), socket.socket() as listener:
            listener.bind(("127.0.0.1", port))
            if port not in ALLOCATED_PORTS:
                ALLOCATED_PORTS.add(port)
                return port


def wait_until(predicate, description, timeout=60):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, RequestError, http.client.HTTPException):
            if result := predicate():
                return result
        time.sleep(0.05)
    raise TimeoutError(f"timeout of {timeout} s expired while waiting for: {description}")


def poll_until(predicate, timeout):
    """Like `wait_until`, but returns None after `timeout` seconds."""
    with contextlib.suppress(TimeoutError):
        return wait_until(predicate, "", timeout)


class RequestError(Exception):
    def __init__(self, status, body):
        super().__init__(f"HTTP status {status}: {body}")
        self.status, self.code = status, body["error"]["code"] if isinstance(body, dict) and "error" in body else None


class Proxy:
    """Forwards TCP connections to `target_port` while `is_open` is true, at up to `bytes_per_second` if that is set."""

    def __init__(self, target_port):
        self.target_port, self.is_open, self.connections, self.bytes_per_second = target_port, False, [], None
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                if not self.is_open:
                    raise ConnectionRefusedError
                server = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                client.close()
                continue
            self.connections += [client, server]
            for pair in [(client, server), (server, client)]:
                threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()

    def forward_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while (data := source.recv(2048 if self.bytes_per_second else 65536)) and self.is_open:
                destination.sendall(data)
                if rate := self.bytes_per_second:
                    time.sleep(len(data) / rate)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def close_connections(self):
        self.is_open = False
        while self.connections:
            with contextlib.suppress(OSError):
                self.connections.pop().shutdown(socket.SHUT_RDWR)


class Node:
    def __init__(self, root, name, binary):
        self.name, self.root, self.directory, self.binary = name, root, root / name, binary
        self.site, self.process, self.proxy = name, None, None
        self.peer_port, self.api_port = allocate_port(), allocate_port()
        self.environment = {
            "PATH": os.environ["PATH"],
            "KUMO_DATA_DIR": str(self.directory),
            "KUMO_NO_QUIC": "true",
            "XDG_RUNTIME_DIR": str(root / f"{name}-run"),
            "XDG_STATE_HOME": str(root / f"{name}-state"),
        }

    def run_command(self, *arguments, check=True):
        result = subprocess.run(
            [self.binary, *arguments, "--data-dir", str(self.directory)],
            capture_output=True,
            text=True,
            env=self.environment,
            timeout=120,
        )
        if check and result.returncode:
            raise RuntimeError(f"kumo {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def list_network_flags(self):
        return [
            "--site",
            self.site,
            "--listen",
            f"127.0.0.1:{self.peer_port}",
            "--api",
            f"127.0.0.1:{self.api_port}",
            "--no-discovery",
        ]

    def initialize(self, *arguments):
        self.run_command("init", *arguments, *self.list_network_flags())
        self.load_identity()

    def load_identity(self):
        settings_path = self.directory / "kumo.toml"
        lines = [
            line for line in settings_path.read_text().splitlines() if not line.startswith("configured_peers_only")
        ]
        settings_path.write_text("\n".join(["configured_peers_only = true", *lines, ""]))
        identity = json.loads((self.directory / "identity.json").read_text())
        self.database_id, self.public_key = identity["database_id"], identity["public_key"]
        self.token = (self.directory / "api-token").read_text().strip()

    def start_process(self, *arguments):
        with open(self.root / f"{self.name}.log", "a") as log:
            self.process = subprocess.Popen(
                [self.binary, "serve", "--data-dir", str(self.directory), *arguments],
                stdout=log,
                stderr=log,
                env=self.environment,
            )
        wait_until(lambda: self.process.poll() is not None or self.get_json("/v1/status"), f"the API of {self.name}")
        if self.process.poll() is not None:
            raise RuntimeError(
                f"{self.name} exited with {self.process.returncode}: {Path(log.name).read_text()[-1000:]}"
            )

    def stop_process(self, signal_number=signal.SIGTERM):
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal_number)
            self.process.wait()

    def send_request(self, method, path, body=None, headers=None, token=None, timeout=120):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.api_port, timeout=timeout)) as connection:
            payload = body if body is None or isinstance(body, bytes) else json.dumps(body)
            connection.request(
                method, path, payload, {"Authorization": f"Bearer {token or self.token}", **(headers or {})}
            )
            response = connection.getresponse()
            content = response.read()
            content = json.loads(content) if "json" in response.getheader("content-type", "") else content
        if response.status != 200:
            raise RequestError(response.status, content)
        return content

    def get_json(self, path, **parameters):
        return self.send_request("GET", f"{path}?{urlencode(parameters)}" if parameters else path)

    def list_items(self, route, **parameters):
        items = []
        while True:
            page = self.get_json(f"/v1/{route}", **parameters)
            items += page["items"]
            if page["next"] is None:
                return items
            parameters["after"] = page["next"]

    def write_operation(self, operation, token=None):
        return self.send_request("POST", "/v1/operations", operation, token=token)

    def write_confirmed(self, operation):
        receipt = self.send_request("POST", "/v1/operations?wait=confirmed", operation)
        if (receipt["status"], receipt["outcome"]) != ("confirmed", "applied"):
            raise RuntimeError(f"expected a confirmed, applied receipt for {operation}, got {receipt}")
        return receipt

    def try_operation(self, operation, token=None):
        """Returns the receipt, or None if the node refuses `operation` with status 403 or 409."""
        try:
            return self.write_operation(operation, token)
        except RequestError as error:
            if error.status not in (403, 409):
                raise
            print(f"{self.name} refuses {operation['type']}: {error}")

    def write_lines(self, operations):
        body = "\n".join(map(json.dumps, operations)).encode()
        return self.send_request("POST", "/v1/operations", body, {"Content-Type": "application/x-ndjson"})["items"]

    def get_receipt(self, receipt):
        return self.get_json(f"/v1/operations/{receipt['id']}")

    def get_stock_row(self, site, item, lot="", view="latest"):
        rows = [row for row in self.list_items("stock", site=site, item=item, view=view) if row["lot"] == lot]
        return rows[0] if rows else {"quantity": 0, "reserved": 0}

    def get_reserved_quantities(self, view="latest", **parameters):
        """Returns the reserved quantity of each holder."""
        quantities = {}
        for row in self.list_items("reservations", view=view, **parameters):
            quantities[row["holder"]] = quantities.get(row["holder"], 0) + row["quantity"]
        return quantities

    def issue_maximum(self, site, item, limit, **fields):
        """Issues the greatest quantity up to `limit` that the precheck accepts. Returns it with its receipt."""
        for quantity in range(limit, 0, -1):
            try:
                return quantity, self.write_operation(build_stock("issue", site, item, quantity, **fields))
            except RequestError as error:
                if error.status != 409:
                    raise
        return 0, None

    def wait_for_confirmation(self):
        wait_until(
            lambda: (digest := self.get_json("/v1/digest"))["length"] == digest["confirmed_length"],
            f"confirmation on {self.name}",
        )

    def import_bundle(self, source):
        """Imports the bundle of `source`, and waits until the view has its entries and checkpoints."""
        confirmed_length = source.get_json("/v1/digest")["confirmed_length"]
        last_entries = {item["log"]: item for item in source.list_items("history", **{"from": confirmed_length})}
        self.send_request("POST", "/v1/bundle", source.send_request("GET", "/v1/bundle"))
        wait_until(
            lambda: (
                self.get_json("/v1/digest")["confirmed_length"] >= confirmed_length
                and all(map(self.get_receipt, last_entries.values()))
            ),
            f"the entries of {source.name} on {self.name}",
        )

    def add_account(self, name, scope, **fields):
        return self.send_request("POST", "/v1/accounts", {"name": name, "scope": scope, **fields})["token"]

    def open_session(self, name, pin):
        return self.send_request("POST", "/v1/session", {"name": name, "pin": pin})["token"]


class Fleet:
    def __init__(self, root):
        self.root, self.nodes, self.failures = root, [], []

    def create_node(self, name, binary=BINARY):
        self.nodes.append(Node(self.root, name, binary))
        return self.nodes[-1]

    def start_hub(self, binary):
        self.hub = self.create_node("hub", binary)
        self.hub.initialize("--name", "hub")
        self.hub.start_process()
        wait_until(lambda: self.hub.get_json("/v1/status")["quorum"], "a quorum on the hub")

    def add_device(self, name, sites=None, roles=("writer",), serve_arguments=(), relay=None):
        """Returns a new, connected device, which is limited to `sites` unless that is None.

        With `relay`, it is on that device's LAN, and its proxy leads there instead of to the hub.
        """
        device, peer = self.create_node(name), relay or self.hub
        device.site, device.proxy = relay.site if relay else name, Proxy(peer.peer_port)
        device.initialize("--database", self.hub.database_id, "--peer", f"{peer.site}={device.proxy.address}")
        if sites:
            self.hub.write_confirmed({"type": "member.set_sites", "member": name, "sites": sites})
        self.hub.run_command("member", "add", device.public_key, "--name", name, *(f"--role={role}" for role in roles))
        device.proxy.is_open = True
        device.start_process(*serve_arguments)
        self.connect(device, idle_seconds=0)
        return device

    def connect(self, *devices, idle_seconds=2.5):
        """Connects `devices`, and waits until they and the hub have one confirmed order that stays for `idle_seconds`."""
        for device in devices:
            device.proxy.is_open = True

        def get_common_digest():
            digests = [node.get_json("/v1/digest") for node in (self.hub, *devices)]
            is_equal = all(digest == digests[0] for digest in digests)
            return is_equal and digests[0]["length"] == digests[0]["confirmed_length"] and digests[0]

        def is_idle():
            if digest := get_common_digest():
                time.sleep(idle_seconds)
                return digest == get_common_digest()

        wait_until(is_idle, f"equal digests on the hub and {[device.name for device in devices]}", 90)

    def disconnect(self, *devices):
        for device in devices:
            device.proxy.close_connections()

    def check_condition(self, is_met, description):
        print(f"{'pass' if is_met else 'FAIL'}: {description}")
        if not is_met:
            self.failures.append(description)


def build_stock(verb, site, item, quantity, **fields):
    field = {"count": "counted", "adjust": "delta"}.get(verb, "quantity")
    return {"type": f"stock.{verb}", "site": site, "item": item, field: quantity, **fields}


def build_protection(item, is_protected=True):
    return {"type": "item.set", "item": item, "protected": is_protected}


def build_batch(*operations, **fields):
    return {"type": "batch", "operations": list(operations), **fields}


def get_option(name, default):
    """Returns the value of the command-line option `--name=value`."""
    values = [argument.split("=", 1)[1] for argument in sys.argv if argument.startswith(f"--{name}=")]
    return values[-1] if values else default


def run_scenario(scenario, hub_binary=BINARY):
    """Runs `scenario(fleet)`, and exits with 1 if one of its checks failed."""
    fleet = Fleet(Path(tempfile.mkdtemp(prefix="kumo-rights-")))
    try:
        fleet.start_hub(hub_binary)
        scenario(fleet)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        for node in fleet.nodes:
            node.stop_process(signal.SIGKILL)
        shutil.rmtree(fleet.root, ignore_errors=True)
    sys.exit(1 if fleet.failures else 0)
