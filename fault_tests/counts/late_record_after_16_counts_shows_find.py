"""H17: a late record that precedes more than 16 counts changes the wrong count's line, so the card shows a loss and a find.

30 of 100 leave on paper. Daily counts find 70, and the issue is entered with `occurred_at` after 20 of them.
`--control` enters it after 16.
"""

from fault_tests.harness.clocks import DAY_SECONDS, HOUR_SECONDS, format_time
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub = fleet.hub
    hub.write_operation(build_stock("receive", "camp", "rice", 100))
    fleet.advance_time(HOUR_SECONDS)
    issue_time = fleet.read_time()
    for _ in range(16 if IS_CONTROL else 20):
        fleet.advance_time(DAY_SECONDS)
        hub.write_count("camp", "rice", 70, lists_emptied=False)
    hub.write_operation(build_stock("issue", "camp", "rice", 30, occurred_at=format_time(issue_time)))
    fleet.check_stock("camp", "rice", 70, accepts_early_receipt=True)
    variances = [
        line["change"]
        for line in hub.list_items("/v1/stock-card", site="camp", item="rice")
        if line["type"] == "stock.count"
    ]
    check_condition(not any(variances), f"variances: {variances}, expected 0 each")
    [row] = hub.list_items(
        "/v1/reports/period",
        site="camp",
        to=format_time(issue_time + 2.5 * DAY_SECONDS),
        **{"from": format_time(issue_time - DAY_SECONDS)},
    )
    check_condition(row["closing"] == 70, f"closing after the second count is {row['closing']}, expected 70")


run_fleet_scenario(run_test)
