"""H17, R1: a reconcile books its whole difference on the row's last count, so each earlier day's report is wrong.

Two offline tablets share a shelf for three days. One issues 100 each morning, and the other counts the shelf correctly
each evening. Nothing is lost or found. `--control` synchronizes the tablets before each count.
"""

from fault_tests.harness.clocks import HOUR_SECONDS, format_time
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, issuer, counter = fleet.hub, fleet.add_offline_device("issuer"), fleet.add_offline_device("counter")
    hub.write_operation(build_stock("receive", "camp", "rice", 1000))
    fleet.synchronize(issuer, counter)
    fleet.advance_time(HOUR_SECONDS)
    shelf, days = 1000, []
    for _ in range(3):
        start_time = fleet.read_time()
        fleet.advance_time(8 * HOUR_SECONDS)
        issuer.write_operation(build_stock("issue", "camp", "rice", 100, completed=True))
        shelf -= 100
        fleet.advance_time(8 * HOUR_SECONDS)
        if IS_CONTROL:
            fleet.synchronize(issuer, counter)
        counter.write_count("camp", "rice", shelf, lists_emptied=False)
        fleet.advance_time(8 * HOUR_SECONDS)
        days.append((start_time, fleet.read_time(), shelf))
    fleet.synchronize(issuer, counter)
    if not fleet.wait_for_reconciliation("camp", "rice"):
        raise RuntimeError("the row was not reconciled within 30 s")
    fleet.check_stock("camp", "rice", shelf, accepts_early_receipt=True)
    for line in hub.list_items("/v1/stock-card", site="camp", item="rice"):
        print({field: line.get(field) for field in ("time", "type", "counted", "change", "balance")})
    for day, (start_time, end_time, shelf) in enumerate(days, 1):
        [row] = hub.list_items(
            "/v1/reports/period", site="camp", to=format_time(end_time), **{"from": format_time(start_time)}
        )
        check_condition(
            (row["adjusted"], row["closing"]) == (0, shelf),
            f"day {day}: adjusted={row['adjusted']}, expected 0; closing={row['closing']}, counted={shelf}",
        )


run_fleet_scenario(run_test)
