"""Runs unchanged `kumo serve` processes on loopback, linked through one TCP proxy per ordered pair of nodes."""

import asyncio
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


class Network:
    """TCP proxies. Bytes in a direction that is in `blocked` stall. `delays` is in seconds, and `rates` in bytes per second."""

    def __init__(self):
        self.blocked, self.delays, self.rates, self.ports, self.tasks = set(), {}, {}, {}, set()
        self.loop = asyncio.new_event_loop()
        self.loop.set_exception_handler(lambda *_: None)
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def get_proxy_port(self, source, target):
        if (source, target) not in self.ports:
            start = asyncio.start_server(
                lambda *streams: self.serve_connection(source, target, *streams), "127.0.0.1", 0
            )
            server = asyncio.run_coroutine_threadsafe(start, self.loop).result()
            self.ports[source, target] = server.sockets[0].getsockname()[1]
        return self.ports[source, target]

    async def serve_connection(self, source, target, client_reader, client_writer):
        self.tasks.add(asyncio.current_task())
        writers = [client_writer]
        try:
            if (source, target) not in self.blocked and (target, source) not in self.blocked:
                server_reader, server_writer = await asyncio.open_connection("127.0.0.1", target.peer_port)
                writers.append(server_writer)
                await asyncio.gather(
                    self.forward_bytes((source, target), client_reader, server_writer),
                    self.forward_bytes((target, source), server_reader, client_writer),
                )
        except OSError:
            pass
        finally:
            self.tasks.discard(asyncio.current_task())
            for writer in writers:
                writer.close()

    async def forward_bytes(self, direction, reader, writer):
        queue = asyncio.Queue(256)

        async def read_chunks():
            chunk = True
            while chunk:
                try:
                    chunk = await reader.read(4096 if direction in self.rates else 1 << 16)
                    if rate := self.rates.get(direction):
                        await asyncio.sleep(len(chunk) / rate)
                except OSError:
                    chunk = b""
                await queue.put((time.monotonic() + self.delays.get(direction, 0), chunk))

        read_task = asyncio.create_task(read_chunks())
        with contextlib.suppress(OSError):
            while True:
                due_time, chunk = await queue.get()
                if (delay := due_time - time.monotonic()) > 0:
                    await asyncio.sleep(delay)
                while direction in self.blocked:
                    if read_task.done():
                        chunk = b""  # The sender closed the connection during the partition, so its bytes are lost.
                    await asyncio.sleep(0.05)
                if not chunk:
                    break
                writer.write(chunk)
                await writer.drain()
        read_task.cancel()
        writer.close()

    def partition_nodes(self, first_side, second_side):
        self.blocked |= {pair for a in first_side for b in second_side if a is not b for pair in [(a, b), (b, a)]}

    def set_delay(self, first_side, second_side, seconds):
        self.delays.update({pair: seconds for a in first_side for b in second_side for pair in [(a, b), (b, a)]})

    def heal_partitions(self):
        self.blocked = set()


class Node:
    def __init__(self, cluster, label, site=None, name=None):
        self.cluster, self.label, self.name, self.site = cluster, label, name or label, site or label
        self.directory, self.log_path = cluster.root / label, cluster.root / f"{label}.log"
        self.runtime_directory, self.state_directory = cluster.root / f"{label}-run", cluster.root / f"{label}-state"
        self.peer_port, self.api_port, self.process, self.binary = allocate_port(), allocate_port(), None, BINARY

    def __repr__(self):
        return self.label

    def build_environment(self):
        return {
            "PATH": os.environ["PATH"],
            "XDG_RUNTIME_DIR": str(self.runtime_directory),
            "XDG_STATE_HOME": str(self.state_directory),
            "KUMO_DATA_DIR": str(self.directory),
            "KUMO_NO_QUIC": "true",
        }

    def run_command(self, *arguments, check=True):
        result = subprocess.run(
            [self.binary, *arguments], capture_output=True, text=True, env=self.build_environment(), timeout=120
        )
        if check and result.returncode:
            raise RuntimeError(f"kumo {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def initialize_directory(self, founder=None, *arguments):
        identity_arguments = ["--database", founder.database_id] if founder else ["--name", self.name]
        self.run_command(
            "init",
            *identity_arguments,
            *arguments,
            "--site",
            self.site,
            "--no-discovery",
            "--listen",
            f"127.0.0.1:{self.peer_port}",
            "--api",
            f"127.0.0.1:{self.api_port}",
        )
        self.read_identity()

    def read_identity(self):
        identity = json.loads((self.directory / "identity.json").read_text())
        self.database_id, self.public_key = identity["database_id"], identity["public_key"]
        self.token = (self.directory / "api-token").read_text().strip()
        if self.cluster.uses_proxies:
            with open(self.directory / "kumo.toml", "a") as settings:
                settings.write("configured_peers_only = true\n")

    def start_process(self, *arguments, peers=None, wait=True):
        cluster = self.cluster
        get_port = lambda peer: cluster.network.get_proxy_port(self, peer) if cluster.uses_proxies else peer.peer_port
        peer_arguments = [
            f"--peer={peer.site}=127.0.0.1:{get_port(peer)}"
            for peer in (cluster.nodes if peers is None else peers)
            if peer is not self
        ]
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(
                [self.binary, "serve", "--no-discovery", *peer_arguments, *arguments],
                stdout=log,
                stderr=log,
                env=self.build_environment(),
            )
        if wait:
            wait_until(self.get_status, f"the API of {self}")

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

    def get_json(self, path, timeout=20):
        return self.send_request("GET", path, timeout=timeout)[1]

    def get_status(self):
        return self.get_json("/v1/status", 5)

    def describe_status(self):
        status = self.get_status()
        fields = [
            "state",
            "confirmer_state",
            "quorum",
            "leader",
            "confirmed_length",
            "length",
            "confirmation_wait",
            "problems",
        ]
        return f"{self}: " + json.dumps({field: status.get(field) for field in fields})

    def wait_until_ready(self):
        wait_until(
            lambda: (status := self.get_status())["state"] == "ready" and status["quorum"], f"a quorum on {self}"
        )

    def put_value(self, key, timeout_ms=None, value=1):
        query = f"?wait=confirmed&timeout_ms={timeout_ms}" if timeout_ms else ""
        body = {"type": "kv.put", "key": key, "value": value}
        return self.send_request("POST", f"/v1/operations{query}", body, timeout=60 + (timeout_ms or 0) / 1000)[1]

    def write_operation(self, operation, query=""):
        status_code, receipt = self.send_request("POST", f"/v1/operations{query}", operation)
        if status_code != 200:
            raise RuntimeError(f"the write on {self} returned {status_code}: {receipt}")
        return receipt

    def get_receipt(self, entry_id):
        return self.get_json(f"/v1/operations/{entry_id}")

    def import_bundle(self, bundle):
        status_code, response = self.send_request(
            "POST", "/v1/bundle", bundle, {"Content-Type": "application/octet-stream"}
        )
        if status_code != 200:
            raise RuntimeError(f"the import on {self} returned {status_code}: {response}")

    def write_operations(self, operations, query=""):
        body = "\n".join(map(json.dumps, operations))
        return self.send_request("POST", f"/v1/operations{query}", body, {"Content-Type": "application/x-ndjson"})

    def build_member(self, *roles):
        return {"name": self.name, "public_key": self.public_key, "roles": list(roles)}

    def set_roles(self, node, *roles, query=""):
        """Repeats the membership change until it is confirmed."""
        wait_until(
            lambda: self.send_request("POST", f"/v1/members{query}", node.build_member(*roles))[0] == 200,
            f"the roles {roles} of {node}",
        )

    def get_members(self):
        return {item["name"]: item for item in self.get_json("/v1/members?view=confirmed&limit=10000")["items"]}


class Cluster:
    def __init__(self, root, uses_proxies=True):
        self.root, self.nodes, self.network, self.uses_proxies = root, [], Network(), uses_proxies

    def create_node(self, label, site=None, name=None):
        """Every node must be created before the first one starts, since peers are fixed at a start."""
        self.nodes.append(Node(self, label, site, name))
        return self.nodes[-1]

    def start_database(self, founder, roles_by_node, *init_arguments):
        if not founder.process:
            founder.initialize_directory(None, *init_arguments)
            founder.start_process()
        founder.wait_until_ready()
        for node in roles_by_node:
            node.initialize_directory(founder)
            founder.set_roles(node, "writer")
        for node in roles_by_node:
            node.start_process()
        for node, roles in roles_by_node.items():
            node.wait_until_ready()
            founder.set_roles(node, *roles)
        self.wait_until_synchronized(founder, roles_by_node)

    def wait_until_synchronized(self, source, nodes):
        length = source.get_status()["confirmed_length"]
        for node in [source, *nodes]:
            wait_until(
                lambda: (node.get_status()["confirmed_length"] or 0) >= length, f"confirmed_length {length} on {node}"
            )
            node.wait_until_ready()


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


def shorten_generations(founder, log_count=1):
    """Signs `SetGenerationLogCount(log_count)`, the change that the library's `change_membership` takes."""
    entry = encode_varint(int(time.time()) * 2000) + bytes([0, 0, 2, 0, 2, 1, 8, log_count, 0])
    entry_id, bundle = sign_first_run(founder, bytes(16), entry)
    founder.import_bundle(bundle)
    wait_until(lambda: founder.get_receipt(entry_id)["status"] == "confirmed", "the generation size")


def restart_node(node, **options):
    node.stop_process(signal.SIGTERM)
    node.start_process(**options)


def write_filler_entries(node, entry_count, value_bytes=12):
    for start in range(0, entry_count, 10000):
        operations = [
            {"type": "kv.put", "key": f"filler-{index % 100}", "value": os.urandom(value_bytes).hex()}
            for index in range(min(10000, entry_count - start))
        ]
        status_code, response = node.write_operations(operations, "?wait=confirmed")
        if status_code != 200:
            raise RuntimeError(f"the filler write on {node} returned {status_code}: {response}")


def pass_periods(hub, period_count):
    """Confirms entries on `hub` until `period_count` more periods have started."""
    for _ in range(period_count):
        periods = hub.get_json("/v1/periods")
        write_filler_entries(hub, periods["period_entries"] - periods["confirmed_length"] % periods["period_entries"])
        wait_until(
            lambda: hub.get_json("/v1/periods")["period"] > periods["period"], "the start of a period", interval=0.005
        )


def advance_clocks(nodes, seconds):
    for node in nodes:
        status_code, response = node.send_request("PUT", "/v1/clock", {"advance_seconds": seconds})
        if status_code != 200:
            raise RuntimeError(f"PUT /v1/clock on {node} returned {status_code}: {response}")


def get_stock_row(node, site, item):
    return next(iter(node.get_json(f"/v1/stock?site={site}&item={item}")["items"]), {"quantity": 0})


def wait_until_confirmed(node, entry_id):
    return wait_until(
        lambda: (receipt := node.get_receipt(entry_id))["status"] == "confirmed" and receipt,
        f"the confirmation of {entry_id}",
    )


def run_scenario(scenario, uses_proxies=True):
    """Runs `scenario(cluster)`, which returns a list of violations. Exits with 1 if there is one, and 2 on a setup error."""
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="kumo-aged-")), uses_proxies)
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
    if not os.environ.get("KUMO_KEEP_DIRECTORY"):
        shutil.rmtree(cluster.root, ignore_errors=True)
    sys.stdout.flush()
    os._exit(exit_code)
