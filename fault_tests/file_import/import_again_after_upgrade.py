"""I7: opening stock must count once, also if release 0.1.0 imported it.

Trigger: the node is upgraded between two imports of one file, after the lot has moved. With `--control` it stays on 0.1.0.
"""

import os

from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL, OLD_BINARIES
from fault_tests.harness.scenario import run_scenario

STOCK_CSV = "site,item,quantity\ndepot,insulin,40\n"


def run_test(root):
    hub = (
        Node(root, "hub", binary=OLD_BINARIES["0.1.0"], uses_quic=False).initialize().start_process().wait_until_ready()
    )
    hub.run_command("import", "stock", "-", input=STOCK_CSV)
    hub.write_operation(
        {"type": "stock.move", "from": "depot", "to": "camp", "item": "insulin", "quantity": 40}, wait="confirmed"
    )
    hub.stop_process()
    if not IS_CONTROL:
        hub.binary = os.environ["KUMO_BINARY"]
    hub.start_process().wait_until_ready()
    print(hub.run_command("import", "stock", "-", input=STOCK_CSV, check=False).stdout)
    total_quantity = sum(row["quantity"] for row in hub.list_items("/v1/stock"))
    return [] if total_quantity == 40 else [f"the total quantity is {total_quantity}; expected 40"]


run_scenario(run_test)
