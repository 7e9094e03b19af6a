"""Signs entries and encodes bundles as docs/formats describes them, with no code of kumo."""

import hashlib
import json
import random
import struct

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


def generate_public_key():
    """Returns a random Ed25519 point of the prime-order subgroup, in hexadecimal."""
    prime = 2**255 - 19
    d = -121665 * pow(121666, -1, prime) % prime
    while True:
        y = random.randrange(prime)
        square = (y * y - 1) * pow(d * y * y + 1, -1, prime) % prime
        x = pow(square, (prime + 3) // 8, prime)
        if x * x % prime == square:
            break
    for _ in range(3):
        product = d * x * x * y * y % prime
        x, y = 2 * x * y * pow(1 + product, -1, prime) % prime, (y * y + x * x) * pow(1 - product, -1, prime) % prime
    return (y | (x & 1) << 255).to_bytes(32, "little").hex()
