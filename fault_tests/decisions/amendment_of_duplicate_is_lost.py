"""After a wipe, a retry counts once, and an amendment of its first attempt should still apply.

An offline tablet mistypes a receipt of 100 as 7. A second tablet imports its bundle, and amends that. The first is
wiped, and its retry is merged first. With --control, the second tablet is merged before the retry.
"""

import shutil

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.shipments import amend_entry, check_figures, start_shipment
from fault_tests.harness.waiting import RECONCILE_SECONDS, wait_until


def run_test(fleet):
    shipment, _ = start_shipment(fleet.hub, 100)
    tablet, peer = fleet.add_device("tablet"), fleet.add_device("peer")
    fleet.connect(tablet, peer, idle_seconds=0)
    fleet.disconnect(tablet, peer)
    route = {"shipment": shipment, "from": "depot", "to": "north", "site": "north"}
    operation = {"type": "shipment.receive", **route, "lines": [{"item": "rice", "expected": 100, "quantity": 7}]}
    headers = {"Idempotency-Key": tablet.call_api("POST", "/v1/idempotency-keys", operation)["key"]}
    receipt = tablet.call_api("POST", "/v1/operations", operation, headers)
    peer.import_from(tablet)
    amend_entry(peer, receipt, 100)
    tablet.stop_process()
    shutil.rmtree(tablet.directory / "data")
    tablet.start_process()
    fleet.connect(*[peer] * IS_CONTROL, tablet, idle_seconds=0)
    wait_until(lambda: tablet.call_api("POST", "/v1/operations?wait=confirmed", operation, headers), "the retry")
    fleet.connect(peer, tablet, idle_seconds=RECONCILE_SECONDS)
    check_figures(fleet, stock=100)


run_fleet_scenario(run_test)
