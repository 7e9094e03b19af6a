"""A workbook's lot is read without its number format, so it gets another name than in the sheet's CSV export (C12, C13)."""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import read_quantities
from fault_tests.harness.tables import is_reported, write_csv
from fault_tests.harness.workbook import write_workbook

DEFAULT_INPUT = {
    "quantity": 50,
    "lots": [
        {"cell": {"number": 417, "format": "00000"}, "displayed_text": "00417"},
        {"cell": {"date": "2027-03-01", "format": "yyyy-mm"}, "displayed_text": "2027-03"},
    ],
}


def run_test(root, test_input):
    def build_rows(field):
        return [
            ["site", "item", "lot", "quantity"],
            *(["clinic", "amoxicillin", lot[field], test_input["quantity"]] for lot in test_input["lots"]),
        ]

    hub = start_hub(root)
    path = write_workbook(root / "stock.xlsx", {"rows": build_rows("displayed_text" if IS_CONTROL else "cell")})
    if is_reported(hub.run_command("import", "stock", path, check=IS_CONTROL)):
        return []
    expected = {("clinic", "amoxicillin", lot["displayed_text"]): test_input["quantity"] for lot in test_input["lots"]}
    violations = []
    if (quantities := read_quantities(hub)) != expected:
        violations.append(f"stock is {quantities}, expected {expected}")
    for lot in test_input["lots"]:
        if not hub.get_json("/v1/reports/recall", item="amoxicillin", lot=lot["displayed_text"])["stock"]:
            violations.append(f"a recall of lot {lot['displayed_text']!r} finds no stock")
    hub.run_command("import", "stock", write_csv(root / "stock.csv", build_rows("displayed_text")), check=False)
    if (total := sum(read_quantities(hub).values())) != sum(expected.values()):
        violations.append(
            f"after an import of the same sheet as CSV, the total is {total}; expected {sum(expected.values())}"
        )
    return violations


run_scenario(run_test, load_input(DEFAULT_INPUT))
