"""The nodes of `kumo cluster`, which emulates their links. They listen on a free loopback subnet, with discovery off."""

import contextlib
import json
import os
import shutil
import subprocess
from pathlib import Path
from urllib.parse import urlparse

from fault_tests.harness.api import ApiClient, wait_for_convergence
from fault_tests.harness.options import BINARY
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import RequestError, wait_until

# The nodes of `run_camps_scenario`.
HUB, DEVICES = "hub-00", ("device-0000", "device-0001", "device-0002")


def read_descriptions(cluster_directory):
    return json.loads((cluster_directory / "cluster.json").read_text())["nodes"]


class ClusterNode(ApiClient):
    request_timeout = read_timeout = 70
    status_timeout = 5

    def __init__(self, cluster_directory, description):
        self.cluster_directory, self.directory = cluster_directory, Path(description["data_dir"])
        url = urlparse(description["api_url"])
        self.name, self.site, self.token = description["name"], description["site"], description["token"]
        self.host, self.api_port, self.is_hub = url.hostname, url.port, self.name.startswith("hub")

    @property
    def public_key(self):
        """Another process may have replaced the identity."""
        return json.loads((self.directory / "identity.json").read_text())["public_key"]

    def get_process_id(self):
        return next(node["pid"] for node in read_descriptions(self.cluster_directory) if node["name"] == self.name)

    def is_running(self):
        try:
            stat = Path(f"/proc/{self.get_process_id()}/stat").read_text()
        except OSError:
            return False
        return stat.rpartition(")")[2].split()[0] != "Z"

    def get_memory_mib(self, field="VmHWM"):
        with contextlib.suppress(OSError):
            for line in Path(f"/proc/{self.get_process_id()}/status").read_text().splitlines():
                if line.startswith(field):
                    return int(line.split()[1]) // 1024
        return None

    def read_log(self):
        return (self.cluster_directory / "logs" / f"{self.name}.log").read_text(errors="replace")


class Cluster:
    """A context manager for one `kumo cluster up` process. `cluster[name]` is a node.

    With `uses_tmpfs`, each node has its own file system. That needs a private mount namespace.
    """

    def __init__(self, root, hub_count, camp_count, device_count, *options, uses_tmpfs=False, environment=None):
        self.binary, self.root, self.directory = BINARY, Path(root), Path(root) / "cluster"
        names = [f"hub-{index:02}" for index in range(hub_count)]
        names += [f"device-{index:04}" for index in range(device_count)]
        for path in [self.directory / "nodes" / name for name in names if uses_tmpfs]:
            path.mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g,mode=700", "tmpfs", path], check=True)
        for name in ("run", "state"):
            (self.root / name).mkdir(mode=0o700, parents=True, exist_ok=True)
        self.environment = {
            "PATH": os.environ["PATH"],
            "XDG_RUNTIME_DIR": str(self.root / "run"),
            "XDG_STATE_HOME": str(self.root / "state"),
            "KUMO_LOG_LEVEL": os.environ.get("KUMO_LOG_LEVEL", "info"),
            **(environment or {}),
        }
        self.arguments = ["--confirmers", hub_count, "--camps", camp_count, "--devices", device_count, *options]

    def __enter__(self):
        with open(self.root / "launcher.log", "a") as log:
            command = self.build_command("up", *self.arguments)
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment)
        try:
            path = self.directory / "cluster.json"
            wait_until(lambda: path.exists() or self.process.poll() is not None, path.name, 120)
            self.nodes = [ClusterNode(self.directory, description) for description in read_descriptions(self.directory)]
        except BaseException:
            self.__exit__()
            raise
        self.hub, self.hubs = self.nodes[0], [node for node in self.nodes if node.is_hub]
        self.devices = [node for node in self.nodes if not node.is_hub]
        return self

    def __exit__(self, *_):
        self.process.terminate()
        try:
            self.process.wait(20)
        except subprocess.TimeoutExpired:
            self.process.kill()
            self.process.wait()

    def __getitem__(self, name):
        return next(node for node in self.nodes if node.name == name)

    def build_command(self, command, *arguments):
        """An argument is a string, a node, or a list of nodes (one side of a partition)."""
        texts = [",".join(map(str, value)) if isinstance(value, list | tuple) else str(value) for value in arguments]
        return [self.binary, "cluster", command, "--directory", str(self.directory), *texts]

    def run_command(self, *arguments, check=True):
        command = self.build_command(*arguments)
        result = subprocess.run(command, capture_output=True, text=True, env=self.environment, timeout=120)
        if check and result.returncode:
            raise RuntimeError(f"{command[1:]} exited with {result.returncode}: {result.stderr}")
        return result

    def isolate_nodes(self, *nodes):
        """Disconnects each of `nodes` from every other node, and connects the remaining nodes."""
        self.run_command(*(["partition", *nodes] if nodes else ["heal"]))

    def wait_for_convergence(self):
        wait_for_convergence(self.nodes)

    def wait_until_confirmed(self, entry_id, names=(HUB,)):
        """Returns the receipt of `entry_id` once each of the nodes `names` shows it as confirmed."""
        receipts = [self[name].wait_until_confirmed(entry_id) for name in names]
        return receipts[0]

    def write_everywhere(self, name, operation):
        """Writes `operation` on the node `name`, and waits until every node has confirmed it. Returns the receipt."""
        return self.wait_until_confirmed(self[name].write_applied(operation)["id"], [node.name for node in self.nodes])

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


def list_items_or_error(node, path, limit=10000):
    """Returns the items of all pages, or the error object of the first page that fails."""
    try:
        return node.list_items(path, limit=limit)
    except RequestError as error:
        return error.body["error"]


def run_camps_scenario(scenario):
    """Runs `scenario(cluster)` on one hub, and three camps of one device each."""

    def start_scenario(root):
        with Cluster(root, 1, 3, 3, "--links", "lan") as cluster:
            for node in cluster.nodes:
                node.wait_until_ready(needs_quorum=False)
            return scenario(cluster)

    run_scenario(start_scenario)
