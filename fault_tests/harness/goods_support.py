"""Starts one hub and several devices on loopback for the `goods` reproduction scripts.

A device reaches the hub only through its own TCP proxy, which forwards only during `Fleet.synchronize`.
`Fleet.advance_clocks` simulates elapsed time with the documented `PUT /v1/clock`, equally on every node.
Exit codes: 0 pass, 1 bug, 2 setup error.
"""

import contextlib
import datetime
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
HOUR_SECONDS = 3600
DAY_SECONDS = 24 * HOUR_SECONDS


def allocate_ports(port_count):
    with contextlib.ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(port_count)]
        return [listener.getsockname()[1] for listener in listeners]


def wait_until(predicate, description, timeout=60):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, http.client.HTTPException, RequestError):
            if result := predicate():
                return result
        time.sleep(0.02)
    raise TimeoutError(f"timeout of {timeout} s expired while waiting for: {description}")


def format_time(unix_seconds):
    return datetime.datetime.fromtimestamp(int(unix_seconds), datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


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
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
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
    api_host = "127.0.0.1"

    def __init__(self, root, name):
        self.name, self.root, self.directory = name, root, root / name
        self.process = self.proxy = None
        self.environment = {
            "PATH": os.environ["PATH"],
            "KUMO_NO_QUIC": "true",
            "TZ": "UTC",
            "XDG_RUNTIME_DIR": str(root / f"{name}-run"),
            "XDG_STATE_HOME": str(root / f"{name}-state"),
        }

    def run_command(self, *arguments, check=True):
        result = subprocess.run(
            [BINARY, *arguments, "--data-dir", str(self.directory)],
            capture_output=True,
            text=True,
            env=self.environment,
        )
        if check and result.returncode:
            raise RuntimeError(f"kumo {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def initialize(self, *arguments):
        self.peer_port, self.api_port = allocate_ports(2)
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
            self.process = subprocess.Popen(
                [BINARY, "serve", "--data-dir", str(self.directory)], stdout=log, stderr=log, env=self.environment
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

    def send_request(self, method, path, body=None, headers=None):
        with contextlib.closing(http.client.HTTPConnection(self.api_host, self.api_port, timeout=120)) as connection:
            payload = body if body is None or isinstance(body, bytes) else json.dumps(body)
            connection.request(method, path, payload, {"Authorization": f"Bearer {self.token}", **(headers or {})})
            response = connection.getresponse()
            content = response.read()
            content = json.loads(content) if content and "json" in response.getheader("content-type", "") else content
        if response.status not in (200, 204):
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

    def write_operation(self, operation, precheck=True):
        return self.send_request("POST", "/v1/operations" + ("" if precheck else "?precheck=false"), operation)

    def try_operation(self, operation):
        """Returns the receipt, or None if the node refuses `operation` with a 400 or a 409."""
        try:
            return self.write_operation(operation)
        except RequestError as error:
            if error.status not in (400, 409):
                raise
            print(f"refused: {error}")

    def write_lines(self, operations):
        body = "\n".join(map(json.dumps, operations)).encode()
        return self.send_request("POST", "/v1/operations", body, {"Content-Type": "application/x-ndjson"})["items"]

    def get_receipt(self, receipt):
        return self.get_json(f"/v1/operations/{receipt['id']}")

    def create_shipment_code(self):
        return self.send_request("POST", "/v1/shipment-codes")["shipment"]

    def get_row(self, site, item, lot="", **parameters):
        rows = [row for row in self.list_items("stock", site=site, item=item, **parameters) if row["lot"] == lot]
        return rows[0] if rows else {"quantity": 0}

    def write_count(self, site, item, counted):
        """Writes a count with the row's present `instance`, as a form does."""
        row = self.get_row(site, item, instances="true")
        fields = {"instance": row["instance"]} if "instance" in row else {}
        return self.write_operation(
            build_stock("count", site, item, counted, observed_quantity=row["quantity"], **fields)
        )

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


class Fleet:
    def __init__(self, root):
        self.root, self.nodes, self.failures, self.advanced_seconds = root, [], [], 0

    def start_node(self, name, *arguments):
        """Starts a node, with new ports if another process has taken one."""
        for remaining_attempts in (2, 1, 0):
            node = Node(self.root, name)
            node.initialize(*arguments)
            try:
                self.nodes.append(node)
                node.start_process()
                return node
            except RuntimeError:
                self.nodes.pop()
                shutil.rmtree(node.directory)
                if not remaining_attempts:
                    raise

    def start_hub(self):
        self.hub = self.start_node("hub", "--name", "hub")
        wait_until(lambda: self.hub.get_json("/v1/status")["quorum"], "a quorum on the hub")

    def add_device(self, name):
        proxy = Proxy(self.hub.peer_port)
        proxy.is_open = True
        device = self.start_node(name, "--database", self.hub.database_id, "--peer", f"hub={proxy.address}")
        device.proxy = proxy
        if self.advanced_seconds:
            device.send_request("PUT", "/v1/clock", {"advance_seconds": self.advanced_seconds})
        self.hub.run_command("member", "add", device.public_key, "--name", name, "--role=writer")
        self.synchronize(device)
        return device

    def get_time(self):
        """Returns the nodes' wall clock in Unix seconds."""
        return time.time() + self.advanced_seconds

    def advance_clocks(self, seconds):
        for node in self.nodes:
            node.send_request("PUT", "/v1/clock", {"advance_seconds": seconds})
        self.advanced_seconds += seconds

    def synchronize(self, *devices):
        """Connects each of `devices` in turn until it and the hub have the same confirmed order."""
        for device in devices:
            self.hub.wait_for_confirmation()
            device.proxy.is_open = True

            def is_converged():
                digests = [node.get_json("/v1/digest") for node in (device, self.hub)]
                return (
                    digests[0] == digests[1]
                    and digests[0]["length"] == digests[0]["confirmed_length"]
                    and device.get_json("/v1/status")["quorum"]
                )

            wait_until(is_converged, f"equal digests on {device.name} and the hub")
            # The device samples the hub's clock, and may save a `clock.verify`.
            time.sleep(0.3)
            wait_until(is_converged, f"equal digests on {device.name} and the hub")
            device.proxy.close_connections()
            wait_until(lambda: not device.get_json("/v1/status")["quorum"], f"the disconnection of {device.name}")

    def wait_for_reconciliation(self, site, item, timeout=30):
        """Returns whether the row's `needs_recount` is cleared within `timeout` seconds."""
        try:
            return wait_until(
                lambda: not self.hub.get_row(site, item, view="confirmed").get("needs_recount"), "", timeout
            )
        except TimeoutError:
            return False

    def end_periods(self, period_count):
        """Writes `kv.put` entries on the hub until `period_count` periods have ended."""
        periods = self.hub.get_json("/v1/periods")
        target_period = periods["period"] + period_count
        while self.hub.get_json("/v1/periods")["period"] < target_period:
            line_count = min(10000, max(1, periods["period_entries"] // 4))
            self.hub.write_lines([{"type": "kv.put", "key": "filler", "value": index} for index in range(line_count)])
            self.hub.wait_for_confirmation()

    def check_condition(self, is_met, description):
        print(f"{'pass' if is_met else 'FAIL'}: {description}")
        if not is_met:
            self.failures.append(description)

    def check_stock(self, site, item, shelf, lot=""):
        """L1: the hub's row equals `shelf`, has `needs_recount`, or is named by an open conflict or an early receipt."""
        self.hub.wait_for_confirmation()
        row = self.hub.get_row(site, item, lot, view="confirmed")
        conflict_count = sum(
            any((goods["item"], goods["lot"]) == (item, lot) for goods in conflict["goods"])
            for conflict in self.hub.list_items("conflicts", site=site, view="confirmed")
        )
        early_receipt_count = sum(
            (line["item"], line["lot"]) == (item, lot) and site in (line["from"], line["to"])
            for line in self.hub.list_items("early-receipts", view="confirmed")
        )
        needs_recount = bool(row.get("needs_recount"))
        self.check_condition(
            row["quantity"] == shelf or needs_recount or conflict_count or early_receipt_count,
            f"{site}/{item}: quantity={row['quantity']}, shelf={shelf}, needs_recount={needs_recount}, "
            f"open conflicts={conflict_count}, early receipts={early_receipt_count}",
        )


def build_stock(verb, site, item, quantity, **fields):
    field = {"count": "counted", "adjust": "delta"}.get(verb, "quantity")
    return {"type": f"stock.{verb}", "site": site, "item": item, field: quantity, **fields}


def build_dispatch(shipment, source, destination, quantities, **fields):
    """`quantities` maps each item to its quantity."""
    lines = [{"item": item, "quantity": quantity} for item, quantity in quantities.items()]
    return {
        "type": "shipment.dispatch",
        "shipment": shipment,
        "from": source,
        "to": destination,
        "lines": lines,
        **fields,
    }


def build_receipt(shipment, source, destination, item, expected, quantity, **fields):
    return {
        "type": "shipment.receive",
        "shipment": shipment,
        "from": source,
        "to": destination,
        "site": destination,
        "lines": [{"item": item, "expected": expected, "quantity": quantity}],
        **fields,
    }


def build_amendment(receipt, item, quantity):
    return {"type": "entry.amend", "id": receipt["id"], "item": item, "quantity": quantity}


def build_batch(*operations):
    return {"type": "batch", "operations": list(operations)}


def run_scenario(scenario):
    """Runs `scenario(fleet)` and exits with 1 if one of its checks failed."""
    fleet = Fleet(Path(tempfile.mkdtemp(prefix="kumo-goods-")))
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
