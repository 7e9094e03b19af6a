"""I8 (known bug K23): a lot that only one of two concurrent imports has must not be rejected.

Trigger: the later file has more than 10,000 lots. With `--control` it has 10,000.
"""

from fault_tests.harness.api import wait_for_convergence
from fault_tests.harness.deployment import add_device, start_hub
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def run_test(root):
    hub = start_hub(root)
    tablet = add_device(root, hub, "tablet")
    wait_for_convergence([hub, tablet])
    tablet.set_connected(False)
    lot_count = 10_000 if IS_CONTROL else 12_000
    for node, indexes in [(hub, range(0, lot_count, 100)), (tablet, range(lot_count))]:
        node.run_command(
            "import",
            "stock",
            "-",
            input="site,item,quantity\n" + "".join(f"north,item-{index},5\n" for index in indexes),
        )
    tablet.set_connected(True)
    wait_for_convergence([hub, tablet])
    row_count = len(hub.list_items("/v1/stock"))
    return [] if row_count == lot_count else [f"the stock has {row_count} lots; expected {lot_count}"]


run_scenario(run_test)
