"""A stock row equals its shelf or is flagged. `before_count` needs a count of each row (docs/ledger.md).

A waybill of rice and beans arrives, and only rice is counted. The receipt has `before_count`, and beans are typed as 0.
The precheck exempts that line, and its amendment to 30 then adds nothing. With --counted, beans were counted a day
before. With --control, the receipt has `occurred_at` instead.
"""

from fault_tests.harness.clerks_support import *


def run_test(fleet):
    hub = fleet.hub
    hub.write_lines(
        [build_stock("receive", site, item, 100) for site in ("depot", "north") for item in ("rice", "beans")]
    )
    if "--counted" in sys.argv:
        hub.write_count("north", "beans", 100)
        fleet.advance_time(DAY)
    _, codes = send_waybill(hub, {"beans": 30, "rice": 40})
    order = {"occurred_at": format_time(fleet.read_time())} if IS_CONTROL else {"before_count": ["north"]}
    fleet.advance_time(HOUR)
    hub.write_count("north", "rice", 140)
    operation = hub.send_request("POST", "/v1/drafts/receipt", codes.encode())["operation"]
    operation["lines"][0]["quantity"] = 0
    if receipt := hub.try_operation({**operation, **order}):
        amend_entry(hub, receipt, 30, item="beans")
        fleet.connect(idle_seconds=RECONCILE_SECONDS)
        check_shelf(fleet, "north", "beans", 130)


run_scenario(run_test)
