"""runbooks3: A device that has not accepted a takeover reports a network fault.

`--control` enrols the new hub before the device goes offline.
"""

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_device, start_hubs, stop_nodes
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import run_takeover
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.waiting import poll_until


def check_status(root):
    hubs = start_hubs(root, 3)
    device = start_device(root, "tablet", hubs)
    device.put_value("before", wait="confirmed", timeout_ms=40000)
    if not IS_CONTROL:
        device.stop_process()
    new_hub = start_device(root, "hub-03", hubs, roles=("writer", "admin"))
    wait_until_synchronized([node for node in (*hubs, new_hub, device) if node.is_running()])
    stop_nodes([*hubs, new_hub, device])
    run_takeover(new_hub)

    device.start_process(peers=[new_hub])
    is_reported = poll_until(lambda: "has not accepted the takeover" in device.describe_status(), 25)
    log_step(device.describe_status())
    if "takeover that this node has not accepted" not in device.log_path.read_text():
        raise RuntimeError("the device has not received the takeover")
    return [] if is_reported else ["the status does not name the takeover after 25 s"]


run_scenario(check_status)
