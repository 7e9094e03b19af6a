"""Escrow: devices that reach each other can issue every unit that they hold, from the moment they lose the hub.

Three tablets share 210 units, and one issues them all. With --control, it issues only its share. Other flags:

--owner-off   The owner is switched off, and another tablet issues the remaining 140.
--hub-owner   The hub is the site's `escrow_owner`.
--online      The camp keeps its uplink, whose round trip takes 1.6 s.
--busy        The tablets issue 7 units at a time, concurrently and in different numbers.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from fault_tests.harness.api import wait_until_synchronized
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.operations import build_protection, build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until


def issue_repeatedly(tablet, quantity, issue_count):
    for _ in range(issue_count):
        status, body = tablet.send_operation(build_stock("issue", "north", "insulin", quantity))
        check_condition(status == 200, f"{tablet} issues {quantity}: {body}")


def run_test(cluster):
    hub = cluster.create_node("hub")
    tablets = [cluster.create_node(f"tablet-{index}", "north") for index in range(3)]
    cluster.start_database(hub, dict.fromkeys(tablets, ("writer",)))
    for tablet in tablets:
        hub.write_confirmed({"type": "member.set_sites", "member": tablet.name, "sites": ["north"]})
    if "--hub-owner" in sys.argv:
        hub.write_confirmed({"type": "site.set", "site": "north", "escrow_owner": hub.name})
    hub.write_confirmed(build_protection("insulin"))

    def list_writers(operation_types):
        entries = hub.list_items("/v1/history")
        return [entry for entry in entries if (entry.get("operation") or {}).get("type") in operation_types]

    # Rules 6 state a site with `member.set_sites`.
    wait_until(
        lambda: len({entry["writer"] for entry in list_writers(("escrow.request", "member.set_sites"))}) == 4,
        "the site of each tablet",
    )
    owner_name = hub.name
    if "--hub-owner" not in sys.argv:
        owner_name = wait_until(lambda: list_writers(("escrow.transfer",)), "the transfer")[0]["operation"]["owner"]
    hub.write_confirmed(build_stock("receive", "north", "insulin", 210))
    wait_until(lambda: len(hub.get_reserved_quantities()) == 3, "three shares")
    wait_until_synchronized([hub, *tablets])
    tablets.sort(key=lambda tablet: tablet.name == owner_name)
    if "--online" in sys.argv:
        # A sudden delay would count as an outage.
        for delay_seconds in (0.1, 0.2, 0.4, 0.6, 0.8, 0.8):
            cluster.network.set_delay([hub], tablets, delay_seconds)
            tablets[0].write_confirmed({"type": "kv.delete", "key": "unused"})
        # The relay would see the others' entries on their way to the hub.
        tablets.sort(key=lambda tablet: any(peer["name"] == hub.name for peer in tablet.get_status()["peers"]))
    else:
        cluster.network.partition_nodes([hub], tablets)
    quantity = 210
    if "--owner-off" in sys.argv:
        tablets.pop().stop_process()
        quantity, receipt = 140, tablets[1].put_value("linked")
        wait_until(lambda: tablets[0].find_receipt(receipt["id"]), "a link between the other tablets")
    if IS_CONTROL:
        issue_repeatedly(tablets[0], 50, 1)
    elif "--busy" in sys.argv:
        with ThreadPoolExecutor() as executor:
            list(executor.map(issue_repeatedly, tablets, [7] * 3, [18, 11, 1]))
    else:
        issue_repeatedly(tablets[0], quantity, 1)


run_mesh_scenario(run_test)
