"""Two different writes with different idempotency keys must both count.

The script searches two keys whose request hashes, for this node's member, share their first 32 bits. That happens by
chance to one write in 2^32 / 256. The control changes one character of the second key.
With `--wipe`, 2,000 other keyed writes and a wipe of the node lie between the two.
"""

import json
import shutil
import struct
import sys

from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import get_stock

LANE_COUNT = 1 << 18
INITIAL_VALUES = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
PERMUTATION = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8]
STATE_INDEXES = [
    (0, 4, 8, 12),
    (1, 5, 9, 13),
    (2, 6, 10, 14),
    (3, 7, 11, 15),
    (0, 5, 10, 15),
    (1, 6, 11, 12),
    (2, 7, 8, 13),
    (3, 4, 9, 14),
]


def compute_blake3_hashes(messages):
    """Hashes equally long `messages` of at most 1,024 bytes together, each in one 64-bit lane of an integer."""
    lane_count, length = len(messages), len(messages[0])
    ones = int.from_bytes(b"\1\0\0\0\0\0\0\0" * lane_count, "little")
    mask, padded_length = ones * 0xFFFFFFFF, -(-length // 64) * 64
    words = memoryview(b"".join(message.ljust(padded_length, b"\0") for message in messages)).cast("I")
    chaining_value = [value * ones for value in INITIAL_VALUES]
    for offset in range(0, padded_length, 64):
        block = [
            int.from_bytes(struct.pack(f"<{lane_count}Q", *words[offset // 4 + index :: padded_length // 4]), "little")
            for index in range(16)
        ]
        flags = (offset == 0) | (10 if offset + 64 == padded_length else 0)
        state = chaining_value + [
            value * ones for value in [*INITIAL_VALUES[:4], 0, 0, min(64, length - offset), flags]
        ]
        for _ in range(7):
            for step, (a, b, c, d) in enumerate(STATE_INDEXES):
                for word, first_shift, second_shift in [(block[2 * step], 16, 12), (block[2 * step + 1], 8, 7)]:
                    state[a] = (state[a] + state[b] + word) & mask
                    value = state[d] ^ state[a]
                    state[d] = (value | value << 32) >> first_shift & mask
                    state[c] = (state[c] + state[d]) & mask
                    value = state[b] ^ state[c]
                    state[b] = (value | value << 32) >> second_shift & mask
            block = [block[index] for index in PERMUTATION]
        chaining_value = [state[index] ^ state[index + 8] for index in range(8)]
    columns = [memoryview(value.to_bytes(8 * lane_count, "little")).cast("Q") for value in chaining_value]
    return [struct.pack("<8I", *lane) for lane in zip(*columns)]


def compute_tags(public_key, site, item, keys):
    """Returns the 32-bit tag of `stock.issue` of 1 `item` at `site` for each of `keys`."""
    operation = (
        bytes([2, 0, 0x40, len(site)]) + site.encode() + bytes([0x41, len(item)]) + item.encode() + bytes([0x30, 1])
    )
    [body_hash] = compute_blake3_hashes([b"kumo idempotency body 1\0" + bytes([1, len(operation)]) + operation])
    key_hashes = compute_blake3_hashes([b"kumo idempotency key 1\0" + key.encode() for key in keys])
    prefix = b"kumo request 1\0" + bytes.fromhex(public_key)
    return [
        request_hash[:4]
        for request_hash in compute_blake3_hashes([prefix + key_hash + body_hash for key_hash in key_hashes])
    ]


def run_test(root):
    hub = start_hub(root)
    tablet = add_device(root, hub, "tablet")
    rows = [("north", "rice"), ("south", "insulin")]
    tablet.write_operations(
        [{"type": "stock.receive", "site": site, "item": item, "quantity": 10} for site, item in rows]
    )
    key_lists = [[f"{site}-slip-{index:07}" for index in range(LANE_COUNT)] for site, _ in rows]
    first_tags, second_tags = [
        dict(zip(compute_tags(tablet.public_key, *row, keys), keys)) for row, keys in zip(rows, key_lists)
    ]
    tag = min(first_tags.keys() & second_tags.keys())
    violations = []
    for (site, item), key in zip(rows, [first_tags[tag], second_tags[tag] + ("x" if IS_CONTROL else "")]):
        if site == "south" and "--wipe" in sys.argv:
            for index in range(2_000):
                tablet.send_request(
                    "POST",
                    "/v1/operations",
                    {"type": "kv.put", "key": "k", "value": index},
                    {"Idempotency-Key": f"k{index}"},
                )
            wait_for_convergence([hub, tablet])
            tablet.stop_process()
            shutil.rmtree(tablet.directory / "data")
            tablet.start_process().wait_until_ready()
        operation = json.dumps({"type": "stock.issue", "site": site, "item": item, "quantity": 1})
        result = tablet.run_command("write", operation, "--idempotency-key", key, "--wait", check=False)
        row = get_stock(tablet, site)[item, ""]
        print(f"key {key}: exit code {result.returncode}, {result.stdout.strip()}{result.stderr.strip()}; row {row}")
        if result.returncode == 0 and row[0] != 9:
            violations.append(
                f"the first use of key {key} exits with 0, but {item} has (quantity, needs_recount) {row}; "
                f"expected 9. Open conflicts: {len(hub.list_items('/v1/conflicts'))}"
            )
    return violations


run_scenario(run_test)
