"""console18: `waybill receive --arrived` with the item in another case adds a line, and receives the listed one whole."""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.tables import is_reported, write_csv

DEFAULT_INPUT = {"arrival": "Rice@A17=38", "control_arrival": "rice@A17=38"}


def run_test(root, test_input):
    hub = start_hub(root)
    hub.write_operation({"type": "stock.receive", "site": "depot", "item": "rice", "lot": "A17", "quantity": 40})
    path = write_csv(root / "lines.csv", [["item", "lot", "quantity"], ["rice", "A17", 40]])
    hub.run_command("waybill", "send", path, "--site", "depot", "--to", "camp")
    [shipment] = hub.list_items("/v1/shipments")
    arrival = test_input["control_arrival" if IS_CONTROL else "arrival"]
    if is_reported(hub.run_command("waybill", "receive", shipment["shipment"], "--arrived", arrival, check=IS_CONTROL)):
        return []
    rows = hub.list_items("/v1/stock", site="camp")
    total = sum(row["quantity"] for row in rows)
    return [] if total == 38 else [f"the camp has {total}; expected 38: {rows}"]


run_scenario(run_test, load_input(DEFAULT_INPUT))
