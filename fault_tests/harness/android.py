"""Runs `kumo app` as the Android app does.

`Tablet` is the parent of `kumo app`, as docs/formats/app.md specifies. `Launcher` runs the app's own launcher class on a
JVM, through android/test/org/kumo/app/Harness.java, which needs `javac`.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import threading
import time
import uuid
from pathlib import Path

from fault_tests.harness.api import ApiClient
from fault_tests.harness.node import Node, allocate_port
from fault_tests.harness.options import BINARY
from fault_tests.harness.proxy import Proxy
from fault_tests.harness.scenario import CLEANUP, run_scenario
from fault_tests.harness.waiting import poll_until, wait_until


class AppClient(ApiClient):
    read_timeout = 20

    def __init__(self, cluster, name):
        self.cluster, self.name, self.process = cluster, name, None
        self.peer_port, self.api_port = allocate_port(), allocate_port()
        self.log_path = cluster.root / f"{name}.log"
        CLEANUP.callback(self.stop_process)

    def list_network_arguments(self):
        return ["--no-discovery", f"--listen=127.0.0.1:{self.peer_port}", f"--api=127.0.0.1:{self.api_port}"]

    def stop_process(self, signal_number=signal.SIGKILL):
        process, self.process = self.process, None
        if process and process.poll() is None:
            process.send_signal(signal_number)
            process.send_signal(signal.SIGCONT)
            process.wait()


class Tablet(AppClient):
    """Runs `kumo app` with the directories, environment and input of NodeLauncher.java."""

    def __init__(self, cluster, name, root=None):
        super().__init__(cluster, name)
        self.root = root or cluster.root / name
        self.seed, self.token, self.events = os.urandom(32).hex(), os.urandom(32).hex(), []
        self.directory = self.root / "member" / "node"
        self.command_prefix, self.online_settings = [], None

    def spawn_process(self, directory_name, *arguments, lines=()):
        directory = self.root / directory_name
        command = [
            *self.command_prefix,
            BINARY,
            "app",
            *self.list_network_arguments(),
            f"--data-dir={directory / 'node'}",
            f"--runtime-dir={self.root / 'runtime'}",
            *arguments,
        ]
        environment = {"PATH": os.environ["PATH"], "XDG_STATE_HOME": str(directory / "state"), "TMPDIR": str(directory)}
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True, env=environment
            )
        self.events = []
        self.reader = threading.Thread(target=self.read_events, args=(self.process, self.events), daemon=True)
        self.reader.start()
        for line in lines:
            print(line, file=self.process.stdin, flush=True)

    @staticmethod
    def read_events(process, events):
        for line in process.stdout:
            events.append((*line.rstrip("\n").split(" ", 1), time.monotonic()))

    def list_events(self, name):
        return [text or name for event_name, text, _ in list(self.events) if event_name == name]

    def start_join(self, token, site="camp"):
        (self.root / "joining").mkdir(parents=True, exist_ok=True)
        self.spawn_process("joining", "--join", f"--site={site}", lines=[f"{self.seed} {self.token}", token])

    def wait_for_exit(self, timeout=90):
        """Returns the exit code, and keeps standard input open until then."""
        wait_until(lambda: self.process.poll() is not None, f"the exit of {self}", timeout)
        self.reader.join()
        return self.process.returncode

    def complete_join(self):
        if self.wait_for_exit():
            raise RuntimeError(f"the join of {self} failed: {self.list_events('failed')}")
        (self.root / "joining").rename(self.root / "member")
        self.public_key = json.loads((self.directory / "identity.json").read_text())["public_key"]

    def join_database(self, hub, site="camp", **terms):
        self.start_join(create_app_invitation(hub, self.name, **terms)["token"], site)
        self.complete_join()

    def start_process(self, *arguments, is_online=True, wait=True):
        """Without `is_online`, the setting `configured_peers_only` and an empty peer list keep the node from dialing."""
        self.stop_process()
        path = self.directory / "kumo.toml"
        if is_online and self.online_settings:
            path.write_text(self.online_settings)
            self.online_settings = None
        elif not is_online and not self.online_settings:
            self.online_settings = path.read_text()
            lines = [line for line in self.online_settings.splitlines() if line.startswith("site")]
            path.write_text("\n".join([*lines, "configured_peers_only = true\n"]))
        self.spawn_process("member", *arguments, lines=[f"{self.seed} {self.token}"])
        if wait:
            self.wait_until_ready(needs_quorum=is_online)

    def export_without_key(self):
        """Returns the bundle of the stopped node, or None if the export fails."""
        path = self.root / "export.kumo"
        path.unlink(missing_ok=True)
        self.spawn_process("member", f"--export={path}")
        return None if self.wait_for_exit() else path.read_bytes()

    def wait_for_erasure(self, timeout):
        return bool(poll_until(lambda: self.list_events("erased"), timeout))


class Launcher(AppClient):
    """The app's NodeLauncher class on a JVM."""

    def __init__(self, cluster, name):
        super().__init__(cluster, name)
        self.root, self.classes = cluster.root / name, cluster.root / "classes"
        self.root.mkdir()
        if not self.classes.exists():
            android = Path(__file__).resolve().parents[2] / "android"
            source_path = f"{android / 'src'}:{android / 'test'}"
            subprocess.run(
                ["javac", "-d", self.classes, "-sourcepath", source_path, android / "test/org/kumo/app/Harness.java"],
                check=True,
            )

    def start_process(self):
        command = [
            "java",
            "-cp",
            self.classes,
            "org.kumo.app.Harness",
            self.root,
            BINARY,
            "app",
            *self.list_network_arguments(),
        ]
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True
        )

    def stop_process(self, signal_number=signal.SIGKILL):
        """Ends the JVM and its node, as Android ends an app's process group."""
        process, self.process = self.process, None
        if process:
            os.killpg(process.pid, signal_number)
            process.wait()

    def call_launcher(self, *words):
        print(*words, sep="\t", file=self.process.stdin, flush=True)
        return self.process.stdout.readline().strip()

    @property
    def token(self):
        access = self.call_launcher("api").split()
        if not access:
            raise ConnectionError(f"the node of {self} does not listen")
        return access[1]

    def request_join(self, link, timeout=60):
        """Returns None once the tablet has joined, or else the failure that the join screen shows."""
        self.call_launcher("join", link)
        result = wait_until(
            lambda: (self.root / "member").exists() or self.call_launcher("notice"), "the end of the join", timeout
        )
        return None if (self.root / "member").exists() else result


class AppVolume:
    """An ext4 file system for `tablet`, whose node runs as an unprivileged user. It needs root."""

    USER_ID = 10123

    def __init__(self, tablet, size_mib=64):
        self.tablet, root = tablet, tablet.cluster.root
        self.boot_id_path, image_path = root / f"{tablet}-boot-id", root / f"{tablet}.img"
        with open(image_path, "wb") as image:
            image.truncate(size_mib << 20)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", image_path], check=True)
        tablet.root.mkdir()
        subprocess.run(["mount", "-o", "loop", image_path, tablet.root], check=True)
        CLEANUP.callback(subprocess.run, ["umount", "--lazy", tablet.root])
        root.chmod(0o755)
        shutil.copy(shutil.which(BINARY), root / "kumo")
        for path in [tablet.root, tablet.root / "joining"]:
            path.mkdir(exist_ok=True)
            os.chown(path, self.USER_ID, self.USER_ID)
        script = f'mount --bind "$0" /proc/sys/kernel/random/boot_id; shift; exec setpriv --reuid={self.USER_ID} --regid={self.USER_ID} --clear-groups {root / "kumo"} "$@"'
        tablet.command_prefix = ["unshare", "-m", "sh", "-ec", script, str(self.boot_id_path)]
        self.reboot_tablet()

    def reboot_tablet(self):
        self.tablet.stop_process()
        self.boot_id_path.write_text(f"{uuid.uuid4()}\n")

    def fill_disk(self):
        """Takes every free block, including the reserve that only system processes may use."""
        with open(self.tablet.root / "filler", "ab", buffering=0) as filler:
            for size in [1 << 20, 4096, 4096]:
                with contextlib.suppress(OSError):
                    while filler.write(bytes(size)):
                        pass
                os.fsync(filler.fileno())


def create_app_invitation(hub, name, **terms):
    terms = {"name": name, "roles": ["writer"], "lifetime_seconds": 600, "device_site": "camp", **terms}
    return hub.call_api("POST", "/v1/invitations", terms)


def throttle_tablet(tablet, hub, bytes_per_second):
    """Returns a proxy to `hub` that is the only link of the stopped `tablet`."""
    proxy = Proxy(hub.peer_port, bytes_per_second, has_small_buffers=True)
    peers = f'peers = ["{hub.name}={proxy.address}"]'
    tablet.online_settings = f'site = "camp"\nquic = false\nconfigured_peers_only = true\n{peers}\n'
    return proxy


class AppCluster:
    """The hubs of the tablets, with default settings."""

    def __init__(self, root):
        self.root = root

    def start_hubs(self, count=1):
        hubs = [Node(self.root, "hub-0").initialize(configured_peers_only=False).start_process().wait_until_ready()]
        for index in range(1, count):
            hubs.append(self.start_member(hubs[0], f"hub-{index}"))
            hubs[0].set_roles(hubs[-1], "writer", "confirmer")
        return hubs

    def start_member(self, founder, name, site=None):
        node = Node(self.root, name, site).initialize(founder, f"--peer={founder.address}", configured_peers_only=False)
        founder.set_roles(node, "writer")
        return node.start_process().wait_until_ready()


def run_app_scenario(scenario):
    """Runs `scenario(cluster)` on an AppCluster without nodes."""
    run_scenario(lambda root: scenario(AppCluster(root)))
