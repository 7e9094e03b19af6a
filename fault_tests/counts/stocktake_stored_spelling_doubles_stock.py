"""A stocktake cannot count a name that release 0.1.0 stored with extra white space. Following its advice doubles the stock (C9, L3)."""

import os

from fault_tests.harness.files_support import (
    Node,
    convert_to_table,
    read_stocktake_sheet,
    run_scenario,
    wait_until,
    write_csv,
)

DEFAULT_INPUT = {"item": "rice  25kg", "lot": "R1", "quantity": 100, "counted": 99}


def run_test(root, test_input, is_control):
    item, lot = (" ".join(name.split()) if is_control else name for name in (test_input["item"], test_input["lot"]))
    hub = Node(root, "hub")
    new_binary, hub.binary = hub.binary, os.environ["KUMO_BINARY_25C4FD6"]
    hub.run_command("init", "--name", "hub", "--site", "hub", *hub.get_network_arguments())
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
        "stocktake", "import", write_csv(root / "sheet.csv", convert_to_table([record])), "--confirm", check=is_control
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
    if sum((quantities := hub.read_quantities()).values()) != test_input["counted"]:
        violations.append(f"stock is {quantities}; expected a total of {test_input['counted']}")
    return violations


run_scenario(run_test, DEFAULT_INPUT)
