"""After `recover choose-chain` renames a member, that member's site limit and reservation must not pass to its namesake.

Trigger: both chains enrol a different device as `tablet-7`. --control names the second device `tablet-8`.
"""

import json

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.deployment import start_hubs
from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import back_up_hubs, restore_hubs
from fault_tests.harness.scenario import log_step, run_scenario
from fault_tests.harness.waiting import poll_until


def enrol_device(root, hub, name, site):
    token = json.loads(hub.capture_command("invite", "--name", name, "--site", site, "--json")[1])["token"]
    device = Node(root, name, site, directory_name=f"{name}-{site}")
    device.run_command("join", token, *device.list_network_flags())
    device.read_identity()
    return device.start_process(peers=[hub]).wait_until_ready()


def build_issue(site, **fields):
    return {"type": "stock.issue", "site": site, "item": "insulin", "quantity": 5, **fields}


def run_test(root):
    hubs = start_hubs(root, 1)
    hub = hubs[0]
    for site in "north", "south":
        hub.write_operation(
            {"type": "stock.receive", "site": site, "item": "insulin", "quantity": 100},
            wait="confirmed",
            timeout_ms=40000,
        )
    back_up_hubs(hubs)
    north = enrol_device(root, hub, "tablet-7", "north")
    reservation = {"type": "stock.reserve", "site": "north", "item": "insulin", "quantity": 20}
    hub.write_operation(
        {**reservation, "reservation": "north-stock", "holder": north.name}, wait="confirmed", timeout_ms=40000
    )
    wait_until_synchronized([hub, north])
    north.run_command("bundle", "export", root / "lost.kumo")
    north.stop_process()

    restore_hubs(hubs)
    south = enrol_device(root, hub, "tablet-8" if IS_CONTROL else "tablet-7", "south")
    hub.write_operation(
        {**reservation, "site": "south", "reservation": "south-stock", "holder": south.name},
        wait="confirmed",
        timeout_ms=40000,
    )
    wait_until_synchronized([hub, south])
    south.stop_process().add_setting("configured_peers_only = true")
    settings_path = south.directory / "kumo.toml"
    online_settings = settings_path.read_text()
    settings_path.write_text(online_settings.replace(f'"{hub.address}"', ""))
    receipt = (
        south.start_offline()
        .wait_until_ready(needs_quorum=False)
        .write_operation(build_issue("south", reservation="south-stock"))
    )
    if not receipt["guaranteed"]:
        raise RuntimeError(f"expected a guaranteed receipt, got {receipt}")

    exit_code, output = hub.capture_command("recover", "choose-chain", root / "lost.kumo", "--yes", check=False)
    log_step("choose-chain:", exit_code, output)
    if exit_code:
        return []
    north.run_command("recover", "follow", "--peer", hub.address, "--yes")
    north.start_process().wait_until_ready()
    south.stop_process().start_process(peers=[hub]).wait_until_ready()
    receipt = (
        hub.get_body(f"/v1/operations/{receipt['id']}?wait=confirmed")
        if poll_until(lambda: "status" in hub.find_receipt(receipt["id"]), 20)
        else {}
    )
    wait_until_synchronized([hub, north, south])
    log_step("members:", hub.get_member_roles(), "site rights:", hub.list_items("/v1/site-rights", limit=10000))
    violations = []
    if receipt.get("outcome") != "applied":
        violations.append(
            f"the guaranteed issue of the chosen chain's device at its own site is {receipt.get('outcome')}: {receipt.get('reason')}"
        )
    for device, operation, is_permitted in [
        (south, build_issue("south"), True),
        (south, build_issue("north", reservation="north-stock"), False),
        (north, build_issue("south"), False),
        (north, build_issue("north", reservation="north-stock"), True),
    ]:
        status_code, body = device.send_request("POST", "/v1/operations", operation)
        if (status_code == 200) != is_permitted:
            violations.append(
                f"the device of {device.site} got {status_code} {body.get('error', {}).get('code', '')} for {operation}"
            )
    return violations


run_scenario(run_test)
