"""L3, H9: the text with which an item was written must find it as `search`, as it does as the `item` filter.

Trigger: each of `items` has an invisible character, as scanned or pasted text does. With `--control` those are left out.
"""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario

DEFAULT_INPUT = {"items": ["KIT417\u001d", "\u200ftarpaulin", "amoxi\u00adcillin"]}


def run_test(root, test_input):
    hub, violations = start_hub(root), []
    for item in test_input["items"]:
        item = "".join(filter(str.isprintable, item)) if IS_CONTROL else item
        hub.write_operation({"type": "stock.receive", "site": "north", "item": item, "quantity": 5})
        [row] = hub.list_items("/v1/stock", item=item)
        if row not in hub.list_items("/v1/stock", search=item):
            violations.append(f"item={item!a} returns the row, but search={item!a} does not")
    return violations


run_scenario(run_test, load_input(DEFAULT_INPUT))
