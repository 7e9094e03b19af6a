"""A stocktake cannot count a name that release 0.1.0 stored with extra white space. Following its advice doubles the stock (C9, L3)."""

from fault_tests.harness.node import Node
from fault_tests.harness.options import IS_CONTROL, OLD_BINARIES, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import read_quantities
from fault_tests.harness.tables import convert_to_table, read_stocktake_sheet, write_csv
from fault_tests.harness.waiting import wait_until

DEFAULT_INPUT = {"item": "rice  25kg", "lot": "R1", "quantity": 100, "counted": 99}


def run_test(root, test_input):
    item, lot = (" ".join(name.split()) if IS_CONTROL else name for name in (test_input["item"], test_input["lot"]))
    hub = Node(root, "hub")
    new_binary, hub.binary = hub.binary, OLD_BINARIES["0.1.0"]
    hub.run_command("init", "--name", "hub", *hub.list_network_flags())
    hub.token = (hub.directory / "api-token").read_text().strip()
    hub.start_process().wait_until_ready()
    hub.write_operation(
        {"type": "stock.receive", "site": "north", "item": item, "lot": lot, "quantity": test_input["quantity"]},
        wait="confirmed",
    )
    hub.stop_process()
    hub.binary = new_binary
    hub.start_process()
    wait_until(lambda: hub.run_command("confirmer", "trust-disk", check=False).returncode == 0, "trust-disk")
    hub.wait_until_ready().run_command("rules", "upgrade")

    [record] = read_stocktake_sheet(hub, "north")
    record["counted"], violations = test_input["counted"], []
    result = hub.run_command(
        "stocktake", "import", write_csv(root / "sheet.csv", convert_to_table([record])), "--confirm", check=IS_CONTROL
    )
    if result.returncode:
        violations.append(f"the unchanged sheet is refused: {result.stderr.strip()}")
        hub.run_command(
            "stocktake",
            "import",
            write_csv(root / "sheet.csv", convert_to_table([{**record, "stamp": ""}])),
            "--confirm",
            check=False,
        )
    if sum((quantities := read_quantities(hub)).values()) != test_input["counted"]:
        violations.append(f"stock is {quantities}; expected a total of {test_input['counted']}")
    return violations


run_scenario(run_test, load_input(DEFAULT_INPUT))
