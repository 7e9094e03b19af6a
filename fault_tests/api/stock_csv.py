"""H6 (known bug K25): the total of `kumo stock --csv --view confirmed` must not depend on concurrent moves.

Trigger: the list has more than 10,000 rows, so it takes two pages. With `--control` it has 9,000.
"""

import csv
import threading

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.keyed_load import RECEIVE
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import run_scenario


def run_test(root):
    hub = start_hub(root)
    for page_index in range(9 if IS_CONTROL else 11):
        hub.write_operations([{**RECEIVE, "item": f"item-{page_index}-{index}"} for index in range(1000)])
    hub.write_operation({**RECEIVE, "site": "camp", "item": "insulin", "quantity": 40}, wait="confirmed")
    is_finished = threading.Event()

    def move_stock():
        sites = ["camp", "warehouse"]
        while not is_finished.is_set():
            hub.write_operation(
                {"type": "stock.move", "from": sites[0], "to": sites[1], "item": "insulin", "quantity": 40},
                wait="confirmed",
            )
            sites.reverse()

    def export_total():
        rows = csv.DictReader(hub.run_command("stock", "--csv", "--view", "confirmed").stdout.splitlines())
        return sum(int(row["quantity"]) for row in rows if row["item"] == "insulin")

    thread = threading.Thread(target=move_stock, daemon=True)
    thread.start()
    totals = [export_total() for _ in range(30)]
    is_finished.set()
    thread.join()
    return [] if set(totals) == {40} else [f"the exported totals are {totals}; expected 40"]


run_scenario(run_test)
