"""A catalogue import saves a row of column names as an item or a site, and then misreads the columns below it (C14)."""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.tables import is_reported, write_csv

DEFAULT_INPUT = {
    "kind": "items",
    "rows": [["item", "name", "unit"], ["R1", "Rice", "bag"], ["item", "unit", "name"], ["S2", "box", "Soap"]],
    "control_rows": [["item", "name", "unit"], ["R1", "Rice", "bag"], ["item", "name", "unit"], ["S2", "Soap", "box"]],
    "expected_names": {"R1": "Rice", "S2": "Soap"},
}


def run_test(root, test_input):
    kind = test_input["kind"]
    hub = start_hub(root)
    path = write_csv(root / "list.csv", test_input["control_rows" if IS_CONTROL else "rows"])
    if is_reported(hub.run_command("import", kind, path, check=IS_CONTROL)):
        return []
    names = {entry[kind.removesuffix("s")]: entry["name"] for entry in hub.list_items(f"/v1/{kind}")}
    return (
        []
        if names == test_input["expected_names"]
        else [f"the catalogue has {names}, expected {test_input['expected_names']}"]
    )


run_scenario(run_test, load_input(DEFAULT_INPUT))
