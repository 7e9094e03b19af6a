"""L6, L7, L23: two corrections of a removed tablet's entries give wrong stock with no `needs_recount`.

An issue is subtracted again after a count that includes it, and an import's other quantity is ignored.
`--control` does not remove the tablet.
"""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL


def import_nets(fleet, node, quantity):
    path = fleet.root / f"{node.name}.csv"
    path.write_text(f"site,item,quantity\ncamp,nets,{quantity}\n")
    node.run_command("import", "stock", str(path))


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_offline_device("tablet")
    hub.write_operation(build_stock("receive", "camp", "rice", 100))
    fleet.synchronize(tablet)
    import_nets(fleet, hub, 80)
    import_nets(fleet, tablet, 50)
    _, issue = tablet.write_operations(
        [build_stock("count", "camp", "rice", 100), build_stock("issue", "camp", "rice", 10)]
    )
    if not IS_CONTROL:
        hub.run_command("member", "remove", "tablet")
        fleet.upload_entries(tablet, issue)
        hub.run_command("member", "add", tablet.public_key, "--name", "tablet", "--role=writer", "--readmit")
    fleet.synchronize(tablet)
    tablet.write_operation(build_stock("count", "camp", "rice", 90))
    fleet.synchronize(tablet)
    hub.correct_groups()
    fleet.check_stock("camp", "rice", 90)
    fleet.check_stock("camp", "nets", 50)


run_fleet_scenario(run_test)
