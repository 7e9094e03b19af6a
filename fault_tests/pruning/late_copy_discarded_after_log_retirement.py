"""O24: the only remaining copy of a waived write becomes a conflict with the reason `waived`.

Offline, a tablet saves three receipts, which its neighbour stores. Damage takes both copies of the second on the tablet,
and an admin waives it while the neighbour is off. The neighbour, which has forgotten retired logs, then reconnects.
With --control, no generation of logs passes. See `LogAging` for --process-starts.
"""

import re
import signal
import time

from fault_tests.harness.aging import LogAging
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until, wait_until

DAMAGED_ITEM = "Zq7#xW"


def damage_item(node):
    for path in [*(node.directory / "data/wal").iterdir(), node.directory / "data/integrity/synced-end"]:
        for match in re.finditer(re.escape(DAMAGED_ITEM.encode()), path.read_bytes()):
            with open(path, "r+b") as file:
                file.seek(match.start())
                file.write(b"\0")


def check_late_copy(cluster):
    hub, tablet, neighbour = (
        cluster.create_node("hub-0"),
        cluster.create_node("tablet", "north"),
        cluster.create_node("neighbour", "north"),
    )
    aging = LogAging(cluster, hub)
    cluster.start_database(hub, {tablet: ("writer",)})
    if not IS_CONTROL:
        aging.retire_logs(tablet)
    aging.enrol_from_snapshot(neighbour, "writer")
    cluster.wait_until_synchronized(hub, [tablet, neighbour])

    cluster.network.partition_nodes([tablet, neighbour], [hub])
    writes = [
        tablet.write_operation({"type": "stock.receive", "site": "north", "item": item, "quantity": 5})
        for item in ["rice", DAMAGED_ITEM, "rice"]
    ]
    wait_until(lambda: neighbour.find_receipt(writes[-1]["id"]).get("status"), "the neighbour's copy")
    neighbour.stop_process()
    tablet.stop_process(signal.SIGKILL)
    damage_item(tablet)
    time.sleep(1)  # The proxies discard the bytes of closed connections.
    cluster.network.heal_partitions()
    tablet.start_process()
    tablet.wait_until_ready()
    command = wait_until(
        lambda: re.search(r"kumo (log waive \w+ --keep [-,0-9]+)", " ".join(tablet.get_status()["problems"])),
        "the remedy",
    )
    hub.run_command(*command[1].split())
    wait_until(lambda: hub.find_receipt(writes[-1]["id"]).get("status") == "confirmed", "the kept writes")

    neighbour.start_process()
    cluster.wait_until_synchronized(hub, [neighbour])
    has_conflict = lambda: any(
        item["operation"].get("item") == DAMAGED_ITEM for item in hub.get_json("/v1/conflicts")["items"]
    )
    if poll_until(has_conflict, 30):
        return []
    print(neighbour.describe_status())
    return [f"the neighbour's copy of the waived write {writes[1]['id']} is no conflict after 30 s"]


run_mesh_scenario(check_late_copy)
