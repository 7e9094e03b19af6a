"""Starts a `kumo cluster` of real processes, and calls the HTTP API of its nodes."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path
from urllib.parse import urlparse

sys.dont_write_bytecode = True


def wait_until(predicate, description, timeout=60):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, http.client.HTTPException):
            if result := predicate():
                return result
        time.sleep(0.1)
    raise TimeoutError(f"timeout of {timeout} s expired while waiting for: {description}")


class Node:
    def __init__(self, description):
        self.name, self.token, self.directory = description["name"], description["token"], Path(description["data_dir"])
        self.url = urlparse(description["api_url"])

    def send_request(self, method, path, body=None, headers=None):
        """Returns (status, parsed body)."""
        with contextlib.closing(http.client.HTTPConnection(self.url.hostname, self.url.port, timeout=70)) as connection:
            payload = body if body is None or isinstance(body, str) else json.dumps(body)
            connection.request(method, path, payload, {"Authorization": f"Bearer {self.token}", **(headers or {})})
            response = connection.getresponse()
            return response.status, json.loads(response.read())

    def get_json(self, path):
        return self.send_request("GET", path)[1]

    def try_operation(self, operation, query="", key=None):
        return self.send_request("POST", "/v1/operations" + query, operation, key and {"Idempotency-Key": key})

    def write_operation(self, operation, query="", key=None):
        status, receipt = self.try_operation(operation, query, key)
        if status != 200 or ("wait=confirmed" in query and receipt["status"] != "confirmed"):
            raise RuntimeError(f"the write of {operation} on {self.name} got status {status}: {receipt}")
        return receipt

    def get_stock_row(self, site, item):
        """Returns the row, with the quantity 0 if it is not listed."""
        return next(iter(self.get_json(f"/v1/stock?site={site}&item={item}")["items"]), {"quantity": 0})

    def advance_periods(self, period_count):
        """Writes unrelated entries until `period_count` more periods have started."""
        periods = self.get_json("/v1/periods")
        body = "\n".join(
            json.dumps({"type": "kv.put", "key": "filler", "value": index})
            for index in range(periods["period_entries"] // 2)
        )
        while self.get_json("/v1/periods")["period"] < periods["period"] + period_count:
            self.send_request("POST", "/v1/operations?wait=confirmed", body, {"Content-Type": "application/x-ndjson"})


class Cluster:
    """One `kumo cluster up` process with one camp. It listens on a free loopback subnet."""

    def __init__(self, root, device_count, *options, hub_count=1):
        self.binary, self.root, self.directory = os.environ["KUMO_BINARY"], root, root / "cluster"
        for name in ("run", "state"):
            (root / name).mkdir(mode=0o700)
        self.environment = {
            "PATH": os.environ["PATH"],
            "XDG_RUNTIME_DIR": str(root / "run"),
            "XDG_STATE_HOME": str(root / "state"),
        }
        self.arguments = ["--confirmers", str(hub_count), "--camps", "1", "--devices", str(device_count), *options]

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
            self.nodes = [
                Node(description) for description in json.loads((self.directory / "cluster.json").read_text())["nodes"]
            ]
        except BaseException:
            self.__exit__()
            raise
        self.hub, self.devices = self.nodes[0], [node for node in self.nodes if not node.name.startswith("hub")]
        return self

    def __exit__(self, *_):
        self.process.send_signal(signal.SIGTERM)
        try:
            self.process.wait(20)
        except subprocess.TimeoutExpired:
            self.process.kill()
            self.process.wait()

    def run_command(self, command, *arguments):
        """Runs `kumo cluster COMMAND`. An argument is a string or a node."""
        texts = [argument if isinstance(argument, str) else argument.name for argument in arguments]
        subprocess.run(
            [self.binary, "cluster", command, "--directory", self.directory, *texts],
            check=True,
            capture_output=True,
            env=self.environment,
        )

    def wait_for_convergence(self):
        def has_converged():
            digests = [node.get_json("/v1/digest") for node in self.nodes]
            return (
                all(digest == digests[0] for digest in digests)
                and "length" in digests[0]
                and digests[0]["length"] == digests[0]["confirmed_length"]
            )

        wait_until(has_converged, "equal confirmed digests", 90)


def run_scenario(scenario):
    """Runs `scenario(root, is_control)`, which returns whether the bug shows. Exits with 1 if so, and 2 on a setup error."""
    root = Path(tempfile.mkdtemp(prefix="kumo-history-"))
    try:
        has_bug = scenario(root, "--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        shutil.rmtree(root, ignore_errors=True)
    print("BUG" if has_bug else "ok")
    sys.exit(1 if has_bug else 0)
