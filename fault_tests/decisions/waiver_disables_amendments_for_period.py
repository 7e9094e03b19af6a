"""L18, L19, R1: a waiver outdates only entries that precede it, so later work is amended and reconciled as usual.

An admin waives a damaged write of one tablet. Afterwards, at another site, a clerk counts a row, mistypes a receipt and
an issue, and amends or reverses them. Two nodes also count another row concurrently. With --control, a period starts
between the waiver and that work.
"""

import re
import signal
import time

from fault_tests.harness.aging import pass_periods
from fault_tests.harness.clocks import advance_clocks
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.waiting import poll_until, wait_until

DAMAGED_KEY = "Zq7#xW"


def waive_damaged_write(cluster, hub, tablet):
    cluster.network.partition_nodes([tablet], [hub])
    ids = [tablet.send_value(key)[1]["id"] for key in ["first", DAMAGED_KEY, "last"]]
    tablet.stop_process(signal.SIGKILL)
    for path in [*(tablet.directory / "data/wal").iterdir(), tablet.directory / "data/integrity/synced-end"]:
        for match in re.finditer(re.escape(DAMAGED_KEY.encode()), path.read_bytes()):
            with open(path, "r+b") as file:
                file.seek(match.start())
                file.write(b"\0")
    time.sleep(1)  # The proxies discard the bytes of closed connections.
    cluster.network.heal_partitions()
    tablet.start_process()
    command = wait_until(
        lambda: re.search(r"kumo (log waive \w+ --keep [-,0-9]+)", " ".join(tablet.get_status()["problems"])),
        "the remedy",
    )
    wait_until(lambda: hub.run_command(*command[1].split(), check=False).returncode == 0, "the waiver", interval=1)
    hub.wait_until_confirmed(ids[-1])


def check_later_work(cluster):
    hub, tablet = cluster.create_node("hub-0"), cluster.create_node("north-1", "north")
    cluster.start_database(hub, {tablet: ("writer",)}, "--period-entries", "1000")
    waive_damaged_write(cluster, hub, tablet)
    if IS_CONTROL:
        pass_periods(hub, 1)

    def write_stock(node, kind, item, wait="confirmed", **fields):
        return node.write_operation({"type": f"stock.{kind}", "site": "south", "item": item, **fields}, wait=wait)["id"]

    for item in ["rice", "oil", "soap"]:
        write_stock(hub, "receive", item, quantity=500)
        write_stock(hub, "count", item, counted=500)
    advance_clocks(cluster.nodes, 3600)
    hub.run_command("amend", write_stock(hub, "receive", "rice", quantity=1000), "--quantity", "100", "--wait")
    hub.write_operation(
        {"type": "entry.reverse", "id": write_stock(hub, "issue", "oil", quantity=500)}, wait="confirmed"
    )
    violations = [
        f"{item} is not {expected} without a flag: {row}"
        for item, expected in [("rice", 600), ("oil", 500)]
        if (row := hub.get_stock_row("south", item))["quantity"] != expected or row.get("needs_recount")
    ]

    cluster.wait_until_synchronized(hub, [tablet])
    cluster.network.partition_nodes([tablet], [hub])
    write_stock(hub, "count", "soap", counted=490)
    advance_clocks(cluster.nodes, 3600)
    count_id = write_stock(tablet, "count", "soap", wait=None, counted=480)
    cluster.network.heal_partitions()
    hub.wait_until_confirmed(count_id)
    wait_until(lambda: not hub.get_stock_row("south", "soap").get("needs_recount"), "the reconcile")
    if not poll_until(lambda: not hub.get_json("/v1/conflicts")["items"], 15):
        violations.append(
            f"the leader has decided the row, and its conflict stays open: {hub.get_json('/v1/conflicts')['items']}"
        )
    return violations


run_mesh_scenario(check_later_work)
