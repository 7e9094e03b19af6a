"""A new tablet that has never run must be able to spend its confirmed share (L14, L15, O1).

It is created with step 2 of the deployment, is switched off, and first starts in a camp without an uplink, where it
catches up from another tablet. In the control, it does not reboot between `kumo init` and that start.
"""

import time

from fault_tests.harness.hosts import run_hosts_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import require_setup
from fault_tests.harness.waiting import poll_until


def check_promise(network):
    hub = network.create_hubs()[0]
    site = network.create_site("camp-1", 11)
    relay = network.enrol_device(hub, "tablet-1", site, 11, "--site", "camp-1")
    tablet = network.create_host("tablet-2")
    key = tablet.run_command(
        "init", "--database", network.database_id, "--site", "camp-1", "--peer", "hub-00=hub-00.example.org:7400"
    ).stdout.strip()
    (network.directory / "devices.csv").write_text(f"name,public_key,roles\ntablet-2,{key},writer\n")
    hub.run_command("import", "members", "devices.csv")
    hub.write_operation({"type": "member.set_sites", "member": "tablet-2", "sites": ["camp-1"]}, "--wait")
    hub.write_operation({"type": "item.set", "item": "insulin", "protected": True}, "--wait")
    hub.write_operation({"type": "stock.receive", "site": "camp-1", "item": "insulin", "quantity": 100}, "--wait")
    require_setup(
        poll_until(
            lambda: len(relay.run_json("reservations", "--view", "confirmed")["items"]) == 2,
            30,
            interval=0.3,
            ignore=(),
        ),
        "no shares were granted",
    )
    site.set_uplink(False)
    if not IS_CONTROL:
        tablet.cut_power()
    tablet.attach_to_site(site, 12)
    tablet.start_process()
    require_setup(
        poll_until(lambda: tablet.get_status()["state"] == "ready", 90, interval=0.3, ignore=()), "tablet-2 got no view"
    )
    time.sleep(10)
    issue = {"type": "stock.issue", "site": "camp-1", "item": "insulin", "quantity": 1, "completed": True}
    error = tablet.write_operation(issue, check=False).get("error")
    print(tablet.run_command("reservations").stdout, tablet.run_command("status").stdout)
    if error:
        return f"tablet-2 has never written and holds 50 vials, but: {error['message']}"


run_hosts_scenario(check_promise)
