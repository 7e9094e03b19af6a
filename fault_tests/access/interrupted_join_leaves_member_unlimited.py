"""A device that is invited for `north` must never be a writer of `south`.

--trigger=cut (default): the inviter's slow uplink fails once the hub has the enrolment, and returns after the join.
--trigger=slow: that uplink is only slow, and the join succeeds.
--control: the hub itself invites, so no uplink is involved.
"""

import threading

from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL, get_option
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub, trigger = fleet.hub, None if IS_CONTROL else get_option("trigger", "cut")
    laptop = fleet.add_device("laptop", roles=("admin", "writer"))
    hub.write_confirmed(build_protection("insulin"))
    hub.write_confirmed(build_stock("receive", "south", "insulin", 90))
    fleet.connect(laptop)
    token = (laptop if trigger else hub).run_command("invite", "--name", "tablet", "--site=north").stdout.strip()
    fleet.connect(laptop, idle_seconds=0)
    laptop.proxy.bytes_per_second = 400 if trigger else None
    tablet = fleet.create_node("tablet")
    join = threading.Thread(
        target=lambda: print(tablet.run_command("join", token, *tablet.list_network_flags(), check=False).stderr)
    )
    join.start()
    wait_until(
        lambda: any(row["name"] == "tablet" for row in hub.list_items("/v1/members")), "the enrolment on the hub"
    )
    if trigger == "cut":
        fleet.disconnect(laptop)
    join.join()
    laptop.proxy.bytes_per_second = None
    fleet.connect(laptop)
    print(f"site rights: {hub.list_items('/v1/site-rights')}")
    shares = hub.get_reserved_quantities()
    check_condition("tablet" not in shares, f"shares of protected stock at south: {shares}")
    tablet.read_identity().use_configured_peers_only()
    tablet.start_process(*tablet.list_network_flags(), "--peer", f"hub=127.0.0.1:{hub.peer_port}")
    wait_until(lambda: tablet.get_json("/v1/digest") == hub.get_json("/v1/digest"), "the hub's view on the tablet")
    receipt = tablet.try_operation(build_stock("receive", "south", "rice", 1))
    check_condition(not receipt, f"write at south by a device that was invited for north: {receipt}")


run_fleet_scenario(run_test)
