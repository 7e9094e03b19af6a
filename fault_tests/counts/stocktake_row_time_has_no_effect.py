"""A movement between a sheet's creation and a row's `counted_at` is applied twice, although the count includes it (C9, R1).

To avoid a wait of hours, a second node with an earlier clock prints the sheet. The hub has the real time, and writes every entry.
"""

import contextlib
import datetime

from fault_tests.harness.deployment import enrol_device, start_hub, wait_until_merged
from fault_tests.harness.options import IS_CONTROL, load_input
from fault_tests.harness.scenario import run_scenario
from fault_tests.harness.stock import read_quantities
from fault_tests.harness.tables import convert_to_table, read_stocktake_sheet, write_csv
from fault_tests.harness.waiting import CONNECTION_ERRORS, wait_until

DEFAULT_INPUT = {
    "initial_quantity": 100,
    "movement_type": "stock.issue",
    "movement_quantity": 30,
    "counted": 70,
    "sheet_age_minutes": 120,
    "movement_age_minutes": 60,
    "count_age_minutes": 20,
}
RECONCILE_TIMEOUT_SECONDS = 20


def format_past_time(age_minutes):
    return (datetime.datetime.now(datetime.UTC) - datetime.timedelta(minutes=age_minutes)).isoformat(timespec="seconds")


def run_test(root, test_input):
    stock, sheet_age_minutes = {"site": "camp", "item": "rice", "lot": "R1"}, test_input["sheet_age_minutes"]
    movement = {"type": test_input["movement_type"], **stock, "quantity": test_input["movement_quantity"]}
    hub = start_hub(root)
    hub.write_operation(
        {
            "type": "stock.receive",
            **stock,
            "quantity": test_input["initial_quantity"],
            "occurred_at": format_past_time(sheet_age_minutes + 120),
        },
        wait="confirmed",
    )
    if IS_CONTROL:
        hub.write_operation({**movement, "occurred_at": format_past_time(sheet_age_minutes + 60)}, wait="confirmed")
    printer = enrol_device(root, hub, "printer").start_process(f"--clock-offset-seconds={-60 * sheet_age_minutes}")
    wait_until_merged(hub, printer)
    [record] = read_stocktake_sheet(printer, "camp")
    printer.stop_process()
    if not IS_CONTROL:
        hub.write_operation(
            {**movement, "occurred_at": format_past_time(test_input["movement_age_minutes"])}, wait="confirmed"
        )

    record.update(counted=test_input["counted"], counted_at=format_past_time(test_input["count_age_minutes"]))
    hub.run_command(
        "stocktake", "import", write_csv(root / "sheet.csv", convert_to_table([record])), "--confirm", check=IS_CONTROL
    )
    with contextlib.suppress(TimeoutError):
        wait_until(
            lambda: list(read_quantities(hub).values()) == [test_input["counted"]],
            "the counted quantity",
            RECONCILE_TIMEOUT_SECONDS,
            ignore=CONNECTION_ERRORS,
        )
        return []
    [row] = hub.list_items("/v1/stock")
    return [
        (
            f"the last count found {test_input['counted']} and nothing moved after it, but the quantity is {row['quantity']}; "
            f"needs_recount is {row.get('needs_recount')}"
        )
    ]


run_scenario(run_test, load_input(DEFAULT_INPUT))
