"""R1: a leader that is limited to its own site reconciles no row at all once another site has a `concurrent_count` conflict.

The conflict's automatic `conflict.correct` is `site_not_allowed`, and it shares one write with every `stock.reconcile`.
`--control` leaves the hub unlimited.
"""

from fault_tests.harness.clocks import HOUR_SECONDS
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, first, second = fleet.hub, fleet.add_offline_device("first"), fleet.add_offline_device("second")
    hub.write_operations([build_stock("receive", site, "rice", 100) for site in ("camp", "depot")])
    if not IS_CONTROL and not hub.try_operation(
        {"type": "member.set_sites", "member": "hub", "sites": ["depot"]}, refusals=(400, 409)
    ):
        return
    fleet.synchronize(first, second)
    # The example of docs/reconciliation.md, at the hub's own site: an issue of 30, and then another tablet's count of 70.
    fleet.advance_time(HOUR_SECONDS)
    first.write_operation(build_stock("issue", "depot", "rice", 30))
    first.write_count("camp", "rice", 100, lists_emptied=False)
    fleet.advance_time(HOUR_SECONDS)
    second.write_count("depot", "rice", 70, lists_emptied=False)
    second.write_count("camp", "rice", 100, lists_emptied=False)
    fleet.synchronize(first, second)
    # The leader retries after 30 s, so this covers two attempts.
    fleet.wait_for_reconciliation("depot", "rice", timeout=50)
    row = hub.get_stock_row("depot", "rice", view="confirmed")
    print("status problems:", hub.get_json("/v1/status")["problems"])
    print(*[line for line in (fleet.root / "hub.log").read_text().splitlines() if "cannot reconcile" in line], sep="\n")
    check_condition(
        row["quantity"] == 70 and not row.get("needs_recount"),
        f"depot/rice: quantity={row['quantity']}, shelf=70, needs_recount={bool(row.get('needs_recount'))}",
    )


run_fleet_scenario(run_test)
