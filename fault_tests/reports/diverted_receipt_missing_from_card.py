"""H17, BR4: a corrected receipt at a third site has no line on a device's card, although the hub's card has one.

A truck for `camp` is diverted to `clinic`. Both record its receipt, so the clinic's becomes a conflict. The camp's is
reversed, and the conflict corrected. `--control` lets the second receipt be at `camp` too.
"""

import time

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_dispatch, build_receipt, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, device, site = fleet.hub, fleet.add_offline_device("clinic"), "camp" if IS_CONTROL else "clinic"
    shipment = hub.create_shipment_code()
    hub.write_operation(build_stock("receive", "depot", "insulin", 100))
    hub.write_operation(build_dispatch(shipment, "depot", "camp", {"insulin": 40}))
    fleet.synchronize(device)
    wrong_receipt = hub.write_operation(build_receipt(shipment, "depot", "camp", "insulin", 40, 40))
    if not device.try_operation(
        build_receipt(shipment, "depot", "camp", "insulin", 40, 40, site=site), refusals=(400, 409)
    ):
        return
    fleet.synchronize(device)
    hub.write_operation({"type": "entry.reverse", "id": wrong_receipt["id"]})
    hub.correct_groups()
    # A hub stores its posting index once 1,024 entries are not indexed.
    hub.write_operations([build_stock("receive", "depot", "rice", 1)] * 2000)
    fleet.synchronize(device)
    time.sleep(8)
    fleet.check_stock(site, "insulin", 40, accepts_early_receipt=True)
    for node in (hub, device):
        card = [(line["type"], line["change"]) for line in node.list_items("/v1/stock-card", site=site, item="insulin")]
        check_condition(card[-1] == ("shipment.receive", 40), f"card on {node.name}: {card}")


run_fleet_scenario(run_test)
