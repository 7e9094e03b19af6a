"""Starts kumo nodes on loopback for the disk reproduction scripts. Exit code 2 means a setup error."""

import base64
import contextlib
import ctypes
import fcntl
import http.client
import json
import os
import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

BINARY = os.environ.get("KUMO_BINARY", "kumo")
IS_CONTROL = "--control" in sys.argv
NODES, VOLUMES = [], []
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
CLONE_NEWNS = 0x20000
INODE_ACCESS_TIME_OFFSET = 8
ALLOCATED_PORTS = set()
# Each run has its own loopback address, so that concurrent runs never select the same socket address.
HOST = "127." + ".".join(str(random.SystemRandom().randrange(1, 255)) for _ in range(3))


def allocate_port():
    """Returns a free port below the ephemeral range, so that no outgoing connection takes it during a restart."""
    for port in random.SystemRandom().sample(range(21000, 23000), 2000):
        with socket.socket() as listener, contextlib.suppress(OSError):
            listener.bind((HOST, port))
            if port not in ALLOCATED_PORTS:
                ALLOCATED_PORTS.add(port)
                return port
    raise RuntimeError("no free port in the range 21000 to 22999")


def poll_until(predicate, timeout):
    """Returns the first true result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, http.client.HTTPException):
            if result := predicate():
                return result
        time.sleep(0.05)
    return None


def wait_until(predicate, description, timeout=60):
    if result := poll_until(predicate, timeout):
        return result
    raise TimeoutError(f"timeout of {timeout} s expired while waiting for: {description}")


def generate_text(byte_count):
    return base64.b64encode(os.urandom(byte_count * 3 // 4)).decode()


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


class Volume:
    """A private file system of `megabytes` at `path`: tmpfs, or ext4 on a loop device. Needs root."""

    def __init__(self, path, megabytes, kind="tmpfs"):
        self.path, self.kind, self.megabytes = path, kind, megabytes
        self.image_path = path.with_suffix(".img")
        path.mkdir()
        if kind == "ext4":
            with open(self.image_path, "wb") as image:
                image.truncate(megabytes << 20)
            subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-b", "4096", self.image_path], check=True)
        VOLUMES.append(self)
        self.mount_volume()

    def mount_volume(self):
        source = (
            ["-o", "loop,discard,errors=continue", self.image_path]
            if self.kind == "ext4"
            else ["-t", "tmpfs", "-o", f"size={self.megabytes}m", "tmpfs"]
        )
        subprocess.run(["mount", *source, self.path], check=True)

    def unmount_volume(self):
        if os.path.ismount(self.path):
            wait_until(lambda: subprocess.run(["umount", self.path], capture_output=True).returncode == 0, "umount", 20)

    def get_free_bytes(self):
        return shutil.disk_usage(self.path).free

    def fill_volume(self, free_bytes=0):
        """Extends a filler file until only `free_bytes` are free."""
        with open(self.path / "filler", "ab", buffering=0) as filler:
            step_bytes = 256 << 20
            while step_bytes >= 4096:
                try:
                    if self.get_free_bytes() - step_bytes < free_bytes:
                        raise OSError
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step_bytes)
                except OSError:
                    step_bytes //= 2

    def remove_filler(self):
        (self.path / "filler").unlink(missing_ok=True)

    def make_block_unreadable(self, path, offset):
        """Makes reads of the 4 KiB block of `path` at `offset` fail with EIO, like a bad sector. No file may be open.

        It maps that block to the last block of this ext4 volume, and shortens the loop device by one block.
        """
        last_block = (self.megabytes << 8) - 1
        self.unmount_volume()
        commands = f"setb {last_block}\nbmap /{path.relative_to(self.path)} {offset // 4096} {last_block}\n"
        subprocess.run(
            ["debugfs", "-w", "-f", "-", self.image_path], input=commands, text=True, capture_output=True, check=True
        )
        subprocess.run(["e2fsck", "-fy", self.image_path], capture_output=True)
        self.mount_volume()
        device = subprocess.check_output(["findmnt", "-no", "SOURCE", self.path], text=True).strip()
        os.truncate(self.image_path, last_block * 4096)
        subprocess.run(["losetup", "--set-capacity", device], check=True)
        with open(path, "rb") as file, contextlib.suppress(OSError):
            os.pread(file.fileno(), 1, offset)
            raise RuntimeError(f"offset {offset} of {path.name} is still readable")

    def flip_inode_bit(self, path):
        """Flips one bit in the inode of `path` on this ext4 volume, so that its checksum is wrong. No file may be open."""
        inode_number = path.stat().st_ino
        self.unmount_volume()
        location = subprocess.run(
            ["debugfs", "-R", f"imap <{inode_number}>", self.image_path], text=True, capture_output=True
        ).stdout
        block, offset = re.search(r"located at block (\d+), offset (0x\w+)", location).groups()
        flip_bit(self.image_path, int(block) * 4096 + int(offset, 16) + INODE_ACCESS_TIME_OFFSET)
        self.mount_volume()
        with contextlib.suppress(OSError):
            path.stat()
            raise RuntimeError(f"the inode of {path.name} is still readable")

    def cut_power(self):
        """Stops all I/O of this ext4 volume without a journal flush. Unsynced data is lost at the next mount."""
        assert self.kind == "ext4" and os.path.ismount(self.path), f"{self.path} is not a private ext4 mount"
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            assert os.major(os.fstat(descriptor).st_dev) == 7, f"{self.path} is not on a loop device"
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)


class Proxy:
    """A TCP proxy to `target_port` that can be disconnected."""

    def __init__(self, target_port):
        self.target_port, self.is_connected, self.sockets, self.delay_seconds = target_port, True, set(), 0
        self.drops_upload = False
        self.listener = socket.create_server((HOST, 0))
        self.address = f"{HOST}:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                if not self.is_connected:
                    raise OSError
                server = socket.create_connection((HOST, self.target_port))
            except OSError:
                client.close()
                continue
            self.sockets |= {client, server}
            for pair in (client, server), (server, client):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=(*pair, pair[0] is client), daemon=True).start()

    def forward_bytes(self, source, target, is_upload):
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 18)) and self.is_connected:
                time.sleep(self.delay_seconds)
                if not (is_upload and self.drops_upload):
                    target.sendall(data)
        for connection in source, target:
            self.sockets.discard(connection)
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)

    def set_connected(self, is_connected):
        self.is_connected = is_connected
        for connection in [] if is_connected else list(self.sockets):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class Node:
    def __init__(self, root, name, volume=None, site=None):
        self.name, self.site, self.volume, self.binary = name, site or name, volume, BINARY
        self.directory = (volume.path if volume else root) / name
        self.data_directory = self.directory / "data"
        self.runtime_directory, self.state_directory = root / f"{name}-run", root / f"{name}-state"
        self.log_path = root / f"{name}.log"
        self.port, self.api_port = allocate_port(), allocate_port()
        self.address, self.process, self.proxies = f"{HOST}:{self.port}", None, []
        NODES.append(self)

    def build_environment(self):
        return {
            "PATH": os.environ["PATH"],
            "XDG_RUNTIME_DIR": str(self.runtime_directory),
            "XDG_STATE_HOME": str(self.state_directory),
            "KUMO_DATA_DIR": str(self.directory),
            "NO_COLOR": "1",
        }

    def run_command(self, *arguments, check=True):
        result = subprocess.run([self.binary, *arguments], capture_output=True, text=True, env=self.build_environment())
        if check and result.returncode:
            raise RuntimeError(f"kumo {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def initialize_directory(self, founder=None, planned_hubs=1):
        arguments = (
            ["--database", founder.database_id]
            if founder
            else ["--name", self.name, "--planned-hubs", str(planned_hubs)]
        )
        self.run_command(
            "init",
            *arguments,
            "--site",
            self.site,
            "--listen",
            self.address,
            "--api",
            f"{HOST}:{self.api_port}",
            "--no-discovery",
            "--no-quic",
        )
        with open(self.directory / "kumo.toml", "a") as settings:
            settings.write("configured_peers_only = true\n")
            settings.flush()
            os.fsync(settings.fileno())
        identity = json.loads((self.directory / "identity.json").read_text())
        self.database_id, self.public_key = identity["database_id"], identity["public_key"]
        self.token = (self.directory / "api-token").read_text().strip()
        return self

    def add_peers(self, *peers):
        """Makes this node dial each of `peers` through its own proxy from the next start."""
        self.proxies += [(peer, Proxy(peer.port)) for peer in peers]
        return self

    def set_connected(self, is_connected):
        for _, proxy in self.proxies:
            proxy.set_connected(is_connected)

    def spawn_process(self, prefix=()):
        peers = [f"--peer={peer.site}={proxy.address}" for peer, proxy in self.proxies]
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(
                [*prefix, self.binary, "serve", "--no-discovery", *peers],
                stdout=log,
                stderr=log,
                env=self.build_environment(),
            )
        return self

    def start_process(self, prefix=()):
        self.spawn_process(prefix)
        wait_until(lambda: self.process.poll() is not None or self.get_status(), f"the API of {self.name}")
        if self.process.poll() is not None:
            raise RuntimeError(f"{self.name} exited with {self.process.returncode}: {self.read_log_end()}")
        return self

    def stop_process(self, signal_number=signal.SIGTERM):
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal_number)
            self.process.wait(60)
        return self

    def reboot_machine(self, signal_number=signal.SIGTERM):
        """Stops the process and deletes its runtime directory, as a reboot does. It changes no file of the node."""
        self.stop_process(signal_number)
        shutil.rmtree(self.runtime_directory, ignore_errors=True)
        return self

    def read_log_end(self, line_count=5):
        return "\n".join(self.log_path.read_text().splitlines()[-line_count:])

    def send_request(self, method, path, body=None, headers=None, timeout=60):
        with contextlib.closing(http.client.HTTPConnection(HOST, self.api_port, timeout=timeout)) as connection:
            payload = body if body is None or isinstance(body, (str, bytes)) else json.dumps(body)
            connection.request(method, path, payload, {"Authorization": f"Bearer {self.token}", **(headers or {})})
            response = connection.getresponse()
            content, content_type = response.read(), response.getheader("content-type", "")
            return response.status, json.loads(content) if "json" in content_type else content

    def write_operations(self, operations, query="", idempotency_key=None, timeout=60):
        headers = {"Content-Type": "application/x-ndjson"}
        if idempotency_key:
            headers["Idempotency-Key"] = idempotency_key
        return self.send_request(
            "POST", f"/v1/operations?{query}", "\n".join(map(json.dumps, operations)), headers, timeout
        )

    def put_value(self, key, value=1, query=""):
        return self.send_request("POST", f"/v1/operations?{query}", {"type": "kv.put", "key": key, "value": value})

    def put_rows(self, prefix, row_count, value_bytes=8, query="wait=confirmed", batch_size=10000):
        """Writes `row_count` key-value rows, and returns the last receipt."""
        for start in range(0, row_count, batch_size):
            operations = [
                {"type": "kv.put", "key": f"{prefix}/{index:07}", "value": generate_text(value_bytes)}
                for index in range(start, min(row_count, start + batch_size))
            ]
            code, body = self.write_operations(operations, query)
            if code != 200:
                raise RuntimeError(f"a write on {self.name} returned {code}: {body}")
        return body["items"][-1]

    def list_items(self, path):
        items, cursor = [], ""
        while True:
            code, body = self.send_request("GET", f"{path}&limit=10000{cursor}")
            if code != 200:
                raise RuntimeError(f"GET {path} on {self.name} returned {code}: {body}")
            items += body["items"]
            if body["next"] is None:
                return items
            cursor = f"&after={body['next']}"

    def get_status(self):
        return self.send_request("GET", "/v1/status")[1]

    def describe_status(self):
        status = self.get_status()
        fields = [
            "state",
            "confirmer_state",
            "quorum",
            "length",
            "confirmed_length",
            "snapshot_jumps",
            "confirmation_wait",
            "problems",
            "notices",
        ]
        return f"{self.name}: " + json.dumps({field: status.get(field) for field in fields})

    def wait_until_ready(self, needs_quorum=True):
        wait_until(
            lambda: (status := self.get_status())["state"] == "ready" and (status["quorum"] or not needs_quorum),
            f"state ready on {self.name}",
        )
        return self

    def wait_for_confirmed_length(self, length):
        wait_until(
            lambda: (self.get_status()["confirmed_length"] or 0) >= length, f"confirmed_length {length} on {self.name}"
        )

    def add_member(self, node, *roles):
        self.run_command("member", "add", node.public_key, "--name", node.name, *(f"--role={role}" for role in roles))


def start_hubs(root, hub_count=1, create_volume=lambda name: None):
    hubs = [Node(root, "hub-0", create_volume("hub-0")).initialize_directory(planned_hubs=hub_count)]
    hubs[0].start_process().wait_until_ready()
    for index in range(1, hub_count):
        name = f"hub-{index}"
        hub = Node(root, name, create_volume(name)).initialize_directory(hubs[0]).add_peers(*hubs)
        hubs[0].add_member(hub, "writer")
        hub.start_process().wait_until_ready()
        hubs[0].add_member(hub, "writer", "confirmer", "admin")
        wait_until(lambda: hub.get_status()["confirmer_state"] == "current", f"confirmer_state current on {name}")
        hubs.append(hub)
    return hubs


def start_device(root, name, hubs, volume=None, site=None, other_peers=()):
    device = Node(root, name, volume, site).initialize_directory(hubs[0]).add_peers(*hubs, *other_peers)
    hubs[0].add_member(device, "writer")
    return device.start_process().wait_until_ready()


def enter_mount_namespace():
    """Makes later mounts private to this process and its children, if it has the privilege."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0:
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        # A node links its boot marker under /dev/shm.
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)


def run_scenario(scenario):
    """Runs `scenario(root)`, which returns a list of violations. Exits with 1 if the list is not empty."""
    enter_mount_namespace()
    root = Path(tempfile.mkdtemp(prefix="kumo-disks-"))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        violations = scenario(root)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        for node in NODES:
            node.stop_process(signal.SIGKILL)
        for volume in reversed(VOLUMES):
            volume.unmount_volume()
        if log_directory := os.environ.get("KUMO_LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in root.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(root, ignore_errors=True)
    for violation in violations:
        print(f"VIOLATION: {violation}")
    print(f"violation_count: {len(violations)}")
    sys.exit(1 if violations else 0)


SNAPSHOT_INTERVAL = 65536


def write_confirmed(node, *operations, idempotency_key=None):
    """Writes `operations` in one request, and returns their confirmed receipts."""
    code, body = node.write_operations(operations, "wait=confirmed", idempotency_key)
    if code != 200 or any(item["status"] != "confirmed" for item in body["items"]):
        raise RuntimeError(f"a write on {node.name} returned {code}: {str(body)[:400]}")
    return body["items"]


def write_until_snapshot(hub, interval_count, row_count, value_bytes):
    """Overwrites `row_count` rows until the last checkpoint ends at a multiple of SNAPSHOT_INTERVAL, and waits for its snapshot."""
    length = hub.get_status()["confirmed_length"]
    end = (length // SNAPSHOT_INTERVAL + interval_count) * SNAPSHOT_INTERVAL
    while length < end:
        operations = [
            {"type": "kv.put", "key": f"row/{position % row_count:06}", "value": generate_text(value_bytes)}
            for position in range(length, min(end, length + 10000))
        ]
        length = write_confirmed(hub, *operations)[-1]["position"] + 1
    wait_until(
        lambda: f"stored a snapshot confirmed_length={length} " in hub.log_path.read_text(), "the hub's snapshot"
    )
    return length


def copy_running_directory(node, target):
    """Copies the directory of a running node atomically and with its times, like a file system snapshot."""
    node.process.send_signal(signal.SIGSTOP)
    try:
        shutil.copytree(node.directory, target)
    finally:
        node.process.send_signal(signal.SIGCONT)


def synchronize_directory(source, target):
    """Does what `rsync -a --delete` does: it skips each file with an equal size and modification time."""
    if shutil.which("rsync"):
        return subprocess.run(["rsync", "-a", "--delete", f"{source}/", f"{target}/"], check=True)
    for path in sorted(target.rglob("*"), reverse=True):
        if not (source / path.relative_to(target)).exists():
            path.rmdir() if path.is_dir() else path.unlink()

    def copy_changed_file(source_path, target_path):
        describe_file = lambda path: os.path.exists(path) and (os.stat(path).st_size, os.stat(path).st_mtime_ns)
        if describe_file(source_path) != describe_file(target_path):
            os.rename(shutil.copy2(source_path, f"{target_path}.partial"), target_path)

    shutil.copytree(source, target, dirs_exist_ok=True, copy_function=copy_changed_file)


def grant_share(hub, device):
    """Protects an item at the site `north`, and returns an issue of the whole share that `device` gets."""
    write_confirmed(
        hub,
        {"type": "item.set", "item": "insulin", "protected": True},
        {"type": "stock.receive", "site": "north", "item": "insulin", "quantity": 100},
    )
    shares = wait_until(
        lambda: [row for row in device.list_items("/v1/reservations?view=confirmed") if row["holder"] == device.name],
        "a confirmed share",
    )
    return {"type": "stock.issue", "site": "north", "item": "insulin", "quantity": shares[0]["quantity"]}


def disconnect_device(device):
    device.set_connected(False)
    wait_until(lambda: not device.get_status()["peers"], f"the end of the links of {device.name}")


def check_issue_after_restore(device, issue, first_receipt):
    """Starts the restored, offline `device`. Returns a violation if it guarantees the same share again."""
    device.start_process().wait_until_ready(needs_quorum=False)
    code, body = device.write_operations([issue])
    print(device.describe_status(), code, body)
    if code == 200 and body["items"][0]["guaranteed"]:
        return [f"the share of {issue['quantity']} units was issued as {first_receipt} and again as {body['items'][0]}"]
    return []


def issue_guaranteed(device, issue):
    code, body = device.write_operations([issue])
    if code != 200 or not body["items"][0]["guaranteed"]:
        raise RuntimeError(f"the first issue returned {code}: {body}")
    return body["items"][0]


CHECKPOINT_FRAME_KIND = 4


def find_checkpoint_offset(path, start_offset):
    """Returns the offset of the payload of the first checkpoint header at or after `start_offset`."""
    content, offset = path.read_bytes(), 0
    while offset < start_offset or content[offset + 3] != CHECKPOINT_FRAME_KIND:
        offset += 20 + int.from_bytes(content[offset + 4 : offset + 8], "little")
    return offset + 20


def write_until_stopped(device, stop_event):
    with contextlib.suppress(OSError, http.client.HTTPException):
        while not stop_event.is_set() and device.put_value("load")[0] == 200:
            pass


def restart_during_writes(device, signal_number):
    """Restarts `device` while four clients write. With --control, their writes end before the signal."""
    stop_event = threading.Event()
    writers = [threading.Thread(target=write_until_stopped, args=(device, stop_event)) for _ in range(4)]
    for writer in writers:
        writer.start()
    time.sleep(0.1)
    if not IS_CONTROL:
        device.stop_process(signal_number)
    stop_event.set()
    for writer in writers:
        writer.join()
    device.stop_process(signal_number).start_process().wait_until_ready(needs_quorum=False)
