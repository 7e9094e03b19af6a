"""O1, O9, W1: a device that has a route to a hub must not report that it is out of contact.

A tablet reaches a hub through its camp's relay.
Trigger: that hub has no quorum.
Control: it has one.
"""

import time

from fault_tests.harness.deployment import start_device, start_hubs, stop_nodes
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.waiting import wait_until


def check_hub_contact(root):
    hubs = start_hubs(root, 3)
    relay, tablet = (start_device(root, name, hubs, "camp").stop_process() for name in ("relay", "tablet"))
    relay.start_process(peers=hubs[:1]).wait_until_ready()
    tablet.start_process(peers=[relay]).wait_until_ready()
    if not IS_CONTROL:
        stop_nodes(hubs[1:])
    time.sleep(30)
    receipt = tablet.put_value("reaches-the-hub")
    wait_until(lambda: "error" not in hubs[0].find_receipt(receipt["id"]), "the tablet's write on the hub", 10)
    log_step(next(item for item in hubs[0].get_json("/v1/fleet")["items"] if item["name"] == tablet.name))
    seconds = tablet.get_status()["seconds_since_hub_contact"]
    return (
        [f"the tablet's write has just reached a hub, but seconds_since_hub_contact is {seconds}"]
        if seconds > 15
        else []
    )


run_scenario(check_hub_contact)
