"""L1, L19, R6: a receipt line of 0 that follows a count sets no flag, and neither does its amendment to the real quantity.

50 arrive. A count finds them, and the receipt is recorded a minute later, with 0 for that line. `--control` types 5 instead of 0.
"""

import time

from fault_tests.harness.clocks import HOUR_SECONDS
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_dispatch, build_receipt, build_stock
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub = fleet.hub
    hub.write_operations([build_stock("receive", site, "insulin", 100) for site in ("depot", "camp")])
    shipment = hub.create_shipment_code()
    hub.write_operation(build_dispatch(shipment, "depot", "camp", {"insulin": 50}))
    fleet.advance_time(HOUR_SECONDS)
    hub.write_count("camp", "insulin", 150, lists_emptied=False)
    fleet.advance_time(60)
    receipt = hub.write_operation(build_receipt(shipment, "depot", "camp", "insulin", 50, 5 if IS_CONTROL else 0))
    fleet.advance_time(60)
    hub.run_command("amend", receipt["id"], "--quantity", "50")
    # A reconcile starts 5 s after a flag.
    time.sleep(8)
    fleet.check_stock("camp", "insulin", 150, accepts_early_receipt=True)


run_fleet_scenario(run_test)
