"""Runs unchanged `kumo serve` processes through `kumo cluster` on loopback, and maps a check to an exit code."""

import argparse
import contextlib
import http.client
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse
from pathlib import Path


class SetupError(Exception):
    """A precondition of the check does not hold."""


def poll_until(probe, timeout_seconds, interval_seconds=0.2):
    """Returns the first truthy result of `probe`, or None after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        with contextlib.suppress(OSError, http.client.HTTPException):
            if result := probe():
                return result
        if time.monotonic() > deadline:
            return None
        time.sleep(interval_seconds)


def wait_until(probe, description, timeout_seconds=90):
    if result := poll_until(probe, timeout_seconds):
        return result
    raise SetupError(f"timeout after {timeout_seconds} s waiting for {description}")


class Cluster:
    def __init__(self, directory, environment):
        self.directory, self.environment, self.nodes = directory, environment, {}

    def build_command(self, subcommand, *arguments):
        return [os.environ["KUMO_BINARY"], "cluster", subcommand, "--directory", str(self.directory), *arguments]

    def run_command(self, subcommand, *arguments):
        result = subprocess.run(
            self.build_command(subcommand, *arguments),
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=120,
        )
        if result.returncode:
            raise SetupError(f"kumo cluster {subcommand} exited with {result.returncode}: {result.stderr}")
        self.load_nodes()

    def load_nodes(self):
        try:
            self.nodes = {
                node["name"]: node for node in json.loads((self.directory / "cluster.json").read_text())["nodes"]
            }
        except (FileNotFoundError, ValueError):
            return False
        return True

    def send_request(self, name, method, path, body=None, headers=None, timeout_seconds=60):
        """Returns the status code and the parsed body."""
        node = self.nodes[name]
        address = urllib.parse.urlsplit(node["api_url"])
        payload = body if body is None or isinstance(body, bytes) else json.dumps(body, ensure_ascii=False).encode()
        with contextlib.closing(
            http.client.HTTPConnection(address.hostname, address.port, timeout=timeout_seconds)
        ) as connection:
            connection.request(
                method,
                path,
                payload,
                {"Authorization": f"Bearer {node['token']}", "Content-Type": "application/json", **(headers or {})},
            )
            response = connection.getresponse()
            content = response.read()
            return response.status, json.loads(content) if "application/json" in response.getheader(
                "content-type", ""
            ) else content

    def get_json(self, name, path, timeout_seconds=30):
        return self.send_request(name, "GET", path, timeout_seconds=timeout_seconds)[1]

    def get_status(self, name):
        return self.get_json(name, "/v1/status", 10)

    def write_operation(self, name, operation, query=""):
        status_code, receipt = self.send_request(name, "POST", f"/v1/operations{query}", operation)
        if status_code != 200:
            raise SetupError(f"{name} answered a write with status {status_code}: {str(receipt)[:400]}")
        return receipt

    def write_operations(self, name, operations, query=""):
        body = "\n".join(json.dumps(operation, ensure_ascii=False) for operation in operations).encode()
        status_code, receipts = self.send_request(
            name, "POST", f"/v1/operations{query}", body, {"Content-Type": "application/x-ndjson"}, 180
        )
        if status_code != 200:
            raise SetupError(
                f"{name} answered {len(operations)} writes with status {status_code}: {str(receipts)[:400]}"
            )
        return receipts

    def is_confirmed(self, name, entry_id):
        return self.get_json(name, f"/v1/operations/{entry_id}").get("status") == "confirmed"

    def is_running(self, name):
        try:
            return Path(f"/proc/{self.nodes[name]['pid']}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
        except OSError:
            return False

    def get_memory_mib(self, name, field="VmHWM"):
        with contextlib.suppress(OSError):
            for line in Path(f"/proc/{self.nodes[name]['pid']}/status").read_text().splitlines():
                if line.startswith(field):
                    return int(line.split()[1]) // 1024
        return None

    def read_log(self, name):
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")

    def describe_status(self, name):
        try:
            status = self.get_status(name)
        except (OSError, http.client.HTTPException) as error:
            return f"{name}: {error!r}"
        fields = ["state", "quorum", "confirmed_length", "length", "problems"]
        return f"{name}: " + json.dumps({field: status.get(field) for field in fields})


@contextlib.contextmanager
def start_cluster(*arguments, environment=None):
    with tempfile.TemporaryDirectory(prefix="kumo-stress-") as directory:
        environment = os.environ | {"XDG_RUNTIME_DIR": directory, "XDG_STATE_HOME": directory} | (environment or {})
        cluster = Cluster(Path(directory) / "cluster", environment)
        with open(Path(directory) / "launcher.log", "w") as log:
            launcher = subprocess.Popen(
                cluster.build_command("up", *arguments), env=environment, stdout=log, stderr=log
            )
        try:
            wait_until(cluster.load_nodes, "cluster.json", 150)
            yield cluster
        finally:
            launcher.terminate()
            try:
                launcher.wait(20)
            except subprocess.TimeoutExpired:
                launcher.kill()
                launcher.wait()


def run_check(check, description):
    """`check(is_control)` returns a list of violations. Exits with 1 if it has any, and with 2 on an error."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    is_control = parser.parse_args().control
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        violations = check(is_control)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("\n".join(f"VIOLATION: {violation}" for violation in violations) or "no violation")
    sys.exit(1 if violations else 0)
