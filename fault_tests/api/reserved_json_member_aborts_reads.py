"""G20, G30: a bad operation that a writer has signed gives errors, not a crash.

Two offline devices each write a value and export a bundle. The script changes one byte of each value, to give
{"$serde_json::private::RawValue":1}, and signs the entry again with that device's key. One device is then removed.
The hub imports both bundles and is read. With --control, the first character of the member's name is "%" instead of "$".
"""

import hashlib
import json
import struct

from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

FIRST_CHARACTER = b"%" if IS_CONTROL else b"$"
RUN_DOMAIN = 1
TERM_ID_FLAG = 0x80  # In the last byte of a run's signature, from release 0.3.0 on.
XXH3_SECRET = bytes.fromhex(
    "b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671fcb79e64eccc0e578825ad07dccff7221b8084674f743248ee03590e6813a264c"
    "3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364"
    "eac5ac8334d3ebc3c581a0fffa1363eb170ddd51b7f0da49d316552629d4689e2b16be587d47a1fc8ff8b8d17ad031ce45cb3a8f95160428afd7fbcabb4b407e"
)


def compute_xxh3(content):
    """XXH3-64 with seed 0, for 241 to 1,024 bytes."""
    assert 240 < len(content) <= 1024, len(content)
    accumulators = [
        0xC2B2AE3D,
        0x9E3779B185EBCA87,
        0xC2B2AE3D27D4EB4F,
        0x165667B19E3779F9,
        0x85EBCA77C2B2AE63,
        0x85EBCA77,
        0x27D4EB2F165667C5,
        0x9E3779B1,
    ]
    for offset, secret_offset in [(64 * index, 8 * index) for index in range((len(content) - 1) // 64)] + [
        (len(content) - 64, 121)
    ]:
        pairs = zip(struct.unpack_from("<8Q", content, offset), struct.unpack_from("<8Q", XXH3_SECRET, secret_offset))
        for index, (word, key) in enumerate(pairs):
            accumulators[index ^ 1] += word
            accumulators[index] += (word ^ key) % 2**32 * ((word ^ key) >> 32)
    words = [word % 2**64 ^ key for word, key in zip(accumulators, struct.unpack_from("<8Q", XXH3_SECRET, 11))]
    products = [first * second for first, second in zip(words[::2], words[1::2])]
    digest = (len(content) * 0x9E3779B185EBCA87 + sum(product ^ product >> 64 for product in products)) % 2**64
    digest = (digest ^ digest >> 37) * 0x165667919E3779F9 % 2**64
    return digest ^ digest >> 32


def compute_blake3(content):
    """BLAKE3 for 1 to 1,024 bytes."""
    digest = initial = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
    for offset in range(0, len(content), 64):
        block = content[offset : offset + 64]
        state = digest + initial[:4] + [0, 0, len(block), (offset == 0) + 10 * (offset + 64 >= len(content))]
        words = struct.unpack("<16I", block.ljust(64, b"\0"))
        for _ in range(7):
            for index, word in enumerate(words):
                first, second, third, fourth = (4 * row + (index // 2 + index // 8 * row) % 4 for row in range(4))
                steps = [(first, second, word, fourth), (third, fourth, 0, second)]
                for (target, source, addend, rotated), rotation in zip(steps, [(16, 12), (8, 7)][index % 2]):
                    state[target] = (state[target] + state[source] + addend) % 2**32
                    state[rotated] = ((state[rotated] ^ state[target]) * (2**32 + 1) >> rotation) % 2**32
            words = [words[index] for index in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
        digest = [state[index] ^ state[index + 8] for index in range(8)]
    return struct.pack("<8I", *digest)


def sign_message(seed, message):
    """Ed25519, as in RFC 8032."""
    prime, order = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493

    def add_points(first, second):
        product = -121665 * pow(121666, -1, prime) * first[0] * second[0] * first[1] * second[1]
        return (
            (first[0] * second[1] + second[0] * first[1]) * pow(1 + product, -1, prime) % prime,
            (first[1] * second[1] + first[0] * second[0]) * pow(1 - product, -1, prime) % prime,
        )

    def multiply_base(scalar):
        base = (0x216936D3CD6E53FEC0A4E231FDD6DC5C692CC7609525A7B2C9562D608F25D51A, 4 * pow(5, -1, prime) % prime)
        point = (0, 1)
        for bit in f"{scalar:b}":
            point = add_points(add_points(point, point), base if bit == "1" else (0, 1))
        return (point[1] | point[0] % 2 << 255).to_bytes(32, "little")

    def compute_scalar(content):
        return int.from_bytes(hashlib.sha512(content).digest(), "little") % order

    secret = hashlib.sha512(seed).digest()
    scalar, nonce = int.from_bytes(secret[:32], "little") & 2**254 - 8 | 2**254, compute_scalar(secret[32:] + message)
    challenge = compute_scalar(multiply_base(nonce) + multiply_base(scalar) + message)
    return multiply_base(nonce) + ((nonce + challenge * scalar) % order).to_bytes(32, "little")


def read_varint(content, offset):
    """Returns (value, offset of the next byte)."""
    end = next(index for index in range(offset, len(content)) if content[index] < 0x80) + 1
    return sum((byte & 0x7F) << 7 * index for index, byte in enumerate(content[offset:end])), end


def build_bundle(device):
    """Returns (entry id, bundle). The offsets are those of a batch with one entry in docs/formats/packs.md."""
    operation = {"type": "kv.put", "key": "k", "value": {"#serde_json::private::RawValue": 1}}
    status_code, receipt = device.send_request("POST", "/v1/operations", operation)
    assert status_code == 200, receipt
    bundle, offset = device.send_request("GET", "/v1/bundle?encrypt=false")[1], 41
    device.stop_process()
    while length := struct.unpack_from("<I", bundle, offset)[0]:
        record, offset = bytearray(bundle[offset + 12 : offset + 12 + length]), offset + 12 + length
    start = record.index(bytes.fromhex(device.public_key))
    record[record.index(b"#serde_json")] = FIRST_CHARACTER[0]
    term_id_flag = record[start + 194] & TERM_ID_FLAG
    term_id = record[start + 195 : start + 203] if term_id_flag else b""
    entry_offset = start + 195 + len(term_id)
    for _ in range(4):  # The chunk's header, the total size, the layout and the entry's length.
        entry_length, entry_offset = read_varint(record, entry_offset)
    log_id, previous_hash, entry = (
        record[start + 48 : start + 64],
        record[start + 65 : start + 97],
        record[entry_offset:],
    )
    assert len(entry) == entry_length
    chain_hash = hashlib.sha256(previous_hash + entry).digest()
    message = (
        bytes([RUN_DOMAIN]) + bytes.fromhex(device.database_id) + log_id + struct.pack("<Q", 1) + chain_hash + term_id
    )
    seed = bytes.fromhex(json.loads((device.directory / "identity.json").read_text())["secret_key"])
    record[start + 99 : start + 195] = chain_hash + sign_message(seed, compute_blake3(b"kumo signature 1\0" + message))
    record[start + 194] |= term_id_flag
    end_record = struct.pack("<IQ", 0, 0x4DC5B0CC826F6703)
    return receipt["id"], bundle[:41] + struct.pack("<IQ", len(record), compute_xxh3(record)) + record + end_record


def run_test(root):
    hub = Node(root, "hub-00").initialize(configured_peers_only=False).start_process().wait_until_ready()
    devices = [
        Node(root, name).initialize(hub, "--peer", hub.address, configured_peers_only=False)
        for name in ("present", "removed")
    ]
    for device in devices:
        hub.add_member(device, "writer")
        device.start_process().wait_until_ready()
    hub.stop_process()
    entry_ids, bundles = zip(*map(build_bundle, devices))
    hub.start_process().wait_until_ready().run_command("member", "remove", "removed")
    for bundle in bundles:
        response = hub.send_request("POST", "/v1/bundle", bundle)
        assert response[0] == 200, response
    assert hub.send_value("last", wait="confirmed", timeout_ms=8000)[1]["status"] == "confirmed"
    for entry_id in entry_ids:
        receipt = hub.send_request("GET", f"/v1/operations/{entry_id}?wait=confirmed")[1]
        print("receipt of a changed entry:", receipt)
        assert receipt.get("status") == "confirmed", f"the hub has not confirmed the changed entry {entry_id}"
    failure_count = 0
    for path in ["/v1/kv", "/v1/history", "/v1/history?writer=present", "/v1/conflicts", "/v1/conflict-groups"]:
        try:
            result = hub.send_request("GET", path)[0]
        except ConnectionError:
            result = f"the hub exited with {hub.process.wait(10)}: {hub.log_path.read_text().splitlines()[-3:-1]}"
            hub.start_process().wait_until_ready()
        print(f"{path}: {result}")
        failure_count += result != 200
    return [f"failed reads: {count}"] if (count := failure_count) else []


run_scenario(run_test)
