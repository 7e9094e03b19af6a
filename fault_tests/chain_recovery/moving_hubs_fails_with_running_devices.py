"""O20: the three steps of "move the hubs instead" must end with a working quorum.

Trigger: devices of the hubs' former chain keep running, and reconnect between steps 1 and 2.
Control: they are stopped.
"""

import time

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_device, start_hubs, stop_nodes
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hubs, restore_hubs
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.waiting import poll_until


def check_recipe(root):
    hubs = start_hubs(root, 3)
    tablet = start_device(root, "tablet", hubs)
    others = [start_device(root, f"other-{index}", hubs).stop_process() for index in range(3)]
    back_up_hubs(hubs)
    tablet.wait_until_ready().put_value("device-chain", wait="confirmed", timeout_ms=40000)
    tablet.stop_process()
    restore_hubs(hubs)
    for other, hub in zip(others, hubs):
        for _ in range(5):
            (other if other.is_running() else other.start_process(peers=[hub])).wait_until_ready().put_value(
                "hub-chain", wait="confirmed", timeout_ms=40000
            )
    wait_until_synchronized(hubs + others)
    stop_nodes(hubs + others if IS_CONTROL else hubs)
    tablet.start_process(peers=[]).wait_until_ready(needs_quorum=False)
    for hub in hubs:
        hub.run_command("recover", "follow", "--peer", tablet.address, "--merge-later", "--yes")
    for hub in hubs:
        hub.start_process()
    time.sleep(10)
    results = [hub.trust_disk(accept_data_loss=True, check=False) for hub in hubs]
    bundles = [path for hub in hubs for path in hub.directory.glob("unmerged-*.kumo")]
    results.append(hubs[0].capture_command("recover", "choose-chain", *bundles, "--yes", check=False))
    if not results[-1][0] and poll_until(lambda: hubs[0].get_status()["quorum"], 15):
        return []
    return [f"the commands returned {results}; {hubs[0].describe_status()}"]


run_scenario(check_recipe)
