"""600 valid batches from one offline writer abort the hub at every start (G2, G13, G20, G30).

Each batch offers and cancels one handoff name 500 times. Needs 4.5 GiB of free memory.
`--control` writes the same operations with a distinct handoff name for each pair.
"""

import os
import signal

from fault_tests.harness.deployment import start_proxied_device, start_proxied_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import poll_until

ENTRY_COUNT, ENTRIES_PER_REQUEST, PAIRS_PER_ENTRY = 600, 4, 500
HUB_COUNT = int(os.environ.get("HUB_COUNT", "1"))  # Each hub takes 4.1 GiB.


def build_batch(entry_index):
    operations = []
    for pair_index in range(PAIRS_PER_ENTRY):
        name = f"w-{entry_index}-{pair_index}" if IS_CONTROL else "w"
        operations += [
            {"type": "handoff.offer", "handoff": name, "from": "a", "to": "b", "item": "i", "quantity": 1},
            {"type": "handoff.cancel", "handoff": name},
        ]
    return {"type": "batch", "operations": operations}


def describe_failures(hubs, entry_id, phase):
    """Waits until each of `hubs` has exited or has confirmed `entry_id`, and describes those that did not confirm it."""
    failures = []
    for hub in hubs:
        is_confirmed = lambda: hub.send_request("GET", f"/v1/operations/{entry_id}")[1].get("status") == "confirmed"
        has_finished = poll_until(lambda: hub.process.poll() is not None or is_confirmed(), 80)
        if hub.process.poll() is not None or not has_finished:
            failures.append(f"{phase}: {hub.name} has exit code {hub.process.poll()}: {hub.read_log_end(3)}")
    return failures


def check_hubs(root):
    hubs = start_proxied_hubs(root, HUB_COUNT)
    device = start_proxied_device(root, "tablet", hubs)
    device.send_operations([{"type": "stock.receive", "site": "a", "item": "i", "quantity": 5}], wait="confirmed")
    device.set_connected(False)
    for start in range(0, ENTRY_COUNT, ENTRIES_PER_REQUEST):
        code, body = device.send_operations(map(build_batch, range(start, start + ENTRIES_PER_REQUEST)))
        if 400 <= code < 500 and start == 0 and not IS_CONTROL:
            return []
        if code != 200:
            break
        entry_id = body["items"][-1]["id"]
    wal_bytes = sum(path.stat().st_size for path in device.data_directory.glob("wal/*"))
    print(f"the device acknowledged entries up to {entry_id}, and its WAL has {wal_bytes} bytes")

    device.set_connected(True)
    violations = describe_failures(hubs, entry_id, "after the upload")
    for node in device, *hubs:
        node.stop_process(signal.SIGKILL)
    for hub in hubs:
        hub.spawn_process()
    return violations + describe_failures(hubs, entry_id, "after a restart, with the device stopped")


run_scenario(check_hubs)
