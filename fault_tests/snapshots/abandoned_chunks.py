"""Shows that the chunks of abandoned snapshot downloads fill a device's disk, and are never removed.

A device that is far behind has a disk of five times the snapshot's size, on which a catch-up fits. It receives 60% of
the snapshot's size in each connection and then restarts, while the hub confirms 65,536 operations with 6% handoffs. Each
start abandons the chunks of the previous one. Once the disk is full, the device gets an unlimited link and one more
restart. It does not catch up, because unused chunks are removed only after a download ends, and it refuses writes once
the remaining space is used.

The database has rules version 4, as in release 0.2.0. Under version 5 these operations give a snapshot of 0.3 MB, and a
disk of five times that size cannot store the script's own 1,000 writes of 1 kB, so --rules-5 writes random values too.

Exit code: 1 if the device then refuses writes or stays behind, 0 if not, 2 after a setup error.
--control cuts the link between connections, but does not restart the device.
The disk is a tmpfs in a private mount namespace, which needs `unshare` and user namespaces.
"""

import random
import subprocess
import sys
import time

from fault_tests.harness.downloads import (
    LimitedProxy,
    build_handoff_load,
    enrol_downloader,
    measure_stored_bytes,
    wait_for_newest_snapshot,
    wait_for_view,
    write_batches,
)
from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import CLEANUP, enter_namespaces, run_scenario

MAX_CONNECTION_COUNT = 14
DISK_FACTOR = 5
RECOVERY_TIMEOUT = 45
SESSION_FRACTION = 0.6
LINK_BYTES_PER_SECOND = 4_000_000
RULES_VERSION = 5 if "--rules-5" in sys.argv else 4


def send_write(device):
    """Returns the HTTP status of one local write with a note, and its error code."""
    operation = {"type": "stock.receive", "site": "camp", "item": "nets", "quantity": 1, "note": "n" * 1000}
    status_code, response = device.send_request("POST", "/v1/operations?timeout_ms=5000", operation)
    return status_code, response.get("error", {}).get("code")


def restart_device(device):
    device.stop_process()
    device.start_process()
    wait_for_view(device)


def run_test(root):
    rng = random.Random(1)
    hub = Node(root, "hub").initialize(None, "--no-quic", "--rules-version", RULES_VERSION, configured_peers_only=False)
    hub.start_process()
    wait_for_view(hub)
    write_batches(hub, [{"type": "stock.receive", "site": "depot", "item": "rice", "quantity": 10**9}])

    disk_directory = root / "device"
    disk_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", disk_directory], check=True)
    CLEANUP.callback(subprocess.run, ["umount", disk_directory])
    proxy = LimitedProxy(hub, LINK_BYTES_PER_SECOND)
    device = enrol_downloader(root, hub, "device", proxy)
    proxy.allow_bytes(10**12)
    device.start_process()
    wait_for_view(device, wait_for_view(hub))
    device.stop_process()
    proxy.allow_bytes(0)

    write_batches(hub, build_handoff_load(rng, 65_536, 131_072, RULES_VERSION == 5))
    # Incompressible values that are overwritten make the history larger than the snapshot, as on an old database.
    for _ in range(8):
        write_batches(
            hub, [{"type": "kv.put", "key": "report", "value": rng.randbytes(30_000).hex()} for _ in range(100)]
        )
    write_batches(hub, build_handoff_load(rng, 0, 65_536, RULES_VERSION == 5))
    wait_for_newest_snapshot(hub)
    reference = enrol_downloader(root, hub, "reference")
    reference.start_process()
    missed_length = wait_for_view(reference, wait_for_view(hub))
    snapshot_bytes = reference.get_status()["bytes_received"]
    if (rules_version := reference.get_status()["rules_version"]) != RULES_VERSION:
        raise RuntimeError(f"the measured snapshot has rules_version {rules_version}; expected {RULES_VERSION}")
    reference.stop_process()
    hub.call_api("DELETE", "/v1/members/reference")
    disk_bytes = DISK_FACTOR * snapshot_bytes
    subprocess.run(["mount", "-o", f"remount,size={disk_bytes}", disk_directory], check=True)
    reference_bytes = measure_stored_bytes(reference)
    print(f"snapshot_bytes={snapshot_bytes} disk_bytes={disk_bytes} reference_bytes={reference_bytes}")

    def is_caught_up():
        return device.get_status()["confirmed_length"] >= missed_length

    def is_disk_full():
        return any("full" in problem for problem in device.get_status()["problems"])

    restart_device(device)
    for connection_index in range(1, MAX_CONNECTION_COUNT + 1):
        proxy.allow_bytes(int(snapshot_bytes * SESSION_FRACTION))
        deadline = time.monotonic() + 20
        while proxy.remaining_bytes > 0 and time.monotonic() < deadline and not is_caught_up() and not is_disk_full():
            time.sleep(0.1)
        time.sleep(2)
        chunk_bytes = sum(measure_stored_bytes(device, directory) for directory in ("snapshot", "steps"))
        print(
            f"connection_index={connection_index} stored_chunk_bytes={chunk_bytes} write={send_write(device)}",
            flush=True,
        )
        if connection_index == 1 and (is_caught_up() or not chunk_bytes):
            raise RuntimeError(f"the first connection left no partial download: stored_chunk_bytes={chunk_bytes}")
        if is_caught_up() or is_disk_full():
            break
        write_batches(hub, build_handoff_load(rng, 1_966, 65_536, RULES_VERSION == 5))
        wait_for_newest_snapshot(hub)
        if not IS_CONTROL:
            restart_device(device)

    proxy.allow_bytes(10**12)
    if not IS_CONTROL:
        restart_device(device)
    deadline = time.monotonic() + RECOVERY_TIMEOUT
    while time.monotonic() < deadline and not is_caught_up():
        time.sleep(0.5)
    write_results = [send_write(device) for _ in range(1000)]
    refusals = [result for result in write_results if result[0] != 200]
    print(f"caught_up={is_caught_up()} refused_writes={len(refusals)} of {len(write_results)} {refusals[:1]}")
    print(f"problems={device.get_status()['problems']}")
    print(f"stored_chunk_bytes={measure_stored_bytes(device, 'snapshot')}")
    return ["the device refuses writes or stays behind"] if refusals or not is_caught_up() else []


enter_namespaces("-Urm")
run_scenario(run_test)
