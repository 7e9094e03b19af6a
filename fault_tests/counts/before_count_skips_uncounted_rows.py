"""L1, L7: `before_count` makes a line post nothing even if its row has never been counted, which creates goods.

A truck leaves with rice and beans. The depot's count covers only the rice, and the dispatch is recorded after it.
`--control` dates the dispatch with `occurred_at`, the documented alternative.
"""

import time

from fault_tests.harness.clocks import HOUR_SECONDS, format_time
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_dispatch, build_stock
from fault_tests.harness.options import IS_CONTROL


def run_test(fleet):
    hub = fleet.hub
    hub.write_operations([build_stock("receive", "depot", item, 100) for item in ("rice", "beans")])
    fleet.advance_time(HOUR_SECONDS)
    departure_time = fleet.read_time()
    fleet.advance_time(HOUR_SECONDS)
    hub.write_count("depot", "rice", 70, lists_emptied=False)
    fields = {"occurred_at": format_time(departure_time)} if IS_CONTROL else {"before_count": ["depot"]}
    if not hub.try_operation(
        build_dispatch(hub.create_shipment_code(), "depot", "camp", {"rice": 30, "beans": 30}, **fields),
        refusals=(400, 409),
    ):
        return
    print("in transit:", hub.list_items("/v1/shipments"))
    print(
        "card:",
        [(line["type"], line["change"]) for line in hub.list_items("/v1/stock-card", site="depot", item="beans")],
    )
    # A reconcile starts 5 s after a flag.
    time.sleep(8)
    fleet.check_stock("depot", "rice", 70, accepts_early_receipt=True)
    fleet.check_stock("depot", "beans", 70, accepts_early_receipt=True)


run_fleet_scenario(run_test)
