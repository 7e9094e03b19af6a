"""H9: `search` must ignore accents.

Trigger: each `search` is its `item` without the diacritics. With `--control` it is the item itself.
"""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario

DEFAULT_INPUT = {
    "cases": [
        {"item": "đường trắng", "search": "duong trang"},
        {"item": "أرز", "search": "ارز"},
        {"item": "سكّر", "search": "سكر"},
    ]
}


def run_test(root, test_input):
    hub, violations = start_hub(root), []
    for index, case in enumerate(test_input["cases"]):
        hub.write_operation({"type": "stock.receive", "site": f"camp-{index}", "item": case["item"], "quantity": 5})
        search = case["item" if IS_CONTROL else "search"]
        if not hub.list_items("/v1/stock", site=f"camp-{index}", search=search):
            violations.append(f"search={search!a} does not return the item {case['item']!a}")
    return violations


run_scenario(run_test, load_input(DEFAULT_INPUT))
