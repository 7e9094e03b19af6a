"""L1, L19, R6: a receipt line of 0 that follows a count sets no flag, and neither does its amendment to the real quantity.

50 arrive. A count finds them, and the receipt is recorded a minute later, with 0 for that line. `--control` types 5 instead of 0.
"""

from fault_tests.harness.goods_support import *


def run_test(fleet):
    hub = fleet.hub
    hub.write_lines([build_stock("receive", site, "insulin", 100) for site in ("depot", "camp")])
    shipment = hub.create_shipment_code()
    hub.write_operation(build_dispatch(shipment, "depot", "camp", {"insulin": 50}))
    fleet.advance_clocks(HOUR_SECONDS)
    hub.write_count("camp", "insulin", 150)
    fleet.advance_clocks(60)
    receipt = hub.write_operation(build_receipt(shipment, "depot", "camp", "insulin", 50, 5 if IS_CONTROL else 0))
    fleet.advance_clocks(60)
    hub.run_command("amend", receipt["id"], "--quantity", "50")
    # A reconcile starts 5 s after a flag.
    time.sleep(8)
    fleet.check_stock("camp", "insulin", 150)


run_scenario(run_test)
