"""Runs `kumo cluster` with one hub and three devices on loopback, and maps a check to an exit code."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request
from contextlib import contextmanager
from pathlib import Path

HUB = "hub-00"
DEVICES = ("device-0000", "device-0001", "device-0002")
TIMEOUT_SECONDS = 60


class SetupError(Exception):
    """A precondition of the check does not hold."""


def wait_until(probe, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := probe()):
        if time.monotonic() > deadline:
            raise SetupError(f"timeout after {TIMEOUT_SECONDS} s waiting for {description}")
        time.sleep(0.05)
    return result


class Cluster:
    def __init__(self, directory, environment):
        self.directory, self.environment, self.nodes = directory, environment, {}
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def build_command(self, subcommand, *arguments):
        return [os.environ["KUMO_BINARY"], "cluster", subcommand, "--directory", str(self.directory), *arguments]

    def load_nodes(self):
        try:
            self.nodes = {
                node["name"]: node for node in json.loads((self.directory / "cluster.json").read_text())["nodes"]
            }
        except (FileNotFoundError, ValueError):
            return False
        return True

    def isolate_nodes(self, *names):
        """Disconnect each of names from every other node, and connect the remaining nodes."""
        command = self.build_command("partition", *names) if names else self.build_command("heal")
        subprocess.run(command, env=self.environment, check=True, capture_output=True, timeout=TIMEOUT_SECONDS)

    def send_request(self, name, method, path, body=None):
        """Return (status, parsed body). Retry while the status is 503."""
        node = self.nodes[name]
        request = urllib.request.Request(
            node["api_url"] + path,
            None if body is None else json.dumps(body).encode(),
            method=method,
            headers={"Authorization": f"Bearer {node['token']}", "Content-Type": "application/json"},
        )

        def try_request():
            try:
                with self.opener.open(request, timeout=TIMEOUT_SECONDS) as response:
                    return response.status, json.loads(response.read() or "null")
            except urllib.error.HTTPError as error:
                return None if error.code == 503 else (error.code, json.load(error))

        return wait_until(try_request, f"{name} to answer {method} {path}")

    def write_operation(self, name, operation):
        status, receipt = self.send_request(name, "POST", "/v1/operations", operation)
        if status != 200 or receipt["outcome"] != "applied":
            raise SetupError(f"{name} answered {operation} with status {status}: {receipt}")
        return receipt["id"]

    def wait_until_confirmed(self, entry_id, names=(HUB,)):
        """Return the receipt of entry_id once each of names shows it as confirmed."""

        def find_receipt(name):
            status, receipt = self.send_request(name, "GET", f"/v1/operations/{entry_id}")
            return receipt if status == 200 and receipt["status"] == "confirmed" else None

        return next(wait_until(lambda: find_receipt(name), f"confirmation of {entry_id} on {name}") for name in names)

    def write_confirmed(self, name, operation):
        """Write operation, and wait until every node shows it as confirmed."""
        return self.wait_until_confirmed(self.write_operation(name, operation), (HUB, *DEVICES))

    def list_items(self, path):
        return self.send_request(HUB, "GET", path)[1]["items"]


@contextmanager
def start_cluster():
    with tempfile.TemporaryDirectory(prefix="kumo-week-") as directory:
        environment = os.environ | {"XDG_RUNTIME_DIR": directory, "XDG_STATE_HOME": directory}
        cluster = Cluster(Path(directory) / "cluster", environment)
        launcher = subprocess.Popen(
            cluster.build_command("up", "--confirmers", "1", "--camps", "3", "--devices", "3", "--links", "lan"),
            env=environment,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            wait_until(cluster.load_nodes, "cluster.json")
            yield cluster
        finally:
            launcher.terminate()
            try:
                launcher.wait(20)
            except subprocess.TimeoutExpired:
                launcher.kill()
                launcher.wait()


def run_check(check, description):
    """check(cluster, is_control) returns a list of violations. Exit with 1 if it has any, and with 2 on an error."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    is_control = parser.parse_args().control
    try:
        with start_cluster() as cluster:
            violations = check(cluster, is_control)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("\n".join(violations) or "ok")
    sys.exit(1 if violations else 0)
