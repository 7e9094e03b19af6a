"""Starts one hub and several offline devices on loopback for the ledger reproduction scripts.

A device reaches the hub only through its own TCP proxy, which forwards only during `Fleet.synchronize`.
With `--bundles`, `Fleet.synchronize` exchanges bundles instead. Exit codes: 0 pass, 1 bug, 2 setup error.
"""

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
from urllib.parse import urlencode

BINARY = os.environ.get("KUMO_BINARY")
IS_CONTROL = "--control" in sys.argv
ALLOCATED_PORTS = set()


def allocate_port():
    while True:
        with socket.socket() as listener:
            listener.bind(("127.0.0.1", 0))
            port = listener.getsockname()[1]
        if port not in ALLOCATED_PORTS:
            ALLOCATED_PORTS.add(port)
            return port


def wait_until(predicate, description, timeout=60):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, RequestError):
            if result := predicate():
                return result
        time.sleep(0.01)
    raise TimeoutError(f"timeout of {timeout} s expired while waiting for: {description}")


class RequestError(Exception):
    def __init__(self, status, body):
        super().__init__(f"HTTP status {status}: {body}")
        self.status, self.code = status, body["error"]["code"] if isinstance(body, dict) else None


class Proxy:
    """Forwards TCP connections to `target_port` while `is_open` is true."""

    def __init__(self, target_port):
        self.target_port, self.is_open, self.connections = target_port, False, []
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
            while (data := source.recv(65536)) and self.is_open:
                destination.sendall(data)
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
        self.process = self.proxy = None
        self.environment = {
            "PATH": os.environ["PATH"],
            "KUMO_DATA_DIR": str(self.directory),
            "KUMO_NO_QUIC": "true",
            "XDG_RUNTIME_DIR": str(root / f"{name}-run"),
            "XDG_STATE_HOME": str(root / f"{name}-state"),
        }

    def run_command(self, *arguments, check=True):
        result = subprocess.run(
            [self.binary, *arguments],
            capture_output=True,
            text=True,
            env=self.environment,
            check=False,
        )
        if check and result.returncode:
            raise RuntimeError(f"kumo {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def initialize(self, *arguments):
        self.peer_port, self.api_port = allocate_port(), allocate_port()
        self.run_command(
            "init",
            *arguments,
            "--site",
            self.name,
            "--listen",
            f"127.0.0.1:{self.peer_port}",
            "--api",
            f"127.0.0.1:{self.api_port}",
            "--no-discovery",
        )
        settings_path = self.directory / "kumo.toml"
        lines = [
            line for line in settings_path.read_text().splitlines() if not line.startswith("configured_peers_only")
        ]
        settings_path.write_text("\n".join(["configured_peers_only = true", *lines, ""]))
        identity = json.loads((self.directory / "identity.json").read_text())
        self.database_id, self.public_key = identity["database_id"], identity["public_key"]
        self.token = (self.directory / "api-token").read_text().strip()

    def start_process(self):
        with open(self.root / f"{self.name}.log", "a") as log:
            self.process = subprocess.Popen([self.binary, "serve"], stdout=log, stderr=log, env=self.environment)
        wait_until(
            lambda: self.process.poll() is not None or self.get_json("/v1/status"),
            f"the API of {self.name}",
        )
        if self.process.poll() is not None:
            raise RuntimeError(
                f"{self.name} exited with {self.process.returncode}: {Path(log.name).read_text()[-1000:]}"
            )

    def stop_process(self, signal_number=signal.SIGTERM):
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal_number)
            self.process.wait()

    def send_request(self, method, path, body=None, headers=None):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.api_port, timeout=120)) as connection:
            payload = body if body is None or isinstance(body, bytes) else json.dumps(body)
            connection.request(method, path, payload, {"Authorization": f"Bearer {self.token}", **(headers or {})})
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

    def write_operation(self, operation):
        return self.send_request("POST", "/v1/operations", operation)

    def write_lines(self, operations):
        body = "\n".join(map(json.dumps, operations)).encode()
        return self.send_request("POST", "/v1/operations", body, {"Content-Type": "application/x-ndjson"})["items"]

    def get_receipt(self, receipt):
        return self.get_json(f"/v1/operations/{receipt['id']}")

    def get_stock(self, site, item, lot="", view="confirmed"):
        """Returns (quantity, needs_recount)."""
        rows = [row for row in self.list_items("stock", site=site, item=item, view=view) if row["lot"] == lot]
        return (rows[0]["quantity"], bool(rows[0].get("needs_recount"))) if rows else (0, False)

    def wait_for_confirmation(self):
        wait_until(
            lambda: (digest := self.get_json("/v1/digest"))["length"] == digest["confirmed_length"],
            f"confirmation on {self.name}",
        )

    def correct_groups(self):
        """Corrects every conflict group, waits for confirmation, and returns the groups."""
        groups = self.list_items("conflict-groups")
        for group in groups:
            self.send_request("POST", f"/v1/conflict-groups/{group['id']}/correct?wait=confirmed")
        return groups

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


class Fleet:
    def __init__(self, root, binary=BINARY):
        self.root, self.binary, self.nodes, self.failures = root, binary, [], []
        self.uses_bundles = "--bundles" in sys.argv

    def start_hub(self):
        self.hub = Node(self.root, "hub", self.binary)
        self.nodes.append(self.hub)
        self.hub.initialize("--name", "hub")
        self.hub.start_process()
        wait_until(lambda: self.hub.get_json("/v1/status")["quorum"], "a quorum on the hub")

    def add_device(self, name, member_name=None):
        device = Node(self.root, name, self.binary)
        self.nodes.append(device)
        device.proxy = Proxy(self.hub.peer_port)
        device.initialize("--database", self.hub.database_id, "--peer", f"hub={device.proxy.address}")
        self.hub.run_command("member", "add", device.public_key, "--name", member_name or name, "--role=writer")
        device.proxy.is_open = not self.uses_bundles
        device.start_process()
        self.synchronize(device)
        return device

    def synchronize(self, *devices):
        """Connects each of `devices` in turn until it and the hub have the same confirmed order."""
        for device in devices:
            self.hub.wait_for_confirmation()
            if self.uses_bundles:
                if device.get_json("/v1/status")["state"] == "ready":
                    self.hub.import_bundle(device)
                    self.hub.wait_for_confirmation()
                device.import_bundle(self.hub)
                continue
            device.proxy.is_open = True

            def is_converged(device=device):
                digests = [node.get_json("/v1/digest") for node in (device, self.hub)]
                return digests[0] == digests[1] and digests[0]["length"] == digests[0]["confirmed_length"]

            wait_until(is_converged, f"equal digests on {device.name} and the hub")
            device.proxy.close_connections()

    def upload_entries(self, device, last_receipt):
        """Connects the removed member `device` until the hub has confirmed `last_receipt`."""
        if self.uses_bundles:
            self.hub.import_bundle(device)
        device.proxy.is_open = not self.uses_bundles
        wait_until(
            lambda: self.hub.get_receipt(last_receipt)["status"] == "confirmed",
            f"the upload of {device.name}",
        )
        device.proxy.close_connections()

    def check_condition(self, is_met, description):
        print(f"{'pass' if is_met else 'FAIL'}: {description}")
        if not is_met:
            self.failures.append(description)

    def check_stock(self, site, item, expected, lot=""):
        """The hub's confirmed row must equal `expected`, have `needs_recount`, or be named by an open conflict."""
        self.hub.wait_for_confirmation()
        quantity, needs_recount = self.hub.get_stock(site, item, lot)
        conflict_count = sum(
            any((goods["item"], goods["lot"]) == (item, lot) for goods in conflict["goods"])
            for conflict in self.hub.list_items("conflicts", site=site, view="confirmed")
        )
        self.check_condition(
            quantity == expected or needs_recount or conflict_count,
            f"{site}/{item}/{lot}: quantity={quantity}, expected={expected}, "
            f"needs_recount={needs_recount}, open conflicts={conflict_count}",
        )


def build_stock(verb, site, item, quantity, **fields):
    field = {"count": "counted", "adjust": "delta"}.get(verb, "quantity")
    return {"type": f"stock.{verb}", "site": site, "item": item, field: quantity, **fields}


def build_transfer(operation_type, source, destination, item, quantity, **fields):
    return {
        "type": operation_type,
        "from": source,
        "to": destination,
        "item": item,
        "quantity": quantity,
        **fields,
    }


def run_scenario(scenario, binary=BINARY):
    """Runs `scenario(fleet)` and exits with 1 if one of its checks failed."""
    fleet = Fleet(Path(tempfile.mkdtemp(prefix="kumo-ledger-")), binary)
    try:
        fleet.start_hub()
        scenario(fleet)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        for node in fleet.nodes:
            node.stop_process(signal.SIGKILL)
        shutil.rmtree(fleet.root, ignore_errors=True)
    sys.exit(1 if fleet.failures else 0)
