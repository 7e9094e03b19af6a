"""A new tablet that has never run must be able to spend its confirmed share (L14, L15, O1).

It is created with step 2 of the deployment, is switched off, and first starts in a camp without an uplink, where it
catches up from another tablet. In the control, it does not reboot between `kumo init` and that start.
"""

import time

from fault_tests.harness.rollout_support import IS_CONTROL, require, run_script, wait_until


def check_promise(network):
    hub = network.create_hubs()[0]
    site = network.create_site("camp-1", 11)
    relay = network.enrol_device(hub, "tablet-1", site, 11, "--site", "camp-1")
    tablet = network.create_host("tablet-2")
    key = tablet.run(
        "init", "--database", network.database_id, "--site", "camp-1", "--peer", "hub-00=hub-00.example.org:7400"
    ).stdout.strip()
    (network.directory / "devices.csv").write_text(f"name,public_key,roles\ntablet-2,{key},writer\n")
    hub.run("import", "members", "devices.csv")
    hub.write({"type": "member.set_sites", "member": "tablet-2", "sites": ["camp-1"]}, "--wait")
    hub.write({"type": "item.set", "item": "insulin", "protected": True}, "--wait")
    hub.write({"type": "stock.receive", "site": "camp-1", "item": "insulin", "quantity": 100}, "--wait")
    require(
        wait_until(lambda: len(relay.run_json("reservations", "--view", "confirmed")["items"]) == 2),
        "no shares were granted",
    )
    site.set_uplink(False)
    if not IS_CONTROL:
        tablet.cut_power()
    tablet.attach_to_site(site, 12)
    tablet.start()
    require(wait_until(lambda: tablet.get_status()["state"] == "ready", 90), "tablet-2 got no view")
    time.sleep(10)
    issue = {"type": "stock.issue", "site": "camp-1", "item": "insulin", "quantity": 1, "completed": True}
    error = tablet.write(issue, check=False).get("error")
    print(tablet.run("reservations").stdout, tablet.run("status").stdout)
    if error:
        return f"tablet-2 has never written and holds 50 vials, but: {error['message']}"


run_script(check_promise)
