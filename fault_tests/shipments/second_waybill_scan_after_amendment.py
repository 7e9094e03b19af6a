"""A second scan of a waybill that is wholly received must be refused.

The camp receives it offline, while the depot amends one line of the dispatch. The control omits the amendment.
"""

import json

from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import get_stock


def run_test(root):
    hub = start_hub(root)
    tablet = add_device(root, hub, "tablet")
    hub.write_operations(
        [{"type": "stock.receive", "site": "depot", "item": item, "quantity": 100} for item in ("rice", "oil")]
    )
    wait_for_convergence([hub, tablet])
    tablet.set_connected(False)
    result = hub.run_command(
        "waybill",
        "send",
        "-",
        "--site",
        "depot",
        "--to",
        "north",
        "--completed",
        "--json",
        input="item,quantity\nrice,40\noil,5\n",
    )
    [shipment] = hub.list_items("/v1/shipments")
    codes = hub.get_json("/v1/waybill", shipment=shipment["shipment"])["codes"]
    if not IS_CONTROL:
        hub.run_command("amend", json.loads(result.stdout)["id"], "--item", "rice", "--quantity", "38")
    tablet.run_command("waybill", "receive", *codes, "--arrived", "rice=37", "--close")
    tablet.set_connected(True)
    wait_for_convergence([hub, tablet])
    expected_stock = get_stock(tablet, "north")
    result = tablet.run_command("waybill", "receive", *codes, check=False)
    print(f"the second scan exits with {result.returncode}: {result.stdout}{result.stderr}")
    stock = get_stock(tablet, "north")
    return (
        []
        if stock == expected_stock
        else [f"the second scan changes (quantity, needs_recount) from {expected_stock} to {stock}"]
    )


run_scenario(run_test)
