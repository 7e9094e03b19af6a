"""Restored hubs detach an entry of a retired log, confirm again, and count it once after the import of a backup.

The hubs' copies hold a device's unconfirmed receipt. Its log retires, and the devices prune it. With --control, the
copies are made after its confirmation. With --restart, the hubs are killed and started before the import.
"""

import shutil
import signal
import sys

from fault_tests.harness.aging import prune_history, retire_logs, shorten_generations
from fault_tests.harness.mesh import run_mesh_scenario
from fault_tests.harness.options import IS_CONTROL
from fault_tests.harness.recovery import export_bundle
from fault_tests.harness.waiting import poll_until, wait_until


def resume_confirmation(hubs):
    if not poll_until(lambda: hubs[0].get_status()["quorum"], 15):
        for hub in hubs:
            print(hub.run_command("confirmer", "trust-disk", "--accept-data-loss", check=False).stderr)
    hubs[0].wait_until_ready()


def check_restore(cluster):
    hubs = [cluster.create_node(f"hub-{index}") for index in range(2)]
    hub, other, tablet = hubs[0], cluster.create_node("other", "south"), cluster.create_node("tablet", "north")
    cluster.start_database(hub, {hubs[1]: ("writer", "confirmer"), other: ("writer",), tablet: ("writer",)})
    shorten_generations(hub)
    operation = {"type": "stock.receive", "site": "north", "item": "rice", "quantity": 10}
    other.write_operation(operation, wait="confirmed")
    cluster.wait_until_synchronized(hub, cluster.nodes)
    if not IS_CONTROL:
        hubs[1].stop_process()
    entry_id = other.write_operation(operation, wait="confirmed" if IS_CONTROL else None)["id"]
    wait_until(lambda: hub.find_receipt(entry_id).get("status"), "the entry on the hub")
    for node in hubs:
        node.stop_process()
        shutil.copytree(node.directory / "data", cluster.root / f"{node}-copy")
    for node in hubs:
        node.start_process()
    resume_confirmation(hubs)
    hub.wait_until_confirmed(entry_id)
    retire_logs(cluster, other)
    prune_history(cluster, hub, [other, tablet], hub.get_status()["confirmed_length"])
    retire_logs(cluster, other)
    prune_history(cluster, hub, [other, tablet], hub.get_status()["confirmed_length"])
    backup_path, length = export_bundle(hub), hub.get_status()["confirmed_length"]
    for node in hubs:
        node.stop_process(signal.SIGKILL)
        shutil.rmtree(node.directory / "data")
        shutil.copytree(cluster.root / f"{node}-copy", node.directory / "data")
    for node in hubs:
        node.start_process()
    if not poll_until(lambda: all((node.get_status()["confirmed_length"] or 0) >= length for node in hubs), 90):
        return [f"a hub is behind {length}: {node.describe_status()}" for node in hubs]
    print(hub.describe_status())
    resume_confirmation(hubs)
    tablet.write_operation(operation, wait="confirmed")
    if "--restart" in sys.argv:
        for node in hubs:
            node.stop_process(signal.SIGKILL)
            node.start_process()
        resume_confirmation(hubs)
    print(hub.run_command("bundle", "import", backup_path, check=False))
    other.write_operation(operation, wait="confirmed")
    cluster.wait_until_synchronized(other, cluster.nodes)
    # The hubs recompute the skipped outcomes after 60 s. Until then, an old receipt answers `catching_up`.
    is_recovered = lambda node: not node.get_status()["problems"] and "status" in node.find_receipt(entry_id)
    poll_until(lambda: all(map(is_recovered, hubs)), 150, 1)
    violations = [node.describe_status() for node in hubs if node.get_status()["problems"]]
    for node in cluster.nodes:
        if (row := node.get_stock_row("north", "rice"))["quantity"] != 40:
            violations.append(f"expected 40 on {node}: {row}")
        if (receipt := node.find_receipt(entry_id)).get("status") != "confirmed" and node in hubs:
            violations.append(f"the receipt on {node} is {receipt}")
    return violations


run_mesh_scenario(check_restore)
