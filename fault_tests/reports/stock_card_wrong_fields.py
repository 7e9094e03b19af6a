"""L28: a card line names another shipment's site if two handoffs shared a name, and omits the note and the operator
of an operation in a batch, which includes every row of `kumo import stock`.

`--control` uses two names, and receives the stock with a plain operation.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock, build_transfer
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition


def run_test(fleet):
    hub, south, camp = fleet.hub, fleet.add_offline_device("south"), fleet.add_offline_device("camp")
    hub.write_operations([build_stock("receive", site, "rice", 100) for site in ("north", "south")])
    fleet.synchronize(south, camp)
    name = "WB-2" if IS_CONTROL else "WB-1"
    hub.write_operation(build_transfer("handoff.offer", "north", "clinic", "rice", 10, handoff="WB-1"))
    south.write_operation(build_transfer("handoff.offer", "south", "camp", "rice", 40, handoff=name))
    camp.import_from(south)
    camp.write_operation({"type": "handoff.accept", "handoff": name})
    fleet.synchronize(south)
    hub.correct_groups()
    fleet.synchronize(camp)
    [line] = hub.list_items("/v1/stock-card", site="camp", item="rice", view="confirmed")
    check_condition(
        line["other_site"] == "south", f"{line['change']} accepted from {line['other_site']!r}, expected 'south'"
    )

    if IS_CONTROL:
        hub.write_operation(build_stock("receive", "north", "nets", 5, note="donated"))
    else:
        (fleet.root / "stock.csv").write_text("site,item,quantity,note\nnorth,nets,5,donated\n")
        hub.run_command("import", "stock", str(fleet.root / "stock.csv"))
    [line] = hub.list_items("/v1/stock-card", site="north", item="nets")
    check_condition(line["note"] == "donated", f"note={line['note']!r}, expected 'donated'")


run_fleet_scenario(run_test)
