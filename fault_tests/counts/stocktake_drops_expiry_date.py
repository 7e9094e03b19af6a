"""A stocktake drops the `expires_on` of a lot that is added to its sheet, without a warning, so expired goods are issued (C9, L13)."""

from fault_tests.harness.deployment import start_hub
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import read_expiry_dates
from fault_tests.harness.tables import convert_to_table, is_reported, read_stocktake_sheet, write_csv

DEFAULT_INPUT = {"site": "clinic", "item": "insulin", "lot": "N4", "expires_on": "2020-11-30", "counted": 20}


def run_test(root, test_input):
    site, item, lot, date = (test_input[field] for field in ("site", "item", "lot", "expires_on"))
    hub = start_hub(root)
    hub.write_operation({"type": "stock.receive", "site": site, "item": item, "lot": "listed", "quantity": 5})
    record = {"site": site, "item": item, "lot": lot, "expires_on": date}
    if IS_CONTROL:
        result = hub.run_command(
            "import",
            "stock",
            write_csv(root / "stock.csv", convert_to_table([{**record, "quantity": test_input["counted"]}])),
        )
    else:
        records = [*read_stocktake_sheet(hub, site), {**record, "counted": test_input["counted"]}]
        result = hub.run_command(
            "stocktake", "import", write_csv(root / "sheet.csv", convert_to_table(records)), "--confirm", check=False
        )
    stored_date = read_expiry_dates(hub).get((item, lot))
    if stored_date == date or is_reported(result):
        return []
    status, _ = hub.send_request(
        "POST", "/v1/operations", {"type": "stock.issue", "site": site, "item": item, "lot": lot, "quantity": 1}
    )
    return [
        f"expires_on of lot {lot!r} is {stored_date}, expected {date} or a warning; an issue of it returns {status}"
    ]


run_scenario(run_test, load_input(DEFAULT_INPUT))
