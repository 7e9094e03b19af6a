"""runbooks3: A device that has not accepted a takeover reports a network fault.

`--control` enrols the new hub before the device goes offline.
"""

from fault_tests.harness.runbooks_support import (
    IS_CONTROL,
    create_device,
    create_hubs,
    log_step,
    poll_until,
    run_scenario,
    run_takeover,
    stop_nodes,
    wait_until_synchronized,
)


def check_status(root):
    hubs = create_hubs(root, 3)
    device = create_device(root, "tablet", hubs)
    device.put_value("before", wait=True)
    if not IS_CONTROL:
        device.stop_process()
    new_hub = create_device(root, "hub-03", hubs, roles=("writer", "admin"))
    wait_until_synchronized([node for node in (*hubs, new_hub, device) if node.is_running()])
    stop_nodes([*hubs, new_hub, device])
    run_takeover(new_hub)

    device.start_process([new_hub])
    is_reported = poll_until(lambda: "has not accepted the takeover" in device.describe_status(), 25)
    log_step(device.describe_status())
    if "takeover that this node has not accepted" not in device.log_path.read_text():
        raise RuntimeError("the device has not received the takeover")
    return [] if is_reported else ["the status does not name the takeover after 25 s"]


run_scenario(check_status)
