"""A site's budget delays its view and nothing else, whichever device has the setting, and its bytes are reported.

The hub saves values that exceed the budget. The tablet with the setting reaches the hub through a relay without one.
With --control, the budget covers the values.
"""

import json
import os
import signal

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import poll_until, wait_until

BUDGET_MEGABYTES = 1000 if IS_CONTROL else 0.1
VALUE_BYTES = 30_000


def get_uplink(node):
    return node.get_status()["uplink"]


def count_bytes(uplink):
    return sum(day["byte_count"] for day in uplink["days"])


def check_delay(hub, devices, name):
    """Confirms a value at the hub. Returns once each of `devices` has it, or says that its budget delays it."""
    hub.write_confirmed({"type": "kv.put", "key": name, "value": os.urandom(VALUE_BYTES).hex()})
    length = hub.get_status()["confirmed_length"]

    def is_settled(status):
        return status["confirmed_length"] >= length or "budget of" in (status["uplink"]["view_wait"] or "")

    for device in devices:
        wait_until(lambda device=device: is_settled(device.get_status()), f"the value or its delay on {device}")
        if IS_CONTROL:
            device.wait_for_confirmed_length(length)
        else:
            check_condition(device.get_status()["confirmed_length"] < length, f"{device} has exceeded its budget")
    return length


def check_budget(fleet):
    hub, relay = fleet.hub, fleet.add_device("relay")
    tablet = fleet.add_device("tablet", relay=relay, roles=("writer", "admin"))
    tablet.stop_process()
    tablet.start_process("--uplink-budget-mb-per-day", str(BUDGET_MEGABYTES)).wait_until_ready()
    wait_until(lambda: get_uplink(relay)["budget_member"] == "tablet", "the tablet's budget on the relay")
    tablet.run_command("sync")

    length = check_delay(hub, [relay, tablet], "first")
    result = json.loads(tablet.run_command("sync", "--json").stdout)
    check_condition(result["confirmed_length"] >= length, f"kumo sync has ended at {result}, before {length}")

    check_delay(hub, [relay, tablet], "second")
    for name in ("uploaded", "gathered"):
        receipt = tablet.put_value(name, wait="decided")
        check_condition(receipt["decision"] or IS_CONTROL, f"the budget has delayed a decision: {receipt}")
    check_condition(IS_CONTROL or receipt["status"] == "tentative", "a wait for a decision has downloaded the view")
    tablet.write_operation({"type": "lot.hold", "hold": "recall", "item": "insulin", "lot": "A"})
    check_condition(poll_until(lambda: hub.list_items("/v1/holds"), 60), "the budget has delayed the site's recall")
    receipt = tablet.put_value("own", wait="confirmed")
    check_condition(receipt["status"] == "confirmed", f"the budget has delayed a waited write: {receipt}")

    def list_fleet_bytes():
        return [count_bytes(item["uplink"]) for item in hub.list_items("/v1/fleet", site=relay.site) if item["uplink"]]

    is_reported = poll_until(lambda: count_bytes(get_uplink(tablet)) > 2 * VALUE_BYTES, 60)
    check_condition(is_reported, f"the tablet lacks the relay's bytes: {get_uplink(tablet)}")
    is_reported = poll_until(lambda: sum(byte_count > VALUE_BYTES for byte_count in list_fleet_bytes()) == 2, 60)
    check_condition(is_reported, f"the fleet page lacks the site's bytes: {list_fleet_bytes()}")
    check_condition(b"kumo_uplink_today_bytes " in tablet.get_body("/metrics"), "the metrics lack the site's bytes")

    fleet.disconnect(relay)
    tablet.stop_process()
    relay.stop_process(signal.SIGKILL)
    uplink = get_uplink(tablet.start_process().wait_until_ready(needs_quorum=False))
    check_condition(count_bytes(uplink) > 2 * VALUE_BYTES, f"a restart has lost the site's bytes: {uplink}")
    status, body = tablet.send_request("POST", "/v1/sync")
    check_condition((status, body["error"]["code"]) == (503, "no_quorum"), f"a sync without a hub answers {body}")


run_fleet_scenario(check_budget)
