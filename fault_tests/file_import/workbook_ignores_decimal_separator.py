"""A workbook with a text quantity such as `1,200` is refused with the advice to pass --decimal-separator, which has no effect (C14)."""

from fault_tests.harness.files_support import run_scenario, start_hub, write_csv, write_workbook

DEFAULT_INPUT = {"text": "1,200", "decimal_separator": ".", "expected": 1200}


def run_test(root, test_input, is_control):
    rows = [["site", "item", "quantity"], ["depot", "rice", test_input["text"]]]
    path = write_csv(root / "stock.csv", rows) if is_control else write_workbook(root / "stock.xlsx", {"rows": rows})
    hub = start_hub(root)
    result = hub.run_command(
        "import", "stock", path, "--decimal-separator", test_input["decimal_separator"], check=is_control
    )
    if "pass --decimal-separator" in result.stderr:
        return [f"--decimal-separator is given, but the import says: {result.stderr.strip().replace(str(root), '')}"]
    quantities = list(hub.read_quantities().values())
    return (
        [] if result.returncode == 1 or quantities == [test_input["expected"]] else [f"the quantities are {quantities}"]
    )


run_scenario(run_test, DEFAULT_INPUT)
