"""The sites of an invitation whose join failed must not apply to another device that enrols under that name.

An admin's laptop loses its uplink during a join for north. The hub then enrols that name for south.
--control: the hub enrols another name.
"""

from concurrent.futures import ThreadPoolExecutor

from fault_tests.harness.access import create_invitation, join_device
from fault_tests.harness.fleet import run_fleet_scenario
from fault_tests.harness.operations import build_stock
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.scenario import check_condition
from fault_tests.harness.waiting import wait_until


def run_test(fleet):
    hub, laptop = fleet.hub, fleet.add_device("laptop", roles=("admin", "writer"))
    token, first_device = create_invitation(laptop, "tablet-7", "--site=north"), fleet.create_node("first")
    laptop.proxy.delay_seconds = 0.3
    with ThreadPoolExecutor(1) as pool:
        join = pool.submit(first_device.run_command, "join", token, *first_device.list_network_flags(), check=False)
        wait_until(lambda: laptop.list_items("/v1/site-rights"), "the tentative limit on the laptop", 20)
        fleet.disconnect(laptop)
        result = join.result()
    print(f"the first join exited with {result.returncode}: {result.stderr.strip()}")
    if result.returncode == 0 or hub.list_items("/v1/site-rights"):
        raise RuntimeError("expected that the uplink fails before the upload of the limit")

    name = "tablet-8" if IS_CONTROL else "tablet-7"
    tablet = join_device(fleet, create_invitation(hub, name, "--site=south"), "second")
    fleet.disconnect(tablet)
    delivery = tablet.write_operation(build_stock("receive", "south", "rice", 50))
    laptop.proxy.delay_seconds = 0
    fleet.connect(laptop, idle_seconds=0)
    fleet.connect(tablet, idle_seconds=0)
    sites = [row["sites"] for row in hub.list_items("/v1/site-rights") if row["member"] == name]
    check_condition(sites == [["south"]], f"{name} was invited for south, and has {sites}")
    receipt = hub.get_receipt(delivery)
    check_condition(receipt["outcome"] == "applied", f"its offline delivery at south: {receipt}")


run_fleet_scenario(run_test)
