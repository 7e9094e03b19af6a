"""L1, R1, R4: a reconcile removes a receipt that a count included, and the reversal of that receipt removes it again.

A tablet counts 150 after a delivery of 50, and records the delivery two minutes later, so it shows 200. It uploads,
and disconnects before the reconcile. Its clerk then reverses the receipt, and the tablet shows 150.
`--control` reverses it before the upload.
"""

import time

from fault_tests.harness.clocks import DAY_SECONDS, HOUR_SECONDS
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub, camp = fleet.hub, fleet.add_offline_device("camp")
    hub.write_operation(build_stock("receive", "camp", "insulin", 100))
    fleet.synchronize(camp)
    fleet.advance_time(HOUR_SECONDS)
    camp.write_count("camp", "insulin", 100, lists_emptied=False)
    fleet.advance_time(DAY_SECONDS)
    camp.write_count("camp", "insulin", 150, lists_emptied=False)
    fleet.advance_time(120)
    receipt = camp.write_operation(build_stock("receive", "camp", "insulin", 50))
    reversal = {"type": "entry.reverse", "id": receipt["id"], "note": "the count includes it"}
    if IS_CONTROL:
        camp.write_operation(reversal)
    hub.call_api("POST", "/v1/bundle", camp.call_api("GET", "/v1/bundle"))
    wait_until(lambda: hub.get_receipt(receipt)["status"] == "confirmed", "the confirmation of the receipt")
    fleet.wait_for_reconciliation("camp", "insulin")
    fleet.check_stock("camp", "insulin", 150, accepts_early_receipt=True)
    if not IS_CONTROL:
        print("the tablet before the reversal:", camp.get_stock_row("camp", "insulin")["quantity"])
        camp.write_operation(reversal)
    print("the tablet after the reversal:", camp.get_stock_row("camp", "insulin")["quantity"])
    fleet.synchronize(camp)
    # A reconcile starts 5 s after a flag.
    time.sleep(8)
    fleet.check_stock("camp", "insulin", 150, accepts_early_receipt=True)


run_fleet_scenario(run_test)
