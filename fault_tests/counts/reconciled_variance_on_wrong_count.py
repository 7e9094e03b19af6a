"""H17, R1: a reconcile books its whole difference on the row's last count, so each earlier day's report is wrong.

Two offline tablets share a shelf for three days. One issues 100 each morning, and the other counts the shelf correctly
each evening. Nothing is lost or found. `--control` synchronizes the tablets before each count.
"""

from fault_tests.harness.goods_support import *


def run_test(fleet):
    hub, issuer, counter = fleet.hub, fleet.add_device("issuer"), fleet.add_device("counter")
    hub.write_operation(build_stock("receive", "camp", "rice", 1000))
    fleet.synchronize(issuer, counter)
    fleet.advance_clocks(HOUR_SECONDS)
    shelf, days = 1000, []
    for _ in range(3):
        start_time = fleet.get_time()
        fleet.advance_clocks(8 * HOUR_SECONDS)
        issuer.write_operation(build_stock("issue", "camp", "rice", 100, completed=True))
        shelf -= 100
        fleet.advance_clocks(8 * HOUR_SECONDS)
        if IS_CONTROL:
            fleet.synchronize(issuer, counter)
        counter.write_count("camp", "rice", shelf)
        fleet.advance_clocks(8 * HOUR_SECONDS)
        days.append((start_time, fleet.get_time(), shelf))
    fleet.synchronize(issuer, counter)
    if not fleet.wait_for_reconciliation("camp", "rice"):
        raise RuntimeError("the row was not reconciled within 30 s")
    fleet.check_stock("camp", "rice", shelf)
    for line in hub.list_items("stock-card", site="camp", item="rice"):
        print({field: line.get(field) for field in ("time", "type", "counted", "change", "balance")})
    for day, (start_time, end_time, shelf) in enumerate(days, 1):
        [row] = hub.list_items(
            "reports/period", site="camp", to=format_time(end_time), **{"from": format_time(start_time)}
        )
        fleet.check_condition(
            (row["adjusted"], row["closing"]) == (0, shelf),
            f"day {day}: adjusted={row['adjusted']}, expected 0; closing={row['closing']}, counted={shelf}",
        )


run_scenario(run_test)
