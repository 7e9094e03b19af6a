"""A device at a site with no link must prune its history like any other device.

Trigger: the device gets 500,000 entries through bundles. With --control it is linked instead. A device builds its snapshot 5 to 10
minutes after the last candidate, so this script takes up to 12 minutes.
"""

import time

from fault_tests.harness.aging import write_filler_entries
from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_device, start_hubs
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import log_step, run_scenario

PRUNING_TIMEOUT = 660


def run_test(root):
    hubs = start_hubs(root, 1)
    hub, device = hubs[0], start_device(root, "tablet", hubs)
    if not IS_CONTROL:
        device.stop_process().start_offline().wait_until_ready(needs_quorum=False)
    for _ in range(5):
        write_filler_entries(hub, 100_000, value_bytes=40, key_count=1000)
        if not IS_CONTROL:
            time.sleep(2)
            hub.run_command(
                "bundle", "export", root / "back.kumo", "--from-checkpoint", device.get_status()["checkpoint_count"]
            )
            device.run_command("bundle", "import", root / "back.kumo")
    wait_until_synchronized([hub, device])
    measure_history = lambda: sum(path.stat().st_size for path in (device.directory / "data/history").iterdir())
    deadline = time.monotonic() + PRUNING_TIMEOUT
    while time.monotonic() < deadline:
        if device.send_request("GET", "/v1/history?from=1000&limit=1")[0] == 410:
            log_step(f"pruned; the history has {measure_history()} bytes")
            return []
        time.sleep(5)
    return [
        f"after {PRUNING_TIMEOUT} s, the device stores all {device.get_status()['confirmed_length']} entries in {measure_history()} bytes"
    ]


run_scenario(run_test)
