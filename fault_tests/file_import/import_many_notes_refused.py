"""I6: `import stock` must sum the rows of one lot.

Trigger: each of the lot's `row_count` rows has its own note, such as a serial number. With `--control` all have one note.
"""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario

DEFAULT_INPUT = {"site": "depot", "item": "solar lamp", "quantity": 1, "note_prefix": "serial ", "row_count": 1000}


def run_test(root, test_input):
    hub = start_hub(root)
    row_prefix = "{site},{item},{quantity},{note_prefix}".format(**test_input)
    rows = "".join(f"{row_prefix}{0 if IS_CONTROL else index}\n" for index in range(test_input["row_count"]))
    result = hub.run_command("import", "stock", "-", input=f"site,item,quantity,note\n{rows}", check=False)
    total, expected = (
        sum(row["quantity"] for row in hub.list_items("/v1/stock")),
        test_input["quantity"] * test_input["row_count"],
    )
    return (
        []
        if total == expected
        else [f"the total is {total}; expected {expected}: {result.stderr[:60]} ... {result.stderr[-100:].strip()}"]
    )


run_scenario(run_test, load_input(DEFAULT_INPUT))
