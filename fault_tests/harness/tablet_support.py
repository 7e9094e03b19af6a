"""Runs unchanged `kumo serve` hubs and `kumo app` tablets as separate processes on loopback.

`Tablet` is the parent of `kumo app`, as docs/formats/app.md specifies. `Launcher` runs the app's own launcher class on a
JVM, through android/test/org/kumo/app/Harness.java. It needs `javac`, and the repository's path in KUMO_REPOSITORY.
"""

import contextlib
import hashlib
import http.client
import json
import os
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
import uuid
from pathlib import Path

BINARY = os.environ.get("KUMO_BINARY", "kumo")
IS_CONTROL = "--control" in sys.argv
RESERVED_SOCKETS = []


def allocate_port():
    """Returns a free port. The bound socket stays open without listening, so no other process is assigned the port."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    RESERVED_SOCKETS.append(reservation)
    return reservation.getsockname()[1]


def poll_until(predicate, timeout, interval=0.05):
    """Returns the first truthy result of `predicate`, or None after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, KeyError, http.client.HTTPException):
            if result := predicate():
                return result
        time.sleep(interval)
    return None


def wait_until(predicate, description, timeout=60, interval=0.05):
    if result := poll_until(predicate, timeout, interval):
        return result
    raise TimeoutError(f"timeout of {timeout} s expired while waiting for: {description}")


def build_movement(kind, quantity, item="rice", site="camp", **fields):
    return {"type": f"stock.{kind}", "site": site, "item": item, "quantity": quantity, **fields}


class ApiClient:
    def __init__(self, cluster, name):
        self.cluster, self.name, self.process = cluster, name, None
        self.peer_port, self.api_port = allocate_port(), allocate_port()
        self.log_path = cluster.root / f"{name}.log"
        cluster.nodes.append(self)

    def __repr__(self):
        return self.name

    def list_network_arguments(self):
        return ["--no-discovery", f"--listen=127.0.0.1:{self.peer_port}", f"--api=127.0.0.1:{self.api_port}"]

    def stop_process(self, signal_number=signal.SIGKILL):
        process, self.process = self.process, None
        if process and process.poll() is None:
            process.send_signal(signal_number)
            process.send_signal(signal.SIGCONT)
            process.wait()

    def send_request(self, method, path, body=None, headers=None, timeout=60):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.api_port, timeout=timeout)) as connection:
            payload = body if body is None or isinstance(body, (str, bytes)) else json.dumps(body)
            connection.request(method, path, payload, {"Authorization": f"Bearer {self.token}", **(headers or {})})
            response = connection.getresponse()
            content = response.read()
            return response.status, json.loads(content) if "json" in response.getheader("content-type", "") else content

    def get_json(self, path):
        return self.send_request("GET", path, timeout=20)[1]

    def post_json(self, path, body, headers=None):
        status_code, response = self.send_request("POST", path, body, headers)
        if status_code != 200:
            raise RuntimeError(f"POST {path} on {self} returned {status_code}: {response}")
        return response

    def get_status(self):
        return self.get_json("/v1/status")

    def wait_until_ready(self, needs_quorum=True):
        wait_until(
            lambda: (status := self.get_status())["state"] == "ready" and (status["quorum"] or not needs_quorum),
            f"{self} is ready",
        )

    def write_operation(self, operation, is_confirmed=False):
        return self.post_json("/v1/operations" + "?wait=confirmed" * is_confirmed, operation)

    def write_operations(self, operations, is_confirmed=False):
        body = "\n".join(map(json.dumps, operations))
        return self.post_json(
            "/v1/operations" + "?wait=confirmed" * is_confirmed, body, {"Content-Type": "application/x-ndjson"}
        )

    def get_receipt(self, entry_id):
        return self.get_json(f"/v1/operations/{entry_id}")

    def is_confirmed(self, entry_id):
        return self.get_receipt(entry_id).get("status") == "confirmed"

    def count_stock(self, view="latest"):
        return sum(row["quantity"] for row in self.get_json(f"/v1/stock?view={view}")["items"])

    def import_bundle(self, bundle):
        return self.post_json("/v1/bundle", bundle, {"Content-Type": "application/octet-stream"})


class Server(ApiClient):
    """A `kumo serve` process. Without `founder`, it creates the database."""

    def __init__(self, cluster, name, founder=None, site=None):
        super().__init__(cluster, name)
        self.directory = cluster.root / name
        arguments = (
            ["--database", founder.database_id, f"--peer=127.0.0.1:{founder.peer_port}"]
            if founder
            else ["--name", name]
        )
        self.run_command("init", *arguments, "--site", site or name, *self.list_network_arguments())
        identity = json.loads((self.directory / "identity.json").read_text())
        self.database_id, self.public_key = identity["database_id"], identity["public_key"]
        self.token = (self.directory / "api-token").read_text().strip()

    def build_environment(self):
        return {
            "PATH": os.environ["PATH"],
            "XDG_RUNTIME_DIR": f"{self.directory}-run",
            "XDG_STATE_HOME": f"{self.directory}-state",
        }

    def run_command(self, *arguments, check=True):
        command = [BINARY, *map(str, arguments), f"--data-dir={self.directory}"]
        result = subprocess.run(command, capture_output=True, text=True, env=self.build_environment(), timeout=120)
        if check and result.returncode:
            raise RuntimeError(f"kumo {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def start_process(self):
        with open(self.log_path, "a") as log:
            command = [BINARY, "serve", f"--data-dir={self.directory}"]
            self.process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self.build_environment()
            )
        wait_until(self.get_status, f"the API of {self}")

    def set_roles(self, node, *roles):
        member = {"name": node.name, "public_key": node.public_key, "roles": list(roles)}
        wait_until(lambda: self.send_request("POST", "/v1/members", member)[0] == 200, f"the roles {roles} of {node}")

    def create_invitation(self, name, **terms):
        return self.post_json(
            "/v1/invitations",
            {"name": name, "roles": ["writer"], "lifetime_seconds": 600, "device_site": "camp", **terms},
        )

    def remove_member(self, name):
        self.run_command("member", "remove", name)


class Tablet(ApiClient):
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
        self.start_join(hub.create_invitation(self.name, **terms)["token"], site)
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


class Launcher(ApiClient):
    """The app's NodeLauncher class on a JVM."""

    def __init__(self, cluster, name):
        super().__init__(cluster, name)
        self.root, self.classes = cluster.root / name, cluster.root / "classes"
        self.root.mkdir()
        if not self.classes.exists():
            android = Path(os.environ["KUMO_REPOSITORY"]) / "android"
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


class ThrottledLink:
    """A TCP proxy to `target` that forwards `bytes_per_second` in each direction."""

    def __init__(self, target, bytes_per_second):
        self.target, self.bytes_per_second, self.byte_count = target, bytes_per_second, 0
        self.listener = socket.socket()
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        self.listener.bind(("127.0.0.1", 0))
        self.listener.listen()
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, server = self.listener.accept()[0], socket.socket()
            server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            server.connect(("127.0.0.1", self.target.peer_port))
            for pair in [(client, server), (server, client)]:
                threading.Thread(target=self.forward_bytes, args=pair, daemon=True).start()

    def forward_bytes(self, source, destination):
        with contextlib.suppress(OSError):
            while chunk := source.recv(1024):
                time.sleep(len(chunk) / self.bytes_per_second)
                destination.sendall(chunk)
                self.byte_count += len(chunk)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def route_tablet(self, tablet):
        """Makes this link the only one of the stopped `tablet`."""
        tablet.online_settings = f'site = "camp"\nquic = false\nconfigured_peers_only = true\npeers = ["{self.target.name}=127.0.0.1:{self.port}"]\n'


class AppVolume:
    """An ext4 file system for `tablet`, whose node runs as an unprivileged user. It needs root, and `enter_mount_namespace`."""

    USER_ID = 10123

    def __init__(self, tablet, size_mib=64):
        self.tablet, root = tablet, tablet.cluster.root
        self.boot_id_path, image_path = root / f"{tablet}-boot-id", root / f"{tablet}.img"
        with open(image_path, "wb") as image:
            image.truncate(size_mib << 20)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", image_path], check=True)
        tablet.root.mkdir()
        subprocess.run(["mount", "-o", "loop", image_path, tablet.root], check=True)
        tablet.cluster.mount_points.append(tablet.root)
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

    def free_disk(self):
        (self.tablet.root / "filler").unlink()


def enter_mount_namespace():
    if "KUMO_MOUNT_NAMESPACE" not in os.environ:
        environment = {**os.environ, "KUMO_MOUNT_NAMESPACE": "1", "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
        if os.geteuid():
            print("this script mounts a loop device, which needs root")
            sys.exit(2)
        os.execvpe("unshare", ["unshare", "-m", *sys.orig_argv], environment)


class Cluster:
    def __init__(self, root):
        self.root, self.nodes, self.mount_points = root, [], []

    def start_hubs(self, count=1):
        hubs = [Server(self, "hub-0")]
        hubs[0].start_process()
        hubs[0].wait_until_ready()
        for index in range(1, count):
            hubs.append(self.start_member(hubs[0], f"hub-{index}"))
            hubs[0].set_roles(hubs[-1], "writer", "confirmer")
        return hubs

    def start_member(self, founder, name, site=None):
        node = Server(self, name, founder, site)
        founder.set_roles(node, "writer")
        node.start_process()
        node.wait_until_ready()
        return node


XXH3_SECRET = bytes.fromhex(
    "b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671fcb79e64eccc0e578825ad07dccff7221b8084674f743248ee03590e6813a264c3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364eac5ac8334d3ebc3c581a0fffa1363eb170ddd51b7f0da49d316552629d4689e2b16be587d47a1fc8ff8b8d17ad031ce45cb3a8f95160428afd7fbcabb4b407e"
)
END_RECORD_CHECKSUM = 0x4DC5B0CC826F6703  # XXH3-64 of no bytes, with seed 1
MASK_32, MASK_64 = (1 << 32) - 1, (1 << 64) - 1
BLAKE3_IV = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]


def compute_blake3(data):
    """BLAKE3 of at most 1,024 bytes."""
    chaining_value, blocks = BLAKE3_IV, [data[offset : offset + 64] for offset in range(0, len(data), 64)]
    for block_index, block in enumerate(blocks):
        words = struct.unpack("<16I", block.ljust(64, b"\0"))
        state = [
            *chaining_value,
            *BLAKE3_IV[:4],
            0,
            0,
            len(block),
            (block_index == 0) | 10 * (block_index == len(blocks) - 1),
        ]
        for _ in range(7):
            for index, (a, b, c, d) in enumerate(
                [
                    (0, 4, 8, 12),
                    (1, 5, 9, 13),
                    (2, 6, 10, 14),
                    (3, 7, 11, 15),
                    (0, 5, 10, 15),
                    (1, 6, 11, 12),
                    (2, 7, 8, 13),
                    (3, 4, 9, 14),
                ]
            ):
                for word, first_shift, second_shift in [(words[2 * index], 16, 12), (words[2 * index + 1], 8, 7)]:
                    state[a] = (state[a] + state[b] + word) & MASK_32
                    state[d] = ((state[d] ^ state[a]) * 0x100000001 >> first_shift) & MASK_32
                    state[c] = (state[c] + state[d]) & MASK_32
                    state[b] = ((state[b] ^ state[c]) * 0x100000001 >> second_shift) & MASK_32
            words = [words[index] for index in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
        chaining_value = [state[index] ^ state[index + 8] for index in range(8)]
    return struct.pack("<8I", *chaining_value)


def compute_xxh3(data):
    """XXH3-64 with seed 0 of 129 to 1,024 bytes."""
    assert 128 < len(data) <= 1024, len(data)

    def mix_block(block, offset, secret_offset):
        (a, b), (c, d) = struct.unpack_from("<2Q", block, offset), struct.unpack_from("<2Q", XXH3_SECRET, secret_offset)
        product = (a ^ c) * (b ^ d)
        return (product ^ product >> 64) & MASK_64

    def mix_bits(value):
        value &= MASK_64
        value = (value ^ value >> 37) * 0x165667919E3779F9 & MASK_64
        return value ^ value >> 32

    total = len(data) * 0x9E3779B185EBCA87
    if len(data) <= 240:
        total = mix_bits(total + sum(mix_block(data, 16 * index, 16 * index) for index in range(8)))
        total += sum(mix_block(data, 16 * index, 16 * (index - 8) + 3) for index in range(8, len(data) // 16))
        return mix_bits(total + mix_block(data, len(data) - 16, 119))
    lanes = [
        0xC2B2AE3D,
        0x9E3779B185EBCA87,
        0xC2B2AE3D27D4EB4F,
        0x165667B19E3779F9,
        0x85EBCA77C2B2AE63,
        0x85EBCA77,
        0x27D4EB2F165667C5,
        0x9E3779B1,
    ]
    for offset, secret_offset in [(64 * index, 8 * index) for index in range((len(data) - 1) // 64)] + [
        (len(data) - 64, 121)
    ]:
        for lane, (word, key) in enumerate(
            zip(struct.unpack_from("<8Q", data, offset), struct.unpack_from("<8Q", XXH3_SECRET, secret_offset))
        ):
            lanes[lane ^ 1] += word
            lanes[lane] += ((word ^ key) & MASK_32) * ((word ^ key) >> 32)
    state = struct.pack("<8Q", *(lane & MASK_64 for lane in lanes))
    return mix_bits(total + sum(mix_block(state, 16 * index, 11 + 16 * index) for index in range(4)))


def sign_ed25519(seed, public_key, message):
    prime, order = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
    d = -121665 * pow(121666, -1, prime) % prime

    def add_points(p, q):
        t = d * p[0] * q[0] * p[1] * q[1]
        return (p[0] * q[1] + q[0] * p[1]) * pow(1 + t, -1, prime) % prime, (p[1] * q[1] + p[0] * q[0]) * pow(
            1 - t, -1, prime
        ) % prime

    hash_to_integer = lambda data: int.from_bytes(hashlib.sha512(data).digest(), "little") % order
    expanded = hashlib.sha512(seed).digest()
    scalar, nonce = (
        int.from_bytes(expanded[:32], "little") & (1 << 254) - 8 | 1 << 254,
        hash_to_integer(expanded[32:] + message),
    )
    point, base = (
        (0, 1),
        (15112221349535400772501151409588531511454012693041857206046113283949847762202, 4 * pow(5, -1, prime) % prime),
    )
    for bit in range(253):
        point, base = add_points(point, base) if nonce >> bit & 1 else point, add_points(base, base)
    commitment = (point[1] | (point[0] & 1) << 255).to_bytes(32, "little")
    return commitment + ((nonce + hash_to_integer(commitment + public_key + message) * scalar) % order).to_bytes(
        32, "little"
    )


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_bundle(database, batch):
    message = b"\1\x08" + encode_varint(len(batch)) + batch
    records = (
        struct.pack("<IQ", len(message), compute_xxh3(message)) + message + struct.pack("<IQ", 0, END_RECORD_CHECKSUM)
    )
    return b"KUMOBNDL\1" + database + records


def sign_first_run(node, nonce, entry, term=None):
    """Returns the entry id and a bundle (docs/formats/bundle.md) with `entry` as the first of a log of `node`'s key."""
    identity = json.loads((node.directory / "identity.json").read_text())
    database, public_key, seed = (
        bytes.fromhex(identity[field]) for field in ("database_id", "public_key", "secret_key")
    )
    initial_hash = compute_blake3(b"kumo log 1\0" + database + public_key + nonce)
    log, end_hash = initial_hash[:16], hashlib.sha256(initial_hash + entry).digest()
    digest = compute_blake3(b"kumo signature 1\0\1" + database + log + struct.pack("<Q", 1) + end_hash + (term or b""))
    signature = sign_ed25519(seed, public_key, digest)
    if term:
        signature = signature[:63] + bytes([signature[63] | 0x80]) + term
    body = bytes([len(entry), 0, len(entry)]) + entry
    batch = (
        b"\1\1"
        + public_key
        + nonce
        + log
        + b"\0"
        + initial_hash
        + b"\1\1"
        + end_hash
        + signature
        + bytes([2 * len(body)])
        + body
    )
    return f"{log.hex()}:0", encode_bundle(database, batch)


def retire_logs(founder, device):
    """Passes two generations of logs, so that the earlier logs are retired (docs/guarantees.md, P1).

    The founder signs `SetGenerationLogCount(1)`, the change that the library's `change_membership` takes, and `device`
    restarts five times. A generation of the default size takes a fleet about eight days.
    """
    entry = encode_varint(int(time.time()) * 2000) + bytes([0, 0, 2, 0, 2, 1, 8, 1, 0])
    entry_id, bundle = sign_first_run(founder, bytes(16), entry)
    founder.import_bundle(bundle)
    wait_until(lambda: founder.is_confirmed(entry_id), "the generation size")
    for _ in range(5):
        device.stop_process(signal.SIGTERM)
        device.start_process()
        device.wait_until_ready()
        device.write_operation({"type": "kv.put", "key": "started", "value": 1}, is_confirmed=True)


def run_scenario(scenario):
    """Runs `scenario(cluster)`, which returns a list of violations. Exits with 1 if there is one, and 2 on a setup error."""
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="kumo-tablet-")))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        violations = scenario(cluster)
        print("\n".join(f"VIOLATION: {violation}" for violation in violations) or "no violation")
        exit_code = 1 if violations else 0
    except BaseException:
        traceback.print_exc()
        exit_code = 2
    for node in cluster.nodes:
        node.stop_process()
    for path in cluster.mount_points:
        subprocess.run(["umount", "--lazy", path])
    if os.environ.get("KUMO_KEEP_DIRECTORY"):
        print(f"kept {cluster.root}")
    else:
        shutil.rmtree(cluster.root, ignore_errors=True)
    sys.stdout.flush()
    os._exit(exit_code)
