"""K23 (I7, I8): with over 10,000 lots, an import's conflict also rejects lots that only its file had.

`--control` imports 10,000 lots.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def import_lots(fleet, node, indexes):
    path = fleet.root / f"{node.name}.csv"
    path.write_text("site,item,quantity\n" + "".join(f"depot,item-{index},5\n" for index in indexes))
    node.run_command("import", "stock", str(path))


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_offline_device("tablet")
    lot_count = 10_000 if IS_CONTROL else 10_002
    import_lots(fleet, hub, range(0, 200, 2))
    import_lots(fleet, tablet, range(lot_count))
    fleet.synchronize(tablet)
    for stage in ("after the merge", "after the correction"):
        row_count = sum(row["quantity"] == 5 for row in hub.list_items("/v1/stock", view="confirmed"))
        check_condition(row_count == lot_count, f"{stage}: {row_count} of {lot_count} lots have their quantity")
        hub.correct_groups()


run_fleet_scenario(run_test)
