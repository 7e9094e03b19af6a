"""Amending a partial delivery changes what is in transit, and books no loss (docs/console.md).

Of 100 units, a part of 60 is typed as 6 (or as `--typed=N`). The last 40 arrive, and the typo is then amended. With
--control, it is amended before the last part is received.
"""

import sys

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL, get_option
from fault_tests.harness.shipments import amend_entry, check_figures, receive_rice, start_shipment


def run_test(fleet):
    hub, typed_quantity = fleet.hub, int(get_option("typed", 6))
    shipment, _ = start_shipment(hub, 100)
    part = receive_rice(hub, shipment, typed_quantity, typed_quantity)
    if IS_CONTROL:
        amend_entry(hub, part, 60)
    receive_rice(hub, shipment, hub.list_items("/v1/handoffs")[0]["quantity"], 40)
    if not IS_CONTROL:
        amend_entry(hub, part, 60, **({"partial": True} if "--partial" in sys.argv else {}))
    check_figures(fleet, stock=100)


run_fleet_scenario(run_test)
