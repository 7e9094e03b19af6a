"""K19 (L13 to L15): the bounded records of waybills. `--control` stays below the bounds, and reuses no name."""

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock, build_transfer
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import RequestError


def build_waybill(verb, site, name, quantity=10):
    return build_transfer(f"handoff.{verb}", "depot", site, "rice", quantity, handoff=name)


def run_test(fleet):
    hub, tablet = fleet.hub, fleet.add_offline_device("tablet")
    hub.write_operation(build_stock("receive", "depot", "rice", 100_000))

    # The tablet has missed one delivery. Its own backlog of 64 others evicts that fingerprint, so L15's flag is not set.
    other_count = 63 if IS_CONTROL else 64
    hub.write_operations([build_waybill("offer", "north", f"N-{index}") for index in range(other_count + 1)])
    hub.write_operation(build_waybill("accept", "north", f"N-{other_count}"))
    tablet.write_operations([build_waybill("accept", "north", f"N-{index}") for index in range(other_count + 1)])
    fleet.synchronize(tablet)
    hub.correct_groups()
    fleet.check_stock("north", "rice", 10 * (other_count + 1))

    # The second shipment with one name arrives before its offer.
    hub.write_operations([build_waybill("offer", "south", "weekly"), build_waybill("accept", "south", "weekly")])
    fleet.synchronize(tablet)
    name = "weekly-2" if IS_CONTROL else "weekly"
    hub.write_operation(build_waybill("offer", "south", name, 25))
    try:
        outcome = tablet.write_operation(build_waybill("accept", "south", name, 25))["outcome"]
    except RequestError as error:
        outcome = error.code
    check_condition(outcome == "applied", f"acceptance of the second shipment: {outcome}")

    # Cancellations of other shipments with the same name evict an early receipt from the 16 KiB record list.
    tablet.write_operation(build_waybill("offer", "east", "truck"))
    hub.write_operation(build_waybill("accept", "east", "truck"))
    hub.write_operations(
        [build_waybill("offer", "west", "truck"), {"type": "handoff.cancel", "handoff": "truck"}]
        * (10 if IS_CONTROL else 700)
    )
    fleet.synchronize(tablet)
    handoffs = hub.list_items("/v1/handoffs", site="east", view="confirmed")
    check_condition(not handoffs, f"delivered handoffs that are in transit: {handoffs}")


run_fleet_scenario(run_test)
