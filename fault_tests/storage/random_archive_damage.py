"""Damages the two files of an only hub's log archive, and checks that no entry of a retired log is confirmed twice.

Each round restarts the hub after one kind of damage, imports the bundles of sampled logs again, and reads their receipts.
"""

import hashlib
import os
import random
import shutil
import time

from fault_tests.harness import signing
from fault_tests.harness.aging import LARGE_VALUE_BYTES, shorten_generations, write_filler_entries
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.signing import encode_varint, sign_first_run
from fault_tests.harness.waiting import poll_until

GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493


def sign_with_base_point(seed, public_key, message):
    """Signs with the nonce 1, which needs no curve arithmetic. It reveals the key, so it suits only a test."""
    commitment = bytes([0x58] + [0x66] * 31)
    scalar = int.from_bytes(hashlib.sha512(seed).digest()[:32], "little") & (1 << 254) - 8 | 1 << 254
    challenge = int.from_bytes(hashlib.sha512(commitment + public_key + message).digest(), "little")
    return commitment + ((1 + challenge * scalar) % GROUP_ORDER).to_bytes(32, "little")


def flip_byte(path, fraction):
    with open(path, "r+b") as file:
        offset = int(path.stat().st_size * fraction)
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


DAMAGE_KINDS = {
    "delete the first": lambda first, mirror: first.unlink(),
    "delete the mirror": lambda first, mirror: mirror.unlink(),
    "truncate both": lambda first, mirror: (os.truncate(first, 100), os.truncate(mirror, mirror.stat().st_size - 9)),
    "index and block": lambda first, mirror: (flip_byte(first, 0.001), flip_byte(mirror, 0.5)),
    "different blocks": lambda first, mirror: (flip_byte(first, 0.3), flip_byte(mirror, 0.7)),
    "both indexes": lambda first, mirror: (flip_byte(first, 0.001), flip_byte(mirror, 0.001)),
    "block and deletion": lambda first, mirror: (flip_byte(first, 0.5), mirror.unlink()),
    "delete the directory": lambda first, mirror: shutil.rmtree(first.parent),
}


def check_damage(cluster):
    hub, tablet = cluster.create_node("hub"), cluster.create_node("tablet")
    cluster.start_database(hub, {tablet: ("writer",)})
    tablet.stop_process()
    shorten_generations(hub, 100)
    signing.sign_ed25519 = sign_with_base_point
    bundles, violations = {}, []
    for index in range(1, 4700):
        entry = encode_varint(int(time.time()) * 2000) + bytes([0, 0, 5])
        entry_id, bundles[entry_id] = sign_first_run(hub, index.to_bytes(16), entry)
        hub.import_bundle(bundles[entry_id])
        if index % 100 == 0:
            hub.wait_until_confirmed(entry_id)
    hub.wait_until_confirmed(entry_id)
    directory = hub.directory / "data/retired-logs"
    for name, damage_files in DAMAGE_KINDS.items():
        for _ in range(8):
            if list(directory.glob("*.mirror")):
                break
            write_filler_entries(hub, 70000, LARGE_VALUE_BYTES)
        hub.stop_process()
        mirror = max(directory.glob("*.mirror"), key=lambda path: path.stat().st_size)
        damage_files(mirror.with_suffix(""), mirror)
        hub.start_process()
        if not poll_until(lambda: (status := hub.get_status())["quorum"] and not status["problems"], 60):
            return [*violations, f"{name}: {hub.describe_status()}"]
        for entry_id in random.sample(list(bundles), 600):
            hub.import_bundle(bundles[entry_id])
            # A hub that recomputes old outcomes answers `catching_up`.
            receipt = poll_until(lambda: "position" in (body := hub.find_receipt(entry_id)) and body, 90)
            if not receipt or receipt["position"] >= 5000:
                violations.append(f"{name}: {receipt}")
                break
        print(
            name,
            hub.send_value("end", wait="confirmed", timeout_ms=20000)[1],
            sorted(path.stat().st_size for path in directory.glob("*")),
        )
    return violations


run_mesh_scenario(check_damage)
