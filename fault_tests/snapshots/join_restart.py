"""Shows that a device which restarts during its first download starts that download again.

A new device receives 60% of the snapshot's size in each of four connections. Between connections it restarts, and the hub
confirms 65,536 operations, which is 39 minutes of the fleet's work, with 6% handoffs. Rows with hashed keys change
nearly every chunk, and the interrupted snapshot is only remembered in memory, so the device never becomes usable.

Exit code: 1 if the device has no view after four connections, 0 if it has one, 2 after a setup error.
--control cuts the link between connections, but does not restart the device.
"""

import random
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
from fault_tests.harness.scenario import run_scenario

CONNECTION_COUNT = 4
SESSION_FRACTION = 0.6
LINK_BYTES_PER_SECOND = 2_000_000


def run_test(root):
    rng = random.Random(1)
    hub = Node(root, "hub").initialize(None, "--no-quic", configured_peers_only=False)
    hub.start_process()
    wait_for_view(hub)
    write_batches(hub, [{"type": "stock.receive", "site": "depot", "item": "rice", "quantity": 10**9}])
    write_batches(hub, build_handoff_load(rng, 98_304, 196_608))
    wait_for_newest_snapshot(hub)
    snapshot_bytes = measure_stored_bytes(hub, "snapshot")
    # Incompressible values that are overwritten make the history larger than the snapshot, as on an old database.
    value_count = 3 * snapshot_bytes // 30_000
    for _ in range(0, value_count, 100):
        write_batches(
            hub, [{"type": "kv.put", "key": "report", "value": rng.randbytes(30_000).hex()} for _ in range(100)]
        )
    write_batches(hub, build_handoff_load(rng, 0, 65_536))
    wait_for_newest_snapshot(hub)
    reference = enrol_downloader(root, hub, "reference")
    reference.start_process()
    wait_for_view(reference, wait_for_view(hub))
    snapshot_bytes = reference.get_status()["bytes_received"]
    reference.stop_process()
    hub.call_api("DELETE", "/v1/members/reference")
    print(f"an uninterrupted join downloads {snapshot_bytes} bytes")

    proxy = LimitedProxy(hub, LINK_BYTES_PER_SECOND)
    device = enrol_downloader(root, hub, "device", proxy)
    device.start_process()
    for connection_index in range(1, CONNECTION_COUNT + 1):
        proxy.allow_bytes(int(snapshot_bytes * SESSION_FRACTION))
        deadline = time.monotonic() + 90
        time.sleep(1)
        while proxy.remaining_bytes > 0 and device.get_status()["confirmed_length"] in (0, None):
            if time.monotonic() > deadline:
                raise RuntimeError(
                    f"connection_index {connection_index} left remaining_bytes={proxy.remaining_bytes} after 90 s"
                )
            time.sleep(0.1)
        time.sleep(3)
        status = device.get_status()
        stored_bytes = measure_stored_bytes(device, "snapshot")
        print(
            f"connection_index={connection_index} state={status['state']} confirmed_length={status['confirmed_length']} "
            f"stored_chunk_bytes={stored_bytes} download={status['snapshot_download']}",
            flush=True,
        )
        if status["confirmed_length"]:
            return []
        if not IS_CONTROL:
            device.stop_process()
        write_batches(hub, build_handoff_load(rng, 1_966, 65_536))
        wait_for_newest_snapshot(hub)
        if not IS_CONTROL:
            device.start_process()
    return [f"no view after {CONNECTION_COUNT * SESSION_FRACTION:.1f} times the bytes of an uninterrupted join"]


run_scenario(run_test)
