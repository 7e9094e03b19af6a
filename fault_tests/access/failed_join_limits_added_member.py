"""A join that has failed must not change the sites of a device that an admin then enrols with `member add`.

A laptop's uplink fails when a tablet joins for `north`. The hub's admin adds the tablet's key without a limit, and the
tablet works at `south`. The laptop then reconnects. With --control, the laptop is stopped during the join.
"""

from fault_tests.harness.access import create_invitation, get_member_sites, start_join
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub, laptop = fleet.hub, fleet.add_device("laptop", roles=("admin", "writer"))
    token, tablet = create_invitation(laptop, "tablet", "--site=north"), fleet.create_node("tablet")
    fleet.connect(laptop, idle_seconds=1)
    # The proxy drops the next bytes and only then closes the link, so the laptop still reports a quorum.
    laptop.proxy.is_open = False
    if IS_CONTROL:
        laptop.stop_process()
    start_join(tablet, token).join()
    if tablet.join_result.returncode == 0:
        raise RuntimeError("expected the join to fail")
    if IS_CONTROL:
        laptop.start_process()
    fleet.disconnect(laptop)
    tablet.read_identity().use_configured_peers_only()
    hub.run_command("member", "add", tablet.public_key, "--name", "tablet", "--role=writer")
    tablet.start_process(*tablet.list_network_flags(), "--peer", f"hub=127.0.0.1:{hub.peer_port}")
    wait_until(lambda: tablet.write_confirmed(build_stock("receive", "south", "rice", 100)), "a write at south")
    fleet.connect(laptop, idle_seconds=2)
    sites = get_member_sites(hub, "tablet")
    check_condition(sites is None, f"sites of the device that was added without any: {sites}")
    receipt = tablet.try_operation(build_stock("issue", "south", "rice", 1))
    check_condition(receipt, f"its write at south: {receipt}")


run_fleet_scenario(run_test)
