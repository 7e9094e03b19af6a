"""One `kumo serve` process on loopback, with its directories and commands."""

import json
import os
import shutil
import signal
import socket
import subprocess

from fault_tests.harness.api import ApiClient
from fault_tests.harness.options import BINARY
from fault_tests.harness.proxy import Proxy
from fault_tests.harness.scenario import CLEANUP, kill_at_exit
from fault_tests.harness.waiting import wait_until

COMMAND_TIMEOUT_SECONDS = 120


def allocate_port(host="127.0.0.1"):
    """Returns a free port. A socket stays bound to it without listening, so no other process is assigned the port."""
    reservation = CLEANUP.enter_context(socket.socket())
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind((host, 0))
    return reservation.getsockname()[1]


class Node(ApiClient):
    """Its directory is `directory_name` or `name`, on `volume` or in `root`. `environment` has further variables."""

    default_binary = BINARY
    uses_discovery = False

    def __init__(self, root, name, site=None, *, binary=None, directory_name=None, volume=None, uses_quic=True):
        self.root, self.name, self.site, self.volume = root, name, site or name, volume
        self.binary, self.label = binary or self.default_binary, directory_name or name
        self.directory, self.log_path = (volume.path if volume else root) / self.label, root / f"{self.label}.log"
        self.runtime_directory, self.state_directory = root / f"{self.label}-run", root / f"{self.label}-state"
        self.peer_port, self.api_port = allocate_port(self.host), allocate_port(self.host)
        self.address = f"{self.host}:{self.peer_port}"
        self.environment = {} if uses_quic else {"KUMO_NO_QUIC": "true"}
        self.process, self.peers, self.proxies = None, [], []
        # A Fleet sets it to the proxy through which a device reaches its hub.
        self.proxy = None
        CLEANUP.callback(lambda: self.stop_process(signal.SIGKILL))

    def __repr__(self):
        return self.label

    @property
    def data_directory(self):
        return self.directory / "data"

    # Commands

    def build_command(self, *arguments):
        return [self.binary, *map(str, arguments)]

    def build_environment(self):
        return {
            "PATH": os.environ["PATH"],
            "NO_COLOR": "1",
            "TZ": "UTC",
            "KUMO_DATA_DIR": str(self.directory),
            "XDG_RUNTIME_DIR": str(self.runtime_directory),
            "XDG_STATE_HOME": str(self.state_directory),
            **self.environment,
        }

    def run_command(self, *arguments, check=True, timeout=COMMAND_TIMEOUT_SECONDS, **options):
        """Returns the CompletedProcess. `options` are those of `subprocess.run`."""
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "env": self.build_environment(), **options}
        result = subprocess.run(self.build_command(*arguments), encoding="utf-8", timeout=timeout, **options)
        if check and result.returncode:
            output = result.stderr or result.stdout
            raise RuntimeError(f"{self}: kumo {arguments} exited with {result.returncode}: {output}")
        return result

    def capture_command(self, *arguments, **options):
        """Returns (exit code, standard output merged with standard error)."""
        result = self.run_command(*arguments, stderr=subprocess.STDOUT, **options)
        return result.returncode, result.stdout.strip()

    def spawn_command(self, *arguments):
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "env": self.build_environment()}
        return kill_at_exit(subprocess.Popen(self.build_command(*arguments), encoding="utf-8", **options))

    def add_member(self, node, *roles, arguments=()):
        role_flags = [f"--role={role}" for role in roles]
        self.run_command("member", "add", node.public_key, "--name", node.name, *role_flags, *arguments)

    def trust_disk(self, accept_data_loss=True, check=False):
        """Runs `kumo confirmer trust-disk`. Releases before 0.3.0 lack the flag, and always accept the loss."""
        arguments, flag = ("confirmer", "trust-disk"), "--accept-data-loss"
        has_flag = accept_data_loss and flag in self.run_command(*arguments, "--help").stdout
        return self.capture_command(*arguments, *[flag] * has_flag, check=check)

    # Settings

    def list_network_flags(self, listen_address=None):
        addresses = ["--listen", listen_address or self.address, "--api", f"{self.host}:{self.api_port}"]
        return ["--site", self.site, *addresses, "--no-discovery"]

    def initialize(self, founder=None, *arguments, configured_peers_only=True):
        """Creates an identity in the database of `founder`, or else a new database."""
        identity_arguments = ["--database", founder.database_id] if founder else ["--name", self.name]
        self.run_command("init", *identity_arguments, *self.list_network_flags(), *arguments)
        if configured_peers_only:
            self.use_configured_peers_only()
        return self.read_identity()

    def read_identity(self):
        identity = json.loads((self.directory / "identity.json").read_text())
        self.database_id, self.public_key = identity["database_id"], identity["public_key"]
        self.token = (self.directory / "api-token").read_text().strip()
        return self

    def add_setting(self, line):
        """Durably replaces the line of `kumo.toml` that has the key of `line`."""
        path, key = self.directory / "kumo.toml", line.split()[0]
        other_lines = [other for other in path.read_text().splitlines() if not other.startswith(f"{key} ")]
        with open(path, "w") as settings:
            print(line, *other_lines, sep="\n", file=settings, flush=True)
            os.fsync(settings.fileno())
        return self

    def use_configured_peers_only(self):
        """Keeps the node from dialing an address that it has learned, which would bypass a proxy."""
        return self.add_setting("configured_peers_only = true")

    # Links

    def add_proxy(self, peer, **options):
        """Returns a new proxy to the node `peer`, which `set_connected` controls."""
        self.proxies.append(Proxy(peer.peer_port, site=peer.site, **options))
        return self.proxies[-1]

    def add_peers(self, *peers):
        """Makes the node dial each of `peers` through its own proxy, from the next start."""
        self.peers = [*self.peers, *map(self.add_proxy, peers)]
        return self

    def set_connected(self, is_connected):
        for proxy in self.proxies:
            proxy.set_open(is_connected)

    def list_peer_flags(self, peers):
        """`peers` are nodes or proxies. They default to those of the previous start."""
        self.peers = self.peers if peers is None else [peer for peer in peers if peer is not self]
        return [f"--peer={peer.site}={peer.address}" for peer in self.peers]

    # The process

    def build_serve_command(self, *arguments):
        return self.build_command("serve", *arguments)

    def spawn_process(self, *arguments, peers=None, prefix=(), **options):
        """Starts `kumo serve` under the command `prefix`. `options` are those of `subprocess.Popen`."""
        flags = [] if self.uses_discovery or "--no-discovery" in arguments else ["--no-discovery"]
        command = [*prefix, *self.build_serve_command(*flags, *self.list_peer_flags(peers), *arguments)]
        with open(self.log_path, "a") as log:
            options = {"stdout": log, "stderr": log, "env": self.build_environment(), **options}
            self.process = subprocess.Popen(command, **options)
        return self

    def start_process(self, *arguments, **options):
        """Like `spawn_process`, and waits for the API."""
        self.spawn_process(*arguments, **options)
        wait_until(lambda: not self.is_running() or self.get_status(), f"the API of {self}")
        if not self.is_running():
            raise RuntimeError(f"{self} exited with {self.process.returncode}: {self.read_log_end()}")
        return self

    def start_offline(self):
        """Starts the node with no peer, on a port that no other node knows."""
        return self.start_process("--listen", "127.0.0.1:0", peers=[])

    def is_running(self):
        return bool(self.process) and self.process.poll() is None

    def stop_process(self, signal_number=signal.SIGTERM):
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.send_signal(signal.SIGCONT)
            self.process.wait(60)
        return self

    def read_log_end(self, line_count=5):
        return "\n".join(self.log_path.read_text(errors="replace").splitlines()[-line_count:])

    # Faults and upgrades

    def reboot_machine(self, signal_number=signal.SIGTERM):
        """Stops the process and deletes its runtime directory, as a reboot does. It changes no file of the node."""
        shutil.rmtree(self.stop_process(signal_number).runtime_directory, ignore_errors=True)
        return self

    def upgrade_binary(self, binary=None):
        """Stops the node, and selects `binary` for its next start and for its commands."""
        self.stop_process().binary = binary or BINARY
        return self

    def wipe_data(self):
        shutil.rmtree(self.stop_process().data_directory)
        return self

    def create_backup(self):
        shutil.copytree(self.directory, f"{self.directory}-backup")

    def restore_backup(self, backup_directory=None):
        """Follows the restore of "A whole node" in docs/operations.md, for the stopped node."""
        shutil.rmtree(self.directory)
        shutil.copytree(backup_directory or f"{self.directory}-backup", self.directory)
