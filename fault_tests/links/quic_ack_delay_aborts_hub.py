"""G30, N1: bad input from a non-member gives an error, not a crash.

A mock QUIC client with no key starts a handshake with a hub that this script has started on loopback. Its transport
parameters are valid: max_ack_delay is 1 s, and min_ack_delay is 600 ms. With --control, min_ack_delay is 1 ms.
"""

import contextlib
import hmac
import os
import re
import socket
import time

from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario

MIN_ACK_DELAY_MICROSECONDS = 1_000 if IS_CONTROL else 600_000
INITIAL_SALT = bytes.fromhex("38762cf7f55934b34d179ae6a4c80cadccbb7f0a")  # RFC 9001, section 5.2


def double_byte(value):
    return (value << 1 ^ (0x11B if value & 0x80 else 0)) & 0xFF


def xor_bytes(first, second):
    return bytes(left ^ right for left, right in zip(first, second))


def build_substitution_table():
    powers, table = [1], [0x63] * 256
    for _ in range(254):
        powers.append(powers[-1] ^ double_byte(powers[-1]))
    for exponent, value in enumerate(powers):
        inverse = powers[-exponent]
        mixed = inverse ^ inverse << 1 ^ inverse << 2 ^ inverse << 3 ^ inverse << 4
        table[value] = (mixed ^ mixed >> 8 ^ 0x63) & 0xFF
    return bytes(table)


SUBSTITUTION_TABLE = build_substitution_table()


def encrypt_block(key, block):
    """AES-128."""
    state, round_constant = xor_bytes(block, key), 1
    for round_index in range(10):
        word = xor_bytes((key[13:] + key[12:13]).translate(SUBSTITUTION_TABLE), [round_constant, 0, 0, 0])
        key = b"".join(word := xor_bytes(word, key[start : start + 4]) for start in range(0, 16, 4))
        round_constant = double_byte(round_constant)
        state = [SUBSTITUTION_TABLE[state[index * 5 % 16]] for index in range(16)]
        if round_index < 9:
            columns = [state[start : start + 4] for start in range(0, 16, 4)]
            state = [
                double_byte(column[row] ^ column[row - 3]) ^ column[row - 3] ^ column[row - 2] ^ column[row - 1]
                for column in columns
                for row in range(4)
            ]
        state = xor_bytes(state, key)
    return state


def encrypt_payload(key, nonce, header, payload):
    """AES-128-GCM."""
    stream = b"".join(encrypt_block(key, nonce + counter.to_bytes(4)) for counter in range(1, len(payload) // 16 + 3))
    ciphertext, digest, hash_key = xor_bytes(payload, stream[16:]), 0, int.from_bytes(encrypt_block(key, bytes(16)))
    hashed = b"".join(part + bytes(-len(part) % 16) for part in (header, ciphertext))
    hashed += (8 * len(header)).to_bytes(8) + (8 * len(ciphertext)).to_bytes(8)
    for start in range(0, len(hashed), 16):
        factor, digest = digest ^ int.from_bytes(hashed[start : start + 16]), 0
        for bit in reversed(range(128)):
            digest ^= factor * (hash_key >> bit & 1)
            factor = factor >> 1 ^ (factor & 1) * (0xE1 << 120)
    return ciphertext + xor_bytes(digest.to_bytes(16), stream)


def encode_varint(value):
    length = next(length for length in (1, 2, 4, 8) if value < 1 << 8 * length - 2)
    return (value | length.bit_length() - 1 << 8 * length - 2).to_bytes(length)


def prefix_length(content, width):
    return len(content).to_bytes(width) + content


def build_initial_packet(protocol_name):
    destination_id, source_id = os.urandom(8), os.urandom(4)
    parameters = {0x0F: source_id, 0x0B: encode_varint(1_000), 0xFF04DE1B: encode_varint(MIN_ACK_DELAY_MICROSECONDS)}
    extensions = {
        10: bytes.fromhex("0002001d"),  # supported_groups: x25519
        13: bytes.fromhex("00020807"),  # signature_algorithms: ed25519
        16: prefix_length(prefix_length(protocol_name, 1), 2),
        19: b"\1\2",
        20: b"\1\2",  # certificate types: raw public key
        43: bytes.fromhex("020304"),  # supported_versions: TLS 1.3
        51: prefix_length(b"\0\x1d" + prefix_length(os.urandom(32), 2), 2),  # key_share
        57: b"".join(encode_varint(name) + prefix_length(value, 1) for name, value in parameters.items()),
    }
    extensions = b"".join(name.to_bytes(2) + prefix_length(value, 2) for name, value in extensions.items())
    hello = b"\1" + prefix_length(
        b"\3\3" + os.urandom(32) + bytes.fromhex("00000213010100") + prefix_length(extensions, 2), 3
    )
    payload = (b"\6\0" + encode_varint(len(hello)) + hello).ljust(1_170, b"\0")

    def expand_label(secret, label, length):
        return hmac.digest(secret, length.to_bytes(2) + prefix_length(b"tls13 " + label, 1) + b"\0\1", "sha256")[
            :length
        ]

    secret = expand_label(hmac.digest(INITIAL_SALT, destination_id, "sha256"), b"client in", 32)
    header = (
        b"\xc3\0\0\0\1"
        + prefix_length(destination_id, 1)
        + prefix_length(source_id, 1)
        + b"\0"
        + encode_varint(len(payload) + 20)
        + bytes(4)
    )
    ciphertext = encrypt_payload(
        expand_label(secret, b"quic key", 16), expand_label(secret, b"quic iv", 12), header, payload
    )
    mask = encrypt_block(expand_label(secret, b"quic hp", 16), ciphertext[:16])
    return bytes([header[0] ^ mask[0] & 15]) + header[1:-4] + mask[1:5] + ciphertext


def read_protocol_name(root, hub):
    """Returns the ALPN name in the cleartext ClientHello that a non-member's node sends to a mock peer."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.settimeout(40)
        device = (
            Node(root, "device")
            .initialize(hub, "--peer", hub.address, configured_peers_only=False)
            .start_process("--peer", f"127.0.0.1:{listener.getsockname()[1]}")
        )
        with listener.accept()[0] as connection:
            hello = connection.recv(4096)
    device.stop_process()
    start = re.search(b"kumo", hello).start()
    return hello[start : start + hello[start - 1]]


def run_test(root):
    hub = Node(root, "hub-00").initialize(configured_peers_only=False)
    protocol_name = read_protocol_name(root, hub)
    hub.start_process().wait_until_ready()
    assert hub.send_value("before", wait="confirmed", timeout_ms=8000)[1]["status"] == "confirmed"
    time.sleep(1)
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.sendto(build_initial_packet(protocol_name), ("127.0.0.1", int(hub.address.split(":")[1])))
        time.sleep(3)
        if hub.process.poll() is not None:
            print(f"exit status {hub.process.returncode}:", *hub.log_path.read_text().splitlines()[-3:], sep="\n")
            return ["aborted hubs: 1"]
        client.settimeout(0.1)
        with contextlib.suppress(TimeoutError):
            print(f"the hub answered with {len(client.recv(2048))} bytes")
    assert hub.send_value("after", wait="confirmed", timeout_ms=8000)[1]["status"] == "confirmed"
    return []


run_scenario(run_test)
