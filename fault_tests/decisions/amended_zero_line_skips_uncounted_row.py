"""A stock row equals its shelf or is flagged. `before_count` needs a count of each row (docs/ledger.md).

A waybill of rice and beans arrives, and only rice is counted. The receipt has `before_count`, and beans are typed as 0.
The precheck exempts that line, and its amendment to 30 then adds nothing. With --counted, beans were counted a day
before. With --control, the receipt has `occurred_at` instead.
"""

import sys

from fault_tests.harness.clock_fleet import run_clock_scenario
from fault_tests.harness.clocks import DAY_SECONDS, HOUR_SECONDS, format_time
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import amend_entry, send_waybill
from fault_tests.harness.waiting import RECONCILE_SECONDS


def run_test(fleet):
    hub = fleet.hub
    hub.write_operations(
        [build_stock("receive", site, item, 100) for site in ("depot", "north") for item in ("rice", "beans")]
    )
    if "--counted" in sys.argv:
        hub.write_count("north", "beans", 100)
        fleet.advance_time(DAY_SECONDS)
    _, codes = send_waybill(hub, {"beans": 30, "rice": 40})
    order = {"occurred_at": format_time(fleet.read_time())} if IS_CONTROL else {"before_count": ["north"]}
    fleet.advance_time(HOUR_SECONDS)
    hub.write_count("north", "rice", 140)
    operation = hub.call_api("POST", "/v1/drafts/receipt", codes.encode())["operation"]
    operation["lines"][0]["quantity"] = 0
    if receipt := hub.try_operation({**operation, **order}):
        amend_entry(hub, receipt, 30, item="beans")
        fleet.connect(idle_seconds=RECONCILE_SECONDS)
        fleet.check_stock("north", "beans", 130, accepts_early_receipt=True)


run_clock_scenario(run_test)
