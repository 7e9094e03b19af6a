"""Starts a `kumo cluster` of real processes, and calls the HTTP API of its nodes."""

import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path
from urllib.parse import quote, urlparse

sys.dont_write_bytecode = True


def wait_until(predicate, description, timeout=60, interval=0.05):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, http.client.HTTPException):
            if result := predicate():
                return result
        time.sleep(interval)
    raise TimeoutError(f"timeout of {timeout} s expired while waiting for: {description}")


def generate_public_key():
    """Returns a random Ed25519 point of the prime-order subgroup, in hexadecimal."""
    prime = 2**255 - 19
    d = -121665 * pow(121666, -1, prime) % prime
    while True:
        y = random.randrange(prime)
        square = (y * y - 1) * pow(d * y * y + 1, -1, prime) % prime
        x = pow(square, (prime + 3) // 8, prime)
        if x * x % prime == square:
            break
    for _ in range(3):
        product = d * x * x * y * y % prime
        x, y = 2 * x * y * pow(1 + product, -1, prime) % prime, (y * y + x * x) * pow(1 - product, -1, prime) % prime
    return (y | (x & 1) << 255).to_bytes(32, "little").hex()


class Node:
    def __init__(self, description):
        self.name, self.site, self.token = description["name"], description["site"], description["token"]
        self.directory, url = Path(description["data_dir"]), urlparse(description["api_url"])
        self.host, self.port, self.is_hub = url.hostname, url.port, self.name.startswith("hub")

    @property
    def public_key(self):
        """Another process may have replaced the identity."""
        return json.loads((self.directory / "identity.json").read_text())["public_key"]

    def send_raw_request(self, method, path, body=None, headers=None, timeout=70):
        """Returns (status, body bytes, headers)."""
        with contextlib.closing(http.client.HTTPConnection(self.host, self.port, timeout=timeout)) as connection:
            payload = body if body is None or isinstance(body, (str, bytes)) else json.dumps(body)
            connection.request(method, path, payload, {"Authorization": f"Bearer {self.token}", **(headers or {})})
            response = connection.getresponse()
            return response.status, response.read(), response.headers

    def send_request(self, method, path, body=None, headers=None, timeout=70):
        status, content, _ = self.send_raw_request(method, path, body, headers, timeout)
        return status, json.loads(content)

    def get_json(self, path, timeout=70):
        return self.send_request("GET", path, timeout=timeout)[1]

    def get_status(self):
        return self.get_json("/v1/status", 5)

    def write_operation(self, operation, query=""):
        status, receipt = self.send_request("POST", "/v1/operations" + query, operation)
        if status != 200:
            raise RuntimeError(f"the write of {operation} on {self.name} got status {status}: {receipt}")
        return receipt

    def write_lines(self, operations, query=""):
        body = "\n".join(json.dumps(operation) for operation in operations)
        status, receipts = self.send_request(
            "POST", "/v1/operations" + query, body, {"Content-Type": "application/x-ndjson"}
        )
        if status != 200:
            raise RuntimeError(f"an NDJSON write on {self.name} got status {status}: {receipts}")
        return receipts["items"]

    def list_items(self, path, limit=10000):
        """Follows `next`. Returns the items, or the error object of the first page that fails."""
        items, cursor = [], ""
        while cursor is not None:
            page = self.get_json(f"{path}{'&' if '?' in path else '?'}limit={limit}{cursor}")
            if "error" in page:
                return page["error"]
            items += page["items"]
            cursor = None if page["next"] is None else "&after=" + quote(page["next"], safe="")
        return items


class Cluster:
    """One `kumo cluster up` process. It listens on a free loopback subnet, with discovery off."""

    def __init__(self, root, hub_count, camp_count, device_count, *options, uses_tmpfs=False):
        """With `uses_tmpfs`, each node has its own file system. That needs a private mount namespace."""
        self.binary, self.root, self.directory = os.environ["KUMO_BINARY"], Path(root), Path(root) / "cluster"
        for name in (
            [f"hub-{index:02}" for index in range(hub_count)] + [f"device-{index:04}" for index in range(device_count)]
        ) * uses_tmpfs:
            (self.directory / "nodes" / name).mkdir(parents=True)
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=2g,mode=700", "tmpfs", self.directory / "nodes" / name], check=True
            )
        for name in ("run", "state"):
            (self.root / name).mkdir(mode=0o700, parents=True, exist_ok=True)
        self.environment = {
            "PATH": os.environ["PATH"],
            "XDG_RUNTIME_DIR": str(self.root / "run"),
            "XDG_STATE_HOME": str(self.root / "state"),
            "KUMO_LOG_LEVEL": os.environ.get("KUMO_LOG_LEVEL", "info"),
        }
        self.arguments = [
            "--confirmers",
            str(hub_count),
            "--camps",
            str(camp_count),
            "--devices",
            str(device_count),
            *options,
        ]

    def __enter__(self):
        with open(self.root / "launcher.log", "a") as log:
            self.process = subprocess.Popen(
                [self.binary, "cluster", "up", "--directory", self.directory, *self.arguments],
                stdout=log,
                stderr=log,
                env=self.environment,
            )
        try:
            wait_until(
                lambda: (self.directory / "cluster.json").exists() or self.process.poll() is not None,
                "cluster.json",
                120,
            )
            self.nodes = [Node(description) for description in self.read_descriptions()]
        except BaseException:
            self.__exit__()
            raise
        self.hubs, self.devices = (
            [node for node in self.nodes if node.is_hub],
            [node for node in self.nodes if not node.is_hub],
        )
        return self

    def __exit__(self, *_):
        self.process.send_signal(signal.SIGTERM)
        try:
            self.process.wait(20)
        except subprocess.TimeoutExpired:
            self.process.kill()
            self.process.wait()

    def read_descriptions(self):
        return json.loads((self.directory / "cluster.json").read_text())["nodes"]

    def get_process_id(self, node):
        return next(description["pid"] for description in self.read_descriptions() if description["name"] == node.name)

    def run_command(self, command, *arguments, check=True):
        """Runs `kumo cluster COMMAND`. An argument is a string, a node, or a list of nodes (one side of a partition)."""
        texts = [
            argument
            if isinstance(argument, str)
            else argument.name
            if isinstance(argument, Node)
            else ",".join(node.name for node in argument)
            for argument in arguments
        ]
        result = subprocess.run(
            [self.binary, "cluster", command, "--directory", self.directory, *texts],
            capture_output=True,
            text=True,
            env=self.environment,
        )
        if check and result.returncode:
            raise RuntimeError(f"kumo cluster {command} {texts} exited with {result.returncode}: {result.stderr}")
        return result

    def remove_boot_marker(self, node):
        for path in (self.root / "run" / "kumo").glob(node.public_key + ".*"):
            path.unlink()

    def replace_identity(self, node, binary=None):
        """Gives the stopped `node` a new key and an empty disk. `binary` is the program that the node runs."""
        database_id = json.loads((node.directory / "identity.json").read_text())["database_id"]
        settings = {name: (node.directory / name).read_bytes() for name in ("kumo.toml", "api-token")}
        shutil.rmtree(node.directory / "data")
        for name in ("identity.json", *settings):
            (node.directory / name).unlink()
        subprocess.run(
            [binary or self.binary, "init", "--data-dir", node.directory, "--database", database_id],
            env=self.environment,
            capture_output=True,
            check=True,
        )
        for name, content in settings.items():
            (node.directory / name).write_bytes(content)

    def resize_disk(self, node, free_kib):
        """Leaves `free_kib` on the tmpfs of `node`, or restores its size if that is None."""
        for _ in range(10):
            size = "2g" if free_kib is None else f"{shutil.disk_usage(node.directory).used // 1024 + free_kib}k"
            if not subprocess.run(
                ["mount", "-o", f"remount,size={size}", node.directory], capture_output=True
            ).returncode:
                return

    def store_clock_advance(self, node, seconds):
        """Gives a stopped node the simulated time that has passed on the others, as its real clocks would."""
        path = node.directory / "data" / "clock.json"
        try:
            content = json.loads(path.read_text())
        except (OSError, ValueError):
            content = {
                "version_1": {
                    "tracker": {"boot_id": None, "next_id": [0] * 8, "current": None, "hub_samples": {"samples": []}},
                    "advance_ms": 0,
                }
            }
        if content["version_1"]["advance_ms"] != seconds * 1000:
            content["version_1"]["advance_ms"] = seconds * 1000
            path.parent.mkdir(mode=0o700, exist_ok=True)
            path.write_text(json.dumps(content))

    def read_log(self, node):
        return (self.directory / "logs" / f"{node.name}.log").read_text(errors="replace")


def run_scenario(scenario):
    """Runs `scenario(root, is_control)`, which returns whether the bug shows. Exits with 1 if so, and 2 on a setup error."""
    root = Path(tempfile.mkdtemp(prefix="kumo-record-"))
    try:
        has_bug = scenario(root, "--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        shutil.rmtree(root, ignore_errors=True)
    print("BUG" if has_bug else "ok")
    sys.exit(1 if has_bug else 0)
