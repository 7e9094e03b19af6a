"""A receipt that says `duplicate` is final (docs/guarantees.md), and tells the client that its write is saved.

A tablet's issue is confirmed, and the tablet is wiped. It catches up, goes offline, and answers the client's retry with
`duplicate`. An admin demotes it meanwhile, and later restores its role. With --control, the admin changes nothing.

--client-key: the client chooses the key.
"""

import shutil
import signal
import sys

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def set_role(hub, device, role):
    change = {"name": device.name, "public_key": device.public_key, "roles": [role]}
    hub.call_api("POST", "/v1/members?demote=true", [change])


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_device("tablet")
    hub.write_confirmed(build_stock("receive", "north", "rice", 100))
    fleet.connect(tablet)
    operation, key = build_stock("issue", "north", "rice", 10), "issue-10"
    if "--client-key" not in sys.argv:
        key = tablet.call_api("POST", "/v1/idempotency-keys", operation)["key"]
    request = ("POST", "/v1/operations", operation, {"Idempotency-Key": key})
    tablet.call_api(*request)
    fleet.connect(tablet)
    tablet.stop_process(signal.SIGKILL)
    shutil.rmtree(tablet.directory / "data")
    tablet.start_process()
    fleet.connect(tablet)
    fleet.disconnect(tablet)
    if (receipt := tablet.call_api(*request))["reason"] != "duplicate":
        raise RuntimeError(f"the receipt of the retry is {receipt}; expected the reason `duplicate`")
    if not IS_CONTROL:
        set_role(hub, tablet, "reader")
    fleet.connect(tablet)
    if not IS_CONTROL:
        set_role(hub, tablet, "writer")
    fleet.connect(tablet)
    print("stock:", hub.get_stock_row("north", "rice"), "conflicts:", hub.list_items("/v1/conflicts"))
    receipt = tablet.call_api(*request)
    check_condition(receipt["reason"] in (None, "duplicate"), f"the next retry returns {receipt}")


run_fleet_scenario(run_test)
